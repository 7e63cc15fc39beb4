//! Finds damage before a read does (`journal/archive.md`).
//!
//! Each tier has two passes, both from the newest slot down, so that they end although the chain
//! grows. One reads only tables, and soon finds a lost, truncated or foreign file. The other reads
//! every block at a limited rate.

use std::collections::BTreeSet;

use delmora_types::{FinalizedBlock, Slot};

use super::segment::Segment;
use super::{Archive, Catalog, State, Tier};
use crate::Result;

const TABLES_PER_STEP: u64 = 4;
/// The mean number of steps between two passes. It varies by half, so that validators differ.
const IDLE_STEP_COUNT: u64 = 60;
/// The least that a slot counts toward the rate, by tier. It bounds the requests for small blocks.
const MIN_SLOT_BYTES: [u64; 2] = [32 << 10, 256 << 10];
/// Bounds the bytes that the chain's growth adds to one step, as in a catch-up.
const MAX_GROWTH_BYTES: u64 = 16 << 20;

/// A pass skips a segment that fails in this many consecutive steps. They outlast the retries of a
/// read, after which a bad sector is damage and no error.
const MAX_FAILED_STEP_COUNT: u32 = 90;

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    Tables,
    Blocks,
}

/// What the tables of all copies of a segment show.
pub(super) struct TableReport {
    /// Committed slots that no table lists.
    pub missing_slots: BTreeSet<Slot>,
    has_outdated_table: bool,
    is_truncated: bool,
}

impl State {
    /// Returns the catalog to save. Each table pass is at an unreadable segment, if there is any, so
    /// that the first step after a restart finds that segment again.
    pub(super) fn build_saved_catalog(&self) -> Catalog {
        let mut catalog = self.catalog.clone();
        for tier in [Tier::Local, Tier::Cold] {
            if let Some(read) = self.get_failed_read(tier) {
                catalog.scrub_slots[tier as usize][Depth::Tables as usize] = read.slot;
            }
        }
        catalog
    }
}

impl Archive {
    /// Advances both passes over `tier`. On average a step reads `step_bytes` of blocks more than
    /// the chain has grown, so a pass takes less time than the chain's age.
    pub fn scrub_tier(&self, tier: Tier, step_bytes: u64) -> Result<()> {
        if let Some(chain) = &self.reader.version_1_chain {
            chain.save_hashes(&self.reader.directory, &self.reader.layout)?;
        }
        let result = self.retry_failed_reads(tier).and(match tier {
            Tier::Local => Ok(()),
            Tier::Cold => self.check_newest_objects(),
        });
        let result = result.and(self.check_oldest_segment(tier));
        let result = result.and(self.check_suspect_segment(tier));
        let result = result.and(self.advance_pass(tier, Depth::Tables, TABLES_PER_STEP, 0));
        self.state.lock().is_scrub_started[tier as usize] = true;
        let growth_bytes = std::mem::take(&mut self.state.lock().scrub_growth_bytes[tier as usize]);
        result.and(self.advance_pass(tier, Depth::Blocks, step_bytes, growth_bytes))
    }

    /// Adds the cost of the newly committed `blocks` to the next step of each tier.
    pub(super) fn raise_scrub_budgets(&self, blocks: &[&FinalizedBlock]) {
        let mut state = self.state.lock();
        for (growth_bytes, min_bytes) in state.scrub_growth_bytes.iter_mut().zip(MIN_SLOT_BYTES) {
            let costs = (blocks.iter()).map(|new| min_bytes.max(new.block.get_byte_size() as u64));
            *growth_bytes = MAX_GROWTH_BYTES.min(*growth_bytes + costs.sum::<u64>());
        }
    }

    fn advance_pass(
        &self,
        tier: Tier,
        depth: Depth,
        base_budget: u64,
        extra_budget: u64,
    ) -> Result<()> {
        let budget = base_budget.saturating_add(extra_budget);
        let (tier_index, depth_index) = (tier as usize, depth as usize);
        let mut state = self.state.lock();
        let mut cost = std::mem::take(&mut state.scrub_excess_costs[tier_index][depth_index]);
        while cost < budget {
            let catalog = &state.catalog;
            let slot = match (catalog.scrub_slots[tier_index][depth_index], tier) {
                (Slot(0), Tier::Local) => catalog.last_slot,
                (Slot(0), Tier::Cold) => catalog.last_cold_slot,
                (slot, _) => slot,
            };
            drop(state);
            let result = (self.check_position(tier, depth, slot))
                .inspect_err(|error| self.record_failed_read(slot, error));
            state = self.state.lock();
            // A pass that fails at its first slot must not follow the growing chain.
            state.catalog.scrub_slots[tier_index][depth_index] = slot;
            let failure_count = &mut state.scrub_failure_counts[tier_index][depth_index];
            *failure_count += 1;
            let (next_slot, slot_cost) = match result {
                Err(error) if *failure_count < MAX_FAILED_STEP_COUNT => return Err(error),
                Err(error) => {
                    tracing::error!(%slot, %error, "the scrub skips a segment that it cannot read");
                    let layout = &self.reader.layout;
                    let first_slot = layout.get_first_slot(layout.get_segment_number(slot));
                    (first_slot.saturating_sub(1), 0)
                }
                Ok(position) => position,
            };
            *failure_count = 0;
            cost += slot_cost;
            state.catalog.scrub_slots[tier_index][depth_index] = next_slot;
            let is_finished = next_slot == Slot(0);
            if depth == Depth::Blocks {
                let status = match tier {
                    Tier::Local => &mut state.status.local_scrub,
                    Tier::Cold => &mut state.status.cold_scrub,
                };
                status.verified_slot_count += u64::from(slot_cost > 0);
                status.pass_count += u64::from(is_finished);
            }
            if is_finished {
                let jitter = self.reader.directory.generate_salt() % IDLE_STEP_COUNT;
                cost =
                    budget.saturating_add(base_budget.saturating_mul(IDLE_STEP_COUNT / 2 + jitter));
            }
        }
        state.scrub_excess_costs[tier_index][depth_index] = cost - budget;
        Ok(())
    }

    /// Checks `slot` or its segment. Returns the next slot of the pass, or 0, and the cost.
    fn check_position(&self, tier: Tier, depth: Depth, slot: Slot) -> Result<(Slot, u64)> {
        if slot == Slot(0) || self.get_tier(slot) != tier {
            return Ok((Slot(0), 0));
        }
        let gap = self.state.lock().catalog.gaps.find_range(slot);
        let (first_slot, cost) = match (gap, depth) {
            (Some(range), _) => (range.first, 0),
            (None, Depth::Tables) => {
                let number = self.reader.layout.get_segment_number(slot);
                // An earlier release has evicted the segment, or the file of its hash is lost.
                if tier == Tier::Cold && !self.reader.segment_hashes.has_hash(number)? {
                    self.bind_stored_segment(number)?;
                }
                self.check_tables(number)?;
                (self.reader.layout.get_first_slot(number), 1)
            }
            (None, Depth::Blocks) => {
                let record = self.find_slot(slot, Segment::read_record)?;
                let read_bytes = record.map_or(0, |record| record.get_batch_bytes());
                (slot, read_bytes.max(MIN_SLOT_BYTES[tier as usize]))
            }
        };
        Ok((first_slot.saturating_sub(1), cost))
    }

    /// A stale copy of a cold store lacks the newest objects. So after a start their tables are read
    /// at full speed, down to the first object that is present.
    fn check_newest_objects(&self) -> Result<()> {
        let mut slot = self.state.lock().stale_check_slot;
        while slot > Slot(0) {
            let (next_slot, _) = (self.check_position(Tier::Cold, Depth::Tables, slot))
                .inspect_err(|error| self.record_failed_read(slot, error))?;
            slot = if self.is_in_gap(slot) {
                next_slot
            } else {
                Slot(0)
            };
            self.state.lock().stale_check_slot = slot;
        }
        Ok(())
    }

    /// A rule that expires or archives files by their age takes the oldest first, which a pass reaches last.
    fn check_oldest_segment(&self, tier: Tier) -> Result<()> {
        let slot = match (tier, &self.reader.cold_store) {
            (Tier::Local, Some(_)) => self.state.lock().catalog.last_cold_slot.next(),
            _ => Slot(1),
        };
        if slot > self.get_last_slot() {
            return Ok(());
        }
        (self.check_position(tier, Depth::Tables, slot).map(drop))
            .inspect_err(|error| self.record_failed_read(slot, error))
    }

    /// Damage is rarely confined to one block, so the rest of its segment is checked at full speed.
    fn check_suspect_segment(&self, tier: Tier) -> Result<()> {
        let (layout, numbers) = (
            &self.reader.layout,
            self.state.lock().suspect_segments.clone(),
        );
        let is_in_tier = |number: &u64| self.get_tier(layout.get_first_slot(*number)) == tier;
        if let Some(number) = numbers.into_iter().rfind(is_in_tier) {
            self.check_tables(number)?;
            for slot in layout.iter_slots(number, self.get_last_slot()).rev() {
                self.find_slot(slot, Segment::read_record)?;
            }
            self.state.lock().suspect_segments.remove(&number);
        }
        Ok(())
    }

    pub(super) fn check_tables(&self, number: u64) -> Result<()> {
        let layout = &self.reader.layout;
        // Each commit rewrites the tables of an incomplete segment one after the other. So this must
        // precede the read, which the segment's last commit can overlap.
        let is_complete = layout.get_last_slot(number) <= self.get_last_slot();
        let read_report = || -> Result<TableReport> {
            // A slot that is restored during the read need not be in the tables.
            let gaps = self.state.lock().catalog.gaps.clone();
            self.reader.invalidate_cold_tables(number);
            let mut report =
                self.read_tables(number, self.get_tier(layout.get_first_slot(number)))?;
            report
                .missing_slots
                .retain(|slot| gaps.find_range(*slot).is_none());
            Ok(report)
        };
        let mut report = read_report()?;
        if !report.missing_slots.is_empty() {
            // The first attempt can overlap the move of the segment.
            report = read_report()?;
        }
        self.record_damage(report.missing_slots);
        if report.is_truncated {
            self.state.lock().suspect_segments.insert(number);
        }
        if report.has_outdated_table && is_complete {
            self.rebuild_local_segment(number)?;
        }
        Ok(())
    }

    /// Reads the tables of segment `number` through `max_tier`, until they list every slot.
    pub(super) fn read_tables(&self, number: u64, max_tier: Tier) -> Result<TableReport> {
        let mut report = TableReport {
            missing_slots: self
                .reader
                .layout
                .iter_slots(number, self.get_last_slot())
                .collect(),
            has_outdated_table: false,
            is_truncated: false,
        };
        let mut copies = self.reader.iter_copies(number, max_tier);
        while !report.missing_slots.is_empty()
            && let Some(segment) = copies.next().transpose()?
        {
            if !self.reader.is_in_chain(&segment)? {
                continue;
            }
            let entries = &segment.get_table().entries;
            let slots = report
                .missing_slots
                .extract_if(.., |slot| entries.contains_key(slot));
            if let Some(slot) = slots.max_by_key(|slot| entries[slot].summary.offset) {
                report.has_outdated_table |= segment.has_outdated_table();
                report.is_truncated |=
                    !self.is_in_gap(slot) && segment.read_summary(slot)?.is_none();
            }
        }
        Ok(report)
    }
}
