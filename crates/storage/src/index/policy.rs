//! Chooses merges and their speed. It does no I/O.
//!
//! The aim is that every table but the largest of each shard has its filter in memory, so that a
//! lookup reads one page. Within that, a shard is rewritten as late as possible.

use super::IndexOptions;
use super::interval::Interval;
use super::table::Descriptor;
use super::tree::{MergeKind, MergePlan, Shard, Tree};

/// Above this many root tables merges are not paced, and above twice as many writers wait for them.
const MAX_ROOT_TABLE_COUNT: usize = 64;
/// Each table of a shard costs 0.01 reads a lookup, and a file descriptor.
const MAX_SHARD_TABLE_COUNT: usize = 15;
/// Tables are rewritten once one entry in this many is dead.
const DEAD_RATIO: u64 = 3;

fn count_entries<'a, T: AsRef<Descriptor> + 'a>(tables: impl IntoIterator<Item = &'a T>) -> u64 {
    tables
        .into_iter()
        .map(|table| table.as_ref().entry_count)
        .sum()
}

/// Returns the number of entries outside the shard's largest table.
fn count_unmerged_entries<T: AsRef<Descriptor>>(shard: &Shard<T>) -> u64 {
    let counts = shard.tables.iter().map(|table| table.as_ref().entry_count);
    count_entries(&shard.tables) - counts.max().unwrap_or(0)
}

pub(super) struct Policy<'a, T> {
    pub options: &'a IndexOptions,
    pub tree: &'a Tree<T>,
    /// Entries with a lower `retain_until_ms` are dead.
    pub cutoff_ms: u64,
    /// No lookup can run, so only the merges that bound files are worth their writes.
    pub is_loading: bool,
    /// Entries have begun to expire, so the size of the index is steady.
    pub has_history: bool,
}

impl<T: AsRef<Descriptor> + Clone> Policy<'_, T> {
    /// Returns the next [`MergeKind::Root`] merge, which can run beside the `running` larger one.
    pub fn plan_small_merge(&self, running: Option<&MergePlan<T>>) -> Option<MergePlan<T>> {
        self.list_root_groups(running)
            .into_iter()
            .find_map(|tables| {
                let is_deferred =
                    self.is_loading && self.tree.root.len() <= 2 * MAX_ROOT_TABLE_COUNT;
                let inputs = (self.select_similar_tables(&tables))
                    .or_else(|| self.select_dead_tables(&tables))
                    .filter(|_| !is_deferred)?;
                Some(MergePlan {
                    kind: MergeKind::Root,
                    output_positions: vec![inputs[0].as_ref().bounds.positions],
                    inputs,
                })
            })
    }

    /// Returns the next merge that changes shards, which can run beside the `running` small one.
    pub fn plan_large_merge(&self, running: Option<&MergePlan<T>>) -> Option<MergePlan<T>> {
        let shards = &self.tree.shards;
        let find_oversized_shard = |percentage: u64| {
            shards.iter().find(|shard| {
                100 * count_entries(&shard.tables)
                    > percentage * self.options.table_entry_count * 3 / 2
                    || 100 * shard.tables.len() > percentage as usize * MAX_SHARD_TABLE_COUNT
            })
        };
        let find_due_shard = || {
            let get_unmerged_share = |shard: &&Shard<T>| {
                (count_unmerged_entries(shard) << 16) / count_entries(&shard.tables).max(1)
            };
            let is_dead = |shard: &&Shard<T>| {
                self.has_dead_ratio(&shard.tables, DEAD_RATIO, count_entries(&shard.tables))
            };
            let is_memory_full = self.count_unmerged_entries() > self.get_unmerged_entry_limit();
            (find_oversized_shard(100))
                .or_else(|| {
                    shards
                        .iter()
                        .filter(|_| is_memory_full)
                        .max_by_key(get_unmerged_share)
                })
                .or_else(|| shards.iter().find(is_dead))
                .filter(|_| !self.is_loading)
        };
        (find_oversized_shard(133).map(|shard| self.plan_shard_merge(shard)))
            .or_else(|| self.plan_distribution(running))
            .or_else(|| find_due_shard().map(|shard| self.plan_shard_merge(shard)))
    }

    /// Returns how many entries a merge of `kind` should process for each inserted one: about
    /// twice the rate that keeps up.
    pub fn get_pace(&self, kind: MergeKind) -> u64 {
        match kind {
            MergeKind::Root => (self.tree.root.len() as u64 / 2).max(6),
            _ => 10 + count_entries(self.tree.iter_tables()) / self.get_unmerged_entry_limit(),
        }
    }

    /// Returns whether merges should run at full speed.
    pub fn is_overdue(&self) -> bool {
        let slack_count = 2 * self.options.table_entry_count;
        self.is_loading
            || self.tree.root.len() > MAX_ROOT_TABLE_COUNT
            || count_entries(&self.tree.root) > slack_count
            || self.count_unmerged_entries() > self.get_unmerged_entry_limit() + slack_count
    }

    /// Returns whether a writer must merge before it adds a table.
    pub fn is_root_full(&self) -> bool {
        self.tree.root.len() >= 2 * MAX_ROOT_TABLE_COUNT
    }

    fn count_unmerged_entries(&self) -> u64 {
        self.tree.shards.iter().map(count_unmerged_entries).sum()
    }

    /// The filters of the root and of one distribution take 3 bytes an entry, and the others 10 bits.
    fn get_unmerged_entry_limit(&self) -> u64 {
        let memory_bytes = self.options.filter_memory_bytes;
        let free_bytes = memory_bytes.saturating_sub(3 * self.options.table_entry_count);
        (free_bytes.max(memory_bytes / 2) / 10 * 8).max(1)
    }

    fn count_dead_entries(&self, tables: &[T]) -> u64 {
        (tables.iter())
            .map(|table| table.as_ref().retention.count_before(self.cutoff_ms))
            .sum()
    }

    fn has_dead_ratio(&self, tables: &[T], ratio: u64, total_count: u64) -> bool {
        self.count_dead_entries(tables) * ratio >= total_count.max(1)
    }

    /// Returns the root tables that `running` does not read, by positions and then ascending size.
    fn list_root_groups(&self, running: Option<&MergePlan<T>>) -> Vec<Vec<T>> {
        let mut tables = self.tree.root.clone();
        tables.retain(|table| running.is_none_or(|plan| !plan.has_input(table)));
        let get_positions = |table: &T| table.as_ref().bounds.positions;
        tables.sort_by_key(|table| (get_positions(table), table.as_ref().entry_count));
        let groups = tables.chunk_by(|left, right| get_positions(left) == get_positions(right));
        groups.map(<[T]>::to_vec).collect()
    }

    /// Returns the longest prefix that is `merge_factor` times its largest table.
    fn select_similar_tables(&self, tables: &[T]) -> Option<Vec<T>> {
        let IndexOptions {
            merge_factor,
            flush_entry_count,
            table_entry_count,
            ..
        } = *self.options;
        let mut max_weight = table_entry_count / 2;
        if self.has_history || self.count_dead_entries(tables) > 0 {
            // A table with most of a small index would double its disk use, and then expire gradually.
            max_weight = max_weight.min(
                (count_entries(self.tree.iter_tables()) / 3)
                    .max(2 * merge_factor * flush_entry_count),
            );
        }
        let (mut total_weight, mut selected) = (0, None);
        for (index, table) in tables.iter().enumerate() {
            // Rewriting a tiny table costs less than probing it for ever.
            let weight = (table.as_ref().entry_count).max(flush_entry_count / 8);
            total_weight += weight;
            if index > 0 && (merge_factor * weight..=max_weight).contains(&total_weight) {
                selected = Some(&tables[..=index]);
            }
        }
        selected.map(<[T]>::to_vec)
    }

    fn select_dead_tables(&self, tables: &[T]) -> Option<Vec<T>> {
        let mut selected = tables.to_vec();
        selected.retain(|table| {
            self.has_dead_ratio(
                std::slice::from_ref(table),
                DEAD_RATIO,
                table.as_ref().entry_count,
            )
        });
        // Waiting for a share of the whole root keeps the history tables of a window few.
        (self.has_dead_ratio(&selected, 2 * DEAD_RATIO, count_entries(tables))).then_some(selected)
    }

    fn plan_distribution(&self, running: Option<&MergePlan<T>>) -> Option<MergePlan<T>> {
        self.list_root_groups(running)
            .into_iter()
            .find_map(|mut tables| {
                let positions = tables[0].as_ref().bounds.positions;
                let required_count =
                    Interval::FULL.scale_count(self.options.table_entry_count, positions);
                let start = (0..tables.len())
                    .rfind(|start| count_entries(&tables[*start..]) >= required_count)?;
                let parts = self.tree.shards.iter().map(|shard| shard.positions);
                Some(MergePlan {
                    kind: MergeKind::Distribution,
                    inputs: tables.split_off(start),
                    output_positions: parts.filter(|part| part.overlaps(positions)).collect(),
                })
            })
    }

    fn plan_shard_merge(&self, shard: &Shard<T>) -> MergePlan<T> {
        let live_count = count_entries(&shard.tables) - self.count_dead_entries(&shard.tables);
        let part_count = live_count.div_ceil(self.options.table_entry_count);
        MergePlan {
            kind: MergeKind::Shard,
            inputs: shard.tables.clone(),
            output_positions: shard.positions.split_evenly(part_count).collect(),
        }
    }
}
