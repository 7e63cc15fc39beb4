//! Alters the batch, origin or target of the offers that it sends, or claims the batch as its own.

use delmora_core::Message;
use delmora_core::message::Route;
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct BadRelay;

impl Behavior for BadRelay {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let Message::BatchOffer(mut offer) = message else {
            return actor.send(recipients, message);
        };
        let later_target = offer.envelope.target + actor.random.random_range(1..20);
        match actor.random.random_range(0..5) {
            0 => offer.batch = actor.forge_batch(),
            1 => {
                offer.envelope.origin = actor
                    .peers
                    .sample_members(1, actor.random)
                    .iter()
                    .next()
                    .unwrap_or(actor.index)
            }
            2 => offer.envelope.target = later_target,
            3 => offer.route = Route::Relay,
            _ => return actor.broadcast(actor.sign_offer(Route::Final, later_target, offer.batch)),
        }
        actor.send(recipients, Message::BatchOffer(offer));
    }
}
