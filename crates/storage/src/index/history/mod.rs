//! History: the entries that have left the window, in immutable tables.
//!
//! The manifest lists the newest tables. Older ones are listed by catalogs, which are files like the
//! tables and are in turn listed by catalogs, so the manifest does not grow with the chain's age.

mod adoption_check;
mod cold;
mod filter_cache;
mod filter_pages;
mod search;
mod summary;
mod verification;

pub use delmora_types::{HistoryAnswer, HistoryQuery};
pub(super) use filter_cache::FilterPageCache;
pub(super) use summary::UploadState;
pub use verification::verify_cold_history;

use super::DiskIndex;
use super::gap::Gap;
use super::history_list::{History, HistoryItem};
use super::interval::Interval;
use super::maintenance::Maintenance;
use super::page_writer::PageWriter;
use super::paged_file::{Layout, PAYLOAD_BYTES, PagedFile};
use super::table::{Descriptor, Table, report_lost_table};
use crate::checksum::{decode_checked, encode_checked};
use crate::{Result, StorageError};

/// A catalog lists this many times `merge_factor` items.
const CATALOG_SIZE_FACTOR: u64 = 8;

/// Returns the items that `catalogs` list.
fn read_catalogs(catalogs: &[Table]) -> Result<Vec<HistoryItem>> {
    let (mut pages, mut catalog_indexes) = (Vec::new(), Vec::new());
    for (index, catalog) in catalogs.iter().enumerate() {
        let numbers = 0..catalog.descriptor.layout.page_count;
        pages.extend(numbers.map(|number| (&*catalog.file, number)));
        catalog_indexes.resize(pages.len(), index);
    }
    let mut encodings = vec![Vec::new(); catalogs.len()];
    PagedFile::read_pages(&pages, |index, payload| {
        encodings[catalog_indexes[index]].extend_from_slice(payload)
    })?;
    let mut items = Vec::new();
    for bytes in encodings {
        items.append(&mut decode_checked(&bytes).ok_or(StorageError::IndexUnavailable)?);
    }
    Ok(items)
}

impl DiskIndex {
    /// Moves the manifest's items of one level to a catalog, if there are enough.
    pub(super) fn write_catalog(&self, maintenance: &mut Maintenance<'_>) -> Result<()> {
        let (context, manifest) = (&self.context, self.get_manifest());
        let mut items: Vec<_> = manifest.history.items.iter().collect();
        items.sort_by_key(|item| item.level);
        let mut levels = items.chunk_by(|left, right| left.level == right.level);
        let Some(items) = levels
            .find(|items| items.len() as u64 >= CATALOG_SIZE_FACTOR * context.options.merge_factor)
        else {
            return Ok(());
        };
        let bytes = encode_checked(&items);
        let payloads = bytes.chunks(PAYLOAD_BYTES);
        let layout = Layout::new(context.directory.generate_salt(), payloads.len() as u64);
        let mut writer = PageWriter::create(context, layout.id, layout)?;
        payloads
            .into_iter()
            .try_for_each(|payload| writer.append_page(payload))?;
        let (layout, unlisted) = writer.finish_file()?;

        let mut descriptor = Descriptor {
            layout,
            ..items[0].descriptor.clone()
        };
        descriptor.bounds.positions = Interval::FULL;
        for item in &items[1..] {
            descriptor.bounds = descriptor.bounds.get_hull(item.descriptor.bounds);
            descriptor.entry_count += item.descriptor.entry_count;
            descriptor
                .retention
                .add_histogram(&item.descriptor.retention);
        }
        unlisted.keep_file();
        maintenance.state.files.retire_file(&descriptor);
        let level = items[0].level;
        maintenance.change_manifest(|manifest| {
            manifest.history.items.retain(|item| item.level != level);
            (manifest.history.items).push(HistoryItem {
                level: level + 1,
                hash_key: context.hash_key,
                descriptor,
            });
        });
        maintenance.save_manifest()
    }

    /// Opens `items` for `read`. If files are lost, replaces them by gaps and returns `None`.
    fn read_history_items<T>(
        &self,
        items: &[&HistoryItem],
        read: impl FnOnce(&[Table]) -> Result<T>,
    ) -> Result<Option<T>> {
        let (context, cold_store) = (&self.context, self.context.cold_store.as_ref());
        let tables = (items.iter())
            .map(|item| Table::open(context, item.descriptor.clone(), cold_store))
            .collect::<Result<Vec<_>>>()?;
        let result = read(&tables);
        let mut has_lost_file = false;
        for (&item, table) in items.iter().zip(&tables) {
            if table.file.is_lost() {
                self.discard_history_item(item);
                has_lost_file = true;
            } else if table.file.is_damaged_object() {
                self.state.lock().damaged_object = Some(item.clone());
            }
        }
        (!has_lost_file).then_some(result).transpose()
    }

    fn discard_history_item(&self, item: &HistoryItem) {
        let mut gap = Gap::from_descriptor(&item.descriptor);
        if item.hash_key != self.context.hash_key {
            gap.positions = Interval::FULL;
        }
        self.lock_maintenance().change_manifest(|manifest| {
            if manifest
                .history
                .lost_ids
                .contains(&item.descriptor.layout.id)
            {
                return;
            }
            report_lost_table(&self.context, &item.descriptor);
            manifest.history.lost_ids.push(item.descriptor.layout.id);
            // A distribution needs whole shards. Those of an index from a backup can be wider.
            for position in [gap.positions.first, gap.positions.last] {
                let shard = &manifest.tree.shards[manifest.tree.find_shard_index(position)];
                gap.positions = gap.positions.get_hull(shard.positions);
            }
            manifest.add_gaps([gap]);
        });
    }
}
