//! Opens the archive from its catalog, without listing the segments. Migrates a version 1 archive.

use delmora_types::{ChainLink, ChainState, Genesis, Slot};
use parking_lot::Mutex;

use super::catalog::decode_state;
use super::catalog::{Catalog, CatalogFiles};
use super::layout::Layout;
use super::writer::SegmentWriter;
use super::{ARCHIVE_DIRECTORY, Archive, ArchiveReader, Files, State};
use crate::data_directory::{Identity, LAYOUT_VERSION};
use crate::error::WithPath;
use crate::{ColdStore, Directory, Result};

impl Archive {
    /// Returns the archive in the data directory `root`, and the durable chain state.
    /// `slots_per_segment` applies to a new archive.
    pub fn open(
        root: &Directory,
        genesis: &Genesis,
        slots_per_segment: u64,
        cold_store: Option<ColdStore>,
    ) -> Result<(Self, ChainState)> {
        let (identity, directory) = (
            Identity::load(root)?,
            root.create_subdirectory(ARCHIVE_DIRECTORY)?,
        );
        let layout = Layout {
            network_id: identity.network_id,
            slots_per_segment,
        };
        let mut catalog_files = CatalogFiles::new(directory.clone(), layout);
        let (catalog, chain_state) = match catalog_files.load_catalog()? {
            // Until the identity has the new version, the earlier release may have added slots.
            Some((catalog, bytes)) if identity.version == LAYOUT_VERSION => {
                catalog_files.sync_loaded_catalog()?;
                (
                    catalog,
                    decode_state(genesis, &bytes).with_path(directory.get_path())?,
                )
            }
            _ => {
                let (catalog, chain_state) =
                    build_catalog(&directory, &layout, genesis, identity.version)?;
                catalog_files.keep_unreadable_files()?;
                catalog_files.save_catalog(&catalog, &chain_state.to_snapshot())?;
                (catalog, chain_state)
            }
        };
        if identity.version != LAYOUT_VERSION {
            Identity {
                version: LAYOUT_VERSION,
                ..identity
            }
            .save(root)?;
        }
        if let Some(store) = &cold_store {
            store.bind_data_directory(root, catalog.last_cold_slot > Slot(0));
        }
        let reader = ArchiveReader::new(root.clone(), layout, &catalog, cold_store)?;
        let archive = Self {
            files: Mutex::new(Files {
                segments: SegmentWriter::new(directory, reader.layout),
                catalog: catalog_files,
                chain_state: chain_state.to_snapshot(),
            }),
            staging: Default::default(),
            state: Mutex::new(State {
                stale_check_slot: catalog.last_cold_slot,
                catalog,
                ..State::default()
            }),
            reader,
        };
        archive.record_lost_cold_tier()?;
        Ok((archive, chain_state))
    }

    /// Without a cold store, the evicted segments that have no local file are missing.
    fn record_lost_cold_tier(&self) -> Result<()> {
        let (layout, last_cold_slot) = (
            &self.reader.layout,
            self.state.lock().catalog.last_cold_slot,
        );
        if self.reader.cold_store.is_some() || last_cold_slot == Slot(0) {
            return Ok(());
        }
        let local_sizes = self.measure_local_segments()?;
        let catalog = &mut self.state.lock().catalog;
        let previous_count = catalog.gaps.count_slots();
        for number in 0..=layout.get_segment_number(last_cold_slot) {
            if !local_sizes.contains_key(&number) {
                (catalog.gaps)
                    .insert_range(layout.get_first_slot(number), layout.get_last_slot(number));
            }
        }
        let slot_count = catalog.gaps.count_slots() - previous_count;
        if slot_count > 0 {
            catalog.is_changed = true;
            tracing::error!(
                slot_count,
                "[cold_store] is not set, but blocks were moved to a cold store; restoring them from peers"
            );
        }
        Ok(())
    }
}

/// Returns the first catalog of a data directory whose identity has `version`.
fn build_catalog(
    directory: &Directory,
    layout: &Layout,
    genesis: &Genesis,
    version: u32,
) -> Result<(Catalog, ChainState)> {
    if version == LAYOUT_VERSION {
        if directory
            .list_files()?
            .iter()
            .any(|name| name.ends_with(".segment"))
        {
            tracing::error!(directory = %directory.get_path().display(), "both catalog files are damaged or missing; syncing the state from peers");
        }
        return Ok((Catalog::new(layout), ChainState::from_genesis(genesis)));
    }
    let (catalog, mut links) = Catalog::from_version_1(directory, layout)?;
    links.insert(0, ChainLink::from_genesis(genesis));
    links.drain(
        ..links
            .len()
            .saturating_sub(genesis.get_parameters().window as usize),
    );
    tracing::info!(last_slot = %catalog.last_slot, "migrating the data directory from version 1");
    Ok((catalog, ChainState::from_version_1_links(genesis, links)))
}
