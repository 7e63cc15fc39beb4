//! A network on this machine: one process for each validator, and optionally emulated links.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use delmora_types::Parameters;
use delmora_types::directory::DirectoryEntry;
use delmora_types::settlement::InitialSettlement;

use super::links::Links;
use super::ports::PortReservation;
use super::process::{Confinements, POLL_INTERVAL, ProcessSet};
use crate::clock::get_unix_time_ms;
use crate::deployment::{
    Addresses, ApiAddress, ChainParameters, DATA_DIRECTORY, Deployment, GENESIS_FILE, Identities,
    Placement, ValidatorSettings, initialize_data_directories, validate_validator_count,
};
use crate::observer::ValidatorApi;
use crate::regions::get_local_region;

pub(crate) const READY_TIMEOUT: Duration = Duration::from_secs(300);
/// The expected start-up time, by which genesis lies ahead so that no backlog of slots builds up.
const BASE_STARTUP_MS: u64 = 300;
const STARTUP_MS_PER_VALIDATOR: u64 = 40;

pub(crate) struct NetworkOptions {
    /// The `delmora` binary.
    pub executable: PathBuf,
    /// An absolute path. If it holds a genesis, that network is resumed.
    pub directory: PathBuf,
    pub validator_count: usize,
    /// Further validators, which run from the start and are not in the genesis.
    pub joining_count: usize,
    pub member_count: u32,
    /// Those of the first members.
    pub directory_entries: Vec<DirectoryEntry>,
    pub parameters: ChainParameters,
    pub settlement: Option<InitialSettlement>,
    pub validator_config: toml::Table,
    /// The first of `2 * validator_count` ports: API ports, then peer ports.
    pub base_port: Option<u16>,
    pub has_delays: bool,
    pub has_tls: bool,
    /// The highest offered bytes a second, which sizes the link proxy.
    pub peak_bytes_per_second: f64,
    pub confinements: Confinements,
    pub seed: u64,
}

/// Dropping it kills all its processes.
pub(crate) struct LocalNetwork {
    pub deployment: Deployment,
    pub processes: ProcessSet,
    pub apis: Vec<ValidatorApi>,
    pub links: Option<Links>,
    _ports: PortReservation,
}

fn reserve_ports(options: &NetworkOptions) -> Result<PortReservation> {
    let port_count = 2 * (options.validator_count + options.joining_count);
    if let Some(base_port) = options.base_port {
        return PortReservation::reserve_range(base_port, port_count);
    }
    let previous = Deployment::load_directory(&options.directory).ok();
    let previous_port = previous.and_then(|previous| {
        previous
            .get_api_url(0)
            .ok()?
            .rsplit_once(':')?
            .1
            .parse()
            .ok()
    });
    PortReservation::reserve_free(previous_port, port_count)
}

fn create_identities(options: &NetworkOptions, peers: &[SocketAddr]) -> Result<()> {
    let startup_ms = BASE_STARTUP_MS + STARTUP_MS_PER_VALIDATOR * options.validator_count as u64;
    let validators = peers.iter().enumerate().map(|(index, address)| {
        let placement = Placement {
            host: address.ip().to_string(),
            region: get_local_region(index).to_owned(),
        };
        (placement, address.port())
    });
    let identities = Identities {
        seed: options.seed,
        parameters: Parameters {
            settlement: options.settlement.clone().map(Into::into),
            salts_agent_records: options.settlement.is_some(),
            ..(options.parameters).build_parameters(get_unix_time_ms() + startup_ms)?
        },
        validators: validators.collect(),
        joining_count: options.joining_count,
        member_count: options.member_count,
        directory_entries: options.directory_entries.clone(),
        has_tls: options.has_tls,
    };
    identities.create_files(&options.directory)
}

impl LocalNetwork {
    /// Creates or resumes the network and starts its processes, which end with the calling thread.
    pub fn start_network(options: &NetworkOptions) -> Result<Self> {
        let NetworkOptions {
            executable,
            directory,
            ..
        } = options;
        let validator_count = options.validator_count + options.joining_count;
        validate_validator_count(validator_count)?;
        let ports = reserve_ports(options)?;
        let addresses: Vec<SocketAddr> = ports
            .ports
            .iter()
            .map(|&port| (Ipv4Addr::LOCALHOST, port).into())
            .collect();
        let (apis, peers) = addresses.split_at(validator_count);
        let links = options
            .has_delays
            .then(|| {
                Links::start_proxy(
                    executable,
                    peers,
                    apis,
                    options.member_count,
                    options.peak_bytes_per_second,
                    options.seed,
                )
            })
            .transpose()?;
        let is_new = !directory.join(GENESIS_FILE).exists();
        if is_new {
            create_identities(options, peers)?;
        }

        let proxied = links.as_ref().map(Links::get_addresses);
        let build_url = |address: &SocketAddr| {
            format!(
                "{}://{address}",
                if options.has_tls { "https" } else { "http" }
            )
        };
        let mut api_addresses = Vec::new();
        for index in 0..validator_count {
            let settings = ValidatorSettings {
                index,
                data_directory: DATA_DIRECTORY.into(),
                peer_listen: peers[index],
                api_listen: apis[index],
                source_ip: proxied.map(|_| delmora_link_proxy::get_source_ip(index)),
                peer_addresses: proxied.map_or(peers, |(peers, _)| peers).to_vec(),
                colocated_count: validator_count,
                has_tls: options.has_tls,
            };
            settings.write_config(directory, &options.validator_config)?;
            api_addresses.push(ApiAddress {
                api_url: build_url(&apis[index]),
                bank_url: proxied.map(|(_, apis)| build_url(&apis[index])),
            });
        }
        if is_new {
            initialize_data_directories(directory, validator_count)?;
        }
        let bank_source_ips = links
            .as_ref()
            .map(Links::get_bank_source_ips)
            .unwrap_or_default();
        Addresses {
            validators: api_addresses,
            bank_source_ips,
            ..Addresses::default()
        }
        .replace_file(directory)?;

        let deployment = Deployment::load_directory(directory)?;
        Ok(Self {
            processes: ProcessSet::start_validators(
                executable,
                directory,
                0..validator_count,
                &options.confinements,
            )?,
            apis: ValidatorApi::create_clients(&deployment, 0..validator_count)?,
            deployment,
            links,
            _ports: ports,
        })
    }

    /// Waits until every validator of the genesis reports `ready` and all its links are up. Fails if one exits first.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for index in 0..self.deployment.genesis.get_validator_count() {
            while let Err(error) = self.apis[index].check_fully_connected().await {
                if let Some((validator, description)) = self.processes.poll_exits().first() {
                    bail!("validator {validator} {description}");
                }
                if Instant::now() >= deadline {
                    return Err(error.context(format!(
                        "validator {index} is not ready after {READY_TIMEOUT:?}"
                    )));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
