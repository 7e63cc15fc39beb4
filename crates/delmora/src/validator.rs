//! `delmora validator`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{Config, run_validator};

#[derive(Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A flag of earlier releases, which is refused with the name of its replacement.
    #[arg(long, hide = true)]
    override_signing_floor: Option<Option<u64>>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    anyhow::ensure!(
        arguments.override_signing_floor.is_none(),
        "remove --override-signing-floor: the command `delmora override-signing-floor` replaces it"
    );
    let config = Config::load(&arguments.config)?;
    Ok(run_validator(&config)?)
}
