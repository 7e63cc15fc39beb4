//! Holds back its own batches, but not for so long that its banks see a stall.

use std::collections::VecDeque;

use delmora_core::Message;
use delmora_core::message::Route;

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// The delay grows by 1 ms in this many, so that results keep arriving in every slot.
const RAMP_DIVISOR: u64 = 4;
const MAX_DELAY_MS: u64 = 1_250;

#[derive(Default)]
pub(super) struct SlowOrigin {
    held_offers: VecDeque<(u64, ValidatorSet, Message)>,
}

impl Behavior for SlowOrigin {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        match &message {
            Message::BatchOffer(offer)
                if offer.envelope.origin == actor.index && offer.route != Route::Reply =>
            {
                let due_ms = actor.now_ms + (actor.now_ms / RAMP_DIVISOR).min(MAX_DELAY_MS);
                self.held_offers.push_back((due_ms, recipients, message));
            }
            _ => actor.send(recipients, message),
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        while let Some((_, recipients, message)) = self
            .held_offers
            .pop_front_if(|(due_ms, ..)| *due_ms <= actor.now_ms)
        {
            actor.send(recipients, message);
        }
    }
}
