//! The keys and addresses in a deployment directory.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use delmora_client::{ClientConfig, Endpoint, TlsConfig};
use delmora_types::dealer::deal_network;
use delmora_types::directory::DirectoryEntry;
use delmora_types::file::{FileMode, FormatVersion, create_json, load_json};
use delmora_types::governance::Operation;
use delmora_types::{
    Genesis, Hash, MemberId, MemberKey, Parameters, SecretKey, ValidatorIndex, ValidatorKeys,
};
use serde::{Deserialize, Serialize};

use super::layout::{
    ADDITIONS_FILE, ADDRESSES_FILE, GENESIS_FILE, KEY_FILE, MEMBERS_FILE, get_validator_directory,
    remove_file_if_present,
};
use super::tls;
use crate::history::NetworkSummary;

const MAX_MEMBER_COUNT: u32 = 100_000;

/// Checks the number of validators of a local network.
pub(crate) fn validate_validator_count(validator_count: usize) -> Result<()> {
    ensure!(
        (1..=delmora_types::Configuration::MAX_VALIDATORS).contains(&validator_count),
        "validators is {validator_count}, expected 1 to {}",
        delmora_types::Configuration::MAX_VALIDATORS
    );
    Ok(())
}

/// The machine and region of one validator, written `HOST:REGION`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// A DNS name or an IPv4 address.
    pub host: String,
    /// Any non-empty name.
    pub region: String,
}

impl FromStr for Placement {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, region) = text
            .split_once(':')
            .filter(|(host, region)| {
                !host.is_empty() && !region.is_empty() && !region.contains(':')
            })
            .with_context(|| format!("placement is {text:?}, expected HOST:REGION"))?;
        Ok(Self {
            host: host.to_owned(),
            region: region.to_owned(),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct MembersFile {
    version: FormatVersion<1>,
    members: Vec<MemberKey>,
}

#[derive(Serialize, Deserialize)]
struct AdditionsFile {
    version: FormatVersion<1>,
    operations: Vec<Operation>,
}

/// The part of a deployment that never changes.
pub(crate) struct Identities {
    pub seed: u64,
    pub parameters: Parameters,
    /// The placement and peer port of each validator.
    pub validators: Vec<(Placement, u16)>,
    /// How many of the last `validators` are not in the genesis.
    pub joining_count: usize,
    pub member_count: u32,
    /// Those of the first members.
    pub directory_entries: Vec<DirectoryEntry>,
    pub has_tls: bool,
}

impl Identities {
    /// Writes all keys, then genesis, whose presence therefore marks a complete set.
    pub fn create_files(&self, directory: &Path) -> Result<()> {
        ensure!(
            (2..=MAX_MEMBER_COUNT).contains(&self.member_count),
            "members is {}, expected 2 to {MAX_MEMBER_COUNT}",
            self.member_count
        );
        let genesis_file = directory.join(GENESIS_FILE);
        ensure!(
            !genesis_file.exists(),
            "{} already exists",
            genesis_file.display()
        );
        let locations: Vec<_> = self
            .validators
            .iter()
            .map(|(placement, port)| (&placement.region, format!("{}:{port}", placement.host)))
            .collect();
        let network = deal_network(
            self.seed,
            self.parameters.clone(),
            &locations[..locations.len() - self.joining_count],
            self.member_count as usize,
        )?;
        let mut operations = Vec::new();
        for (index, (region, address)) in locations.into_iter().enumerate() {
            let validator_directory = get_validator_directory(directory, index);
            std::fs::create_dir_all(&validator_directory)
                .with_context(|| format!("cannot create {}", validator_directory.display()))?;
            let key_file = validator_directory.join(KEY_FILE);
            if let Some(keys) = network.validator_keys.get(index) {
                keys.save(key_file)?;
                continue;
            }
            let seed = Hash::compute_in_domain(
                "delmora/v2/joining-validator",
                &[&self.seed.to_be_bytes(), &(index as u64).to_be_bytes()],
            );
            let secret_key = SecretKey::from_seed(seed.0);
            operations.push(Operation::AddValidator {
                public_key: secret_key.get_public_key(),
                region: region.clone(),
                address,
            });
            ValidatorKeys::from(secret_key).save(key_file)?;
        }
        if !operations.is_empty() {
            create_json(
                &directory.join(ADDITIONS_FILE),
                &AdditionsFile {
                    version: FormatVersion,
                    operations,
                },
                FileMode::Public,
            )?;
        }
        let members = MembersFile {
            version: FormatVersion,
            members: network.member_keys,
        };
        create_json(&directory.join(MEMBERS_FILE), &members, FileMode::Secret)?;
        if self.has_tls {
            let hosts: Vec<_> = self
                .validators
                .iter()
                .map(|(placement, _)| placement.host.as_str())
                .collect();
            tls::create_certificates(directory, self.seed, &hosts)?;
        }
        Ok((network.genesis.with_directory(&self.directory_entries)?).save(genesis_file)?)
    }
}

/// `addresses.json`: how to reach each validator's API.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Addresses {
    pub version: FormatVersion<1>,
    /// One entry for each validator, in index order.
    pub validators: Vec<ApiAddress>,
    /// The source address by which the link proxy recognizes each region's banks.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub bank_source_ips: BTreeMap<String, IpAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ApiAddress {
    pub api_url: String,
    /// The same API behind the link proxy. Banks use it, observers do not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bank_url: Option<String>,
}

impl Addresses {
    pub fn replace_file(&self, directory: &Path) -> Result<()> {
        let path = directory.join(ADDRESSES_FILE);
        remove_file_if_present(&path)?;
        Ok(create_json(&path, self, FileMode::Public)?)
    }
}

/// What load generators, observers and auditors need to use a network.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The network's genesis.
    pub genesis: Genesis,
    /// The keys of the members, which are the banks.
    pub members: Vec<MemberKey>,
    directory: PathBuf,
    pub(crate) addresses: Addresses,
    /// Present if the API URLs use `https`.
    pub(crate) tls: Option<TlsConfig>,
}

impl Deployment {
    /// Reads the directory of a devnet or of [`create_deployment`].
    pub fn load_directory(directory: &Path) -> Result<Self> {
        let genesis = Genesis::load(directory.join(GENESIS_FILE))
            .context("not a directory of `delmora devnet` or `delmora testbed deploy`")?;
        let members: MembersFile = load_json(&directory.join(MEMBERS_FILE))?;
        let addresses: Addresses = load_json(&directory.join(ADDRESSES_FILE))?;
        ensure!(
            addresses.validators.len() >= genesis.get_validator_count(),
            "{ADDRESSES_FILE} lists {} validators, but genesis has {}",
            addresses.validators.len(),
            genesis.get_validator_count()
        );
        let has_tls = addresses
            .validators
            .iter()
            .any(|address| address.api_url.starts_with("https:"));
        let tls = has_tls.then(|| tls::get_client_files(directory));
        Ok(Self {
            genesis,
            members: members.members,
            directory: directory.to_owned(),
            addresses,
            tls,
        })
    }

    /// Returns the summary that opens a record file.
    pub fn summarize_network(&self) -> NetworkSummary {
        NetworkSummary::from(&self.genesis)
    }

    pub(crate) fn get_api_url(&self, validator: usize) -> Result<&str> {
        let address = self.addresses.validators.get(validator).with_context(|| {
            format!(
                "validator is {validator}, but the network has {} validators",
                self.genesis.get_validator_count()
            )
        })?;
        Ok(&address.api_url)
    }

    /// Returns the operations that add the validators outside the genesis, in index order.
    pub(crate) fn load_additions(&self) -> Result<Vec<Operation>> {
        Ok(load_json::<AdditionsFile>(&self.directory.join(ADDITIONS_FILE))?.operations)
    }

    pub(crate) fn load_validator_key(&self, validator: usize) -> Result<SecretKey> {
        Ok(SecretKey::load(
            &get_validator_directory(&self.directory, validator).join(KEY_FILE),
        )?)
    }

    /// Returns `None` for a network without TLS, or one whose certificates come from elsewhere.
    pub(crate) fn load_authority(&self) -> Result<Option<tls::Authority>> {
        tls::Authority::load_keys(&self.directory)
    }

    pub(crate) fn get_bank_key(&self, bank: u32) -> Result<&SecretKey> {
        let member = self
            .members
            .iter()
            .find(|member| member.id == MemberId(bank));
        Ok(&member
            .with_context(|| format!("{MEMBERS_FILE} has no key for member {bank}"))?
            .secret_key)
    }

    /// Returns the client settings of a bank in `region` that knows `validators`, its home first.
    pub(crate) fn build_client_config(
        &self,
        validators: impl IntoIterator<Item = usize>,
        region: &str,
    ) -> ClientConfig {
        let build_endpoint = |index: usize| {
            let ApiAddress { api_url, bank_url } = &self.addresses.validators[index];
            Endpoint {
                validator: ValidatorIndex(index as u16),
                url: bank_url.as_ref().unwrap_or(api_url).clone(),
            }
        };
        let mut config = ClientConfig::new(validators.into_iter().map(build_endpoint).collect());
        config.source_ip = self.addresses.bank_source_ips.get(region).copied();
        config.tls = self.tls.clone();
        config
    }
}
