//! The genesis: a network's first configuration, and its file.

use std::ops::Deref;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::directory::DirectoryEntry;
use crate::error::ensure;
use crate::file::{FileMode, create_json, load_json};
use crate::{
    CoinPublicKey, Configuration, Error, Hash, MemberInfo, Parameters, Result, ValidatorInfo,
};

#[derive(Serialize, Deserialize, utoipa::ToSchema)]
struct Document {
    /// The protocol version of slot 1. Version 1 has no `deduplication_window_ms`.
    version: u32,
    network_id: Hash,
    parameters: Parameters,
    coin_public_key: CoinPublicKey,
    validators: Vec<ValidatorInfo>,
    members: Vec<MemberInfo>,
}

impl Document {
    /// Ignores `network_id`.
    fn build_genesis(self) -> Result<Genesis> {
        Configuration::new_initial(
            self.version,
            self.parameters,
            self.coin_public_key,
            self.validators,
            self.members,
        )
        .map(Genesis)
    }
}

/// Configuration 0, whose hash is `network_id`. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Document", into = "Document")]
pub struct Genesis(Configuration);

impl Genesis {
    /// Validates the contents and computes `network_id`. `validators` must be in index order from
    /// 0, and `members` in ascending order of `id`. The protocol version is the highest, or 1
    /// without `deduplication_window_ms`.
    pub fn new(
        parameters: Parameters,
        coin_public_key: CoinPublicKey,
        validators: Vec<ValidatorInfo>,
        members: Vec<MemberInfo>,
    ) -> Result<Self> {
        let version =
            (parameters.deduplication_window_ms).map_or(1, |_| Configuration::MAX_PROTOCOL_VERSION);
        Configuration::new_initial(version, parameters, coin_public_key, validators, members)
            .map(Self)
    }

    /// Returns the genesis of another network, which has these contents and starts with `version`.
    pub fn with_protocol_version(&self, version: u32) -> Result<Self> {
        Document {
            version,
            ..self.clone().into()
        }
        .build_genesis()
    }

    /// Returns the genesis of another network, whose first members have the directory `entries`.
    pub fn with_directory(&self, entries: &[DirectoryEntry]) -> Result<Self> {
        let mut document = Document::from(self.clone());
        for (member, entry) in document.members.iter_mut().zip(entries) {
            member.directory = Some(entry.clone().into());
        }
        document.build_genesis()
    }

    /// Reads and validates a genesis file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        load_json(path.as_ref())
    }

    /// Creates a genesis file. Fails if `path` exists.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        create_json(path.as_ref(), self, FileMode::Public)
    }
}

impl Deref for Genesis {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.0
    }
}

impl From<Genesis> for Document {
    fn from(genesis: Genesis) -> Self {
        Self {
            version: genesis.get_protocol_version(),
            network_id: genesis.get_network_id(),
            parameters: genesis.get_parameters().clone(),
            coin_public_key: genesis.get_coin_public_key(),
            validators: genesis.get_validators().to_vec(),
            members: genesis.get_members().to_vec(),
        }
    }
}

impl TryFrom<Document> for Genesis {
    type Error = Error;

    fn try_from(document: Document) -> Result<Self> {
        let stated_id = document.network_id;
        let genesis = document.build_genesis()?;
        let computed_id = genesis.get_network_id();
        ensure!(
            stated_id == computed_id,
            "network_id",
            "the genesis states {stated_id}, but its contents hash to {computed_id}"
        );
        Ok(genesis)
    }
}

crate::schema::delegate_schema!("Genesis", Genesis, Document);
