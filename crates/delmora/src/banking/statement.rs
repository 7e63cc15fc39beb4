//! `delmora statement`.

use anyhow::{Context, Result};
use clap::Args;
use delmora_banking::range::Range;
use delmora_banking::statement::{STATEMENT_OUTPUT, export_statement};
use delmora_types::{Configuration, MemberId, Slot};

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

/// Returns the slot of the upgrade to protocol version 2, if `range` has no start and reaches it.
fn find_default_first_slot(configuration: &Configuration, range: Range) -> Option<Slot> {
    let slot = Slot(configuration.get_last_version_1_slot().0.checked_add(1)?);
    let has_start = range.follow || range.from_slot.is_some() || range.from_time.is_some();
    (slot > Slot(1) && !has_start && range.to_slot.is_none_or(|to_slot| slot <= to_slot))
        .then_some(slot)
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
        .run_export(STATEMENT_OUTPUT, async |mut range, format, writer| {
            if let Some(slot) = find_default_first_slot(&network.get_configuration(), range) {
                eprintln!("the statement starts at slot {slot}, the first of protocol version 2; earlier transfers are only in `delmora blocks`");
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
