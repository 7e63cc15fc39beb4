//! Votes for a false chain hash in the last slot of the previous configuration. Once a set has
//! retired, more than `f` of it can do so, which makes a valid checkpoint.

use delmora_core::Message;
use delmora_core::message::CheckpointVote;
use delmora_types::{Hash, build_checkpoint_message};

use super::{Actor, Behavior};
use crate::ValidatorSet;

const FALSE_CHAIN_HASH: Hash = Hash([7; 32]);

pub(super) struct CheckpointForger;

impl Behavior for CheckpointForger {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        match message {
            Message::CheckpointVote(_) | Message::Checkpoint(_) => {}
            Message::Status(_) => {
                let slot = actor.committee.get_first_slot().saturating_sub(1);
                let content =
                    build_checkpoint_message(&actor.get_network_id(), slot, &FALSE_CHAIN_HASH);
                let vote = CheckpointVote {
                    slot,
                    chain_hash: FALSE_CHAIN_HASH,
                    signature: actor.signer.sign(&content),
                };
                actor.send(recipients, message);
                actor.send(recipients, Message::CheckpointVote(vote));
            }
            _ => actor.send(recipients, message),
        }
    }
}
