//! `delmora statement`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use delmora_banking::network::Network;
use delmora_banking::statement::{
    CSV_STATEMENT_OUTPUT, STATEMENT_OUTPUT, export_statement, find_default_first_slot,
};
use delmora_types::{Configuration, MemberId, print_diagnostic};

use super::NetworkArguments;
use super::export::{ExportArguments, wait_for_stop};

const UPGRADE_PROOF_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Arguments {
    /// The member [default: the configured key's member, or a devnet's first].
    #[arg(long, value_name = "ID")]
    member: Option<u32>,
    #[command(flatten)]
    export: ExportArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Waits for the proof of a scheduled switch to protocol version 2, which follows its first slot by one window.
async fn wait_for_upgrade_proof(network: &Network) -> Result<()> {
    let is_version_1 =
        |configuration: &Configuration| configuration.get_last_version_1_slot().0 == u64::MAX;
    let client = network.start_client()?;
    let poll_status = async {
        while is_version_1(&client.get_configuration())
            && let Ok(Ok(status)) = client.fetch_confirmed_change_status().await
            && !is_version_1(&status.apply_amendments(client.get_configuration()))
        {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    (tokio::time::timeout(UPGRADE_PROOF_TIMEOUT, poll_status).await).context(
        "the switch to protocol version 2 has no proof yet; retry when the chain has advanced",
    )
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let network = arguments.network.load_current_network()?;
    let member = (arguments
        .member
        .map(MemberId)
        .or(network.get_default_member()))
    .context("pass --member, because the config file has no key_file")?;
    arguments
        .export
        .run_export([STATEMENT_OUTPUT, CSV_STATEMENT_OUTPUT], async |mut range, format, writer| {
            if !range.follow && range.from_slot.is_none() && range.from_time.is_none() {
                wait_for_upgrade_proof(&network).await?;
            }
            if let Some(slot) = find_default_first_slot(&network.get_configuration(), range) {
                print_diagnostic!("the statement starts at slot {slot}, the first of protocol version 2; earlier transfers are only in `delmora blocks`");
                range.from_slot = Some(slot);
            }
            export_statement(
                &network,
                member,
                range,
                format,
                writer,
                wait_for_stop(range),
            )
            .await
        })
}
