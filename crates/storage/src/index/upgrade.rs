//! Recognizes an index of an earlier release that may lack entries without a gap. It is discarded,
//! so that all of its slots become a gap.
//!
//! | Last written by | Possible loss | Unless release 0.4.0 has |
//! |---|---|---|
//! | 0.1.0 (version 1) | A stale page | Compared the migrated entries with the blocks |
//! | 0.2.0 (version 2) | History, in the repair of a table | Added the gaps of its recheck |
//! | 0.3.x (version 3) | History, in the adoption of a lost file | The same |

use borsh::BorshDeserialize;

use super::interval::Interval;
use super::table::Descriptor;
use super::trailer::Versioned;
use crate::Result;
use crate::checksum::decode_checked;
use crate::file_system::{Directory, OpenMode};

/// The prefix of the files of version 1.
pub(super) const VERSION_1_PREFIX: &str = "v1.";
/// Release 0.4.0 stored the last compared slot in it, or `u64::MAX`.
const PROGRESS_NAME: &str = "v2-migration.progress";

/// The content of the manifest's first trailer, which this release writes as `None`.
#[derive(BorshDeserialize)]
pub(super) struct Recheck {
    _retention: Interval,
    /// The manifest's gaps cover every entry that may be missing.
    has_gaps: bool,
}

/// Returns whether the history of `stored` may lack entries that none of its gaps covers.
pub(super) fn has_unchecked_history<B>(
    stored: &Versioned<B, Option<Recheck>>,
    has_lost_files: bool,
) -> bool {
    stored.version == 2
        || (stored.version == 3 && has_lost_files)
        || matches!(
            stored.trailer,
            Some(Some(Recheck {
                has_gaps: false,
                ..
            }))
        )
}

/// Returns whether `tables` hold migrated entries, through `last_version_1_slot`, that were not
/// compared with the blocks.
pub(super) fn has_uncompared_entries<'a>(
    directory: &Directory,
    mut tables: impl Iterator<Item = &'a Descriptor>,
    last_version_1_slot: u64,
) -> Result<bool> {
    // Only a migration and a prefill wrote tables from slot 0, and merges keep that bound.
    let is_migrated =
        tables.any(|table| table.bounds.slots.first == 0 && table.bounds.slots.last > 0);
    if !is_migrated || last_version_1_slot == 0 {
        return Ok(false);
    }
    let compared_slot: Option<u64> = match directory.find_file(PROGRESS_NAME, OpenMode::Read)? {
        Some(file) => decode_checked(&file.wait_for_content()?),
        None => None,
    };
    Ok(compared_slot < Some(u64::MAX))
}
