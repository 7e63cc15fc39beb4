//! Checkpoints (R7): `f + 1` signatures on a chain hash, gathered beside other traffic.

use delmora_types::{Checkpoint, Slot, ValidatorIndex, build_checkpoint_message};

use crate::context::Context;
use crate::message::CheckpointVote;
use crate::outbox::Outbox;
use crate::validator_table::ValidatorTable;
use crate::{Action, Message, Mutation};

#[derive(Default)]
pub(crate) struct Checkpoints {
    /// The latest vote of each validator.
    votes: ValidatorTable<Option<CheckpointVote>>,
    highest: Option<Checkpoint>,
}

/// G7: returns whether clients that know the current set accept `checkpoint`.
fn is_sufficient(context: &Context, checkpoint: &Checkpoint) -> bool {
    context.committee.has_honest_signer(&checkpoint.signatures)
        || context.membership.has_quorum(checkpoint)
}

impl Checkpoints {
    /// Returns whether a checkpoint of `slot` can replace the highest one. That of a set's last slot
    /// gains signers until clients accept it.
    fn is_new(&self, context: &Context, slot: Slot) -> bool {
        self.highest.as_ref().is_none_or(|highest| {
            highest.slot < slot || (highest.slot == slot && !is_sufficient(context, highest))
        })
    }

    /// Returns the own vote for the finalized slot, signing it on first use, if it is a validator of that slot.
    pub fn sign_own_vote(&mut self, context: &Context, outbox: &mut Outbox) -> Option<Message> {
        let (slot, chain_hash) = (
            context.chain.get_finalized(),
            context.chain.get_tip().chain_hash,
        );
        if !context.membership.is_signer(context.own_index, slot) {
            return None;
        }
        let cached = self.votes[context.own_index].filter(|vote| vote.slot == slot);
        let vote = cached.unwrap_or_else(|| {
            let message = build_checkpoint_message(&context.network_id, slot, &chain_hash);
            CheckpointVote {
                slot,
                chain_hash,
                signature: context.signer.sign(&message),
            }
        });
        self.handle_vote(context, outbox, context.own_index, vote);
        Some(Message::CheckpointVote(vote))
    }

    pub fn get_highest(&self) -> Option<Message> {
        self.highest.clone().map(Message::Checkpoint)
    }

    pub fn handle_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorIndex,
        vote: CheckpointVote,
    ) {
        self.votes[sender] = Some(vote);
        let CheckpointVote {
            slot, chain_hash, ..
        } = vote;
        if !self.is_new(context, slot) {
            return;
        }
        let committee = context.get_committee(slot);
        let signatures = committee.iter_validators().filter_map(|signer| {
            let vote = self.votes[signer]
                .as_ref()
                .filter(|vote| vote.slot == slot && vote.chain_hash == chain_hash)?;
            Some((signer, vote.signature))
        });
        let signatures: Vec<_> = signatures.collect();
        if signatures.len() > committee.get_max_faults() {
            let signatures = signatures.into_iter().collect();
            self.handle_checkpoint(
                context,
                outbox,
                Checkpoint {
                    slot,
                    chain_hash,
                    signatures,
                },
            );
        }
    }

    /// A set that has retired may have over `f` faults, so its checkpoint must match the own chain.
    pub fn handle_checkpoint(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        checkpoint: Checkpoint,
    ) {
        let is_from_current_set = context.get_committee(checkpoint.slot).get_coin_public_key()
            == context.membership.get_current().get_coin_public_key();
        let tip = context.chain.get_tip();
        let is_own_tip = (checkpoint.slot, checkpoint.chain_hash) == (tip.slot, tip.chain_hash);
        let is_trusted = is_from_current_set
            || is_own_tip
            || context.config.is_mutated(Mutation::AcceptRetiredCheckpoint);
        let is_better = is_sufficient(context, &checkpoint)
            || (self.highest.as_ref()).is_none_or(|highest| highest.slot < checkpoint.slot);
        if self.is_new(context, checkpoint.slot) && is_better && is_trusted {
            outbox.emit_action(Action::PublishCheckpoint(checkpoint.clone()));
            self.highest = Some(checkpoint);
        }
    }
}
