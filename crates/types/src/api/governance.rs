//! The bodies of the endpoints under `/v1/configuration`.

use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::governance::{
    Amendment, Change, ConfigurationProof, Governance, GovernanceRecord, Participant,
    ValidatorAction,
};
use crate::settlement::AgentRecord;
use crate::{
    ChainState, Configuration, Genesis, Hash, MemberId, Result, Signature, SignatureSet, Slot,
    SlotProof, ValidatorIndex,
};

/// One page of `GET /v1/configuration/proofs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ConfigurationProofPage {
    /// The proofs of the configurations from number `after + 1` on.
    pub proofs: Vec<ConfigurationProof>,
    /// Whether the validator has later proofs.
    pub has_more: bool,
}

/// What one validator states about the changes in progress. Nothing in it is proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ChangeStatus {
    /// The slot that the other fields reflect.
    pub finalized_slot: Slot,
    /// The `number` that the next change must have.
    pub next_change_number: u64,
    /// The index that the next added validator gets.
    pub next_validator_index: u32,
    /// The highest configuration number, which may not be in force yet.
    pub latest_configuration_number: u64,
    /// The configurations that have no proof yet, oldest first.
    pub scheduled: Vec<Amendment>,
    /// The approved validator set that still lacks its coin key.
    pub key_generation: Option<KeyGeneration>,
}

/// The progress of a key generation (G4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct KeyGeneration {
    /// The change that started it.
    pub change_number: u64,
    /// The next validator set.
    pub participants: Vec<Participant>,
    /// The participants that have caught up and dealt. A quorum and `fault_margin` more must.
    pub dealers: Vec<ValidatorIndex>,
    /// The participants that must run beyond a quorum.
    #[serde(default)]
    pub fault_margin: u32,
}

impl ChangeStatus {
    /// Returns the unproved result of applying the later ones of `scheduled` to `configuration`, or
    /// `configuration` if that result is invalid.
    pub fn apply_amendments(&self, configuration: Configuration) -> Configuration {
        let (mut later, mut first_slot) = (Vec::new(), configuration.get_first_slot());
        for amendment in &self.scheduled {
            if amendment.first_slot > first_slot {
                first_slot = amendment.first_slot;
                later.push(amendment);
            }
        }
        match later.is_empty() {
            true => configuration,
            false => Amendment::apply_all(&later, &configuration).unwrap_or(configuration),
        }
    }

    /// Returns the status after the slot of the verified `proof`. Fails unless `schedule` is the
    /// preimage of that slot's `schedule_hash`.
    pub fn from_schedule(genesis: &Genesis, proof: &SlotProof, schedule: &[u8]) -> Result<Self> {
        let (slot, hash) = (proof.header.slot, Hash::compute(&[schedule]));
        ensure!(
            (proof.get_commitment())
                .is_some_and(|commitment| commitment.summary.schedule_hash == hash),
            "schedule",
            "slot {slot} does not have the schedule_hash {hash}"
        );
        let governance = ChainState::decode_governance(genesis, schedule)?;
        Ok(Self::from_governance(slot, &governance))
    }

    fn from_governance(finalized_slot: Slot, governance: &Governance) -> Self {
        Self {
            finalized_slot,
            next_change_number: governance.get_change_count() + 1,
            next_validator_index: governance.get_next_validator_index(),
            latest_configuration_number: governance.get_latest().get_number(),
            scheduled: governance.iter_scheduled().cloned().collect(),
            key_generation: governance
                .get_validator_change()
                .map(|change| KeyGeneration {
                    change_number: change.get_change_number(),
                    participants: change.get_participants().to_vec(),
                    dealers: change.iter_dealers().collect(),
                    fault_margin: change.get_fault_margin(),
                }),
        }
    }
}

impl From<&ChainState> for ChangeStatus {
    fn from(state: &ChainState) -> Self {
        Self::from_governance(state.get_link().slot, state.get_governance())
    }
}

/// A [`GovernanceRecord`] that a client may submit. In JSON, `type` names the variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum RecordRequest {
    /// A change with the approvals of a quorum.
    Change {
        change: Change,
        approvals: SignatureSet,
    },
    /// A member suspends itself.
    Suspension {
        member: MemberId,
        change_count: u64,
        signature: Signature,
    },
    /// A member revokes its previous key.
    KeyRetirement {
        member: MemberId,
        signature: Signature,
    },
    /// A validator changes its own address.
    SetAddress {
        validator: ValidatorIndex,
        address: String,
        last_slot: Slot,
        signature: Signature,
    },
    /// The settlement agent sets caps, or closes or settles a cycle.
    Settlement {
        record: AgentRecord,
        signature: Signature,
    },
}

impl RecordRequest {
    /// The limit on a record's batch. It fits into the smallest block that a change can set.
    pub const MAX_BATCH_BYTES: usize = 64 << 10;

    /// Returns `None` for the records that only validators send.
    pub fn from_record(record: GovernanceRecord) -> Option<Self> {
        Some(match record {
            GovernanceRecord::Change { change, approvals } => Self::Change { change, approvals },
            GovernanceRecord::Suspension {
                member,
                change_count,
                signature,
            } => Self::Suspension {
                member,
                change_count,
                signature,
            },
            GovernanceRecord::Validator {
                validator,
                action: ValidatorAction::SetAddress { address, last_slot },
                signature,
            } => Self::SetAddress {
                validator,
                address,
                last_slot,
                signature,
            },
            GovernanceRecord::KeyRetirement { member, signature } => {
                Self::KeyRetirement { member, signature }
            }
            GovernanceRecord::Validator { .. }
            | GovernanceRecord::PostDatedTimes { .. }
            | GovernanceRecord::Leaders { .. } => {
                return None;
            }
            GovernanceRecord::Settlement { record, signature } => {
                Self::Settlement { record, signature }
            }
        })
    }
}

impl From<RecordRequest> for GovernanceRecord {
    fn from(request: RecordRequest) -> Self {
        match request {
            RecordRequest::Change { change, approvals } => Self::Change { change, approvals },
            RecordRequest::Suspension {
                member,
                change_count,
                signature,
            } => Self::Suspension {
                member,
                change_count,
                signature,
            },
            RecordRequest::Settlement { record, signature } => {
                Self::Settlement { record, signature }
            }
            RecordRequest::KeyRetirement { member, signature } => {
                Self::KeyRetirement { member, signature }
            }
            RecordRequest::SetAddress {
                validator,
                address,
                last_slot,
                signature,
            } => Self::Validator {
                validator,
                action: ValidatorAction::SetAddress { address, last_slot },
                signature,
            },
        }
    }
}
