//! Proposes on time, and leaves out one origin's batches: too few for an undersized block (L6).

use delmora_core::Message;
use delmora_types::{Hash, ValidatorIndex};
use rustc_hash::FxHashSet;

use super::{Actor, Behavior};
use crate::ValidatorSet;

#[derive(Default)]
pub(super) struct Censor {
    censored_digests: FxHashSet<Hash>,
}

impl Behavior for Censor {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::Proposal(proposal) = &message
            && proposal.get_lock().is_none()
        {
            let mut digests = proposal.manifest.get_digests().to_vec();
            digests.retain(|digest| !self.censored_digests.contains(digest));
            let header = proposal.manifest.get_header();
            message = actor.sign_proposal(header, digests, proposal.justification.clone());
        }
        actor.send(recipients, message);
    }

    fn observe_message(&mut self, actor: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        if let Message::BatchOffer(offer) = message
            && Some(offer.envelope.origin) == actor.honest_validators.iter().next()
        {
            self.censored_digests.insert(offer.batch.get_digest());
        }
    }
}
