//! `delmora status` and `delmora slot`: what the validators state, without proofs.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use delmora_client::{Client, Error};
use delmora_types::api::{SlotTrace, Status, ValidatorState};
use delmora_types::{Slot, ValidatorIndex, print_line};
use futures_util::future::join_all;

use crate::banking::{NetworkArguments, run_until_interrupt};

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct SlotArguments {
    /// A finalized slot of the last 12 hours.
    slot: u64,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Sends `request` to every listed validator at once.
fn ask_validators<T>(
    arguments: &NetworkArguments,
    request: impl AsyncFn(&Client, ValidatorIndex) -> Result<T, Error>,
) -> Result<BTreeMap<ValidatorIndex, Result<T, String>>> {
    let network = arguments.load_network()?;
    let work = async {
        let client = network.start_client()?;
        let ask_validator = async |validator| {
            let answer = request(&client, validator)
                .await
                .map_err(|error| match error {
                    Error::Unavailable { last_failure } => last_failure,
                    error => error.to_string(),
                });
            (validator, answer)
        };
        let endpoints = network.client_config.endpoints.iter();
        ensure!(
            endpoints.len() > 0,
            "endpoints is empty; this command asks validators, not observers"
        );
        let answers = join_all(endpoints.map(|endpoint| ask_validator(endpoint.validator)));
        Ok(BTreeMap::from_iter(answers.await))
    };
    run_until_interrupt(work, "interrupted")
}

/// Returns why the validator that answered for `validator` is not ready.
fn find_unready_reason(validator: ValidatorIndex, status: &Status) -> Option<String> {
    if status.validator != validator {
        return Some(format!("validator {} answers at its URL", status.validator));
    }
    (status
        .health
        .as_ref()
        .and_then(|health| health.unready_reason.clone()))
    .or((status.state == ValidatorState::CatchingUp).then(|| "catching up".into()))
}

pub fn run_status(arguments: StatusArguments) -> Result<()> {
    let answers = ask_validators(&arguments.network, async |client, validator| {
        let mut status = client.get_full_status(validator).await?;
        // Release 0.4.0 states neither its release nor its readiness there.
        let health = status.health.get_or_insert_default();
        if health.release.is_none() {
            health.unready_reason = client.get_unready_reason(validator).await?;
        }
        Ok(status)
    })?;
    let format_row = |slot: Option<Slot>, release: Option<&str>, condition: &str| {
        let slot = slot.map_or("-".into(), |slot| slot.to_string());
        // A validator's text must not control the terminal.
        let (release, condition) = (
            release.unwrap_or("-").escape_debug(),
            condition.escape_debug(),
        );
        format!("{slot:>10}  {:<8} {condition}", release.to_string())
    };
    let (mut rows, mut failure_count) = (BTreeMap::new(), 0);
    let statuses = answers.values().flatten();
    if let Some(status) = statuses.max_by_key(|status| status.finalized_slot) {
        for peer in &status.peers {
            let is_unresponsive =
                (status.health.iter()).any(|health| health.unresponsive.contains(&peer.validator));
            let condition = if is_unresponsive {
                "NOT VOTING"
            } else {
                "voting"
            };
            let condition = format!("{condition}, as validator {} states", status.validator);
            rows.insert(
                peer.validator,
                (
                    is_unresponsive,
                    format_row(peer.finalized_slot, None, &condition),
                ),
            );
        }
    }
    for (validator, answer) in &answers {
        let row = match answer {
            Err(failure) => (
                true,
                format_row(None, None, &format!("UNREACHABLE: {failure}")),
            ),
            Ok(status) => {
                let (reason, health) = (
                    find_unready_reason(*validator, status),
                    status.health.as_ref(),
                );
                let condition = (reason.as_ref())
                    .map_or("ready".into(), |reason| format!("NOT READY: {reason}"));
                let warnings = health.into_iter().flat_map(|health| &health.warnings);
                let condition = warnings.fold(condition, |text, warning| {
                    format!("{text}; warning: {warning}")
                });
                let release = health.and_then(|health| health.release.as_deref());
                (
                    reason.is_some(),
                    format_row(Some(status.finalized_slot), release, &condition),
                )
            }
        };
        rows.insert(*validator, row);
    }
    print_line!("validator      slot  release  condition");
    for (validator, (has_failed, row)) in &rows {
        failure_count += usize::from(*has_failed);
        print_line!("{:>9}{row}", validator.0);
    }
    ensure!(
        failure_count == 0,
        "validators that are not ready: {failure_count} of {}",
        rows.len()
    );
    Ok(())
}

fn format_trace(trace: &SlotTrace) -> String {
    let times_ms = [
        trace.proposal_ms,
        trace.prepare_vote_ms,
        trace.commit_vote_ms,
        trace.certificate_ms,
        Some(trace.finalized_ms),
    ];
    let cells =
        times_ms.map(|time_ms| format!("{:>12}", time_ms.map_or("-".into(), |ms| ms.to_string())));
    format!("{}  {}", cells.concat(), trace.describe_cause())
}

pub fn run_slot(arguments: SlotArguments) -> Result<()> {
    let slot = Slot(arguments.slot);
    let answers = ask_validators(&arguments.network, async |client, validator| {
        client.get_slot_trace(validator, slot).await
    })?;
    print_line!("slot {slot}, in ms from its start");
    print_line!("validator    proposal     prepare      commit certificate   finalized  cause");
    for (validator, answer) in &answers {
        match answer {
            Ok(trace) => print_line!("{:>9}{}", validator.0, format_trace(trace)),
            Err(failure) => print_line!("{:>9}  {failure}", validator.0),
        }
    }
    if answers.values().all(Result::is_err) {
        bail!("no listed validator returned a trace of slot {slot}");
    }
    Ok(())
}
