//! As a relay, gets its own copy of an honest batch into the pools first, so that the original looks
//! like the copy, and its origin earns no applied bytes (D10, D11).

use delmora_core::Message;
use delmora_core::message::Route;
use delmora_types::{Batch, TransferRef, ValidatorIndex};

use super::{Actor, Behavior};

pub(super) struct FrontRunner;

impl Behavior for FrontRunner {
    fn observe_message(
        &mut self,
        actor: &mut Actor<'_>,
        sender: ValidatorIndex,
        message: &Message,
    ) {
        if let Message::BatchOffer(offer) = message
            && offer.route == Route::Relay
            && sender == offer.envelope.origin
            && actor.honest_validators.contains(sender)
            && offer.batch.get_record().is_none()
        {
            let transfers =
                Vec::from_iter(offer.batch.iter().skip(1).map(TransferRef::to_transfer));
            if let Ok(batch) = Batch::from_transfers(&transfers) {
                let target = offer.envelope.target.saturating_sub(1);
                actor.broadcast(actor.sign_offer(Route::Final, target, batch));
            }
        }
    }
}
