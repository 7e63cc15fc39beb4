//! Genesis parameters and validator config files.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use delmora_types::Parameters;
use serde::Deserialize;
use toml::{Table, Value};

use super::layout::{
    COLD_STORE_DIRECTORY, GENESIS_FILE, KEY_FILE, get_config_file, get_validator_directory,
};
use super::tls;

/// The `[parameters]` table of a scenario: the genesis parameters except the genesis time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainParameters {
    /// Overrides [`Parameters::slot_interval_ms`].
    pub slot_interval_ms: Option<u64>,
    /// Overrides [`Parameters::max_block_bytes`].
    pub max_block_bytes: Option<usize>,
    /// Overrides [`Parameters::window`].
    pub window: Option<u64>,
    /// Overrides [`Parameters::backup_views`].
    pub backup_views: Option<u32>,
    /// Overrides [`Parameters::deduplication_window_ms`].
    pub deduplication_window_ms: Option<u64>,
    /// Overrides [`Parameters::permanent_id_quota`].
    pub permanent_id_quota: Option<u64>,
}

impl ChainParameters {
    /// Returns the default parameters with these overrides.
    pub fn build_parameters(&self, genesis_time_ms: u64) -> Result<Parameters> {
        let defaults = Parameters::new(genesis_time_ms);
        let parameters = Parameters {
            permanent_id_quota: self.permanent_id_quota,
            settlement: None,
            salts_agent_records: false,
            genesis_time_ms,
            slot_interval_ms: self.slot_interval_ms.unwrap_or(defaults.slot_interval_ms),
            max_block_bytes: self.max_block_bytes.unwrap_or(defaults.max_block_bytes),
            window: self.window.unwrap_or(defaults.window),
            backup_views: self.backup_views.unwrap_or(defaults.backup_views),
            deduplication_window_ms: self
                .deduplication_window_ms
                .or(defaults.deduplication_window_ms),
        };
        parameters.validate_ranges()?;
        Ok(parameters)
    }
}

/// Merges `overrides` into `base`: tables key by key, other values by replacement.
pub fn merge_tables(base: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        match (base.get_mut(key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            _ => {
                base.insert(key.clone(), value.clone());
            }
        }
    }
}

/// More validators on one machine compete for its cores, so they save wake-ups (`journal/wake-ups.md`).
const MAX_UNTUNED_VALIDATOR_COUNT: usize = 40;
const COALESCING_INTERVAL_MS: u8 = 10;
/// The cores of a validator in the reference setting.
const MAX_CORES: u8 = 2;

/// The settings that differ between the validators of a deployment.
pub(crate) struct ValidatorSettings {
    pub index: usize,
    pub data_directory: PathBuf,
    pub peer_listen: SocketAddr,
    pub api_listen: SocketAddr,
    pub source_ip: Option<IpAddr>,
    /// Overrides of the genesis addresses, by validator index.
    pub peer_addresses: Vec<SocketAddr>,
    /// The validators that are known to share this one's machine, itself included.
    pub colocated_count: usize,
    pub has_tls: bool,
}

impl ValidatorSettings {
    /// Writes the config file. Its paths are relative, so that the directory can be moved.
    pub fn write_config(&self, directory: &Path, overrides: &Table) -> Result<()> {
        let parent = Path::new("..");
        let mut config = Table::new();
        let mut set_value = |path: &[&str], value: Value| {
            let nest =
                |value, key: &&str| Value::Table(Table::from_iter([(key.to_string(), value)]));
            if let Value::Table(table) = path.iter().rev().fold(value, nest) {
                merge_tables(&mut config, &table);
            }
        };
        set_value(
            &["genesis_file"],
            Value::try_from(parent.join(GENESIS_FILE))?,
        );
        set_value(&["key_file"], KEY_FILE.into());
        set_value(&["validator_index"], Value::try_from(self.index)?);
        set_value(&["data_dir"], Value::try_from(&self.data_directory)?);
        set_value(&["network", "listen"], Value::try_from(self.peer_listen)?);
        set_value(&["api", "listen"], Value::try_from(self.api_listen)?);
        if let Some(source_ip) = self.source_ip {
            set_value(&["network", "source_ip"], Value::try_from(source_ip)?);
        }
        let peers = self
            .peer_addresses
            .iter()
            .enumerate()
            .filter(|(peer, _)| *peer != self.index);
        let peers: BTreeMap<_, _> = peers
            .map(|(peer, address)| (peer.to_string(), address))
            .collect();
        if !peers.is_empty() {
            set_value(&["network", "peer_addresses"], Value::try_from(peers)?);
        }
        if self.colocated_count > MAX_UNTUNED_VALIDATOR_COUNT {
            let interval_ms = COALESCING_INTERVAL_MS.into();
            set_value(&["network", "coalescing_interval_ms"], interval_ms);
            set_value(&["max_cores"], MAX_CORES.into());
        }
        if self.has_tls {
            let files = tls::get_server_files(parent, self.index);
            set_value(
                &["api", "tls", "certificate_file"],
                Value::try_from(files.certificate_file)?,
            );
            set_value(
                &["api", "tls", "key_file"],
                Value::try_from(files.key_file)?,
            );
            set_value(
                &["api", "tls", "client_ca_file"],
                Value::try_from(files.ca_file)?,
            );
        }
        merge_tables(&mut config, overrides);
        if let Some(Value::Table(cold_store)) = config.get_mut("cold_store")
            && !cold_store.contains_key("url")
        {
            let path = std::path::absolute(get_validator_directory(directory, self.index))?
                .join(COLD_STORE_DIRECTORY);
            std::fs::create_dir_all(&path)
                .with_context(|| format!("cannot create {}", path.display()))?;
            let url = reqwest::Url::from_file_path(path).expect("the path is absolute");
            cold_store.insert("url".into(), url.as_str().into());
        }
        // Each validator needs a cold store of its own, so overrides can refer to its index.
        let text = toml::to_string(&config)?.replace("{index}", &self.index.to_string());
        let path = get_config_file(directory, self.index);
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }
}
