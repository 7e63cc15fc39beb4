//! Generates the index of a chain that is one window old, for benchmarks.
//!
//! The real merge policy runs on descriptors alone, and only the tables that remain are written.
//! The entries have random hashes, so they belong to no key and change no answer.

use std::sync::Arc;

use delmora_types::{IndexEntry, Slot};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::entry::{Entry, EntrySorter, KeyHash};
use super::interval::Interval;
use super::merge::RANGE_ENTRY_COUNT;
use super::policy::Policy;
use super::table::{Bounds, Descriptor, Table};
use super::table_writer::TableWriter;
use super::tree::Tree;
use super::{Context, DiskIndex};
use crate::Result;

/// Returns the tables after `entry_count` insertions. Their `slots` number those insertions.
fn plan_tables(context: &Context, entry_count: u64) -> Tree<Descriptor> {
    let (options, mut tree) = (&context.options, Tree::default());
    let Some(insertions) = Interval::new(1, entry_count) else {
        return tree;
    };
    let mut first = insertions.first;
    while let Some(slots) = insertions.intersect(Interval {
        first,
        last: first + options.flush_entry_count,
    }) {
        first = slots.last + 1;
        let bounds = Bounds {
            positions: Interval::FULL,
            slots,
            latest_id_time_ms: 0,
        };
        tree.root.push(Descriptor::plan_table(
            context,
            bounds,
            slots.get_length() as u64,
            true,
        ));
        loop {
            let policy = Policy {
                options,
                tree: &tree,
                cutoff_ms: 0,
                is_loading: false,
                has_history: false,
            };
            let Some(plan) = policy
                .plan_small_merge(None)
                .or_else(|| policy.plan_large_merge(None))
            else {
                break;
            };
            let bounds = plan.get_bounds();
            let input_count = plan.inputs.iter().map(|input| input.entry_count).sum();
            let outputs = plan.output_positions.iter().map(|&positions| {
                let entry_count = bounds.positions.scale_count(input_count, positions);
                Descriptor::plan_table(
                    context,
                    Bounds {
                        positions,
                        ..bounds
                    },
                    entry_count,
                    true,
                )
            });
            tree.apply_merge(&plan, outputs);
        }
    }
    tree
}

fn write_random_table(
    context: &Arc<Context>,
    mut plan: Descriptor,
    retention: Interval,
) -> Result<Table> {
    plan.bounds.slots = Interval::from_value(0);
    let (positions, mut remaining_count) = (plan.bounds.positions, plan.entry_count);
    let mut random = SmallRng::seed_from_u64(plan.layout.id);
    let mut writer = TableWriter::create(context, plan)?;
    let (mut sorter, mut entries) = (EntrySorter::new(context.get_window_ms()), Vec::new());
    let range_count = remaining_count.div_ceil(RANGE_ENTRY_COUNT);
    for (range, remaining_range_count) in positions
        .split_evenly(range_count)
        .zip((1..=range_count).rev())
    {
        entries.clear();
        entries.resize_with((remaining_count / remaining_range_count) as usize, || {
            let position = random.random_range(range.first..=range.last);
            let hash = KeyHash::from_high_bits(
                u128::from(position) << 64 | u128::from(random.random::<u64>()),
            );
            let entry = IndexEntry {
                slot: Slot(0),
                fingerprint: random.random::<u128>().to_le_bytes(),
                retain_until_ms: random.random_range(retention.first..=retention.last),
            };
            Entry::new(hash, &entry)
        });
        remaining_count -= entries.len() as u64;
        writer.append_entries(sorter.sort_entries(&entries, range))?;
    }
    Ok(writer
        .finish_table()?
        .expect("a planned table has entries")
        .keep_table())
}

impl DiskIndex {
    /// Adds `entry_count` synthetic entries, which expire evenly over the next window.
    ///
    /// # Panics
    /// If the index has a table.
    pub fn prefill_entries(&self, entry_count: u64) -> Result<()> {
        let (context, mut maintenance) = (&self.context, self.lock_maintenance());
        assert!(
            self.get_statistics().table_count == 0,
            "only an empty index can be prefilled"
        );
        let start_ms = self.get_tip().next_start_ms;
        let get_retention_ms = |number: u64| {
            start_ms
                + (u128::from(context.get_window_ms()) * u128::from(number)
                    / u128::from(entry_count)) as u64
        };
        let tree = plan_tables(context, entry_count).convert_tables(|plan| {
            let Interval { first, last } = plan.bounds.slots;
            write_random_table(
                context,
                plan.clone(),
                Interval {
                    first: get_retention_ms(first),
                    last: get_retention_ms(last),
                },
            )
        })?;
        maintenance.change_manifest(|manifest| manifest.tree = tree);
        maintenance.save_manifest()
    }
}
