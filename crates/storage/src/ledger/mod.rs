//! The finalized chain: executes certified blocks in slot order (R7) and stores them (R8).

mod assertions;
mod eviction;
mod index;
mod reader;
mod shared;
mod stager;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use delmora_types::{
    Block, CertifiedBlock, ChainLink, ChainState, ExecutedBlock, FinalizedBlock, Genesis, Slot,
    TransferIndex,
};
pub use index::open_index;
use parking_lot::{Mutex, RwLock};
pub use reader::LedgerReader;
use shared::{Shared, Tail};
pub use stager::BatchStager;

use crate::archive::{ArchiveWriter, SLOTS_PER_SEGMENT, Staging, get_segment_number};
use crate::error::WithPath;
use crate::index::IndexOptions;
use crate::worker::Worker;
use crate::{ArchiveReader, ColdStoreConfig, DataDirectory, Result, StorageError};

/// Above either limit, an append syncs first.
const MAX_UNSYNCED_BYTES: usize = 16 << 20;
const MAX_UNSYNCED_BLOCK_COUNT: usize = 256;
/// The cold store is checked this many times less often than the archive is synced.
const EVICTION_INTERVAL_FACTOR: u32 = 20;

/// Settings of a [`Ledger`].
#[derive(Clone, Debug)]
pub struct LedgerOptions {
    /// Mean pause between background syncs of the archive and flushes of the index.
    pub sync_interval: Duration,
    /// Without one, every segment stays local.
    pub cold_store: Option<ColdStoreConfig>,
    /// The memory and table sizes of the transfer index.
    pub index: IndexOptions,
}

impl Default for LedgerOptions {
    fn default() -> Self {
        Self {
            sync_interval: Duration::from_millis(500),
            cold_store: None,
            index: IndexOptions::default(),
        }
    }
}

/// The single writer of the archive and the transfer index. Background threads make appended
/// blocks durable; dropping the ledger stops them without a final sync.
pub struct Ledger {
    shared: Arc<Shared>,
    state: ChainState,
    _workers: Vec<Worker>,
}

impl Ledger {
    /// Opens the ledger at its durable slot and replays the index up to it. If that needs a corrupt
    /// block or an unreachable cold store, the ledger opens anyway and appends fail until it is resolved.
    pub fn open(
        data_directory: &DataDirectory,
        genesis: &Genesis,
        options: LedgerOptions,
    ) -> Result<Self> {
        let archive = ArchiveReader::open(data_directory.get_path(), options.cold_store.as_ref())?;
        let staging = Staging::default();
        let archive_writer = ArchiveWriter::open(archive.clone(), staging.clone())?;
        let durable_slot = archive.read_last_slot()?;
        let tail = Tail {
            links: read_recent_links(&archive, genesis, durable_slot)?,
            durable_slot,
            unsynced_blocks: VecDeque::new(),
        };
        let shared = Arc::new(Shared {
            index: open_index(
                data_directory,
                genesis,
                options.index,
                archive.cold_store.as_deref().cloned(),
            )?,
            archive_writer: Mutex::new(archive_writer),
            tail: RwLock::new(tail),
            corrupt_slots: Mutex::default(),
            sync_error: Mutex::default(),
            staging,
            archive,
            genesis: genesis.clone(),
            _data_directory: data_directory.clone(),
        });
        let state = shared.read_state(durable_slot)?;
        shared.align_index(&state);

        let spawn_worker = |name, interval, run_task: fn(&Shared) -> Result<bool>| {
            let shared = shared.clone();
            Worker::spawn(name, interval, move || run_task(&shared))
                .with_path(data_directory.get_path())
        };
        let mut workers = vec![
            spawn_worker("archive-sync", options.sync_interval, |shared| {
                shared.sync_archive().map(|_| false)
            })?,
            spawn_worker("index-merge", options.sync_interval, Shared::maintain_index)?,
            spawn_worker("index-refill", options.sync_interval, Shared::refill_index)?,
            spawn_worker(
                "index-history",
                options.sync_interval * EVICTION_INTERVAL_FACTOR,
                |shared| shared.index.run_history_step().map(|()| false),
            )?,
        ];
        if options.cold_store.is_some() {
            let interval = options.sync_interval * EVICTION_INTERVAL_FACTOR;
            workers.push(spawn_worker("cold-store", interval, |shared| {
                shared.evict_segments().map(|()| false)
            })?);
        }
        Ok(Self {
            state,
            shared,
            _workers: workers,
        })
    }

    /// Returns the links of the last `window` slots, oldest first. Slot 0 counts, so it is never empty.
    pub fn get_recent_links(&self) -> Vec<ChainLink> {
        self.shared.tail.read().links.iter().copied().collect()
    }

    /// Returns a handle for other threads.
    pub fn get_reader(&self) -> LedgerReader {
        LedgerReader(self.shared.clone())
    }

    /// Returns a handle for the WAL's thread.
    pub fn create_stager(&self) -> BatchStager {
        BatchStager {
            shared: self.shared.clone(),
            buffer: Default::default(),
        }
    }

    /// Returns the link that `block` would yield, or `None` unless it is the next slot's.
    pub fn speculate_block(&mut self, block: &Block) -> Option<ChainLink> {
        if block.get_header().slot != self.state.get_link().slot.next() {
            return None;
        }
        Some(
            self.state
                .execute_block(block, &self.shared.index)
                .ok()?
                .state
                .get_link(),
        )
    }

    /// Executes the verified block of the next slot. Readers see it when this returns, before it
    /// is durable. It writes only when the background threads have fallen behind their limits.
    /// After an error nothing was appended; `Corrupt` means that the named slot needs a repair first.
    pub fn append_block(&mut self, certified: CertifiedBlock) -> Result<Arc<FinalizedBlock>> {
        let shared = &*self.shared;
        let (parent, found) = (shared.get_last_link(), certified.block.get_header().slot);
        if found != parent.slot.next() {
            return Err(StorageError::UnexpectedSlot {
                expected: parent.slot.next(),
                found,
            });
        }
        // S1: a quorum has certified the anchor, so a difference means wrong local outcomes.
        let anchor_link = shared.tail.read().links[0];
        if certified.block.get_header().anchor != anchor_link.chain_hash {
            return Err(StorageError::Diverged {
                slot: anchor_link.slot,
            });
        }
        if self.is_tail_full() {
            shared.sync_archive()?;
        }
        shared.reserve_index_memory()?;
        let (finalized, executed) = execute_block(&shared.index, &self.state, certified)?;
        (shared.index).insert_slot((&executed.state).into(), &executed.index_updates);
        let finalized = Arc::new(finalized);
        self.state = executed.state;
        let mut tail = shared.tail.write();
        if tail.links.len() as u64 == shared.genesis.get_parameters().window {
            tail.links.pop_front();
        }
        tail.links.push_back(finalized.link);
        tail.unsynced_blocks.push_back(finalized.clone());
        Ok(finalized)
    }

    /// Makes every appended block durable now, and returns the durable slot. After a failure the
    /// blocks stay in memory and the next sync writes them again.
    pub fn sync_archive(&mut self) -> Result<Slot> {
        self.shared.sync_archive()
    }

    fn is_tail_full(&self) -> bool {
        let blocks = &self.shared.tail.read().unsynced_blocks;
        let unsynced_bytes: usize = blocks
            .iter()
            .map(|finalized| finalized.block.get_byte_size())
            .sum();
        unsynced_bytes >= MAX_UNSYNCED_BYTES || blocks.len() >= MAX_UNSYNCED_BLOCK_COUNT
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if let Some(cold_store) = &self.shared.archive.cold_store {
            cold_store.cancel_requests();
        }
    }
}

fn execute_block(
    index: &impl TransferIndex<Error = StorageError>,
    parent: &ChainState,
    certified: CertifiedBlock,
) -> Result<(FinalizedBlock, ExecutedBlock)> {
    let header = certified.block.get_header();
    if certified.certificate.check_header(header).is_err() {
        return Err(StorageError::WrongBlock { slot: header.slot });
    }
    let executed = parent.execute_block(&certified.block, index)?;
    Ok((executed.to_finalized(certified.certificate), executed))
}

impl Shared {
    /// Returns the state after the archived `slot`.
    fn read_state(&self, slot: Slot) -> Result<ChainState> {
        if self.genesis.get_protocol_version() == 1 {
            let first_slot = slot.saturating_sub(self.genesis.get_parameters().window - 1);
            let links = (first_slot.0..=slot.0).map(|slot| self.read_link(Slot(slot)));
            return Ok(ChainState::from_version_1_links(
                &self.genesis,
                links.collect::<Result<_>>()?,
            ));
        }
        (1..=slot.0)
            .map(Slot)
            .try_fold(ChainState::from_genesis(&self.genesis), |state, slot| {
                let executed = state.replay_block(&*self.read_block(slot)?);
                Ok(executed.map_err(|_| StorageError::Diverged { slot })?.state)
            })
    }

    fn evict_segments(&self) -> Result<()> {
        let Some(cold_store) = &self.archive.cold_store else {
            return Ok(());
        };
        let flushed_slot = self.index.get_flushed_slot();
        self.record_corruption(eviction::evict_segments(
            &self.archive,
            cold_store,
            &self.archive_writer,
            flushed_slot,
        ))
    }
}

/// Reads the links of the `window` slots through `last_slot` from the local slot tables.
fn read_recent_links(
    archive: &ArchiveReader,
    genesis: &Genesis,
    last_slot: Slot,
) -> Result<VecDeque<ChainLink>> {
    let first_slot = last_slot.saturating_sub(genesis.get_parameters().window - 1);
    let mut links = VecDeque::from([ChainLink::from_genesis(genesis)]);
    if last_slot > Slot(0) {
        for number in get_segment_number(first_slot.max(Slot(1)))..=get_segment_number(last_slot) {
            let entries = archive.read_required_table(number)?.entries;
            if entries.len() as u64
                != SLOTS_PER_SEGMENT.min(last_slot.0 - number * SLOTS_PER_SEGMENT)
            {
                return Err(StorageError::UnreadableSegment {
                    path: archive.get_segment_path(number),
                });
            }
            links.extend(entries.iter().map(|entry| entry.link));
        }
    }
    links.retain(|link| link.slot >= first_slot);
    Ok(links)
}
