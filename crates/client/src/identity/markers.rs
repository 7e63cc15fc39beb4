//! Submits and looks up single markers (I4).

use std::sync::atomic::Ordering::Relaxed;

use delmora_types::api::{EvidenceVerifier, compute_dated_deadline_ms};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{
    IdKind, Marker, MemberId, Parameters, SigningKey, Transfer, TransferBody, TransferKey,
    derive_migrated_marker_id,
};
use tokio::sync::oneshot;

use super::context::Identity;
use crate::bulk_lookup::visit_lookups;
use crate::id_state::{IdState, ProvedUse};
use crate::signing::encode_unsigned;
use crate::submitter::Attempt;
use crate::{Error, LookupKey};

/// Returns `marker` without a signature, under the range of its dated id or else a deadline of today.
pub(crate) fn encode_marker(
    marker: &TransferBody,
    parameters: &Parameters,
) -> Result<Transfer, Error> {
    let expires_at_ms = match LookupKey::from(marker).key.get_kind() {
        IdKind::Dated => 0,
        _ => compute_dated_deadline_ms(get_unix_time_ms(), parameters),
    };
    let transfer = encode_unsigned(&TransferBody {
        expires_at_ms,
        ..marker.clone()
    })?;
    match transfer.as_ref().is_marker() {
        true => Ok(transfer),
        false => Err(Error::InvalidTransfer(format!(
            "currency {:?} is not that of a marker",
            marker.currency
        ))),
    }
}

impl Identity {
    /// Queues `marker` at once, and returns a future of the body that used its id. The chain must have
    /// switched. It takes no share of `max_pending_bytes`, which the waiting submissions may have used up.
    pub fn submit_marker(
        &self,
        marker: &TransferBody,
        secret_key: &SigningKey,
    ) -> impl Future<Output = Result<ProvedUse, Error>> + Send + use<> {
        let (member, (sender, receiver)) = (marker.debtor_member, oneshot::channel());
        match encode_marker(marker, &self.pool.verifier.get_parameters()) {
            Ok(transfer) => {
                let attempt = Attempt::new(transfer, Some(secret_key.clone()));
                (self.attempts)
                    .submit_attempt(attempt, Box::new(|_, result| drop(sender.send(result))));
            }
            Err(error) => drop(sender.send(Err(error))),
        }
        async move {
            match receiver.await.unwrap_or(Err(Error::Closed))? {
                IdState::Used(id_use) => Ok(id_use),
                IdState::Unmigrated => Err(Error::Unmigrated {
                    member,
                    reason: "call Client::migrate_member first".into(),
                }),
                _ => Err(Error::Indeterminate {
                    reason: "the marker expired before it took effect; check this machine's clock, and retry".into(),
                }),
            }
        }
    }

    /// Returns the body that provably used each of `keys`, in order.
    pub async fn look_up_markers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<ProvedUse>>, Error> {
        let mut uses = vec![None; keys.len()];
        let store_use = |index: usize, state| {
            if let IdState::Used(id_use) = state {
                uses[index] = Some(id_use);
            }
            Ok::<_, Error>(())
        };
        let keys = Vec::from_iter(keys.iter().map(|key| LookupKey::from(*key)));
        visit_lookups(&self.pool, &keys, store_use).await?;
        Ok(uses)
    }

    /// Returns whether `member` provably has migrated, or joined after the switch.
    pub(super) async fn find_migration_marker(&self, member: MemberId) -> Result<bool, Error> {
        if self.is_known_migrated(member) {
            return Ok(true);
        }
        let key = TransferKey {
            debtor_member: member,
            id: derive_migrated_marker_id(),
        };
        let id_use = self.look_up_markers(&[key]).await?.remove(0);
        let is_migrated = id_use
            .is_some_and(|id_use| id_use.transfer.as_ref().get_marker() == Some(Marker::Migrated));
        self.get_member(member)
            .is_migrated
            .fetch_or(is_migrated, Relaxed);
        Ok(is_migrated)
    }
}
