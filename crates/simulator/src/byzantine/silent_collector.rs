//! Votes, so that no slot is late elsewhere, but passes on no certificate and proves no execution.

use delmora_core::Message;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct SilentCollector;

impl Behavior for SilentCollector {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        if !matches!(
            message,
            Message::Certificate(_)
                | Message::TimeoutCertificate(_)
                | Message::ExecutionVote(_)
                | Message::ExecutionCertificate(_)
                | Message::CheckpointVote(_)
                | Message::Checkpoint(_)
        ) {
            actor.send(recipients, message);
        }
    }
}
