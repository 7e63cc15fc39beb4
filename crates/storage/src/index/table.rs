//! A table: sorted entries in pages whose number follows from an entry's position, so that a lookup
//! needs no index in memory. Entries that do not fit their home page overflow into the next.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Context;
use super::entry::{ENTRY_BYTES, Entry, KeyHash};
use super::filter::{FILTER_BYTES_PER_PAGE, Filter};
use super::histogram::Histogram;
use super::interval::{Buckets, Interval};
use super::paged_file::{Layout, PAYLOAD_BYTES, PagedFile, format_file_name};
use crate::{ColdStore, Result};

/// The entry count (1 byte) follows the entries.
pub(super) const MAX_PAGE_ENTRY_COUNT: usize = (PAYLOAD_BYTES - 1) / ENTRY_BYTES;
pub(super) const ENTRY_COUNT_OFFSET: usize = MAX_PAGE_ENTRY_COUNT * ENTRY_BYTES;
/// At this load, 3% of lookups need a second page.
const MEAN_PAGE_ENTRY_COUNT: u64 = 94;

/// What a set of entries has in common, apart from their retention.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Bounds {
    /// The entries are uniform over these.
    pub positions: Interval,
    /// The slots whose key lists have the entries.
    pub slots: Interval,
    /// No UUIDv7 has a later time, except those that [`super::buffer::EntryBuffer::future_ids`] covers.
    pub latest_id_time_ms: u64,
}

impl Bounds {
    pub fn get_hull(self, other: Self) -> Self {
        Self {
            positions: self.positions.get_hull(other.positions),
            slots: self.slots.get_hull(other.slots),
            latest_id_time_ms: self.latest_id_time_ms.max(other.latest_id_time_ms),
        }
    }
}

/// The manifest's record of a table. The filter's pages follow the entries' pages.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Descriptor {
    pub layout: Layout,
    pub bounds: Bounds,
    pub entry_count: u64,
    pub home_page_count: u64,
    pub filter_page_count: u64,
    pub retention: Histogram,
}

impl Descriptor {
    /// Sizes a table for at most about `entry_count` entries.
    pub fn plan_table(context: &Context, bounds: Bounds, entry_count: u64, is_live: bool) -> Self {
        // Every table's false positives cost alike, and a small table's are the cheapest to avoid.
        let bits_per_entry = match bounds.positions.scale_count(entry_count, Interval::FULL) {
            density if !is_live && density >= context.options.get_history_filter_density() => 0,
            _ if !is_live => 10,
            // Under a quarter of the filters of such tables would fit in memory.
            density if density / 3 > context.options.filter_memory_bytes => 0,
            density if density < context.options.table_entry_count / 24 => 18,
            density if density < context.options.table_entry_count / 3 => 14,
            _ => 10,
        };
        let home_page_count = entry_count.div_ceil(MEAN_PAGE_ENTRY_COUNT).max(1);
        let filter_page_count = (entry_count * bits_per_entry).div_ceil(8 * FILTER_BYTES_PER_PAGE);
        let id = context.directory.generate_salt();
        Self {
            layout: Layout::new(id, home_page_count + 1 + filter_page_count),
            bounds,
            entry_count,
            home_page_count,
            filter_page_count,
            retention: Histogram::default(),
        }
    }

    pub fn get_entry_page_count(&self) -> u64 {
        self.layout.page_count - self.filter_page_count
    }

    pub fn get_filter_bytes(&self) -> u64 {
        self.filter_page_count * FILTER_BYTES_PER_PAGE
    }

    pub fn get_home_pages(&self) -> Buckets {
        Buckets::new(self.bounds.positions, self.home_page_count)
    }
}

impl AsRef<Self> for Descriptor {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// An open table.
#[derive(Clone)]
pub(super) struct Table {
    pub descriptor: Arc<Descriptor>,
    pub file: Arc<PagedFile>,
    pub filter: Option<Arc<Filter>>,
}

impl AsRef<Descriptor> for Table {
    fn as_ref(&self) -> &Descriptor {
        &self.descriptor
    }
}

impl Table {
    pub fn open(
        context: &Arc<Context>,
        descriptor: Descriptor,
        cold_store: Option<&ColdStore>,
    ) -> Result<Self> {
        Ok(Self {
            file: Arc::new(PagedFile::open(context, descriptor.layout, cold_store)?),
            descriptor: Arc::new(descriptor),
            filter: None,
        })
    }

    pub fn read_filter(&self) -> Result<Filter> {
        let descriptor = &self.descriptor;
        let mut filter = Filter::new(descriptor.bounds.positions, descriptor.filter_page_count);
        let start = descriptor.get_entry_page_count();
        (self.file).scan_pages(start..descriptor.layout.page_count, |number, payload| {
            filter.decode_page(number - start, payload);
            Ok(())
        })?;
        Ok(filter)
    }

    /// Returns the first read of a search for `hash`, which must lie in the table's positions.
    pub fn create_probe(&self, key_index: usize, hash: KeyHash) -> Probe<'_> {
        let page_number = self
            .descriptor
            .get_home_pages()
            .get_index(hash.get_position()) as u64;
        Probe {
            table: self,
            page_number,
            key_index,
            hash,
        }
    }
}

pub(super) fn get_page_entries(payload: &[u8]) -> &[[u8; ENTRY_BYTES]] {
    &payload.as_chunks().0[..payload[ENTRY_COUNT_OFFSET].into()]
}

/// The next page read of a search for one key in one table.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    table: &'a Table,
    page_number: u64,
    pub key_index: usize,
    pub hash: KeyHash,
}

/// Calls `visit_entry` with each matching entry and its `key_index`. Adjacent probes of one page
/// share its read. Returns the number of reads.
pub(super) fn run_probes(
    probes: &[Probe<'_>],
    visit_entry: &mut impl FnMut(usize, Entry),
) -> Result<u64> {
    let (mut probes, mut read_count) = (probes.to_vec(), 0);
    while !probes.is_empty() {
        let groups = Vec::from_iter(probes.chunk_by(|left, right| {
            std::ptr::eq(left.table, right.table) && left.page_number == right.page_number
        }));
        let pages: Vec<_> = (groups.iter())
            .map(|group| (&*group[0].table.file, group[0].page_number))
            .collect();
        read_count += pages.len() as u64;
        let mut next_probes = Vec::new();
        PagedFile::read_pages(&pages, |index, payload| {
            for probe in groups[index] {
                next_probes.extend(probe.search_page(payload, visit_entry));
            }
        })?;
        probes = next_probes;
    }
    Ok(read_count)
}

impl Probe<'_> {
    /// Returns the id of its table's file, and the number of its page.
    pub fn get_page(&self) -> (u64, u64) {
        (self.table.descriptor.layout.id, self.page_number)
    }

    /// Returns the probe of the next page, if the key's entries can have overflowed into it.
    fn search_page(
        &self,
        payload: &[u8],
        visit_entry: &mut impl FnMut(usize, Entry),
    ) -> Option<Self> {
        let entries = get_page_entries(payload);
        let mut index =
            entries.partition_point(|entry| KeyHash::from_entry_bytes(entry) < self.hash);
        while entries.get(index).map(KeyHash::from_entry_bytes) == Some(self.hash) {
            visit_entry(self.key_index, Entry(entries[index]));
            index += 1;
        }
        let page_number = self.page_number + 1;
        let page_count = self.table.descriptor.get_entry_page_count();
        (index == MAX_PAGE_ENTRY_COUNT && page_number < page_count).then_some(Self {
            page_number,
            ..*self
        })
    }
}

/// Selects one of `tables` in proportion to its entries, and one of its pages.
pub(super) fn select_random_page<'a, T: AsRef<Descriptor>>(
    context: &Context,
    mut tables: impl Iterator<Item = &'a T> + Clone,
) -> Option<(&'a T, u64)> {
    let entry_count: u64 = tables.clone().map(|table| table.as_ref().entry_count).sum();
    let entry_index = context.directory.generate_salt().checked_rem(entry_count)?;
    let mut end_index = 0;
    let table = tables.find(|table| {
        end_index += table.as_ref().entry_count;
        entry_index < end_index
    })?;
    Some((table, entry_index % table.as_ref().layout.page_count))
}

pub(super) fn report_lost_table(context: &Context, descriptor: &Descriptor) {
    context.counters.lost_table_count.add(1);
    tracing::error!(
        file = format_file_name(descriptor.layout.id, ""),
        first_slot = descriptor.bounds.slots.first,
        last_slot = descriptor.bounds.slots.last,
        "a file of the transfer index is missing or damaged beyond its parity; restoring it from the key lists of its slots"
    );
}
