//! Proposes on time, but a block that is empty or cannot be prepared in time.

use std::collections::VecDeque;

use delmora_core::Message;
use delmora_types::{Batch, Hash, ValidatorIndex};

use super::{Actor, Behavior};
use crate::ValidatorSet;

const LATE_BATCH_DELAY_MS: u64 = 400;
/// In the reference setting, this misses the deadline of one region only.
const STALLING_DELAY_MS: u64 = 450;

#[derive(Clone, Copy)]
pub(super) enum Contents {
    Nothing,
    /// A digest that has no batch.
    UnavailableBatch,
    /// A batch of one replayed transfer, sent after `LATE_BATCH_DELAY_MS`.
    LateBatch,
    /// The original batches and such a batch, sent after `STALLING_DELAY_MS`.
    ExtraLateBatch,
}

pub(super) struct UselessBlock {
    contents: Contents,
    last_offered: Option<Batch>,
    /// The last original block and its replacement's digests, since the core repeats proposals.
    replacement: Option<(Hash, Vec<Hash>)>,
    late_batches: VecDeque<(u64, Batch)>,
}

impl UselessBlock {
    pub fn new(contents: Contents) -> Self {
        Self {
            contents,
            last_offered: None,
            replacement: None,
            late_batches: VecDeque::new(),
        }
    }

    fn create_digest(&mut self, now_ms: u64, block_hash: Hash) -> Option<Hash> {
        match self.contents {
            Contents::Nothing => None,
            Contents::UnavailableBatch => Some(block_hash),
            Contents::LateBatch | Contents::ExtraLateBatch => {
                let transfer = self.last_offered.as_ref()?.iter().next()?.to_transfer();
                let batch = Batch::from_transfers(&[transfer.clone(), transfer]).ok()?;
                let delay_ms = match self.contents {
                    Contents::ExtraLateBatch => STALLING_DELAY_MS,
                    _ => LATE_BATCH_DELAY_MS,
                };
                self.late_batches
                    .push_back((now_ms + delay_ms, batch.clone()));
                Some(batch.get_digest())
            }
        }
    }
}

impl Behavior for UselessBlock {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::Proposal(proposal) = &message
            && proposal.get_lock().is_none()
        {
            let block_hash = proposal.manifest.get_block_hash();
            let digests = match self.replacement.take() {
                Some((replaced_hash, digests)) if replaced_hash == block_hash => digests,
                _ => {
                    let mut digests = proposal.manifest.get_digests().to_vec();
                    digests.retain(|_| matches!(self.contents, Contents::ExtraLateBatch));
                    let extra = self.create_digest(actor.now_ms, block_hash);
                    digests.extend(extra.filter(|digest| !digests.contains(digest)));
                    digests
                }
            };
            self.replacement = Some((block_hash, digests.clone()));
            message = actor.sign_proposal(
                proposal.manifest.get_header(),
                digests,
                proposal.justification.clone(),
            );
        }
        actor.send(recipients, message);
    }

    fn observe_message(&mut self, _: &mut Actor<'_>, _: ValidatorIndex, message: &Message) {
        if let Message::BatchOffer(offer) = message {
            self.last_offered = Some(offer.batch.clone());
        }
    }

    fn handle_step(&mut self, actor: &mut Actor<'_>) {
        while let Some((_, batch)) = self
            .late_batches
            .pop_front_if(|(due_ms, _)| *due_ms <= actor.now_ms)
        {
            actor.broadcast(Message::Batch(batch));
        }
    }
}
