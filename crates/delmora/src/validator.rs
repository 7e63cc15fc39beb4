//! `delmora validator`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{Config, run_validator};

#[derive(Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Signs although state was lost. Use it only when more than f validators lost their disks,
    /// and read the runbook in docs/operations.md first: it can fork the chain.
    #[arg(long)]
    override_signing_floor: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut config = Config::load(&arguments.config)?;
    config.consensus.override_signing_floor = arguments.override_signing_floor;
    Ok(run_validator(&config)?)
}
