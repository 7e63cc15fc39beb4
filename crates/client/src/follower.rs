//! Follows the chain across validator failures, releasing only blocks whose outcomes are proved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::BlockStreamItem;
use delmora_types::size_limits::MAX_FRAME_BYTES;
use delmora_types::{ChainProof, ChainStep, FinalizedBlock, Slot};

use crate::attempts::Attempts;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REDUNDANT_PROOF_COST, REQUEST_TIMEOUT};
use crate::frame_stream::{Resumable, StreamSource};
use crate::pool::Pool;
use crate::{ChainEvidence, ChainVerifier, Error};

/// Yields verified blocks in slot order, with no gap or repeat. It buffers at most one window of blocks.
pub struct BlockFollower {
    reader: Resumable<BlockReader, ()>,
    /// The proof of the last returned block while `reader` waits for the next.
    last_proof: Option<ChainProof>,
}

struct BlockReader {
    pool: Arc<Pool>,
    chain: ChainVerifier,
    next_slot: Slot,
    last_slot: Option<Slot>,
    /// The accepted blocks from `next_slot` on, proved or not.
    blocks: VecDeque<FinalizedBlock>,
    source: StreamSource,
}

impl BlockFollower {
    pub(crate) fn new(pool: Arc<Pool>, first_slot: Slot, last_slot: Option<Slot>) -> Self {
        let next_slot = first_slot.max(Slot(1));
        let chain = ChainVerifier::new(pool.verifier.clone(), next_slot);
        Self {
            reader: Resumable::new(BlockReader {
                pool,
                chain,
                next_slot,
                last_slot,
                blocks: VecDeque::new(),
                source: StreamSource::default(),
            }),
            last_proof: None,
        }
    }

    /// Returns the next block, or `None` after the last slot of the range. It is cancel safe: the
    /// next call continues the same wait, with its timeouts.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without a proved block, also in a halt. Calling again resumes.
    pub async fn next_block(&mut self) -> Result<Option<FinalizedBlock>, Error> {
        loop {
            if let Some(reader) = &mut self.reader.state {
                if (reader.last_slot).is_some_and(|last_slot| reader.next_slot > last_slot) {
                    return Ok(None);
                }
                if reader.chain.get_proved_slot() >= reader.next_slot {
                    reader.next_slot = reader.next_slot.next();
                    return Ok(reader.blocks.pop_front());
                }
                self.last_proof = reader.chain.get_proof().cloned();
            }
            let start_call = async |mut reader: BlockReader| {
                let result = reader.wait_for_proof().await;
                (reader, result)
            };
            self.reader.run_call(start_call).await?;
        }
    }

    /// Returns offline evidence for the block that [`Self::next_block`] returned last, if there is one.
    pub fn build_evidence(&self) -> Option<ChainEvidence> {
        let Some(reader) = &self.reader.state else {
            return Some(ChainEvidence {
                steps: Vec::new(),
                proof: self.last_proof.clone()?,
            });
        };
        let proved_blocks = (reader.blocks.iter())
            .take_while(|block| block.link.slot <= reader.chain.get_proved_slot());
        Some(ChainEvidence {
            steps: proved_blocks.map(ChainStep::from).collect(),
            proof: reader.chain.get_proof()?.clone(),
        })
    }
}

impl BlockReader {
    /// Waits until the block of `next_slot` is proved.
    async fn wait_for_proof(&mut self) -> Result<(), Error> {
        let (pool, mut attempts) = (self.pool.clone(), Attempts::start());
        while self.chain.get_proved_slot() < self.next_slot {
            let endpoint = self.source.select_endpoint(&pool, &attempts);
            let known_number = pool.verifier.get_configuration().get_number();
            let timeout = attempts.get_timeout(&pool, REQUEST_TIMEOUT);
            let Err(error) = self.receive_item(endpoint, timeout).await else {
                continue;
            };
            // The last block before a halt can lack its proof.
            let has_unproved_blocks = self.blocks.len() > 1;
            self.blocks.clear();
            self.chain.discard_unproved();
            if pool.explain_failure(endpoint, &error, known_number).await {
                self.source.close_stream();
                continue;
            }
            (self.source)
                .handle_failure(&pool, &mut attempts, (endpoint, error), has_unproved_blocks)
                .await?;
        }
        let proved_count = (self.chain.get_proved_slot().next().0 - self.next_slot.0) as usize;
        for block in self.blocks.range(..proved_count) {
            (pool.verifier).record_commitment(block.link.slot, block.get_commitment().as_ref());
        }
        let timestamp_ms = self.blocks[proved_count - 1]
            .block
            .get_header()
            .timestamp_ms;
        if (self.source).record_proof(&pool, timestamp_ms, REQUEST_TIMEOUT) {
            self.blocks.truncate(proved_count);
            self.chain.discard_unproved();
        }
        Ok(())
    }

    async fn receive_item(
        &mut self,
        endpoint: EndpointIndex,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.pool.update_if_outdated(endpoint).await?;
        let to = (self.last_slot.map(|slot| format!("&to={slot}"))).unwrap_or_default();
        let path = format!("/v1/blocks?proofs=true&from={}{to}", self.next_slot);
        let stream = (self
            .source
            .open_stream(&self.pool, endpoint, &path, timeout))
        .await?;
        let parameters = self.pool.verifier.get_genesis().get_parameters();
        match stream.read_item(MAX_FRAME_BYTES).await? {
            BlockStreamItem::Block(block) => {
                self.chain
                    .accept_block(&block)
                    .map_err(RequestError::from_invalid)?;
                self.blocks.push_back(block);
            }
            BlockStreamItem::Proof(proof) => {
                let previous_slot = self.chain.get_proved_slot();
                self.chain
                    .accept_proof(&proof)
                    .map_err(RequestError::from_invalid)?;
                let proved_count = (self.chain.get_proved_slot().0 - previous_slot.0) as u32;
                if proved_count == 0 {
                    stream.credit = stream.credit.saturating_sub(REDUNDANT_PROOF_COST);
                } else {
                    stream.credit +=
                        Duration::from_millis(parameters.slot_interval_ms) * proved_count * 3 / 2;
                }
            }
        }
        stream.credit = stream.credit.min(stream.max_credit);
        Ok(())
    }
}
