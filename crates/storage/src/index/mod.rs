//! The transfer index (R7): a log-structured merge tree over secretly hashed keys, in which a lookup
//! reads about one page. `docs/transfer-index.md` describes it, and `journal/transfer-index.md`
//! compares the options.
//!
//! It starts no thread. Its owner calls the three `run_*_step` methods, each from any thread.

mod buffer;
mod context;
mod entry;
mod filter;
mod flushed;
mod gap;
mod histogram;
mod history;
mod history_list;
mod interval;
mod key_list_source;
mod load;
mod lookup;
mod lookup_cache;
mod maintenance;
mod maintenance_state;
mod manifest;
mod merge;
mod options;
mod page_writer;
mod paged_file;
mod partial_load;
mod policy;
mod post_dated;
mod post_dated_record;
mod prefill;
mod statistics;
mod table;
mod table_writer;
mod tip;
mod trailer;
mod tree;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use buffer::{EntryBuffer, MemberIdTimes, Memtable};
use context::Context;
use delmora_types::{ChainLink, IndexUpdate, Slot, TransferKey};
use entry::{Entry, HashKey, KeyHash};
use history::{FilterPageCache, UploadState};
pub use history::{HistoryAnswer, HistoryQuery, verify_cold_history};
use history_list::HistoryItem;
use interval::Interval;
pub use key_list_source::KeyListSource;
use lookup_cache::LookupCache;
use maintenance_state::MaintenanceState;
use manifest::{Manifest, ManifestFiles};
pub use options::{IndexConfig, IndexOptions};
use parking_lot::{FairMutex, Mutex, MutexGuard};
use partial_load::PartialLoad;
pub use statistics::IndexStatistics;
use table::Table;
pub use tip::IndexTip;

use crate::file_system::Directory;
use crate::{ColdStore, Result, StorageError};

/// What a lookup reads. Its lock is never held during I/O.
struct State {
    manifest: Arc<Manifest>,
    /// The slots after the manifest's, if their flush is due.
    frozen: Option<Arc<Memtable>>,
    /// The slots after those.
    active: Memtable,
    cache: LookupCache,
    /// The slots that each gap of `DiskIndex::loads` still lacks.
    load_progress: Vec<(gap::Gap, Interval)>,
    damaged_object: Option<HistoryItem>,
}

impl State {
    fn find_recent_entries(&self, hash: KeyHash) -> impl Iterator<Item = Entry> {
        let frozen = self
            .frozen
            .iter()
            .flat_map(move |memtable| memtable.find_entries(hash));
        self.active.find_entries(hash).chain(frozen)
    }

    fn freeze_full_memtable(&mut self, context: &Context) {
        if self.frozen.is_none() && self.active.exceeds_limit(1, 0) {
            let empty = self.active.create_successor(context);
            self.frozen = Some(Arc::new(std::mem::replace(&mut self.active, empty)));
        }
    }

    fn publish_manifest(&mut self, context: &Context, manifest: Manifest) {
        if manifest.tip != self.manifest.tip {
            let is_flush = self
                .frozen
                .take()
                .is_some_and(|frozen| frozen.tip == manifest.tip);
            if !is_flush {
                context.set_window_ms(manifest.tip.window_ms);
                self.active = Memtable::new(context, manifest.tip);
                self.cache = LookupCache::default();
            }
        }
        // A result from before the gap of a stale page can be the absence of a missing entry.
        if self.manifest.has_live_gap() {
            self.cache = LookupCache::default();
        }
        self.manifest = Arc::new(manifest);
        self.freeze_full_memtable(context);
    }
}

/// The applied transfers of one chain. [`crate::Ledger`] owns one. Locks are taken in field order.
pub struct DiskIndex {
    context: Arc<Context>,
    /// Held by a prefetch or an execution while it reads, so that they never read one key twice.
    read_lock: FairMutex<()>,
    uploads: Mutex<UploadState>,
    loads: Mutex<Vec<PartialLoad>>,
    maintenance: Mutex<MaintenanceState>,
    state: Mutex<State>,
    filter_pages: Mutex<FilterPageCache>,
    /// See [`IndexOptions::get_recent_entry_count`].
    recent_entry_count: AtomicU64,
}

impl DiskIndex {
    /// Opens the index in the existing `directory`. Without a valid manifest, or with unchecked
    /// history of an earlier release, it is empty, at `genesis_tip`. A missing table becomes a gap.
    pub fn open(
        directory: Directory,
        genesis_tip: IndexTip,
        options: IndexOptions,
        cold_store: Option<ColdStore>,
    ) -> Result<Self> {
        let (files, stored) = ManifestFiles::open(&directory)?;
        let is_unchecked = stored.as_ref().is_some_and(|stored| stored.is_unchecked);
        let stored = stored
            .and_then(|stored| stored.bind_to_network(genesis_tip))
            .unwrap_or_else(|| {
                Manifest::new(
                    HashKey([(); 2].map(|()| directory.generate_salt())),
                    genesis_tip,
                )
            });
        let context = Arc::new(Context {
            directory,
            cold_store,
            options: options.shift_phases(stored.hash_key),
            window_ms: stored.tip.window_ms.into(),
            hash_key: stored.hash_key,
            counters: Default::default(),
        });
        let mut manifest =
            stored.convert_tables(|descriptor| Table::open(&context, descriptor.clone(), None))?;
        manifest.member_times = Some(MemberIdTimes::new(
            manifest.find_latest_id_time_ms().unwrap_or(0),
        ));
        let index = Self {
            read_lock: FairMutex::default(),
            uploads: Mutex::default(),
            loads: Mutex::default(),
            filter_pages: Mutex::default(),
            recent_entry_count: AtomicU64::new(0),
            maintenance: Mutex::new(MaintenanceState::new(files)),
            state: Mutex::new(State {
                active: Memtable::new(&context, manifest.tip),
                frozen: None,
                manifest: Arc::new(manifest),
                cache: LookupCache::default(),
                load_progress: Vec::new(),
                damaged_object: None,
            }),
            context,
        };
        let mut maintenance = index.lock_maintenance();
        // Every change reads the filters that are due.
        maintenance.change_manifest(|_| ());
        maintenance.discard_lost_tables();
        drop(maintenance);
        if is_unchecked {
            index.discard_unchecked_slots(genesis_tip)?;
        }
        Ok(index)
    }

    /// Returns the last inserted slot.
    pub fn get_tip(&self) -> IndexTip {
        self.state.lock().active.tip
    }

    /// Returns the last slot that is in tables. A start inserts the later ones again.
    pub fn get_flushed_slot(&self) -> Slot {
        self.state.lock().manifest.tip.link.slot
    }

    /// Returns whether `slot` is no further ahead than the memtables can be at a crash.
    pub fn can_replay_through(&self, slot: Slot) -> bool {
        slot <= self.get_flushed_slot() + 4 * self.context.options.flush_slot_count
    }

    /// Sizes the entries in memory for the chain's `max_block_bytes`.
    pub fn set_max_block_bytes(&self, max_block_bytes: usize) {
        (self.recent_entry_count).store(
            IndexOptions::get_recent_entry_count(max_block_bytes),
            Relaxed,
        );
    }

    /// Adds the key list of the slot after [`Self::get_tip`], without I/O.
    pub fn insert_slot(&self, tip: IndexTip, updates: &[IndexUpdate]) {
        let mut buffer = EntryBuffer::new(Interval::FULL, Interval::from_value(tip.link.slot.0));
        buffer.entries.reserve(updates.len());
        buffer.add_updates(&self.context, &tip, updates, Interval::FULL);
        self.context
            .counters
            .insertion_count
            .add(updates.len() as u64);
        let mut state = self.state.lock();
        assert_eq!(
            tip.link.slot,
            state.active.tip.link.slot.next(),
            "slots are inserted in order"
        );
        self.context.set_window_ms(tip.window_ms);
        state.active.insert_slot(tip, &buffer);
        state.cache.remove_results(&buffer.entries);
        state.freeze_full_memtable(&self.context);
    }

    /// Advances to the later `tip`. The slots after [`Self::get_flushed_slot`] become a gap, and
    /// lookups fail with `IndexUnavailable` until its live entries are loaded.
    pub fn skip_to(&self, tip: IndexTip) {
        self.lock_maintenance()
            .change_manifest(|manifest| manifest.skip_to(tip));
    }

    /// Sets [`IndexTip::first_logged_slot`] of a newly opened index.
    pub fn set_first_logged_slot(&self, slot: Slot) {
        self.lock_maintenance().change_manifest(|manifest| {
            manifest.tip.first_logged_slot = Some(slot);
            manifest.add_gaps([]);
        });
    }

    /// Durably gives the last slot of a newly opened index another link, whose block has the same updates.
    pub(crate) fn replace_link(&self, link: ChainLink) -> Result<()> {
        let mut maintenance = self.lock_maintenance();
        maintenance.change_manifest(|manifest| manifest.tip.link = link);
        maintenance.save_manifest()
    }

    /// Returns the last slot of the memtable whose flush is due.
    pub(crate) fn get_frozen_slot(&self) -> Option<Slot> {
        Some(self.state.lock().frozen.as_ref()?.tip.link.slot)
    }

    /// Returns to `genesis_tip`, without the entries of any slot. It must precede all insertions,
    /// lookups and steps.
    pub fn discard_slots(&self, genesis_tip: IndexTip) -> Result<()> {
        let mut maintenance = self.lock_maintenance();
        maintenance.state.files.retire_history_files()?;
        maintenance.discard_tables(|manifest| manifest.discard_slots(genesis_tip));
        Ok(())
    }

    /// Calls [`Self::discard_slots`] if entries that were migrated from version 1 may be incomplete.
    pub(crate) fn discard_uncompared_slots(
        &self,
        genesis_tip: IndexTip,
        last_version_1_slot: Slot,
    ) -> Result<()> {
        let manifest = self.get_manifest();
        let tables = manifest.tree.iter_tables().map(Table::as_ref);
        match upgrade::has_uncompared_entries(
            &self.context.directory,
            tables,
            last_version_1_slot.0,
        )? {
            true => self.discard_unchecked_slots(genesis_tip),
            false => Ok(()),
        }
    }

    fn discard_unchecked_slots(&self, genesis_tip: IndexTip) -> Result<()> {
        tracing::warn!(
            "the transfer index of an earlier release may lack entries; rebuilding it from the blocks"
        );
        self.discard_slots(genesis_tip)
    }

    fn get_manifest(&self) -> Arc<Manifest> {
        self.state.lock().manifest.clone()
    }

    fn lock_complete_state(&self) -> Result<MutexGuard<'_, State>> {
        Some(self.state.lock())
            .filter(|state| !state.manifest.has_live_gap())
            .ok_or(StorageError::IndexUnavailable)
    }

    /// Returns the index and the hash of each key.
    fn hash_keys(&self, keys: &[TransferKey]) -> Vec<(usize, KeyHash)> {
        (keys
            .iter()
            .map(|key| self.context.hash_key.compute_hash(key))
            .enumerate())
        .collect()
    }
}
