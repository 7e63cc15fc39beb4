//! The slot table, stored twice at the start of each archive segment.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{ChainLink, Slot};

use super::extent::Extent;
use super::layout::{Layout, Version};
use crate::checksum::{decode_checked, decode_seeded};

const VERSION_1_TABLE_BYTES: usize = 24_576;
const TABLE_HEADER_BYTES: usize = 32;
const ENTRY_BYTES: usize = 48;
/// The largest alignment of any file system, so that the format is the same on all.
const TABLE_ALIGNMENT: usize = 4096;

/// The two adjacent parts of one record.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct TableEntry {
    pub body: Extent,
    pub summary: Extent,
    /// Version 1 stores the link in the table, and not in the record.
    #[borsh(skip)]
    pub version_1_link: Option<ChainLink>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SlotTable {
    /// Random. It distinguishes this file from an earlier one of the same name.
    pub file_id: u64,
    /// Rises with each commit. Its parity is the index of the copy that the commit wrote first.
    pub generation: u64,
    pub entries: BTreeMap<Slot, TableEntry>,
}

/// The newest valid table of a segment.
pub(super) struct StoredTable {
    pub table: SlotTable,
    /// The index of a copy that is invalid or older.
    pub outdated_copy: Option<usize>,
}

/// Returns the space for one copy of a full table.
pub(super) fn get_table_bytes(layout: &Layout, version: Version) -> usize {
    match version {
        Version::One => VERSION_1_TABLE_BYTES,
        Version::Two => (TABLE_HEADER_BYTES + ENTRY_BYTES * layout.slots_per_segment as usize)
            .next_multiple_of(TABLE_ALIGNMENT),
    }
}

impl StoredTable {
    /// Decodes `bytes`, the start of the segment `name`.
    pub fn decode(layout: &Layout, version: Version, name: &str, bytes: &[u8]) -> Option<Self> {
        let decode_copy = |bytes| match version {
            Version::One => decode_version_1_table(bytes),
            Version::Two => decode_seeded::<SlotTable>(bytes, layout.compute_seed(name)),
        };
        let (first, second) = bytes.split_at(get_table_bytes(layout, version).min(bytes.len()));
        if first == second {
            return decode_copy(first).map(|table| Self {
                table,
                outdated_copy: None,
            });
        }
        let (table, outdated_copy) = match (decode_copy(first), decode_copy(second)) {
            (first, second) if first == second => (first, None),
            (Some(first), Some(second)) if first.generation < second.generation => {
                (Some(second), Some(0))
            }
            (None, second) => (second, Some(0)),
            (first, _) => (first, Some(1)),
        };
        Some(Self {
            table: table?,
            outdated_copy,
        })
    }
}

#[derive(BorshDeserialize)]
struct Version1Entry {
    offset: u64,
    block_bytes: u32,
    _certificate_bytes: u32,
    trailer_bytes: u32,
    block_checksum: u64,
    trailer_checksum: u64,
    _timestamp_ms: u64,
    link: ChainLink,
}

fn decode_version_1_table(bytes: &[u8]) -> Option<SlotTable> {
    let convert_entry = |entry: Version1Entry| {
        let body = Extent {
            offset: entry.offset,
            length: entry.block_bytes,
            checksum: entry.block_checksum,
        };
        let summary = Extent {
            offset: body.get_end_offset(),
            length: entry.trailer_bytes,
            checksum: entry.trailer_checksum,
        };
        (
            entry.link.slot,
            TableEntry {
                body,
                summary,
                version_1_link: Some(entry.link),
            },
        )
    };
    let entries: Vec<Version1Entry> = decode_checked(bytes)?;
    Some(SlotTable {
        entries: entries.into_iter().map(convert_entry).collect(),
        ..SlotTable::default()
    })
}
