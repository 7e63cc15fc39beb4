//! Bounds on the *post-dated* ids: UUIDv7s that protocol version 2 or 3 paid over a window before their
//! time, and that the index therefore forgets within their range (I7).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::ensure;
use crate::governance::GovernanceRecord;
use crate::{
    Configuration, Error, Hash, MemberId, Result, SecretKey, Signature, TransferKey,
    ValidatorIndex, build_signed_message, codec,
};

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

    fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message(
            "delmora/v4/post-dated-times",
            &[&network_id.0, &codec::encode_value(self)],
        )
    }

    /// Returns the record in which `validator` reports these times.
    pub fn sign_report(
        self,
        network_id: &Hash,
        validator: ValidatorIndex,
        secret_key: &SecretKey,
    ) -> GovernanceRecord {
        GovernanceRecord::PostDatedTimes {
            validator,
            signature: secret_key.sign(&self.build_message(network_id)),
            times: self,
        }
    }
}

/// What one validator's own history shows. It applies until the chain has agreed on the times.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalPostDatedTimes {
    /// They can be too high unless `unknown_through_ms` is `None`.
    pub times: PostDatedTimes,
    /// `times` may miss ids up to this time, because the validator has not read all earlier slots yet.
    /// Without it, `times` is equal on all validators.
    pub unknown_through_ms: Option<u64>,
}

/// What is known about an earlier payment of a dated id that has no index entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PostDating {
    /// It is not a post-dated id, or its member has imported those.
    Excluded,
    /// Only its member's statement shows whether it was paid.
    Possible,
    /// This validator cannot tell yet.
    Unknown,
}

/// The chain's agreement on the times. The state of version 3 has no trace of them, so validators report them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum PostDatedState {
    /// The hash of each validator's report.
    Open(BTreeMap<ValidatorIndex, Hash>),
    /// `f + 1` validators of one set have reported these, so an honest one has.
    Agreed(PostDatedTimes),
}

impl PostDatedState {
    /// Returns the hash of a report that counts in a slot of `configuration`.
    pub fn check_report(
        &self,
        configuration: &Configuration,
        (validator, times, signature): (ValidatorIndex, &PostDatedTimes, &Signature),
    ) -> Result<Hash> {
        ensure!(
            self.is_report_due(validator),
            "record",
            "the chain has agreed on the post-dated times, or has the report of validator {validator}"
        );
        let info = configuration.find_validator(validator).ok_or_else(|| {
            Error::reject_field("validator", format_args!("{validator} does not exist"))
        })?;
        let message = times.build_message(&configuration.get_network_id());
        ensure!(
            info.public_key.verify_signature(&message, signature),
            "signature",
            "it is not that of validator {validator}"
        );
        Ok(Hash::compute(&[&message]))
    }

    pub fn is_report_due(&self, validator: ValidatorIndex) -> bool {
        matches!(self, Self::Open(hashes) if !hashes.contains_key(&validator))
    }

    /// Counts `record` if it is a valid report (G2).
    pub fn execute_record(&mut self, configuration: &Configuration, record: GovernanceRecord) {
        if let GovernanceRecord::PostDatedTimes {
            validator,
            times,
            signature,
        } = record
            && let Ok(hash) = self.check_report(configuration, (validator, &times, &signature))
            && let Self::Open(hashes) = self
        {
            hashes.retain(|index, _| configuration.find_validator(*index).is_some());
            hashes.insert(validator, hash);
            let equal_count = hashes.values().filter(|other| **other == hash).count();
            if equal_count > configuration.get_max_faults() {
                *self = Self::Agreed(times);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_about_many_members_fits_into_a_batch_and_lowers_no_time() {
        let times_ms = BTreeMap::from_iter((0..20_000).map(|id| (MemberId(id), u64::from(id))));
        let times = PostDatedTimes::new(times_ms.clone());
        for (member, time_ms) in times_ms {
            assert_eq!(times.get_time_ms(member), Some(time_ms.max(14_999)));
        }
        let secret_key = SecretKey::from_seed([1; 32]);
        let record = times.sign_report(&Hash([0; 32]), ValidatorIndex(0), &secret_key);
        assert!(record.to_batch().get_byte_size() <= 64 << 10);
    }
}
