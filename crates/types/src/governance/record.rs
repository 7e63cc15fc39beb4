//! The records that blocks carry beside transfers. An invalid or stale one is skipped (G2).

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Change, Dealing};
use crate::settlement::AgentRecord;
use crate::{
    Batch, CoinSecretShare, Error, Hash, LeaderReport, MemberId, MemberKey, PostDatedTimes, Result,
    SecretKey, Signature, SignatureSet, Slot, ValidatorIndex, build_signed_message, codec,
};

/// What one validator, or one participant of a [`super::ValidatorChange`], may do alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ValidatorAction {
    /// Changes its own address, in a slot at most [`ValidatorAction::MOVE_VALIDITY_SLOTS`] before `last_slot`.
    SetAddress { address: String, last_slot: Slot },
    /// Contributes to the next coin key.
    Deal {
        change_number: u64,
        dealing: Arc<Dealing>,
    },
    /// States that it has caught up and checked the first `dealing_count` dealings, and names the
    /// dealers among those whose share for it is invalid.
    Review {
        change_number: u64,
        dealing_count: u32,
        accused: Vec<ValidatorIndex>,
    },
    /// Publishes the shares of its dealing's accusers.
    Reveal {
        change_number: u64,
        shares: Vec<(ValidatorIndex, CoinSecretShare)>,
    },
}

impl ValidatorAction {
    /// How long a signed [`ValidatorAction::SetAddress`] can be valid.
    pub const MOVE_VALIDITY_SLOTS: u64 = 14_400;
    /// A validator changes its address alone once in this many slots, and from version 4 on once more. It exceeds the
    /// validity, which prevents replays, and it limits the proofs that clients must follow.
    pub const MOVE_INTERVAL_SLOTS: u64 = 345_600;

    pub(super) fn build_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message(
            "delmora/v2/validator-action",
            &[&network_id.0, &codec::encode_value(self)],
        )
    }

    /// Returns the record of this action by `validator`.
    pub fn sign(
        self,
        network_id: &Hash,
        validator: ValidatorIndex,
        secret_key: &SecretKey,
    ) -> GovernanceRecord {
        let signature = secret_key.sign(&self.build_message(network_id));
        GovernanceRecord::Validator {
            validator,
            action: self,
            signature,
        }
    }
}

/// The content of a batch without transfers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GovernanceRecord {
    /// A change with a quorum of signatures on [`Change::build_approval_message`].
    Change {
        change: Change,
        approvals: SignatureSet,
    },
    /// A member suspends itself. It is valid while exactly `change_count` changes were executed.
    Suspension {
        member: MemberId,
        change_count: u64,
        signature: Signature,
    },
    /// A signed [`ValidatorAction`].
    Validator {
        validator: ValidatorIndex,
        action: ValidatorAction,
        signature: Signature,
    },
    /// The settlement agent's signature on [`AgentRecord::build_message`].
    Settlement {
        record: AgentRecord,
        signature: Signature,
    },
    /// A validator's report, from [`PostDatedTimes::sign_report`].
    PostDatedTimes {
        validator: ValidatorIndex,
        times: PostDatedTimes,
        signature: Signature,
    },
    /// A validator's input to the leader schedule (S9).
    Leaders {
        report: LeaderReport,
        signature: Signature,
    },
    /// A member revokes its `previous_key`, with the signature of its `public_key` on [`build_retirement_message`].
    KeyRetirement {
        member: MemberId,
        signature: Signature,
    },
}

const CHANGE_TAG: u8 = 0;
const SUSPENSION_TAG: u8 = 1;
const VALIDATOR_TAG: u8 = 2;
/// A release without protocol version 3 cannot decode this tag, and so skips the record.
const EXPIRING_CHANGE_TAG: u8 = 3;
const SETTLEMENT_TAG: u8 = 4;
const POST_DATED_TIMES_TAG: u8 = 5;
const LEADERS_TAG: u8 = 6;
const KEY_RETIREMENT_TAG: u8 = 7;
/// The tags of a [`ValidatorAction`].
const SET_ADDRESS_TAG: u8 = 0;
const REVIEW_TAG: u8 = 2;
const REVEAL_TAG: u8 = 3;

impl BorshSerialize for GovernanceRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Change { change, approvals } => {
                match change.expires_at_ms {
                    None => CHANGE_TAG.serialize(writer),
                    Some(expires_at_ms) => (EXPIRING_CHANGE_TAG, expires_at_ms).serialize(writer),
                }?;
                (change.number, &change.operations, approvals).serialize(writer)
            }
            Self::Suspension {
                member,
                change_count,
                signature,
            } => (SUSPENSION_TAG, member, change_count, signature).serialize(writer),
            Self::Validator {
                validator,
                action,
                signature,
            } => (VALIDATOR_TAG, validator, action, signature).serialize(writer),
            Self::Settlement { record, signature } => {
                (SETTLEMENT_TAG, record, signature).serialize(writer)
            }
            Self::PostDatedTimes {
                validator,
                times,
                signature,
            } => (POST_DATED_TIMES_TAG, validator, times, signature).serialize(writer),
            Self::Leaders { report, signature } => {
                (LEADERS_TAG, report, signature).serialize(writer)
            }
            Self::KeyRetirement { member, signature } => {
                (KEY_RETIREMENT_TAG, member, signature).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for GovernanceRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            tag @ (CHANGE_TAG | EXPIRING_CHANGE_TAG) => Self::Change {
                change: Change {
                    expires_at_ms: (tag == EXPIRING_CHANGE_TAG)
                        .then(|| u64::deserialize_reader(reader))
                        .transpose()?,
                    number: u64::deserialize_reader(reader)?,
                    operations: Vec::deserialize_reader(reader)?,
                },
                approvals: SignatureSet::deserialize_reader(reader)?,
            },
            SUSPENSION_TAG => Self::Suspension {
                member: MemberId::deserialize_reader(reader)?,
                change_count: u64::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            VALIDATOR_TAG => Self::Validator {
                validator: ValidatorIndex::deserialize_reader(reader)?,
                action: ValidatorAction::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            SETTLEMENT_TAG => Self::Settlement {
                record: AgentRecord::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            POST_DATED_TIMES_TAG => Self::PostDatedTimes {
                validator: ValidatorIndex::deserialize_reader(reader)?,
                times: PostDatedTimes::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            LEADERS_TAG => Self::Leaders {
                report: LeaderReport::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            KEY_RETIREMENT_TAG => Self::KeyRetirement {
                member: MemberId::deserialize_reader(reader)?,
                signature: Signature::deserialize_reader(reader)?,
            },
            tag => return Err(Error::reject_field("record", format!("unknown tag {tag}")).into()),
        })
    }
}

/// Returns what a member signs to suspend itself.
pub fn build_suspension_message(network_id: &Hash, member: MemberId, change_count: u64) -> Vec<u8> {
    build_signed_message(
        "delmora/v2/suspension",
        &[
            &network_id.0,
            &member.0.to_be_bytes(),
            &change_count.to_be_bytes(),
        ],
    )
}

/// Returns what a member signs to retire its previous key. No replay is possible: a key has a predecessor only once.
pub fn build_retirement_message(network_id: &Hash, member: MemberId) -> Vec<u8> {
    build_signed_message(
        "delmora/v4/key-retirement",
        &[&network_id.0, &member.0.to_be_bytes()],
    )
}

impl GovernanceRecord {
    /// Reads a [`Self::Validator`] record, and refuses another kind before decoding it. The operations
    /// of a change can take 90 times the memory of their encoding.
    pub fn read_validator_record<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            VALIDATOR_TAG => Self::deserialize_reader(&mut [VALIDATOR_TAG].chain(reader)),
            tag => Err(Error::reject_field(
                "record",
                format!("tag {tag} is not that of a validator's action"),
            )
            .into()),
        }
    }

    /// Returns whether `bytes` start as a [`ValidatorAction::Review`] or a [`ValidatorAction::Reveal`],
    /// which can complete a key generation. It takes constant time.
    pub fn is_review_or_reveal(bytes: &[u8]) -> bool {
        matches!(bytes, [VALIDATOR_TAG, _, _, REVIEW_TAG | REVEAL_TAG, ..])
    }

    /// Returns whether `bytes` start as a [`Self::Change`]. It takes constant time.
    pub fn is_change(bytes: &[u8]) -> bool {
        matches!(bytes, [CHANGE_TAG | EXPIRING_CHANGE_TAG, ..])
    }

    /// Returns whether `bytes` start as a [`Self::Settlement`]. It takes constant time.
    pub(crate) fn is_agent_record(bytes: &[u8]) -> bool {
        matches!(bytes, [SETTLEMENT_TAG, ..])
    }

    /// Returns whether `bytes` start as a [`ValidatorAction::SetAddress`]. It takes constant time.
    pub fn is_address_change(bytes: &[u8]) -> bool {
        matches!(bytes, [VALIDATOR_TAG, _, _, SET_ADDRESS_TAG, ..])
    }

    /// Returns the record by which the owner of `key` suspends itself.
    pub fn sign_suspension(network_id: &Hash, key: &MemberKey, change_count: u64) -> Self {
        let signature =
            (key.secret_key).sign(&build_suspension_message(network_id, key.id, change_count));
        Self::Suspension {
            member: key.id,
            change_count,
            signature,
        }
    }

    /// Returns `record` with the signature of the settlement agent's `secret_key`.
    pub fn sign_agent_record(
        network_id: &Hash,
        secret_key: &SecretKey,
        record: AgentRecord,
    ) -> Self {
        let signature = secret_key.sign(&record.build_message(network_id));
        Self::Settlement { record, signature }
    }

    /// Decodes [`Batch::get_record`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        codec::decode_value("record", bytes)
    }

    /// Decodes only a [`Self::Leaders`], since a dealing's points are costly to decode.
    pub(crate) fn decode_leader_report(bytes: &[u8]) -> Option<(LeaderReport, Signature)> {
        codec::decode_value("record", bytes.strip_prefix(&[LEADERS_TAG])?).ok()
    }

    /// Returns the batch that carries this record.
    pub fn to_batch(&self) -> Batch {
        Batch::from_record(&codec::encode_value(self))
    }
}

impl LeaderReport {
    /// Returns the record of this report, with the signature of `secret_key`.
    pub fn sign(self, network_id: &Hash, secret_key: &SecretKey) -> GovernanceRecord {
        GovernanceRecord::Leaders {
            report: self,
            signature: secret_key.sign(&self.build_message(network_id)),
        }
    }
}

impl PostDatedTimes {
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
