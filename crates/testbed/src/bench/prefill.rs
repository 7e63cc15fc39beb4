//! Gives a validator the transfer index of an old chain.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_storage::{DiskFileSystem, DiskIndex, INDEX_DIRECTORY, IndexConfig, IndexTip};
use delmora_types::{ChainLink, Hash, Slot};

use crate::clock::get_unix_time_ms;
use crate::scenario::Scenario;

/// Writes the scenario's `prefilled_ids` to a new `data_directory`, which any network can then use.
pub fn prefill_index(scenario: &Scenario, data_directory: &Path) -> Result<()> {
    let config = scenario.validator_config.get("index").cloned();
    let config = (config.map_or(Ok(IndexConfig::default()), toml::Value::try_into))
        .context("invalid validator_config.index")?;
    let parameters = scenario.parameters.build_parameters(get_unix_time_ms())?;
    let directory =
        DiskFileSystem::get_directory(data_directory)?.create_subdirectory(INDEX_DIRECTORY)?;
    ensure!(
        directory.list_files()?.is_empty(),
        "{} already has a transfer index",
        data_directory.display()
    );
    let tip = IndexTip {
        first_logged_slot: None,
        link: ChainLink {
            slot: Slot(0),
            chain_hash: Hash([0; 32]),
            window_start_ms: parameters.genesis_time_ms,
        },
        next_start_ms: parameters.genesis_time_ms,
        window_ms: parameters.get_deduplication_window_ms(),
    };
    Ok(DiskIndex::open(directory, tip, config.into(), None)?
        .prefill_entries(scenario.prefilled_ids)?)
}
