//! `delmora configuration propose`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use delmora_banking::error::Inconclusive;
use delmora_ceremony::{Proposal, describe_change};
use delmora_types::api::ChangeStatus;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::directory::normalize_agent_id;
use delmora_types::governance::{Change, Operation};
use delmora_types::settlement::CycleSchedule;
use delmora_types::{Configuration, MemberId, PublicKey, ValidatorIndex, print_line};

use super::approve::{HOUR_MS, MAX_VALIDITY_HOURS};
use super::baseline::fetch_baseline;
use crate::banking::{NetworkArguments, run_until_interrupt};

#[derive(clap::Args)]
pub struct Arguments {
    /// The public proposal file to create [default: change-NUMBER.json].
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The hours after which approvals expire, at most 744.
    #[arg(long, value_name = "HOURS", default_value_t = 168)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VALIDITY_HOURS))]
    valid_hours: u64,
    /// How many validators of a new set must run beyond a quorum before it takes over. 0 lets it
    /// take over with all the faults that it tolerates [default: half of those, rounded up].
    /// Protocol version 3 needs 0.
    #[arg(long, value_name = "COUNT")]
    fault_margin: Option<u32>,
    #[command(flatten)]
    operations: Operations,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(next_help_heading = "Operations (they may be combined)")]
struct Operations {
    /// Adds members, from their entries of `delmora keygen member`.
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    add_member: Vec<PathBuf>,
    /// Revokes members' keys, and gives them the keys of these entries.
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    set_member_key: Vec<PathBuf>,
    /// Gives members the keys of these entries, for a planned change. Their present keys stay valid
    /// until they run `configuration retire-key`. It needs protocol version 4 in force.
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    rotate_member_key: Vec<PathBuf>,
    /// Stops members from sending.
    #[arg(long, value_name = "ID", num_args = 1..)]
    suspend_member: Vec<u32>,
    /// Lets suspended members send again.
    #[arg(long, value_name = "ID", num_args = 1..)]
    resume_member: Vec<u32>,
    /// Sets a member's BICs and clearing ids (SYSTEM:MEMBER), and its key of `delmora keygen encryption`.
    /// It needs protocol version 4 in force.
    #[arg(long, value_name = "ID,ENCRYPTION_KEY,AGENT_ID...", num_args = 1.., value_parser = parse_directory_entry)]
    directory_entry: Vec<Operation>,
    /// Adds validators, from their entries of `delmora keygen validator`.
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    add_validator: Vec<PathBuf>,
    /// Retires validators. To replace a validator's key, also add its new entry.
    #[arg(long, value_name = "INDEX", num_args = 1..)]
    remove_validator: Vec<u16>,
    /// Gives validators the keys of these entries of `delmora keygen governance`. Only those approve
    /// their later changes. It needs protocol version 4 in force.
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    set_governance_key: Vec<PathBuf>,
    /// Changes where validators run.
    #[arg(long, value_name = "INDEX,REGION,HOST:PORT", num_args = 1.., value_parser = parse_move)]
    move_validator: Vec<Operation>,
    /// Abandons an approved validator set whose key generation has not ended.
    #[arg(long)]
    cancel_validator_change: bool,
    /// Sets the limit on a block's size.
    #[arg(long, value_name = "BYTES")]
    max_block_bytes: Option<u64>,
    /// Sets a member's quota of permanent ids, or with `default` that of every member without its
    /// own limits. Payments stop at 7/8 of it. It needs protocol version 4 in force.
    #[arg(long, value_name = "ID|default=COUNT", num_args = 1.., value_parser = parse_limit)]
    permanent_id_quota: Vec<MemberLimit>,
    /// Sets in the same way how many ids of earlier protocol versions a member's migration may import.
    #[arg(long, value_name = "ID|default=COUNT", num_args = 1.., value_parser = parse_limit)]
    import_allowance: Vec<MemberLimit>,
    /// Sets the settlement agent, from the public key of `delmora keygen agent`. It needs protocol version 4 in force.
    #[arg(long, value_name = "PUBLIC_KEY")]
    settlement_agent: Option<PublicKey>,
    /// Switches net debit caps on or off. Set the caps first: a currency without one is refused.
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    enforce_caps: Option<bool>,
    /// Closes cycles at fixed times, such as 24h,16h for 16:00 UTC each day, or with `none` only at the agent's request.
    #[arg(long, value_name = "INTERVAL[,OFFSET]|none", value_parser = parse_schedule)]
    cycle_schedule: Option<Operation>,
    /// Prefers leaders in these regions, the best first, or with no region in those that validators
    /// measure as central. It needs protocol version 4 in force.
    #[arg(long, value_name = "REGION", num_args = 0..)]
    leader_regions: Option<Vec<String>>,
    /// Switches to the next protocol version. This cannot be undone.
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u32>,
}

fn parse_move(text: &str) -> Result<Operation> {
    let fields = <[&str; 3]>::try_from(Vec::from_iter(text.split(','))).ok();
    let [index, region, address] = fields.context("expected INDEX,REGION,HOST:PORT")?;
    Ok(Operation::MoveValidator {
        index: ValidatorIndex(index.parse()?),
        region: region.into(),
        address: address.into(),
    })
}

fn parse_directory_entry(text: &str) -> Result<Operation> {
    let mut fields = text.split(',');
    let (id, key) = (fields.next().zip(fields.next()))
        .context("expected ID,ENCRYPTION_KEY and then each BIC or clearing id after a comma")?;
    Ok(Operation::SetDirectoryEntry {
        id: MemberId(id.parse().context("ID is not a member's number")?),
        encryption_key: key.parse().context("ENCRYPTION_KEY is not 64 hex digits")?,
        agent_ids: fields.map(normalize_agent_id).collect(),
    })
}

fn parse_schedule(text: &str) -> Result<Operation> {
    if text == "none" {
        return Ok(Operation::SetCycleSchedule { schedule: None });
    }
    let parse_ms = |text: &str| {
        let duration = text.parse::<jiff::SignedDuration>().ok();
        (duration.and_then(|duration| u64::try_from(duration.as_millis()).ok()))
            .with_context(|| format!("expected a duration such as 24h, 90m or 30s, found {text:?}"))
    };
    let (interval, offset) = text.split_once(',').unwrap_or((text, "0s"));
    let schedule = CycleSchedule {
        interval_ms: parse_ms(interval)?,
        offset_ms: parse_ms(offset)?,
    };
    schedule.validate_ranges()?;
    let schedule = Some(schedule);
    Ok(Operation::SetCycleSchedule { schedule })
}

/// A count for one member, or for those without their own limits.
type MemberLimit = (Option<MemberId>, u64);

fn parse_limit(text: &str) -> Result<MemberLimit> {
    let parse_fields = || {
        let (member, count) = text.split_once('=')?;
        let id = match member {
            "default" => None,
            _ => Some(MemberId(member.parse().ok()?)),
        };
        Some((id, count.parse().ok()?))
    };
    parse_fields().context(
        "expected a member's id or `default`, then `=` and a count in digits, such as 7=64000000",
    )
}

impl Operations {
    fn extend_proposal(self, proposal: &mut Proposal) -> Result<()> {
        self.add_member
            .iter()
            .try_for_each(|path| proposal.add_member(path))?;
        self.set_member_key
            .iter()
            .try_for_each(|path| proposal.set_member_key(path))?;
        (self.rotate_member_key.iter()).try_for_each(|path| proposal.rotate_member_key(path))?;
        (self.set_governance_key.iter()).try_for_each(|path| proposal.set_governance_key(path))?;
        self.add_validator
            .iter()
            .try_for_each(|path| proposal.add_validator(path))?;
        let operations = &mut proposal.change.operations;
        operations.extend(
            self.suspend_member
                .into_iter()
                .map(|id| Operation::SuspendMember { id: MemberId(id) }),
        );
        operations.extend(
            self.resume_member
                .into_iter()
                .map(|id| Operation::ResumeMember { id: MemberId(id) }),
        );
        operations.extend(self.remove_validator.into_iter().map(|index| {
            Operation::RemoveValidator {
                index: ValidatorIndex(index),
            }
        }));
        operations.extend(self.directory_entry);
        operations.extend(self.move_validator);
        operations.extend(
            self.cancel_validator_change
                .then_some(Operation::CancelValidatorChange),
        );
        operations.extend(
            self.max_block_bytes
                .map(|max_block_bytes| Operation::SetMaxBlockBytes { max_block_bytes }),
        );
        let quotas =
            (self.permanent_id_quota.into_iter()).map(|(id, count)| (id, Some(count), None));
        let allowances =
            (self.import_allowance.into_iter()).map(|(id, count)| (id, None, Some(count)));
        // A member's first own limit copies the other from the defaults, so those change first.
        let mut limits = Vec::from_iter(quotas.chain(allowances));
        limits.sort_by_key(|(id, ..)| id.is_some());
        operations.extend(limits.into_iter().map(|(id, quota, import_allowance)| {
            Operation::SetIdLimits {
                id,
                quota,
                import_allowance,
            }
        }));
        operations.extend(
            (self.settlement_agent).map(|public_key| Operation::SetSettlementAgent { public_key }),
        );
        operations.extend(
            (self.enforce_caps).map(|is_enforced| Operation::SetCapEnforcement { is_enforced }),
        );
        operations.extend(self.cycle_schedule);
        operations
            .extend((self.leader_regions).map(|regions| Operation::SetLeaderRegions { regions }));
        operations.extend(self.protocol_version.map(|protocol_version| {
            Operation::SetProtocolVersion {
                protocol_version,
                deduplication_window_ms: None,
            }
        }));
        Ok(())
    }
}

/// Returns half of the faults that the validator set of `change` tolerates, or 0 if it has none.
/// Fails if the protocol version in force cannot require that margin.
fn compute_default_margin(
    change: &Change,
    in_force: &Configuration,
    status: &ChangeStatus,
) -> Result<u32> {
    if !(change.operations.iter()).any(Operation::changes_validator_set) {
        return Ok(0);
    }
    let count = change.count_next_validators(&status.apply_amendments(in_force.clone()));
    let margin = Configuration::compute_max_faults(count.max(1)).div_ceil(2) as u32;
    ensure!(
        margin == 0 || in_force.get_rules().has_fault_margins(),
        "in protocol version {}, a new validator set takes over once a quorum of it runs, and one more failure then halts the chain; \
         switch to version 4 first, or start all of its validators and pass --fault-margin 0",
        in_force.get_protocol_version()
    );
    Ok(margin)
}

/// A participant of the key generation in progress keeps its index.
fn print_added_indexes(proposal: &Proposal, status: &ChangeStatus) {
    let mut next_index = status.next_validator_index;
    for operation in &proposal.change.operations {
        if let Operation::AddValidator { public_key, .. } = operation {
            let mut participants = status
                .key_generation
                .iter()
                .flat_map(|generation| &generation.participants);
            let known = participants.find(|participant| participant.public_key == *public_key);
            let index = known.map_or(next_index, |participant| participant.index.0.into());
            next_index += u32::from(known.is_none());
            print_line!("validator_index {index} for key {public_key}");
        }
    }
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let network = arguments.network.load_current_network()?;
    let build_proposal = async {
        let client = network.start_client()?;
        let status = (super::show::fetch_checked_status(&client).await?)
            .map_err(|dissent| anyhow::Error::msg(Inconclusive(dissent)))?;
        let configuration = client.get_configuration();
        let expires_at_ms = get_unix_time_ms() + arguments.valid_hours * HOUR_MS;
        let number = status.next_change_number;
        let mut proposal = Proposal::new(
            configuration.get_network_id(),
            Change::new(&configuration, number, Vec::new(), expires_at_ms),
            network.verifier.list_proofs(0),
        );
        arguments.operations.extend_proposal(&mut proposal)?;
        let change = &mut proposal.change;
        let fault_margin = (arguments.fault_margin).map_or_else(
            || compute_default_margin(change, &configuration, &status),
            Ok,
        )?;
        (change.operations)
            .extend((fault_margin > 0).then_some(Operation::RequireFaultMargin { fault_margin }));
        client.check_change(&proposal.change).await?;
        Ok((proposal, status))
    };
    let (proposal, status) = run_until_interrupt(build_proposal, "interrupted")?;
    let path = (arguments.output)
        .unwrap_or_else(|| format!("change-{}.json", proposal.change.number).into());
    proposal.save(&path)?;
    let baseline = fetch_baseline(&network);
    // The validators of a scheduled set approve the next change.
    let configuration = baseline.get_configuration();
    print_line!("{}", describe_change(&proposal, &baseline));
    print_added_indexes(&proposal, &status);
    print_line!(
        "wrote {}; it needs the approvals of {} of the {} validators",
        path.display(),
        configuration.get_quorum(),
        configuration.get_validator_count()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_names_its_member_or_the_default() {
        assert_eq!(parse_limit("7=64").unwrap(), (Some(MemberId(7)), 64));
        assert_eq!(parse_limit("default=0").unwrap(), (None, 0));
        for text in ["64", "=64", "7=", "7=-1", "7=6,4", "all=64", "7=1=2"] {
            let error = parse_limit(text).unwrap_err().to_string();
            assert!(error.contains("such as 7=64000000"), "{text}: {error}");
        }
    }
}
