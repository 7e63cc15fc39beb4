//! The check for other uses of an id, and new dates for expired transfers (`journal/repeated-payments.md`).
//!
//! The ledger itself skips a body if its id took effect in the window before the body's deadline.
//! Each earlier window is covered by a *probe*: a lookup with an expiry at that window's end, whose
//! absence certificate proves that the id did not take effect in it. Ids that f + 1 validators
//! state to be unused need no certificate.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{EvidenceVerifier, MAX_KEYS_PER_LOOKUP};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    AbsenceClaim, MemberId, Parameters, SecretKey, Slot, Transfer, TransferBody, TransferRef,
};
use tokio::time::{Instant, sleep};

use crate::bulk_lookup::visit_lookups;
use crate::lookup::{MergedLookup, look_up_keys};
use crate::payment::Findings;
use crate::pool::Pool;
use crate::statement_absences::list_uses;
use crate::tip::find_tip;
use crate::unused_ids::{IdWindows, MAX_WINDOW_COUNT, confirm_unused_ids, run_searches};
use crate::verdict::{BodyState, Evidence, decide_status};
use crate::{
    Client, Error, Lookup, LookupKey, Payment, PaymentResult, PaymentStatus, sign_transfers,
};

/// The windows that probes cover. A deadline is at most one window ahead, so they reach this many back.
const PROBED_WINDOW_COUNT: u64 = 3;
/// A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
const PROBE_RETRY_SLOTS: u32 = 8;
/// The chain counts as halted if a slot is this late.
const HALT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the earliest block timestamp that [`Client::check_transfers`] covers for `deadline_ms`.
pub fn compute_horizon_ms(deadline_ms: u64, parameters: &Parameters) -> u64 {
    let period_ms = (PROBED_WINDOW_COUNT + 1) * parameters.get_deduplication_window_ms();
    deadline_ms
        .saturating_sub(period_ms)
        .max(parameters.genesis_time_ms)
}

/// Returns the descending expiries of the probes for `payment`. They cover the windows:
///
/// - since the first deadline that have left the index, since a renewal can lie in any of them;
/// - unless ids are reused, those before the first validity, back to the horizon, and those of known
///   earlier dates, such as the deadline that a UUIDv7 implies.
fn list_probe_expiries(
    payment: &Payment,
    evidence: &Evidence,
    now_ms: u64,
    parameters: &Parameters,
) -> Vec<u64> {
    let first = evidence.previous.unwrap_or(evidence.own);
    let Some((first_ms, own_ms)) = first.deadline_ms.zip(evidence.own.deadline_ms) else {
        return Vec::new();
    };
    // Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    let window_ms = parameters.get_deduplication_window_ms();
    let step_back = |end_ms: u64| move |count: u64| end_ms.checked_sub(count * window_ms);
    let later = (1..).map_while(step_back(now_ms.max(own_ms)));
    let mut expiries_ms = Vec::from_iter(later.take_while(|expiry_ms| *expiry_ms > first_ms));
    if !payment.reuses_ids {
        expiries_ms.extend((1..=PROBED_WINDOW_COUNT).filter_map(step_back(first_ms)));
        let known = (payment.searched_expiries_ms.iter().copied())
            .chain(payment.key.key.get_deadline_ms(0, window_ms));
        let last_ms = first_ms.saturating_sub(PROBED_WINDOW_COUNT * window_ms);
        expiries_ms.extend(known.filter(|expiry_ms| *expiry_ms < last_ms));
    }
    expiries_ms.retain(|expiry_ms| *expiry_ms >= parameters.genesis_time_ms.max(1));
    expiries_ms.sort_unstable_by(|a, b| b.cmp(a));
    expiries_ms
}

/// Calls `visit` once for each of `probes`. One that gets no proof is repeated in the next slots,
/// because a validator proves no absence of an id that another process has pending there.
async fn visit_probes<E: From<Error>>(
    pool: &Arc<Pool>,
    probes: &[LookupKey],
    mut visit: impl FnMut(usize, MergedLookup) -> Result<(), E>,
) -> Result<(), E> {
    let slot_interval = Duration::from_millis(pool.verifier.get_parameters().slot_interval_ms);
    let (mut indices, mut retry_deadline) = (Vec::from_iter(0..probes.len()), None);
    let hung_endpoints = Arc::default();
    loop {
        let may_repeat = retry_deadline.is_none_or(|deadline| Instant::now() < deadline);
        let mut unproved_indices = Vec::new();
        let start_search = |chunk: &[usize]| {
            let keys = Vec::from_iter(chunk.iter().map(|index| probes[*index]));
            let (pool, hung_endpoints) = (pool.clone(), Arc::clone(&hung_endpoints));
            let asks_all = keys.iter().any(|key| key.expires_at_ms.is_none());
            let search = async move { look_up_keys(&pool, &keys, asks_all, &hung_endpoints).await };
            async { tokio::spawn(search).await.unwrap_or(Err(Error::Closed)) }
        };
        let searches = indices
            .chunks(MAX_KEYS_PER_LOOKUP)
            .map(start_search)
            .collect();
        for (index, probe) in indices.into_iter().zip(run_searches(searches).await?) {
            let is_unproved = probes[index].expires_at_ms.is_some()
                && probe.uses.is_empty()
                && !matches!(probe.state, BodyState::Absent | BodyState::Indeterminate);
            if is_unproved && may_repeat {
                unproved_indices.push(index);
            } else {
                visit(index, probe)?;
            }
        }
        if unproved_indices.is_empty() {
            return Ok(());
        }
        indices = unproved_indices;
        retry_deadline.get_or_insert(Instant::now() + PROBE_RETRY_SLOTS * slot_interval);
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

/// Returns the probes of the windows that statuses do not clear, and the index of each one's payment.
async fn plan_probes(
    pool: &Pool,
    payments: &[Payment],
    open_findings: &[Option<Box<Findings>>],
) -> (Vec<LookupKey>, Vec<usize>) {
    let (now_ms, parameters) = (get_unix_time_ms(), pool.verifier.get_parameters());
    let (mut ids, mut id_indices) = (Vec::new(), Vec::new());
    let (mut probes, mut owner_indices) = (Vec::new(), Vec::new());
    for (index, (payment, findings)) in payments.iter().zip(open_findings).enumerate() {
        let Some(findings) = findings else { continue };
        let key = payment.key.key;
        let mut ends_ms = list_probe_expiries(payment, &findings.evidence, now_ms, &parameters);
        if let Some(uses) = &findings.listed_uses {
            let window_ms = parameters.get_deduplication_window_ms();
            ends_ms.retain(|end_ms| !uses.proves_absence(*end_ms, window_ms));
        }
        ids.extend(ends_ms.chunks(MAX_WINDOW_COUNT).map(|ends_ms| IdWindows {
            key,
            ends_ms: ends_ms.to_vec(),
        }));
        id_indices.resize(ids.len(), index);
    }
    let is_unused = confirm_unused_ids(pool, &ids).await;
    for ((id, index), is_unused) in ids.into_iter().zip(id_indices).zip(is_unused) {
        let expiries_ms = id.ends_ms.into_iter().filter(|_| !is_unused);
        probes.extend(expiries_ms.map(|expiry_ms| LookupKey {
            key: id.key,
            expires_at_ms: Some(expiry_ms),
        }));
        owner_indices.resize(probes.len(), index);
    }
    (probes, owner_indices)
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

        let (indices, queries): (Vec<_>, Vec<_>) = (open_findings.iter().enumerate())
            .filter_map(|(index, findings)| {
                let key = payments[index].key.key;
                Some((
                    index,
                    findings.as_ref()?.build_statement_query(key, start_ms)?,
                ))
            })
            .unzip();
        for (index, uses) in indices.into_iter().zip(list_uses(self, &queries).await?) {
            let findings = open_findings[index].as_mut().expect("it has a query");
            let window_ms = (pool.verifier.get_parameters()).get_deduplication_window_ms();
            findings.add_listed_uses(uses, window_ms);
        }

        // Another machine may have renewed an expired payment, at a validator that is unlisted or down.
        // Nothing proves that it has not, so the chain must first have had the blocks to decide that body.
        let expired_indices = Vec::from_iter((0..payments.len()).filter(|index| {
            (open_findings[*index].as_ref())
                .is_some_and(|findings| findings.evidence.own.state == BodyState::Absent)
        }));
        let is_halted = !expired_indices.is_empty() && !self.wait_for_retry_slots().await?;
        let (mut probes, mut owner_indices) = plan_probes(pool, payments, &open_findings).await;
        // The proof of an absence ends a lookup, so one validator could hide a renewal in the
        // current window, for which no such proof exists yet.
        probes.extend(
            (expired_indices.iter()).map(|index| LookupKey::from(payments[*index].key.key)),
        );
        owner_indices.extend(expired_indices);
        visit_probes(pool, &probes, |probe_index, probe| {
            let (index, parameters) = (owner_indices[probe_index], pool.verifier.get_parameters());
            let findings = open_findings[index].as_mut().expect("its probes are open");
            findings.has_unanswered_window |= probes[probe_index].expires_at_ms.is_some()
                && probe.state != BodyState::Absent
                && probe.uses.is_empty();
            // Even a use that is ignored leaves the rest of the window unproved.
            match probe.state {
                _ if probes[probe_index].expires_at_ms.is_none() => {
                    findings.evidence.has_undecided_body = is_halted;
                }
                BodyState::Absent => {}
                BodyState::Indeterminate => findings.add_uncleared_window(&probe.reason),
                _ => findings.add_uncleared_window("the validators gave no proof"),
            }
            let compare = |applied: TransferRef<'_>| has_same_content(index, applied);
            findings.add_uses(probe.uses, &parameters, compare);
            Ok::<_, E>(())
        })
        .await?;
        for (index, findings) in open_findings.into_iter().enumerate() {
            findings.map_or(Ok(()), |findings| visit(index, findings.into_result()))?;
        }
        Ok(())
    }

    /// Waits for a slot that is stamped after the call, and for `PROBE_RETRY_SLOTS` further ones.
    /// Returns `false` if the chain is halted, or the listed validators lag by more than `read_timeout`.
    async fn wait_for_retry_slots(&self) -> Result<bool, Error> {
        let slot_interval =
            Duration::from_millis(self.pool.verifier.get_parameters().slot_interval_ms);
        let (started_at, start_ms) = (Instant::now(), get_unix_time_ms());
        let (mut highest_slot, mut advanced_at, mut last_slot) = (Slot(0), started_at, None);
        loop {
            let retry_deadline = advanced_at.checked_add(self.pool.read_timeout);
            let tip = find_tip(&self.pool, get_unix_time_ms(), retry_deadline).await?;
            if tip.slot > highest_slot {
                (highest_slot, advanced_at) = (tip.slot, Instant::now());
            }
            if tip.timestamp_ms > start_ms {
                last_slot.get_or_insert(tip.slot + u64::from(PROBE_RETRY_SLOTS));
            }
            if last_slot.is_some_and(|slot| highest_slot >= slot) {
                return Ok(true);
            }
            if advanced_at.elapsed() >= slot_interval + HALT_TIMEOUT
                || last_slot.is_none()
                    && started_at.elapsed() >= self.pool.read_timeout.max(HALT_TIMEOUT)
            {
                return Ok(false);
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
