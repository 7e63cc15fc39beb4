//! Response bodies that carry blocks, with backpressure and bounded memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use delmora_types::api::BlockStreamItem;
use delmora_types::{FinalizedBlock, Hash, Slot};
use serde::Serialize;
use tokio::time::{Instant, timeout, timeout_at};

use crate::body_writer::BodyWriter;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::connection::Caller;
use crate::isolation::memory::{Priority, Reservation};
use crate::isolation::scheduler::{Permit, WorkClass};
use crate::proofs::{CHECKPOINT_POLL_INTERVAL, StreamProver};
use crate::state::State;

/// How long a response holds an encoding. A slower reader releases it and encodes the block again
/// when it is writable, so stalled readers hold neither blocks nor permits.
const ENCODING_HOLD_TIME: Duration = Duration::from_millis(500);

/// An inclusive range of slots. Without `to` it follows the chain.
#[derive(Clone, Copy)]
pub(crate) struct SlotRange {
    pub from: Slot,
    pub to: Option<Slot>,
}

/// A JSON line or binary frame of one block.
pub(crate) struct EncodedBlock {
    slot: Slot,
    format: Format,
    bytes: Bytes,
    /// What bounds an encoding that is not shared: the client's memory, or else a permit.
    _bound: Option<Result<Reservation, Permit>>,
}

/// Returns `value` as one line of JSON Lines.
pub(crate) fn encode_json_line(value: &impl Serialize) -> Bytes {
    let mut line = serde_json::to_vec(value).expect("API types serialize to JSON");
    line.push(b'\n');
    line.shrink_to_fit();
    line.into()
}

/// Encodes the block of a published `slot`. Readers near the tip share one encoding.
pub(crate) async fn encode_block(
    state: &State,
    caller: &Caller,
    slot: Slot,
    format: Format,
) -> Result<EncodedBlock, ApiError> {
    let encode = move |block: Arc<FinalizedBlock>| match format {
        Format::Json => encode_json_line(&*block),
        Format::Binary => BlockStreamItem::Block(Arc::unwrap_or_clone(block))
            .encode()
            .into(),
    };
    let mut shared = None;
    if let Some(recent) = state.chain.get_recent_block(slot) {
        let cached = recent.encodings[format as usize].get().cloned();
        let memory = caller.connection.memory.clone();
        let job = move || {
            let build_encoding = || match (format, encode(recent.block.clone())) {
                // It takes up to twenty times the block's size, so the cache's limit does not bound it.
                (Format::Json, bytes) => memory.share_buffer(bytes),
                (Format::Binary, bytes) => Some(bytes),
            };
            (recent.encodings[format as usize].get_or_init(build_encoding)).clone()
        };
        shared = match cached {
            Some(bytes) => bytes,
            // This is one copy of the block. A job would return behind the block's responses.
            None if format == Format::Binary => job(),
            None => caller.run_job(WorkClass::Tip, job).await?,
        };
    }
    let (bytes, bound) = if let Some(bytes) = shared {
        (bytes, None)
    } else {
        let encoding = state
            .chain
            .process_block(caller, slot, WorkClass::Query, encode);
        let (bytes, permit) = encoding.await?;
        let reservation = caller.connection.memory.start_reservation();
        match reservation.add_bytes(bytes.len(), Priority::Cache) {
            Ok(()) => (bytes, Some(Ok(reservation))),
            Err(_) => (bytes, permit.map(Err)),
        }
    };
    Ok(EncodedBlock {
        slot,
        format,
        bytes,
        _bound: bound,
    })
}

/// The producer of one response with blocks or their summaries.
pub(crate) struct BlockWriter {
    pub state: Arc<State>,
    pub caller: Caller,
    pub body: BodyWriter,
}

impl BlockWriter {
    /// Writes `encoded` from byte `offset` on.
    pub async fn write_block(
        &self,
        mut encoded: EncodedBlock,
        mut offset: usize,
    ) -> Result<(), ApiError> {
        let mut release_time = Instant::now() + ENCODING_HOLD_TIME;
        while offset < encoded.bytes.len() {
            let writing = self.body.write_chunk(&encoded.bytes[offset..]);
            if let Ok(byte_count) = timeout_at(release_time, writing).await {
                offset += byte_count;
            } else {
                encoded = self.reencode_when_writable(encoded).await?;
                release_time = Instant::now() + ENCODING_HOLD_TIME;
            }
        }
        Ok(())
    }

    async fn reencode_when_writable(
        &self,
        encoded: EncodedBlock,
    ) -> Result<EncodedBlock, ApiError> {
        let (slot, format) = (encoded.slot, encoded.format);
        let compute_hash = |bytes: Bytes| {
            let job = move || Hash::compute(&[&bytes]);
            self.caller.run_job(WorkClass::Query, job)
        };
        let expected_hash = compute_hash(encoded.bytes.clone()).await?;
        drop(encoded);
        drop(self.body.wait_until_writable().await);
        let encoded = encode_block(&self.state, &self.caller, slot, format).await?;
        // A block that was repaired from a peer in between can have another certificate.
        if compute_hash(encoded.bytes.clone()).await? != expected_hash {
            let detail = format!("the certificate of slot {slot} changed during the response");
            return Err(ApiError::service_unavailable(detail));
        }
        Ok(encoded)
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
            let encoded = encode_block(state, caller, sent_slot, format).await?;
            self.write_block(encoded, 0).await?;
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
