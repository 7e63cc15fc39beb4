//! The block archive (R8): one segment file for each range of slots, and a catalog that commits them.

mod adoption;
mod catalog;
mod commit;
mod eviction;
mod extent;
mod gaps;
mod gathered_write;
mod layout;
mod locator;
mod open;
mod ranges;
mod reader;
mod record;
mod scrub;
mod segment;
mod segment_binding;
mod segment_hashes;
mod staging;
mod status;
mod table;
mod unreadable;
mod upload_check;
mod verification;
mod version_1;
mod version_1_chain;
mod writable_directory;
mod writer;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use catalog::{Catalog, CatalogFiles};
use delmora_types::api::BlockSummary;
use delmora_types::{
    BodyHashes, ChainSnapshot, CoinPublicKey, FinalizedBlock, Hash, Outcome, ReceiptPaths, Slot,
    TransferKey,
};
pub(crate) use extent::Extent;
use layout::ARCHIVE_DIRECTORY;
pub use layout::SLOTS_PER_SEGMENT;
pub(crate) use layout::Tier;
pub use locator::Locator;
pub(crate) use locator::Uses;
use parking_lot::Mutex;
pub use reader::ArchiveReader;
pub(crate) use record::BatchOffsets;
pub use record::SlotSummary;
use segment::Segment;
pub(crate) use segment::Source;
pub use staging::StagedBatch;
use staging::Staging;
pub use status::{ScrubStatus, StorageStatus};
use writer::SegmentWriter;

use crate::{Result, StorageError};

const MAX_SUSPECT_SEGMENT_COUNT: usize = 1024;

/// One pass of [`verification`], from the slot that was the newest at its start down.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Verification {
    /// It identifies the validator set.
    coin_public_key: CoinPublicKey,
    /// 0 once the pass is complete.
    next_slot: Slot,
}

struct FailedRead {
    slot: Slot,
    error: String,
}

/// Held during writes.
struct Files {
    segments: SegmentWriter,
    catalog: CatalogFiles,
    /// The chain state after the catalog's last slot. It shares its totals with the later states.
    chain_state: ChainSnapshot,
}

/// Never held during I/O.
#[derive(Default)]
struct State {
    catalog: Catalog,
    /// Segments with a damaged slot, whose other slots are checked ahead of the scrub.
    suspect_segments: BTreeSet<u64>,
    /// Segments by tier and number, until the scrub has repeated the read with success.
    unreadable_segments: [BTreeMap<u64, FailedRead>; 2],
    /// A scrub step of each tier has read tables since the start.
    is_scrub_started: [bool; 2],
    /// The next slot of the check for a stale cold store after a start, or 0.
    stale_check_slot: Slot,
    /// Segments whose object of another chain the log has named.
    logged_foreign_segments: BTreeSet<u64>,
    /// The first slot of a gap that is being filled from this validator's own storage.
    adopting_slot: Option<Slot>,
    /// Restored bytes that exceed the local budget, or that no eviction step has measured yet.
    unevicted_restored_bytes: u64,
    /// Whether a block was restored since the last eviction step began.
    has_new_restored_blocks: bool,
    /// What each scrub pass has spent beyond the budgets of its steps, by tier and depth.
    scrub_excess_costs: [[u64; 2]; 2],
    /// The bytes of the blocks committed since the last scrub step of each tier.
    scrub_growth_bytes: [u64; 2],
    /// The consecutive failures of each scrub pass.
    scrub_failure_counts: [[u32; 2]; 2],
    /// `None` until the first step after a start.
    verification: Option<Verification>,
    status: StorageStatus,
}

/// The archive of a running validator. Locks are taken in the order of the fields.
pub(crate) struct Archive {
    files: Mutex<Files>,
    pub staging: Staging,
    state: Mutex<State>,
    pub reader: ArchiveReader,
}

impl Archive {
    pub fn get_status(&self) -> StorageStatus {
        let state = self.state.lock();
        StorageStatus {
            oldest_disk_operation_age: self.reader.directory.get_oldest_operation_age(),
            missing_slot_count: state.catalog.gaps.count_slots(),
            unreadable_segment_count: state.unreadable_segments[Tier::Local as usize].len(),
            is_unread: [Tier::Local, Tier::Cold].into_iter().any(|tier| {
                let has_segments = match tier {
                    Tier::Local => state.catalog.last_slot > Slot(0),
                    Tier::Cold => {
                        self.reader.cold_store.is_some() && state.catalog.last_cold_slot > Slot(0)
                    }
                };
                has_segments && !state.is_scrub_started[tier as usize]
            }),
            last_cold_slot: state.catalog.last_cold_slot,
            cold_store: (self.reader.cold_store.as_ref())
                .map(|store| state.add_failed_read(store.get_status())),
            ..state.status
        }
    }

    /// Returns the farthest tier that a read of `slot` searches.
    pub fn get_tier(&self, slot: Slot) -> Tier {
        match self.reader.cold_store.is_some()
            && (Slot(1)..=self.state.lock().catalog.last_cold_slot).contains(&slot)
        {
            true => Tier::Cold,
            false => Tier::Local,
        }
    }

    pub fn read_block(&self, slot: Slot) -> Result<FinalizedBlock> {
        self.read_slot(slot, Segment::read_block)
    }

    /// Returns `prefix`, followed by the encoding of the `CertifiedBlock` of `slot`.
    pub fn read_certified_bytes(&self, slot: Slot, prefix: &[u8]) -> Result<Vec<u8>> {
        Ok((self.read_slot(slot, Segment::read_record)?).encode_certified_block(prefix))
    }

    /// Like [`Self::read_block`], with the offsets of the batches in the copy that was read.
    pub fn locate_block(&self, slot: Slot) -> Result<(FinalizedBlock, BatchOffsets)> {
        self.read_slot(slot, |segment, slot| {
            let record = segment.read_record(slot)?;
            Ok(record.and_then(|record| Some((record.decode_block()?, record.batch_offsets))))
        })
    }

    pub fn read_summary(&self, slot: Slot) -> Result<SlotSummary> {
        self.read_slot(slot, Segment::read_summary)
    }

    pub fn read_block_summary(&self, slot: Slot) -> Result<BlockSummary> {
        self.read_slot(slot, Segment::read_block_summary)
    }

    pub fn read_outcomes(&self, slot: Slot) -> Result<Vec<Outcome>> {
        self.read_slot(slot, Segment::read_outcomes)
    }

    pub fn read_locator(&self, slot: Slot) -> Result<Option<Locator>> {
        self.read_slot(slot, Segment::read_locator)
    }

    /// Returns the uses of `keys` in `slot`, whose locator is `locator`.
    pub fn read_uses(&self, slot: Slot, locator: &Locator, keys: &[TransferKey]) -> Result<Uses> {
        match locator.find_uses(keys, &|ranges| self.read_batches(slot, ranges))? {
            Some(uses) => Ok(uses),
            // Either the block is damaged, which this read records, or a repair has moved it.
            None => Ok(locator::search_block(&self.read_block(slot)?, keys)),
        }
    }

    pub fn read_copies(
        &self,
        slot: Slot,
        locator: &Locator,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>> {
        locator.find_copies(bodies, &|ranges| self.read_batches(slot, ranges))
    }

    /// Returns the chain hash of `slot`, unless that slot and the next one are both missing.
    pub fn find_chain_hash(&self, slot: Slot) -> Result<Option<Hash>> {
        match self.find_summary(slot)? {
            Some(summary) => Ok(Some(summary.link.chain_hash)),
            None => self.find_hash_from_next_slot(slot),
        }
    }

    /// Returns `None` unless `slot` is committed and intact.
    pub fn find_summary(&self, slot: Slot) -> Result<Option<SlotSummary>> {
        match slot > self.get_last_slot() {
            true => Ok(None),
            false => self.find_slot(slot, Segment::read_summary),
        }
    }

    fn find_hash_from_next_slot(&self, slot: Slot) -> Result<Option<Hash>> {
        if slot >= self.get_last_slot() {
            return Ok(None);
        }
        let summary = self.find_slot(slot.next(), Segment::read_summary)?;
        Ok(summary.map(|summary| summary.parent_chain_hash))
    }

    fn read_slot<T>(
        &self,
        slot: Slot,
        read_copy: fn(&Segment, Slot) -> Result<Option<T>>,
    ) -> Result<T> {
        self.find_slot(slot, read_copy)?
            .ok_or(StorageError::Corrupt { slot })
    }

    /// Reads the committed `slot`. If no copy is intact, the slot becomes part of a gap.
    fn find_slot<T>(
        &self,
        slot: Slot,
        read_copy: fn(&Segment, Slot) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        if self.is_in_gap(slot) {
            return Ok(None);
        }
        // The first attempt can overlap the move or the rewrite of the segment.
        for _ in 0..2 {
            if let Some(value) = self
                .reader
                .read_any_copy(slot, self.get_tier(slot), read_copy)
                .inspect_err(|error| self.record_failed_read(slot, error))?
            {
                return Ok(Some(value));
            }
            self.reader
                .invalidate_cold_tables(self.reader.layout.get_segment_number(slot));
        }
        self.record_damage([slot]);
        Ok(None)
    }

    fn get_last_slot(&self) -> Slot {
        self.state.lock().catalog.last_slot
    }

    pub fn is_in_gap(&self, slot: Slot) -> bool {
        self.state.lock().catalog.gaps.find_range(slot).is_some()
    }

    /// Adds the ascending `slots` of one segment to the gaps.
    fn record_damage(&self, slots: impl IntoIterator<Item = Slot>) {
        let mut state = self.state.lock();
        let slots: Vec<_> = slots
            .into_iter()
            .filter(|slot| state.catalog.gaps.find_range(*slot).is_none())
            .collect();
        let Some(&first_slot) = slots.first() else {
            return;
        };
        slots
            .iter()
            .for_each(|slot| state.catalog.gaps.insert_range(*slot, *slot));
        state.catalog.is_changed = true;
        state.status.damaged_slot_count += slots.len() as u64;
        let number = self.reader.layout.get_segment_number(first_slot);
        if state.suspect_segments.len() < MAX_SUSPECT_SEGMENT_COUNT {
            state.suspect_segments.insert(number);
        }
        drop(state);
        tracing::error!(
            segment = self.reader.layout.format_name(layout::Version::Two, number),
            tier = ?self.get_tier(first_slot),
            %first_slot,
            slot_count = slots.len(),
            "archived blocks are damaged or missing; restoring them from peers"
        );
    }
}
