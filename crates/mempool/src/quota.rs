//! Quotas of pending transfers, in bytes and in waiting time (`journal/api-overload.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ahash::HashMap;
use delmora_types::MemberId;

use crate::member_queue::MemberQueue;

/// A transfer is queued if the time to its deadline is this many times its expected wait, which is
/// a rough estimate and excludes the slots from its seal to its block.
const DEADLINE_SAFETY_FACTOR: u64 = 2;
/// The expected wait from which a queue does not run empty while its client obeys `Retry-After`.
const RETRY_AFTER_WAIT_MS: u64 = 2000;
/// The most that one block advances the progress clock.
const MAX_CLOCK_STEP_MS: u64 = 500;

/// A queue of up to this size waits for the chain, not for itself, so a refusal would not shorten it.
/// It is about 200 ordinary transfers.
const MAX_EXEMPT_BYTES: usize = 180_000;

/// Limits on the sum of [`crate::Run::get_pending_size`].
#[derive(Clone, Copy, Debug)]
pub struct PendingLimits {
    /// Over the runs of one member.
    pub max_member_bytes: usize,
    /// Over all runs.
    pub max_total_bytes: usize,
}

impl Default for PendingLimits {
    fn default() -> Self {
        Self {
            max_member_bytes: 20_000_000,
            max_total_bytes: 40_000_000,
        }
    }
}

/// Why a transfer is not queued. Its sender may retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    Bytes,
    Deadline,
    Verification,
    Configuration,
}

impl Overload {
    /// Returns the `reason` of the transfer's result.
    pub fn get_reason(self) -> &'static str {
        match self {
            Self::Bytes => "the member's quota of pending transfers is full",
            Self::Verification => "it has waited 2 s for its signature check",
            Self::Deadline => "it would expire behind the member's pending transfers",
            Self::Configuration => "the configuration has changed",
        }
    }
}

/// Bytes that a quota counts until this is dropped. The drop takes no lock, since the consensus thread
/// must not wait for a thread of lower priority.
pub(crate) struct Charge {
    byte_count: usize,
    /// Those of the member and of all members.
    counters: [Arc<AtomicUsize>; 2],
}

impl Drop for Charge {
    fn drop(&mut self) {
        for counter in &self.counters {
            counter.fetch_sub(self.byte_count, Relaxed);
        }
    }
}

#[derive(Default)]
struct Account {
    charged_bytes: Arc<AtomicUsize>,
    /// It still holds the bytes that were released since [`Account::get_queue`].
    queue: MemberQueue,
}

impl Account {
    fn get_queue(&mut self) -> &mut MemberQueue {
        (self.queue).remove_bytes(self.queue.byte_count - self.charged_bytes.load(Relaxed));
        &mut self.queue
    }
}

/// Accounts for the memory of pending transfers, per member and in total.
///
/// A quarter of the total is split equally between the members, so a small member is always
/// admitted. Beyond its share a member may hold no more than twice what remains free of the other
/// three quarters, so `k` saturating members converge on `2 / (2k + 1)` each.
pub(crate) struct Quota {
    limits: PendingLimits,
    pub member_count: usize,
    accounts: HashMap<MemberId, Account>,
    pub total_bytes: Arc<AtomicUsize>,
    /// A clock that only blocks advance. A halt therefore makes no backlog, since nothing predicts its end.
    progress_ms: u64,
    last_block_ms: Option<u64>,
}

impl Quota {
    pub fn new(limits: PendingLimits, member_count: usize) -> Self {
        Self {
            limits,
            member_count,
            accounts: HashMap::default(),
            total_bytes: Arc::default(),
            progress_ms: 0,
            last_block_ms: None,
        }
    }

    pub fn get_member_bytes(&self, member: MemberId) -> usize {
        (self.accounts.get(&member)).map_or(0, |account| account.charged_bytes.load(Relaxed))
    }

    /// Returns how many bytes `member` may add.
    pub fn get_free_bytes(&self, member: MemberId) -> usize {
        let (member_bytes, total_bytes) = (self.get_member_bytes(member), self.get_total_bytes());
        let reserved_bytes = self.limits.max_total_bytes / 4;
        let share_bytes = reserved_bytes / self.member_count.max(1);
        let unused_bytes =
            (self.limits.max_total_bytes - reserved_bytes).saturating_sub(total_bytes);
        // The largest `x` with `member_bytes + x <= 2 * (unused_bytes - x)`.
        (unused_bytes.saturating_mul(2).saturating_sub(member_bytes) / 3)
            .max(share_bytes.saturating_sub(member_bytes))
            .min(self.limits.max_member_bytes.saturating_sub(member_bytes))
    }

    /// Returns how long a new transfer of `member` would wait behind its backlog.
    fn estimate_wait_ms(&mut self, member: MemberId) -> u64 {
        let queue = self.accounts.get_mut(&member).map(Account::get_queue);
        let queue = queue.filter(|queue| queue.byte_count > MAX_EXEMPT_BYTES);
        queue.map_or(0, |queue| queue.estimate_wait_ms(self.progress_ms))
    }

    /// Returns whether `member` has enough pending transfers to stay busy during a `Retry-After`.
    pub fn is_backlogged(&mut self, member: MemberId) -> bool {
        self.estimate_wait_ms(member) > RETRY_AFTER_WAIT_MS
    }

    /// Returns the least time to its deadline with which a new transfer of `member` is likely to be final.
    pub fn get_min_remaining_ms(&mut self, member: MemberId) -> u64 {
        DEADLINE_SAFETY_FACTOR * self.estimate_wait_ms(member)
    }

    /// Charges `byte_count` bytes, beyond any limit.
    pub fn charge_bytes(&mut self, member: MemberId, byte_count: usize) -> Charge {
        let account = self.accounts.entry(member).or_default();
        account.get_queue().add_bytes(self.progress_ms, byte_count);
        let counters = [account.charged_bytes.clone(), self.total_bytes.clone()];
        for counter in &counters {
            counter.fetch_add(byte_count, Relaxed);
        }
        Charge {
            byte_count,
            counters,
        }
    }

    /// Advances the progress clock for a block that is published at `monotonic_ms`.
    pub fn record_block(&mut self, monotonic_ms: u64) {
        let last_ms = self.last_block_ms.replace(monotonic_ms);
        let elapsed_ms = last_ms.map_or(0, |last_ms| monotonic_ms.saturating_sub(last_ms));
        self.progress_ms += elapsed_ms.min(MAX_CLOCK_STEP_MS);
    }

    /// Counts pending bytes as finalized by the last block.
    pub fn record_finalized(&mut self, member: MemberId, byte_count: usize) {
        let account = self.accounts.entry(member).or_default();
        account.queue.record_finalized(self.progress_ms, byte_count);
    }

    fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TRANSFER_BYTES: usize = 900;
    const MEMBER: MemberId = MemberId(0);
    const VALIDITY_MS: u64 = 4000;

    fn fill_quota(quota: &mut Quota, member: MemberId) -> Vec<Charge> {
        let charge_transfer = || {
            (quota.get_free_bytes(member) >= TRANSFER_BYTES)
                .then(|| quota.charge_bytes(member, TRANSFER_BYTES))
        };
        std::iter::from_fn(charge_transfer).collect()
    }

    /// One member's quota on a virtual clock.
    struct Simulation {
        quota: Quota,
        charges: VecDeque<Charge>,
        now_ms: u64,
    }

    impl Simulation {
        fn new() -> Self {
            Self::with_limits(PendingLimits::default())
        }

        fn with_limits(limits: PendingLimits) -> Self {
            let mut quota = Quota::new(limits, 200);
            quota.record_block(0);
            Self {
                quota,
                charges: VecDeque::new(),
                now_ms: 0,
            }
        }

        /// Returns how many of `count` transfers are admitted.
        fn offer_transfers(&mut self, count: usize) -> usize {
            let (quota, old_count) = (&mut self.quota, self.charges.len());
            self.charges.extend((0..count).filter_map(|_| {
                let is_admitted = quota.get_free_bytes(MEMBER) >= TRANSFER_BYTES
                    && quota.get_min_remaining_ms(MEMBER) <= VALIDITY_MS;
                is_admitted.then(|| quota.charge_bytes(MEMBER, TRANSFER_BYTES))
            }));
            self.charges.len() - old_count
        }

        /// Publishes a block after `delay_ms`, and returns how many of `capacity` transfers it has.
        fn finalize_block(&mut self, delay_ms: u64, capacity: usize) -> usize {
            self.now_ms += delay_ms;
            self.quota.record_block(self.now_ms);
            let count = self
                .charges
                .drain(..capacity.min(self.charges.len()))
                .count();
            self.quota.record_finalized(MEMBER, count * TRANSFER_BYTES);
            count
        }
    }

    #[test]
    fn an_overload_keeps_blocks_full_and_the_queue_at_half_of_the_validity() {
        for factor in [2, 4, 10] {
            let mut simulation = Simulation::new();
            let mut paused_until_slot = 0;
            for slot in 0..400 {
                let offered_count = if slot < paused_until_slot {
                    0
                } else {
                    500 * factor
                };
                if simulation.offer_transfers(offered_count) < offered_count {
                    // The client obeys `Retry-After`.
                    paused_until_slot = slot + 5;
                }
                assert_eq!(simulation.finalize_block(250, 500), 500, "slot {slot}");
                let queued_count = simulation.quota.get_total_bytes() / TRANSFER_BYTES;
                assert!(
                    slot < 60 || queued_count <= 8 * 500,
                    "{queued_count} in slot {slot}"
                );
            }
        }
    }

    #[test]
    fn a_step_in_the_load_that_the_chain_carries_is_never_refused() {
        let mut simulation = Simulation::new();
        let mut previous_count = 0;
        for count in [[10; 20], [9000; 20]].concat() {
            assert_eq!(simulation.offer_transfers(count), count);
            // Each transfer waits for the second block after its admission.
            simulation.finalize_block(250, std::mem::replace(&mut previous_count, count));
        }
    }

    #[test]
    fn a_halt_refuses_nothing_within_the_byte_quota() {
        let large_limits = PendingLimits {
            max_member_bytes: 60_000 * TRANSFER_BYTES,
            max_total_bytes: 160_000 * TRANSFER_BYTES,
        };
        for (limits, half_count) in [(PendingLimits::default(), 11_111), (large_limits, 30_000)] {
            let mut simulation = Simulation::with_limits(limits);
            assert_eq!(simulation.offer_transfers(half_count), half_count);
            simulation.finalize_block(120_000, 0);
            assert_eq!(simulation.offer_transfers(40_000), half_count);
        }
    }

    #[test]
    fn a_backlog_refuses_only_its_own_member_and_deadlines_that_it_would_miss() {
        let mut simulation = Simulation::new();
        simulation.offer_transfers(10_000);
        (0..4).for_each(|_| assert_eq!(simulation.finalize_block(250, 1000), 1000));
        let quota = &mut simulation.quota;
        assert_eq!(quota.estimate_wait_ms(MEMBER), 1500);
        assert_eq!(quota.get_min_remaining_ms(MEMBER), 3000);
        let _charge = quota.charge_bytes(MemberId(1), MAX_EXEMPT_BYTES);
        (0..8).for_each(|_| assert_eq!(simulation.finalize_block(250, 0), 0));
        let quota = &mut simulation.quota;
        assert_eq!(quota.get_min_remaining_ms(MEMBER), 120_000);
        assert_eq!(quota.get_min_remaining_ms(MemberId(1)), 0);
    }

    #[test]
    fn one_member_gets_the_member_limit() {
        let mut quota = Quota::new(PendingLimits::default(), 200);
        let mut charges = fill_quota(&mut quota, MEMBER);
        assert_eq!(charges.len(), 20_000_000 / TRANSFER_BYTES);
        charges.drain(..5);
        assert_eq!(fill_quota(&mut quota, MEMBER).len(), 5);
    }

    #[test]
    fn every_member_gets_its_share_and_the_total_is_bounded() {
        let limits = PendingLimits::default();
        let mut quota = Quota::new(limits, 200);
        let charges = Vec::from_iter((0..200).map(|index| fill_quota(&mut quota, MemberId(index))));
        for (member, charges) in charges.iter().enumerate() {
            let byte_count = charges.len() * TRANSFER_BYTES;
            assert!(byte_count > 50_000 - TRANSFER_BYTES, "member {member}");
        }
        assert!(quota.get_total_bytes() <= limits.max_total_bytes);
    }
}
