//! Flow control: the wire bytes that each member may have undecided.
//!
//! A window is the member's bytes that blocks decided in the last *period*, plus spare bytes. A lasting
//! backlog cuts the spare bytes to a floor, so the queue settles at one period of waiting. The floor is equal
//! for all members, so a larger offer earns no lasting advantage in proportion. Exact shares are the sealer's.

use std::collections::VecDeque;

use ahash::HashMap;
use delmora_types::{MemberId, Slot};

/// The spare bytes of a backlogged member, and the largest queue that is no backlog.
const FLOOR_BYTES: usize = 8 << 10;
/// Without a backlog, the spare bytes double within this many slots.
const DOUBLING_SLOTS: u64 = 3;
/// The period exceeds the blocks' latency by this, so a slow chain is not taken for a backlog.
const QUEUE_SLOTS: u64 = 3;
const MIN_PERIOD_SLOTS: u64 = 4;
const MAX_PERIOD_SLOTS: u64 = 16;
/// For this long after a cut, a backlog cuts the spare bytes again at once.
const CUT_MEMORY_SLOTS: u64 = 32;
/// The most that one block advances the progress clock.
const MAX_CLOCK_STEP_SLOTS: u64 = 2;
/// The inverse weight of one block in the mean latency.
const LATENCY_SMOOTHING_BLOCKS: u64 = 4;

/// One member's window at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowState {
    /// Runs are admitted while `undecided_bytes` is below it.
    pub window_bytes: usize,
    pub undecided_bytes: usize,
    /// The last slot that decided one of the member's pending transfers, or 0.
    pub decided_slot: Slot,
}

impl WindowState {
    /// Returns the bytes by which `undecided_bytes` is below the window.
    pub fn get_free_bytes(&self) -> usize {
        self.window_bytes.saturating_sub(self.undecided_bytes)
    }
}

/// The times of a finalized block.
pub(crate) struct BlockTiming {
    pub slot: Slot,
    pub slot_interval_ms: u64,
    /// From its timestamp to its publication.
    pub latency_ms: u64,
    /// The time of its publication.
    pub monotonic_ms: u64,
}

/// Pending transfers of one member that a block has decided.
pub(crate) struct DecidedRange {
    pub member: MemberId,
    pub byte_count: usize,
    /// The monotonic time of their admission.
    pub admitted_ms: u64,
}

#[derive(Default)]
struct Account {
    undecided_bytes: usize,
    /// The bytes that blocks decided over the longest period, by progress time, oldest first.
    decided_bytes: VecDeque<(u64, usize)>,
    decided_slot: Slot,
    /// The progress time since which every block that decided some of its bytes has left a backlog.
    backlog_start_ms: Option<u64>,
    /// The progress time at which the spare bytes were last cut.
    cut_ms: Option<u64>,
}

impl Account {
    /// `min_wait_ms` is the wait of the youngest of the `byte_count` decided bytes. Older transfers
    /// that are stuck in a lost batch therefore make no backlog.
    fn record_block(&mut self, clock: &ProgressClock, byte_count: usize, min_wait_ms: u64) {
        let (now_ms, interval_ms) = (clock.now_ms, clock.slot_interval_ms);
        self.undecided_bytes -= byte_count;
        let is_old =
            |(time_ms, _): &mut (u64, _)| *time_ms + MAX_PERIOD_SLOTS * interval_ms <= now_ms;
        while self.decided_bytes.pop_front_if(is_old).is_some() {}
        match self.decided_bytes.back_mut() {
            Some((time_ms, sum)) if *time_ms == now_ms => *sum += byte_count,
            _ => self.decided_bytes.push_back((now_ms, byte_count)),
        }
        if min_wait_ms < clock.period_ms || self.undecided_bytes <= FLOOR_BYTES {
            self.backlog_start_ms = None;
            return;
        }
        let is_lasting = *self.backlog_start_ms.get_or_insert(now_ms) + clock.period_ms <= now_ms;
        let is_recent = |cut_ms| now_ms < cut_ms + CUT_MEMORY_SLOTS * interval_ms;
        if is_lasting || self.cut_ms.is_some_and(is_recent) {
            self.cut_ms = Some(now_ms);
        }
    }

    fn compute_window_bytes(&self, clock: &ProgressClock) -> usize {
        let Some(cut_ms) = self.cut_ms else {
            return usize::MAX;
        };
        let doubling_count = (clock.now_ms - cut_ms) / (DOUBLING_SLOTS * clock.slot_interval_ms);
        let spare_bytes = (FLOOR_BYTES as u64) << doubling_count.min(32);
        let recent = (self.decided_bytes.iter().rev())
            .take_while(|(time_ms, _)| time_ms + clock.period_ms > clock.now_ms);
        let decided_bytes: usize = recent.map(|(_, byte_count)| byte_count).sum();
        decided_bytes.saturating_add(spare_bytes.try_into().unwrap_or(usize::MAX))
    }
}

/// A clock that only blocks advance. A halt therefore makes no backlog, since nothing predicts its end.
#[derive(Default)]
struct ProgressClock {
    now_ms: u64,
    last_block_ms: Option<u64>,
    slot_interval_ms: u64,
    mean_latency_ms: u64,
    period_ms: u64,
}

impl ProgressClock {
    fn record_block(&mut self, block: &BlockTiming) {
        let interval_ms = block.slot_interval_ms;
        let last_ms = self.last_block_ms.replace(block.monotonic_ms);
        let elapsed_ms = last_ms.map_or(0, |last_ms| block.monotonic_ms.saturating_sub(last_ms));
        self.now_ms += elapsed_ms.min(MAX_CLOCK_STEP_SLOTS * interval_ms);
        self.slot_interval_ms = interval_ms;
        let latency_ms = (block.latency_ms).min((MAX_PERIOD_SLOTS - QUEUE_SLOTS) * interval_ms);
        self.mean_latency_ms = (self.mean_latency_ms * (LATENCY_SMOOTHING_BLOCKS - 1) + latency_ms)
            / LATENCY_SMOOTHING_BLOCKS;
        self.period_ms = (self.mean_latency_ms + QUEUE_SLOTS * interval_ms).clamp(
            MIN_PERIOD_SLOTS * interval_ms,
            MAX_PERIOD_SLOTS * interval_ms,
        );
    }
}

/// The windows of all members.
#[derive(Default)]
pub(crate) struct Windows {
    clock: ProgressClock,
    accounts: HashMap<MemberId, Account>,
}

impl Windows {
    /// Returns the window of `member`, which is `usize::MAX` until its first lasting backlog.
    pub fn get_state(&self, member: MemberId) -> WindowState {
        let unused = Account::default();
        let account = self.accounts.get(&member).unwrap_or(&unused);
        WindowState {
            window_bytes: account.compute_window_bytes(&self.clock),
            undecided_bytes: account.undecided_bytes,
            decided_slot: account.decided_slot,
        }
    }

    /// Counts `byte_count` bytes as undecided, beyond any window.
    pub fn add_bytes(&mut self, member: MemberId, byte_count: usize) {
        self.accounts.entry(member).or_default().undecided_bytes += byte_count;
    }

    /// Removes undecided bytes that no block has decided.
    pub fn remove_bytes(&mut self, member: MemberId, byte_count: usize) {
        self.accounts.entry(member).or_default().undecided_bytes -= byte_count;
    }

    /// Advances the clock, and removes the bytes that `block` has decided.
    ///
    /// Only a block that decides some of a member's bytes can leave a backlog. One that decides none
    /// shows a fault or a censoring leader, and a smaller window would only delay the member further.
    pub fn record_block(&mut self, block: &BlockTiming, mut ranges: Vec<DecidedRange>) {
        self.clock.record_block(block);
        ranges.sort_unstable_by_key(|range| (range.member, range.admitted_ms));
        for ranges in ranges.chunk_by(|left, right| left.member == right.member) {
            let youngest = &ranges[ranges.len() - 1];
            let byte_count = ranges.iter().map(|range| range.byte_count).sum();
            let min_wait_ms = block.monotonic_ms.saturating_sub(youngest.admitted_ms);
            let account = self.accounts.entry(youngest.member).or_default();
            account.decided_slot = block.slot;
            account.record_block(&self.clock, byte_count, min_wait_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 250;
    const BLOCK_BYTES: usize = 1_000_000;
    /// Stands for the memory quota.
    const MAX_UNDECIDED_BYTES: usize = 10 * BLOCK_BYTES;

    /// A chain that takes the members' bytes from one FIFO queue, which favors no member.
    #[derive(Default)]
    struct Chain {
        windows: Windows,
        slot: u64,
        now_ms: u64,
        /// The blocks' latency. No bytes are decided sooner.
        latency_slots: u64,
        /// Each admission with its slot.
        queue: VecDeque<(u64, DecidedRange)>,
    }

    impl Chain {
        fn get_state(&self, member: u32) -> WindowState {
            self.windows.get_state(MemberId(member))
        }

        /// Returns how many of `byte_count` bytes are admitted.
        fn offer_bytes(&mut self, member: u32, byte_count: usize) -> usize {
            let state = self.get_state(member);
            let byte_count = (byte_count.min(state.get_free_bytes()))
                .min(MAX_UNDECIDED_BYTES - state.undecided_bytes);
            self.windows.add_bytes(MemberId(member), byte_count);
            let range = DecidedRange {
                member: MemberId(member),
                byte_count,
                admitted_ms: self.now_ms,
            };
            self.queue
                .extend((byte_count > 0).then_some((self.slot, range)));
            byte_count
        }

        /// Returns the bytes of a block of up to `max_bytes`, which follows after `delay_ms`.
        fn finalize_block(&mut self, delay_ms: u64, max_bytes: usize) -> usize {
            (self.slot, self.now_ms) = (self.slot + 1, self.now_ms + delay_ms);
            let (mut ranges, mut free_bytes) = (Vec::new(), max_bytes);
            while free_bytes > 0
                && let Some((slot, queued)) = self.queue.front_mut()
                && *slot + self.latency_slots < self.slot
            {
                let byte_count = free_bytes.min(queued.byte_count);
                ranges.push(DecidedRange {
                    byte_count,
                    ..*queued
                });
                (free_bytes, queued.byte_count) =
                    (free_bytes - byte_count, queued.byte_count - byte_count);
                self.queue
                    .pop_front_if(|(_, queued)| queued.byte_count == 0);
            }
            let timing = BlockTiming {
                slot: Slot(self.slot),
                slot_interval_ms: INTERVAL_MS,
                latency_ms: self.latency_slots * INTERVAL_MS,
                monotonic_ms: self.now_ms,
            };
            self.windows.record_block(&timing, ranges);
            max_bytes - free_bytes
        }

        fn start(latency_slots: u64) -> Self {
            let mut chain = Self {
                latency_slots,
                ..Self::default()
            };
            (0..20).for_each(|_| assert_eq!(chain.finalize_block(INTERVAL_MS, BLOCK_BYTES), 0));
            chain
        }
    }

    #[test]
    fn an_overload_keeps_blocks_full_and_the_queue_near_one_period() {
        for (factor, latency_slots) in [(2, 1), (10, 1), (2, 6), (10, 6)] {
            let mut chain = Chain::start(latency_slots);
            for slot in 0..400 {
                chain.offer_bytes(0, factor * BLOCK_BYTES);
                let byte_count = chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
                let queued_slots = (chain.get_state(0).undecided_bytes / BLOCK_BYTES) as u64;
                assert!(slot < latency_slots || byte_count == BLOCK_BYTES, "{slot}");
                assert!(
                    slot < 60 || queued_slots <= latency_slots + 4,
                    "{queued_slots} blocks are queued in slot {slot}"
                );
            }
        }
    }

    #[test]
    fn ten_times_the_offer_gets_under_twice_the_rate_and_a_small_member_is_never_refused() {
        let (mut chain, mut admitted_bytes) = (Chain::start(1), [0; 2]);
        for slot in 0..2000 {
            for (member, factor) in [(0, 10), (1, 1)] {
                let byte_count = chain.offer_bytes(member, factor * BLOCK_BYTES);
                admitted_bytes[member as usize] += if slot < 1500 { 0 } else { byte_count };
            }
            assert_eq!(chain.offer_bytes(2, 400), 400);
            chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
        }
        let [larger_bytes, smaller_bytes] = admitted_bytes;
        assert!(2 * smaller_bytes > larger_bytes, "{admitted_bytes:?}");
    }

    #[test]
    fn a_load_that_the_chain_carries_is_never_limited() {
        // A step in the load, on a fast and on a slow chain.
        for latency_slots in [1, 8] {
            let mut chain = Chain::start(latency_slots);
            for byte_count in [[1000; 20], [BLOCK_BYTES; 20]].concat() {
                chain.offer_bytes(0, byte_count);
                chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
            }
            assert_eq!(chain.get_state(0).window_bytes, usize::MAX);
        }
    }

    #[test]
    fn neither_a_halt_nor_blocks_without_the_member_limit_it() {
        let mut chain = Chain::start(0);
        chain.offer_bytes(0, 2 * BLOCK_BYTES);
        assert_eq!(chain.finalize_block(120_000, BLOCK_BYTES), BLOCK_BYTES);
        (0..20).for_each(|_| assert_eq!(chain.finalize_block(INTERVAL_MS, 0), 0));
        assert_eq!(chain.finalize_block(INTERVAL_MS, BLOCK_BYTES), BLOCK_BYTES);
        assert_eq!(chain.get_state(0).window_bytes, usize::MAX);
    }

    #[test]
    fn a_lost_batch_does_not_limit_the_transfers_after_it() {
        let mut chain = Chain::start(1);
        chain.offer_bytes(0, BLOCK_BYTES);
        chain.queue.clear();
        for _ in 0..40 {
            assert_eq!(chain.offer_bytes(0, 20_000), 20_000);
            chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
        }
    }

    #[test]
    fn a_backlog_limits_only_its_member_and_the_window_reopens_after_it() {
        let mut chain = Chain::start(0);
        chain.offer_bytes(0, 9 * BLOCK_BYTES);
        // The fourth block leaves a backlog, which has lasted for a period at the eighth.
        for _ in 0..8 {
            assert_eq!(chain.get_state(0).window_bytes, usize::MAX);
            chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
        }
        let expected = WindowState {
            window_bytes: 4 * BLOCK_BYTES + FLOOR_BYTES,
            undecided_bytes: BLOCK_BYTES,
            decided_slot: Slot(chain.slot),
        };
        assert_eq!(chain.get_state(0), expected);
        assert_eq!(chain.get_state(1).window_bytes, usize::MAX);
        for _ in 0..33 {
            chain.finalize_block(INTERVAL_MS, BLOCK_BYTES);
        }
        assert!(chain.get_state(0).window_bytes > MAX_UNDECIDED_BYTES);
    }
}
