//! What operators approve (G1).

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Participant;
use crate::directory::EncryptionKey;
use crate::error::{check_range, ensure};
use crate::member_info::check_distinct_agent_ids;
use crate::parameters::MAX_JSON_INTEGER;
use crate::settlement::{CycleSchedule, SettlementTerms};
use crate::{
    Configuration, ConfigurationContents, Error, Hash, MemberId, MemberInfo, Parameters,
    ProtocolVersion, PublicKey, Result, Transfer, ValidatorIndex, build_signed_message, codec,
};

/// A changed `max_block_bytes` holds the largest batch, so that no accepted transfer or record is stranded.
const MIN_CHANGED_BLOCK_BYTES: u64 = (64 << 10) + Transfer::MAX_BYTE_SIZE as u64;

const MAX_LEADER_REGIONS: u64 = 16;

/// A share, and a third of a commitment.
const DEALING_BYTES_PER_VALIDATOR: usize = 64;
/// The rest of a block that holds one dealing.
const RECORD_OVERHEAD_BYTES: usize = 384;

/// One step of a [`Change`]. In JSON, `type` names the variant.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// Adds a member.
    AddMember { id: MemberId, public_key: PublicKey },
    /// Stops a member from sending.
    SuspendMember { id: MemberId },
    /// Lets a suspended member send again.
    ResumeMember { id: MemberId },
    /// Revokes a member's keys, apart from `public_key`, which becomes its only one.
    SetMemberKey { id: MemberId, public_key: PublicKey },
    /// Adds a validator under the next unused index.
    AddValidator {
        public_key: PublicKey,
        region: String,
        address: String,
    },
    /// Retires a validator and its index.
    RemoveValidator { index: ValidatorIndex },
    /// Changes where a validator runs.
    MoveValidator {
        index: ValidatorIndex,
        region: String,
        address: String,
    },
    /// Abandons the change of the validator set that is in progress.
    CancelValidatorChange,
    /// Sets the parameter of that name.
    SetMaxBlockBytes { max_block_bytes: u64 },
    /// Moves to the next protocol version. Only the change from version 1 can have `deduplication_window_ms`.
    SetProtocolVersion {
        protocol_version: u32,
        deduplication_window_ms: Option<u64>,
    },
    /// From protocol version 4 on, sets the limits on permanent ids of member `id`, or without one,
    /// of the members that have none of their own. An absent limit stays. It applies from the next slot.
    SetIdLimits {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<MemberId>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        quota: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        import_allowance: Option<u64>,
    },
    /// From protocol version 4 on, sets the key of the settlement agent (N3). Like the next two, it
    /// applies from the next slot.
    SetSettlementAgent { public_key: PublicKey },
    /// Switches net debit caps on or off (N2).
    SetCapEnforcement { is_enforced: bool },
    /// Sets the times at which cycles close, or with null leaves that to the agent (N4).
    SetCycleSchedule { schedule: Option<CycleSchedule> },
    /// From protocol version 4 on, makes the validator set of this change wait until it runs with
    /// this many validators beyond a quorum (G4). It is between 1 and that set's `f`.
    RequireFaultMargin { fault_margin: u32 },
    /// From protocol version 4 on, takes each slot's first leader from the first of `regions` that
    /// has a validator who led none of the last `f` slots (S6). An empty list restores the measured ranking (S9).
    SetLeaderRegions { regions: Vec<String> },
    /// From protocol version 4 on, replaces the BICs and clearing ids of member `id`, and appends
    /// `encryption_key` to its keys unless it is the latest.
    SetDirectoryEntry {
        id: MemberId,
        encryption_key: EncryptionKey,
        agent_ids: Vec<String>,
    },
    /// From protocol version 4 on, gives a member with one key a new one. Its present key stays valid
    /// as `previous_key`.
    RotateMemberKey { id: MemberId, public_key: PublicKey },
    /// From protocol version 4 on, makes `governance_key` the only key that approves later changes for the
    /// validator whose voting key is `validator_key`.
    SetGovernanceKey {
        validator_key: PublicKey,
        governance_key: PublicKey,
    },
}

impl Operation {
    /// Returns whether it changes the terms of settlement.
    pub fn changes_settlement(&self) -> bool {
        matches!(
            self,
            Self::SetSettlementAgent { .. }
                | Self::SetCapEnforcement { .. }
                | Self::SetCycleSchedule { .. }
        )
    }

    /// Returns whether it changes the state of protocol version 4, and no configuration.
    pub fn is_state_operation(&self) -> bool {
        self.changes_settlement()
            || matches!(
                self,
                Self::SetIdLimits { .. } | Self::SetLeaderRegions { .. }
            )
    }

    /// Returns whether release 0.4.0 cannot decode it.
    pub(super) fn needs_version_4(&self) -> bool {
        self.is_state_operation()
            || matches!(
                self,
                Self::RequireFaultMargin { .. }
                    | Self::SetDirectoryEntry { .. }
                    | Self::RotateMemberKey { .. }
                    | Self::SetGovernanceKey { .. }
            )
    }

    /// Returns the member that it gives a key, with that key.
    pub fn get_member_key(&self) -> Option<(MemberId, PublicKey)> {
        match *self {
            Self::AddMember { id, public_key }
            | Self::SetMemberKey { id, public_key }
            | Self::RotateMemberKey { id, public_key } => Some((id, public_key)),
            _ => None,
        }
    }

    /// Returns whether it needs a key generation (G4).
    pub fn changes_validator_set(&self) -> bool {
        matches!(
            self,
            Self::AddValidator { .. } | Self::RemoveValidator { .. }
        )
    }
}

/// A numbered list of operations. It is executed whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// One more than the number of changes that were executed before it.
    pub number: u64,
    /// The operations, in order.
    pub operations: Vec<Operation>,
    /// No block with a later timestamp executes it. Required from protocol version 3 on, and absent before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
}

/// The result of [`Change::compute_effect`].
pub(super) struct Effect {
    /// The configuration with the operations that need no key generation.
    pub contents: ConfigurationContents,
    /// The next validator set, if the change adds or removes a validator.
    pub participants: Option<Vec<Participant>>,
}

pub(super) fn check_location(region: &str, address: &str) -> Result<()> {
    for (field, text) in [("region", region), ("address", address)] {
        ensure!(
            (1..=255).contains(&text.len()) && !text.chars().any(char::is_control),
            field,
            "expected 1 to 255 bytes without control characters, found {text:?}"
        );
    }
    Ok(())
}

fn find_member(members: &mut [MemberInfo], id: MemberId) -> Result<&mut MemberInfo> {
    let member = members.iter_mut().find(|member| member.id == id);
    member.ok_or_else(|| Error::reject_field("id", format_args!("member {id} does not exist")))
}

fn reject_validator(index: ValidatorIndex) -> Error {
    Error::reject_field("index", format_args!("validator {index} does not exist"))
}

impl Change {
    /// Returns change `number`. It has `expires_at_ms` if `configuration`, the one in force, supports an expiry.
    pub fn new(
        configuration: &Configuration,
        number: u64,
        operations: Vec<Operation>,
        expires_at_ms: u64,
    ) -> Self {
        Self {
            number,
            operations,
            expires_at_ms: (configuration.get_rules().has_change_expiry()).then_some(expires_at_ms),
        }
    }

    /// Returns the hash that operators compare before they approve.
    pub fn compute_hash(&self, network_id: &Hash) -> Hash {
        let content = codec::encode_value(&(self.number, &self.operations));
        match self.expires_at_ms {
            None => Hash::compute_in_domain("delmora/v2/change", &[&network_id.0, &content]),
            Some(expires_at_ms) => Hash::compute_in_domain(
                "delmora/v3/change",
                &[&network_id.0, &content, &expires_at_ms.to_be_bytes()],
            ),
        }
    }

    /// Refuses a member's or a governance key that one of the `participants` of a key generation has, which
    /// would block later changes. It is a rule of admission, and no part of execution.
    pub(super) fn check_new_keys(&self, participants: &[Participant]) -> Result<()> {
        let get_new_key = |operation: &Operation| match *operation {
            Operation::SetGovernanceKey {
                validator_key,
                governance_key,
            } => Some((governance_key, KeyOwner::Operator(validator_key))),
            _ => (operation.get_member_key()).map(|(id, key)| (key, KeyOwner::Member(id))),
        };
        (self.operations.iter().filter_map(get_new_key))
            .try_for_each(|new_key| check_distinct_keys([new_key], participants))
    }

    /// Iterates over the operations for which [`Operation::is_state_operation`] holds.
    pub(super) fn iter_state_operations(&self) -> impl Iterator<Item = &Operation> {
        (self.operations.iter()).filter(|operation| operation.is_state_operation())
    }

    /// Returns the margin of its last [`Operation::RequireFaultMargin`].
    pub fn get_fault_margin(&self) -> Option<u32> {
        (self.operations.iter().rev()).find_map(|operation| match operation {
            Operation::RequireFaultMargin { fault_margin } => Some(*fault_margin),
            _ => None,
        })
    }

    /// Returns the size of the validator set that it makes of that of `configuration`.
    pub fn count_next_validators(&self, configuration: &Configuration) -> usize {
        let staying = configuration.get_validators().iter().filter(|info| {
            !(self.operations).contains(&Operation::RemoveValidator { index: info.index })
        });
        let added = (self.operations.iter())
            .filter(|operation| matches!(operation, Operation::AddValidator { .. }));
        staying.count() + added.count()
    }

    /// Returns the bytes that an operator signs with its validator's approval key.
    pub fn build_approval_message(&self, network_id: &Hash) -> Vec<u8> {
        build_signed_message("delmora/v2/approval", &[&self.compute_hash(network_id).0])
    }

    /// Applies the operations to `contents` in a block stamped `timestamp_ms`. `assign_index` returns the index of an added key.
    pub(super) fn compute_effect(
        &self,
        mut contents: ConfigurationContents,
        timestamp_ms: u64,
        mut assign_index: impl FnMut(&PublicKey) -> Result<ValidatorIndex>,
    ) -> Result<Effect> {
        ensure!(
            !self.operations.is_empty(),
            "operations",
            "expected at least one"
        );
        contents.get_rules().check_operations(&self.operations)?;
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for operation in self.operations.iter().cloned() {
            let members = &mut contents.members;
            match operation {
                Operation::AddMember { id, public_key } => {
                    public_key.validate_point()?;
                    let Err(position) = members.binary_search_by_key(&id, |member| member.id)
                    else {
                        return Err(Error::reject_field(
                            "id",
                            format_args!("member {id} exists"),
                        ));
                    };
                    members.insert(position, MemberInfo::new(id, public_key));
                }
                Operation::SuspendMember { id } => find_member(members, id)?.is_suspended = true,
                Operation::ResumeMember { id } => find_member(members, id)?.is_suspended = false,
                Operation::SetMemberKey { id, public_key } => {
                    public_key.validate_point()?;
                    let member = find_member(members, id)?;
                    (member.public_key, member.previous_key) = (public_key, None);
                }
                Operation::RotateMemberKey { id, public_key } => {
                    public_key.validate_point()?;
                    let member = find_member(members, id)?;
                    ensure!(
                        member.public_key != public_key,
                        "public_key",
                        "member {id} already has {public_key}"
                    );
                    ensure!(
                        member.previous_key.is_none(),
                        "id",
                        "member {id} has two keys; it first runs `delmora configuration retire-key`"
                    );
                    (member.public_key, member.previous_key) =
                        (public_key, Some(member.public_key));
                }
                Operation::AddValidator {
                    public_key,
                    region,
                    address,
                } => {
                    public_key.validate_point()?;
                    check_location(&region, &address)?;
                    added.push(Participant {
                        index: assign_index(&public_key)?,
                        public_key,
                        region,
                        address,
                    });
                }
                Operation::SetGovernanceKey {
                    validator_key,
                    governance_key,
                } => {
                    governance_key.validate_point()?;
                    let validator = (contents.validators.iter_mut())
                        .find(|validator| validator.public_key == validator_key);
                    let reason = format_args!(
                        "no validator has {validator_key}; a joining one gets its governance key once its set is scheduled"
                    );
                    validator
                        .ok_or_else(|| Error::reject_field("validator_key", reason))?
                        .governance_key = Some(governance_key);
                }
                Operation::RemoveValidator { index } => {
                    let validator = contents
                        .validators
                        .iter()
                        .find(|validator| validator.index == index);
                    removed.push(validator.ok_or_else(|| reject_validator(index))?.index);
                }
                Operation::MoveValidator {
                    index,
                    region,
                    address,
                } => {
                    check_location(&region, &address)?;
                    let validator = contents
                        .validators
                        .iter_mut()
                        .find(|validator| validator.index == index);
                    let validator = validator.ok_or_else(|| reject_validator(index))?;
                    (validator.region, validator.address) = (region, address);
                }
                Operation::CancelValidatorChange
                | Operation::SetCapEnforcement { .. }
                | Operation::RequireFaultMargin { .. } => {}
                Operation::SetLeaderRegions { regions } => {
                    check_range("region count", regions.len() as u64, 0..=MAX_LEADER_REGIONS)?;
                    for region in regions {
                        let existing = contents.validators.iter().map(|info| &info.region);
                        let new = added.iter().map(|added: &Participant| &added.region);
                        ensure!(
                            existing.chain(new).any(|other| *other == region),
                            "regions",
                            "no validator is in region {region:?}"
                        );
                    }
                }
                Operation::SetDirectoryEntry {
                    id,
                    encryption_key,
                    agent_ids,
                } => {
                    // Gateways learn of the key after one window, and have a second one before they use it.
                    let Parameters {
                        window,
                        slot_interval_ms,
                        ..
                    } = contents.parameters;
                    let first_time_ms =
                        timestamp_ms.saturating_add(2 * (window + 1) * slot_interval_ms);
                    let entry =
                        Arc::make_mut(find_member(members, id)?.directory.get_or_insert_default());
                    entry.update_contents(agent_ids, encryption_key, first_time_ms);
                    entry.validate_contents()?;
                }
                Operation::SetSettlementAgent { public_key } => public_key.validate_point()?,
                Operation::SetCycleSchedule { schedule } => {
                    (schedule.iter()).try_for_each(CycleSchedule::validate_ranges)?
                }
                Operation::SetIdLimits {
                    id,
                    quota,
                    import_allowance,
                } => {
                    id.map(|id| find_member(members, id)).transpose()?;
                    ensure!(
                        quota.or(import_allowance).is_some(),
                        "quota",
                        "expected it or import_allowance"
                    );
                    check_range("quota", quota.unwrap_or(0), 0..=MAX_JSON_INTEGER)?;
                    check_range(
                        "import_allowance",
                        import_allowance.unwrap_or(0),
                        0..=MAX_JSON_INTEGER,
                    )?;
                }
                Operation::SetMaxBlockBytes { max_block_bytes } => {
                    check_range(
                        "max_block_bytes",
                        max_block_bytes,
                        MIN_CHANGED_BLOCK_BYTES..=u32::MAX.into(),
                    )?;
                    contents.parameters.max_block_bytes = max_block_bytes as usize;
                }
                Operation::SetProtocolVersion {
                    protocol_version,
                    deduplication_window_ms,
                } => contents.set_protocol_version(protocol_version, deduplication_window_ms)?,
            }
        }
        contents.parameters.validate_ranges()?;
        check_distinct_agent_ids(&contents.members)?;
        let mut participants: Vec<_> = contents.validators.iter().map(Participant::from).collect();
        let changes_validators = !added.is_empty() || !removed.is_empty();
        participants.append(&mut added);
        let member_keys = (contents.members.iter()).flat_map(|member| {
            member
                .iter_keys()
                .map(|key| (key, KeyOwner::Member(member.id)))
        });
        let governance_keys = (contents.validators.iter())
            .filter_map(|info| Some((info.governance_key?, KeyOwner::Operator(info.public_key))));
        check_distinct_keys(member_keys.chain(governance_keys), &participants)?;
        participants.retain(|participant| !removed.contains(&participant.index));
        participants.sort_by_key(|participant| participant.index);
        check_range(
            "validator count",
            participants.len() as u64,
            1..=Configuration::MAX_VALIDATORS as u64,
        )?;
        if let Some(fault_margin) = self.get_fault_margin() {
            ensure!(
                changes_validators,
                "fault_margin",
                "the change adds and removes no validator"
            );
            let max_faults = Configuration::compute_max_faults(participants.len());
            ensure!(
                (1..=max_faults).contains(&(fault_margin as usize)),
                "fault_margin",
                "found {fault_margin}, but a margin is at least 1, and a set of {} validators tolerates {max_faults} faults",
                participants.len()
            );
        }
        let dealing_bytes =
            RECORD_OVERHEAD_BYTES + participants.len() * DEALING_BYTES_PER_VALIDATOR;
        ensure!(
            !changes_validators
                || dealing_bytes <= contents.parameters.max_block_bytes.min(64 << 10),
            "validator count",
            "a dealing of {dealing_bytes} bytes does not fit in a batch or in max_block_bytes"
        );
        Ok(Effect {
            contents,
            participants: changes_validators.then_some(participants),
        })
    }
}

#[derive(Clone, Copy)]
enum KeyOwner {
    Member(MemberId),
    Validator(ValidatorIndex),
    /// Of the validator with this voting key.
    Operator(PublicKey),
}

impl fmt::Display for KeyOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(id) => write!(formatter, "member {id}"),
            Self::Validator(index) => write!(formatter, "validator {index}"),
            Self::Operator(key) => {
                write!(formatter, "the operator of the validator with key {key}")
            }
        }
    }
}

fn check_distinct_keys(
    keys: impl IntoIterator<Item = (PublicKey, KeyOwner)>,
    participants: &[Participant],
) -> Result<()> {
    let validator_keys = (participants.iter()).map(|participant| {
        (
            participant.public_key,
            KeyOwner::Validator(participant.index),
        )
    });
    let mut owners = HashMap::new();
    for (key, owner) in keys.into_iter().chain(validator_keys) {
        if let Some(first_owner) = owners.insert(key, owner) {
            return Err(Error::reject_field(
                "public_key",
                format_args!(
                    "{key} is already in use: {first_owner} and {owner} cannot share it; give one of them another key in this change, which for an existing member is --set-member-key"
                ),
            ));
        }
    }
    Ok(())
}

impl ConfigurationContents {
    fn set_protocol_version(&mut self, version: u32, window_ms: Option<u64>) -> Result<()> {
        let expected = self.protocol_version + 1;
        ensure!(
            version == expected,
            "protocol_version",
            "expected {expected}, found {version}"
        );
        let current_ms = &mut self.parameters.deduplication_window_ms;
        ensure!(
            current_ms.and(window_ms).is_none(),
            "deduplication_window_ms",
            "it never changes once set"
        );
        current_ms.get_or_insert(window_ms.unwrap_or(Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS));
        self.protocol_version = version;
        Ok(())
    }
}

impl ProtocolVersion {
    /// In version 1, a change consists of the upgrade.
    fn check_operations(self, operations: &[Operation]) -> Result<()> {
        self.require_upgrade(matches!(operations, [Operation::SetProtocolVersion { .. }]))
    }

    pub(super) fn require_upgrade(self, is_upgrade: bool) -> Result<()> {
        ensure!(
            self > Self::V1 || is_upgrade,
            "record",
            "protocol version 1 accepts only the change to version 2"
        );
        Ok(())
    }
}

impl SettlementTerms {
    /// Applies `operation`, if it concerns settlement.
    pub(crate) fn execute_operation(&mut self, operation: &Operation) {
        match *operation {
            Operation::SetSettlementAgent { public_key } => {
                self.agent_public_key = Some(public_key);
            }
            Operation::SetCapEnforcement { is_enforced } => self.are_caps_enforced = is_enforced,
            Operation::SetCycleSchedule { schedule } => self.schedule = schedule,
            _ => {}
        }
    }
}
