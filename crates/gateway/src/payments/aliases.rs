//! Records that the id of a recognized resend stands for the id that was paid.
//!
//! An *alias* outlasts the claims, and decides the resend's claims for those that wait for them. A dated id holds its
//! alias itself, which stops a gateway of release 0.5.0 too. A permanent id cannot, so its alias is a separate marker.

use delmora_client::{Error, Lookup};
use delmora_types::IdKind;
use delmora_types::clock::get_unix_time_ms;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::claims::{ClaimMarker, Claimant, Id, Sequence};
use super::comparison::IdUse;
use super::open_claims::is_refusal;
use super::plan::{OpenMessage, RETRY_DELAY};
use crate::gateway::Gateway;
use crate::statuses::report_pending;

impl Gateway {
    /// Returns the id that was paid instead of each of `ids`, as far as a separate marker proves it.
    pub(super) async fn look_up_aliases(&self, ids: &[Id]) -> Result<Vec<Option<Id>>, Error> {
        let is_permanent = |id: &Id| self.build_key(*id).get_kind() != IdKind::Dated;
        let keys = Vec::from_iter(
            (ids.iter().filter(|id| is_permanent(id)))
                .map(|id| self.build_key(Sequence::for_alias(*id).derive_marker_id(0))),
        );
        let mut uses = self.client.look_up_markers(&keys).await?.into_iter();
        Ok(Vec::from_iter(ids.iter().map(|id| {
            let (transfer, _) = is_permanent(id).then(|| uses.next())???;
            Some(Claimant::from_marker(&transfer)?.id)
        })))
    }
}

impl OpenMessage {
    /// Submits the alias of each pair of an id and a paid id, until it is proved, refused or `deadline` passes.
    pub(super) async fn submit_aliases(&self, mut aliases: Vec<(Id, Id)>, deadline: Instant) {
        let gateway = &*self.gateway;
        loop {
            let (directory, now_ms) = (gateway.get_directory(), get_unix_time_ms());
            let results = join_all(aliases.iter().map(|(id, paid_id)| {
                let (key, claimant) = (gateway.build_key(*id), Claimant::from_id(*paid_id));
                let body = match key.get_kind() {
                    IdKind::Dated => claimant.build_dated_marker(key),
                    _ => ClaimMarker {
                        sequence: Sequence::for_alias(*id),
                        number: 0,
                        claimant,
                    }
                    .build_body(
                        gateway.member,
                        directory.configuration.get_parameters(),
                        now_ms,
                    ),
                };
                (gateway.open_claims)
                    .submit_claim(&gateway.client, &gateway.secret_key, &body, claimant)
                    .1
            }));
            let mut results = results.await.into_iter();
            aliases.retain(|_| matches!(results.next(), Some(Err(error)) if !is_refusal(&error)));
            if aliases.is_empty() || Instant::now() >= deadline {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    }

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
