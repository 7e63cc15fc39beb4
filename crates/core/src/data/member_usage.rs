//! Which members send more than their share of an origin's throughput, so that their transfers are *bulk* (D2).

use std::collections::BTreeMap;

use delmora_types::MemberId;

use super::credit::CREDIT_BLOCKS;
use crate::fair_share::compute_share;

/// A steady member's usage is what it sends in two slots, which is this fraction of its credit.
const CREDIT_DIVISOR: usize = CREDIT_BLOCKS / 2;

#[derive(Default)]
struct Usage {
    /// The sealed bytes, halved with each block.
    recent_bytes: usize,
    /// The bytes that have missed their target.
    overdue_bytes: usize,
}

#[derive(Default)]
pub(super) struct MemberUsage {
    members: BTreeMap<MemberId, Usage>,
    /// What the members' usages and queued bytes share.
    limit_bytes: usize,
    share_bytes: usize,
}

impl MemberUsage {
    pub fn record_sealed(&mut self, member: MemberId, byte_count: usize) {
        self.members.entry(member).or_default().recent_bytes += byte_count;
    }

    /// Bulk bytes wait longer, so at their full weight a member would stay bulk because it was bulk.
    pub fn record_overdue(&mut self, member: MemberId, byte_count: usize, is_bulk: bool) {
        let divisor = if is_bulk { CREDIT_DIVISOR } else { 1 };
        self.members.entry(member).or_default().overdue_bytes += byte_count / divisor;
    }

    /// Call it for each block, before recording what is overdue after it.
    pub fn close_block(&mut self, credit_bytes: usize) {
        self.limit_bytes = credit_bytes / CREDIT_DIVISOR;
        self.members.retain(|_, usage| {
            (usage.recent_bytes, usage.overdue_bytes) = (usage.recent_bytes / 2, 0);
            usage.recent_bytes > 0
        });
    }

    fn get_usage_bytes(&self, member: MemberId) -> usize {
        (self.members.get(&member)).map_or(0, |usage| usage.recent_bytes + usage.overdue_bytes)
    }

    /// Recomputes the max-min fair share, given the members' `queued_bytes`.
    pub fn update_share(&mut self, mut queued_bytes: BTreeMap<MemberId, usize>) {
        for member in self.members.keys() {
            *queued_bytes.entry(*member).or_default() += self.get_usage_bytes(*member);
        }
        self.share_bytes = compute_share(queued_bytes.into_values(), self.limit_bytes);
    }

    pub fn is_bulk(&self, member: MemberId, queued_bytes: usize) -> bool {
        queued_bytes + self.get_usage_bytes(member) > self.share_bytes
    }
}
