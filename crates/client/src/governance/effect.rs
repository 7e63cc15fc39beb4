//! Finds the effect of operations in proved configurations, which do not name their changes.

use delmora_types::governance::{ConfigurationHistory, Operation};
use delmora_types::{Configuration, Slot};

use crate::ProofVerifier;

/// A proved configuration with which operations came into force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activation {
    /// Its number.
    pub configuration_number: u64,
    /// Its first slot.
    pub first_slot: Slot,
    /// Whether the operations add or remove validators. These follow the others of their change (G4).
    pub is_validator_set: bool,
}

/// Returns whether `configuration` is as `operation` leaves it.
pub(super) fn is_reflected(operation: &Operation, configuration: &Configuration) -> bool {
    let get_suspension = |id| {
        configuration
            .find_member(id)
            .map(|member| member.is_suspended)
    };
    let parameters = configuration.get_parameters();
    match operation {
        Operation::SetMemberKey { id, public_key } => (configuration.find_member(*id))
            .is_some_and(|member| member.iter_keys().eq([*public_key])),
        Operation::AddMember { id, public_key } | Operation::RotateMemberKey { id, public_key } => {
            configuration
                .find_member(*id)
                .is_some_and(|member| member.public_key == *public_key)
        }
        Operation::SuspendMember { id } => get_suspension(*id) == Some(true),
        Operation::ResumeMember { id } => get_suspension(*id) == Some(false),
        Operation::AddValidator { public_key, .. } => {
            configuration.get_validator_by_key(*public_key).is_ok()
        }
        Operation::SetGovernanceKey {
            validator_key,
            governance_key,
        } => (configuration.get_validator_by_key(*validator_key)).map_or(true, |validator| {
            validator.governance_key == Some(*governance_key)
        }),
        Operation::RemoveValidator { index } => configuration.find_validator(*index).is_none(),
        Operation::MoveValidator {
            index,
            region,
            address,
        } => configuration
            .find_validator(*index)
            .is_none_or(|validator| validator.region == *region && validator.address == *address),
        Operation::SetDirectoryEntry {
            id,
            encryption_key,
            agent_ids,
        } => (configuration
            .find_member(*id)
            .and_then(|member| member.directory.as_ref()))
        .is_some_and(|entry| {
            entry.agent_ids == *agent_ids
                && entry.keys.last().map(|key| key.encryption_key) == Some(*encryption_key)
        }),
        // None is part of a configuration.
        Operation::CancelValidatorChange
        | Operation::RequireFaultMargin { .. }
        | Operation::SetIdLimits { .. }
        | Operation::SetSettlementAgent { .. }
        | Operation::SetCapEnforcement { .. }
        | Operation::SetLeaderRegions { .. }
        | Operation::SetCycleSchedule { .. } => true,
        Operation::SetMaxBlockBytes { max_block_bytes } => {
            parameters.max_block_bytes as u64 == *max_block_bytes
        }
        Operation::SetProtocolVersion {
            protocol_version,
            deduplication_window_ms,
        } => {
            configuration.get_protocol_version() >= *protocol_version
                && deduplication_window_ms
                    .is_none_or(|window_ms| window_ms == parameters.get_deduplication_window_ms())
        }
    }
}

fn is_overridden(operation: &Operation, later: &Operation) -> bool {
    use Operation::*;
    match (operation, later) {
        (
            AddMember { id, .. } | SetMemberKey { id, .. } | RotateMemberKey { id, .. },
            SetMemberKey { id: later_id, .. } | RotateMemberKey { id: later_id, .. },
        )
        | (SetDirectoryEntry { id, .. }, SetDirectoryEntry { id: later_id, .. })
        | (SuspendMember { id }, ResumeMember { id: later_id })
        | (ResumeMember { id }, SuspendMember { id: later_id }) => id == later_id,
        (
            MoveValidator { index, .. },
            MoveValidator {
                index: later_index, ..
            },
        ) => index == later_index,
        (
            SetGovernanceKey { validator_key, .. },
            SetGovernanceKey {
                validator_key: later_key,
                ..
            },
        ) => validator_key == later_key,
        (SetMaxBlockBytes { .. }, SetMaxBlockBytes { .. }) => true,
        _ => false,
    }
}

/// Returns the proved configurations, from that of the genesis on.
pub(crate) fn list_configurations(verifier: &ProofVerifier) -> Vec<Configuration> {
    let mut history = ConfigurationHistory::new(verifier.get_genesis());
    let mut configurations = vec![history.get_latest().clone()];
    for proof in verifier.list_proofs(0) {
        (history.append_proof(&proof)).expect("the verifier has accepted these proofs");
        configurations.push(history.get_latest().clone());
    }
    configurations
}

/// Returns a lower bound of the number of changes that brought the consecutive `configurations`.
///
/// A suspension, a key retirement and a new address need no change. One change can bring two configurations, of which
/// the second has only its validator set (G4).
pub(super) fn count_proved_changes(configurations: &[Configuration]) -> u64 {
    let (mut set_count, mut other_count) = (0, 0);
    for (previous, next) in configurations.iter().zip(&configurations[1..]) {
        let has_member_change = next.get_members().iter().any(|member| {
            previous.find_member(member.id).is_none_or(|known| {
                known.public_key != member.public_key
                    || known.directory != member.directory
                    || (known.is_suspended && !member.is_suspended)
            })
        });
        other_count +=
            u64::from(has_member_change || previous.get_parameters() != next.get_parameters());
        set_count += u64::from(previous.get_coin_public_key() != next.get_coin_public_key());
    }
    set_count.max(other_count)
}

/// Returns since when `operations` are in force without interruption, or `None` if they are not.
pub(super) fn find_activations(
    configurations: &[Configuration],
    operations: &[Operation],
) -> Option<Vec<Activation>> {
    let lasting = operations
        .iter()
        .enumerate()
        .filter_map(|(index, operation)| {
            // No configuration shows these, so `is_reflected` would hold before their execution.
            let is_lasting = !matches!(
                operation,
                Operation::CancelValidatorChange | Operation::RequireFaultMargin { .. }
            ) && !operation.is_state_operation()
                && !operations[index + 1..]
                    .iter()
                    .any(|later| is_overridden(operation, later));
            is_lasting.then_some(operation)
        });
    let (set_operations, other_operations): (Vec<_>, _) =
        lasting.partition(|operation| operation.changes_validator_set());
    let find_activation = |(operations, is_validator_set): (Vec<&Operation>, bool)| {
        let has_effect = |configuration: &&Configuration| {
            operations
                .iter()
                .all(|operation| is_reflected(operation, configuration))
        };
        let first = configurations.iter().rev().take_while(has_effect).last()?;
        Some(Activation {
            configuration_number: first.get_number(),
            first_slot: first.get_first_slot(),
            is_validator_set,
        })
    };
    let groups = [(other_operations, false), (set_operations, true)].into_iter();
    groups
        .filter(|(operations, _)| !operations.is_empty())
        .map(find_activation)
        .collect()
}
