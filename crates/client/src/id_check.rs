//! The check for other uses of an id, and new dates for expired transfers (`journal/repeated-payments.md`).
//!
//! The ledger itself skips a body if its id took effect in the window before the body's deadline.
//! Each earlier window is covered by a *probe*: a lookup with an expiry at that window's end, whose
//! absence certificate proves that the id did not take effect in it. Ids that several validators
//! state to be unused need no certificate.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    AbsenceClaim, MemberId, Parameters, SecretKey, Transfer, TransferBody, TransferKey,
};
use tokio::time::{Instant, sleep};

use crate::bulk_lookup::{look_up_indices, visit_lookups};
use crate::lookup::MergedLookup;
use crate::pool::Pool;
use crate::unused_ids::{IdWindows, MAX_WINDOW_COUNT, confirm_unused_ids};
use crate::{Client, Error, Lookup, LookupKey, sign_transfers};

/// The windows that probes cover. A deadline is at most one window ahead, so they reach this many back.
const PROBED_WINDOW_COUNT: u64 = 3;
/// A probe without a proof is repeated for this many slots, in which a block decides a pending transfer.
const PROBE_RETRY_SLOTS: u32 = 8;

/// Returns the earliest block timestamp that [`Client::check_transfers`] covers for `deadline_ms`.
pub fn compute_horizon_ms(deadline_ms: u64, parameters: &Parameters) -> u64 {
    let period_ms = (PROBED_WINDOW_COUNT + 1) * parameters.get_deduplication_window_ms();
    deadline_ms
        .saturating_sub(period_ms)
        .max(parameters.genesis_time_ms)
}

/// Returns the descending expiries of the probes for `key` and `deadline_ms`. They cover the windows:
///
/// - since an old deadline that have left the index, since a renewal can lie in any of them;
/// - before the validity, back to the horizon;
/// - of the deadline that a UUIDv7 implies, which is a known earlier date.
fn list_probe_expiries(
    key: TransferKey,
    deadline_ms: u64,
    now_ms: u64,
    parameters: &Parameters,
) -> Vec<u64> {
    // Protocol version 1 forgets no id, but a validator can withhold the proof of the upgrade.
    let window_ms = parameters.get_deduplication_window_ms();
    let step_back = |end_ms: u64| move |count: u64| end_ms.checked_sub(count * window_ms);
    let later = (1..).map_while(step_back(now_ms));
    let earlier = (1..=PROBED_WINDOW_COUNT).filter_map(step_back(deadline_ms));
    let implied = (key.get_deadline_ms(0, window_ms))
        .filter(|expiry_ms| expiry_ms + PROBED_WINDOW_COUNT * window_ms < deadline_ms);
    (later.take_while(|expiry_ms| *expiry_ms > deadline_ms))
        .chain(earlier)
        .chain(implied)
        .take_while(|expiry_ms| *expiry_ms >= parameters.genesis_time_ms.max(1))
        .collect()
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
    loop {
        let may_repeat = retry_deadline.is_none_or(|deadline| Instant::now() < deadline);
        let mut unproved_indices = Vec::new();
        look_up_indices(pool, probes, &indices, |index, probe| {
            let is_unproved = probes[index].expires_at_ms.is_some()
                && matches!(probe.lookup, Lookup::Pending | Lookup::Unknown);
            if is_unproved && may_repeat {
                unproved_indices.push(index);
                return Ok(());
            }
            visit(index, probe)
        })
        .await?;
        if unproved_indices.is_empty() {
            return Ok(());
        }
        indices = unproved_indices;
        retry_deadline.get_or_insert(Instant::now() + PROBE_RETRY_SLOTS * slot_interval);
        sleep(slot_interval).await;
    }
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
    /// forgotten, by proofs or by the statuses of f + 1 or all of several listed validators. Only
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
        let mut open_lookups = Vec::new();
        visit_lookups(&self.pool, keys, |index, merged| {
            if matches!(
                merged.lookup,
                Lookup::Finalized { .. } | Lookup::OtherUse { .. }
            ) {
                return visit(index, merged.into());
            }
            open_lookups.push((index, Some(merged)));
            Ok(())
        })
        .await?;

        let (now_ms, parameters) = (get_unix_time_ms(), self.pool.verifier.get_parameters());
        let get_claim = |index: usize| AbsenceClaim::from(keys[index].into());
        let (mut ids, mut id_positions) = (Vec::new(), Vec::new());
        let (mut probes, mut owner_positions) = (Vec::new(), Vec::new());
        for (position, (index, merged)) in open_lookups.iter_mut().enumerate() {
            let claim = get_claim(*index);
            let deadline_ms = claim.get_deadline_ms(&parameters);
            let Some(deadline_ms) =
                deadline_ms.filter(|time_ms| *time_ms != AbsenceClaim::UNKNOWN_EXPIRY)
            else {
                continue;
            };
            // Before the deadline no history is read, so this claim must not stop a payment.
            if let Some(MergedLookup {
                lookup: lookup @ Lookup::Indeterminate { .. },
                is_confirmed,
            }) = merged
                && deadline_ms > now_ms
            {
                (*lookup, *is_confirmed) = (Lookup::Unknown, false);
            }
            // The proof of an absence ends a lookup, so one validator could hide a renewal in the
            // current window, for which no such proof exists yet.
            if merged
                .as_ref()
                .is_some_and(|merged| merged.lookup == Lookup::Expired)
            {
                probes.push(LookupKey::from(claim.key));
                owner_positions.push(position);
            }
            let ends_ms = list_probe_expiries(claim.key, deadline_ms, now_ms, &parameters);
            ids.extend(ends_ms.chunks(MAX_WINDOW_COUNT).map(|ends_ms| IdWindows {
                key: claim.key,
                ends_ms: ends_ms.to_vec(),
            }));
            id_positions.resize(ids.len(), position);
        }
        let is_unused = confirm_unused_ids(&self.pool, &ids).await;
        for ((id, position), is_unused) in ids.into_iter().zip(id_positions).zip(is_unused) {
            let expiries_ms = id.ends_ms.into_iter().filter(|_| !is_unused);
            probes.extend(expiries_ms.map(|expiry_ms| LookupKey {
                key: id.key,
                expires_at_ms: Some(expiry_ms),
            }));
            owner_positions.resize(probes.len(), position);
        }

        let mut failures = HashMap::new();
        visit_probes(&self.pool, &probes, |probe_index, probe| {
            let position = owner_positions[probe_index];
            let (index, open_lookup) = &mut open_lookups[position];
            let reason = match probe.lookup {
                Lookup::Expired => return Ok(()),
                Lookup::Finalized { transfer, finality }
                | Lookup::OtherUse { transfer, finality } => {
                    let Some(merged) = open_lookup.take() else {
                        return Ok(());
                    };
                    let (receipt, claim) = (&finality.receipt, get_claim(*index));
                    if receipt.decides_claim(transfer.as_ref(), claim, &parameters) {
                        return visit(*index, Lookup::Finalized { transfer, finality });
                    }
                    let is_confirmed = merged.is_confirmed
                        && matches!(merged.lookup, Lookup::Unknown | Lookup::Expired);
                    let lookup = Lookup::OtherUse { transfer, finality };
                    return visit(
                        *index,
                        MergedLookup {
                            lookup,
                            is_confirmed,
                        }
                        .into(),
                    );
                }
                _ if probes[probe_index].expires_at_ms.is_none() => return Ok(()),
                Lookup::Indeterminate { reason } => reason,
                Lookup::Pending | Lookup::Unknown => "the validators gave no proof".into(),
            };
            failures.insert(position, reason);
            Ok(())
        })
        .await?;

        for (position, (index, merged)) in open_lookups.into_iter().enumerate() {
            let Some(merged) = merged else { continue };
            let lookup = match failures.remove(&position) {
                Some(reason) => Lookup::Indeterminate {
                    reason: format!(
                        "cannot tell whether the id was used under another date: {reason}"
                    ),
                },
                None => merged.into(),
            };
            visit(index, lookup)?;
        }
        Ok(())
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
        let renewed: Vec<_> = bodies.iter().map(renew_body).collect();
        let previous_lookups = self.check_transfers(&Vec::from_iter(bodies)).await?;
        let lookups = self.check_transfers(&Vec::from_iter(&renewed)).await?;

        let (mut renewals, mut payable_indices, mut payable_bodies) =
            (Vec::new(), Vec::new(), Vec::new());
        for (body, lookups) in renewed
            .into_iter()
            .zip(previous_lookups.into_iter().zip(lookups))
        {
            let lookup = match lookups {
                (Lookup::Expired, lookup @ (Lookup::Unknown | Lookup::Pending)) => {
                    payable_indices.push(renewals.len());
                    payable_bodies.push(body);
                    lookup
                }
                (Lookup::Expired, lookup)
                | (_, lookup @ Lookup::Finalized { .. })
                | (lookup, _) => lookup,
            };
            renewals.push(Renewal::NotSigned(lookup));
        }
        let transfers = sign_transfers(payable_bodies, &self.get_configuration(), get_secret_key);
        for (index, transfer) in payable_indices.into_iter().zip(transfers) {
            renewals[index] = Renewal::Signed(transfer?);
        }
        Ok(renewals)
    }
}
