//! The genesis: a network's first configuration, and its file.

use std::ops::Deref;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::ensure;
use crate::file::{FileMode, create_json, load_json};
use crate::{
    CoinPublicKey, Configuration, Error, Hash, MemberInfo, Parameters, Result, ValidatorInfo,
};

#[derive(Serialize, Deserialize, utoipa::ToSchema)]
struct Document {
    /// The protocol version of slot 1: 2 with `deduplication_window_ms`, and 1 without.
    version: u32,
    network_id: Hash,
    parameters: Parameters,
    coin_public_key: CoinPublicKey,
    validators: Vec<ValidatorInfo>,
    members: Vec<MemberInfo>,
}

/// Configuration 0, whose hash is `network_id`. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Document", into = "Document")]
pub struct Genesis(Configuration);

impl Genesis {
    /// Validates the contents and computes `network_id`. `validators` must be in index order from
    /// 0, and `members` in ascending order of `id`.
    pub fn new(
        parameters: Parameters,
        coin_public_key: CoinPublicKey,
        validators: Vec<ValidatorInfo>,
        members: Vec<MemberInfo>,
    ) -> Result<Self> {
        Configuration::new_initial(parameters, coin_public_key, validators, members).map(Self)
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
        let genesis = Self::new(
            document.parameters,
            document.coin_public_key,
            document.validators,
            document.members,
        )?;
        let (version, expected_version) = (document.version, genesis.get_protocol_version());
        ensure!(
            version == expected_version,
            "version",
            "expected {expected_version}, found {version}"
        );
        let (stated_id, computed_id) = (document.network_id, genesis.get_network_id());
        ensure!(
            stated_id == computed_id,
            "network_id",
            "the genesis states {stated_id}, but its contents hash to {computed_id}"
        );
        Ok(genesis)
    }
}

crate::schema::delegate_schema!("Genesis", Genesis, Document);
