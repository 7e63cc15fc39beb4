//! Withholds its proposals from the leaders of the next two slots.

use delmora_core::Message;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct ProposalHider;

impl Behavior for ProposalHider {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        mut recipients: ValidatorSet,
        message: Message,
    ) {
        if let Message::Proposal(proposal) = &message {
            let get_leader = |offset| {
                actor
                    .leaders
                    .get_leaders(proposal.get_slot() + offset)
                    .first()
                    .copied()
            };
            recipients = recipients - (1..=2).filter_map(get_leader).collect();
        }
        actor.send(recipients, message);
    }
}
