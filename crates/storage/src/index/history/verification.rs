//! Verifies the history objects that an index lists, without a lock and without a change.

use std::sync::Arc;

use super::HistoryItem;
use crate::archive::Source;
use crate::checksum::decode_checked;
use crate::index::manifest::read_manifest_copies;
use crate::index::paged_file::{HISTORY_SUFFIX, TABLE_SUFFIX, format_file_name};
use crate::{ColdStore, Directory, OpenMode, Result, StorageError};

/// Requires an intact object in `store` for each history file that the index in `directory` lists and
/// does not have. It passes without a manifest, as in a copy of the archive alone.
pub fn verify_cold_history(directory: &Directory, store: &ColdStore) -> Result<()> {
    let Some(manifest) = read_manifest_copies(directory)?.0 else {
        return Ok(());
    };
    let mut items = manifest.history.items;
    while let Some(item) = items.pop() {
        let layout = item.descriptor.layout;
        if manifest.history.lost_ids.contains(&layout.id) {
            continue;
        }
        let name = format_file_name(layout.id, HISTORY_SUFFIX);
        let find_file = |name: &str| directory.find_file(name, OpenMode::Read);
        // In the order in which a history file moves.
        let file = match find_file(&format_file_name(layout.id, TABLE_SUFFIX))? {
            None => find_file(&name)?,
            file => file,
        };
        let source = match file {
            Some(_) if item.level == 0 => continue,
            Some(file) => Source::Local(Arc::new(file)),
            None => Source::Cold(store.clone(), name.clone()),
        };
        let mut catalog = Vec::new();
        let is_intact = layout.check_pages(&source, |payload| {
            if item.level > 0 {
                catalog.extend_from_slice(payload);
            }
        })?;
        if !is_intact {
            return Err(StorageError::ColdIndexObject { name });
        }
        if item.level > 0 {
            let listed: Option<Vec<HistoryItem>> = decode_checked(&catalog);
            items.extend(listed.ok_or(StorageError::ColdIndexObject { name })?);
        }
    }
    Ok(())
}
