//! Flow control: the wire bytes that each member may have undecided.
//!
//! A window is the member's bytes that blocks decided in the last *period*, plus spare bytes. A backlog
//! cuts the spare bytes to a floor, so the queue settles at one period of waiting. The floor is equal
//! for all members, which moves the rates of backlogged members toward equal ones.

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

/// A member's traffic from one block to the next.
#[derive(Default)]
struct Sample {
    progress_ms: u64,
    admitted_bytes: usize,
    decided_bytes: usize,
}

#[derive(Default)]
struct Account {
    undecided_bytes: usize,
    /// Oldest first, over the longest period.
    samples: VecDeque<Sample>,
    /// The progress time of the last block that left a backlog.
    backlog_ms: Option<u64>,
    decided_slot: Slot,
}

impl Account {
    fn open_sample(&mut self, clock: &ProgressClock) -> &mut Sample {
        let max_age_ms = (MAX_PERIOD_SLOTS + 1) * clock.slot_interval_ms;
        let is_old = |sample: &mut Sample| sample.progress_ms + max_age_ms <= clock.now_ms;
        while self.samples.pop_front_if(is_old).is_some() {}
        if (self.samples.back()).is_none_or(|sample| sample.progress_ms != clock.now_ms) {
            self.samples.push_back(Sample {
                progress_ms: clock.now_ms,
                ..Sample::default()
            });
        }
        self.samples.back_mut().expect("a sample was pushed")
    }

    fn iter_samples(&self, now_ms: u64, period_ms: u64) -> impl Iterator<Item = &Sample> {
        (self.samples.iter().rev()).take_while(move |item| item.progress_ms + period_ms > now_ms)
    }

    /// Returns whether the oldest bytes have waited for a whole period, counted as in a FIFO queue. A
    /// single transfer that is stuck therefore makes no backlog.
    fn has_backlog(&self, clock: &ProgressClock) -> bool {
        // A sample's admissions are up to one slot later than its time.
        let samples = self.iter_samples(clock.now_ms, clock.period_ms + clock.slot_interval_ms);
        let admitted_bytes: usize = samples.map(|sample| sample.admitted_bytes).sum();
        self.undecided_bytes > admitted_bytes.max(FLOOR_BYTES)
    }

    fn compute_window_bytes(&self, clock: &ProgressClock) -> usize {
        let Some(backlog_ms) = self.backlog_ms else {
            return usize::MAX;
        };
        let doubling_count =
            (clock.now_ms - backlog_ms) / (DOUBLING_SLOTS * clock.slot_interval_ms);
        let spare_bytes = (FLOOR_BYTES as u64) << doubling_count.min(32);
        let samples = self.iter_samples(clock.now_ms, clock.period_ms);
        let decided_bytes: usize = samples.map(|sample| sample.decided_bytes).sum();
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
    /// Returns the window of `member`, which is `usize::MAX` until its first backlog.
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
        let account = self.accounts.entry(member).or_default();
        account.undecided_bytes += byte_count;
        account.open_sample(&self.clock).admitted_bytes += byte_count;
    }

    /// Removes undecided bytes that no block has decided.
    pub fn remove_bytes(&mut self, member: MemberId, byte_count: usize) {
        self.accounts.entry(member).or_default().undecided_bytes -= byte_count;
    }

    /// Advances the clock, and removes the bytes that `block` has decided.
    ///
    /// Only a block that decides some of a member's bytes can leave a backlog. One that decides none
    /// shows a fault or a censoring leader, and a smaller window would only delay the member further.
    pub fn record_block(&mut self, block: &BlockTiming, decided_bytes: &[(MemberId, usize)]) {
        self.clock.record_block(block);
        for &(member, byte_count) in decided_bytes {
            let account = self.accounts.entry(member).or_default();
            account.undecided_bytes -= byte_count;
            account.open_sample(&self.clock).decided_bytes += byte_count;
        }
        for (member, _) in decided_bytes {
            let account = self.accounts.entry(*member).or_default();
            if std::mem::replace(&mut account.decided_slot, block.slot) != block.slot
                && account.has_backlog(&self.clock)
            {
                account.backlog_ms = Some(self.clock.now_ms);
            }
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
        queue: VecDeque<(u64, MemberId, usize)>,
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
            (self.queue).push_back((self.slot, MemberId(member), byte_count));
            byte_count
        }

        /// Returns the bytes of a block of up to `max_bytes`, which follows after `delay_ms`.
        fn finalize_block(&mut self, delay_ms: u64, max_bytes: usize) -> usize {
            (self.slot, self.now_ms) = (self.slot + 1, self.now_ms + delay_ms);
            let (mut decided_bytes, mut free_bytes) = (Vec::new(), max_bytes);
            while free_bytes > 0
                && let Some((slot, member, queued_bytes)) = self.queue.front_mut()
                && *slot + self.latency_slots < self.slot
            {
                let byte_count = free_bytes.min(*queued_bytes);
                decided_bytes.extend((byte_count > 0).then_some((*member, byte_count)));
                (free_bytes, *queued_bytes) = (free_bytes - byte_count, *queued_bytes - byte_count);
                self.queue.pop_front_if(|(_, _, bytes)| *bytes == 0);
            }
            let timing = BlockTiming {
                slot: Slot(self.slot),
                slot_interval_ms: INTERVAL_MS,
                latency_ms: self.latency_slots * INTERVAL_MS,
                monotonic_ms: self.now_ms,
            };
            self.windows.record_block(&timing, &decided_bytes);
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
                    slot < 40 || queued_slots <= latency_slots + 4,
                    "{queued_slots} blocks are queued in slot {slot}"
                );
            }
        }
    }

    #[test]
    fn backlogged_members_converge_on_equal_rates_and_a_small_one_is_never_refused() {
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
        assert!(10 * smaller_bytes > 8 * larger_bytes, "{admitted_bytes:?}");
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
    fn a_backlog_limits_only_its_member_and_the_window_reopens_after_it() {
        let mut chain = Chain::start(0);
        chain.offer_bytes(0, 6 * BLOCK_BYTES);
        for _ in 0..5 {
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
