//! Quotas on the memory of pending transfers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ahash::HashMap;
use delmora_types::{Configuration, MemberId, Parameters};

/// Limits on the sum of [`crate::Run::get_pending_size`], at the default `max_block_bytes` or below.
/// They grow in proportion to a larger one.
#[derive(Clone, Copy, Debug)]
pub struct PendingLimits {
    /// Over the runs of one member.
    pub max_member_bytes: usize,
    /// Over all runs.
    pub max_total_bytes: usize,
}

impl PendingLimits {
    /// Returns the limits in force on a chain with `max_block_bytes`.
    pub fn scale_to_block_size(self, max_block_bytes: usize) -> Self {
        let default_bytes = Parameters::new(0).max_block_bytes;
        let scale =
            |limit: usize| limit.saturating_mul(max_block_bytes.max(default_bytes)) / default_bytes;
        Self {
            max_member_bytes: scale(self.max_member_bytes),
            max_total_bytes: scale(self.max_total_bytes),
        }
    }
}

impl Default for PendingLimits {
    fn default() -> Self {
        Self {
            // Seven blocks. A run takes about twice its wire size and stays for three slots, so one
            // member can fill every block.
            max_member_bytes: 14_000_000,
            max_total_bytes: 32_000_000,
        }
    }
}

/// Why a transfer is not queued. Its sender may retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    Bytes,
    Window,
    Verification,
    Configuration,
    History,
}

impl Overload {
    /// Returns the `reason` of the transfer's result.
    pub fn get_reason(self) -> &'static str {
        match self {
            Self::Bytes => "the member's quota of pending transfers is full",
            Self::Verification => "it has waited 2 s for its signature check",
            Self::Window => "the member's window is full",
            Self::Configuration => "the configuration has changed",
            Self::History => {
                "this validator has not yet read the slots before protocol version 4, and the member has not migrated"
            }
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

/// Accounts for the memory of pending transfers, per member and in total.
///
/// A third of the total is split equally between the members, so a small member is always
/// admitted. Beyond its share a member may hold no more than twice what remains free of the other
/// two thirds, so `k` saturating members converge on `2 / (2k + 1)` each.
pub(crate) struct Quota {
    base_limits: PendingLimits,
    /// Those for the current block size.
    limits: PendingLimits,
    member_count: usize,
    member_bytes: HashMap<MemberId, Arc<AtomicUsize>>,
    pub total_bytes: Arc<AtomicUsize>,
}

impl Quota {
    pub fn new(limits: PendingLimits, member_count: usize) -> Self {
        Self {
            base_limits: limits,
            limits,
            member_count,
            member_bytes: HashMap::default(),
            total_bytes: Arc::default(),
        }
    }

    pub fn apply_configuration(&mut self, configuration: &Configuration) {
        self.member_count = configuration.get_members().len();
        let max_block_bytes = configuration.get_parameters().max_block_bytes;
        self.limits = self.base_limits.scale_to_block_size(max_block_bytes);
    }

    pub fn get_member_bytes(&self, member: MemberId) -> usize {
        (self.member_bytes.get(&member)).map_or(0, |counter| counter.load(Relaxed))
    }

    /// Returns how many bytes `member` may add.
    pub fn get_free_bytes(&self, member: MemberId) -> usize {
        let (member_bytes, total_bytes) = (self.get_member_bytes(member), self.get_total_bytes());
        let reserved_bytes = self.limits.max_total_bytes / 3;
        let share_bytes = reserved_bytes / self.member_count.max(1);
        let unused_bytes =
            (self.limits.max_total_bytes - reserved_bytes).saturating_sub(total_bytes);
        // The largest `x` with `member_bytes + x <= 2 * (unused_bytes - x)`.
        (unused_bytes.saturating_mul(2).saturating_sub(member_bytes) / 3)
            .max(share_bytes.saturating_sub(member_bytes))
            .min(self.limits.max_member_bytes.saturating_sub(member_bytes))
    }

    /// Charges `byte_count` bytes, beyond any limit.
    pub fn charge_bytes(&mut self, member: MemberId, byte_count: usize) -> Charge {
        let member_bytes = self.member_bytes.entry(member).or_default();
        let counters = [member_bytes.clone(), self.total_bytes.clone()];
        for counter in &counters {
            counter.fetch_add(byte_count, Relaxed);
        }
        Charge {
            byte_count,
            counters,
        }
    }

    fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_BYTES: usize = 900;
    const MEMBER: MemberId = MemberId(0);

    fn fill_quota(quota: &mut Quota, member: MemberId) -> Vec<Charge> {
        let charge_transfer = || {
            (quota.get_free_bytes(member) >= TRANSFER_BYTES)
                .then(|| quota.charge_bytes(member, TRANSFER_BYTES))
        };
        std::iter::from_fn(charge_transfer).collect()
    }

    #[test]
    fn one_member_gets_the_member_limit() {
        let mut quota = Quota::new(PendingLimits::default(), 200);
        let mut charges = fill_quota(&mut quota, MEMBER);
        assert_eq!(charges.len(), 14_000_000 / TRANSFER_BYTES);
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
