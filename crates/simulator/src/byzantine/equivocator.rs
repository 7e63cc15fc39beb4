//! Proposes two blocks in one view, and votes for each where it was proposed.

use delmora_core::Message;
use delmora_core::message::{Statement, VoteKind};
use delmora_types::Header;

use super::{Actor, Behavior};
use crate::ValidatorSet;

pub(super) struct Equivocator;

impl Behavior for Equivocator {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let Message::Proposal(original) = &message else {
            return actor.send(recipients, message);
        };
        let header = Header {
            timestamp_ms: original.manifest.get_header().timestamp_ms.wrapping_add(1),
            ..*original.manifest.get_header()
        };
        let variant = actor.sign_proposal(
            &header,
            original.manifest.get_digests().to_vec(),
            original.justification.clone(),
        );
        let misled = recipients.sample_subset(actor.random);
        // The last pair reaches validators that already have the other proposal.
        let late = recipients.sample_subset(actor.random);
        for (recipients, message) in [
            (misled, &variant),
            (recipients - misled, &message),
            (late, &variant),
            (late, &message),
        ] {
            let Message::Proposal(proposal) = message else {
                continue;
            };
            actor.send(recipients, message.clone());
            let (kind, block_hash) = (
                VoteKind::Prepare(actor.index),
                proposal.manifest.get_block_hash(),
            );
            actor.send(
                recipients,
                actor.sign_vote(Statement {
                    slot: header.slot,
                    view: proposal.get_view(),
                    kind,
                    block_hash,
                }),
            );
        }
    }
}
