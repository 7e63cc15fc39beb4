//! Leaders that failed in the latest slots (L6). The schedule passes over a leader only a window
//! after its failure, and only if the block's header shows it. Until then its views are timed out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use delmora_types::{CertifiedBlock, FailedLeaders, Slot, ValidatorIndex, View};

use crate::order_statistics::select_nth_highest;
use crate::pipeline::MAX_ACTIVE_SLOTS;

/// A block is compared with this many blocks on each side, so that no block is undersized at a step in the load.
const NEIGHBOR_COUNT: usize = 4;
/// A block is undersized if the median around it is more than this multiple of it.
const UNDERSIZE_FACTOR: usize = 3;
/// Below this median the number of batches in a block is too random to compare.
const MIN_MEDIAN_BATCH_COUNT: usize = 8;
/// A suspect's views are timed out up to this many slots ahead (D1), so their failure is no evidence.
const EARLY_TIMEOUT_SLOTS: u64 = 2 * MAX_ACTIVE_SLOTS;
/// A failed view counts as this many undersized blocks, which flooders can cause by leaving out a leader.
const FAILED_VIEW_WEIGHT: u64 = 4;
/// A leader that keeps failing thus becomes a suspect within eight views, whatever the others' scores.
const MAX_SCORE: u64 = 8 * FAILED_VIEW_WEIGHT;

#[derive(Clone, Copy)]
struct BlockSize {
    /// `None` unless view 0 decided the block. Later slots may have taken a backup's batches (D3).
    leader: Option<ValidatorIndex>,
    batch_count: usize,
    byte_count: usize,
}

#[derive(Default)]
struct Failures {
    score: u64,
    last_slot: Slot,
    /// Failures through this slot are not counted, since the leader was a suspect shortly before.
    ignored_through: Slot,
    /// The last slot in which a failure was put down to a crash, and not counted.
    crash_slot: Option<Slot>,
}

#[derive(Default)]
pub(crate) struct Suspects {
    failures: BTreeMap<ValidatorIndex, Failures>,
    /// The leaders with the highest scores, and among equals those that failed last. Together with the
    /// unreachable validators they are at most `f`.
    leaders: Vec<ValidatorIndex>,
    /// The leaders that would be suspects if no validator were unreachable.
    candidates: Vec<ValidatorIndex>,
    /// Of the slots that are certified and not delivered.
    failed_leaders: BTreeMap<Slot, Vec<ValidatorIndex>>,
    recent_sizes: VecDeque<BlockSize>,
    max_timestamp_ms: Option<u64>,
    /// The last slot whose views the latest halt may have timed out.
    halted_through: Slot,
    /// The list becomes unreliable after this many more blocks, unless a leader view decides one without congestion.
    reliable_block_count: u64,
}

impl Suspects {
    pub fn contains(&self, leader: ValidatorIndex) -> bool {
        self.leaders.contains(&leader)
    }

    /// Returns whether the list distinguishes faulty leaders from others. While no leader view
    /// succeeds, as under asynchrony, the suspects are an arbitrary `f` validators.
    pub fn is_reliable(&self) -> bool {
        self.reliable_block_count > 0
    }

    /// Keeps the recorded blocks from counting as undersized.
    pub fn clear_sizes(&mut self) {
        self.recent_sizes.clear();
    }

    pub fn set_failed_leaders(&mut self, slot: Slot, leaders: Vec<ValidatorIndex>) {
        self.failed_leaders.insert(slot, leaders);
    }

    /// Records the next block of the chain, whose slot has `leader_count` leader views. With 0, none counts.
    pub fn record_block(
        &mut self,
        certified: &CertifiedBlock,
        leader_count: usize,
        max_faults: usize,
        unreachable: &[ValidatorIndex],
        is_recovering: impl Fn(ValidatorIndex) -> bool,
    ) {
        let CertifiedBlock { block, certificate } = certified;
        let header = block.get_header();
        let failed = (self.failed_leaders.remove(&header.slot)).filter(|_| leader_count > 0);
        self.failed_leaders.retain(|slot, _| *slot > header.slot);
        self.record_deciding_view((certificate.view.0 as usize) < leader_count);
        self.record_failed_views(
            header.slot,
            header.timestamp_ms,
            &failed.unwrap_or_default(),
            &is_recovering,
        );
        if certificate.view == View(0) {
            self.record_success(header.slot, header.proposer);
        }
        let size = BlockSize {
            leader: (certificate.view == View(0)).then_some(header.proposer),
            batch_count: block.get_batches().len(),
            byte_count: block.get_byte_size(),
        };
        self.record_size(header.slot, size, is_recovering);
        self.select_suspects(header.slot, max_faults, unreachable);
    }

    /// Validators wait for different times, so their lists can differ. If a suspect's view succeeds, most
    /// do not suspect it, and skipping it would only withhold a vote. A candidate is cleared too, or it
    /// would become a suspect when an unreachable validator returns.
    fn record_success(&mut self, slot: Slot, leader: ValidatorIndex) {
        if (self.contains(leader) || self.candidates.contains(&leader))
            && let Some(failures) = self.failures.get_mut(&leader)
            && failures.last_slot + EARLY_TIMEOUT_SLOTS < slot
        {
            (failures.score, failures.ignored_through) = (0, slot);
        }
    }

    fn record_deciding_view(&mut self, is_leader_view: bool) {
        self.reliable_block_count = match is_leader_view {
            true => MAX_ACTIVE_SLOTS,
            false => self.reliable_block_count.saturating_sub(1),
        };
    }

    fn record_size(
        &mut self,
        slot: Slot,
        size: BlockSize,
        is_recovering: impl Fn(ValidatorIndex) -> bool,
    ) {
        if let Some(leader) = self.add_size(size)
            && !(is_recovering(leader) && self.try_record_crash(slot, leader))
        {
            self.add_failure(slot, leader, 1);
        }
    }

    fn record_failed_views(
        &mut self,
        slot: Slot,
        timestamp_ms: u64,
        leaders: &[ValidatorIndex],
        is_recovering: impl Fn(ValidatorIndex) -> bool,
    ) {
        let previous_ms = self.max_timestamp_ms.unwrap_or(timestamp_ms);
        self.max_timestamp_ms = Some(previous_ms.max(timestamp_ms));
        if timestamp_ms.saturating_sub(previous_ms) > FailedLeaders::MAX_SLOT_DELAY_MS {
            self.halted_through = slot + EARLY_TIMEOUT_SLOTS;
        }
        if slot > self.halted_through {
            for &leader in leaders {
                if !(is_recovering(leader) && self.try_record_crash(slot, leader)) {
                    self.add_failure(slot, leader, FAILED_VIEW_WEIGHT);
                }
            }
        }
    }

    /// A leader that has crashed is skipped while it is down, and needs no score. A faulty one could
    /// feign a crash before each of its views, so this returns `false` for a second crash.
    fn try_record_crash(&mut self, slot: Slot, leader: ValidatorIndex) -> bool {
        let crash_slot = &mut self.failures.entry(leader).or_default().crash_slot;
        crash_slot.take_if(|crash_slot| *crash_slot + FailedLeaders::RETENTION_SLOTS <= slot);
        // One crash can fail the leader's views in all the active slots.
        slot < *crash_slot.get_or_insert(slot) + MAX_ACTIVE_SLOTS
    }

    fn add_failure(&mut self, slot: Slot, leader: ValidatorIndex, weight: u64) {
        let failures = self.failures.entry(leader).or_default();
        if slot > failures.ignored_through {
            failures.score = (failures.score + weight).min(MAX_SCORE);
            failures.last_slot = slot;
        }
    }

    /// The `unreachable` validators are skipped too. With over `f` in all, the failed leaders of the
    /// schedule (S6) could leave fewer proposers than L5 requires.
    fn select_suspects(&mut self, slot: Slot, max_faults: usize, unreachable: &[ValidatorIndex]) {
        let mut ranked = Vec::new();
        for (leader, failures) in &mut self.failures {
            if failures.score > 0 && failures.last_slot + FailedLeaders::RETENTION_SLOTS > slot {
                ranked.push((*leader, failures));
            } else {
                failures.score = 0;
            }
        }
        ranked.sort_by_key(|(_, failures)| Reverse((failures.score, failures.last_slot)));
        self.candidates = Vec::from_iter(ranked.iter().take(max_faults).map(|(leader, _)| *leader));
        let mut spare_count = max_faults.saturating_sub(unreachable.len());
        ranked.retain(|(leader, _)| {
            let is_counted = !unreachable.contains(leader);
            let is_kept = !is_counted || spare_count > 0;
            spare_count = spare_count.saturating_sub(is_counted.into());
            is_kept
        });
        self.leaders.clear();
        for (leader, failures) in ranked.into_iter().take(max_faults) {
            failures.ignored_through = slot + EARLY_TIMEOUT_SLOTS;
            self.leaders.push(leader);
        }
    }

    /// Returns the leader of the block `NEIGHBOR_COUNT` before this one, if that is undersized.
    fn add_size(&mut self, size: BlockSize) -> Option<ValidatorIndex> {
        self.recent_sizes.push_front(size);
        self.recent_sizes.truncate(2 * NEIGHBOR_COUNT + 1);
        let middle = self.recent_sizes.get(NEIGHBOR_COUNT)?;
        let get_median = |get_count: fn(&BlockSize) -> usize| {
            select_nth_highest(self.recent_sizes.iter().map(get_count), NEIGHBOR_COUNT)
        };
        let (batch_count, byte_count) = (
            get_median(|size| size.batch_count),
            get_median(|size| size.byte_count),
        );
        let is_undersized = middle.batch_count * UNDERSIZE_FACTOR < batch_count
            || middle.byte_count * UNDERSIZE_FACTOR < byte_count;
        middle
            .leader
            .filter(|_| is_undersized && batch_count >= MIN_MEDIAN_BATCH_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the undersized blocks among those with `batch_counts`.
    fn list_undersized(batch_counts: &[usize]) -> Vec<u16> {
        let mut suspects = Suspects::default();
        let sizes = (0..).zip(batch_counts).map(|(index, count)| BlockSize {
            leader: Some(ValidatorIndex(index)),
            batch_count: *count,
            byte_count: count * 1_000,
        });
        sizes
            .filter_map(|size| suspects.add_size(size))
            .map(|leader| leader.0)
            .collect()
    }

    #[test]
    fn a_block_is_undersized_only_between_larger_ones() {
        assert_eq!(
            list_undersized(&[90, 90, 90, 0, 1, 270, 90, 40, 140, 90, 90, 90]),
            [3, 4]
        );
        assert_eq!(list_undersized(&[[0; 6], [90; 6], [0; 6]].concat()), [0; 0]);
        assert_eq!(list_undersized(&[4, 4, 4, 4, 0, 4, 4, 4, 4]), [0; 0]);
    }

    /// Records that `leaders` failed in `slot`, whose block is stamped `delay_ms` late. Returns the suspects for `f` = 2.
    fn fail_views(suspects: &mut Suspects, slot: u64, delay_ms: u64, leaders: &[u16]) -> Vec<u16> {
        let leaders = Vec::from_iter(leaders.iter().copied().map(ValidatorIndex));
        suspects.record_failed_views(Slot(slot), 250 * slot + delay_ms, &leaders, |_| false);
        suspects.select_suspects(Slot(slot), 2, &[]);
        Vec::from_iter((0..7).filter(|index| suspects.contains(ValidatorIndex(*index))))
    }

    #[test]
    fn early_timeouts_do_not_return_a_replaced_suspect_to_the_list() {
        let suspects = &mut Suspects::default();
        fail_views(suspects, 1, 0, &[0]);
        assert_eq!(fail_views(suspects, 2, 0, &[1, 2]), [1, 2]);
        assert_eq!(fail_views(suspects, 17, 0, &[0]), [1, 2]);
        assert_eq!(fail_views(suspects, 18, 0, &[0]), [0, 1]);
    }

    #[test]
    fn leaders_that_failed_often_are_replaced_by_the_eighth_failure_and_expire() {
        let suspects = &mut Suspects::default();
        for leader in [1, 2].repeat(100) {
            suspects.add_failure(Slot(1), ValidatorIndex(leader), FAILED_VIEW_WEIGHT);
        }
        for slot in 2..9 {
            assert_eq!(fail_views(suspects, slot, 0, &[0]), [1, 2]);
        }
        assert_eq!(fail_views(suspects, 9, 0, &[0]), [0, 1]);
        suspects.select_suspects(Slot(9) + FailedLeaders::RETENTION_SLOTS, 2, &[]);
        assert_eq!(suspects.leaders, []);
    }

    #[test]
    fn an_undersized_block_does_not_replace_a_leader_whose_view_failed() {
        let suspects = &mut Suspects::default();
        fail_views(suspects, 1, 0, &[1, 2]);
        for (slot, batch_count) in (2..).zip([90, 90, 90, 90, 0, 90, 90, 90, 90]) {
            let size = BlockSize {
                leader: Some(ValidatorIndex(0)),
                batch_count,
                byte_count: batch_count,
            };
            suspects.record_size(Slot(slot), size, |_| false);
        }
        assert!(suspects.failures.contains_key(&ValidatorIndex(0)));
        assert_eq!(fail_views(suspects, 11, 0, &[]), [1, 2]);
    }

    #[test]
    fn the_list_is_reliable_while_a_leader_view_decided_one_of_the_last_eight_blocks() {
        let mut suspects = Suspects::default();
        assert!(!suspects.is_reliable());
        suspects.record_deciding_view(true);
        (0..7).for_each(|_| suspects.record_deciding_view(false));
        assert!(suspects.is_reliable());
        suspects.record_deciding_view(false);
        assert!(!suspects.is_reliable());
    }

    #[test]
    fn a_suspect_whose_later_view_succeeds_is_cleared() {
        let suspects = &mut Suspects::default();
        fail_views(suspects, 1, 0, &[0]);
        suspects.record_success(Slot(17), ValidatorIndex(0));
        assert_eq!(fail_views(suspects, 17, 0, &[]), [0]);
        suspects.record_success(Slot(18), ValidatorIndex(0));
        assert_eq!(fail_views(suspects, 18, 0, &[]), [0; 0]);
        assert_eq!(fail_views(suspects, 19, 0, &[0]), [0]);
    }

    #[test]
    fn only_the_second_crash_within_the_retention_makes_a_suspect() {
        let suspects = &mut Suspects::default();
        let leader = ValidatorIndex(0);
        for (slot, is_suspect) in [(1, false), (2, false), (2_401, false), (2_420, true)] {
            suspects.record_failed_views(Slot(slot), 0, &[leader], |_| true);
            suspects.select_suspects(Slot(slot), 2, &[]);
            assert_eq!(suspects.contains(leader), is_suspect, "slot {slot}");
        }
    }

    /// KB921.
    #[test]
    fn suspects_and_unreachable_validators_are_at_most_f_together() {
        let suspects = &mut Suspects::default();
        fail_views(suspects, 1, 0, &[0]);
        fail_views(suspects, 2, 0, &[1]);
        for (unreachable, expected) in [
            (&[5][..], &[1][..]),
            (&[5, 6], &[]),
            (&[0], &[1, 0]),
            (&[0, 5], &[0]),
            (&[], &[1, 0]),
        ] {
            let unreachable = Vec::from_iter(unreachable.iter().copied().map(ValidatorIndex));
            suspects.select_suspects(Slot(3), 2, &unreachable);
            let indexes = Vec::from_iter(suspects.leaders.iter().map(|leader| leader.0));
            assert_eq!(indexes, expected, "unreachable: {unreachable:?}");
        }
    }

    /// KB1131.
    #[test]
    fn a_success_beside_f_unreachable_validators_clears_an_earlier_failure() {
        let (suspects, leader) = (&mut Suspects::default(), ValidatorIndex(0));
        fail_views(suspects, 1, 0, &[0]);
        suspects.select_suspects(Slot(2), 2, &[5, 6].map(ValidatorIndex));
        suspects.record_success(Slot(100), leader);
        suspects.select_suspects(Slot(101), 2, &[]);
        assert!(
            !suspects.contains(leader),
            "a leader that has succeeded becomes a suspect"
        );
    }

    #[test]
    fn the_views_of_a_halt_count_against_no_leader() {
        let suspects = &mut Suspects::default();
        fail_views(suspects, 1, 0, &[0]);
        assert_eq!(fail_views(suspects, 2, 20_000, &[1]), [0]);
        assert_eq!(fail_views(suspects, 9, 20_000, &[2]), [0]);
        assert_eq!(fail_views(suspects, 19, 20_000, &[3]), [0, 3]);
    }
}
