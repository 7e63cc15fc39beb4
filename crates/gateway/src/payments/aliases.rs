//! Reads the *aliases* of ids: markers that name the id that was paid instead.

use delmora_client::{Error, Lookup};
use delmora_types::IdKind;

use super::claims::{Claimant, Id, Sequence};
use super::comparison::IdUse;
use super::plan::OpenMessage;
use crate::gateway::Gateway;
use crate::statuses::report_pending;

impl Gateway {
    /// Returns the id that was paid instead of each of `ids`, if its alias is found.
    pub(crate) async fn look_up_aliases(&self, ids: &[Id]) -> Result<Vec<Option<Id>>, Error> {
        let keys = Vec::from_iter(
            (ids.iter()).map(|id| self.build_key(Sequence::for_alias(*id).derive_marker_id(0))),
        );
        let uses = self.client.look_up_markers(&keys).await?;
        Ok(Vec::from_iter(ids.iter().zip(uses).map(|(id, id_use)| {
            Some(Claimant::from_marker(&id_use?.0)?.id).filter(|paid_id| paid_id != id)
        })))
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
