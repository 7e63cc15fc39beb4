//! Lies about its progress, its clock and the chain hash.

use delmora_core::Message;
use delmora_core::message::Echo;
use delmora_types::{Hash, Slot, build_checkpoint_message};
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct FalseStatus;

/// Returns the truth, a nearby value or an extreme one.
pub(super) fn sample_false_value(actor: &mut Actor<'_>, truth: u64) -> u64 {
    let lies = [
        truth,
        truth,
        0,
        truth.saturating_sub(3),
        truth.saturating_add(3),
        truth.saturating_add(100_000),
        1 << 62,
        u64::MAX,
    ];
    crate::random::sample_choice(actor.random, &lies)
}

impl Behavior for FalseStatus {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        match &mut message {
            Message::Status(status) => {
                status.finalized = Slot(sample_false_value(actor, status.finalized.0));
                status.certified = actor.random.random();
                status.signs_above = Some(Slot(sample_false_value(actor, 0)));
                status.monotonic_ms = sample_false_value(actor, status.monotonic_ms);
                status.wall_ms = sample_false_value(actor, status.wall_ms);
                status.echo = status.echo.map(|echo| Echo {
                    monotonic_ms: sample_false_value(actor, echo.monotonic_ms),
                    held_ms: sample_false_value(actor, echo.held_ms),
                });
            }
            Message::CheckpointVote(vote) => {
                (vote.slot, vote.chain_hash) =
                    (Slot(sample_false_value(actor, vote.slot.0)), Hash([7; 32]));
                vote.signature = actor.signer.sign(&build_checkpoint_message(
                    &actor.get_network_id(),
                    vote.slot,
                    &vote.chain_hash,
                ));
            }
            _ => {}
        }
        actor.send(recipients, message);
    }
}
