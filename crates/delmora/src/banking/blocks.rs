//! `delmora blocks`.

use anyhow::Result;
use clap::Args;
use delmora_banking::export::{ExportFormat, export_blocks};

use super::NetworkArguments;
use super::export::{ExportArguments, wait_for_stop};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    export: ExportArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (network, kinds) = (
        arguments.network.load_network()?,
        [ExportFormat::JsonLines, ExportFormat::Csv].map(ExportFormat::get_output_kind),
    );
    arguments
        .export
        .run_export(kinds, async |range, format, writer| {
            export_blocks(&network, range, format, writer, wait_for_stop(range)).await
        })
}
