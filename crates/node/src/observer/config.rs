//! The observer's configuration file. `deploy/observer.toml` explains each key.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use delmora_client::TlsConfig;
use delmora_storage::{ColdStoreConfig, IndexConfig};
use delmora_types::governance::TrustedConfiguration;
use serde::Deserialize;

use crate::Error;
use crate::config::{check_secret_options, list_api_paths, read_config_file};

/// Everything that an observer's operator sets. Keys without a comment are as in [`crate::Config`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObserverConfig {
    /// It takes the place of a validator's key as the owner of `data_dir` and of the objects in the cold store.
    pub name: String,
    pub genesis_file: PathBuf,
    pub data_dir: PathBuf,
    /// The API URLs of validators or observers, in the order of preference.
    pub sources: Vec<String>,
    /// An auditor's certificate, for `https` sources.
    pub source_tls: Option<TlsConfig>,
    pub trusted_configuration: Option<TrustedConfiguration>,
    /// See [`delmora_core::Config::max_replayed_slots`].
    #[serde(default = "get_default_max_replayed_slots")]
    pub max_replayed_slots: u64,
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    pub api: delmora_api::Config,
    #[serde(default)]
    pub index: IndexConfig,
    pub cold_store: Option<ColdStoreConfig>,
}

fn get_default_max_replayed_slots() -> u64 {
    delmora_core::Config::default().max_replayed_slots
}

impl ObserverConfig {
    /// Reads a TOML file. Relative paths in it are resolved against its directory.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut config: Self = read_config_file(path)?;
        check_secret_options(path, config.cold_store.as_ref())?;
        let reason = match (config.name.is_empty(), config.sources.is_empty()) {
            (true, _) => Some("name is empty"),
            (_, true) => Some("sources is empty; expected the API URL of a validator or observer"),
            _ => None,
        };
        if let Some(reason) = reason {
            let (path, reason) = (path.to_owned(), reason.to_owned());
            return Err(Error::Config { path, reason });
        }
        let mut paths = list_api_paths(&mut config.api);
        paths.extend([&mut config.genesis_file, &mut config.data_dir]);
        if let Some(tls) = &mut config.source_tls {
            paths.extend([
                &mut tls.ca_file,
                &mut tls.certificate_file,
                &mut tls.key_file,
            ]);
        }
        for relative in paths {
            *relative = path.with_file_name(&*relative);
        }
        Ok(config)
    }
}
