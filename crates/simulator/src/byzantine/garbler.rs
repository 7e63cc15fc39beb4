//! Overwrites random bytes of its encoded messages, and sends those that still decode.

use delmora_core::Message;
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;
use crate::random::sample_choice;

/// Slots, views, indexes and lengths are at the front of a message.
const PREFIX_BYTES: usize = 64;

pub(super) struct Garbler;

impl Behavior for Garbler {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let mut bytes = borsh::to_vec(&message).expect("messages are encodable");
        let end = sample_choice(actor.random, &[bytes.len(), bytes.len().min(PREFIX_BYTES)]);
        let (offset, random_value) = (actor.random.random_range(0..end), actor.random.random());
        let (value, byte_count) = sample_choice(
            actor.random,
            &[(0, 1), (0, 8), (0xff, 4), (0xff, 8), (random_value, 1)],
        );
        bytes
            .iter_mut()
            .skip(offset)
            .take(byte_count)
            .for_each(|byte| *byte = value);
        if let Ok(garbled) = borsh::from_slice(&bytes) {
            actor.send(recipients, garbled);
        }
        actor.send(recipients, message);
    }
}
