//! Answers a rejoin by hiding or inflating the watermark, and by misstating its own progress.

use delmora_core::Message;
use delmora_types::Slot;
use rand::Rng;

use super::false_status::sample_false_value;
use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct FalseRejoinAnswer;

impl Behavior for FalseRejoinAnswer {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::RejoinAnswer(answer) = &mut message {
            match &mut answer.watermark {
                Some(watermark) if actor.random.random_ratio(1, 4) => {
                    watermark.position.wal_sequence = u64::MAX
                }
                watermark => *watermark = None,
            }
            answer.finalized = Slot(sample_false_value(actor, answer.finalized.0));
            (answer.highest_certificate, answer.is_active) = (None, true);
        }
        actor.send(recipients, message);
    }
}
