//! The ISO 20022 gateways of a devnet. Gateway `i` is that of member `i`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use delmora_types::Genesis;
use delmora_types::directory::{DECRYPTION_KEY_FILE, DecryptionKey, DirectoryEntry};
use serde::Serialize;
use toml::Table;

use crate::deployment::{Deployment, GENESIS_FILE};
use crate::network::{POLL_INTERVAL, PortReservation, ProcessSet, READY_TIMEOUT, ValidatorProcess};

const CONFIG_FILE: &str = "gateway.toml";
const CLIENT_CONFIG_FILE: &str = "bank.toml";
const MEMBER_KEY_FILE: &str = "member-key.json";
/// A BIC has two digits for the member.
const MAX_GATEWAY_COUNT: usize = 100;

/// Dropping it kills the processes.
pub(super) struct Gateways {
    pub processes: ProcessSet,
    urls: Vec<String>,
    _ports: PortReservation,
}

/// A gateway in `devnet.json`.
#[derive(Serialize)]
pub(super) struct DevnetGateway<'a> {
    pub member: usize,
    pub bic: String,
    pub url: &'a str,
    pid: Option<u32>,
    log_file: &'a Path,
    command: &'a [PathBuf],
}

fn get_gateway_directory(directory: &Path, member: usize) -> PathBuf {
    directory.join(format!("gateway-{member}"))
}

fn format_bic(member: usize) -> String {
    format!("BANKZZ{member:02}XXX")
}

fn create_entry(directory: &Path, member: usize) -> Result<DirectoryEntry> {
    let own_directory = get_gateway_directory(directory, member);
    std::fs::create_dir_all(&own_directory)?;
    let key_file = own_directory.join(DECRYPTION_KEY_FILE);
    if !key_file.exists() {
        DecryptionKey::generate().save(&key_file)?;
    }
    let encryption_key = DecryptionKey::load(&key_file)?.compute_encryption_key();
    let mut entry = DirectoryEntry::default();
    entry.update_contents(vec![format_bic(member)], encryption_key, 0);
    Ok(entry)
}

/// Returns the directory entries of the members with gateways. For a new network, it creates their keys.
pub(super) fn prepare_entries(
    requested_count: Option<usize>,
    member_count: u32,
    directory: &Path,
) -> Result<Vec<DirectoryEntry>> {
    let genesis_file = directory.join(GENESIS_FILE);
    if !genesis_file.exists() {
        let (count, limit) = (
            requested_count.unwrap_or(0),
            MAX_GATEWAY_COUNT.min(member_count as usize),
        );
        ensure!(
            count <= limit,
            "--gateways is {count}, expected at most {limit}"
        );
        return (0..count)
            .map(|member| create_entry(directory, member))
            .collect();
    }
    let genesis = Genesis::load(genesis_file)?;
    let mut entries = Vec::from_iter(
        (genesis.get_members().iter()).map_while(|member| member.directory.as_deref().cloned()),
    );
    let count = requested_count.unwrap_or(entries.len());
    ensure!(
        count <= entries.len(),
        "--gateways is {count}, but the network in {} was created with {}; use another --dir",
        directory.display(),
        entries.len()
    );
    entries.truncate(count);
    Ok(entries)
}

fn read_config(own_directory: &Path) -> Option<Table> {
    std::fs::read_to_string(own_directory.join(CONFIG_FILE))
        .ok()?
        .parse()
        .ok()
}

/// Writes the client config, and sets `listen` in the gateway's config, whose other settings stay.
fn write_configs(
    own_directory: &Path,
    deployment: &Deployment,
    member: usize,
    listen: SocketAddr,
) -> Result<()> {
    let key_file = own_directory.join(MEMBER_KEY_FILE);
    if !key_file.exists() {
        deployment.members[member].save(key_file)?;
    }
    let addresses = deployment.addresses.validators.iter().zip(0i64..);
    let mut endpoints = Vec::from_iter(addresses.map(|(address, index)| {
        let url = address
            .bank_url
            .as_ref()
            .unwrap_or(&address.api_url)
            .as_str();
        toml::toml! {
            validator = index
            url = url
        }
    }));
    let home_index = member % endpoints.len();
    endpoints.rotate_left(home_index);
    let genesis_file = format!("../{GENESIS_FILE}");
    let client_config = toml::toml! {
        genesis_file = genesis_file
        key_file = MEMBER_KEY_FILE
        state_directory = "state"
        endpoints = endpoints
    };
    std::fs::write(
        own_directory.join(CLIENT_CONFIG_FILE),
        client_config.to_string(),
    )?;
    let mut config = read_config(own_directory).unwrap_or(toml::toml! {
        client_config_file = CLIENT_CONFIG_FILE
        decryption_key_files = [DECRYPTION_KEY_FILE]
    });
    config.insert("listen".into(), listen.to_string().into());
    Ok(std::fs::write(
        own_directory.join(CONFIG_FILE),
        config.to_string(),
    )?)
}

impl Gateways {
    /// Starts `count` gateways on the ports from `base_port` on, or on free ones. They end with the calling thread.
    pub fn start_processes(
        executable: &Path,
        directory: &Path,
        deployment: &Deployment,
        (count, base_port): (usize, Option<u16>),
    ) -> Result<Self> {
        let read_previous_port = || {
            let config = read_config(&get_gateway_directory(directory, 0))?;
            Some(
                config
                    .get("listen")?
                    .as_str()?
                    .parse::<SocketAddr>()
                    .ok()?
                    .port(),
            )
        };
        let ports = match base_port {
            Some(base_port) => {
                PortReservation::reserve_range(base_port, count).context("--gateway-port")?
            }
            None => PortReservation::reserve_free(read_previous_port(), count)?,
        };
        let (mut processes, mut urls) = (ProcessSet(Default::default()), Vec::new());
        for (member, port) in ports.ports.iter().enumerate() {
            let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, *port));
            let own_directory = get_gateway_directory(directory, member);
            write_configs(&own_directory, deployment, member, listen).with_context(|| {
                format!("cannot write the configs in {}", own_directory.display())
            })?;
            let mut command = vec![
                executable.into(),
                "gateway".into(),
                "run".into(),
                "--config".into(),
            ];
            command.push(own_directory.join(CONFIG_FILE));
            let log_file = own_directory.join("gateway.log");
            let mut process = ValidatorProcess::from_command(command, own_directory, log_file);
            process.start_process()?;
            processes.0.insert(member, process);
            urls.push(format!("http://{listen}"));
        }
        Ok(Self {
            processes,
            urls,
            _ports: ports,
        })
    }

    /// Waits until every gateway is ready. Fails if one exits first.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for (member, url) in self.urls.iter().enumerate() {
            let client = reqwest::Client::builder()
                .no_proxy()
                .timeout(READY_TIMEOUT)
                .build()?;
            loop {
                let cause = match client.get(format!("{url}/readyz")).send().await {
                    Ok(response) if response.status().is_success() => break,
                    Ok(response) => response.text().await.unwrap_or_default(),
                    Err(error) => error.to_string(),
                };
                if let Some((member, description)) = self.processes.poll_exits().first() {
                    bail!("gateway {member} {description}");
                }
                ensure!(
                    Instant::now() < deadline,
                    "gateway {member} is not ready after {READY_TIMEOUT:?}: {cause}"
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    pub fn list_gateways(&self) -> Vec<DevnetGateway<'_>> {
        let gateways = self
            .processes
            .0
            .iter()
            .map(|(&member, process)| DevnetGateway {
                member,
                bic: format_bic(member),
                url: &self.urls[member],
                pid: process.get_pid(),
                log_file: &process.log_file,
                command: &process.command,
            });
        gateways.collect()
    }
}
