//! Counters and sizes of the index.

use super::DiskIndex;

/// Totals since the index was opened, followed by its current sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexStatistics {
    /// Updates of appended slots.
    pub insertion_count: u64,
    /// Pages of live tables that lookups have read.
    pub read_count: u64,
    /// Those of `read_count` that the execution of a block has waited for.
    pub execution_read_count: u64,
    /// Pages of history tables that lookups have read.
    pub history_read_count: u64,
    /// Bytes written to tables and manifests.
    pub written_bytes: u64,
    /// Completed merges.
    pub merge_count: u64,
    /// Damaged pages that were computed from parity, and damaged rows of parity.
    pub repaired_page_count: u64,
    /// Tables that were missing, or damaged beyond their parity.
    pub lost_table_count: u64,
    /// Entries in live tables, including dead ones that no merge has dropped yet.
    pub entry_count: u64,
    /// Live tables. Each holds a file descriptor.
    pub table_count: u64,
    /// Size of the live tables.
    pub table_bytes: u64,
    /// Size of the filters in memory.
    pub filter_bytes: u64,
    /// Entries in history, local or cold.
    pub history_entry_count: u64,
    /// Slots in the longest gap that execution waits for.
    pub missing_slot_count: u64,
    /// Slots in the longest gap of history.
    pub missing_history_slot_count: u64,
}

impl DiskIndex {
    /// Returns the counters and sizes, without I/O.
    pub fn get_statistics(&self) -> IndexStatistics {
        let (counters, manifest, gaps) = (
            &self.context.counters,
            self.get_manifest(),
            self.list_gaps(),
        );
        let tables = manifest.tree.iter_tables();
        let count_missing_slots = |is_live: bool| {
            let selected = gaps.iter().filter(|gap| gap.2 == is_live);
            selected
                .map(|(_, slots, _)| slots.get_length() as u64)
                .max()
                .unwrap_or(0)
        };
        IndexStatistics {
            insertion_count: counters.insertion_count.get(),
            read_count: counters.read_count.get(),
            execution_read_count: counters.execution_read_count.get(),
            history_read_count: counters.history_read_count.get(),
            written_bytes: counters.written_bytes.get(),
            merge_count: counters.merge_count.get(),
            repaired_page_count: counters.repaired_page_count.get(),
            lost_table_count: counters.lost_table_count.get(),
            entry_count: tables
                .clone()
                .map(|table| table.descriptor.entry_count)
                .sum(),
            table_count: tables.clone().count() as u64,
            table_bytes: tables
                .clone()
                .map(|table| table.descriptor.layout.get_file_bytes())
                .sum(),
            filter_bytes: (tables.filter(|table| table.filter.is_some()))
                .map(|table| table.descriptor.get_filter_bytes())
                .sum(),
            history_entry_count: manifest
                .history
                .items
                .iter()
                .map(|item| item.descriptor.entry_count)
                .sum(),
            missing_slot_count: count_missing_slots(true),
            missing_history_slot_count: count_missing_slots(false),
        }
    }
}
