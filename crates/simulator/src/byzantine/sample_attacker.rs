//! In a sampled view, sends its coin share at the first proposal, proposes although it is not in the
//! sample, and as a member shows its lock certificate to one peer.

use std::collections::BTreeSet;

use delmora_core::Message;
use delmora_core::message::{VoteKind, build_coin_message};
use delmora_types::{Slot, ValidatorIndex, View};

use super::{Actor, Behavior};
use crate::ValidatorSet;

#[derive(Default)]
pub(super) struct SampleAttacker {
    attacked_views: BTreeSet<(Slot, View)>,
}

impl Behavior for SampleAttacker {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        mut recipients: ValidatorSet,
        message: Message,
    ) {
        if let Message::Certificate(certificate) = &message
            && let statement = certificate.statement
            && matches!(statement.kind, VoteKind::Lock(_))
            && (actor.committee.draw_sample(statement.slot, statement.view)).is_some()
        {
            recipients = recipients.sample_members(1, actor.random);
        }
        actor.send(recipients, message);
    }

    fn observe_message(&mut self, actor: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        let Message::Proposal(proposal) = message else {
            return;
        };
        let (slot, view) = (proposal.get_slot(), proposal.get_view());
        let Some(sample) = actor.committee.draw_sample(slot, view) else {
            return;
        };
        self.attacked_views.retain(|(slot, _)| *slot > actor.tip);
        if slot <= actor.tip || !self.attacked_views.insert((slot, view)) {
            return;
        }
        let coin_message = build_coin_message(&actor.get_network_id(), slot, view);
        let share = actor.signer.sign_coin_share(&coin_message);
        actor.broadcast(Message::CoinShare { slot, view, share });
        if !sample.contains(&actor.index) {
            let (header, justification) = (proposal.manifest.get_header(), &proposal.justification);
            actor.broadcast(actor.sign_proposal(header, Vec::new(), justification.clone()));
        }
    }
}
