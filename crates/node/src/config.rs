//! The validator's configuration file. `deploy/validator.toml` explains each key.

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use delmora_core::get_default_serving_rate;
use delmora_storage::{ColdStoreConfig, IndexConfig};
use delmora_types::governance::{Participant, TrustedConfiguration};
use delmora_types::{Parameters, ValidatorIndex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Everything that an operator sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The file that [`Config::load`] read, for the commands that the validator prints.
    #[serde(skip)]
    pub config_file: PathBuf,
    /// The network's genesis.
    pub genesis_file: PathBuf,
    /// This validator's secret keys.
    pub key_file: PathBuf,
    /// The index of a validator that is not in the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validator_index: Option<ValidatorIndex>,
    /// Current validators, for when none that this validator knows still runs. They are not trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bootstrap_peers: Vec<Participant>,
    /// A recent configuration. The validator follows no chain whose proofs do not lead to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trusted_configuration: Option<TrustedConfiguration>,
    /// The directory of the WAL, the archive and the transfer index. An empty one is lost state.
    pub data_dir: PathBuf,
    /// How much faster than the chain grows the scrub reads archived blocks, locally and again in the
    /// cold store. Default: 2 MiB.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    /// Thread pools are sized for at most this many cores. Default: all that the process may use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_cores: Option<NonZeroUsize>,
    /// Links to the other validators.
    pub network: delmora_network::Config,
    /// The HTTP API.
    pub api: delmora_api::Config,
    /// Routing and timeouts.
    #[serde(default)]
    pub consensus: delmora_core::Config,
    /// Serving finalized blocks to peers that are behind.
    #[serde(default)]
    pub history: HistoryConfig,
    /// The memory of the transfer index.
    #[serde(default)]
    pub index: IndexConfig,
    /// Where archive segments beyond the local budget are moved (R8).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cold_store: Option<ColdStoreConfig>,
}

/// The `[history]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    /// The rate of finalized blocks sent to all peers together (R10). The excess is delayed.
    /// Default: the chain's capacity, and at least 64 MB.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bytes_per_second: Option<NonZeroU64>,
}

impl HistoryConfig {
    /// Returns the rate that applies under `parameters`.
    pub fn get_bytes_per_second(&self, parameters: &Parameters) -> NonZeroU64 {
        (self.max_bytes_per_second).unwrap_or_else(|| get_default_serving_rate(parameters))
    }
}

impl Config {
    /// Reads a TOML file. Relative paths in it are resolved against its directory.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut config: Self = read_config_file(path)?;
        check_secret_options(path, config.cold_store.as_ref())?;
        config.config_file = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let paths = [
            &mut self.genesis_file,
            &mut self.key_file,
            &mut self.data_dir,
        ];
        for path in paths.into_iter().chain(list_api_paths(&mut self.api)) {
            *path = directory.join(&*path);
        }
    }
}

pub(crate) fn read_config_file<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let build_error = |reason: String| Error::Config {
        path: path.to_owned(),
        reason,
    };
    let text = fs::read_to_string(path).map_err(|error| build_error(error.to_string()))?;
    // The error's `Display` quotes the line, which is a secret if `path` is a key file.
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text
            .bytes()
            .take(offset)
            .filter(|byte| *byte == b'\n')
            .count();
        build_error(format!("line {line_number}: {}", error.message()))
    })
}

/// Fails if the options of `cold_store` hold a secret, and every user can read their file at `path`.
pub(crate) fn check_secret_options(
    path: &Path,
    cold_store: Option<&ColdStoreConfig>,
) -> Result<(), Error> {
    let mut option_names = cold_store.iter().flat_map(|store| store.options.keys());
    let is_secret = |name: &String| {
        ["secret", "token"]
            .iter()
            .any(|part| name.to_lowercase().contains(part))
    };
    if option_names.any(is_secret) {
        delmora_types::file::check_secret_mode(path).map_err(Error::ConfigMode)?;
    }
    Ok(())
}

pub(crate) fn list_api_paths(api: &mut delmora_api::Config) -> Vec<&mut PathBuf> {
    let Some(tls) = &mut api.tls else {
        return Vec::new();
    };
    let mut paths = vec![
        &mut tls.certificate_file,
        &mut tls.key_file,
        &mut tls.client_ca_file,
    ];
    paths.extend(&mut tls.client_crl_file);
    paths
}
