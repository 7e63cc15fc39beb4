//! Moves archive segments beyond the local budget to the cold store (R8).

use delmora_types::Slot;
use parking_lot::Mutex;

use crate::archive::{ArchiveReader, ArchiveWriter, get_segment_number};
use crate::cold_store::ColdStore;
use crate::error::WithPath;
use crate::{Result, StorageError};

/// A start reads the chain links of the last window, which these segments cover.
const PINNED_SEGMENT_COUNT: usize = 2;

/// Verifies, uploads, reads back and removes the oldest segments until the rest fit the budget.
/// A segment with a corrupt record stays until it is repaired; its slot is the returned error.
/// The slots from `flushed_slot` on also stay, because a start replays them into the index.
pub(super) fn evict_segments(
    archive: &ArchiveReader,
    store: &ColdStore,
    writer: &Mutex<ArchiveWriter>,
    flushed_slot: Slot,
) -> Result<()> {
    store.check_access()?;
    let mut sizes = Vec::new();
    for number in archive.list_segments()? {
        let path = archive.get_segment_path(number);
        sizes.push((number, path.metadata().with_path(&path)?.len()));
    }
    let mut local_bytes: u64 = sizes.iter().map(|(_, segment_bytes)| segment_bytes).sum();
    sizes.truncate(sizes.len().saturating_sub(PINNED_SEGMENT_COUNT));
    sizes.retain(|(number, _)| *number < get_segment_number(flushed_slot.max(Slot(1))));
    let mut result = Ok(());
    for (number, segment_bytes) in sizes {
        if local_bytes <= store.get_local_budget_bytes() {
            break;
        }
        // An incomplete file holds repairs of a cold segment, which it must not replace.
        let Some(segment) = archive
            .open_segment(number)?
            .filter(|segment| segment.table.is_complete())
        else {
            continue;
        };
        match segment.verify_records() {
            Err(error @ StorageError::Corrupt { .. }) => {
                result = result.and(Err(error));
                continue;
            }
            other => other?,
        }
        let name = crate::archive::format_segment_name(number);
        let directory = crate::DiskFileSystem::get_directory(&segment.path.with_file_name(""))?;
        store.upload_file(&name, &directory.open_file(&name, crate::OpenMode::Read)?)?;
        writer.lock().remove_segment(number, &segment)?;
        tracing::info!(path = %segment.path.display(), segment_bytes, "moved an archive segment to the cold store");
        local_bytes -= segment_bytes;
    }
    result
}
