//! `delmora init`.

use std::path::PathBuf;

use clap::Args;
use delmora_node::{Config, initialize_data_directory};
use delmora_types::print_line;

#[derive(Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    initialize_data_directory(&config)?;
    print_line!(
        "created {} for this key's first start; after a lost disk, start without `delmora init`",
        config.data_dir.display()
    );
    Ok(())
}
