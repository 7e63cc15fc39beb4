//! `delmora validator`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{Config, run_validator};

#[derive(Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    Ok(run_validator(&config)?)
}
