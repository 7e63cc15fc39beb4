//! Ignores requests for history, or answers them just well enough to be asked again.

use delmora_core::Message;
use delmora_core::message::SyncPayload;
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// About the shortest timeout of a sync request.
const MAX_DELAY_MS: u64 = 500;

pub(super) struct SilentHistory;

impl Behavior for SilentHistory {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if !matches!(message, Message::SyncReply(_)) {
            actor.send(recipients, message);
        }
    }
}

/// Answers half of the requests at once, and shortens, delays or drops the other replies.
#[derive(Default)]
pub(super) struct SlowHistory {
    delayed_replies: Vec<(u64, ValidatorSet, Message)>,
}

impl Behavior for SlowHistory {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::SyncReply(reply) = &mut message {
            match (actor.random.random_range(0..6), &mut reply.payload) {
                (0, _) => return,
                (1, _) => {
                    let due_ms = actor.now_ms + actor.random.random_range(0..MAX_DELAY_MS);
                    return self.delayed_replies.push((due_ms, recipients, message));
                }
                (2, SyncPayload::KeyLists(lists)) => lists.truncate(1),
                (2, SyncPayload::FinalizedBlocks(blocks)) => blocks.truncate(1),
                _ => {}
            }
        }
        actor.send(recipients, message);
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        let now_ms = actor.now_ms;
        for (_, recipients, message) in self
            .delayed_replies
            .extract_if(.., |(due_ms, ..)| *due_ms <= now_ms)
        {
            actor.send(recipients, message);
        }
    }
}
