//! `delmora validator`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{Config, run_validator};
use delmora_types::Slot;

#[derive(Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Signs although state was lost, if the chain is halted with SLOT as its finalized_slot. Use it
    /// only when more than f validators lost their disks, and read the runbook in docs/operations.md
    /// first: it can fork the chain.
    #[arg(long, value_name = "SLOT")]
    override_signing_floor: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut config = Config::load(&arguments.config)?;
    config.consensus.override_signing_floor = arguments.override_signing_floor.map(Slot);
    Ok(run_validator(&config)?)
}
