//! A deployment on real machines, derived from a seed so that every machine can generate it.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use super::config::{ChainParameters, ValidatorSettings};
use super::directory::{Addresses, ApiAddress, Identities, Placement};
use super::first_start::initialize_data_directories;
use super::layout::DATA_DIRECTORY;

/// The inputs of [`create_deployment`]. Equal inputs yield identical files, apart from the salted WALs.
#[derive(Clone, Debug)]
pub struct DeploymentOptions {
    /// The directory to create.
    pub directory: PathBuf,
    /// One entry for each validator. Validators on one host get consecutive ports.
    pub placements: Vec<Placement>,
    /// How many of the last `placements` are not in the genesis, and join by a change.
    pub joining_count: usize,
    /// The source of all keys.
    pub seed: u64,
    /// The start of slot 1.
    pub genesis_time_ms: u64,
    /// Number of members.
    pub member_count: u32,
    /// Genesis parameters.
    pub parameters: ChainParameters,
    /// Tables merged into every config file.
    pub validator_config: toml::Table,
    /// The parent of the data directories; by default each is beside its config file.
    pub data_root: Option<PathBuf>,
    /// The address on which validators listen.
    pub listen_ip: IpAddr,
    /// The first peer port of each host.
    pub peer_port: u16,
    /// The first API port of each host.
    pub api_port: u16,
}

/// Writes genesis, keys, API certificates, configs and data directories for validators on the given hosts.
pub fn create_deployment(options: &DeploymentOptions) -> Result<()> {
    let mut host_counts: BTreeMap<&str, u16> = BTreeMap::new();
    let mut settings = Vec::new();
    for (index, placement) in options.placements.iter().enumerate() {
        let count = host_counts.entry(&placement.host).or_default();
        ensure!(
            *count < options.peer_port.abs_diff(options.api_port),
            "peer_port {} and api_port {} overlap on host {}",
            options.peer_port,
            options.api_port,
            placement.host
        );
        let build_address = |first_port: u16| {
            let port = first_port
                .checked_add(*count)
                .with_context(|| format!("port {first_port} + {count} exceeds 65535"))?;
            anyhow::Ok(SocketAddr::new(options.listen_ip, port))
        };
        settings.push(ValidatorSettings {
            index,
            data_directory: match &options.data_root {
                Some(root) => std::path::absolute(root)?.join(format!("validator-{index}")),
                None => DATA_DIRECTORY.into(),
            },
            peer_listen: build_address(options.peer_port)?,
            api_listen: build_address(options.api_port)?,
            source_ip: None,
            peer_addresses: Vec::new(),
            colocated_count: 1,
            has_tls: true,
        });
        *count += 1;
    }

    let placed = || options.placements.iter().zip(&settings);
    let identities = Identities {
        directory_entries: Vec::new(),
        seed: options.seed,
        parameters: options
            .parameters
            .build_parameters(options.genesis_time_ms)?,
        validators: placed()
            .map(|(placement, settings)| (placement.clone(), settings.peer_listen.port()))
            .collect(),
        joining_count: options.joining_count,
        member_count: options.member_count,
        has_tls: true,
    };
    identities.create_files(&options.directory)?;
    for settings in &settings {
        settings.write_config(&options.directory, &options.validator_config)?;
    }
    initialize_data_directories(&options.directory, settings.len())?;
    let validators = placed().map(|(placement, settings)| ApiAddress {
        api_url: format!("https://{}:{}", placement.host, settings.api_listen.port()),
        bank_url: None,
    });
    Addresses {
        validators: validators.collect(),
        ..Addresses::default()
    }
    .replace_file(&options.directory)
}
