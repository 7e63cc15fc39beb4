//! Figures about the chain: slot rate, stalls, block fullness and deciding paths.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::history::{AuditedBlock, History};

/// When each validator delivered each slot, in Unix time.
pub(super) struct Timeline {
    /// Time by slot, for each observed validator.
    pub validator_times: BTreeMap<usize, BTreeMap<u64, u64>>,
    /// For each slot, the median time over the validators that delivered it.
    pub median_times: BTreeMap<u64, u64>,
    /// For each slot, the earliest time.
    pub earliest_times: BTreeMap<u64, u64>,
}

impl Timeline {
    pub fn from_history(history: &History) -> Self {
        let validator_times: BTreeMap<_, _> = history
            .streams
            .keys()
            .map(|&validator| (validator, history.get_finalization_times(validator)))
            .collect();
        let mut times_by_slot: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
        for (&slot, &time_ms) in validator_times.values().flatten() {
            times_by_slot.entry(slot).or_default().push(time_ms);
        }
        let mut timeline = Self {
            validator_times,
            median_times: BTreeMap::new(),
            earliest_times: BTreeMap::new(),
        };
        for (slot, mut times) in times_by_slot {
            times.sort_unstable();
            timeline.earliest_times.insert(slot, times[0]);
            timeline
                .median_times
                .insert(slot, times[(times.len() - 1) / 2]);
        }
        timeline
    }

    /// Returns the slots that the median validator delivered during `window_ms`.
    pub fn list_slots(&self, window_ms: &Range<u64>) -> Vec<u64> {
        self.median_times
            .iter()
            .filter(|(_, time_ms)| window_ms.contains(time_ms))
            .map(|(slot, _)| *slot)
            .collect()
    }

    /// Returns the longest time between consecutive slots at a validator during `window_ms`.
    /// Gaps that overlap the validator's own outage are excluded. Of a gap that overlaps `halts_ms`,
    /// which must be in order, only the longest part outside them counts.
    pub fn find_longest_stall_ms(
        &self,
        history: &History,
        window_ms: &Range<u64>,
        halts_ms: &[Range<u64>],
    ) -> Option<u64> {
        let find_longest_gap = |(&validator, times): (&usize, &BTreeMap<u64, u64>)| {
            let outages = history.list_outages(validator);
            let slots = history.get_active_slots(validator);
            let mut times: Vec<u64> = times
                .range(slots.clone())
                .map(|(_, time_ms)| *time_ms)
                .collect();
            times.sort_unstable();
            // A validator that never delivers again, or never delivered, stalls until the window's edge.
            if slots.start == 0 && times.first().is_none_or(|&first| first > window_ms.start) {
                times.insert(0, window_ms.start);
            }
            if slots.end == u64::MAX && times.last().is_some_and(|&last| last < window_ms.end) {
                times.push(window_ms.end);
            }
            let overlaps = |gap: &[u64], interval: &Range<u64>| {
                gap[0] < interval.end && interval.start < gap[1]
            };
            let measure_longest_part = |gap: &[u64]| {
                let (mut from_ms, mut longest_ms) = (gap[0], 0);
                for halt in halts_ms.iter().filter(|halt| overlaps(gap, halt)) {
                    longest_ms = longest_ms.max(halt.start.saturating_sub(from_ms));
                    from_ms = halt.end;
                }
                longest_ms.max(gap[1].saturating_sub(from_ms))
            };
            times
                .windows(2)
                .filter(|gap| {
                    overlaps(gap, window_ms) && !outages.iter().any(|outage| overlaps(gap, outage))
                })
                .map(measure_longest_part)
                .max()
        };
        self.validator_times
            .iter()
            .filter_map(find_longest_gap)
            .max()
    }
}

/// Returns the audited blocks among `slots`.
pub(super) fn list_blocks<'a>(history: &'a History, slots: &[u64]) -> Vec<&'a AuditedBlock> {
    slots
        .iter()
        .filter_map(|slot| history.blocks.get(slot)?.first())
        .collect()
}

/// Returns the size of `blocks`, and the percentage of it that is skipped transfers.
pub(super) fn measure_blocks(blocks: &[&AuditedBlock]) -> (f64, f64) {
    let total_bytes: f64 = blocks.iter().map(|block| block.byte_size as f64).sum();
    let skipped_bytes: f64 = blocks.iter().map(|block| block.skipped_bytes as f64).sum();
    (total_bytes, 100.0 * skipped_bytes / total_bytes)
}

/// Number of slots by the kind of view that produced their commit certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SlotsByPath {
    /// View 0.
    pub fast: u64,
    /// A later leader view.
    pub backup: u64,
    /// A coin view.
    pub coin: u64,
}

/// One slot. Times count from the end of the warm-up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SlotPoint {
    /// The slot.
    pub slot: u64,
    /// The view of its commit certificate; any view above `backup_views` is a coin view.
    pub view: u32,
    /// The size of its block.
    pub byte_size: usize,
    /// The proposer's timestamp.
    pub proposed_s: f64,
    /// The delivery at the median validator.
    pub finalized_s: f64,
}

/// Figures about the blocks that were finalized during the measurement.
#[derive(Clone, Debug, Serialize)]
pub struct ChainFigures {
    /// Finalized slots per second at the median validator.
    pub slots_per_second: f64,
    /// Mean block size as a percentage of `max_block_bytes`.
    pub block_fullness_percent: f64,
    /// Percentage of block bytes in skipped transfers, the expired ones included.
    pub repeated_bytes_percent: f64,
    /// Percentage of block bytes in expired transfers.
    pub expired_bytes_percent: f64,
    /// Slots by deciding path.
    pub slots_by_path: SlotsByPath,
    /// Every slot that was read, also outside the measurement, for plots.
    pub slot_series: Vec<SlotPoint>,
}

impl ChainFigures {
    pub(super) fn compute_figures(
        history: &History,
        timeline: &Timeline,
        window_ms: &Range<u64>,
    ) -> Self {
        let slots = timeline.list_slots(window_ms);
        let blocks = list_blocks(history, &slots);
        let (total_bytes, repeated_bytes_percent) = measure_blocks(&blocks);
        let expired_bytes: usize = slots
            .iter()
            .filter_map(|slot| history.expired_bytes.get(slot))
            .sum();
        let mut slots_by_path = SlotsByPath::default();
        for block in &blocks {
            match block.view {
                0 => slots_by_path.fast += 1,
                view if view <= history.network.backup_views => slots_by_path.backup += 1,
                _ => slots_by_path.coin += 1,
            }
        }
        let capacity_bytes = blocks.len() as f64 * history.network.max_block_bytes as f64;
        let convert_to_measured_s = |time_ms: u64| (time_ms as f64 - window_ms.start as f64) / 1e3;
        let slot_series = timeline
            .median_times
            .iter()
            .filter_map(|(&slot, &time_ms)| {
                let block = history.blocks.get(&slot)?.first()?;
                Some(SlotPoint {
                    slot,
                    view: block.view,
                    byte_size: block.byte_size,
                    proposed_s: convert_to_measured_s(block.timestamp_ms),
                    finalized_s: convert_to_measured_s(time_ms),
                })
            });
        Self {
            slot_series: slot_series.collect(),
            slots_per_second: slots.len() as f64 * 1e3 / (window_ms.end - window_ms.start) as f64,
            block_fullness_percent: 100.0 * total_bytes / capacity_bytes,
            repeated_bytes_percent,
            expired_bytes_percent: 100.0 * expired_bytes as f64 / total_bytes,
            slots_by_path,
        }
    }
}
