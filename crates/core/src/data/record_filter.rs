//! The records whose admission can go stale while they wait for a block. Execution accepts them at any
//! age, and they would then halt the chain, so origins and proposers check their condition again (G4, G8).

use delmora_types::Configuration;
use delmora_types::governance::{GovernanceRecord, Operation};

use crate::context::Context;
use crate::key_generation::is_next_quorum_active;

/// Returns the highest protocol version to which the encoded `record` switches, if any.
pub(super) fn find_switch_version(record: &[u8]) -> Option<u32> {
    let Ok(GovernanceRecord::Change { change, .. }) = GovernanceRecord::decode(record) else {
        return None;
    };
    let get_version = |operation: &Operation| match *operation {
        Operation::SetProtocolVersion {
            protocol_version, ..
        } => Some(protocol_version),
        _ => None,
    };
    change.operations.iter().filter_map(get_version).max()
}

/// What a proposer does with a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecordVerdict {
    Take,
    Skip,
    /// The record was decoded, which a block does once for each origin. It is taken if this is `true`.
    Final(bool),
}

/// The conditions as of one proposal. The default takes every record.
#[derive(Clone, Copy, Default)]
pub(super) struct RecordFilter {
    is_next_quorum_inactive: bool,
    /// The lowest version that `f + 1` responsive validators do not exceed, if that is below this release's.
    /// One that reports none counts as 0. With fewer, faulty ones could hold back an admitted switch.
    lowest_version: Option<u32>,
}

impl RecordFilter {
    pub fn new(context: &Context) -> Self {
        let (peers, committee) = (&context.peers, &context.committee);
        let mut versions: Vec<_> = (committee.iter_validators())
            .filter(|peer| *peer != context.own_index && peers.is_responsive(*peer))
            .map(|peer| peers.get_supported_version(peer).unwrap_or(0))
            .collect();
        versions.sort_unstable();
        // Validators report no version once the highest one is in force.
        let is_old = |version| version < Configuration::MAX_PROTOCOL_VERSION;
        Self {
            is_next_quorum_inactive: !is_next_quorum_active(context),
            lowest_version: (versions.get(committee.get_max_faults()).copied())
                .filter(|version| is_old(*version) && is_old(committee.get_protocol_version())),
        }
    }

    pub fn check_record(&self, record: &[u8]) -> RecordVerdict {
        match self.lowest_version {
            Some(lowest) if GovernanceRecord::is_change(record) => {
                let unsupported = lowest + 1..=Configuration::MAX_PROTOCOL_VERSION;
                let version = find_switch_version(record);
                RecordVerdict::Final(version.is_none_or(|version| !unsupported.contains(&version)))
            }
            _ if self.is_next_quorum_inactive && GovernanceRecord::is_review_or_reveal(record) => {
                RecordVerdict::Skip
            }
            _ => RecordVerdict::Take,
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::governance::{Change, ValidatorAction};
    use delmora_types::{Hash, MemberId, SecretKey, SignatureSet, Slot, ValidatorIndex};

    use super::*;

    fn check_record(filter: RecordFilter, record: GovernanceRecord) -> RecordVerdict {
        filter.check_record(record.to_batch().get_record().unwrap())
    }

    /// KB861.
    #[test]
    fn a_proposer_skips_only_the_switch_while_validators_report_no_support() {
        let switch = Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        };
        let suspension = Operation::SuspendMember { id: MemberId(0) };
        for (lowest_version, operation, expected) in [
            (Some(0), switch.clone(), RecordVerdict::Final(false)),
            (Some(3), switch.clone(), RecordVerdict::Final(false)),
            (Some(0), suspension, RecordVerdict::Final(true)),
            (None, switch, RecordVerdict::Take),
        ] {
            let change = Change {
                number: 1,
                operations: vec![operation],
                expires_at_ms: Some(0),
            };
            let record = GovernanceRecord::Change {
                change,
                approvals: SignatureSet::default(),
            };
            let filter = RecordFilter {
                lowest_version,
                ..RecordFilter::default()
            };
            assert_eq!(check_record(filter, record), expected);
        }
    }

    /// KB860.
    #[test]
    fn a_proposer_skips_only_reviews_and_reveals_while_the_next_quorum_is_inactive() {
        let filter = RecordFilter {
            is_next_quorum_inactive: true,
            lowest_version: None,
        };
        let (change_number, address) = (1, "host:1".to_owned());
        for (action, expected) in [
            (
                ValidatorAction::Review {
                    change_number,
                    dealing_count: 1,
                    accused: Vec::new(),
                },
                RecordVerdict::Skip,
            ),
            (
                ValidatorAction::Reveal {
                    change_number,
                    shares: Vec::new(),
                },
                RecordVerdict::Skip,
            ),
            (
                ValidatorAction::SetAddress {
                    address,
                    last_slot: Slot(1),
                },
                RecordVerdict::Take,
            ),
        ] {
            let record = action.sign(
                &Hash([0; 32]),
                ValidatorIndex(2),
                &SecretKey::from_seed([1; 32]),
            );
            assert_eq!(check_record(filter, record), expected);
        }
    }
}
