//! Admission of submitted transfers: quota, signature, index lookup, then the backend.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::{MalformedTransfer, TransferResult, TransferStatus};
use delmora_types::{Transfer, TransferKey, TransferRef, find_invalid};
use futures_util::FutureExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::BackendError;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;
use crate::metrics::HistogramTimer;
use crate::pending::{Decision, PendingTransfer, Resolution, TransferIdentity};
use crate::state::State;

/// Requests up to this size are handled on the I/O thread, which saves two thread wake-ups and
/// occupies it for about 1 ms at most.
const MAX_INLINE_TRANSFERS: usize = 128;
/// The unit in which larger requests share the blocking threads.
const TRANSFERS_PER_JOB: usize = 512;
/// How long a request waits past its deadline for the disk write that `pending` promises.
pub(crate) const PERSISTENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// One element of a submission.
pub(crate) type Candidate = Result<Transfer, MalformedTransfer>;

/// The state of one element after admission.
pub(crate) enum Admission {
    Pending(Arc<PendingTransfer>),
    OverQuota(TransferKey),
    Rejected(MalformedTransfer),
}

impl Admission {
    fn new(key: TransferKey, decision: Decision) -> Self {
        match decision {
            Decision::Inserted(entry) | Decision::Attached(entry) => Self::Pending(entry),
            Decision::OverQuota => Self::OverQuota(key),
        }
    }

    fn reject_transfer(transfer: TransferRef<'_>, reason: String) -> Self {
        Self::Rejected(MalformedTransfer {
            debtor_member: Some(transfer.get_debtor_member()),
            id: Some(uuid::Uuid::from_bytes(transfer.get_id())),
            reason,
        })
    }

    fn get_unresolved(&self) -> Option<&PendingTransfer> {
        match self {
            Self::Pending(entry) if !entry.result.initialized() => Some(entry),
            _ => None,
        }
    }

    /// Returns the current result.
    pub fn into_resolution(self) -> Resolution {
        let result = match self {
            Self::Pending(entry) => match entry.result.get() {
                Some(resolution) => return Resolution::clone(resolution),
                None => TransferResult::new(entry.identity.key, TransferStatus::Pending),
            },
            Self::OverQuota(key) => TransferResult {
                reason: Some("the member's quota of pending transfers is full".to_owned()),
                ..TransferResult::new(key, TransferStatus::Overloaded)
            },
            Self::Rejected(malformed) => TransferResult {
                debtor_member: malformed.debtor_member,
                id: malformed.id,
                status: TransferStatus::Rejected,
                slot: None,
                reason: Some(malformed.reason),
                receipt: None,
                transfer: None,
                repeat_receipt: None,
                absence: None,
            },
        };
        result.into()
    }
}

/// Admits `candidates` and returns one admission for each, in order.
pub(crate) async fn admit_transfers(
    state: &Arc<State>,
    caller: &Caller,
    candidates: Vec<Candidate>,
) -> Result<Vec<Admission>, ApiError> {
    if candidates.len() <= MAX_INLINE_TRANSFERS {
        // The search for a bad signature costs up to ten times more, so it is never done inline.
        let chunk = Chunk::screen_candidates(state, &candidates);
        if verify_signatures(state, &chunk.unverified) {
            return Ok(chunk.commit_transfers(state));
        }
    }
    let mut admissions = Vec::with_capacity(candidates.len());
    for candidates in candidates.chunks(TRANSFERS_PER_JOB) {
        let (state, candidates) = (state.clone(), candidates.to_vec());
        let job = move || {
            let mut chunk = Chunk::screen_candidates(&state, &candidates);
            chunk.reject_bad_signatures(&state);
            chunk.commit_transfers(&state)
        };
        admissions.extend(caller.run_job(WorkClass::Submit, job).await?);
    }
    Ok(admissions)
}

/// Records transfers that the backend recovered from its disk.
pub(crate) fn restore_transfers(state: &State, transfers: &[Transfer]) -> Result<(), BackendError> {
    let (persisted, receiver) = oneshot::channel();
    let _ = persisted.send(());
    let identities = transfers
        .iter()
        .map(|transfer| TransferIdentity::new(transfer.as_ref()));
    let decisions = state
        .pending
        .insert_transfers(identities, &receiver.shared(), false);
    check_index(state, &decisions).map(drop)
}

/// Waits until every admission is resolved, `wait_timeout` passes or the server shuts down, and then
/// until the unresolved ones are on disk.
pub(crate) async fn wait_for_results(
    state: &State,
    admissions: &[Admission],
    arrival: Instant,
    wait_timeout: Duration,
) -> Result<(), ApiError> {
    let iter_unresolved = || admissions.iter().filter_map(Admission::get_unresolved);
    // A block resolves entries in order, so waiting for the last one first takes one wake-up.
    let Some(last) = iter_unresolved().next_back() else {
        return Ok(());
    };
    let all_resolved = async {
        last.result.wait().await;
        for entry in iter_unresolved() {
            entry.result.wait().await;
        }
    };
    let waiting = async {
        let _timer = HistogramTimer(&state.metrics.finality_seconds, arrival.into_std());
        timeout_at(arrival + wait_timeout, all_resolved).await
    };
    // A request with `timeout_ms=0` does not wait for finality, so it is no sample.
    if !wait_timeout.is_zero()
        && let Some(Ok(())) = state.shutdown.run_until_cancelled(waiting).await
    {
        return Ok(());
    }
    let all_persisted = async {
        for entry in iter_unresolved() {
            tokio::select! {
                Ok(()) = entry.persistence.clone() => {}
                _ = entry.result.wait() => {}
            }
        }
    };
    timeout(PERSISTENCE_TIMEOUT, all_persisted)
        .await
        .map_err(|cause| ApiError::storage_failure("write the transfers to disk", cause))
}

struct Unverified<'a> {
    /// The index in [`Chunk::admissions`].
    index: usize,
    transfer: TransferRef<'a>,
    identity: TransferIdentity,
}

/// Part of a request on its way through admission. No step awaits, so a cancelled request cannot
/// leave an entry in the table that the backend never got.
struct Chunk<'a> {
    admissions: Vec<Option<Admission>>,
    unverified: Vec<Unverified<'a>>,
}

impl<'a> Chunk<'a> {
    /// Decides what needs no signature check. It charges no quota, since anyone can name a member.
    fn screen_candidates(state: &State, candidates: &'a [Candidate]) -> Self {
        let mut admissions = Vec::with_capacity(candidates.len());
        let mut unverified = Vec::with_capacity(candidates.len());
        for (index, candidate) in candidates.iter().enumerate() {
            match check_candidate(state, candidate) {
                Ok(transfer) => {
                    admissions.push(None);
                    unverified.push(Unverified {
                        index,
                        transfer,
                        identity: TransferIdentity::new(transfer),
                    });
                }
                Err(rejection) => admissions.push(Some(rejection)),
            }
        }
        let identities: Vec<_> = unverified.iter().map(|item| item.identity).collect();
        let mut decisions = state.pending.screen_transfers(&identities).into_iter();
        unverified.retain(|item| {
            let decision = decisions.next().flatten();
            admissions[item.index] =
                decision.map(|decision| Admission::new(item.identity.key, decision));
            admissions[item.index].is_none()
        });
        Self {
            admissions,
            unverified,
        }
    }

    fn reject_bad_signatures(&mut self, state: &State) {
        for invalid in find_invalid(&self.unverified, |items| verify_signatures(state, items)) {
            let item = &self.unverified[invalid];
            let reason = "invalid signature: it is not debtor_member's for this network_id";
            self.admissions[item.index] =
                Some(Admission::reject_transfer(item.transfer, reason.to_owned()));
        }
        self.unverified
            .retain(|item| self.admissions[item.index].is_none());
    }

    /// Inserts the remaining transfers, whose signatures are valid, and submits the new ones.
    fn commit_transfers(mut self, state: &State) -> Vec<Admission> {
        let (persisted, receiver) = oneshot::channel();
        let identities = self.unverified.iter().map(|item| item.identity);
        let decisions = state
            .pending
            .insert_transfers(identities, &receiver.shared(), true);
        match check_index(state, &decisions) {
            Ok(indices) if indices.is_empty() => {}
            Ok(indices) => {
                // Copied, so that a few admitted transfers do not pin a large request body.
                let copy = |index: usize| self.unverified[index].transfer.to_transfer();
                let transfers = indices.into_iter().map(copy).collect();
                state.backend.submit(transfers, persisted);
            }
            Err(cause) => tracing::warn!(%cause, "failed to read the transfer index"),
        }
        for (item, decision) in self.unverified.iter().zip(decisions) {
            self.admissions[item.index] = Some(Admission::new(item.identity.key, decision));
        }
        self.admissions.into_iter().flatten().collect()
    }
}

fn check_candidate<'a>(
    state: &State,
    candidate: &'a Candidate,
) -> Result<TransferRef<'a>, Admission> {
    let transfer = match candidate {
        Ok(transfer) => transfer.as_ref(),
        Err(malformed) => return Err(Admission::Rejected(malformed.clone())),
    };
    for (field, member) in [
        ("debtor_member", transfer.get_debtor_member()),
        ("creditor_member", transfer.get_creditor_member()),
    ] {
        if state.genesis.find_member_index(member).is_none() {
            let reason = format!("invalid {field}: member {member} is not in the genesis");
            return Err(Admission::reject_transfer(transfer, reason));
        }
    }
    let max_bytes =
        state.genesis.get_parameters().max_block_bytes - delmora_types::Header::BYTE_SIZE;
    if transfer.as_bytes().len() > max_bytes {
        let reason = format!("invalid transfer: a block holds at most {max_bytes} bytes");
        return Err(Admission::reject_transfer(transfer, reason));
    }
    Ok(transfer)
}

fn verify_signatures(state: &State, items: &[Unverified<'_>]) -> bool {
    let transfers: Vec<_> = items.iter().map(|item| item.transfer).collect();
    transfers.is_empty() || state.verifier.verify_batch(&[], &transfers)
}

/// Looks up the inserted entries and returns the indices of the decisions that are still pending.
fn check_index(state: &State, decisions: &[Decision]) -> Result<Vec<usize>, BackendError> {
    let (indices, entries): (Vec<_>, Vec<_>) = decisions
        .iter()
        .enumerate()
        .filter_map(|(index, decision)| match decision {
            Decision::Inserted(entry) => Some((index, entry)),
            _ => None,
        })
        .unzip();
    if entries.is_empty() {
        return Ok(Vec::new());
    }
    let keys: Vec<_> = entries.iter().map(|entry| entry.identity.key).collect();
    let lookups = state.backend.look_up_transfers(&keys).inspect_err(|_| {
        let reason = "failed to read the transfer index";
        state.pending.refuse_entries(&entries, reason);
    })?;
    let pending_flags = state.pending.apply_lookups(&entries, lookups);
    let pairs = indices.into_iter().zip(pending_flags);
    Ok(pairs
        .filter_map(|(index, is_pending)| is_pending.then_some(index))
        .collect())
}
