//! Bounds on the *post-dated* ids: UUIDv7s that protocol version 2 or 3 paid over a window before their
//! time, and that the index therefore forgets within their range (I7).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::ensure;
use crate::governance::{GovernanceRecord, PostDatedTimes};
use crate::{Configuration, Error, Hash, Result, Signature, ValidatorIndex};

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
    use crate::{MemberId, SecretKey};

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
