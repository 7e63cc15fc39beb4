//! The archive's commit point: its last slot, the chain state after it, and the slots that it lacks.
//!
//! Two files hold the same content. They are overwritten one after the other, so a power loss or
//! the damage of one loses nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{ChainLink, ChainSnapshot, ChainState, Genesis, Slot};

use super::gaps::Gaps;
use super::layout::Layout;
use super::version_1_chain::read_version_1_ends;
use super::writable_directory::WritableDirectory;
use crate::checksum::{PREFIX_BYTES, decode_seeded, write_prefix};
use crate::{Directory, Result};

const FILE_NAMES: [&str; 2] = ["v2-0.catalog", "v2-1.catalog"];

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Catalog {
    /// Records of later slots do not count.
    pub last_slot: Slot,
    /// Later slots are local.
    pub last_cold_slot: Slot,
    pub slots_per_segment: u64,
    /// The last link that a version 1 segment holds.
    pub version_1_link: Option<ChainLink>,
    pub gaps: Gaps,
    /// The next slot of each scrub pass, by tier and depth, or 0 between passes.
    pub scrub_slots: [[Slot; 2]; 2],
    /// Whether `gaps` or `last_cold_slot` may differ from the files.
    #[borsh(skip)]
    pub is_changed: bool,
}

impl Catalog {
    pub fn new(layout: &Layout) -> Self {
        Self {
            slots_per_segment: layout.slots_per_segment,
            ..Self::default()
        }
    }

    /// Returns the catalog of a version 1 archive, and its last links.
    pub fn from_version_1(
        directory: &Directory,
        layout: &Layout,
    ) -> Result<(Self, Vec<ChainLink>)> {
        let (links, last_cold_slot) = read_version_1_ends(directory, layout)?;
        let catalog = Self {
            last_slot: links.last().map_or(Slot(0), |link| link.slot),
            last_cold_slot,
            version_1_link: links.last().copied(),
            ..Self::new(layout)
        };
        Ok((catalog, links))
    }
}

pub(super) struct CatalogFiles {
    directory: WritableDirectory,
    layout: Layout,
    generation: u64,
    /// The index of the file that can be overwritten: the other one is valid and at least as new.
    next_index: usize,
    /// The files in which the last load met a bad sector.
    unreadable_names: Vec<&'static str>,
    /// The size of the last saved file, which sizes the next buffer.
    saved_bytes: usize,
}

impl CatalogFiles {
    pub fn new(directory: Directory, layout: Layout) -> Self {
        Self {
            directory: WritableDirectory::new(directory),
            layout,
            generation: 0,
            next_index: 0,
            unreadable_names: Vec::new(),
            saved_bytes: 0,
        }
    }

    /// Returns the newest valid catalog, and the encoded chain state that was saved with it.
    pub fn load_catalog(&mut self) -> Result<Option<(Catalog, Vec<u8>)>> {
        let decode_copy = |name: &str, bytes: &[u8]| {
            decode_seeded::<(u64, Catalog, Vec<u8>)>(bytes, self.layout.compute_seed(name))
        };
        let (mut copies, unreadable_names) =
            (self.directory.get_directory()).read_copies(FILE_NAMES, decode_copy)?;
        self.unreadable_names = unreadable_names;
        let generations = copies
            .each_ref()
            .map(|copy| copy.as_ref().map(|copy| copy.0));
        self.next_index = usize::from(generations[1] < generations[0]);
        let newest = copies[1 - self.next_index].take();
        Ok(newest.map(|(generation, mut catalog, state)| {
            self.generation = generation;
            catalog.is_changed = generations[0] != generations[1];
            (catalog, state)
        }))
    }

    /// Moves the files with a bad sector away, before a catalog is saved that follows from neither.
    pub fn keep_unreadable_files(&mut self) -> Result<()> {
        (self.unreadable_names.drain(..))
            .try_for_each(|name| self.directory.get_directory().keep_unreadable_file(name))
    }

    /// Makes the loaded catalog durable. After a process crash it can be visible without that.
    pub fn sync_loaded_catalog(&mut self) -> Result<()> {
        self.directory
            .open_file(FILE_NAMES[1 - self.next_index])?
            .sync_data()
    }

    /// Durably stores `catalog` and `state` in both files. A state can take 100 MB, so it is encoded
    /// once, into the buffer that is written.
    pub fn save_catalog(&mut self, catalog: &Catalog, state: &ChainSnapshot) -> Result<()> {
        self.generation += 1;
        let mut bytes = Vec::with_capacity(self.saved_bytes + self.saved_bytes / 16);
        bytes.resize(PREFIX_BYTES, 0);
        // The state is stored as a `Vec<u8>`, whose length precedes it.
        let head = (self.generation, catalog, 0u32);
        head.serialize(&mut bytes).expect("a catalog is encodable");
        let start = bytes.len();
        (state.serialize(&mut bytes)).expect("sequence lengths fit in u32");
        let length = ((bytes.len() - start) as u32).to_le_bytes();
        bytes[start - length.len()..start].copy_from_slice(&length);
        self.saved_bytes = bytes.len();
        for _ in FILE_NAMES {
            let name = FILE_NAMES[self.next_index];
            let file = self.directory.open_file(name)?;
            write_prefix(&mut bytes, self.layout.compute_seed(name));
            file.write_at(0, &bytes)?;
            file.sync_data()?;
            self.next_index = 1 - self.next_index;
        }
        Ok(())
    }
}

/// Decodes the chain state that is saved with a catalog.
pub(super) fn decode_state(genesis: &Genesis, bytes: &[u8]) -> std::io::Result<ChainState> {
    ChainState::from_snapshot(genesis, borsh::from_slice(bytes)?).map_err(std::io::Error::other)
}
