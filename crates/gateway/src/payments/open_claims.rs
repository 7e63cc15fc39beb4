//! Submits each claim once, however many transactions need it. The client sends the bodies of one id one
//! after another, so thousands of equal payments would otherwise wait for each other.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use delmora_client::{Client, Error, Resolution};
use delmora_types::{SigningKey, TransferBody};
use futures_util::FutureExt;
use futures_util::future::Shared;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::claims::Claimant;

/// What provably became of the id of a claim.
#[derive(Clone, Copy)]
pub(super) enum ClaimOutcome {
    Won(Claimant),
    /// A body that is no claim has used it.
    OtherUse,
    /// Its range has ended, and nobody has won it.
    Expired,
}

type ClaimResult = Result<ClaimOutcome, Error>;
type SharedResult = Shared<oneshot::Receiver<ClaimResult>>;

/// The claims that wait for a result, by id. The client's limit on pending bytes bounds them.
#[derive(Default)]
pub(crate) struct OpenClaims(Arc<Mutex<HashMap<[u8; 16], SharedResult>>>);

fn convert_resolution(resolution: Resolution, own: Claimant) -> ClaimResult {
    match resolution {
        Resolution::Finalized(_) | Resolution::Duplicate(_) => Ok(ClaimOutcome::Won(own)),
        Resolution::Conflict(finality)
        | Resolution::Cancelled(finality)
        | Resolution::LimitExceeded(finality) => {
            let transfer = finality.applied_transfer.ok_or(Error::Indeterminate {
                reason: "a conflict has no body".into(),
            })?;
            Ok(Claimant::from_marker(&transfer).map_or(ClaimOutcome::OtherUse, ClaimOutcome::Won))
        }
        Resolution::Expired { is_final: true } => Ok(ClaimOutcome::Expired),
        Resolution::Expired { is_final: false } => Err(Error::Indeterminate {
            reason: "the attempt expired".into(),
        }),
    }
}

impl OpenClaims {
    /// Queues `marker`, the claim of `own`, unless another with its id is open. Returns the outcome of that id.
    pub(super) fn submit_claim(
        &self,
        client: &Client,
        secret_key: &SigningKey,
        marker: &TransferBody,
        own: Claimant,
    ) -> impl Future<Output = ClaimResult> + use<> {
        let (receiver, sender) = match self.0.lock().entry(marker.id) {
            Entry::Occupied(entry) => (entry.get().clone(), None),
            Entry::Vacant(entry) => {
                let (sender, receiver) = oneshot::channel();
                (entry.insert(receiver.shared()).clone(), Some(sender))
            }
        };
        if let Some(sender) = sender {
            let (claims, id) = (self.0.clone(), marker.id);
            client.submit_body_with_callback(marker, secret_key, move |result| {
                claims.lock().remove(&id);
                _ = sender.send(result.and_then(|resolution| convert_resolution(resolution, own)));
            });
        }
        receiver.map(|result| result.unwrap_or(Err(Error::Closed)))
    }
}
