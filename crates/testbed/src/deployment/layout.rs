//! The paths inside a deployment directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const DATA_DIRECTORY: &str = "data";
pub(super) const KEY_FILE: &str = "validator-key.json";
pub(super) const ADDITIONS_FILE: &str = "joining-validators.json";
pub(super) const MEMBERS_FILE: &str = "members.json";
pub(super) const ADDRESSES_FILE: &str = "addresses.json";
pub(super) const COLD_STORE_DIRECTORY: &str = "cold-store";

pub(crate) fn get_validator_directory(directory: &Path, validator: usize) -> PathBuf {
    directory.join(format!("validator-{validator}"))
}

pub(crate) fn get_config_file(directory: &Path, validator: usize) -> PathBuf {
    get_validator_directory(directory, validator).join("config.toml")
}

/// Removes the file at `path` if it exists.
pub(crate) fn remove_file_if_present(path: &Path) -> Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
