//! Finds the effect of operations in proved configurations, which do not name their changes.

use delmora_types::governance::Operation;
use delmora_types::{Configuration, Hash, Slot};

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

/// Iterates over the proved configurations, from that of the genesis on. Each has its own list of all
/// members, so callers keep only a few.
pub(crate) fn iter_configurations(verifier: &ProofVerifier) -> impl Iterator<Item = Configuration> {
    let mut proofs = verifier.list_proofs(0).into_iter();
    let genesis = Configuration::clone(verifier.get_genesis());
    std::iter::successors(Some(genesis), move |previous| {
        let next = proofs.next()?.build_configuration(previous);
        Some(next.expect("the verifier has accepted these proofs"))
    })
}

/// Returns whether the genesis or a proved configuration has `hash`.
pub(super) fn is_proved(verifier: &ProofVerifier, hash: Hash) -> bool {
    verifier.get_genesis().get_hash() == hash
        || (verifier.list_proofs(0).iter())
            .any(|proof| proof.commitment.summary.configuration_hash == hash)
}

/// Returns a lower bound of the number of changes that brought the consecutive `configurations`.
///
/// A suspension, a key retirement and a new address need no change. One change can bring two configurations, of which
/// the second has only its validator set (G4).
pub(super) fn count_proved_changes(configurations: impl Iterator<Item = Configuration>) -> u64 {
    let (mut set_count, mut other_count, mut last) = (0, 0, None);
    for next in configurations {
        let Some(previous) = last.replace(next.clone()) else {
            continue;
        };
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
    configurations: impl Iterator<Item = Configuration>,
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
    let mut groups = vec![
        (other_operations, false, None),
        (set_operations, true, None),
    ];
    groups.retain(|(operations, ..)| !operations.is_empty());
    for configuration in configurations {
        for (operations, is_validator_set, activation) in &mut groups {
            let has_effect =
                (operations.iter()).all(|operation| is_reflected(operation, &configuration));
            *activation = has_effect.then_some(activation.unwrap_or(Activation {
                configuration_number: configuration.get_number(),
                first_slot: configuration.get_first_slot(),
                is_validator_set: *is_validator_set,
            }));
        }
    }
    groups
        .into_iter()
        .map(|(.., activation)| activation)
        .collect()
}

/// Explains why `configuration` does not have the effect of `operations`, and names those that it has: only
/// a validator set waits for its key generation, and can be cancelled or replaced alone.
pub(super) fn describe_missing_effect(
    configuration: &Configuration,
    operations: &[Operation],
) -> String {
    let number = configuration.get_number();
    let is_other = |operation: &Operation| {
        !operation.changes_validator_set()
            && !matches!(
                operation,
                Operation::CancelValidatorChange | Operation::RequireFaultMargin { .. }
            )
    };
    let other_operations = Vec::from_iter(
        operations
            .iter()
            .filter(|operation| is_other(operation))
            .cloned(),
    );
    let has_other_effect = !other_operations.is_empty()
        && find_activations([configuration.clone()].into_iter(), &other_operations).is_some();
    if !has_other_effect {
        return format!(
            "configuration {number} does not have its effect: another change took its number, or a later one replaced it"
        );
    }
    let numbers = (operations.iter().zip(1..)).filter(|(operation, _)| is_other(operation));
    format!(
        "only a part of the change is in force in configuration {number}: its operations {:?} are, but its validator set was cancelled or replaced. Propose that set again without them",
        Vec::from_iter(numbers.map(|(_, number)| number))
    )
}

#[cfg(test)]
mod tests {
    use delmora_types::dealer::deal_network;
    use delmora_types::{MemberInfo, Parameters};

    use super::*;

    /// KB869.
    #[test]
    fn a_change_without_its_validator_set_is_reported_as_partly_in_force() {
        let network = deal_network(1, Parameters::new(0), &[("eu", "host:1")], 2).unwrap();
        let MemberInfo { public_key, .. } = network.genesis.get_members()[1];
        let index = network.genesis.get_validators()[0].index;
        for (id, expected) in [
            (1, "its operations [2] are"),
            (7, "does not have its effect"),
        ] {
            let id = delmora_types::MemberId(id);
            let operations = [
                Operation::RemoveValidator { index },
                Operation::AddMember { id, public_key },
            ];
            let reason = describe_missing_effect(&network.genesis, &operations);
            assert!(reason.contains(expected), "{reason}");
        }
    }

    /// KB691.
    #[test]
    fn a_search_keeps_few_member_lists_however_many_changes_there_were() {
        const MEMBER_COUNT: usize = 2_000;
        let network =
            deal_network(1, Parameters::new(0), &[("eu", "host:1")], MEMBER_COUNT).unwrap();
        let (proofs, verifier) = (
            network.prove_key_changes(200).unwrap(),
            ProofVerifier::new(network.genesis),
        );
        let MemberInfo { id, public_key, .. } = proofs[199].amendment.members[0];
        let allocations = allocation_counter::measure(|| {
            verifier.add_proofs(&proofs).unwrap();
            assert_eq!(count_proved_changes(iter_configurations(&verifier)), 200);
            let operations = [Operation::SetMemberKey { id, public_key }];
            let activations = find_activations(iter_configurations(&verifier), &operations);
            assert_eq!(activations.unwrap()[0].configuration_number, 200);
        });
        let list_bytes = (MEMBER_COUNT * size_of::<MemberInfo>()) as u64;
        assert!(allocations.bytes_max < 20 * list_bytes, "{allocations:?}");
    }
}
