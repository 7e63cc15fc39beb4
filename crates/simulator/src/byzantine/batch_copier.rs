//! Offers the pending batches of honest origins again.

use delmora_core::Message;
use delmora_core::message::Route;
use delmora_types::{Batch, TransferRef, ValidatorIndex};

use super::{Actor, Behavior};

pub(super) enum BatchCopier {
    /// In the origin's name with a lower target, and so with an invalid envelope.
    LowerTarget,
    /// Half of the transfers as an own batch, for the slot before the origin's target.
    Half,
}

impl Behavior for BatchCopier {
    fn observe_message(
        &mut self,
        actor: &mut Actor<'_>,
        sender: ValidatorIndex,
        message: &Message,
    ) {
        let Message::BatchOffer(offer) = message else {
            return;
        };
        let honest = actor.honest_validators;
        // The Byzantine validators divide the batches among themselves.
        let copiers: Vec<_> = (actor.peers | actor.index.into())
            .iter()
            .filter(|validator| !honest.contains(*validator))
            .collect();
        let copier = copiers[usize::from(offer.batch.get_digest().0[0]) % copiers.len()];
        if copier != actor.index
            || offer.batch.get_record().is_some()
            || !honest.contains(sender)
            || !honest.contains(offer.envelope.origin)
        {
            return;
        }
        let mut offer = offer.clone();
        (offer.route, offer.envelope.target) =
            (Route::Final, offer.envelope.target.saturating_sub(1));
        actor.broadcast(match self {
            Self::LowerTarget => {
                offer.envelope.target = offer.envelope.target.saturating_sub(3);
                Message::BatchOffer(offer)
            }
            Self::Half => {
                let transfers: Vec<_> = offer
                    .batch
                    .iter()
                    .step_by(2)
                    .map(TransferRef::to_transfer)
                    .collect();
                let batch = Batch::from_transfers(&transfers).expect("the batch is not empty");
                actor.sign_offer(Route::Final, offer.envelope.target, batch)
            }
        });
    }
}
