//! Byte quotas of pending transfers.

use std::collections::HashMap;

use delmora_types::MemberId;

use crate::Limits;

/// Accounts for the wire bytes of pending transfers, per member and in total.
///
/// A quarter of the total is split equally between the members, so a small member is always
/// admitted. Beyond its share a member may hold no more than what remains free of the other three
/// quarters, so `k` saturating members converge on `1 / (k + 1)` each and leave as much unused.
pub(crate) struct Quota {
    reserved_bytes: usize,
    member_count: usize,
    max_member_bytes: usize,
    max_shared_bytes: usize,
    member_bytes: HashMap<MemberId, usize>,
    total_bytes: usize,
}

impl Quota {
    pub fn new(limits: &Limits, member_count: usize) -> Self {
        let reserved_bytes = limits.max_pending_bytes / 4;
        Self {
            reserved_bytes,
            member_count,
            max_member_bytes: limits.max_member_pending_bytes,
            max_shared_bytes: limits.max_pending_bytes - reserved_bytes,
            member_bytes: HashMap::new(),
            total_bytes: 0,
        }
    }

    pub fn set_member_count(&mut self, member_count: usize) {
        self.member_count = member_count;
    }

    /// Returns whether `member` may add a transfer of `byte_size` bytes.
    pub fn has_capacity(&self, member: MemberId, byte_size: usize) -> bool {
        let member_bytes = self.member_bytes.get(&member).unwrap_or(&0) + byte_size;
        let free_bytes = self.max_shared_bytes.saturating_sub(self.total_bytes);
        let limit_bytes = free_bytes.max(self.reserved_bytes / self.member_count.max(1));
        member_bytes <= limit_bytes.min(self.max_member_bytes)
    }

    pub fn charge_bytes(&mut self, member: MemberId, byte_size: usize) {
        *self.member_bytes.entry(member).or_default() += byte_size;
        self.total_bytes += byte_size;
    }

    pub fn release_bytes(&mut self, member: MemberId, byte_size: usize) {
        *self.member_bytes.entry(member).or_default() -= byte_size;
        self.total_bytes -= byte_size;
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSFER_BYTES: usize = 200;

    fn fill_quota(quota: &mut Quota, member: u32) -> usize {
        let before_bytes = quota.get_total_bytes();
        while quota.has_capacity(MemberId(member), TRANSFER_BYTES) {
            quota.charge_bytes(MemberId(member), TRANSFER_BYTES);
        }
        quota.get_total_bytes() - before_bytes
    }

    #[test]
    fn one_member_gets_the_member_limit() {
        let mut quota = Quota::new(&Limits::default(), 200);
        assert_eq!(fill_quota(&mut quota, 0), 12_000_000);
        quota.release_bytes(MemberId(0), 1000);
        assert_eq!(fill_quota(&mut quota, 0), 1000);
    }

    #[test]
    fn every_member_gets_its_share_and_the_total_is_bounded() {
        let limits = Limits::default();
        let mut quota = Quota::new(&limits, 200);
        for member in 0..200 {
            assert!(fill_quota(&mut quota, member) >= 40_000, "member {member}");
        }
        assert!(quota.get_total_bytes() <= limits.max_pending_bytes);
    }
}
