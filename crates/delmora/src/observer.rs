//! `delmora observer`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{ObserverConfig, run_observer};

#[derive(Args)]
pub struct Arguments {
    /// The observer's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = ObserverConfig::load(&arguments.config)?;
    Ok(run_observer(&config)?)
}
