//! A change in plain words, built only from its signed fields and a proved configuration.

use delmora_types::governance::{Change, Operation};
use delmora_types::{Configuration, MemberId, ValidatorIndex};
use jiff::{SignedDuration, Timestamp};

use super::Proposal;

/// Escapes everything but printable ASCII, so that text can neither imitate a line nor another name.
pub fn describe_location(region: &str, address: &str) -> String {
    format!(
        "at \"{}\" in region \"{}\"",
        address.escape_default(),
        region.escape_default()
    )
}

/// The proved configuration that a change is compared with.
#[derive(Clone, Debug)]
pub enum Baseline {
    /// A recent slot proves that no later configuration is scheduled.
    Current(Configuration),
    /// Later configurations may exist, so only the values that never change are printed.
    Unconfirmed(Configuration),
}

impl Baseline {
    /// Returns the configuration, whether it is current or not.
    pub fn get_configuration(&self) -> &Configuration {
        let (Self::Current(configuration) | Self::Unconfirmed(configuration)) = self;
        configuration
    }

    /// Returns the result of `describe` for a current configuration, and otherwise no text.
    fn describe_present(&self, describe: impl FnOnce(&Configuration) -> String) -> String {
        match self {
            Self::Current(configuration) => describe(configuration),
            Self::Unconfirmed(_) => String::new(),
        }
    }
}

const ABSENCE_NOTE: &str = " (NOT in this configuration)";

/// A validator's index never gets another key.
fn describe_validator(index: ValidatorIndex, baseline: &Baseline) -> String {
    let details = match baseline.get_configuration().find_validator(index) {
        Some(info) => format!(
            " (key {}{})",
            info.public_key,
            baseline.describe_present(|_| format!(
                ", now {}",
                describe_location(&info.region, &info.address)
            ))
        ),
        None => baseline.describe_present(|_| ABSENCE_NOTE.to_owned()),
    };
    format!("validator {index}{details}")
}

fn describe_member(id: MemberId, baseline: &Baseline) -> String {
    let details = baseline.describe_present(|configuration| match configuration.find_member(id) {
        Some(info) => {
            let state = if info.is_suspended {
                "suspended"
            } else {
                "active"
            };
            let previous =
                (info.previous_key).map_or(String::new(), |key| format!(" and previous key {key}"));
            format!(" (now {state}, with key {}{previous})", info.public_key)
        }
        None => ABSENCE_NOTE.to_owned(),
    });
    format!("member {id}{details}")
}

fn describe_operation(operation: &Operation, baseline: &Baseline) -> String {
    match operation {
        Operation::SetIdLimits {
            id,
            quota,
            import_allowance,
        } => {
            let limits = [
                quota.map(|quota| format!("a quota of {quota} permanent ids")),
                import_allowance.map(|count| format!("an allowance of {count} imported ids")),
            ];
            let members = id.map_or("every member without its own limits".into(), |id| {
                describe_member(id, baseline)
            });
            format!(
                "Give {members} {}.",
                Vec::from_iter(limits.into_iter().flatten()).join(" and ")
            )
        }
        Operation::SetSettlementAgent { public_key } => format!(
            "Make the holder of key {public_key} the only settlement agent. It sets every member's net debit caps, and closes and settles cycles."
        ),
        Operation::SetDirectoryEntry { id, encryption_key, agent_ids } => format!(
            "Give {} exactly the BICs and clearing ids [{}]. It receives the payments that name them, and the holder of encryption key {encryption_key} reads their details.",
            describe_member(*id, baseline),
            agent_ids.join(", ").escape_default()
        ),
        Operation::SetCapEnforcement { is_enforced: true } => {
            "Enforce net debit caps. Every payment over its debtor's cap, or in a currency without caps, is refused.".to_owned()
        }
        Operation::SetCapEnforcement { is_enforced: false } => {
            "Stop enforcing net debit caps. Every member can pay any amount.".to_owned()
        }
        Operation::SetLeaderRegions { regions } if regions.is_empty() => {
            "Prefer leaders in the regions that validators measure as central.".to_owned()
        }
        Operation::SetLeaderRegions { regions } => {
            format!("Prefer leaders in {regions:?}, in that order.")
        }
        Operation::SetCycleSchedule { schedule: None } => {
            "Close cycles only at the settlement agent's request.".to_owned()
        }
        Operation::SetCycleSchedule { schedule: Some(schedule) } => format!(
            "Close a cycle every {:#}, counted from {:#} after midnight UTC of 1970-01-01.",
            SignedDuration::from_millis(schedule.interval_ms as i64),
            SignedDuration::from_millis(schedule.offset_ms as i64)
        ),
        Operation::AddMember { id, public_key } => {
            format!("Add member {id} with key {public_key}.")
        }
        Operation::SuspendMember { id } => format!(
            "Suspend {}. It can receive transfers, but not send them.",
            describe_member(*id, baseline)
        ),
        Operation::ResumeMember { id } => format!(
            "Resume {}. Whoever holds its key can send again.",
            describe_member(*id, baseline)
        ),
        Operation::SetMemberKey { id, public_key } => format!(
            "Revoke the key of {} and give it the key {public_key}.",
            describe_member(*id, baseline)
        ),
        Operation::RotateMemberKey { id, public_key } => format!(
            "Give {} the new key {public_key}. Its present key is NOT revoked: it pays until the member retires it.",
            describe_member(*id, baseline)
        ),
        Operation::AddValidator {
            public_key,
            region,
            address,
        } => format!(
            "Add a validator with key {public_key} {}.",
            describe_location(region, address)
        ),
        Operation::SetGovernanceKey { validator_key, governance_key } => {
            let validator = match baseline.get_configuration().get_validator_by_key(*validator_key) {
                Ok(info) => format!(
                    "{}{}",
                    describe_validator(info.index, baseline),
                    baseline.describe_present(|_| format!(", instead of key {}", info.get_approval_key()))
                ),
                Err(_) => format!("the validator with key {validator_key}{}", baseline.describe_present(|_| ABSENCE_NOTE.to_owned())),
            };
            format!("Let only the governance key {governance_key} approve later changes for {validator}.")
        }
        Operation::RemoveValidator { index } => {
            format!("Remove {}.", describe_validator(*index, baseline))
        }
        Operation::MoveValidator {
            index,
            region,
            address,
        } => format!(
            "Move {}. It will be {}.",
            describe_validator(*index, baseline),
            describe_location(region, address)
        ),
        Operation::RequireFaultMargin { fault_margin } => format!(
            "Keep the present set until a quorum of the new one and {fault_margin} more of it run."
        ),
        Operation::CancelValidatorChange => {
            "Cancel the change of the validator set that is in progress.".to_owned()
        }
        Operation::SetMaxBlockBytes { max_block_bytes } => format!(
            "Set max_block_bytes to {max_block_bytes}{}.",
            baseline.describe_present(|configuration| format!(
                " (now {})",
                configuration.get_parameters().max_block_bytes
            ))
        ),
        Operation::SetProtocolVersion {
            protocol_version,
            deduplication_window_ms,
        } => {
            let window = deduplication_window_ms.map_or(String::new(), |window_ms| {
                format!(", with deduplication_window_ms = {window_ms}")
            });
            format!(
                "Switch to protocol version {protocol_version}{}{window}. This cannot be undone, and validators and clients whose release lacks that version stop following the chain.",
                baseline.describe_present(|configuration| format!(
                    " (now {})",
                    configuration.get_protocol_version()
                )),
            )
        }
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

fn describe_new_set(change: &Change, configuration: &Configuration) -> String {
    let count = change.count_next_validators(configuration);
    format!(
        " has {count} validators and tolerates {} faulty ones (now {} and {}). It",
        Configuration::compute_max_faults(count),
        configuration.get_validator_count(),
        configuration.get_max_faults()
    )
}

/// Returns every signed field of `proposal`, with the values that it replaces if `baseline` is current.
pub fn describe_change(proposal: &Proposal, baseline: &Baseline) -> String {
    let change = &proposal.change;
    let comparison = match baseline {
        Baseline::Current(configuration) => format!(
            "compared with configuration {} (from slot {})",
            configuration.get_number(),
            configuration.get_first_slot()
        ),
        Baseline::Unconfirmed(_) => "WITHOUT the present values, which `delmora configuration show FILE --config CONFIG` gets from running validators".to_owned(),
    };
    let mut lines = vec![format!(
        "Change {} of network {}, {comparison}:",
        change.number, proposal.network_id
    )];
    for (operation, number) in change.operations.iter().zip(1..) {
        lines.push(format!(
            "  {number}. {}",
            describe_operation(operation, baseline)
        ));
    }
    if (change.operations.iter()).any(Operation::changes_validator_set) {
        lines.push(format!(
            "The new set{} replaces any set that is approved and still lacks its coin key.",
            baseline.describe_present(|configuration| describe_new_set(change, configuration))
        ));
        if change.operations.iter().any(|operation| {
            !operation.changes_validator_set()
                && !matches!(
                    operation,
                    Operation::RequireFaultMargin { .. } | Operation::CancelValidatorChange
                )
        }) {
            lines.push("The other operations do not wait for it, and stay in force if it is cancelled or replaced.".into());
        }
    }
    lines.push(describe_expiry(change.expires_at_ms));
    lines.push(format!("change_hash {}", proposal.compute_hash()));
    lines.join("\n")
}
