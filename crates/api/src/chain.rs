//! Read access to the published chain: its tip, cached blocks and recent summaries.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use delmora_types::api::BlockSummary;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{FinalizedBlock, Slot};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};

use crate::Backend;
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::WorkClass;

/// About 2.5 s of the reference load, which covers the retries of a client failover.
const RECENT_BLOCK_BYTES: usize = 8 << 20;
/// Serves runs of lookups in one old block with one read.
const ARCHIVED_BLOCK_BYTES: usize = 2 << 20;
/// Charged per block for its certificate and bookkeeping, so empty blocks are bounded too.
const BLOCK_OVERHEAD_BYTES: usize = 32 << 10;
const RECENT_SUMMARY_COUNT: usize = 256;

/// A block with its encodings, which are built on first use and shared by all readers.
pub(crate) struct RecentBlock {
    pub block: Arc<FinalizedBlock>,
    pub json_line: OnceCell<Bytes>,
    pub binary_frame: OnceCell<Bytes>,
}

/// A FIFO cache bounded in bytes. It always keeps its newest entry.
struct BlockCache<T> {
    entries: VecDeque<(Slot, usize, Arc<T>)>,
    byte_count: usize,
    max_bytes: usize,
}

impl<T> BlockCache<T> {
    fn new(max_bytes: usize) -> Mutex<Self> {
        Mutex::new(Self {
            entries: VecDeque::new(),
            byte_count: 0,
            max_bytes,
        })
    }

    fn insert_entry(&mut self, block: &FinalizedBlock, entry: Arc<T>) {
        let byte_size = block.block.get_byte_size() + BLOCK_OVERHEAD_BYTES;
        self.byte_count += byte_size;
        while self.byte_count > self.max_bytes
            && let Some((_, evicted_bytes, _)) = self.entries.pop_front()
        {
            self.byte_count -= evicted_bytes;
        }
        self.entries.push_back((block.link.slot, byte_size, entry));
    }

    fn get_entry(&self, slot: Slot) -> Option<Arc<T>> {
        let (_, _, entry) = self.entries.iter().rfind(|entry| entry.0 == slot)?;
        Some(entry.clone())
    }
}

/// The finalized prefix as clients may see it (P3).
pub(crate) struct Chain {
    backend: Arc<dyn Backend>,
    finalized_slot: watch::Sender<Slot>,
    recent_blocks: Mutex<BlockCache<RecentBlock>>,
    archived_blocks: Mutex<BlockCache<FinalizedBlock>>,
    recent_summaries: Mutex<VecDeque<BlockSummary>>,
}

impl Chain {
    pub fn new(backend: Arc<dyn Backend>, finalized_slot: Slot) -> Self {
        Self {
            backend,
            finalized_slot: watch::Sender::new(finalized_slot),
            recent_blocks: BlockCache::new(RECENT_BLOCK_BYTES),
            archived_blocks: BlockCache::new(ARCHIVED_BLOCK_BYTES),
            recent_summaries: Mutex::default(),
        }
    }

    pub fn append_block(&self, block: Arc<FinalizedBlock>) {
        let slot = block.link.slot;
        assert_eq!(
            slot,
            self.get_finalized_slot().next(),
            "blocks must be published in slot order"
        );
        let now_ms = Some(get_unix_time_ms());
        let recent = Arc::new(RecentBlock {
            block: block.clone(),
            json_line: OnceCell::new(),
            binary_frame: OnceCell::new(),
        });
        self.recent_blocks.lock().insert_entry(&block, recent);
        // The summary and the slot change under one lock, so the status never precedes the block.
        let mut summaries = self.recent_summaries.lock();
        if summaries.len() == RECENT_SUMMARY_COUNT {
            summaries.pop_front();
        }
        summaries.push_back(BlockSummary::new(&block, now_ms));
        self.finalized_slot.send_replace(slot);
    }

    pub fn get_latest_summary(&self) -> Option<BlockSummary> {
        self.recent_summaries.lock().back().copied()
    }

    pub fn get_finalized_slot(&self) -> Slot {
        *self.finalized_slot.borrow()
    }

    pub async fn wait_for_slot(&self, slot: Slot) {
        let mut receiver = self.finalized_slot.subscribe();
        // `wait_for` fails only without a sender, and `self` owns the sender.
        let _ = receiver.wait_for(|finalized| *finalized >= slot).await;
    }

    pub fn get_recent_block(&self, slot: Slot) -> Option<Arc<RecentBlock>> {
        self.recent_blocks.lock().get_entry(slot)
    }

    /// Returns whether a read of a published `slot` avoids the cold store.
    pub async fn is_slot_local(&self, caller: &Caller, slot: Slot) -> Result<bool, ApiError> {
        let backend = self.backend.clone();
        caller
            .run_job(WorkClass::Archive, move || backend.is_slot_local(slot))
            .await
    }

    /// Returns the block of a published `slot`, from memory or from the backend.
    pub async fn load_block(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<Arc<FinalizedBlock>, ApiError> {
        if let Some(recent) = self.get_recent_block(slot) {
            return Ok(recent.block.clone());
        }
        if let Some(block) = self.archived_blocks.lock().get_entry(slot) {
            return Ok(block);
        }
        let backend = self.backend.clone();
        let read_local = move || {
            backend
                .is_slot_local(slot)
                .then(|| backend.read_block(slot))
        };
        let result = match caller.run_job(WorkClass::Archive, read_local).await? {
            Some(result) => result,
            None => {
                let backend = self.backend.clone();
                let read_cold = move || backend.read_block(slot);
                caller.run_job(WorkClass::ColdStore, read_cold).await?
            }
        };
        let block = result
            .map_err(|cause| ApiError::storage_failure(&format!("read slot {slot}"), cause))?;
        self.archived_blocks
            .lock()
            .insert_entry(&block, block.clone());
        Ok(block)
    }

    /// Returns the summary of a published `slot`.
    pub async fn load_summary(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<BlockSummary, ApiError> {
        let is_requested = |summary: &&BlockSummary| summary.slot == slot;
        if let Some(summary) = self.recent_summaries.lock().iter().rfind(is_requested) {
            return Ok(*summary);
        }
        let block = self.load_block(caller, slot).await?;
        Ok(BlockSummary::new(&block, None))
    }
}
