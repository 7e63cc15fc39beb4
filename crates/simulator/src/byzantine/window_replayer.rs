//! Proposes old, future and re-signed transfers, in blocks that are stamped late or on time.

use delmora_core::Message;
use delmora_core::message::Route;
use delmora_types::Batch;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// Just under the lead at which voters wait (S3).
const MAX_TIMESTAMP_LEAD_MS: u64 = 1_900;

pub(super) struct WindowReplayer;

impl Behavior for WindowReplayer {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let Message::Proposal(proposal) = message else {
            return actor.send(recipients, message);
        };
        let (mut header, mut digests) = (*proposal.manifest.get_header(), Vec::new());
        if actor.random.random() {
            header.timestamp_ms = header.timestamp_ms.saturating_add(MAX_TIMESTAMP_LEAD_MS);
        }
        let transfers: Vec<_> = actor
            .resigned_transfers
            .choose_multiple(actor.random, 24)
            .cloned()
            .collect();
        if let Ok(batch) = Batch::from_transfers(&transfers) {
            digests.push(batch.get_digest());
            actor.send(
                recipients,
                actor.sign_offer(Route::Final, header.slot, batch),
            );
        }
        actor.send(
            recipients,
            actor.sign_proposal(&header, digests, proposal.justification),
        );
    }
}
