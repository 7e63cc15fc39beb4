//! `delmora configuration rebuild-proofs`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use delmora_banking::verify::rebuild_proofs;
use delmora_types::{Genesis, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's data_dir. The validator may be running.
    data_dir: PathBuf,
    /// The network's genesis.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The validator's cold store, for blocks that have left its data directory. S3 settings come from AWS_* variables.
    #[arg(long, value_name = "URL")]
    cold_store: Option<url::Url>,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let genesis = Genesis::load(&arguments.genesis)?;
    let numbers = rebuild_proofs(&genesis, &arguments.data_dir, arguments.cold_store)
        .with_context(|| arguments.data_dir.display().to_string())?;
    if numbers.is_empty() {
        print_line!("no configuration proof is missing");
    } else {
        print_line!("rebuilt the proofs of the configurations {numbers:?}; restart the validator");
    }
    Ok(())
}
