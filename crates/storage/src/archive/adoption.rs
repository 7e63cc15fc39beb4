//! Closes gaps with blocks that this validator already stores: its cold store after the loss of its
//! disk, a file that an operator restored, or data whose first read failed.

use delmora_types::{Hash, Slot};

use super::gaps::SlotRange;
use super::layout::Version;
use super::segment::Segment;
use super::{Archive, Tier};
use crate::{OpenMode, Result};

/// One step examines this many of the newest gaps, which peers also fill first.
const MAX_GAPS_PER_STEP: usize = 16;
/// Bounds a step, and so the delay of a shutdown. Each adoption is one slot or one segment.
const MAX_ADOPTIONS_PER_STEP: usize = 256;

impl Archive {
    /// Learns the chain hash at the end of each gap from `find_chain_hash`, and shrinks the gap as
    /// far as stored blocks connect to that hash.
    pub fn adopt_stored_blocks(
        &self,
        find_chain_hash: impl Fn(Slot) -> Result<Option<Hash>>,
    ) -> Result<()> {
        let ranges: Vec<_> = (self.state.lock().catalog.gaps.get_ranges().iter().rev())
            .take(MAX_GAPS_PER_STEP)
            .copied()
            .collect();
        let mut result = Ok(());
        for range in ranges {
            match self.shrink_gap(range, &find_chain_hash) {
                Ok(true) => break,
                other => result = result.and(other.map(drop)),
            }
            self.state
                .lock()
                .adopting_slot
                .take_if(|slot| *slot == range.first);
        }
        result
    }

    /// Returns whether the step's limit ended the adoption.
    fn shrink_gap(
        &self,
        mut range: SlotRange,
        find_chain_hash: impl Fn(Slot) -> Result<Option<Hash>>,
    ) -> Result<bool> {
        let known_hash = range.last_chain_hash.map(Ok);
        let Some(mut chain_hash) = known_hash
            .or_else(|| find_chain_hash(range.last).transpose())
            .transpose()?
        else {
            return Ok(false);
        };
        self.state
            .lock()
            .catalog
            .gaps
            .set_chain_hash(range.last, chain_hash);
        for _ in 0..MAX_ADOPTIONS_PER_STEP {
            let Some((first, parent_chain_hash)) = self.find_stored_suffix(range, chain_hash)?
            else {
                return Ok(false);
            };
            if first == range.first {
                self.check_parent_hash(first, parent_chain_hash)?;
            }
            let mut state = self.state.lock();
            state
                .catalog
                .gaps
                .remove_range(first, range.last, parent_chain_hash);
            state.catalog.is_changed = true;
            state.status.adopted_slot_count += range.last.0 - first.0 + 1;
            if first == range.first {
                return Ok(false);
            }
            state.adopting_slot = Some(range.first);
            (range.last, chain_hash) = (first.saturating_sub(1), parent_chain_hash);
        }
        Ok(true)
    }

    /// Looks for stored slots at the end of `range`, whose last chain hash is `chain_hash`. Returns
    /// the first of them and its parent's chain hash.
    fn find_stored_suffix(
        &self,
        range: SlotRange,
        chain_hash: Hash,
    ) -> Result<Option<(Slot, Hash)>> {
        let (reader, layout) = (&self.reader, &self.reader.layout);
        let number = layout.get_segment_number(range.last);
        let (first_slot, last_slot) = (layout.get_first_slot(number), layout.get_last_slot(number));
        let read_summary = |slot, tier| {
            let record = reader.read_any_copy(slot, tier, Segment::read_record);
            record.map(|record| record.map(|record| record.summary))
        };
        reader.invalidate_cold_tables(number);
        // The cold store holds only complete segments.
        let tiers = [Tier::Local]
            .into_iter()
            .chain((last_slot <= self.get_last_slot()).then_some(Tier::Cold));
        for tier in tiers {
            let Some(mut summary) =
                read_summary(range.last, tier)?.filter(|last| last.link.chain_hash == chain_hash)
            else {
                continue;
            };
            self.bind_segment(&summary)?;
            // Of a whole segment only the table and both ends are read. The scrub verifies the rest.
            if range.first <= first_slot
                && range.last == last_slot
                && self.read_tables(number, tier)?.missing_slots.is_empty()
                && self.are_local_slots_in_chain(number, tier)?
                && let Some(first) = read_summary(first_slot, tier)?
            {
                summary = first;
            }
            if tier == Tier::Cold {
                // `Tier::Cold` also finds local copies that a concurrent restoration has written.
                for slot in summary.link.slot.0..=range.last.0 {
                    if read_summary(Slot(slot), Tier::Local)?.is_none() {
                        self.raise_last_cold_slot(last_slot);
                        break;
                    }
                }
            }
            // An interrupted restoration or an operator's copy can be readable without being durable.
            if let Some(file) = reader
                .directory
                .find_file(&layout.format_name(Version::Two, number), OpenMode::Read)?
            {
                file.sync_data()?;
            }
            return Ok(Some((summary.link.slot, summary.parent_chain_hash)));
        }
        Ok(None)
    }

    /// Returns whether the slots of segment `number` through `max_tier` form one chain. An object
    /// does, but a local file can keep records of a fork between restored ones.
    fn are_local_slots_in_chain(&self, number: u64, max_tier: Tier) -> Result<bool> {
        if self.reader.open_local(Version::Two, number)?.is_none() {
            return Ok(true);
        }
        let mut previous_hash = None;
        for slot in self.reader.layout.iter_slots(number, self.get_last_slot()) {
            let summary = (self.reader).read_any_copy(slot, max_tier, Segment::read_summary)?;
            let Some(summary) = summary.filter(|summary| {
                previous_hash.is_none_or(|hash| hash == summary.parent_chain_hash)
            }) else {
                return Ok(false);
            };
            previous_hash = Some(summary.link.chain_hash);
        }
        Ok(true)
    }
}
