//! The data directories of a new deployment.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use delmora_persistence::log_first_start;
use delmora_storage::DataDirectory;
use delmora_types::{Genesis, SecretKey};
use rayon::prelude::*;

use super::layout::{GENESIS_FILE, KEY_FILE, get_config_file, get_validator_directory};

/// Returns the `data_dir` in the config file of validator `index`.
pub(crate) fn read_data_directory(directory: &Path, index: usize) -> Result<PathBuf> {
    let config_file = get_config_file(directory, index);
    let read_path = || {
        let config: toml::Table = std::fs::read_to_string(&config_file)?.parse()?;
        let path = config.get("data_dir").and_then(toml::Value::as_str);
        let path = path.context("data_dir is missing")?;
        anyhow::Ok(get_validator_directory(directory, index).join(path))
    };
    read_path().with_context(|| format!("cannot read {}", config_file.display()))
}

/// Does what `delmora init` does for each validator, but lets the result be copied to other machines.
pub(crate) fn initialize_data_directories(directory: &Path, validator_count: usize) -> Result<()> {
    let network_id = Genesis::load(directory.join(GENESIS_FILE))?.get_network_id();
    (0..validator_count).into_par_iter().try_for_each(|index| {
        let key = SecretKey::load(&get_validator_directory(directory, index).join(KEY_FILE))?;
        let path = read_data_directory(directory, index)?;
        let data_directory = DataDirectory::create(&path, &network_id, &key.get_public_key())?;
        Ok(log_first_start(&data_directory)?)
    })
}
