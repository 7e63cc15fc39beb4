//! The observers of a devnet.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

use crate::deployment::{DATA_DIRECTORY, Deployment, GENESIS_FILE};
use crate::network::{POLL_INTERVAL, PortReservation, ProcessSet, READY_TIMEOUT, ValidatorProcess};
use crate::observer::ValidatorApi;

const CONFIG_FILE: &str = "config.toml";
const MAX_OBSERVER_COUNT: usize = 100;

/// Dropping it kills the processes.
pub(super) struct Observers {
    pub processes: ProcessSet,
    pub api_urls: Vec<String>,
    _ports: PortReservation,
}

fn get_observer_directory(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("observer-{index}"))
}

/// Returns `requested`, or else the number of observers that the network in `directory` has had.
pub(super) fn resolve_observer_count(requested: Option<usize>, directory: &Path) -> Result<usize> {
    let has_config =
        |index: &usize| (get_observer_directory(directory, *index).join(CONFIG_FILE)).exists();
    let count = requested.unwrap_or_else(|| (0..).take_while(has_config).count());
    ensure!(
        count <= MAX_OBSERVER_COUNT,
        "--observers is {count}, expected at most {MAX_OBSERVER_COUNT}"
    );
    Ok(count)
}

/// Returns the API port that observer 0 had in the last run.
fn read_previous_port(directory: &Path) -> Option<u16> {
    let path = get_observer_directory(directory, 0).join(CONFIG_FILE);
    let config: Table = std::fs::read_to_string(path).ok()?.parse().ok()?;
    let address: SocketAddr = config.get("api")?.get("listen")?.as_str()?.parse().ok()?;
    Some(address.port())
}

/// Observer `index` prefers validator `index`, and takes `max_replayed_slots` from `validator_config`.
fn build_config(
    deployment: &Deployment,
    index: usize,
    listen: SocketAddr,
    validator_config: &Table,
) -> Table {
    let validators = &deployment.addresses.validators;
    let mut sources = Vec::from_iter(validators.iter().map(|address| address.api_url.clone()));
    sources.rotate_left(index % validators.len());
    let (name, genesis_file) = (format!("observer-{index}"), format!("../{GENESIS_FILE}"));
    let listen = listen.to_string();
    let mut config = toml::toml! {
        name = name
        genesis_file = genesis_file
        data_dir = DATA_DIRECTORY
        sources = sources
        [api]
        listen = listen
    };
    let consensus = validator_config.get("consensus").and_then(Value::as_table);
    let setting = consensus.and_then(|consensus| consensus.get_key_value("max_replayed_slots"));
    config.extend(setting.map(|(key, value)| (key.clone(), value.clone())));
    config
}

impl Observers {
    /// Starts `count` observers on the ports from `base_port` on, or on free ones. They end with the calling thread.
    pub fn start_processes(
        executable: &Path,
        directory: &Path,
        deployment: &Deployment,
        validator_config: &Table,
        (count, base_port): (usize, Option<u16>),
    ) -> Result<Self> {
        let ports = match base_port {
            Some(base_port) => PortReservation::reserve_range(base_port, count)?,
            None => PortReservation::reserve_free(read_previous_port(directory), count)?,
        };
        let (mut processes, mut api_urls) = (ProcessSet(Default::default()), Vec::new());
        for (index, port) in ports.ports.iter().enumerate() {
            let listen = SocketAddr::from((Ipv4Addr::LOCALHOST, *port));
            let own_directory = get_observer_directory(directory, index);
            let config_file = own_directory.join(CONFIG_FILE);
            let config = build_config(deployment, index, listen, validator_config);
            std::fs::create_dir_all(&own_directory)
                .and_then(|()| std::fs::write(&config_file, config.to_string()))
                .with_context(|| format!("cannot write {}", config_file.display()))?;
            let command = [
                executable,
                "observer".as_ref(),
                "--config".as_ref(),
                &config_file,
            ];
            let mut process = ValidatorProcess::from_command(
                command.map(PathBuf::from).into(),
                own_directory.join(DATA_DIRECTORY),
                own_directory.join("observer.log"),
            );
            process.start_process()?;
            processes.0.insert(index, process);
            api_urls.push(format!("http://{listen}"));
        }
        Ok(Self {
            processes,
            api_urls,
            _ports: ports,
        })
    }

    /// Waits until every observer reports `ready`. Fails if one exits first.
    pub async fn wait_until_ready(&mut self, deployment: &Deployment) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for (index, url) in self.api_urls.iter().enumerate() {
            let api = ValidatorApi::from_url(deployment, index, url)?;
            while api.get_ready_status().await.is_err() {
                if let Some((observer, description)) = self.processes.poll_exits().first() {
                    bail!("observer {observer} {description}");
                }
                ensure!(
                    Instant::now() < deadline,
                    "observer {index} is not ready after {READY_TIMEOUT:?}: {}",
                    api.get_readiness_text().await.unwrap_or_default()
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
