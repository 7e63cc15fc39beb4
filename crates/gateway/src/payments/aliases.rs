//! Reads the *aliases* of ids: markers that name the id that was paid instead.

use delmora_client::{Error, Lookup};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{IdKind, TransferKey};
use futures_util::future::join_all;
use uuid::Uuid;

use super::claims::{ClaimMarker, Claimant, Id, Sequence};
use super::comparison::IdUse;
use super::open_claims::ClaimResult;
use super::plan::OpenMessage;
use crate::gateway::Gateway;
use crate::statuses::report_pending;

impl Gateway {
    /// See [`super::open_claims::OpenClaims::submit_claim`].
    pub(super) fn submit_claim(
        &self,
        marker: ClaimMarker,
    ) -> (Id, impl Future<Output = ClaimResult> + use<>) {
        let directory = self.get_directory();
        let parameters = directory.configuration.get_parameters();
        let body = marker.build_body(self.member, parameters, get_unix_time_ms());
        (self.open_claims).submit_claim(&self.client, &self.secret_key, &body, marker.claimant)
    }

    /// Returns, for each of the rejected `ids`, why its payment may be paid all the same.
    pub(crate) async fn explain_rejected_ids(
        &self,
        ids: &[Id],
    ) -> Result<Vec<Option<String>>, Error> {
        let sequences =
            (ids.iter()).flat_map(|id| [Sequence::for_alias(*id), Sequence::for_abandonment(*id)]);
        let keys =
            Vec::from_iter(sequences.map(|sequence| self.build_key(sequence.derive_marker_id(0))));
        let uses = self.client.confirm_markers(&keys).await?;
        Ok(Vec::from_iter(ids.iter().zip(uses.chunks(2)).map(|(id, uses)| {
            let alias = (uses[0].as_ref()).and_then(|(transfer, _)| Claimant::from_marker(transfer));
            match alias.filter(|alias| alias.id != *id) {
                Some(alias) => Some(format!("another form of it was paid, under the id {}", Uuid::from_bytes(alias.id).simple())),
                None => (uses[1].as_ref()).map(|_| "a waiting transaction cancelled the id, but another form of it may be paid".into()),
            }
        })))
    }

    /// Proves the [marker](Sequence::for_abandonment) that precedes the cancellation of each of `ids`. Returns the keys
    /// of those that have it.
    pub(super) async fn mark_abandoned_ids(&self, ids: Vec<Id>) -> Vec<TransferKey> {
        let submit_marker = |id: &Id| {
            let marker = ClaimMarker {
                sequence: Sequence::for_abandonment(*id),
                number: 0,
                claimant: Claimant::from_id(*id),
            };
            self.submit_claim(marker).1
        };
        let results = join_all(Vec::from_iter(ids.iter().map(submit_marker))).await;
        let marked = ids
            .into_iter()
            .zip(results)
            .filter(|(_, result)| result.is_ok());
        Vec::from_iter(marked.map(|(id, _)| self.build_key(id)))
    }

    /// Uses `id`, if it is dated, with a copy of its alias. That outlasts the claims, and stops a gateway of release
    /// 0.5.0 too. A permanent id can only be cancelled, which would reject a paid payment.
    pub(super) fn use_dated_id(&self, id: Id, paid_id: Id) {
        let key = self.build_key(id);
        if key.get_kind() == IdKind::Dated {
            let marker = Claimant::from_id(paid_id).build_dated_marker(key);
            (self.client).submit_body_with_callback(&marker, &self.secret_key, drop);
        }
    }
}

impl OpenMessage {
    /// Replaces each alias among `uses` by the payment that it names.
    pub(super) async fn resolve_aliases(&self, uses: &mut Vec<IdUse>) {
        let (mut indexes, mut keys) = (Vec::new(), Vec::new());
        uses.retain(|(index, transfer, _)| {
            let alias = Claimant::from_marker(transfer);
            indexes.extend(alias.map(|_| *index));
            keys.extend(alias.map(|paid| self.gateway.build_key(paid.id)));
            alias.is_none()
        });
        if keys.is_empty() {
            return;
        }
        let lookups = self.gateway.client.look_up_transfers(&keys).await;
        let mut lookups = lookups.unwrap_or_default().into_iter();
        for index in indexes {
            match lookups.next() {
                Some(Lookup::Finalized { transfer, finality }) => {
                    uses.push((index, transfer, *finality))
                }
                _ => {
                    let cause =
                        "it was paid under another id, whose receipt no validator has served";
                    self.set_status(index, report_pending(cause))
                }
            }
        }
    }
}
