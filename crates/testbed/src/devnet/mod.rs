//! `delmora devnet`: a local network that runs until it receives a signal.

mod demo;
mod gateways;
mod observers;
mod resume;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_types::file::{FileMode, FormatVersion, create_json};
use delmora_types::settlement::{AGENT_KEY_FILE, InitialCap, InitialSettlement, create_agent_key};
use delmora_types::{Genesis, IdLimits, MemberKey, SecretKey, print_diagnostic};
use nix::sys::signal::Signal;
use serde::Serialize;

use self::gateways::{DevnetGateway, Gateways, prepare_entries};
use self::observers::{Observers, resolve_observer_count};
use crate::StopSignal;
use crate::deployment::{ChainParameters, GENESIS_FILE, remove_file_if_present};
use crate::network::{LocalNetwork, NetworkOptions, ValidatorProcess};

const DEVNET_FILE: &str = "devnet.json";
const DEFAULT_VALIDATOR_COUNT: usize = 4;
/// Enough for the reference load's banks and a bulk bank.
pub const DEFAULT_MEMBER_COUNT: u32 = 201;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The inputs of [`run_devnet`]. When a network is resumed, values fixed by its genesis must be
/// absent or equal.
#[derive(Clone, Debug)]
pub struct DevnetOptions {
    /// The `delmora` binary.
    pub executable: PathBuf,
    /// The network's directory.
    pub directory: PathBuf,
    /// Number of validators.
    pub validator_count: Option<usize>,
    /// Number of observers. By default, as many as the directory has.
    pub observer_count: Option<usize>,
    /// Number of members.
    pub member_count: Option<u32>,
    /// Number of backup leader views.
    pub backup_views: Option<u32>,
    /// The genesis parameter of this name.
    pub max_block_bytes: Option<usize>,
    /// The period in which a dated id is valid.
    pub deduplication_window_ms: Option<u64>,
    /// The number of permanent ids that each member may use.
    pub permanent_id_quota: Option<u64>,
    /// Every member's first caps. Without any, the network has no settlement agent.
    pub net_debit_caps: Vec<InitialCap>,
    /// The first of `2 * validator_count + observer_count` ports. By default free ports are selected.
    pub base_port: Option<u16>,
    /// Number of members with a gateway. By default, as many as the network was created with.
    pub gateway_count: Option<usize>,
    /// The first of `gateway_count` ports. By default free ports are selected.
    pub gateway_port: Option<u16>,
    /// Whether links have the reference delays.
    pub has_delays: bool,
    /// Whether to submit a few transfers a second and print the finalized blocks.
    pub has_demo: bool,
    /// Tables merged into every config file.
    pub validator_config: toml::Table,
}

#[derive(Serialize)]
struct DevnetFile<'a> {
    version: FormatVersion<1>,
    validators: Vec<DevnetValidator<'a>>,
    observers: Vec<DevnetServer<'a>>,
    members: &'a [MemberKey],
    gateways: Vec<DevnetGateway<'a>>,
}

#[derive(Serialize)]
struct DevnetValidator<'a> {
    #[serde(flatten)]
    server: DevnetServer<'a>,
    region: &'a str,
}

#[derive(Serialize)]
struct DevnetServer<'a> {
    index: usize,
    api_url: &'a str,
    pid: Option<u32>,
    data_dir: &'a Path,
    log_file: &'a Path,
    command: &'a [PathBuf],
}

impl<'a> DevnetServer<'a> {
    fn new(index: usize, api_url: &'a str, process: &'a ValidatorProcess) -> Self {
        Self {
            index,
            api_url,
            pid: process.get_pid(),
            data_dir: &process.resources.data_directory,
            log_file: &process.log_file,
            command: &process.command,
        }
    }
}

/// Returns the number of validators: that of an existing genesis, which the options must match.
fn resolve_validator_count(options: &DevnetOptions, directory: &Path) -> Result<usize> {
    let genesis_file = directory.join(GENESIS_FILE);
    if !genesis_file.exists() {
        return Ok(options.validator_count.unwrap_or(DEFAULT_VALIDATOR_COUNT));
    }
    let genesis = Genesis::load(&genesis_file)?;
    for (flag, requested, existing) in [
        (
            "--validators",
            options.validator_count,
            genesis.get_validator_count(),
        ),
        (
            "--members",
            options.member_count.map(|count| count as usize),
            genesis.get_members().len(),
        ),
        (
            "--backup-views",
            options.backup_views.map(|count| count as usize),
            genesis.get_parameters().backup_views as usize,
        ),
        (
            "--max-block-bytes",
            options.max_block_bytes,
            genesis.get_parameters().max_block_bytes,
        ),
        (
            "--deduplication-window-ms",
            options
                .deduplication_window_ms
                .map(|window_ms| window_ms as usize),
            genesis
                .get_parameters()
                .deduplication_window_ms
                .unwrap_or(0) as usize,
        ),
        (
            "--permanent-id-quota",
            options.permanent_id_quota.map(|quota| quota as usize),
            (genesis.get_parameters().permanent_id_quota).unwrap_or(IdLimits::DEFAULT.quota)
                as usize,
        ),
    ] {
        let requested = requested.unwrap_or(existing);
        ensure!(
            requested == existing,
            "{flag} is {requested}, but the network in {} has {existing}; omit {flag} or use another --dir",
            directory.display()
        );
    }
    Ok(genesis.get_validator_count())
}

/// Returns the settlement state of a new genesis, and creates its agent's key. An existing genesis must match.
fn prepare_settlement(
    caps: Vec<InitialCap>,
    directory: &Path,
) -> Result<Option<InitialSettlement>> {
    if caps.is_empty() {
        return Ok(None);
    }
    let (genesis_file, key_file) = (directory.join(GENESIS_FILE), directory.join(AGENT_KEY_FILE));
    if genesis_file.exists() {
        let existing = Genesis::load(genesis_file)?
            .get_parameters()
            .settlement
            .clone();
        ensure!(
            existing.is_some_and(|existing| {
                existing.caps.len() == caps.len()
                    && existing.caps.iter().all(|cap| caps.contains(cap))
            }),
            "the network in {} was not created with this --net-debit-cap; omit it and run `delmora settlement set-cap`, or use another --dir",
            directory.display()
        );
        return Ok(None);
    }
    let secret_key = match key_file.exists() {
        true => SecretKey::load(&key_file),
        false => create_agent_key(&key_file),
    };
    Ok(Some(InitialSettlement::new(
        secret_key?.get_public_key(),
        caps,
    )))
}

fn write_devnet_file(
    network: &LocalNetwork,
    observers: &Observers,
    gateways: &Gateways,
    directory: &Path,
) -> Result<()> {
    let deployment = &network.deployment;
    let validators = network
        .processes
        .0
        .iter()
        .map(|(&index, process)| DevnetValidator {
            server: DevnetServer::new(
                index,
                &deployment.addresses.validators[index].api_url,
                process,
            ),
            region: &deployment.genesis.get_validators()[index].region,
        });
    let observers = (observers.processes.0.iter())
        .map(|(&index, process)| DevnetServer::new(index, &observers.api_urls[index], process));
    let file = DevnetFile {
        version: FormatVersion,
        validators: validators.collect(),
        observers: observers.collect(),
        members: &deployment.members,
        gateways: gateways.list_gateways(),
    };
    Ok(create_json(
        &directory.join(DEVNET_FILE),
        &file,
        FileMode::Secret,
    )?)
}

async fn supervise_network(
    network: &mut LocalNetwork,
    observers: &mut Observers,
    gateways: &mut Gateways,
    directory: &Path,
    has_demo: bool,
) -> Result<()> {
    let mut resumption = std::pin::pin!(resume::resume_validators(network));
    tokio::select! {
        result = network.wait_until_ready() => result?,
        result = &mut resumption => result?,
    }
    tokio::select! {
        result = observers.wait_until_ready(&network.deployment) => result?,
        result = &mut resumption => result?,
    }
    tokio::select! {
        result = gateways.wait_until_ready() => result?,
        result = &mut resumption => result?,
    }
    write_devnet_file(network, observers, gateways, directory)?;
    for DevnetGateway {
        member, bic, url, ..
    } in gateways.list_gateways()
    {
        print_diagnostic!("the gateway of member {member}, {bic}, serves {url}");
    }
    for (index, url) in observers.api_urls.iter().enumerate() {
        print_diagnostic!("observer {index} serves {url}");
    }
    print_diagnostic!(
        "{} validators are ready; validator 0 serves {}\n{} lists all of them. Press Ctrl-C to stop.",
        network.processes.0.len(),
        network.deployment.get_api_url(0)?,
        directory.join(DEVNET_FILE).display()
    );
    let deployment = network.deployment.clone();
    let report_exits = async {
        loop {
            for (validator, description) in network.processes.poll_exits() {
                print_diagnostic!("validator {validator} {description}");
            }
            for (observer, description) in observers.processes.poll_exits() {
                print_diagnostic!("observer {observer} {description}");
            }
            for (member, description) in gateways.processes.poll_exits() {
                print_diagnostic!("gateway {member} {description}");
            }
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = demo::run_demo(&deployment), if has_demo => result,
        result = report_exits => result,
        result = resumption => result,
    }
}

/// Creates or resumes the network, and runs it until `stop`. A validator that exits is not restarted.
pub async fn run_devnet(options: DevnetOptions, stop: StopSignal) -> Result<()> {
    let directory = std::fs::create_dir_all(&options.directory)
        .and_then(|()| std::path::absolute(&options.directory))
        .with_context(|| format!("cannot create {}", options.directory.display()))?;
    let lock = File::open(&directory)?;
    lock.try_lock()
        .with_context(|| format!("another devnet is using {}", directory.display()))?;
    let validator_count = resolve_validator_count(&options, &directory)?;
    let observer_count = resolve_observer_count(options.observer_count, &directory)?;
    remove_file_if_present(&directory.join(DEVNET_FILE))?;

    let member_count = options.member_count.unwrap_or(DEFAULT_MEMBER_COUNT);
    let directory_entries = prepare_entries(options.gateway_count, member_count, &directory)?;
    let gateway_count = directory_entries.len();
    let mut network = LocalNetwork::start_network(&NetworkOptions {
        executable: options.executable.clone(),
        directory: directory.clone(),
        validator_count,
        joining_count: 0,
        member_count,
        directory_entries,
        parameters: ChainParameters {
            backup_views: options.backup_views,
            max_block_bytes: options.max_block_bytes,
            deduplication_window_ms: options.deduplication_window_ms,
            permanent_id_quota: options.permanent_id_quota,
            ..ChainParameters::default()
        },
        settlement: prepare_settlement(options.net_debit_caps, &directory)?,
        validator_config: options.validator_config.clone(),
        base_port: options.base_port,
        has_delays: options.has_delays,
        has_tls: false,
        peak_bytes_per_second: 0.0,
        confinements: Default::default(),
        seed: rand::random(),
    })?;
    let base_port = (options.base_port).map(|port| port.saturating_add(2 * validator_count as u16));
    let mut observers = Observers::start_processes(
        &options.executable,
        &directory,
        &network.deployment,
        &options.validator_config,
        (observer_count, base_port),
    )?;
    let mut gateways = Gateways::start_processes(
        &options.executable,
        &directory,
        &network.deployment,
        (gateway_count, options.gateway_port),
    )?;
    let result = stop
        .run_cancellable(supervise_network(
            &mut network,
            &mut observers,
            &mut gateways,
            &directory,
            options.has_demo,
        ))
        .await;
    observers.processes.stop_all(Signal::SIGTERM).await?;
    gateways.processes.stop_all(Signal::SIGTERM).await?;
    network.processes.stop_all(Signal::SIGTERM).await?;
    result.map(|_| ())
}
