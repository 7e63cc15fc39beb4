//! Submits each claim once, however many transactions need it. The client sends the bodies of one id one
//! after another, so thousands of equal payments would otherwise wait for each other.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use delmora_client::{Client, Error, Resolution};
use delmora_types::{SigningKey, Slot, TransferBody};
use futures_util::FutureExt;
use futures_util::future::{Either, Shared, ready};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::claims::{Claimant, ClaimedAmount, Id};
use super::ledger_view::ClaimOutcome;
use super::recent::RecentMap;

pub(super) type ClaimResult = Result<ClaimOutcome, Error>;
type SharedResult = Shared<oneshot::Receiver<ClaimResult>>;

/// Each of the two generations of recent winners has at most this many, which take 3 MB.
const MAX_WINNER_COUNT: usize = 20_000;

#[derive(Default)]
struct ClaimTable {
    /// The claims that wait for a result, each with the id of its payment. The client's limit on pending bytes bounds them.
    open: HashMap<Id, (Id, SharedResult)>,
    /// The recent winners among returns. Each later return of their payment reads them all.
    winners: RecentMap<Id, (Claimant, Slot), MAX_WINNER_COUNT>,
}

impl ClaimTable {
    fn record_outcome(&mut self, id: Id, outcome: ClaimOutcome) {
        if let ClaimOutcome::Won(winner, slot) = outcome
            && winner.amount != ClaimedAmount::default()
        {
            self.winners.insert_value(id, (winner, slot));
        }
    }
}

/// A gateway's claims, by the ids of their markers.
#[derive(Default)]
pub(crate) struct OpenClaims(Arc<Mutex<ClaimTable>>);

fn convert_resolution(resolution: Resolution, own: Claimant) -> ClaimResult {
    match resolution {
        Resolution::Finalized(finality) | Resolution::Duplicate(finality) => {
            Ok(ClaimOutcome::Won(own, finality.slot))
        }
        Resolution::Conflict(finality)
        | Resolution::Cancelled(finality)
        | Resolution::LimitExceeded(finality) => {
            let transfer = finality.applied_transfer.ok_or(Error::Indeterminate {
                reason: "a conflict has no body".into(),
            })?;
            Ok(ClaimOutcome::from_use(&transfer, finality.slot))
        }
        Resolution::Expired { is_final: true } => Ok(ClaimOutcome::Expired),
        Resolution::Expired { is_final: false } => Err(Error::Indeterminate {
            reason: "the attempt expired".into(),
        }),
    }
}

/// Returns whether repeating a claim after `error` is pointless.
pub(super) fn is_refusal(error: &Error) -> bool {
    matches!(
        error,
        Error::Rejected { .. }
            | Error::OverQuota { .. }
            | Error::Unauthorized { .. }
            | Error::InvalidTransfer(_)
    )
}

impl OpenClaims {
    /// Records the proved `outcome` of the marker `id`.
    pub(super) fn record_outcome(&self, id: Id, outcome: ClaimOutcome) {
        self.0.lock().record_outcome(id, outcome);
    }

    /// Queues `marker`, the claim of `own`, unless another with its id is open or has recently won. Returns the id
    /// of the payment of that claim, and the outcome of the marker's id.
    pub(super) fn submit_claim(
        &self,
        client: &Client,
        secret_key: &SigningKey,
        marker: &TransferBody,
        own: Claimant,
    ) -> (Id, impl Future<Output = ClaimResult> + use<>) {
        let mut table = self.0.lock();
        if let Some((winner, slot)) = table.winners.get_value(&marker.id) {
            return (
                winner.id,
                Either::Left(ready(Ok(ClaimOutcome::Won(*winner, *slot)))),
            );
        }
        let ((payment_id, receiver), sender) = match table.open.entry(marker.id) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = oneshot::channel();
                (
                    entry.insert((own.id, receiver.shared())).clone(),
                    Some(sender),
                )
            }
        };
        drop(table);
        if let Some(sender) = sender {
            let (table, id) = (self.0.clone(), marker.id);
            client.submit_body_with_callback(marker, secret_key, move |result| {
                let result = result.and_then(|resolution| convert_resolution(resolution, own));
                let mut table = table.lock();
                table.open.remove(&id);
                if let Ok(outcome) = result {
                    table.record_outcome(id, outcome);
                }
                drop(table);
                _ = sender.send(result);
            });
        }
        let result = receiver.map(|result| result.unwrap_or(Err(Error::Closed)));
        (payment_id, Either::Right(result))
    }
}
