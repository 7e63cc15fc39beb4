//! Response bodies that carry blocks, with backpressure and bounded memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::Slot;
use delmora_types::api::BlockStreamItem;
use serde::Serialize;
use tokio::time::{Instant, timeout, timeout_at};

use crate::block_source::{BlockPosition, BlockSource};
use crate::body_writer::BodyWriter;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::connection::Caller;
use crate::proof_watch::CHECKPOINT_POLL_INTERVAL;
use crate::proofs::StreamProver;
use crate::state::State;

/// How long a response holds a block. A slower reader releases it and reads it again when it is
/// writable, so stalled readers hold neither blocks nor permits.
const BLOCK_HOLD_TIME: Duration = Duration::from_millis(500);

/// An inclusive range of slots. Without `to` it follows the chain.
#[derive(Clone, Copy)]
pub(crate) struct SlotRange {
    pub from: Slot,
    pub to: Option<Slot>,
}

/// Returns `value` as one line of JSON Lines.
pub(crate) fn encode_json_line(value: &impl Serialize) -> Bytes {
    let mut line = serde_json::to_vec(value).expect("API types serialize to JSON");
    line.push(b'\n');
    line.shrink_to_fit();
    line.into()
}

/// The producer of one response with blocks or their summaries.
pub(crate) struct BlockWriter {
    pub state: Arc<State>,
    pub caller: Caller,
    pub body: BodyWriter,
}

impl BlockWriter {
    /// Writes the block of `source`. A binary response starts at `frame_offset`.
    pub async fn write_block(
        &self,
        mut source: BlockSource,
        frame_offset: usize,
    ) -> Result<(), ApiError> {
        let (slot, format, certificate_hash) =
            (source.slot, source.format, source.certificate_hash);
        let mut position = BlockPosition::new(format, frame_offset);
        loop {
            let release_time = Instant::now() + BLOCK_HOLD_TIME;
            while let Ok(permit) = timeout_at(release_time, self.body.wait_until_writable()).await
                && let Some(chunk) = source.read_chunk(&mut position, &self.caller)?
            {
                permit.send(Ok(chunk));
                if position.is_at_end() {
                    return Ok(());
                }
            }
            drop(source);
            drop(self.body.wait_until_writable().await);
            source = BlockSource::open(&self.state, &self.caller, slot, format).await?;
            if source.certificate_hash != certificate_hash {
                let detail = format!("the certificate of slot {slot} changed during the response");
                return Err(ApiError::service_unavailable(detail));
            }
        }
    }

    /// Writes the blocks of `range` in slot order (P3). With `with_proofs` it interleaves chain
    /// proofs, and continues past `range.to` to the first proof that covers it.
    pub async fn write_blocks(
        self,
        range: SlotRange,
        format: Format,
        with_proofs: bool,
    ) -> Result<(), ApiError> {
        let (state, caller) = (&*self.state, &self.caller);
        let has_reached_end = |slot| range.to.is_some_and(|to| slot >= to);
        let mut sent_slot = range.from.saturating_sub(1);
        let mut prover = with_proofs.then(|| StreamProver::new(sent_slot));
        loop {
            let is_range_sent = has_reached_end(sent_slot);
            if let Some(prover) = &mut prover
                && let Some(proof) = prover
                    .poll_proof(state, caller, sent_slot, range.to)
                    .await?
            {
                let frame = BlockStreamItem::Proof(proof).encode();
                self.body.write_all(&frame).await;
            }
            let covered_slot = prover
                .as_ref()
                .map_or(sent_slot, |prover| prover.proved_slot);
            if has_reached_end(covered_slot) {
                return Ok(());
            }
            if is_range_sent && !prover.as_ref().is_some_and(StreamProver::needs_block) {
                tokio::time::sleep(CHECKPOINT_POLL_INTERVAL).await;
                continue;
            }
            let next_block = state.chain.wait_for_slot(sent_slot.next());
            if covered_slot == sent_slot {
                next_block.await;
            } else if timeout(CHECKPOINT_POLL_INTERVAL, next_block).await.is_err() {
                continue;
            }
            sent_slot = sent_slot.next();
            let source = BlockSource::open(state, caller, sent_slot, format).await?;
            self.write_block(source, 0).await?;
        }
    }

    /// Writes the summaries of `range` as JSON Lines.
    pub async fn write_summaries(self, range: SlotRange) -> Result<(), ApiError> {
        let chain = &self.state.chain;
        for slot in (range.from.0..=range.to.map_or(u64::MAX, |to| to.0)).map(Slot) {
            chain.wait_for_slot(slot).await;
            let summary = chain.load_block_summary(&self.caller, slot).await?;
            self.body.write_all(&encode_json_line(&summary)).await;
        }
        Ok(())
    }
}
