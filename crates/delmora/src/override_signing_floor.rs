//! `delmora override-signing-floor`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use delmora_node::{Config, request_floor_override};
use delmora_types::{Slot, print_line};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Arguments {
    /// The running validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The finalized_slot of the halted chain.
    slot: u64,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    let (directory, slot) = (config.data_dir.display(), Slot(arguments.slot));
    let is_accepted = request_floor_override(&config.data_dir, slot, REQUEST_TIMEOUT)
        .with_context(|| format!("cannot write the request to data_dir {directory}"))?;
    ensure!(
        is_accepted,
        "nothing was overridden: no validator with finalized_slot {slot} runs on data_dir {directory}"
    );
    print_line!("the validator received the override at slot {slot}; check its /readyz");
    Ok(())
}
