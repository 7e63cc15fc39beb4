//! A merge that advances in steps. It sorts one small range of positions at a time, so its cost does
//! not depend on the number of inputs. Dead entries go to a history table.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::Context;
use super::entry::{Entry, EntrySorter};
use super::interval::Interval;
use super::table::{Bounds, Descriptor, Table, get_page_entries};
use super::table_writer::{NewTable, TableWriter};
use super::tree::MergePlan;
use crate::Result;

/// A range of about this many entries is sorted within the processor's cache.
pub(super) const RANGE_ENTRY_COUNT: u64 = 2048;
/// Dead entries stay unless they are one in this many, which avoids tiny history tables.
const MAX_DROP_RATIO: u64 = 32;

/// A sequential reader of one input.
struct Cursor {
    table: Table,
    cutoff_ms: u64,
    next_page_number: u64,
    payloads: VecDeque<Bytes>,
    /// The index of the next entry in the first of `payloads`.
    entry_index: usize,
}

impl Cursor {
    pub fn new(table: &Table, cutoff_ms: u64) -> Self {
        Self {
            table: Table {
                filter: None,
                ..table.clone()
            },
            cutoff_ms: table.descriptor.retention.round_down(cutoff_ms),
            next_page_number: 0,
            payloads: VecDeque::new(),
            entry_index: 0,
        }
    }

    /// Moves the entries through `last_position` to the live or the dead `entries`.
    pub fn read_entries(
        &mut self,
        last_position: u64,
        entries: &mut [Vec<Entry>; 2],
    ) -> Result<()> {
        loop {
            while let Some(payload) = self.payloads.front() {
                for bytes in &get_page_entries(payload)[self.entry_index..] {
                    let entry = Entry(*bytes);
                    if entry.get_position() > last_position {
                        return Ok(());
                    }
                    entries[usize::from(entry.get_retention_ms() < self.cutoff_ms)].push(entry);
                    self.entry_index += 1;
                }
                self.payloads.pop_front();
                self.entry_index = 0;
            }
            let numbers = self.next_page_number..self.table.descriptor.get_entry_page_count();
            if numbers.is_empty() {
                return Ok(());
            }
            self.payloads = self.table.file.read_consecutive_pages(numbers)?.into();
            self.next_page_number += self.payloads.len() as u64;
        }
    }
}

/// After an error it must be dropped, which removes its outputs.
pub(super) struct Merge {
    pub plan: MergePlan<Table>,
    pub live_tables: Vec<NewTable>,
    pub history_table: Option<NewTable>,
    context: Arc<Context>,
    bounds: Bounds,
    input_count: u64,
    live_count: u64,
    cursors: Vec<Cursor>,
    started_output_count: usize,
    /// The current live output, and its ranges that are not merged yet.
    output: Option<(TableWriter, VecDeque<Interval>)>,
    history_writer: Option<TableWriter>,
    entries: [Vec<Entry>; 2],
    sorter: EntrySorter,
}

impl Merge {
    pub fn start(context: &Arc<Context>, plan: MergePlan<Table>, cutoff_ms: u64) -> Result<Self> {
        let inputs = plan.inputs.iter().map(|table| &table.descriptor);
        let bounds = plan.get_bounds();
        let input_count: u64 = inputs.clone().map(|input| input.entry_count).sum();
        let dead_count: u64 = inputs
            .map(|input| input.retention.count_before(cutoff_ms))
            .sum();
        let (cutoff_ms, dead_count) = match dead_count * MAX_DROP_RATIO >= input_count {
            true => (cutoff_ms, dead_count),
            false => (0, 0),
        };
        let create_history_writer = || {
            TableWriter::create(
                context,
                Descriptor::plan_table(context, bounds, dead_count, false),
            )
        };
        let create_cursor = |table| Cursor::new(table, cutoff_ms);
        let cursors: Vec<_> = plan.inputs.iter().map(create_cursor).collect();
        Ok(Self {
            // Without their filters, which the memory limit may evict during the merge.
            plan: MergePlan {
                inputs: cursors.iter().map(|cursor| cursor.table.clone()).collect(),
                ..plan
            },
            live_tables: Vec::new(),
            history_table: None,
            context: context.clone(),
            bounds,
            input_count,
            live_count: input_count - dead_count,
            cursors,
            started_output_count: 0,
            output: None,
            history_writer: (dead_count > 0).then(create_history_writer).transpose()?,
            entries: Default::default(),
            sorter: EntrySorter::new(context.get_window_ms()),
        })
    }

    /// Merges about `entry_count` entries. Returns whether all outputs are complete.
    pub fn merge_entries(&mut self, entry_count: u64) -> Result<bool> {
        let range_entry_count = entry_count.min(RANGE_ENTRY_COUNT);
        for _ in 0..entry_count / range_entry_count {
            let (mut writer, mut ranges) = match self.output.take() {
                Some(output) => output,
                None => self.start_output(range_entry_count)?,
            };
            if let Some(range) = ranges.pop_front() {
                self.merge_range(range, &mut writer)?;
            }
            if !ranges.is_empty() {
                self.output = Some((writer, ranges));
                continue;
            }
            self.live_tables.extend(writer.finish_table()?);
            if self.started_output_count == self.plan.output_positions.len() {
                if let Some(writer) = self.history_writer.take() {
                    self.history_table = writer.finish_table()?;
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn start_output(
        &mut self,
        range_entry_count: u64,
    ) -> Result<(TableWriter, VecDeque<Interval>)> {
        let positions = self.plan.output_positions[self.started_output_count];
        self.started_output_count += 1;
        let [input_count, live_count] = [self.input_count, self.live_count]
            .map(|count| self.bounds.positions.scale_count(count, positions));
        let plan = Descriptor::plan_table(
            &self.context,
            Bounds {
                positions,
                ..self.bounds
            },
            live_count,
            true,
        );
        let ranges = positions.split_evenly(input_count.div_ceil(range_entry_count));
        Ok((TableWriter::create(&self.context, plan)?, ranges.collect()))
    }

    fn merge_range(&mut self, range: Interval, live_writer: &mut TableWriter) -> Result<()> {
        for cursor in &mut self.cursors {
            cursor.read_entries(range.last, &mut self.entries)?;
        }
        let writers = std::iter::once(live_writer).chain(&mut self.history_writer);
        for (writer, entries) in writers.zip(&mut self.entries) {
            writer.append_entries(self.sorter.sort_entries(entries, range))?;
            entries.clear();
        }
        Ok(())
    }
}
