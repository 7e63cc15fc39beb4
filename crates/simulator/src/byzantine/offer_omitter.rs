//! Sends offers to fewer peers than it should.

use delmora_core::Message;
use delmora_core::message::Route;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) enum OfferOmitter {
    /// Forwards nothing as a relay or standby.
    Forwarded,
    /// Sends own batches only to the leader of their target, from which all others must fetch them.
    Own,
}

impl Behavior for OfferOmitter {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        match (&self, message) {
            (Self::Forwarded, Message::BatchOffer(offer))
                if offer.envelope.origin != actor.index => {}
            (Self::Own, Message::BatchOffer(mut offer))
                if offer.envelope.origin == actor.index && offer.route != Route::Reply =>
            {
                let (leaders, target) = (actor.leaders, offer.envelope.target);
                let is_waived = leaders
                    .get_preference()
                    .get_waived_slots()
                    .contains(&target);
                let leader = leaders
                    .get_leaders(target)
                    .get(usize::from(is_waived))
                    .copied();
                offer.route = Route::Final;
                actor.send(leader.into_iter().collect(), Message::BatchOffer(offer));
            }
            (_, message) => actor.send(recipients, message),
        }
    }
}
