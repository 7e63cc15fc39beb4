//! Follows the chain across validator failures, releasing only blocks whose outcomes are proved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::api::BlockStreamItem;
use delmora_types::size_limits::MAX_FRAME_BYTES;
use delmora_types::{ChainStep, FinalizedBlock, Slot};

use crate::attempts::Attempts;
use crate::connection::apply_timeout;
use crate::error::RequestError;
use crate::failover::EndpointIndex;
use crate::failover::timing::{REDUNDANT_PROOF_COST, REQUEST_TIMEOUT, get_read_timeout};
use crate::frame_stream::FrameStream;
use crate::pool::Pool;
use crate::{ChainEvidence, ChainVerifier, Error};

/// Yields verified blocks in slot order, with no gap or repeat. It buffers at most one window of blocks.
pub struct BlockFollower {
    pool: Arc<Pool>,
    chain: ChainVerifier,
    next_slot: Slot,
    last_slot: Option<Slot>,
    /// The accepted blocks from `next_slot` on, proved or not.
    blocks: VecDeque<FinalizedBlock>,
    stream: Option<(EndpointIndex, FrameStream)>,
    /// Consecutive streams that delivered blocks but no proof in time; each doubles the credit.
    slow_stream_count: u32,
}

impl BlockFollower {
    pub(crate) fn new(pool: Arc<Pool>, first_slot: Slot, last_slot: Option<Slot>) -> Self {
        let next_slot = first_slot.max(Slot(1));
        let chain = ChainVerifier::new(pool.verifier.clone(), next_slot);
        Self {
            pool,
            chain,
            next_slot,
            last_slot,
            blocks: VecDeque::new(),
            stream: None,
            slow_stream_count: 0,
        }
    }

    /// Returns the next block, or `None` after the last slot of the range. It is cancel safe.
    ///
    /// # Errors
    /// [`Error::Unavailable`] after `read_timeout` without a proved block, also in a halt. Calling again resumes.
    pub async fn next_block(&mut self) -> Result<Option<FinalizedBlock>, Error> {
        if self
            .last_slot
            .is_some_and(|last_slot| self.next_slot > last_slot)
        {
            return Ok(None);
        }
        let mut attempts = Attempts::start();
        while self.chain.get_proved_slot() < self.next_slot {
            let endpoint = self.get_endpoint();
            let known_number = self.pool.verifier.get_configuration().get_number();
            let Err(error) = self.receive_item(endpoint).await else {
                continue;
            };
            self.slow_stream_count +=
                u32::from(matches!(error, RequestError::Timeout(_)) && !self.blocks.is_empty());
            self.stream = None;
            self.blocks.clear();
            self.chain.discard_unproved();
            if self
                .pool
                .explain_failure(endpoint, &error, known_number)
                .await
            {
                continue;
            }
            attempts
                .handle_failures(&self.pool, &[(endpoint, error)])
                .await?;
        }
        self.next_slot = self.next_slot.next();
        Ok(self.blocks.pop_front())
    }

    /// Returns offline evidence for the block that [`Self::next_block`] returned last, if there is one.
    pub fn build_evidence(&self) -> Option<ChainEvidence> {
        let proved_blocks = self
            .blocks
            .iter()
            .take_while(|block| block.link.slot <= self.chain.get_proved_slot());
        Some(ChainEvidence {
            steps: proved_blocks.map(ChainStep::from).collect(),
            proof: self.chain.get_proof()?.clone(),
        })
    }

    fn get_endpoint(&self) -> EndpointIndex {
        self.stream
            .as_ref()
            .map_or_else(|| self.pool.get_read_endpoint(), |(endpoint, _)| *endpoint)
    }

    async fn receive_item(&mut self, endpoint: EndpointIndex) -> Result<(), RequestError> {
        self.pool.update_if_outdated(endpoint).await?;
        let max_credit = get_read_timeout(REQUEST_TIMEOUT, self.slow_stream_count);
        let stream = match &mut self.stream {
            Some((_, stream)) => stream,
            None => {
                let to = self
                    .last_slot
                    .map(|slot| format!("&to={slot}"))
                    .unwrap_or_default();
                let path = format!("/v1/blocks?proofs=true&from={}{to}", self.next_slot);
                let body = apply_timeout(
                    REQUEST_TIMEOUT,
                    self.pool.connections[endpoint].open_stream(&path),
                )
                .await?;
                &mut self
                    .stream
                    .insert((endpoint, FrameStream::new(body, max_credit)))
                    .1
            }
        };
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
                    self.slow_stream_count = 0;
                }
            }
        }
        stream.credit = stream.credit.min(max_credit);
        Ok(())
    }
}
