//! `delmora configuration submit`, `suspend`, `retire-key` and `set-address`.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use delmora_banking::error::Inconclusive;
use delmora_banking::network::Network;
use delmora_ceremony::{Proposal, check_address, describe_change};
use delmora_client::{Activation, Client};
use delmora_types::api::ChangeStatus;
use delmora_types::governance::{Change, Operation};
use delmora_types::{
    CoinPublicKey, MemberId, SecretKey, Slot, ValidatorIndex, print_diagnostic, print_line,
};

use super::baseline::fetch_baseline;
use super::show::describe_progress;
use crate::banking::{NetworkArguments, run_until_interrupt};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The polls cover two status periods of 100 validators.
const MARGIN_POLL_COUNT: u32 = 9;
const MARGIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_HINT: &str =
    "the change may still come into force; run the same command again to wait for it";

/// The context of an error after a new validator set came into force. Its exit status is 3.
#[derive(Debug)]
pub struct FaultMarginUnconfirmed;

impl std::fmt::Display for FaultMarginUnconfirmed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the new validator set is in force; run the same command again to check its fault margin")
    }
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// The file of `delmora configuration propose`.
    proposal: PathBuf,
    /// The files of `delmora configuration approve`.
    #[arg(required = true)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// The member, whose key the config file or the devnet has.
    #[arg(long, value_name = "ID")]
    member: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct AddressArguments {
    /// The host:port at which peers will reach the validator.
    address: String,
    /// Do not connect to the address first: the validator moves later, or only its peers reach it.
    #[arg(long)]
    skip_probe: bool,
    /// The validator's key file.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_submit(arguments: SubmitArguments) -> Result<()> {
    let network = arguments.network.load_current_network()?;
    let configuration = network.get_configuration();
    let proposal = Proposal::load(&arguments.proposal, configuration.get_network_id())?;
    print_line!("{}", describe_change(&proposal, &fetch_baseline(&network)));
    let preceding_number = proposal.configuration_proofs.len() as u64;
    print_activations(&network, preceding_number, async |client| {
        let status = client.fetch_change_status().await?;
        let mut sets = (proposal.configuration_proofs.iter())
            .filter_map(|proof| proof.amendment.validator_set.as_ref());
        let mut previous_key = (sets.next_back())
            .map_or(client.get_genesis().get_coin_public_key(), |set| {
                set.coin_public_key
            });
        let latest = status.apply_amendments(client.get_configuration());
        let is_unused = status.next_change_number <= proposal.change.number;
        if is_unused {
            previous_key = latest.get_coin_public_key();
        }
        // The status may be false, so valid approvals are submitted to any validator that lacks them.
        let approvals = proposal.collect_approvals(&latest, &arguments.approvals, |error| {
            if is_unused {
                print_diagnostic!("ignored {error}")
            }
        });
        if is_unused || approvals.is_ok() {
            client.submit_change(&proposal.change, &approvals?).await?;
        }
        let mut printed_lines = HashSet::new();
        let print_progress = |status: &ChangeStatus| {
            for line in describe_progress(status) {
                if printed_lines.insert(line.clone()) {
                    print_diagnostic!("slot {}: {line}", status.finalized_slot);
                }
            }
        };
        let activations = client
            .wait_for_change(&proposal.change, print_progress)
            .await?;
        check_cancellation(&client, &proposal.change, previous_key).await?;
        Ok(activations)
    })
}

/// A cancellation leaves no configuration. It had its effect if the key generation has ended, and the
/// validator set is still the one with `previous_key`.
async fn check_cancellation(
    client: &Client,
    change: &Change,
    previous_key: CoinPublicKey,
) -> Result<()> {
    let operations = &change.operations;
    if !operations.contains(&Operation::CancelValidatorChange)
        || operations.iter().any(Operation::changes_validator_set)
    {
        return Ok(());
    }
    let status = client.fetch_change_status().await?;
    ensure!(
        (status.key_generation.as_ref())
            .is_none_or(|generation| generation.change_number > change.number),
        "nothing was cancelled: another change took the number {}; propose the cancellation again",
        change.number
    );
    let latest = status.apply_amendments(client.get_configuration());
    ensure!(
        latest.get_coin_public_key() == previous_key,
        "the validator set has changed since the cancellation was proposed; `show` prints it"
    );
    Ok(())
}

/// Returns the validators that every poll lists. A joining validator is listed until its first
/// status in the new set arrives.
async fn confirm_unresponsive(
    mut list_unresponsive: impl AsyncFnMut() -> Result<Vec<ValidatorIndex>>,
) -> Result<Vec<ValidatorIndex>> {
    let mut confirmed = list_unresponsive().await?;
    for _ in 1..MARGIN_POLL_COUNT {
        if confirmed.is_empty() {
            break;
        }
        tokio::time::sleep(MARGIN_POLL_INTERVAL).await;
        let listed = list_unresponsive().await?;
        confirmed.retain(|index| listed.contains(index));
    }
    Ok(confirmed)
}

/// A change may require no margin, and validators can fail after the key generation.
async fn check_fault_margin(network: &Network, first_slot: Slot) -> Result<()> {
    let client = network.start_client()?;
    let list_unresponsive = async || {
        let indexes = client.list_unresponsive_validators(first_slot.next()).await;
        indexes.context("no validator told which of the new set respond")
    };
    let unresponsive = confirm_unresponsive(list_unresponsive).await?;
    let margin = (network.get_configuration().get_max_faults()).saturating_sub(unresponsive.len());
    let indexes = Vec::from_iter(unresponsive.iter().map(|index| index.0));
    match (indexes.is_empty(), margin) {
        (true, _) => print_line!("all validators of the new set respond"),
        (false, 0) => bail!(
            "the validators {indexes:?} of the new set do not respond, and ONE MORE FAILURE HALTS THE CHAIN; start them now"
        ),
        (false, _) => print_diagnostic!(
            "warning: the validators {indexes:?} of the new set do not respond; it tolerates {margin} more failures"
        ),
    }
    Ok(())
}

pub fn run_suspend(arguments: MemberArguments) -> Result<()> {
    let (network, member) = (
        arguments.network.load_network()?,
        MemberId(arguments.member),
    );
    let key = network.find_member_key(member)?;
    print_activations(&network, 0, async |client| {
        Ok(client.suspend_member(key).await?)
    })
}

pub fn run_retire_key(arguments: MemberArguments) -> Result<()> {
    let network = arguments.network.load_network()?;
    let key = network.find_member_key(MemberId(arguments.member))?;
    print_activations(&network, 0, async |client| {
        Ok(client.retire_previous_key(key).await?)
    })
}

/// Fails unless `address` accepts a connection, and belongs to no validator but that of `secret_key`.
/// The chain allows a duplicate, since a faulty validator could otherwise block another's move.
async fn probe_address(client: &Client, address: &str, secret_key: &SecretKey) -> Result<()> {
    let configuration = client.fetch_configuration().await?;
    if let Some(owner) = configuration.get_validators().iter().find(|validator| {
        validator.address == address && validator.public_key != secret_key.get_public_key()
    }) {
        bail!(
            "{address} is the address of validator {}, so nothing was changed; correct it, or pass --skip-probe",
            owner.index
        );
    }
    let connecting = tokio::time::timeout(PROBE_TIMEOUT, tokio::net::TcpStream::connect(address));
    let result = connecting
        .await
        .unwrap_or_else(|timeout| Err(timeout.into()));
    result.map(drop).with_context(|| {
        format!("cannot connect to {address}, so nothing was changed; start the validator there first, or pass --skip-probe")
    })
}

pub fn run_set_address(arguments: AddressArguments) -> Result<()> {
    check_address(&arguments.address)?;
    let secret_key = SecretKey::load(&arguments.key_file)?;
    print_activations(&arguments.network.load_network()?, 0, async |client| {
        if !arguments.skip_probe {
            probe_address(&client, &arguments.address, &secret_key).await?;
        }
        Ok(client
            .set_validator_address(&secret_key, &arguments.address)
            .await?)
    })
}

/// The configurations through `preceding_number` existed before the change.
fn print_activations(
    network: &Network,
    preceding_number: u64,
    submit: impl AsyncFnOnce(Client) -> Result<Vec<Activation>>,
) -> Result<()> {
    let timeout = network.client_config.submit_timeout;
    let work = async {
        let result = tokio::time::timeout(timeout, submit(network.start_client()?)).await;
        result.ok().with_context(|| {
            Inconclusive(format!(
                "no proof within --timeout {}, as in a halt or if all listed validators lag: {RETRY_HINT}",
                timeout.as_secs()
            ))
        })?
    };
    let activations = run_until_interrupt(work, format!("interrupted: {RETRY_HINT}"))?;
    for Activation {
        configuration_number,
        first_slot,
        is_validator_set,
    } in &activations
    {
        let subject = match (is_validator_set, activations.len()) {
            (true, _) => "the new validator set",
            (false, 1) => "the change",
            (false, _) => "the change, apart from the validator set,",
        };
        let predicate = match *configuration_number > preceding_number {
            true => "is",
            false => "needs no new configuration: its values were already",
        };
        print_line!(
            "verified: {subject} {predicate} in force from slot {first_slot} (configuration {configuration_number})"
        );
    }
    if let Some(set) = activations
        .iter()
        .find(|activation| activation.is_validator_set)
    {
        run_until_interrupt(check_fault_margin(network, set.first_slot), "interrupted")
            .context(FaultMarginUnconfirmed)?;
    }
    if activations.is_empty() {
        print_line!(
            "the validators state that its number is used and that it is in force; it changes no configuration, so this has no proof"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_validator_whose_first_status_is_late_counts_as_responsive() {
        let [late, stopped] = [6, 7].map(ValidatorIndex);
        let mut first_answer = Some(vec![late, stopped]);
        let list_unresponsive = async || Ok(first_answer.take().unwrap_or(vec![stopped]));
        assert_eq!(
            confirm_unresponsive(list_unresponsive).await.unwrap(),
            [stopped]
        );
    }
}
