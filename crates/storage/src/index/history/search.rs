//! Answers whether an id was applied, also after its entry has left the window.

use delmora_types::{HistoryAnswer, HistoryQuery, IndexEntry, Slot};

use super::filter_pages::SearchedHash;
use super::{HistoryItem, read_catalogs};
use crate::Result;
use crate::index::entry::{Entry, HashKey, KeyHash};
use crate::index::interval::Interval;
use crate::index::manifest::Manifest;
use crate::index::table::run_probes;
use crate::index::{DiskIndex, IndexTip};

/// The tables or catalogs whose pages are read together. Each can take a file descriptor.
const MAX_OPEN_ITEM_COUNT: usize = 64;

/// An item, and the sorted hashes of the searches that it can answer.
type ItemSearch<'a> = (&'a HistoryItem, Vec<SearchedHash>);

struct Search {
    query: HistoryQuery,
    /// The `retain_until_ms` of the history entries to read, if any.
    retention: Option<Interval>,
    entries: Vec<IndexEntry>,
    has_met_lost_file: bool,
}

impl Search {
    /// Sorts the expiring entries by their slot, and keeps the latest permanent one after them.
    fn sort_entries(&mut self) {
        let is_permanent = |entry: &IndexEntry| entry.retain_until_ms == IndexEntry::PERMANENT;
        (self.entries)
            .sort_unstable_by_key(|entry| (is_permanent(entry), entry.slot, entry.retain_until_ms));
        let expiring_count = self.entries.partition_point(|entry| !is_permanent(entry));
        (self.entries)
            .drain(expiring_count..expiring_count.max(self.entries.len().saturating_sub(1)));
    }

    /// Returns which of the sorted entries to report, and the `retain_until_ms` that a better one could have.
    fn select_entry(&self, window_ms: u64) -> (Option<IndexEntry>, Option<Interval>) {
        let mut entries = self.entries.iter().copied();
        let Some(deadline_ms) = self.query.deadline_ms else {
            let entry = entries.next_back();
            return (entry, entry.is_none().then_some(Interval::FULL));
        };
        // A transfer is first retained for one to two windows after its block's timestamp.
        let latest_ms = deadline_ms.saturating_add(2 * window_ms);
        match entries
            .clone()
            .find(|entry| entry.retain_until_ms >= deadline_ms)
        {
            // The id stays used, whichever earlier use a gap of history may hide.
            Some(first) if first.retain_until_ms == IndexEntry::PERMANENT => (Some(first), None),
            Some(first) => (
                entries.rfind(|entry| entry.slot == first.slot),
                Interval::new(
                    deadline_ms,
                    latest_ms.min(first.retain_until_ms.saturating_sub(window_ms + 1)),
                ),
            ),
            None => (
                entries
                    .rfind(|entry| entry.retain_until_ms >= deadline_ms.saturating_sub(window_ms)),
                Interval::new(deadline_ms, latest_ms),
            ),
        }
    }

    fn build_answer(&self, manifest: &Manifest, hash: KeyHash, window_ms: u64) -> HistoryAnswer {
        let (entry, required) = self.select_entry(window_ms);
        let is_incomplete = required.is_some_and(|required| {
            let unsearched = self
                .retention
                .and_then(|searched| required.split_at(searched.first)[0]);
            self.has_met_lost_file
                || unsearched.is_some_and(|unsearched| manifest.history.overlaps(unsearched))
                || (manifest.gaps.iter()).any(|gap| {
                    gap.positions.contains(hash.get_position()) && gap.retention.overlaps(required)
                })
        });
        let permanent =
            (self.entries.last()).filter(|last| last.retain_until_ms == IndexEntry::PERMANENT);
        match entry {
            _ if is_incomplete => permanent.map_or(HistoryAnswer::Indeterminate, |entry| {
                HistoryAnswer::Applied(*entry)
            }),
            Some(entry) => HistoryAnswer::Applied(entry),
            None => HistoryAnswer::Absent,
        }
    }
}

/// The searches of one call, which share their reads.
struct SearchBatch<'a> {
    index: &'a DiskIndex,
    lost_ids: &'a [u64],
    searches: &'a mut [Search],
    /// For each key that an item has had, the hashes of the searches that read history.
    sorted_hashes: Vec<(HashKey, Vec<SearchedHash>)>,
}

impl SearchBatch<'_> {
    fn search_items(&mut self, items: &[HistoryItem]) -> Result<()> {
        for is_catalog in [false, true] {
            let mut group = Vec::new();
            for item in items.iter().filter(|item| (item.level > 0) == is_catalog) {
                let hashes = self.select_hashes(item);
                if !hashes.is_empty() && !self.lost_ids.contains(&item.descriptor.layout.id) {
                    group.push((item, hashes));
                }
                if group.len() == MAX_OPEN_ITEM_COUNT {
                    self.search_group(&std::mem::take(&mut group))?;
                }
            }
            self.search_group(&group)?;
        }
        Ok(())
    }

    /// Returns the sorted hashes of the searches whose position and retention `item` covers.
    fn select_hashes(&mut self, item: &HistoryItem) -> Vec<SearchedHash> {
        let (searches, sorted_hashes) = (&*self.searches, &mut self.sorted_hashes);
        let key_index = (sorted_hashes.iter()).position(|(key, _)| *key == item.hash_key);
        let key_index = key_index.unwrap_or_else(|| {
            let mut hashes: Vec<_> = (searches.iter().zip(0..))
                .filter(|(search, _)| search.retention.is_some())
                .map(|(search, index)| (item.hash_key.compute_hash(&search.query.key), index))
                .collect();
            hashes.sort_unstable();
            sorted_hashes.push((item.hash_key, hashes));
            sorted_hashes.len() - 1
        });
        let (hashes, descriptor) = (&sorted_hashes[key_index].1, &item.descriptor);
        let positions = descriptor.bounds.positions;
        let start = hashes.partition_point(|(hash, _)| hash.get_position() < positions.first);
        (hashes[start..].iter().copied())
            .take_while(|(hash, _)| hash.get_position() <= positions.last)
            .filter(|(_, index)| {
                (searches[*index].retention)
                    .is_some_and(|times| descriptor.retention.overlaps(times))
            })
            .collect()
    }

    /// The items of `group` are all tables or all catalogs.
    fn search_group(&mut self, group: &[ItemSearch<'_>]) -> Result<()> {
        let (items, hashes): (Vec<_>, Vec<_>) = (group.iter())
            .map(|(item, hashes)| (*item, &hashes[..]))
            .unzip();
        let Some(first) = items.first() else {
            return Ok(());
        };
        let listed_items = self.index.read_history_items(&items, |tables| {
            if first.level > 0 {
                return read_catalogs(tables);
            }
            let probes = self.index.plan_history_probes(tables, &hashes)?;
            let read_count = run_probes(&probes, &mut |index, entry| {
                self.searches[index].entries.push(entry.to_index_entry())
            })?;
            (self.index.context.counters.history_read_count).add(read_count);
            Ok(Vec::new())
        })?;
        match (listed_items, group) {
            (Some(items), _) => self.search_items(&items),
            (None, [(_, hashes)]) => {
                (hashes.iter())
                    .for_each(|(_, index)| self.searches[*index].has_met_lost_file = true);
                Ok(())
            }
            // A lost file ends the reads of all. An entry that is found twice is harmless.
            (None, _) => group.chunks(1).try_for_each(|item| self.search_group(item)),
        }
    }
}

/// Returns the `retain_until_ms` of the history entries that can answer `query`.
fn get_searched_retention(query: &HistoryQuery, tip: &IndexTip) -> Interval {
    Interval {
        first: (query.deadline_ms.unwrap_or(tip.next_start_ms)).saturating_sub(tip.window_ms),
        last: (query.deadline_ms).map_or(u64::MAX, |deadline_ms| {
            deadline_ms.saturating_add(2 * tip.window_ms)
        }),
    }
}

impl DiskIndex {
    /// Returns whether [`Self::look_up_history`] would now read only live tables. It does no I/O.
    pub fn can_answer_from_live_tables(&self, queries: &[HistoryQuery]) -> bool {
        let (manifest, tip) = (self.get_manifest(), self.get_tip());
        (queries
            .iter()
            .map(|query| get_searched_retention(query, &tip)))
        .reduce(Interval::get_hull)
        .is_none_or(|retention| !manifest.history.overlaps(retention))
    }

    /// Answers each query from the live entries and from history, as of `last_slot`, which is at
    /// most the tip. It can wait for the cold store.
    pub fn look_up_history(
        &self,
        queries: &[HistoryQuery],
        last_slot: Slot,
    ) -> Result<Vec<HistoryAnswer>> {
        let keys: Vec<_> = queries.iter().map(|query| query.key).collect();
        let hashes = self.hash_keys(&keys);
        let state = self.lock_complete_state()?;
        let (manifest, tip) = (state.manifest.clone(), state.active.tip);
        let window_ms = tip.window_ms;
        let start_search = |&(index, hash): &(usize, KeyHash)| Search {
            query: queries[index],
            retention: None,
            entries: state
                .find_recent_entries(hash)
                .map(Entry::to_index_entry)
                .collect(),
            has_met_lost_file: false,
        };
        let mut searches: Vec<_> = hashes.iter().map(start_search).collect();
        drop(state);

        let probes = manifest.plan_probes(&keys, &mut hashes.clone());
        let read_count = run_probes(&probes, &mut |index, entry| {
            searches[index].entries.push(entry.to_index_entry())
        })?;
        self.context.counters.read_count.add(read_count);
        // A slow cold store must not keep merged tables and their filters alive.
        let manifest = Manifest {
            tree: Default::default(),
            ..std::sync::Arc::unwrap_or_clone(manifest)
        };
        for search in &mut searches {
            search.entries.retain(|entry| entry.slot <= last_slot);
            search.retention = match search.query.deadline_ms {
                None if search
                    .entries
                    .iter()
                    .any(|entry| entry.retain_until_ms >= tip.next_start_ms) =>
                {
                    None
                }
                _ => Some(get_searched_retention(&search.query, &tip)),
            };
        }
        let mut batch = SearchBatch {
            index: self,
            lost_ids: &manifest.history.lost_ids,
            searches: &mut searches,
            sorted_hashes: Vec::new(),
        };
        batch.search_items(&manifest.history.items)?;
        let finish_search = |(mut search, (_, hash)): (Search, (usize, KeyHash))| {
            // Adopted history can be ahead of the ledger.
            search.entries.retain(|entry| entry.slot <= last_slot);
            search.sort_entries();
            search.build_answer(&manifest, hash, window_ms)
        };
        Ok(searches
            .into_iter()
            .zip(hashes)
            .map(finish_search)
            .collect())
    }
}
