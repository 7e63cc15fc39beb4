//! A validator's report of its post-dated ids (I7).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, MemberId, TransferKey, build_signed_message, codec};

/// For each member, a time that none of its post-dated ids exceeds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostDatedTimes {
    times_ms: BTreeMap<MemberId, u64>,
    /// The time of the members that `times_ms` omits.
    other_time_ms: Option<u64>,
}

impl PostDatedTimes {
    /// A report with this many members fits into a batch of 64 KiB.
    const MAX_MEMBER_COUNT: usize = 5_000;
    /// The highest time in a UUIDv7.
    pub const MAX_TIME_MS: u64 = (1 << 48) - 1;

    /// Beyond `MAX_MEMBER_COUNT` members, those with the lowest times share the highest of these.
    pub fn new(mut times_ms: BTreeMap<MemberId, u64>) -> Self {
        let mut other_time_ms = None;
        if times_ms.len() > Self::MAX_MEMBER_COUNT {
            let mut sorted = Vec::from_iter(times_ms.values().copied());
            sorted.sort_unstable();
            other_time_ms = Some(sorted[sorted.len() - Self::MAX_MEMBER_COUNT - 1]);
            times_ms.retain(|_, time_ms| Some(*time_ms) > other_time_ms);
        }
        Self {
            times_ms,
            other_time_ms,
        }
    }

    /// Returns the time of `member`, or `None` if it has no post-dated id.
    #[inline]
    pub fn get_time_ms(&self, member: MemberId) -> Option<u64> {
        self.times_ms.get(&member).copied().or(self.other_time_ms)
    }

    /// Returns whether `key` is a dated id whose time is at most its member's.
    #[inline]
    pub fn covers_key(&self, key: &TransferKey) -> bool {
        (self.get_time_ms(key.debtor_member))
            .is_some_and(|latest_ms| key.get_time_ms().is_some_and(|time| time <= latest_ms))
    }

    pub(crate) fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message(
            "delmora/v4/post-dated-times",
            &[&network_id.0, &codec::encode_value(self)],
        )
    }
}
