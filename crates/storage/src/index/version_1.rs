//! Migrates the index of version 1: pages in SQLite rows and in one appended file.

use std::os::unix::fs::FileExt;

use delmora_types::{ChainLink, IndexEntry, IndexUpdate, MemberId, Slot, TransferKey};
use rusqlite::{Connection, ErrorCode, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::buffer::EntryBuffer;
use super::entry::get_array;
use super::interval::Interval;
use super::options::LOAD_SIZE_FACTOR;
use super::{DiskIndex, IndexTip};
use crate::checksum::decode_checked;
use crate::error::WithPath;
use crate::file_system::{Directory, OpenMode};
use crate::{Result, StorageError};

const DATABASE_NAME: &str = "v1.sqlite";
const PAGE_FILE_NAME: &str = "v1.pages";
/// The checksum (8), the first and last id of the range (16 each) and the entry count (1).
const HEADER_BYTES: usize = 41;
/// The id (16), the slot (8) and the fingerprint (16).
const ENTRY_BYTES: usize = 40;
const MAX_PAGE_BYTES: u64 = (HEADER_BYTES + 100 * ENTRY_BYTES) as u64;
const SELECT_MERGED_PAGES: &str = "SELECT content FROM ranges JOIN pages ON pages.rowid = page WHERE partition = ?1 ORDER BY first_id";
const SELECT_APPENDED_PAGES: &str =
    "SELECT file_offset, checksum FROM appended_ranges WHERE partition = ?1 ORDER BY first_id";

/// Errors of the environment can be retried. Any other means that the database is damaged.
impl From<rusqlite::Error> for StorageError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(
                ErrorCode::DiskFull
                | ErrorCode::SystemIoFailure
                | ErrorCode::CannotOpen
                | ErrorCode::PermissionDenied
                | ErrorCode::OutOfMemory
                | ErrorCode::DatabaseBusy
                | ErrorCode::DatabaseLocked
                | ErrorCode::FileLockingProtocolFailed,
            ) => Self::Index(error),
            _ => Self::IndexUnavailable,
        }
    }
}

/// One member's ids of one UUID version.
#[derive(borsh::BorshDeserialize)]
struct Partition {
    number: i64,
    highest_appended_id: Option<u128>,
    highest_merged_id: Option<u128>,
}

#[derive(borsh::BorshDeserialize)]
struct FlushedState {
    /// The pages hold every transfer through this link, and some later ones.
    complete_link: ChainLink,
    _last_link: ChainLink,
    file_bytes: u64,
    partitions: Vec<Partition>,
}

/// Decodes one of a partition's two sets of pages, whose ranges must be consecutive from id 0.
struct PageDecoder {
    partition: i64,
    next_id: u128,
    highest_id: Option<u128>,
}

impl PageDecoder {
    fn decode_page(&mut self, bytes: &[u8]) -> Option<Vec<IndexUpdate>> {
        let bytes =
            bytes.get(..HEADER_BYTES + usize::from(*bytes.get(HEADER_BYTES - 1)?) * ENTRY_BYTES)?;
        let checksum = xxh3_64_with_seed(&bytes[8..], self.partition as u64);
        if bytes[..8] != checksum.to_be_bytes() || bytes[8..24] != self.next_id.to_be_bytes() {
            return None;
        }
        self.next_id = u128::from_be_bytes(get_array(bytes, 24)).wrapping_add(1);
        let decode_entry = |bytes: &[u8]| {
            self.highest_id = Some(u128::from_be_bytes(get_array(bytes, 0)));
            IndexUpdate {
                key: TransferKey {
                    debtor_member: MemberId((self.partition >> 4) as u32),
                    id: get_array(bytes, 0),
                },
                entry: IndexEntry {
                    slot: Slot(u64::from_be_bytes(get_array(bytes, 16))),
                    fingerprint: get_array(bytes, 24),
                    retain_until_ms: IndexEntry::PERMANENT,
                },
            }
        };
        Some(
            bytes[HEADER_BYTES..]
                .chunks(ENTRY_BYTES)
                .map(decode_entry)
                .collect(),
        )
    }
}

/// Passes every entry through the returned link to `visit_updates`, with that link. Fails with
/// `IndexUnavailable` if a file is damaged.
fn read_entries(
    directory: &Directory,
    mut visit_updates: impl FnMut(ChainLink, &[IndexUpdate]) -> Result<()>,
) -> Result<Option<ChainLink>> {
    const DAMAGED: StorageError = StorageError::IndexUnavailable;
    let database = Connection::open(directory.get_file_path(DATABASE_NAME))?;
    let content = database.query_row("SELECT content FROM state", [], |row| {
        row.get::<_, Vec<u8>>(0)
    });
    let Some(content) = content.optional()? else {
        return Ok(None);
    };
    let state: FlushedState = decode_checked(&content).ok_or(DAMAGED)?;
    let path = directory.get_file_path(PAGE_FILE_NAME);
    // Like SQLite, this bypasses `Directory`: a simulated disk never holds version 1.
    let page_file = (std::fs::File::options()
        .read(true)
        .append(true)
        .create(true)
        .open(&path))
    .with_path(&path)?;
    for partition in &state.partitions {
        for (query, highest_id) in [
            (SELECT_MERGED_PAGES, partition.highest_merged_id),
            (SELECT_APPENDED_PAGES, partition.highest_appended_id),
        ] {
            let mut decoder = PageDecoder {
                partition: partition.number,
                next_id: 0,
                highest_id: None,
            };
            let mut statement = database.prepare_cached(query)?;
            let mut rows = statement.query([partition.number])?;
            while let Some(row) = rows.next()? {
                let page = if query == SELECT_MERGED_PAGES {
                    row.get(0)?
                } else {
                    let offset = row.get::<_, i64>(0)?.cast_unsigned();
                    let mut page = vec![
                        0;
                        state.file_bytes.saturating_sub(offset).min(MAX_PAGE_BYTES)
                            as usize
                    ];
                    if page_file.read_exact_at(&mut page, offset).is_err()
                        || !page.starts_with(&row.get::<_, [u8; 8]>(1)?)
                    {
                        return Err(DAMAGED);
                    }
                    page
                };
                let mut updates = decoder.decode_page(&page).ok_or(DAMAGED)?;
                updates.retain(|update| update.entry.slot <= state.complete_link.slot);
                visit_updates(state.complete_link, &updates)?;
            }
            if decoder.highest_id != highest_id {
                return Err(DAMAGED);
            }
        }
    }
    Ok(Some(state.complete_link))
}

/// Returns whether [`DiskIndex::open`] would migrate `directory`.
pub(crate) fn has_version_1_database(directory: &Directory) -> Result<bool> {
    Ok(directory
        .find_file(DATABASE_NAME, OpenMode::Read)?
        .is_some())
}

/// Returns once each part of the file `name` has been read, or has a bad sector.
fn wait_until_readable(directory: &Directory, name: &str) -> Result<()> {
    const PART_BYTES: usize = 4 << 20;
    // SQLite removes its temporary files when the connection closes.
    let Some(file) = directory.find_file(name, OpenMode::Read)? else {
        return Ok(());
    };
    ((0..file.read_length()?).step_by(PART_BYTES))
        .try_for_each(|offset| file.wait_for_read(offset, PART_BYTES).map(drop))
}

impl DiskIndex {
    /// Copies the entries of version 1, if its files exist, and then removes them. The manifest
    /// stays at slot 0 until the copy is complete, so an interrupted migration starts again.
    pub(super) fn migrate_version_1(&self) -> Result<()> {
        let directory = &self.context.directory;
        let mut names = directory.list_files()?;
        names.retain(|name| name.starts_with("v1."));
        if names.is_empty() {
            return Ok(());
        }
        if self.get_flushed_slot() == Slot(0) {
            tracing::info!("migrating the transfer index of version 1");
            self.remove_copied_tables()?;
            let mut result = self.copy_version_1_entries();
            if let Err(StorageError::IndexUnavailable) = result {
                // SQLite reports a failed read as damage, so that counts only if it outlasts an outage.
                (names.iter()).try_for_each(|name| wait_until_readable(directory, name))?;
                self.remove_copied_tables()?;
                result = self.copy_version_1_entries();
            }
            match result {
                Err(StorageError::IndexUnavailable) => {
                    tracing::error!(
                        "the transfer index of version 1 is damaged; restoring it from the blocks"
                    );
                    self.remove_copied_tables()?;
                }
                result => result?,
            }
        }
        self.lock_maintenance().save_manifest()?;
        names
            .iter()
            .try_for_each(|name| directory.remove_file(name))
    }

    fn remove_copied_tables(&self) -> Result<()> {
        self.discard_slots(self.get_tip());
        self.lock_maintenance().save_manifest()
    }

    fn copy_version_1_entries(&self) -> Result<()> {
        let (context, mut maintenance) = (&self.context, self.lock_maintenance());
        // Entries of version 1 never expire, so the start of the next slot does not matter.
        let build_tip = |link| IndexTip {
            link,
            ..self.get_tip()
        };
        let lost_table_count = context.counters.lost_table_count.get();
        let mut write_buffer = |buffer: EntryBuffer| {
            let table = buffer.write_table(context)?;
            maintenance.change_manifest(|manifest| manifest.add_table(&buffer, table));
            while maintenance.advance_merges()? {}
            Ok(())
        };
        let mut pending = None;
        let link = read_entries(&context.directory, |link, updates| {
            let slots = Interval {
                first: 0,
                last: link.slot.0,
            };
            let buffer = pending.get_or_insert_with(|| EntryBuffer::new(Interval::FULL, slots));
            buffer.add_updates(context, &build_tip(link), updates, Interval::FULL);
            let is_full =
                buffer.entries.len() as u64 >= LOAD_SIZE_FACTOR * context.options.flush_entry_count;
            pending
                .take_if(|_| is_full)
                .map_or(Ok(()), &mut write_buffer)
        })?;
        pending.map_or(Ok(()), write_buffer)?;
        // At slot 0, a lost table leaves no gap.
        if context.counters.lost_table_count.get() > lost_table_count {
            return Err(StorageError::IndexUnavailable);
        }
        if let Some(link) = link {
            maintenance.change_manifest(|manifest| manifest.tip = build_tip(link));
        }
        Ok(())
    }
}
