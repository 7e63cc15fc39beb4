//! Read access to the published chain: its tip, cached blocks and recent summaries.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use delmora_types::api::BlockSummary;
use delmora_types::{BlockJsonCursor, BodyLocation, FinalizedBlock, Slot, SlotSummary};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::backend::{BackendError, ChainReader, ReceiptSource};
use crate::error::ApiError;
use crate::isolation::connection::Caller;
use crate::isolation::scheduler::{Permit, WorkClass};
use crate::limits::{ARCHIVED_BLOCK_BYTES, Limits};
use crate::transfers::block_receipts::BlockReceipts;
use crate::transfers::path_cache::PathCache;
use crate::transfers::path_search::PathSearches;

/// Charged per block for its certificate and bookkeeping, so empty blocks are bounded too.
const BLOCK_OVERHEAD_BYTES: usize = 32 << 10;
/// The hash, the location and the outcome of a decoded transfer, and its share of its bundle's tables.
const DECODED_TRANSFER_BYTES: usize = 64;
const RECENT_SUMMARY_COUNT: usize = 256;

/// Returns the memory of a block that was read from the archive.
pub(crate) fn count_block_bytes(block: &FinalizedBlock) -> usize {
    let extensions = (block.execution.as_ref()).map_or(&[][..], |record| &record.extensions);
    block.block.get_byte_size()
        + block.outcomes.len() * DECODED_TRANSFER_BYTES
        + size_of_val(extensions)
        + BLOCK_OVERHEAD_BYTES
}

/// The parts of a block's JSON by their starts, each with its end. It can lack the last ones.
pub(crate) type SharedJson = BTreeMap<BlockJsonCursor, (Bytes, BlockJsonCursor)>;

/// A block with its encodings, which are built on first use and shared by all readers.
pub(crate) struct RecentBlock {
    pub block: Arc<FinalizedBlock>,
    pub frame: OnceLock<Vec<u8>>,
    /// It takes up to twenty times the block's size, so it is charged to the clients' memory.
    pub json: OnceLock<SharedJson>,
    /// The applied transfers by member.
    pub body_locations: OnceLock<Vec<BodyLocation>>,
    receipts: OnceLock<BlockReceipts>,
}

impl RecentBlock {
    /// The first call indexes the block, so it belongs on a blocking thread.
    pub fn get_receipts(&self) -> &BlockReceipts {
        (self.receipts).get_or_init(|| BlockReceipts::new(self.block.clone()))
    }
}

/// A FIFO cache bounded in bytes. It always keeps its newest entry.
struct BlockCache<T: ?Sized> {
    entries: VecDeque<(Slot, usize, Arc<T>)>,
    byte_count: usize,
    max_bytes: usize,
}

impl<T: ?Sized> BlockCache<T> {
    fn new(max_bytes: usize) -> Mutex<Self> {
        Mutex::new(Self {
            entries: VecDeque::new(),
            byte_count: 0,
            max_bytes,
        })
    }

    fn insert_entry(&mut self, slot: Slot, byte_size: usize, entry: Arc<T>) {
        let byte_size = byte_size + BLOCK_OVERHEAD_BYTES;
        self.byte_count += byte_size;
        while self.byte_count > self.max_bytes
            && let Some((_, evicted_bytes, _)) = self.entries.pop_front()
        {
            self.byte_count -= evicted_bytes;
        }
        self.entries.push_back((slot, byte_size, entry));
    }

    fn get_entry(&self, slot: Slot) -> Option<Arc<T>> {
        let (_, _, entry) = self.entries.iter().rfind(|entry| entry.0 == slot)?;
        Some(entry.clone())
    }
}

pub(crate) fn describe_read_failure(slot: Slot, cause: impl Display) -> ApiError {
    let operation = format!("read slot {slot}, which is unreachable or not restored yet");
    ApiError::storage_failure(&operation, cause)
}

/// The finalized prefix as clients may see it (P3).
pub(crate) struct Chain {
    pub path_searches: PathSearches,
    pub path_cache: PathCache,
    reader: Arc<dyn ChainReader>,
    finalized_slot: watch::Sender<Slot>,
    recent_blocks: Mutex<BlockCache<RecentBlock>>,
    archived_blocks: Mutex<BlockCache<FinalizedBlock>>,
    receipt_sources: Mutex<BlockCache<dyn ReceiptSource>>,
    recent_summaries: Mutex<VecDeque<(BlockSummary, Arc<SlotSummary>)>>,
}

impl Chain {
    pub fn new(reader: Arc<dyn ChainReader>, finalized_slot: Slot) -> Self {
        Self {
            path_searches: PathSearches::default(),
            path_cache: PathCache::default(),
            reader,
            finalized_slot: watch::Sender::new(finalized_slot),
            recent_blocks: BlockCache::new(0),
            archived_blocks: BlockCache::new(ARCHIVED_BLOCK_BYTES),
            receipt_sources: BlockCache::new(ARCHIVED_BLOCK_BYTES),
            recent_summaries: Mutex::default(),
        }
    }

    /// Sets the sizes of the caches, from their next insertions on.
    pub fn set_cache_sizes(&self, limits: &Limits) {
        self.recent_blocks.lock().max_bytes = limits.max_recent_block_bytes;
        self.receipt_sources.lock().max_bytes = limits.get_receipt_source_bytes();
    }

    pub fn append_block(&self, block: Arc<FinalizedBlock>, summary: BlockSummary) {
        let slot = block.link.slot;
        assert!(
            slot > self.get_finalized_slot(),
            "blocks must be published in slot order"
        );
        let summary = (summary, Arc::new(SlotSummary::from(&*block)));
        let recent = Arc::new(RecentBlock {
            block: block.clone(),
            frame: OnceLock::new(),
            json: OnceLock::new(),
            body_locations: OnceLock::new(),
            receipts: OnceLock::new(),
        });
        (self.recent_blocks.lock()).insert_entry(slot, block.block.get_byte_size(), recent);
        // The summary and the slot change under one lock, so the status never precedes the block.
        let mut summaries = self.recent_summaries.lock();
        if summaries.len() == RECENT_SUMMARY_COUNT {
            summaries.pop_front();
        }
        summaries.push_back(summary);
        self.finalized_slot.send_replace(slot);
    }

    pub fn get_latest_summary(&self) -> Option<BlockSummary> {
        self.recent_summaries.lock().back().map(|summary| summary.0)
    }

    pub fn get_finalized_slot(&self) -> Slot {
        *self.finalized_slot.borrow()
    }

    pub async fn wait_for_slot(&self, slot: Slot) {
        if self.get_finalized_slot() >= slot {
            return;
        }
        let mut receiver = self.finalized_slot.subscribe();
        // `wait_for` fails only without a sender, and `self` owns the sender.
        let _ = receiver.wait_for(|finalized| *finalized >= slot).await;
    }

    pub fn get_recent_block(&self, slot: Slot) -> Option<Arc<RecentBlock>> {
        self.recent_blocks.lock().get_entry(slot)
    }

    fn get_recent_summaries(&self, slot: Slot) -> Option<(BlockSummary, Arc<SlotSummary>)> {
        let summaries = self.recent_summaries.lock();
        summaries
            .iter()
            .rfind(|summary| summary.0.slot == slot)
            .cloned()
    }

    /// Runs `read` on the threads of the store that holds `slot`.
    pub async fn read_slot<T: Send + 'static>(
        &self,
        caller: &Caller,
        slot: Slot,
        read: impl Fn(&dyn ChainReader, Slot) -> Result<T, BackendError> + Copy + Send + 'static,
    ) -> Result<T, ApiError> {
        let classes = [WorkClass::Archive, WorkClass::ColdStore];
        self.read_slot_as(caller, slot, classes, read).await
    }

    /// Like [`Self::read_slot`], with other classes of work.
    pub async fn read_slot_as<T: Send + 'static>(
        &self,
        caller: &Caller,
        slot: Slot,
        [local_class, cold_class]: [WorkClass; 2],
        read: impl Fn(&dyn ChainReader, Slot) -> Result<T, BackendError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        // The slot can move to the cold store while the job waits.
        let (reader, read_copy) = (self.reader.clone(), read.clone());
        let read_local = move || (reader.is_slot_local(slot)).then(|| read_copy(&*reader, slot));
        let result = match caller.run_job(local_class, read_local).await? {
            Some(result) => result,
            None => {
                let reader = self.reader.clone();
                caller
                    .run_job(cold_class, move || read(&*reader, slot))
                    .await?
            }
        };
        result.map_err(|cause| describe_read_failure(slot, cause))
    }

    /// Reads the block of a published `slot` under the returned permit, which bounds the number of
    /// such blocks in memory.
    pub async fn load_stored_block(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<(Arc<FinalizedBlock>, Permit), ApiError> {
        let permit = self.acquire_block_permit(caller, slot).await?;
        Ok((self.load_archived_block(caller, slot).await?, permit))
    }

    /// Runs `job` on the block of a published `slot`.
    pub async fn process_block<T: Send + 'static>(
        &self,
        caller: &Caller,
        slot: Slot,
        class: WorkClass,
        job: impl FnOnce(Arc<FinalizedBlock>) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let (block, permit) = match self
            .get_recent_block(slot)
            .map(|recent| recent.block.clone())
        {
            Some(block) => (block, None),
            None => {
                let (block, permit) = self.load_stored_block(caller, slot).await?;
                (block, Some(permit))
            }
        };
        (caller.run_job(class, move || (job(block), permit)).await).map(|(output, _)| output)
    }

    /// Runs `job` on the receipts of a published `slot`, as `class` if its block is recent.
    pub async fn process_receipts<T: Send + 'static>(
        &self,
        caller: &Caller,
        slot: Slot,
        class: WorkClass,
        job: impl FnOnce(&dyn ReceiptSource) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        if let Some(recent) = self.get_recent_block(slot) {
            return (caller.run_job(class, move || job(recent.get_receipts()))).await;
        }
        let permit = self.acquire_block_permit(caller, slot).await?;
        let Some(source) = self.load_receipt_source(caller, slot).await? else {
            let block = self.load_archived_block(caller, slot).await?;
            let job = move || (job(&BlockReceipts::new(block)), permit);
            return caller.run_job(class, job).await.map(|(output, _)| output);
        };
        let class = match self.reader.is_slot_local(slot) {
            true => WorkClass::Archive,
            false => WorkClass::ColdStore,
        };
        (caller.run_job(class, move || (job(&*source), permit)).await).map(|(output, _)| output)
    }

    async fn acquire_block_permit(&self, caller: &Caller, slot: Slot) -> Result<Permit, ApiError> {
        let class = match self.reader.is_slot_local(slot) {
            true => WorkClass::LocalBlock,
            false => WorkClass::ColdBlock,
        };
        caller.connection.jobs.acquire_permit(class).await
    }

    /// Returns `None` if the whole block is needed, or is cached.
    async fn load_receipt_source(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<Option<Arc<dyn ReceiptSource>>, ApiError> {
        let cached = self.receipt_sources.lock().get_entry(slot);
        if cached.is_some() || self.archived_blocks.lock().get_entry(slot).is_some() {
            return Ok(cached);
        }
        let read = |reader: &dyn ChainReader, slot| reader.read_receipt_source(slot);
        let source = self.read_slot(caller, slot, read).await?;
        if let Some(source) = source.clone() {
            (self.receipt_sources.lock()).insert_entry(slot, source.get_memory_bytes(), source);
        }
        Ok(source)
    }

    async fn load_archived_block(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<Arc<FinalizedBlock>, ApiError> {
        if let Some(block) = self.archived_blocks.lock().get_entry(slot) {
            return Ok(block);
        }
        let block = self
            .read_slot(caller, slot, |reader, slot| reader.read_block(slot))
            .await?;
        let byte_size = block.block.get_byte_size();
        (self.archived_blocks.lock()).insert_entry(slot, byte_size, block.clone());
        Ok(block)
    }

    /// Returns a published `slot` without its batches.
    pub async fn load_slot_summary(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<Arc<SlotSummary>, ApiError> {
        if let Some((_, summary)) = self.get_recent_summaries(slot) {
            return Ok(summary);
        }
        let reading = self.read_slot(caller, slot, |reader, slot| reader.read_summary(slot));
        reading.await.map(Arc::new)
    }

    /// Returns the sizes and counts of a published `slot`.
    pub async fn load_block_summary(
        &self,
        caller: &Caller,
        slot: Slot,
    ) -> Result<BlockSummary, ApiError> {
        if let Some((summary, _)) = self.get_recent_summaries(slot) {
            return Ok(summary);
        }
        let read = |reader: &dyn ChainReader, slot| reader.read_block_summary(slot);
        self.read_slot(caller, slot, read).await
    }
}
