//! Proposes late, which delays the activation of the next slot (D1).

use std::collections::VecDeque;

use delmora_core::Message;

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// The next slot waits this long for a proposal.
const PROPOSAL_DELAY_MS: u64 = 200;

#[derive(Default)]
pub(super) struct LateLeader {
    held_proposals: VecDeque<(u64, ValidatorSet, Message)>,
}

impl Behavior for LateLeader {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        match message {
            Message::Proposal(_) => {
                let due_ms = actor.now_ms + PROPOSAL_DELAY_MS;
                self.held_proposals.push_back((due_ms, recipients, message));
            }
            _ => actor.send(recipients, message),
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        while let Some((_, recipients, message)) =
            (self.held_proposals).pop_front_if(|(due_ms, ..)| *due_ms <= actor.now_ms)
        {
            actor.send(recipients, message);
        }
    }
}
