//! Answers whether an id was applied, also after its entry has left the window.

use delmora_types::{HistoryAnswer, HistoryQuery, IndexEntry, Slot};

use super::{HistoryItem, read_catalog};
use crate::Result;
use crate::index::DiskIndex;
use crate::index::entry::{Entry, KeyHash};
use crate::index::interval::Interval;
use crate::index::manifest::Manifest;
use crate::index::table::run_probes;

struct Search {
    query: HistoryQuery,
    /// The `retain_until_ms` of the history entries to read, if any.
    retention: Option<Interval>,
    entries: Vec<IndexEntry>,
    has_met_lost_file: bool,
}

impl Search {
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
            // Nothing precedes a permanent entry.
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
        match entry {
            _ if is_incomplete => HistoryAnswer::Indeterminate,
            Some(entry) => HistoryAnswer::Applied(entry),
            None => HistoryAnswer::Absent,
        }
    }
}

impl DiskIndex {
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
                Some(deadline_ms) => Interval::new(
                    deadline_ms.saturating_sub(window_ms),
                    deadline_ms.saturating_add(2 * window_ms),
                ),
                None if search
                    .entries
                    .iter()
                    .any(|entry| entry.retain_until_ms >= tip.next_start_ms) =>
                {
                    None
                }
                None => Some(Interval::starting_at(
                    tip.next_start_ms.saturating_sub(window_ms),
                )),
            };
        }
        self.search_items(&manifest, &manifest.history.items, &mut searches)?;
        let finish_search = |(mut search, (_, hash)): (Search, (usize, KeyHash))| {
            // Adopted history can be ahead of the ledger.
            search.entries.retain(|entry| entry.slot <= last_slot);
            search
                .entries
                .sort_unstable_by_key(|entry| (entry.slot, entry.retain_until_ms));
            search.build_answer(&manifest, hash, window_ms)
        };
        Ok(searches
            .into_iter()
            .zip(hashes)
            .map(finish_search)
            .collect())
    }

    fn search_items(
        &self,
        manifest: &Manifest,
        items: &[HistoryItem],
        searches: &mut [Search],
    ) -> Result<()> {
        for item in items {
            let descriptor = &item.descriptor;
            let hashes: Vec<_> = (searches.iter().enumerate())
                .filter(|(_, search)| {
                    search
                        .retention
                        .is_some_and(|times| descriptor.retention.overlaps(times))
                })
                .map(|(index, search)| (index, item.hash_key.compute_hash(&search.query.key)))
                .filter(|(_, hash)| descriptor.bounds.positions.contains(hash.get_position()))
                .collect();
            if hashes.is_empty() || manifest.history.lost_ids.contains(&descriptor.layout.id) {
                continue;
            }
            let listed_items = self.read_history_item(item, |table| {
                if item.level > 0 {
                    return read_catalog(table);
                }
                let probes: Vec<_> = (hashes.iter())
                    .map(|(index, hash)| table.create_probe(*index, *hash))
                    .collect();
                let read_count = run_probes(&probes, &mut |index, entry| {
                    searches[index].entries.push(entry.to_index_entry())
                })?;
                self.context.counters.history_read_count.add(read_count);
                Ok(Vec::new())
            })?;
            match listed_items {
                Some(items) => self.search_items(manifest, &items, searches)?,
                None => hashes
                    .iter()
                    .for_each(|(index, _)| searches[*index].has_met_lost_file = true),
            }
        }
        Ok(())
    }
}
