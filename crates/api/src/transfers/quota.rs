//! Quotas of pending transfers, in bytes and in waiting time (`journal/api-overload.md`).

use std::collections::HashMap;
use std::time::Instant;

use delmora_types::MemberId;

use super::member_queue::MemberQueue;
use crate::Limits;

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

/// Why a transfer is not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Overload {
    Bytes,
    Deadline,
    Verification,
}

impl Overload {
    pub fn get_reason(self) -> &'static str {
        match self {
            Self::Bytes => "the member's quota of pending transfers is full",
            Self::Verification => "it has waited 2 s for its signature check",
            Self::Deadline => "it would expire behind the member's pending transfers",
        }
    }
}

/// Accounts for the memory of pending transfers, per member and in total.
///
/// A quarter of the total is split equally between the members, so a small member is always
/// admitted. Beyond its share a member may hold no more than twice what remains free of the other
/// three quarters, so `k` saturating members converge on `2 / (2k + 1)` each.
pub struct Quota {
    reserved_bytes: usize,
    member_count: usize,
    max_member_bytes: usize,
    max_shared_bytes: usize,
    queues: HashMap<MemberId, MemberQueue>,
    total_bytes: usize,
    /// A clock that only blocks advance. A halt therefore makes no backlog, since nothing predicts its end.
    progress_ms: u64,
    last_block_time: Option<Instant>,
}

impl Quota {
    /// Returns a quota without pending bytes.
    pub fn new(limits: &Limits, member_count: usize) -> Self {
        let reserved_bytes = limits.max_pending_bytes / 4;
        Self {
            reserved_bytes,
            member_count,
            max_member_bytes: limits.max_member_pending_bytes,
            max_shared_bytes: limits.max_pending_bytes - reserved_bytes,
            queues: HashMap::new(),
            total_bytes: 0,
            progress_ms: 0,
            last_block_time: None,
        }
    }

    pub(super) fn set_member_count(&mut self, member_count: usize) {
        self.member_count = member_count;
    }

    fn get_share_bytes(&self) -> usize {
        self.reserved_bytes / self.member_count.max(1)
    }

    /// Returns whether `member` may add a transfer of `byte_size` bytes.
    pub fn has_capacity(&self, member: MemberId, byte_size: usize) -> bool {
        let member_bytes = self.queues.get(&member).map_or(0, |queue| queue.byte_count) + byte_size;
        let free_bytes = (self.max_shared_bytes).saturating_sub(self.total_bytes + byte_size);
        member_bytes
            <= (2 * free_bytes)
                .max(self.get_share_bytes())
                .min(self.max_member_bytes)
    }

    /// Returns how long a new transfer of `member` would wait behind its backlog.
    pub fn estimate_wait_ms(&self, member: MemberId) -> u64 {
        let queue = self.queues.get(&member);
        let queue = queue.filter(|queue| queue.byte_count > MAX_EXEMPT_BYTES);
        queue.map_or(0, |queue| queue.estimate_wait_ms(self.progress_ms))
    }

    /// Returns whether `member` has enough pending transfers to stay busy during a `Retry-After`.
    pub fn is_backlogged(&self, member: MemberId) -> bool {
        self.estimate_wait_ms(member) > RETRY_AFTER_WAIT_MS
    }

    /// Returns whether a new transfer of `member` is likely to be final within `remaining_ms`.
    pub fn can_meet_deadline(&self, member: MemberId, remaining_ms: u64) -> bool {
        DEADLINE_SAFETY_FACTOR * self.estimate_wait_ms(member) <= remaining_ms
    }

    /// Adds a pending transfer.
    pub fn charge_bytes(&mut self, member: MemberId, byte_size: usize) {
        (self.queues.entry(member).or_default()).add_bytes(self.progress_ms, byte_size);
        self.total_bytes += byte_size;
    }

    /// Removes pending transfers of `byte_size` bytes.
    pub fn release_bytes(&mut self, member: MemberId, byte_size: usize) {
        self.queues
            .entry(member)
            .or_default()
            .remove_bytes(byte_size);
        self.total_bytes -= byte_size;
    }

    /// Advances the progress clock for a block that is published at `now`.
    pub fn record_block(&mut self, now: Instant) {
        let elapsed = self.last_block_time.replace(now).map(|last| now - last);
        self.progress_ms += (elapsed.unwrap_or_default().as_millis() as u64).min(MAX_CLOCK_STEP_MS);
    }

    /// Counts pending bytes as finalized by the last block.
    pub fn record_finalized(&mut self, member: MemberId, byte_size: usize) {
        (self.queues.entry(member).or_default()).record_finalized(self.progress_ms, byte_size);
    }

    /// Returns the bytes of all members.
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_BYTES: usize = 200 + delmora_types::Transfer::PENDING_OVERHEAD_BYTES;

    fn fill_quota(quota: &mut Quota, member: u32) -> usize {
        let before_bytes = quota.get_total_bytes();
        while quota.has_capacity(MemberId(member), TRANSFER_BYTES) {
            quota.charge_bytes(MemberId(member), TRANSFER_BYTES);
        }
        quota.get_total_bytes() - before_bytes
    }

    const MEMBER: MemberId = MemberId(0);
    const VALIDITY_MS: u64 = 4000;

    /// One member's quota on a virtual clock.
    struct Simulation {
        quota: Quota,
        now: Instant,
    }

    impl Simulation {
        fn new() -> Self {
            Self::with_limits(&Limits::default())
        }

        fn with_limits(limits: &Limits) -> Self {
            let (mut quota, now) = (Quota::new(limits, 200), Instant::now());
            quota.record_block(now);
            Self { quota, now }
        }

        /// Returns how many of `count` transfers are admitted.
        fn offer_transfers(&mut self, count: usize) -> usize {
            let quota = &mut self.quota;
            let mut admit = || {
                let is_admitted = quota.has_capacity(MEMBER, TRANSFER_BYTES)
                    && quota.can_meet_deadline(MEMBER, VALIDITY_MS);
                is_admitted.then(|| quota.charge_bytes(MEMBER, TRANSFER_BYTES))
            };
            (0..count).filter_map(|_| admit()).count()
        }

        /// Publishes a block after `delay_ms`, and returns how many of `capacity` transfers it has.
        fn finalize_block(&mut self, delay_ms: u64, capacity: usize) -> usize {
            self.now += std::time::Duration::from_millis(delay_ms);
            self.quota.record_block(self.now);
            let byte_count = self.quota.get_total_bytes().min(capacity * TRANSFER_BYTES);
            self.quota.release_bytes(MEMBER, byte_count);
            self.quota.record_finalized(MEMBER, byte_count);
            byte_count / TRANSFER_BYTES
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
        let large_limits = Limits {
            max_member_pending_bytes: 60_000 * TRANSFER_BYTES,
            max_pending_bytes: 160_000 * TRANSFER_BYTES,
            ..Limits::default()
        };
        for (limits, half_count) in [(Limits::default(), 11_111), (large_limits, 30_000)] {
            let mut simulation = Simulation::with_limits(&limits);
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
        assert!(!quota.can_meet_deadline(MEMBER, 2999));
        assert!(quota.can_meet_deadline(MEMBER, 3000));
        quota.charge_bytes(MemberId(1), MAX_EXEMPT_BYTES);
        (0..8).for_each(|_| assert_eq!(simulation.finalize_block(250, 0), 0));
        let quota = &simulation.quota;
        assert!(!quota.can_meet_deadline(MEMBER, 119_999));
        assert!(quota.can_meet_deadline(MEMBER, 120_000));
        assert!(quota.can_meet_deadline(MemberId(1), 0));
    }

    #[test]
    fn one_member_gets_the_member_limit() {
        let mut quota = Quota::new(&Limits::default(), 200);
        assert_eq!(
            fill_quota(&mut quota, 0),
            20_000_000 / TRANSFER_BYTES * TRANSFER_BYTES
        );
        quota.release_bytes(MemberId(0), 5 * TRANSFER_BYTES);
        assert_eq!(fill_quota(&mut quota, 0), 5 * TRANSFER_BYTES);
    }

    #[test]
    fn every_member_gets_its_share_and_the_total_is_bounded() {
        let limits = Limits::default();
        let mut quota = Quota::new(&limits, 200);
        for member in 0..200 {
            assert!(
                fill_quota(&mut quota, member) > 50_000 - TRANSFER_BYTES,
                "member {member}"
            );
        }
        assert!(quota.get_total_bytes() <= limits.max_pending_bytes);
    }
}
