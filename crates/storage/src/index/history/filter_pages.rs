//! The filters of history tables, which are read and cached by the page.
//!
//! A filter page stands for 34 pages of entries. So a search never reads more of them than it would
//! read entry pages, whatever the cache holds, and the requests of one large file share their reads.

use super::filter_cache::build_page_key;
use crate::Result;
use crate::index::DiskIndex;
use crate::index::entry::KeyHash;
use crate::index::filter::FilterLayout;
use crate::index::paged_file::PagedFile;
use crate::index::table::{Probe, Table};

/// A hash and the index of its search.
pub(super) type SearchedHash = (KeyHash, usize);

impl DiskIndex {
    /// Returns the probes of each table for those of its sorted `hashes` that pass its filter.
    pub(super) fn plan_history_probes<'a>(
        &self,
        tables: &'a [Table],
        hashes: &[&[SearchedHash]],
    ) -> Result<Vec<Probe<'a>>> {
        let (mut probes, mut missed_pages, mut missed_groups) =
            (Vec::new(), Vec::new(), Vec::new());
        let get_layout = |table: &Table| {
            let descriptor = &table.descriptor;
            FilterLayout::new(descriptor.bounds.positions, descriptor.filter_page_count)
        };
        let mut add_probes = |table: &'a Table, group: &[SearchedHash], payload: Option<&[u8]>| {
            let filter = payload.map(|payload| (get_layout(table), payload));
            for &(hash, index) in group {
                if (filter.as_ref())
                    .is_none_or(|(layout, payload)| layout.may_contain(payload, hash))
                {
                    probes.push(table.create_probe(index, hash));
                }
            }
        };
        for (table, hashes) in tables.iter().zip(hashes) {
            if table.descriptor.filter_page_count == 0 {
                add_probes(table, hashes, None);
                continue;
            }
            let (layout, first_number) =
                (get_layout(table), table.descriptor.get_entry_page_count());
            let get_number = |(hash, _): &SearchedHash| first_number + layout.get_page_index(*hash);
            for group in hashes.chunk_by(|left, right| get_number(left) == get_number(right)) {
                let number = get_number(&group[0]);
                let key = build_page_key(&table.file, number);
                let payload = self.filter_pages.lock().payloads.get(&key).cloned();
                match payload {
                    Some(payload) => add_probes(table, group, Some(&payload)),
                    None => {
                        missed_pages.push((&*table.file, number));
                        missed_groups.push((table, group, key));
                    }
                }
            }
        }
        PagedFile::read_pages(&missed_pages, |index, payload| {
            let (table, group, key) = missed_groups[index];
            add_probes(table, group, Some(payload));
            self.filter_pages.lock().insert_page(key, payload);
        })?;
        (self.context.counters.history_read_count).add(missed_pages.len() as u64);
        Ok(probes)
    }
}
