//! Changes of the manifest: flushes, paced merges and the replacement of lost tables.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use delmora_types::Slot;
use parking_lot::MutexGuard;

use super::history_list::HistoryItem;
use super::interval::Interval;
use super::maintenance_state::MaintenanceState;
use super::manifest::Manifest;
use super::merge::Merge;
use super::options::{MEMTABLE_SLACK_DIVISOR, split_unused_filter_bytes};
use super::policy::Policy;
use super::table::{Table, report_lost_table, select_random_page};
use super::table_writer::NewTable;
use super::{Context, DiskIndex};
use crate::Result;

/// One idle step in this many verifies a stripe of up to 8 MiB.
const SCRUB_STEP_INTERVAL: u64 = 32;

/// The exclusive right to change the manifest.
pub(super) struct Maintenance<'a> {
    index: &'a DiskIndex,
    pub state: MutexGuard<'a, MaintenanceState>,
}

fn create_policy<'a>(context: &'a Context, manifest: &'a Manifest) -> Policy<'a, Table> {
    Policy {
        options: &context.options,
        tree: &manifest.tree,
        cutoff_ms: manifest.tip.next_start_ms,
        is_loading: manifest.has_live_gap(),
        has_history: !manifest.history.items.is_empty(),
    }
}

/// Keeps the filters that save the most reads a byte, up to `memory_bytes`. Returns the unused bytes.
fn assign_filters(manifest: &mut Manifest, mut memory_bytes: u64) -> u64 {
    let mut tables: Vec<_> = manifest.tree.iter_groups_mut().flatten().collect();
    tables.sort_by_cached_key(|table| {
        (table.descriptor.bounds.positions)
            .scale_count(table.descriptor.get_filter_bytes(), Interval::FULL)
    });
    for table in tables {
        let filter_bytes = table.descriptor.get_filter_bytes();
        if !(1..=memory_bytes).contains(&filter_bytes) {
            table.filter = None;
        } else if table.filter.is_none() {
            // A table without its filter is only slower. The next change tries again.
            table.filter = table.read_filter().ok().map(Arc::new);
        }
        memory_bytes = memory_bytes.saturating_sub(filter_bytes);
    }
    memory_bytes
}

impl Maintenance<'_> {
    /// Publishes a change in memory. It is durable after [`Self::save_manifest`].
    pub fn change_manifest<T>(&mut self, change: impl FnOnce(&mut Manifest) -> T) -> T {
        // This reference keeps the release of files and filters out of the state's lock.
        let previous = self.index.get_manifest();
        let mut manifest = Manifest::clone(&previous);
        let result = change(&mut manifest);
        manifest.sequence += 1;
        let unused_bytes = assign_filters(
            &mut manifest,
            self.index.context.options.filter_memory_bytes,
        );
        let (spare_count, unused_bytes) = split_unused_filter_bytes(unused_bytes);
        let recent_count = self.index.recent_entry_count.load(Relaxed);
        manifest
            .flushed
            .limit_entries(recent_count.max(spare_count));
        (self.index.filter_pages.lock()).set_memory_bytes(unused_bytes);
        (self.index.state.lock()).publish_manifest(&self.index.context, manifest);
        result
    }

    pub fn save_manifest(&mut self) -> Result<()> {
        let written_bytes = self.state.files.save_manifest(&self.index.get_manifest())?;
        self.index.context.counters.written_bytes.add(written_bytes);
        Ok(())
    }

    /// Removes the files of `tables` after the next save.
    fn retire_tables(&mut self, tables: &[Table]) {
        (tables.iter()).for_each(|table| self.state.files.retire_file(&table.descriptor));
    }

    /// Replaces each lost table by a gap.
    pub fn discard_lost_tables(&mut self) {
        let is_lost = |table: &Table| table.file.is_lost();
        if !self.index.get_manifest().tree.iter_tables().any(is_lost) {
            return;
        }
        for table in self.discard_tables(|manifest| manifest.discard_tables(is_lost)) {
            report_lost_table(&self.index.context, &table.descriptor);
        }
    }

    /// Cancels the merges, and applies a change that returns the tables which it has removed.
    pub fn discard_tables(
        &mut self,
        change: impl FnOnce(&mut Manifest) -> Vec<Table>,
    ) -> Vec<Table> {
        self.state.queues = Default::default();
        let tables = self.change_manifest(change);
        self.retire_tables(&tables);
        tables
    }

    /// Merges until the root can take another table.
    pub fn reserve_root_table(&mut self) -> Result<()> {
        let index = self.index;
        while create_policy(&index.context, &index.get_manifest()).is_root_full()
            && self.advance_merges()?
        {}
        Ok(())
    }

    /// Advances each due merge by one step. Returns whether there was one.
    pub fn advance_merges(&mut self) -> Result<bool> {
        // A large merge that fails for lack of space must not stop the small ones.
        let [small, large] = [0, 1].map(|queue_index| self.advance_merge(queue_index));
        self.discard_lost_tables();
        Ok(small? | large?)
    }

    /// Writes the frozen memtable if the archive has its slots.
    fn flush_memtable(&mut self, durable_slot: Slot) -> Result<()> {
        let frozen = self.index.state.lock().frozen.clone();
        if let Some(memtable) = frozen.filter(|memtable| memtable.tip.link.slot <= durable_slot) {
            self.reserve_root_table()?;
            let table = memtable.buffer.write_table(&self.index.context)?;
            self.change_manifest(|manifest| {
                manifest.tip = memtable.tip;
                (manifest.flushed).push_memtable(memtable.clone());
                manifest.add_table(&memtable.buffer, table);
                manifest.add_gaps([]);
            });
        }
        self.save_manifest()
    }

    fn advance_merge(&mut self, queue_index: usize) -> Result<bool> {
        let context = &self.index.context;
        let mut merge = match self.state.queues[queue_index].merge.take() {
            Some(merge) => merge,
            None => {
                let manifest = self.index.get_manifest();
                let policy = create_policy(context, &manifest);
                let other = self.state.queues[1 - queue_index].merge.as_ref();
                let plan_merge = [Policy::plan_small_merge, Policy::plan_large_merge][queue_index];
                match plan_merge(&policy, other.map(|merge| &merge.plan)) {
                    Some(plan) => Merge::start(context, plan, policy.cutoff_ms)?,
                    None => return Ok(false),
                }
            }
        };
        if merge.merge_entries(context.options.get_step_entry_count())? {
            self.commit_merge(merge)?;
        } else {
            self.state.queues[queue_index].merge = Some(merge);
        }
        Ok(true)
    }

    fn commit_merge(&mut self, merge: Merge) -> Result<()> {
        let Merge {
            plan,
            live_tables,
            history_table,
            ..
        } = merge;
        let history_table = history_table.map(NewTable::keep_table);
        self.change_manifest(|manifest| {
            (manifest.tree).apply_merge(&plan, live_tables.into_iter().map(NewTable::keep_table));
            manifest
                .history
                .items
                .extend(history_table.iter().map(|table| HistoryItem {
                    level: 0,
                    hash_key: manifest.hash_key,
                    descriptor: table.as_ref().clone(),
                }));
        });
        self.index.context.counters.merge_count.add(1);
        self.retire_tables(&plan.inputs);
        self.retire_tables(history_table.as_slice());
        self.save_manifest()
    }

    /// Accounts for one step and for new insertions. Returns whether a merge is behind its pace.
    fn update_pace(&mut self) -> bool {
        let (context, manifest) = (&self.index.context, self.index.get_manifest());
        let policy = create_policy(context, &manifest);
        let insertion_count = context.counters.insertion_count.get();
        let new_count = insertion_count
            - std::mem::replace(&mut self.state.paced_insertion_count, insertion_count);
        for queue in &mut self.state.queues {
            queue.due_entry_count = queue.merge.as_ref().map_or(0, |merge| {
                (queue.due_entry_count + new_count * policy.get_pace(merge.plan.kind))
                    .saturating_sub(context.options.get_step_entry_count())
            });
        }
        policy.is_overdue()
            || self
                .state
                .queues
                .iter()
                .any(|queue| queue.due_entry_count > 0)
    }
}

impl DiskIndex {
    /// Does a bounded amount of background work on local files. It flushes no slot after
    /// `durable_slot`. Returns whether the next step is due at once, rather than after a pause.
    pub fn run_maintenance_step(&self, durable_slot: Slot) -> Result<bool> {
        let mut maintenance = self.lock_maintenance();
        maintenance.discard_lost_tables();
        // On a full disk, the completion of a merge can free the space that the flush needs.
        let flush_result = maintenance.flush_memtable(durable_slot);
        let has_merged = maintenance.advance_merges()?;
        flush_result?;
        self.write_catalog(&mut maintenance)?;
        let is_behind = maintenance.update_pace() && has_merged;
        maintenance.state.idle_step_count += u64::from(!is_behind);
        let is_scrub_due = !is_behind
            && maintenance
                .state
                .idle_step_count
                .is_multiple_of(SCRUB_STEP_INTERVAL);
        // A writer that waits for the lock runs before the next step.
        MutexGuard::unlock_fair(maintenance.state);
        if is_scrub_due {
            self.scrub_random_stripe()?;
        }
        Ok(is_behind)
    }

    /// Returns whether execution waits for the background steps, or soon would.
    pub(crate) fn is_overdue(&self) -> bool {
        let is_flush_late = self.state.lock().active.exceeds_limit(1, 0);
        is_flush_late || create_policy(&self.context, &self.get_manifest()).is_overdue()
    }

    /// Returns whether [`Self::flush_memtable`] must precede the next insertion, because the
    /// background steps have fallen behind.
    pub fn is_memtable_full(&self) -> bool {
        let slack_count = self.recent_entry_count.load(Relaxed) / MEMTABLE_SLACK_DIVISOR;
        self.state.lock().active.exceeds_limit(2, slack_count)
    }

    /// Writes the frozen memtable, unless it has a slot after `durable_slot`.
    pub fn flush_memtable(&self, durable_slot: Slot) -> Result<()> {
        self.lock_maintenance().flush_memtable(durable_slot)
    }

    pub(super) fn lock_maintenance(&self) -> Maintenance<'_> {
        Maintenance {
            index: self,
            state: self.maintenance.lock(),
        }
    }

    /// Finds damage that no lookup meets, before a second fault in its column makes it permanent.
    fn scrub_random_stripe(&self) -> Result<()> {
        let manifest = self.get_manifest();
        match select_random_page(&self.context, manifest.tree.iter_tables()) {
            Some((table, page_number)) => table.file.scrub_stripe(page_number),
            None => Ok(()),
        }
    }
}
