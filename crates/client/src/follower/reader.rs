//! Verifies the blocks of one validator, from one response or from [`Stripes`].

use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::BlockStreamItem;
use delmora_types::size_limits::MAX_FRAME_BYTES;
use delmora_types::{ChainProof, FinalizedBlock, Slot};

use super::stripes::{StripeMonitor, Stripes};
use crate::ChainVerifier;
use crate::error::RequestError;
use crate::failover::timing::REQUEST_TIMEOUT;
use crate::frame_stream::{FrameStream, Link, Part, PartReader};
use crate::old_receipts::confirm_old_outcomes;
use crate::pool::Tip;

#[derive(Clone)]
pub(super) struct BlockCursor {
    pub chain: ChainVerifier,
    pub last_slot: Option<Slot>,
    /// A stream fails if it exceeds both this many blocks and this many bytes without a proof.
    pub unproved_limit: Option<(usize, u64)>,
    /// Whether the reader executes the blocks, which gives it their outcomes and their validators.
    pub is_executed: bool,
}

enum Feed {
    Closed,
    /// With the slot of its last proof.
    Single(FrameStream, Slot),
    Striped(Stripes),
}

pub(super) struct BlockReader {
    link: Arc<Link>,
    cursor: BlockCursor,
    /// The accepted blocks that no part has released.
    blocks: Vec<FinalizedBlock>,
    feed: Feed,
    monitor: StripeMonitor,
}

impl PartReader for BlockReader {
    type Cursor = BlockCursor;
    /// Blocks, and the proof of the last.
    type Item = (Vec<FinalizedBlock>, ChainProof);

    const FIRST_TIMEOUT: Duration = REQUEST_TIMEOUT;
    const PROOF_INTERVAL: Duration = Duration::ZERO;

    fn new(link: Arc<Link>, cursor: BlockCursor) -> Self {
        Self {
            monitor: StripeMonitor::new(link.clone()),
            link,
            cursor,
            blocks: Vec::new(),
            feed: Feed::Closed,
        }
    }

    async fn read_part(&mut self) -> Result<Part<Self>, RequestError> {
        let previous_slot = self.cursor.chain.get_proved_slot();
        let start_bytes = self.link.get_byte_count();
        while self.cursor.chain.get_proved_slot() == previous_slot {
            if let Some((max_count, max_bytes)) = self.cursor.unproved_limit
                && self.blocks.len() > max_count
                && self.link.get_byte_count() - start_bytes > max_bytes
            {
                let cause = format!("{} of its blocks have no proof yet", self.blocks.len());
                return Err(RequestError::Transport(cause));
            }
            (self.link.pool.update_if_outdated(self.link.endpoint)).await?;
            self.receive_item().await?;
        }
        let mut cursor = self.cursor.clone();
        cursor.chain.discard_unproved();
        let proved_slot = cursor.chain.get_proved_slot();
        let blocks =
            Vec::from_iter((self.blocks).drain(..(proved_slot.0 - previous_slot.0) as usize));
        for block in &blocks {
            let commitment = block.get_commitment();
            (self.link.pool.verifier).record_commitment(block.link.slot, commitment.as_ref());
        }
        let proof = cursor.chain.get_proof().expect("a slot is proved").clone();
        let tip = Tip::from(blocks[blocks.len() - 1].block.get_header());
        if !cursor.is_executed {
            self.confirm_signers(&blocks, &proof).await?;
        }
        Ok(Part {
            tip,
            item: (blocks, proof),
            is_last: cursor.last_slot.is_some_and(|last| proved_slot >= last),
            cursor,
        })
    }
}

impl BlockReader {
    /// Fails if the signers of `proof`, or of the `blocks` in the range, may be of a set that has ended.
    async fn confirm_signers(
        &self,
        blocks: &[FinalizedBlock],
        proof: &ChainProof,
    ) -> Result<(), RequestError> {
        let (pool, last_slot) = (&self.link.pool, self.cursor.last_slot);
        let is_in_range =
            |block: &&FinalizedBlock| last_slot.is_none_or(|last| block.link.slot <= last);
        let block = blocks
            .iter()
            .rfind(is_in_range)
            .expect("a part starts in the range");
        pool.check_known_signers(blocks[blocks.len() - 1].link.slot)?;
        let history = pool.verifier.get_history();
        match proof {
            ChainProof::Checkpoint(checkpoint)
                if !checkpoint.has_quorum(history.get_signers(checkpoint.slot).0) =>
            {
                let (tip, chain_hash) =
                    (Tip::from(block.block.get_header()), block.link.chain_hash);
                confirm_old_outcomes(pool, self.link.endpoint, tip, Some(chain_hash)).await
            }
            _ => Ok(()),
        }
    }

    async fn receive_item(&mut self) -> Result<(), RequestError> {
        let (link, last_slot) = (&self.link, self.cursor.last_slot);
        let chain = &mut self.cursor.chain;
        let next_slot = chain.get_last_slot().next();
        // Past the range, a feed continues to the proof that it has selected.
        let is_in_range = last_slot.is_none_or(|last| next_slot <= last);
        match &mut self.feed {
            Feed::Closed => {
                let to = (last_slot.map(|slot| format!("&to={slot}"))).unwrap_or_default();
                let path = format!("/v1/blocks?proofs=true&from={next_slot}{to}");
                let stream = link.open_stream(link.get_connection(), &path).await?;
                self.feed = Feed::Single(stream, chain.get_last_slot());
                self.monitor.restart_measurement();
            }
            Feed::Single(..) if is_in_range && self.monitor.needs_stripes() => {
                self.feed = Feed::Striped(Stripes::new(link.clone(), next_slot, last_slot));
            }
            Feed::Single(stream, proof_slot) => {
                match (self.monitor)
                    .time_read(stream.read_item(MAX_FRAME_BYTES))
                    .await?
                {
                    BlockStreamItem::Block(block) => {
                        (chain.accept_block(&block)).map_err(RequestError::from_invalid)?;
                        self.blocks.push(block);
                        self.monitor.record_block();
                    }
                    BlockStreamItem::Proof(proof) => {
                        (chain.accept_proof(&proof)).map_err(RequestError::from_invalid)?;
                        let window = link.pool.verifier.get_genesis().get_parameters().window;
                        let slot = match proof {
                            ChainProof::Checkpoint(checkpoint) => checkpoint.slot,
                            ChainProof::Anchor { header, .. } => header.slot.saturating_sub(window),
                        };
                        // Repeated proofs would count as progress, by their bytes.
                        if slot <= std::mem::replace(proof_slot, slot) {
                            return Err(RequestError::Invalid(format!(
                                "the proof of slot {slot} is out of order"
                            )));
                        }
                    }
                }
            }
            Feed::Striped(stripes) if is_in_range && stripes.has_small_blocks() => {
                self.feed = Feed::Closed;
            }
            Feed::Striped(stripes) => {
                let (checked, proof) = stripes.next_block().await?;
                let block = chain.accept_checked_block(checked);
                self.blocks.push(block.map_err(RequestError::from_invalid)?);
                if let Some(proof) = proof {
                    (chain.accept_proof(&proof)).map_err(RequestError::from_invalid)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mock::{Behavior, MockNetwork};
    use crate::pool::Pool;
    use crate::{ClientConfig, ProofVerifier};

    fn create_striped_reader(network: &MockNetwork, last_slot: Slot) -> BlockReader {
        let verifier = Arc::new(ProofVerifier::new(network.keys.genesis.clone()));
        let pool = Pool::new(
            &ClientConfig::new(network.endpoints.clone()),
            verifier.clone(),
        );
        let link = Link::new(Arc::new(pool.unwrap()), 0);
        let cursor = BlockCursor {
            chain: ChainVerifier::new(verifier, Slot(1)),
            last_slot: Some(last_slot),
            unproved_limit: None,
            is_executed: false,
        };
        BlockReader {
            feed: Feed::Striped(Stripes::new(link.clone(), Slot(1), Some(last_slot))),
            ..BlockReader::new(link, cursor)
        }
    }

    /// KB681. The longer range continues in one response, since its blocks are small.
    #[tokio::test]
    async fn stripes_yield_the_chain_in_order() {
        for (last_slot, is_striped) in [(Slot(5), true), (Slot(30), false)] {
            let network = MockNetwork::start(4).await;
            let (mut reader, mut blocks) = (create_striped_reader(&network, last_slot), Vec::new());
            while Slot(blocks.len() as u64) < last_slot {
                blocks.extend(reader.read_part().await.unwrap().item.0);
            }
            for (block, slot) in blocks.into_iter().zip(1..) {
                assert_eq!(block, network.wait_for_block(Slot(slot)).await);
            }
            assert_eq!(matches!(reader.feed, Feed::Striped(_)), is_striped);
        }
    }

    /// KB681.
    #[tokio::test]
    async fn a_response_that_its_send_buffer_limits_continues_in_stripes() {
        let network = MockNetwork::start(4).await;
        let mut reader = create_striped_reader(&network, Slot(30));
        reader.feed = Feed::Closed;
        let last_slot = reader.read_part().await.unwrap().tip.slot;
        reader.monitor.record_full_buffer();
        reader.receive_item().await.unwrap();
        assert!(matches!(reader.feed, Feed::Striped(_)));
        let (blocks, _) = reader.read_part().await.unwrap().item;
        assert_eq!(blocks[0], network.wait_for_block(last_slot.next()).await);
    }

    /// KB544.
    #[tokio::test]
    async fn a_stream_without_proofs_fails_at_the_unproved_limit() {
        let network = MockNetwork::start_with_window(4, 3_600_000).await;
        network.set_behavior(0, Behavior::FalseConfigurations);
        let mut reader = create_striped_reader(&network, Slot(30));
        (reader.feed, reader.cursor.unproved_limit) = (Feed::Closed, Some((3, 100)));
        let error = reader.read_part().await.err().unwrap();
        assert_eq!(error.to_string(), "4 of its blocks have no proof yet");
    }

    #[tokio::test]
    async fn stripes_release_no_false_block() {
        for behavior in [Behavior::FalseConfigurations, Behavior::ShortCertificates] {
            let network = MockNetwork::start_with_window(4, 3_600_000).await;
            // The proofs are then anchors, which the mock does not forge.
            network.wait_for_block(Slot(20)).await;
            network.set_behavior(0, behavior);
            let result = create_striped_reader(&network, Slot(30)).read_part().await;
            assert!(
                matches!(result, Err(RequestError::Invalid(_))),
                "{behavior:?}"
            );
        }
    }

    /// The faulty validator above also fails by its anchors, which have the same certificates.
    #[tokio::test]
    async fn a_block_that_is_checked_ahead_of_its_turn_needs_a_quorum() {
        let network = MockNetwork::start(4).await;
        let mut block = network.wait_for_block(Slot(1)).await;
        let signatures = block.certificate.signatures.iter().skip(1);
        block.certificate.signatures = signatures
            .map(|(signer, signature)| (signer, *signature))
            .collect();
        let mut reader = create_striped_reader(&network, Slot(1));
        let checked = crate::CheckedBlock::new(block, &reader.link.pool.verifier);
        assert!(reader.cursor.chain.accept_checked_block(checked).is_err());
    }
}
