//! Where the commands find genesis, validators and member keys: a devnet or a bank's config file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use delmora_client::{Client, ClientConfig, Devnet, Endpoint, ProofVerifier, TlsConfig};
use delmora_types::{Genesis, MemberId, MemberKey, SecretKey};
use serde::Deserialize;

/// A network as one user sees it.
pub struct Network {
    /// The trusted genesis.
    pub genesis: Genesis,
    /// The client's settings.
    pub client_config: ClientConfig,
    /// The available signing keys. The first belongs to the default member.
    pub member_keys: Vec<MemberKey>,
    /// Where the commands keep what they remember between runs.
    pub state_directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    genesis_file: PathBuf,
    key_file: Option<PathBuf>,
    endpoints: Vec<Endpoint>,
    tls: Option<TlsConfig>,
    state_directory: Option<PathBuf>,
}

impl Network {
    /// Reads the devnet in `directory`.
    pub fn from_devnet(directory: &Path) -> Result<Self> {
        let Devnet {
            genesis,
            endpoints,
            members,
        } = Devnet::load(directory)?;
        Ok(Self {
            genesis,
            client_config: ClientConfig::new(endpoints),
            member_keys: members,
            state_directory: directory.join("client-state"),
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
        let load_key =
            |relative| MemberKey::load(resolve_path("key_file", relative)?).context("key_file");
        let member_key = file.key_file.map(load_key).transpose()?;
        if let Some(MemberKey { id, secret_key }) = &member_key {
            let public_key = genesis
                .find_member_index(*id)
                .map(|index| genesis.get_members()[index].public_key);
            ensure!(
                public_key == Some(secret_key.get_public_key()),
                "key_file is not the key of member {id} in genesis_file"
            );
        }
        let resolve_tls = |tls: TlsConfig| {
            anyhow::Ok(TlsConfig {
                ca_file: resolve_path("tls.ca_file", tls.ca_file)?,
                certificate_file: resolve_path("tls.certificate_file", tls.certificate_file)?,
                key_file: resolve_path("tls.key_file", tls.key_file)?,
            })
        };
        let tls = file.tls.map(resolve_tls).transpose()?;
        let state_directory = file
            .state_directory
            .or_else(|| Some(dirs::state_dir()?.join("delmora")))
            .unwrap_or_else(|| "client-state".into());
        Ok(Self {
            genesis,
            client_config: ClientConfig {
                tls,
                ..ClientConfig::new(file.endpoints)
            },
            member_keys: member_key.into_iter().collect(),
            state_directory: resolve_path("state_directory", state_directory)?,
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

    /// Returns the signing key of `member`, if it is available.
    pub fn find_secret_key(&self, member: MemberId) -> Option<&SecretKey> {
        self.member_keys
            .iter()
            .find(|key| key.id == member)
            .map(|key| &key.secret_key)
    }

    /// Starts a client on the current tokio runtime.
    pub fn start_client(&self) -> Result<Client> {
        self.start_client_with(self.client_config.clone())
    }

    pub(crate) fn start_client_with(&self, config: ClientConfig) -> Result<Client> {
        Ok(Client::new(
            config,
            Arc::new(ProofVerifier::new(self.genesis.clone())),
        )?)
    }
}
