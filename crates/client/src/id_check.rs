//! The check for other uses of an id, and new dates for expired transfers (`journal/repeated-payments.md`).
//!
//! The ledger itself skips a body if its id took effect in the window before the body's deadline.
//! Each earlier window is covered by a *probe*: a lookup with an expiry at that window's end, whose
//! absence certificate proves that the id did not take effect in it. Ids that f + 1 validators
//! state to be unused need no certificate.
//!
//! A payment is reported as unpaid only if every window through a current block has such an answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, MAX_KEYS_PER_LOOKUP};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    AbsenceClaim, MemberId, Parameters, SecretKey, Slot, Transfer, TransferBody, TransferKey,
    TransferRef,
};
use tokio::time::{Instant, sleep, timeout};

use crate::bulk_lookup::visit_lookups;
use crate::lookup::{LookupContext, MergedLookup, look_up_keys};
use crate::payment::Findings;
use crate::pool::Pool;
use crate::statement_absences::prove_absences;
use crate::tip::find_tip;
use crate::unused_ids::{IdWindows, MAX_WINDOW_COUNT, confirm_unused_ids, run_searches};
use crate::use_search::find_uses;
use crate::verdict::{BodyEvidence, BodyState, Evidence, decide_status};
use crate::{
    Client, Error, Lookup, LookupKey, Payment, PaymentResult, PaymentStatus, sign_transfers,
};

/// The windows that probes cover. A deadline is at most one window ahead, so they reach this many back.
const PROBED_WINDOW_COUNT: u64 = 3;
/// The windows beyond the horizon that one call searches, over all its ids.
const MAX_OLD_WINDOW_COUNT: usize = 10_000;
/// That search ends after this time, so that a slow cold store delays no payment for longer.
pub(crate) const OLD_SEARCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
pub const PROBE_RETRY_SLOTS: u32 = 8;
/// The chain counts as halted if a slot is this late.
const HALT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the earliest block timestamp that [`Client::check_transfers`] covers for `deadline_ms`.
pub fn compute_horizon_ms(deadline_ms: u64, parameters: &Parameters) -> u64 {
    let period_ms = (PROBED_WINDOW_COUNT + 1) * parameters.get_deduplication_window_ms();
    deadline_ms
        .saturating_sub(period_ms)
        .max(parameters.genesis_time_ms)
}

/// Returns the descending ends of the windows before the validity of `deadline_ms`: those back to the
/// horizon, and beyond it those of `searched_ms` and of the deadline that a UUIDv7 implies.
pub(crate) fn list_earlier_expiries(
    key: TransferKey,
    deadline_ms: u64,
    searched_ms: &[u64],
    parameters: &Parameters,
) -> Vec<u64> {
    // Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    let window_ms = parameters.get_deduplication_window_ms();
    let last_ms = deadline_ms.saturating_sub(PROBED_WINDOW_COUNT * window_ms);
    let mut expiries_ms = Vec::from_iter(
        (searched_ms.iter().copied())
            .chain(key.get_deadline_ms(0, window_ms))
            .filter(|expiry_ms| *expiry_ms < last_ms)
            .chain(
                (1..=PROBED_WINDOW_COUNT)
                    .map(|count| deadline_ms.saturating_sub(count * window_ms)),
            )
            .filter(|expiry_ms| *expiry_ms >= parameters.genesis_time_ms.max(1)),
    );
    expiries_ms.sort_unstable_by(|a, b| b.cmp(a));
    expiries_ms
}

/// Returns the descending expiries of the probes for `payment`. They cover the windows:
///
/// - since the first deadline, because a renewal can lie in any of them. They end at `tip_ms`, or without
///   that one window ago, since the ledger skips a body for a later use;
/// - unless ids are reused, those of [`list_earlier_expiries`].
fn list_probe_expiries(
    payment: &Payment,
    evidence: &Evidence,
    now_ms: u64,
    tip_ms: Option<u64>,
    parameters: &Parameters,
) -> Vec<u64> {
    let first = evidence.previous.unwrap_or(evidence.own);
    let Some((first_ms, own_ms)) = first.deadline_ms.zip(evidence.own.deadline_ms) else {
        return Vec::new();
    };
    let window_ms = parameters.get_deduplication_window_ms();
    let end_ms = tip_ms.unwrap_or(now_ms.max(own_ms).saturating_sub(window_ms));
    let later_ms = first_ms.saturating_add(1).max(parameters.genesis_time_ms)..=end_ms;
    let mut expiries_ms = Vec::from_iter(later_ms.rev().step_by(window_ms as usize));
    if !payment.reuses_ids {
        let (key, searched_ms) = (payment.key.key, &payment.searched_expiries_ms);
        expiries_ms.extend(list_earlier_expiries(
            key,
            first_ms,
            searched_ms,
            parameters,
        ));
    }
    expiries_ms
}

/// Returns the windows from the horizon back to genesis, for as many evenly spaced payments as
/// `MAX_OLD_WINDOW_COUNT` admits. One paid id reveals a file that has a new date.
fn sample_old_windows(
    payments: &[Payment],
    open_payments: &[(usize, Box<Findings>)],
    parameters: &Parameters,
) -> Vec<(usize, IdWindows)> {
    let (window_ms, now_ms) = (parameters.get_deduplication_window_ms(), get_unix_time_ms());
    let iter_ends = |(_, findings): &(usize, Box<Findings>)| {
        let evidence = &findings.evidence;
        let first_ms = (evidence.previous.unwrap_or(evidence.own).deadline_ms)
            .filter(|_| !evidence.reuses_ids);
        let last_ms = (first_ms.unwrap_or(0)).saturating_sub((PROBED_WINDOW_COUNT + 1) * window_ms);
        let ends_ms = parameters.genesis_time_ms.max(1)..=last_ms.min(now_ms);
        (ends_ms.rev().step_by(window_ms as usize)).take(MAX_OLD_WINDOW_COUNT)
    };
    let window_count: usize = (open_payments
        .iter()
        .map(|item| iter_ends(item).size_hint().0))
    .sum();
    let build_id = |(position, item): (usize, &(usize, _))| {
        let (key, ends_ms) = (payments[item.0].key.key, iter_ends(item).collect());
        (position, IdWindows { key, ends_ms })
    };
    (open_payments.iter().enumerate())
        .step_by(window_count.div_ceil(MAX_OLD_WINDOW_COUNT).max(1))
        .map(build_id)
        .collect()
}

/// Calls `visit` once for each of `probes`. One that gets no proof is repeated for `retry_duration`: a
/// validator proves no absence before its chain has passed the window, or while the id is pending there.
async fn visit_probes(
    pool: &Arc<Pool>,
    probes: &[LookupKey],
    retry_duration: Duration,
    context: &Arc<LookupContext>,
    mut visit: impl FnMut(usize, MergedLookup),
) -> Result<(), Error> {
    let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
    let retry_duration = retry_duration.max(PROBE_RETRY_SLOTS * slot_interval);
    let (mut indices, mut failed_at) = (Vec::from_iter(0..probes.len()), None::<Instant>);
    loop {
        let may_repeat = failed_at.is_none_or(|time| time.elapsed() < retry_duration);
        let mut unproved_indices = Vec::new();
        let start_search = |chunk: &[usize]| {
            let keys = Vec::from_iter(chunk.iter().map(|index| probes[*index]));
            let (pool, context) = (pool.clone(), context.clone());
            let search = async move { look_up_keys(&pool, &keys, &context).await };
            async { tokio::spawn(search).await.unwrap_or(Err(Error::Closed)) }
        };
        let searches = indices
            .chunks(MAX_KEYS_PER_LOOKUP)
            .map(start_search)
            .collect();
        for (index, probe) in indices.into_iter().zip(run_searches(searches).await?) {
            let is_unproved = probe.uses.is_empty()
                && !matches!(probe.state, BodyState::Absent | BodyState::Indeterminate);
            if is_unproved && may_repeat {
                unproved_indices.push(index);
            } else {
                visit(index, probe);
            }
        }
        if unproved_indices.is_empty() {
            return Ok(());
        }
        indices = unproved_indices;
        failed_at.get_or_insert_with(Instant::now);
        sleep(slot_interval).await;
    }
}

/// Withdraws `Indeterminate` for a `key` whose deadline follows `start_ms`: before it, no history is read.
fn discount_open_state(
    key: LookupKey,
    merged: &mut MergedLookup,
    start_ms: u64,
    parameters: &Parameters,
) {
    let deadline_ms =
        (key.expires_at_ms).and_then(|_| AbsenceClaim::from(key).get_deadline_ms(parameters));
    if merged.state == BodyState::Indeterminate && deadline_ms >= Some(start_ms) {
        merged.state = BodyState::Unknown;
    }
}

/// Calls `visit` for each window of `ids` that statuses do not clear, with the index that accompanies
/// its id, its end and the answer to its probe.
pub(crate) async fn visit_windows(
    pool: &Arc<Pool>,
    ids: Vec<(usize, IdWindows)>,
    retry_duration: Duration,
    context: &Arc<LookupContext>,
    mut visit: impl FnMut(usize, u64, MergedLookup),
) -> Result<(), Error> {
    let (mut parts, mut part_indices) = (Vec::new(), Vec::new());
    for (index, IdWindows { key, ends_ms }) in ids {
        parts.extend(ends_ms.chunks(MAX_WINDOW_COUNT).map(|ends_ms| IdWindows {
            key,
            ends_ms: ends_ms.to_vec(),
        }));
        part_indices.resize(parts.len(), index);
    }
    let is_unused = confirm_unused_ids(pool, &parts).await;
    let (mut probes, mut windows) = (Vec::new(), Vec::new());
    for ((id, index), is_unused) in parts.into_iter().zip(part_indices).zip(is_unused) {
        if !is_unused {
            probes.extend(id.iter_probes());
            windows.extend(id.ends_ms.iter().map(|end_ms| (index, *end_ms)));
        }
    }
    let visit_probe =
        |position: usize, probe| visit(windows[position].0, windows[position].1, probe);
    visit_probes(pool, &probes, retry_duration, context, visit_probe).await
}

/// The result of [`Client::renew_transfers`] for one body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Renewal {
    /// It provably expired under its previous expiry. Submit this transfer.
    Signed(Transfer),
    /// Nothing was signed, because of this result under the previous or the new expiry.
    NotSigned(Lookup),
}

impl Client {
    /// Like [`Self::look_up_transfers`], and searches each id's other uses since [`compute_horizon_ms`].
    ///
    /// `Unknown`, `Pending` and `Expired` are returned only if the id has no use that the ledger has
    /// forgotten, by proofs or by the statuses of f + 1 validators. Only
    /// such a body is safe to submit under a date that may be new.
    /// A key without a deadline is only looked up.
    pub async fn check_transfers(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
    ) -> Result<Vec<Lookup>, Error> {
        let mut lookups = vec![Lookup::Unknown; keys.len()];
        self.visit_checks(keys, |index, lookup| {
            lookups[index] = lookup;
            Ok::<_, Error>(())
        })
        .await?;
        Ok(lookups)
    }

    /// Like [`Self::check_transfers`], with the callback of [`Self::visit_lookups`].
    pub async fn visit_checks<E: From<Error>>(
        &self,
        keys: &[impl Into<LookupKey> + Copy + Sync],
        mut visit: impl FnMut(usize, Lookup) -> Result<(), E>,
    ) -> Result<(), E> {
        let payments = Vec::from_iter(keys.iter().map(|key| Payment::from((*key).into())));
        let visit_result = |index, result: PaymentResult| visit(index, result.into());
        self.visit_payments(&payments, |_, _| true, visit_result)
            .await
    }

    /// Looks up every body of each of `payments`, searches the other uses of its id, and calls `visit`
    /// once for each index, in any order. `has_same_content` compares a payment with a use of its id.
    pub async fn visit_payments<E: From<Error>>(
        &self,
        payments: &[Payment],
        has_same_content: impl Fn(usize, TransferRef<'_>) -> bool,
        mut visit: impl FnMut(usize, PaymentResult) -> Result<(), E>,
    ) -> Result<(), E> {
        let (pool, start_ms) = (&self.pool, get_unix_time_ms());
        let mut open_findings = Vec::from_iter(payments.iter().map(|_| None::<Box<Findings>>));
        let mut indices = Vec::from_iter(0..payments.len());
        for body_index in 0.. {
            let get_key = |index: &usize| payments[*index].get_body_key(body_index);
            indices.retain(|index| get_key(index).is_some());
            if indices.is_empty() {
                break;
            }
            let keys = Vec::from_iter(indices.iter().filter_map(get_key));
            visit_lookups(pool, &keys, |position, mut merged| {
                let (index, parameters) = (indices[position], pool.verifier.get_parameters());
                let mut findings = (open_findings[index].take())
                    .unwrap_or_else(|| Findings::new(&payments[index], &parameters).into());
                discount_open_state(keys[position], &mut merged, start_ms, &parameters);
                let compare = |applied: TransferRef<'_>| has_same_content(index, applied);
                findings.add_body_lookup(body_index, merged, &parameters, compare);
                let decision = decide_status(&findings.evidence);
                let is_last = payments[index].get_body_key(body_index + 1).is_none();
                // After a use under another deadline the search goes on, since a further one may be this payment.
                if decision.status == PaymentStatus::Finalized
                    || is_last && decision.status == PaymentStatus::Conflict
                {
                    return visit(index, findings.into_result());
                }
                open_findings[index] = Some(findings);
                Ok(())
            })
            .await?;
            indices.retain(|index| open_findings[*index].is_some());
        }

        let mut open_payments = Vec::from_iter(
            (open_findings.into_iter().enumerate())
                .filter_map(|(index, findings)| Some((index, findings?))),
        );
        (self.search_other_uses(payments, &mut open_payments, has_same_content)).await?;
        (open_payments.into_iter())
            .try_for_each(|(index, findings)| visit(index, findings.into_result()))
    }

    /// Completes the findings of `open_payments`, each of which has its index in `payments`.
    async fn search_other_uses(
        &self,
        payments: &[Payment],
        open_payments: &mut [(usize, Box<Findings>)],
        has_same_content: impl Fn(usize, TransferRef<'_>) -> bool,
    ) -> Result<(), Error> {
        // A payment that cannot take effect may have been sent under a new date, by another machine and to
        // any validator. Nothing proves that it has not, so the chain must first have had the blocks to decide it.
        let (pool, now_ms) = (&self.pool, get_unix_time_ms());
        let needs_tip = |evidence: &Evidence| {
            (evidence.own.deadline_ms)
                .is_some_and(|time_ms| time_ms < now_ms || !evidence.is_body_open(&evidence.own))
        };
        let tip_ms = match (open_payments.iter()).any(|(_, findings)| needs_tip(&findings.evidence))
        {
            true => self.wait_for_retry_slots().await?,
            false => None,
        };

        let (parameters, mut ids) = (pool.verifier.get_parameters(), Vec::new());
        for (position, (index, findings)) in open_payments.iter_mut().enumerate() {
            let (payment, evidence) = (&payments[*index], &mut findings.evidence);
            let (key, tip_ms) = (payment.key.key, tip_ms.filter(|_| needs_tip(evidence)));
            evidence.has_undecided_body = tip_ms.is_none();
            let ends_ms = list_probe_expiries(payment, evidence, now_ms, tip_ms, &parameters);
            ids.push((position, IdWindows { key, ends_ms }));
        }
        // These need no proof, so that a gap in old history stops no payment.
        let mut old_ids = sample_old_windows(payments, open_payments, &parameters);
        let mut key_positions = HashMap::<_, Vec<_>>::new();
        for (position, id) in old_ids.iter().filter(|(_, id)| !id.ends_ms.is_empty()) {
            key_positions.entry(id.key).or_default().push(*position);
        }
        if !key_positions.is_empty() {
            // `find_uses` does not wait for this, and an ended validator set can forge old receipts.
            pool.synchronize_configuration().await;
        }
        let search_old_windows = async {
            // The first id has a search of its own, which ends in time on slow disks too.
            let other_ids = old_ids.split_off(old_ids.len().min(1));
            for ids in [old_ids, other_ids] {
                find_uses(pool, ids, |key, id_use| {
                    for position in &key_positions[&key] {
                        let (index, findings) = &mut open_payments[*position];
                        let compare = |applied: TransferRef<'_>| has_same_content(*index, applied);
                        findings.add_uses(
                            [id_use.clone()],
                            &pool.verifier.get_parameters(),
                            compare,
                        );
                    }
                })
                .await?;
            }
            Ok::<_, Error>(())
        };
        (timeout(OLD_SEARCH_TIMEOUT, search_old_windows).await).unwrap_or(Ok(()))?;
        // The chain advances, so it passes `tip_ms`, although its slots may start late.
        let retry_duration = tip_ms.map_or(Duration::ZERO, |_| pool.read_timeout);
        let context = LookupContext::for_probes(None);
        let add_probe = |position: usize, end_ms, probe| {
            let (index, findings) = &mut open_payments[position];
            let compare = |applied: TransferRef<'_>| has_same_content(*index, applied);
            findings.add_probe(end_ms, probe, &pool.verifier.get_parameters(), compare);
        };
        visit_windows(pool, ids, retry_duration, &context, add_probe).await?;

        // The first change of a network of protocol version 1 is its switch.
        let switch_ms =
            (pool.verifier.list_proofs(0).first()).map(|proof| proof.header.timestamp_ms);
        let (mut queries, mut positions) = (Vec::new(), Vec::new());
        for (position, (index, findings)) in open_payments.iter_mut().enumerate() {
            findings.add_version_1_body(switch_ms, tip_ms.unwrap_or(now_ms), &parameters);
            let (payment, evidence) = (&payments[*index], &mut findings.evidence);
            evidence.has_undecided_body |= payment.searched_expiries_ms.iter().any(|time_ms| {
                let (deadline_ms, state) = (Some(*time_ms), BodyState::Unknown);
                deadline_ms > tip_ms && evidence.is_body_open(&BodyEvidence { deadline_ms, state })
            });
            queries.extend(findings.list_statement_queries(payment.key.key, now_ms, tip_ms));
            positions.resize(queries.len(), position);
        }
        let is_absent = prove_absences(self, &queries).await?;
        for index in (0..queries.len()).filter(|index| is_absent[*index]) {
            (open_payments[positions[index]].1).add_absence(queries[index].deadline_ms);
        }
        Ok(())
    }

    /// Waits for a slot that is stamped after the call and for `PROBE_RETRY_SLOTS` further ones, and returns
    /// their latest timestamp. Returns `None` in a halt, or if the listed validators lag by more than `read_timeout`.
    async fn wait_for_retry_slots(&self) -> Result<Option<u64>, Error> {
        let slot_interval =
            Duration::from_millis(self.pool.verifier.get_parameters().slot_interval_ms);
        let (started_at, start_ms) = (Instant::now(), get_unix_time_ms());
        let (mut highest_slot, mut advanced_at, mut last_slot) = (Slot(0), started_at, None);
        let mut latest_ms = 0;
        loop {
            let retry_deadline = advanced_at.checked_add(self.pool.read_timeout);
            let tip = find_tip(&self.pool, get_unix_time_ms(), retry_deadline).await?;
            if tip.slot > highest_slot {
                (highest_slot, advanced_at) = (tip.slot, Instant::now());
            }
            latest_ms = latest_ms.max(tip.timestamp_ms);
            if tip.timestamp_ms > start_ms {
                last_slot.get_or_insert(tip.slot + u64::from(PROBE_RETRY_SLOTS));
            }
            if last_slot.is_some_and(|slot| highest_slot >= slot) {
                return Ok(Some(latest_ms));
            }
            if advanced_at.elapsed() >= slot_interval + HALT_TIMEOUT
                || last_slot.is_none()
                    && started_at.elapsed() >= self.pool.read_timeout.max(HALT_TIMEOUT)
            {
                return Ok(None);
            }
            sleep(slot_interval).await;
        }
    }

    /// Signs each of `bodies` again with the later `expires_at_ms`, but only if it provably expired
    /// under the expiry that it has, and [`Self::check_transfers`] finds no use of its id.
    ///
    /// Repeating the call with the same `bodies` never pays twice, whatever `expires_at_ms` is. So
    /// keep the expiry of a payment's first submission in them.
    pub async fn renew_transfers<'a>(
        &self,
        bodies: &[TransferBody],
        expires_at_ms: u64,
        get_secret_key: impl Fn(MemberId) -> &'a SecretKey,
    ) -> Result<Vec<Renewal>, Error> {
        let renew_body = |body: &TransferBody| TransferBody {
            expires_at_ms,
            ..body.clone()
        };
        let build_payment = |body: &TransferBody| Payment {
            previous_expiry_ms: Some(body.expires_at_ms),
            ..LookupKey::from(&renew_body(body)).into()
        };
        let payments = Vec::from_iter(bodies.iter().map(build_payment));
        let mut renewals = vec![Renewal::NotSigned(Lookup::Unknown); bodies.len()];
        let mut payable_indices = Vec::new();
        let visit_result = |index: usize, result: PaymentResult| {
            if matches!(
                result.status,
                PaymentStatus::Unknown | PaymentStatus::Pending
            ) {
                payable_indices.push(index);
            }
            renewals[index] = Renewal::NotSigned(result.into());
            Ok::<_, Error>(())
        };
        (self.visit_payments(&payments, |_, _| true, visit_result)).await?;
        let payable_bodies =
            Vec::from_iter((payable_indices.iter()).map(|index| renew_body(&bodies[*index])));
        let transfers = sign_transfers(payable_bodies, &self.get_configuration(), get_secret_key);
        for (index, transfer) in payable_indices.into_iter().zip(transfers) {
            renewals[index] = Renewal::Signed(transfer?);
        }
        Ok(renewals)
    }
}
