//! Where the commands find genesis, validators and member keys: a devnet or a bank's config file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_client::{
    Client, ClientConfig, Devnet, Endpoint, ProofVerifier, TlsConfig, load_member_key,
};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Configuration, Genesis, MemberId, MemberKey, SigningKey};
use serde::Deserialize;

/// The state directory of a devnet, and of a user without a home directory.
pub const LOCAL_STATE_DIRECTORY: &str = "client-state";

/// Returns the default of `state_directory`.
pub fn get_default_state_directory() -> PathBuf {
    dirs::state_dir().map_or(LOCAL_STATE_DIRECTORY.into(), |directory| {
        directory.join("delmora")
    })
}

/// A network as one user sees it.
pub struct Network {
    /// The trusted genesis, and the configurations that are proved so far.
    pub verifier: Arc<ProofVerifier>,
    /// The client's settings.
    pub client_config: ClientConfig,
    /// The available signing keys. The first belongs to the default member.
    pub member_keys: Vec<MemberKey<SigningKey>>,
    /// Where the proved configurations are cached.
    pub state_directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    genesis_file: PathBuf,
    key_file: Option<PathBuf>,
    #[serde(default)]
    endpoints: Vec<Endpoint>,
    #[serde(default)]
    observers: Vec<String>,
    tls: Option<TlsConfig>,
    state_directory: Option<PathBuf>,
    trusted_configuration: Option<TrustedConfiguration>,
}

impl Network {
    /// Reads the devnet in `directory`.
    pub fn from_devnet(directory: &Path) -> Result<Self> {
        let Devnet {
            genesis,
            endpoints,
            observers,
            members,
        } = Devnet::load(directory)?;
        let state_directory = directory.join(LOCAL_STATE_DIRECTORY);
        Ok(Self {
            verifier: ProofVerifier::open(genesis, &state_directory)?.into(),
            client_config: ClientConfig {
                observers,
                ..ClientConfig::new(endpoints)
            },
            member_keys: members.into_iter().map(Into::into).collect(),
            state_directory,
        })
    }

    /// Reads a TOML config file, whose relative paths are relative to the file.
    pub fn from_config_file(path: &Path) -> Result<Self> {
        let parse_file = || {
            anyhow::Ok(toml::from_str::<ConfigFile>(&std::fs::read_to_string(
                path,
            )?)?)
        };
        let file = parse_file().with_context(|| path.display().to_string())?;
        let resolve_path = |setting: &str, relative: PathBuf| {
            ensure!(
                !relative.as_os_str().is_empty(),
                "{}: {setting} is empty; expected a path",
                path.display()
            );
            Ok(path.with_file_name(relative))
        };
        let genesis = Genesis::load(resolve_path("genesis_file", file.genesis_file)?)
            .context("genesis_file")?;
        let load_key = |relative| {
            let path = resolve_path("key_file", relative)?;
            load_member_key(&path).context("key_file")
        };
        let member_key = file.key_file.map(load_key).transpose()?;
        let resolve_tls = |tls: TlsConfig| {
            anyhow::Ok(TlsConfig {
                ca_file: resolve_path("tls.ca_file", tls.ca_file)?,
                certificate_file: resolve_path("tls.certificate_file", tls.certificate_file)?,
                key_file: resolve_path("tls.key_file", tls.key_file)?,
            })
        };
        let tls = file.tls.map(resolve_tls).transpose()?;
        let state_directory = resolve_path(
            "state_directory",
            file.state_directory
                .unwrap_or_else(get_default_state_directory),
        )?;
        let mut verifier = ProofVerifier::open(genesis, &state_directory)?;
        if let Some(trusted) = file.trusted_configuration {
            verifier = (verifier.with_trusted_configuration(trusted))
                .with_context(|| format!("state_directory {}", state_directory.display()))?;
        }
        Ok(Self {
            verifier: verifier.into(),
            client_config: ClientConfig {
                tls,
                observers: file.observers,
                ..ClientConfig::new(file.endpoints)
            },
            member_keys: member_key.into_iter().collect(),
            state_directory,
        })
    }

    /// Sets how long submissions and reads are retried.
    pub fn set_timeout(&mut self, timeout: Duration) {
        (
            self.client_config.submit_timeout,
            self.client_config.read_timeout,
        ) = (timeout, timeout);
    }

    /// Returns the member of the first key.
    pub fn get_default_member(&self) -> Option<MemberId> {
        self.member_keys.first().map(|key| key.id)
    }

    /// Returns the signing key of `member`, or fails if it is not available.
    pub fn find_member_key(&self, member: MemberId) -> Result<&MemberKey<SigningKey>> {
        let key = self.member_keys.iter().find(|key| key.id == member);
        key.with_context(|| format!("no key_file for member {member} is configured"))
    }

    /// Returns the latest proved configuration.
    pub fn get_configuration(&self) -> Configuration {
        self.verifier.get_configuration()
    }

    /// Starts a client on the current tokio runtime.
    pub fn start_client(&self) -> Result<Client> {
        Ok(Client::new(
            self.client_config.clone(),
            self.verifier.clone(),
        )?)
    }
}
