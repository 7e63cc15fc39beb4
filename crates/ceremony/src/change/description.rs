//! A change in plain words, built only from its signed fields and a proved configuration.

use delmora_types::governance::Operation;
use delmora_types::{Configuration, MemberId, ValidatorIndex};
use jiff::Timestamp;

use super::Proposal;

/// Escapes everything but printable ASCII, so that text can neither imitate a line nor another name.
pub fn describe_location(region: &str, address: &str) -> String {
    format!(
        "at \"{}\" in region \"{}\"",
        address.escape_default(),
        region.escape_default()
    )
}

fn describe_validator(index: ValidatorIndex, configuration: &Configuration) -> String {
    match configuration.find_validator(index) {
        Some(info) => format!(
            "validator {index} (key {}, now {})",
            info.public_key,
            describe_location(&info.region, &info.address)
        ),
        None => format!("validator {index} (NOT in this configuration)"),
    }
}

fn describe_member(id: MemberId, configuration: &Configuration) -> String {
    match configuration.find_member(id) {
        Some(info) => {
            let state = if info.is_suspended {
                "suspended"
            } else {
                "active"
            };
            format!("member {id} (now {state}, with key {})", info.public_key)
        }
        None => format!("member {id} (NOT in this configuration)"),
    }
}

fn describe_operation(operation: &Operation, configuration: &Configuration) -> String {
    let parameters = configuration.get_parameters();
    match operation {
        Operation::AddMember { id, public_key } => {
            format!("Add member {id} with key {public_key}.")
        }
        Operation::SuspendMember { id } => format!(
            "Suspend {}. It can receive transfers, but not send them.",
            describe_member(*id, configuration)
        ),
        Operation::ResumeMember { id } => format!(
            "Resume {}. Whoever holds its key can send again.",
            describe_member(*id, configuration)
        ),
        Operation::SetMemberKey { id, public_key } => format!(
            "Revoke the key of {} and give it the key {public_key}.",
            describe_member(*id, configuration)
        ),
        Operation::AddValidator {
            public_key,
            region,
            address,
        } => format!(
            "Add a validator with key {public_key} {}.",
            describe_location(region, address)
        ),
        Operation::RemoveValidator { index } => {
            format!("Remove {}.", describe_validator(*index, configuration))
        }
        Operation::MoveValidator {
            index,
            region,
            address,
        } => format!(
            "Move {}. It will be {}.",
            describe_validator(*index, configuration),
            describe_location(region, address)
        ),
        Operation::CancelValidatorChange => {
            "Cancel the change of the validator set that is in progress.".to_owned()
        }
        Operation::SetMaxBlockBytes { max_block_bytes } => format!(
            "Set max_block_bytes to {max_block_bytes} (now {}).",
            parameters.max_block_bytes
        ),
        Operation::SetProtocolVersion {
            protocol_version,
            deduplication_window_ms,
        } => format!(
            "Switch to protocol version {protocol_version} (now {}), with deduplication_window_ms = {}. This cannot be undone, and validators whose release lacks that version stop following the chain.",
            configuration.get_protocol_version(),
            deduplication_window_ms.unwrap_or(parameters.get_deduplication_window_ms())
        ),
    }
}

fn describe_expiry(expires_at_ms: Option<u64>) -> String {
    let Some(expires_at_ms) = expires_at_ms else {
        return "Approvals stay valid until a change with this number is executed, or protocol version 3 is in force.".to_owned();
    };
    match i64::try_from(expires_at_ms).map(Timestamp::from_millisecond) {
        Ok(Ok(timestamp)) => format!("Approvals expire at {timestamp}."),
        _ => "Approvals NEVER expire.".to_owned(),
    }
}

/// Returns every signed field of `proposal`, with the values that it replaces in `configuration`.
pub fn describe_change(proposal: &Proposal, configuration: &Configuration) -> String {
    let (change, network_id) = (&proposal.change, configuration.get_network_id());
    let mut lines = vec![format!(
        "Change {} of network {network_id}, compared with configuration {} (from slot {}):",
        change.number,
        configuration.get_number(),
        configuration.get_first_slot()
    )];
    for (operation, number) in change.operations.iter().zip(1..) {
        lines.push(format!(
            "  {number}. {}",
            describe_operation(operation, configuration)
        ));
    }
    if change
        .operations
        .iter()
        .any(Operation::changes_validator_set)
    {
        let validators = configuration.get_validators().iter();
        let staying = validators.filter(|info| {
            !change
                .operations
                .contains(&Operation::RemoveValidator { index: info.index })
        });
        let added = change
            .operations
            .iter()
            .filter(|operation| matches!(operation, Operation::AddValidator { .. }));
        let count = staying.count() + added.count();
        lines.push(format!(
            "The new set has {count} validators and tolerates {} faulty ones (now {} and {}). It replaces any set that is approved and still lacks its coin key.",
            Configuration::compute_max_faults(count),
            configuration.get_validator_count(),
            configuration.get_max_faults()
        ));
    }
    lines.push(describe_expiry(change.expires_at_ms));
    lines.push(format!("change_hash {}", proposal.compute_hash()));
    lines.join("\n")
}
