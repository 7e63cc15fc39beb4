//! `delmora statement`.

use anyhow::{Context, Result};
use clap::Args;
use delmora_banking::statement::{
    CSV_STATEMENT_OUTPUT, STATEMENT_OUTPUT, export_statement, find_default_first_slot,
};
use delmora_types::{MemberId, print_diagnostic};

use super::NetworkArguments;
use super::export::{ExportArguments, wait_for_stop};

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
                network.start_client()?.fetch_configuration().await?;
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
