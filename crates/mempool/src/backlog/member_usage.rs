//! Which members send more than their share of an origin's throughput, so that their transfers are *bulk* (D2).

use std::collections::BTreeMap;

use delmora_types::MemberId;

/// Bulk bytes wait this many times longer, so at their full weight a member would stay bulk because it was bulk.
const OVERDUE_BULK_DIVISOR: usize = 3;

/// Returns the max-min fair share of `limit` that one more party with an unlimited demand would get.
pub fn compute_share(demands: impl Iterator<Item = usize> + Clone, limit: usize) -> usize {
    // Usually all demands are met, which needs no sort. `count` covers the rounding of the shares.
    let (sum, max, count) = demands
        .clone()
        .fold((0, 0, 0), |(sum, max, count), demand| {
            (demand.saturating_add(sum), demand.max(max), count + 1)
        });
    if sum.saturating_add(max).saturating_add(count) < limit {
        return limit - sum;
    }
    compute_share_by_sorting(demands.collect(), limit)
}

fn compute_share_by_sorting(mut demands: Vec<usize>, mut limit: usize) -> usize {
    demands.sort_unstable_by(|left, right| right.cmp(left));
    loop {
        let share = limit / (demands.len() + 1);
        match demands.pop_if(|demand| *demand < share) {
            Some(demand) => limit -= demand,
            None => return share,
        }
    }
}

#[derive(Default)]
struct Usage {
    /// The sealed bytes, halved with each block.
    recent_bytes: usize,
    /// The bytes that have missed their target.
    overdue_bytes: usize,
}

pub(super) struct MemberUsage {
    members: BTreeMap<MemberId, Usage>,
    /// What the members' usages and queued bytes share.
    limit_bytes: usize,
    share_bytes: usize,
}

impl MemberUsage {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            members: BTreeMap::new(),
            limit_bytes,
            share_bytes: limit_bytes,
        }
    }

    pub fn record_sealed(&mut self, member: MemberId, byte_count: usize) {
        self.members.entry(member).or_default().recent_bytes += byte_count;
    }

    pub fn record_overdue(&mut self, member: MemberId, byte_count: usize, is_bulk: bool) {
        let divisor = if is_bulk { OVERDUE_BULK_DIVISOR } else { 1 };
        self.members.entry(member).or_default().overdue_bytes += byte_count / divisor;
    }

    /// Call it for each block, before recording what is overdue after it.
    pub fn close_block(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes;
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
        self.share_bytes = compute_share(queued_bytes.values().copied(), self.limit_bytes);
    }

    pub fn is_bulk(&self, member: MemberId, queued_bytes: usize) -> bool {
        queued_bytes + self.get_usage_bytes(member) > self.share_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_does_not_depend_on_whether_the_demands_are_sorted() {
        for (code, limit) in (0..4_096).flat_map(|code| (0..50).map(move |limit| (code, limit))) {
            let demands = [0, 3, 6, 9].map(|shift| code >> shift & 7);
            let expected = compute_share_by_sorting(demands.to_vec(), limit);
            assert_eq!(compute_share(demands.into_iter(), limit), expected);
        }
    }
}
