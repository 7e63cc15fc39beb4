//! `delmora configuration rebuild-proofs`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use delmora_storage::ProofStore;
use delmora_types::{Genesis, print_line};

use crate::stored_archive::open_archive;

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

/// Stores each missing proof as soon as the blocks yield it, and returns the numbers of those.
fn rebuild_proofs(genesis: &Genesis, arguments: &Arguments) -> Result<Vec<u64>> {
    let source = open_archive(genesis, &arguments.data_dir, arguments.cold_store.as_ref())?;
    let (store, mut stored_numbers) = (ProofStore::open(&arguments.data_dir)?, Vec::new());
    source.visit_configuration_proofs(genesis, |number, proof| {
        stored_numbers.extend(store.store_proof(number, proof)?.then_some(number));
        Ok(())
    })?;
    Ok(stored_numbers)
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let genesis = Genesis::load(&arguments.genesis)?;
    let numbers = rebuild_proofs(&genesis, &arguments)
        .with_context(|| arguments.data_dir.display().to_string())?;
    if numbers.is_empty() {
        print_line!("no configuration proof is missing");
    } else {
        print_line!("rebuilt the proofs of the configurations {numbers:?}; restart the validator");
    }
    Ok(())
}
