//! In a sampled view, sends its coin share at the first proposal, proposes although it is not in the
//! sample, and shows each proposal and certificate to a random subset of its recipients.

use std::collections::BTreeSet;

use delmora_core::Message;
use delmora_core::message::build_coin_message;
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
        if matches!(message, Message::Proposal(_) | Message::Certificate(_))
            && let Some((_, view)) = message.get_slot_and_view()
            && actor.committee.is_sampled_view(view)
        {
            recipients = recipients.sample_subset(actor.random);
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
        let governance = actor.chain.get_state(actor.tip).get_governance();
        if let Some(share) =
            (actor.keyring).sign_coin_share(actor.committee, governance, actor.index, &coin_message)
        {
            actor.broadcast(Message::CoinShare { slot, view, share });
        }
        if !sample.contains(&actor.index) {
            let (header, justification) = (proposal.manifest.get_header(), &proposal.justification);
            actor.broadcast(actor.sign_proposal(header, Vec::new(), justification.clone()));
        }
    }
}
