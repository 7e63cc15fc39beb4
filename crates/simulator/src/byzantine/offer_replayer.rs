//! Sends the offers of honest origins again, unchanged, long after their finalization.

use std::collections::BTreeMap;

use delmora_core::Message;
use delmora_core::message::{BatchOffer, Route};
use delmora_types::{Hash, Slot, ValidatorIndex};

use super::{Actor, Behavior};

/// Each offer's digest selects its delay, below this. It exceeds the lifetime of an offer.
const MAX_DELAY_SLOTS: u8 = 80;

/// The offers by the slot after which they are sent.
#[derive(Default)]
pub(super) struct OfferReplayer(BTreeMap<(Slot, Hash), BatchOffer>);

impl Behavior for OfferReplayer {
    fn observe_message(
        &mut self,
        actor: &mut Actor<'_>,
        sender: ValidatorIndex,
        message: &Message,
    ) {
        if let Message::BatchOffer(offer) = message
            && sender == offer.envelope.origin
            && actor.honest_validators.contains(sender)
        {
            let digest = offer.batch.get_digest();
            let due_slot = offer.envelope.target + u64::from(digest.0[4] % MAX_DELAY_SLOTS);
            self.0.insert((due_slot, digest), offer.clone());
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        while let Some(first) = self.0.first_entry()
            && first.key().0 <= actor.tip
        {
            actor.broadcast(Message::BatchOffer(BatchOffer {
                route: Route::Final,
                ..first.remove()
            }));
        }
    }
}
