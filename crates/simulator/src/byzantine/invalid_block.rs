//! Proposes blocks that break S2 or S3, or whose batches nobody has.

use delmora_core::Message;
use delmora_core::message::{MAX_BATCH_BYTES, Route};
use delmora_types::{Hash, Transfer};
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

/// Simulated transfers are at most this much larger than the smallest transfer.
const MAX_TEXT_BYTES: usize = 100;

pub(super) struct InvalidBlock;

impl Behavior for InvalidBlock {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        message: Message,
    ) {
        let Message::Proposal(proposal) = message else {
            return actor.send(recipients, message);
        };
        let (mut header, mut digests) = (
            *proposal.manifest.get_header(),
            proposal.manifest.get_digests().to_vec(),
        );
        let mut batches = Vec::new();
        match actor.random.random_range(0..7) {
            0 => header.anchor = Hash(actor.random.random()),
            1 => header.timestamp_ms = header.timestamp_ms.saturating_sub(3_600_000),
            2 => header.timestamp_ms = u64::MAX,
            3 => {
                header.timestamp_ms = header
                    .timestamp_ms
                    .saturating_add(actor.random.random_range(1_500..20_000))
            }
            4 => digests.push(Hash(actor.random.random())),
            5 => batches.push(actor.forge_batch()),
            _ => {
                let max_block_bytes = actor.committee.get_parameters().max_block_bytes;
                let transfer_count = max_block_bytes.min(MAX_BATCH_BYTES)
                    / (Transfer::MIN_BYTE_SIZE + MAX_TEXT_BYTES);
                batches.extend((0..3).filter_map(|_| actor.sample_batch(transfer_count)));
            }
        }
        for batch in batches {
            if !digests.contains(&batch.get_digest()) {
                digests.push(batch.get_digest());
                actor.send(
                    recipients,
                    actor.sign_offer(Route::Final, header.slot, batch),
                );
            }
        }
        actor.send(
            recipients,
            actor.sign_proposal(&header, digests, proposal.justification),
        );
    }
}
