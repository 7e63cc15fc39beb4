//! `delmora configuration show`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use delmora_banking::error::Inconclusive;
use delmora_banking::settlement::describe_terms;
use delmora_ceremony::describe_location;
use delmora_client::Client;
use delmora_types::api::ChangeStatus;
use delmora_types::{Configuration, print_diagnostic, print_line};
use tokio::time::timeout;

use super::approve::print_proposal;
use super::usage::describe_usage;
use crate::banking::{OfflineArguments, run_until_interrupt};

/// A validator stores a proof slightly after its status counts it.
const PROOF_DELAY: Duration = Duration::from_secs(2);
const USAGE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// A proposal to verify and describe.
    #[arg(group = "offline")]
    proposal: Option<PathBuf>,
    /// Prints {"configuration", "changes", "identity_usage", "settlement"} as JSON. Only the configuration is verified. "changes" is null if the validators contradict each other.
    #[arg(long, conflicts_with = "proposal")]
    json: bool,
    #[command(flatten)]
    offline: OfflineArguments,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    if let Some(path) = arguments.proposal {
        if let (.., Err(error)) = print_proposal(&path, &arguments.offline)? {
            delmora_types::print_diagnostic!("warning: {error:#}");
        }
        return Ok(());
    }
    let network = arguments.offline.network.load_current_network()?;
    let fetch_status = async {
        let client = network.start_client()?;
        let status = fetch_checked_status(&client).await?;
        let usage = timeout(USAGE_TIMEOUT, client.fetch_identity_usage()).await;
        let usage = usage
            .map_err(anyhow::Error::from)
            .and_then(|usage| Ok(usage?));
        let settlement = timeout(USAGE_TIMEOUT, client.fetch_settlement_status()).await;
        Ok((
            status,
            usage,
            settlement.ok().and_then(Result::ok).flatten(),
        ))
    };
    let ((status, usage, settlement), configuration) = (
        run_until_interrupt(fetch_status, "interrupted")?,
        network.get_configuration(),
    );
    let status = (status.inspect_err(|dissent| print_diagnostic!("warning: {dissent}"))).ok();
    let usage = usage.inspect_err(|error| {
        print_diagnostic!("warning: the members' use of permanent ids is unavailable, as from validators of release 0.4.0: {error}")
    }).ok();
    let text = match arguments.json {
        true => format!(
            "{:#}",
            serde_json::json!({"configuration": configuration, "changes": status, "identity_usage": usage, "settlement": settlement})
        ),
        false => {
            let mut lines = describe_configuration(&configuration);
            lines
                .extend((status.iter()).flat_map(|status| describe_status(status, &configuration)));
            lines.extend((settlement.iter()).flat_map(|status| describe_terms(&status.terms)));
            lines.extend(usage.iter().flat_map(describe_usage));
            lines.join("\n")
        }
    };
    print_line!("{text}");
    Ok(())
}

/// Like [`Client::fetch_confirmed_change_status`], and fails if the known configuration may be outdated.
/// An unconfirmed status suffices for that, since the failure states nothing.
pub(super) async fn fetch_checked_status(client: &Client) -> Result<Result<ChangeStatus, String>> {
    let confirmed = client.fetch_confirmed_change_status().await?;
    match &confirmed {
        Ok(status) => require_stated_proofs(client, status).await?,
        Err(_) => require_stated_proofs(client, &client.fetch_change_status().await?).await?,
    }
    Ok(confirmed)
}

/// Fails unless `client` has the proof of every configuration that has one according to `status`.
async fn require_stated_proofs(client: &Client, status: &ChangeStatus) -> Result<()> {
    let expected =
        (status.latest_configuration_number).saturating_sub(status.scheduled.len() as u64);
    if client.get_configuration().get_number() < expected {
        tokio::time::sleep(PROOF_DELAY).await;
        let number = client.fetch_configuration().await?.get_number();
        ensure!(
            number >= expected,
            Inconclusive(format!(
                "the validators state that configuration {expected} is in force, but their proofs end at configuration {number}; list a validator that has the later proofs"
            ))
        );
    }
    Ok(())
}

fn describe_status(status: &ChangeStatus, configuration: &Configuration) -> Vec<String> {
    let mut lines = vec![
        format!("next change: {}", status.next_change_number),
        format!("next validator_index: {}", status.next_validator_index),
    ];
    let participants =
        (status.key_generation.iter()).flat_map(|generation| &generation.participants);
    for joining in
        participants.filter(|participant| configuration.find_validator(participant.index).is_none())
    {
        lines.push(format!(
            "joining: validator_index {} for key {}",
            joining.index, joining.public_key
        ));
    }
    lines.extend(describe_progress(status));
    lines
}

fn describe_configuration(configuration: &Configuration) -> Vec<String> {
    let parameters = configuration.get_parameters();
    let mut lines = vec![
        format!("network {}", configuration.get_network_id()),
        format!(
            "configuration {}, in force from slot {}, verified from the genesis",
            configuration.get_number(),
            configuration.get_first_slot()
        ),
        format!(
            "trusted_configuration = {{ number = {}, hash = \"{}\" }}",
            configuration.get_number(),
            configuration.get_hash()
        ),
        format!("protocol_version {}", configuration.get_protocol_version()),
        format!("max_block_bytes {}", parameters.max_block_bytes),
    ];
    lines.extend(
        parameters
            .deduplication_window_ms
            .map(|window_ms| format!("deduplication_window_ms {window_ms}")),
    );
    lines.push(format!(
        "quorum {} of {}",
        configuration.get_quorum(),
        configuration.get_validator_count()
    ));
    for info in configuration.get_validators() {
        let governance =
            (info.governance_key).map_or(String::new(), |key| format!(", governance key {key}"));
        lines.push(format!(
            "validator {}: key {} {}{governance}",
            info.index,
            info.public_key,
            describe_location(&info.region, &info.address)
        ));
    }
    for info in configuration.get_members() {
        let state = if info.is_suspended { ", suspended" } else { "" };
        let previous = (info.previous_key).map_or(String::new(), |key| {
            format!(", previous key {key} still valid")
        });
        lines.push(format!(
            "member {}: key {}{previous}{state}",
            info.id, info.public_key
        ));
        if let Some(entry) = &info.directory {
            let keys = entry.keys.iter().map(|key| key.encryption_key.to_string());
            lines.push(format!(
                "directory of member {}: agent ids [{}]; encryption keys [{}]",
                info.id,
                entry.agent_ids.join(", "),
                Vec::from_iter(keys).join(", ")
            ));
        }
    }
    lines
}

/// Returns one line for each change that has no proof yet.
pub(super) fn describe_progress(status: &ChangeStatus) -> Vec<String> {
    let mut lines = Vec::new();
    for amendment in &status.scheduled {
        lines.push(format!(
            "scheduled, not proved yet: a configuration from slot {}",
            amendment.first_slot
        ));
    }
    if let Some(generation) = &status.key_generation {
        let count = generation.participants.len();
        let indexes = generation
            .participants
            .iter()
            .map(|participant| participant.index);
        let missing = Vec::from_iter(
            indexes
                .filter(|index| !generation.dealers.contains(index))
                .map(|index| index.0),
        );
        let required_count =
            count - Configuration::compute_max_faults(count) + generation.fault_margin as usize;
        lines.push(format!(
            "key generation of change {}: {} of {count} validators have caught up and dealt, and {required_count} must; missing: {missing:?}. It ends once {required_count} of them run, can sign and reach each other",
            generation.change_number,
            generation.dealers.len(),
        ));
    }
    lines
}

#[cfg(test)]
mod tests {
    use delmora_types::api::KeyGeneration;
    use delmora_types::dealer::deal_network;
    use delmora_types::{Parameters, Slot};

    use super::*;

    #[test]
    fn a_key_generation_without_missing_dealers_states_what_it_waits_for() {
        let network = deal_network(1, Parameters::new(0), &[("region", "host:1"); 4], 1).unwrap();
        let validators = network.genesis.get_validators();
        let status = ChangeStatus {
            finalized_slot: Slot(9),
            next_change_number: 2,
            next_validator_index: 4,
            latest_configuration_number: 0,
            scheduled: Vec::new(),
            key_generation: Some(KeyGeneration {
                change_number: 1,
                participants: validators.iter().map(Into::into).collect(),
                dealers: validators.iter().map(|validator| validator.index).collect(),
                fault_margin: 0,
            }),
        };
        let text = describe_progress(&status).concat();
        let expected = "missing: []. It ends once 3 of them run, can sign and reach each other";
        assert!(text.ends_with(expected), "{text}");
    }
}
