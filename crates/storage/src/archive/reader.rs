//! Finds an intact copy of a slot among the local files and the cold store's objects.

use std::collections::VecDeque;
use std::path::Path;

use delmora_types::{Batch, ChainState, FinalizedBlock, Genesis, Hash, Slot};
use parking_lot::Mutex;

use super::catalog::{Catalog, CatalogFiles, decode_state};
use super::layout::{Layout, Tier, Version};
use super::segment::{Segment, Source};
use super::segment_hashes::SegmentHashes;
use super::version_1_chain::{SegmentCopies, Version1Chain};
use super::{ARCHIVE_DIRECTORY, SLOTS_PER_SEGMENT, StagedBatch};
use crate::data_directory::Identity;
use crate::error::WithPath;
use crate::permanent_log::verify_permanent_log;
use crate::{
    ColdStore, ColdStoreConfig, Directory, DiskFileSystem, OpenMode, Result, StorageError,
};

const MAX_CACHED_SEGMENT_COUNT: usize = 32;

/// Read-only access to the durable blocks of a data directory. It takes no lock and writes
/// nothing there, so it also works while the validator runs.
pub struct ArchiveReader {
    pub(crate) root: Directory,
    pub(super) directory: Directory,
    pub(crate) layout: Layout,
    pub(crate) cold_store: Option<ColdStore>,
    pub(super) version_1_chain: Option<Version1Chain>,
    pub(super) segment_hashes: SegmentHashes,
    /// Recently opened objects, newest first. `None` stands for one that is missing or of a fork.
    cold_segments: Mutex<VecDeque<(Version, u64, Option<Segment>)>>,
}

fn read_catalog(root: &Directory, layout: &Layout) -> Result<Catalog> {
    let directory = root.get_subdirectory(ARCHIVE_DIRECTORY);
    if Identity::load(root)?.version == 1 {
        return Ok(Catalog::from_version_1(&directory, layout)?.0);
    }
    let stored = CatalogFiles::new(directory.clone(), *layout).load_catalog()?;
    let catalog = stored.map(|(catalog, _)| catalog);
    catalog
        .ok_or_else(|| std::io::Error::other("no catalog file is readable"))
        .with_path(directory.get_path())
}

impl ArchiveReader {
    /// Opens the archive of `data_directory`. Blocks that were moved to a cold store are readable
    /// only with its `cold_store` configuration.
    pub fn open(data_directory: &Path, cold_store: Option<&ColdStoreConfig>) -> Result<Self> {
        let root = DiskFileSystem::get_directory(data_directory)?;
        let identity = Identity::load(&root)?;
        let cold_store = cold_store.map(|config| ColdStore::open(config, &identity));
        let layout = Layout {
            network_id: identity.network_id,
            slots_per_segment: SLOTS_PER_SEGMENT,
        };
        let catalog = read_catalog(&root, &layout)?;
        Self::new(root, layout, &catalog, cold_store.transpose()?)
    }

    pub(super) fn new(
        root: Directory,
        layout: Layout,
        catalog: &Catalog,
        cold_store: Option<ColdStore>,
    ) -> Result<Self> {
        let directory = root.get_subdirectory(ARCHIVE_DIRECTORY);
        let layout = Layout {
            slots_per_segment: catalog.slots_per_segment,
            ..layout
        };
        let version_1_chain =
            (catalog.version_1_link).map(|link| Version1Chain::load(&directory, &layout, link));
        Ok(Self {
            version_1_chain: version_1_chain.transpose()?,
            segment_hashes: SegmentHashes::new(&root, layout),
            root,
            directory,
            layout,
            cold_store,
            cold_segments: Mutex::default(),
        })
    }

    /// Returns the last archived slot, or 0.
    pub fn read_last_slot(&self) -> Result<Slot> {
        Ok(read_catalog(&self.root, &self.layout)?.last_slot)
    }

    /// Returns the network to which the data directory belongs.
    pub fn get_network_id(&self) -> Hash {
        self.layout.network_id
    }

    /// Returns the slot after the last one that was moved to a cold store and has not been copied back.
    pub fn read_first_local_slot(&self) -> Result<Slot> {
        let mut slot = read_catalog(&self.root, &self.layout)?.last_cold_slot;
        while slot > Slot(0) {
            let number = self.layout.get_segment_number(slot);
            if self
                .iter_copies(number, Tier::Local)
                .next()
                .transpose()?
                .is_none()
            {
                break;
            }
            slot = self.layout.get_first_slot(number).saturating_sub(1);
        }
        Ok(slot.next())
    }

    /// Returns the block of `slot`, which must be between 1 and [`Self::read_last_slot`].
    /// Checksums and hashes are verified, but no signature.
    pub fn read_block(&self, slot: Slot) -> Result<FinalizedBlock> {
        if slot == Slot(0) {
            return Err(StorageError::NotFound { slot });
        }
        let block = self.read_any_copy(slot, Tier::Cold, Segment::read_block)?;
        block.ok_or(StorageError::Corrupt { slot })
    }

    /// Requires that the files of the permanent log are intact, have no gap and belong to the archived
    /// chain. Returns `false` if there was none to check, as in a copy of the archive alone.
    pub fn verify_permanent_log(&self, genesis: &Genesis) -> Result<bool> {
        let Some((state, _)) = self.load_state(genesis)? else {
            return Ok(false);
        };
        let parameters = state.get_configuration().get_parameters();
        verify_permanent_log(&self.root, &state, &|slot| {
            Ok(self.read_block(slot)?.list_index_updates(parameters))
        })
    }

    /// Returns the catalog's chain state and last cold slot, or `None` without a catalog.
    pub(crate) fn load_state(&self, genesis: &Genesis) -> Result<Option<(ChainState, Slot)>> {
        let stored = CatalogFiles::new(self.directory.clone(), self.layout).load_catalog()?;
        let Some((catalog, bytes)) = stored else {
            return Ok(None);
        };
        let state = decode_state(genesis, &bytes).with_path(self.directory.get_path())?;
        Ok(Some((state, catalog.last_cold_slot)))
    }

    /// Returns `None` if the batch is damaged or missing.
    pub(crate) fn read_staged_batch(&self, staged: &StagedBatch) -> Result<Option<Batch>> {
        let StagedBatch {
            segment_number,
            extent,
        } = *staged;
        for version in self.iter_versions(segment_number) {
            let name = self.layout.format_name(version, segment_number);
            if let Some(file) = self.directory.find_file(&name, OpenMode::Read)?
                && let bytes = file.wait_for_read(extent.offset, extent.length as usize)?
                && let Some(content) = extent.select_bytes(extent.offset, &bytes)
            {
                return Ok(borsh::from_slice(&content).ok());
            }
        }
        Ok(None)
    }

    /// Returns the first result of `read_copy` among the copies of `slot` through `max_tier`.
    pub(super) fn read_any_copy<T>(
        &self,
        slot: Slot,
        max_tier: Tier,
        read_copy: fn(&Segment, Slot) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        for segment in self.iter_copies(self.layout.get_segment_number(slot), max_tier) {
            let segment = segment?;
            if segment.get_table().entries.contains_key(&slot)
                && self.is_in_chain(&segment)?
                && let Some(value) = read_copy(&segment, slot)?
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    /// Opens the copies of segment `number` one at a time. They may fail [`Self::is_in_chain`].
    pub(super) fn iter_copies(
        &self,
        number: u64,
        max_tier: Tier,
    ) -> impl Iterator<Item = Result<Segment>> {
        let local =
            (self.iter_versions(number)).map(move |version| self.open_local(version, number));
        let cold = (self
            .iter_versions(number)
            .filter(move |_| max_tier == Tier::Cold))
        .map(move |version| self.open_cold(version, number));
        local.chain(cold).filter_map(Result::transpose)
    }

    /// Returns whether `segment` is from this network. The table's checksum shows that for version 2.
    pub(super) fn is_in_chain(&self, segment: &Segment) -> Result<bool> {
        let last_entry = segment.get_table().entries.values().next_back();
        match (
            last_entry.and_then(|entry| entry.version_1_link),
            &self.version_1_chain,
        ) {
            (Some(link), Some(chain)) => chain.contains_link(self, link),
            (link, _) => Ok(link.is_none()),
        }
    }

    /// Returns the formats in which segment `number` can be stored, newest first.
    pub(super) fn iter_versions(&self, number: u64) -> impl Iterator<Item = Version> + use<> {
        let first_slot = self.layout.get_first_slot(number);
        let has_version_1 =
            (self.version_1_chain.iter()).any(|chain| first_slot <= chain.last_link.slot);
        [Version::Two]
            .into_iter()
            .chain(has_version_1.then_some(Version::One))
    }

    pub(super) fn open_local(&self, version: Version, number: u64) -> Result<Option<Segment>> {
        Segment::open_local(&self.directory, &self.layout, version, number)
    }

    fn open_cold(&self, version: Version, number: u64) -> Result<Option<Segment>> {
        let Some(store) = &self.cold_store else {
            return Ok(None);
        };
        if let Some(cached) = (self.cold_segments.lock().iter())
            .find(|cached| (cached.0, cached.1) == (version, number))
        {
            return Ok(cached.2.clone());
        }
        let source = Source::Cold(store.clone(), self.layout.format_name(version, number));
        let mut segment = Segment::open(source, &self.layout, version, number)?;
        if let Some(object) = segment.as_ref().filter(|_| version == Version::Two)
            && !self.segment_hashes.accepts_object(number, object)?
        {
            segment = None;
        }
        let mut cold_segments = self.cold_segments.lock();
        cold_segments.truncate(MAX_CACHED_SEGMENT_COUNT - 1);
        cold_segments.push_front((version, number, segment.clone()));
        Ok(segment)
    }

    /// Makes the next read of segment `number` fetch the tables of its objects again.
    pub(super) fn invalidate_cold_tables(&self, number: u64) {
        self.cold_segments
            .lock()
            .retain(|cached| cached.1 != number);
    }
}

impl SegmentCopies for ArchiveReader {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn iter_all_copies(&self, number: u64) -> impl Iterator<Item = Result<Segment>> {
        self.iter_copies(number, Tier::Cold)
    }

    fn read_parent_hash(&self, slot: Slot) -> Result<Option<Hash>> {
        let summary = self.read_any_copy(slot, Tier::Cold, Segment::read_summary)?;
        Ok(summary.map(|summary| summary.parent_chain_hash))
    }
}
