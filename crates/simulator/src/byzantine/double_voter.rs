//! Votes in every round for every block that it hears of, whatever it has signed before.

use std::collections::BTreeSet;

use delmora_core::Message;
use delmora_core::message::{Statement, VoteKind};
use delmora_types::{ValidatorIndex, View};

use super::{Actor, Behavior};

#[derive(Default)]
pub(super) struct DoubleVoter {
    supported: BTreeSet<Statement>,
}

impl Behavior for DoubleVoter {
    fn observe_message(
        &mut self,
        actor: &mut Actor<'_>,
        sender: ValidatorIndex,
        message: &Message,
    ) {
        let statement = match message {
            Message::Vote(vote) => vote.statement,
            Message::Proposal(proposal) => Statement {
                slot: proposal.get_slot(),
                view: proposal.get_view(),
                kind: VoteKind::Prepare(sender),
                block_hash: proposal.manifest.get_block_hash(),
            },
            _ => return,
        };
        let VoteKind::Prepare(proposer) = statement.kind else {
            return;
        };
        while self
            .supported
            .first()
            .is_some_and(|supported| supported.slot <= actor.tip)
        {
            self.supported.pop_first();
        }
        if statement.slot <= actor.tip || !self.supported.insert(statement) {
            return;
        }
        let kind = if actor.committee.is_full_view(statement.view) {
            VoteKind::Lock(proposer)
        } else {
            VoteKind::Commit
        };
        let decision = Statement {
            view: View::DECISION,
            kind: VoteKind::Commit,
            ..statement
        };
        // A recipient counts only the first vote of a kind, so different votes go to different ones.
        let recipients = actor.peers.sample_subset(actor.random) | sender.into();
        for statement in [statement, Statement { kind, ..statement }, decision] {
            actor.send(recipients, actor.sign_vote(statement));
        }
    }
}
