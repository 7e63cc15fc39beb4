//! Key files of validators and members.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::file::{FileMode, FormatVersion, create_json, load_json};
use crate::{
    CoinSecretShare, CoinShare, Error, Genesis, MemberId, PublicKey, Result, SecretKey, Signature,
    ValidatorIndex,
};

/// A validator's signing operations. The simulator substitutes a keyed hash.
pub trait Signer: Send + Sync {
    /// Returns the Ed25519 signature on `message`.
    fn sign(&self, message: &[u8]) -> Signature;
    /// Returns this validator's share of the genesis coin for `message`. It must have one.
    fn sign_coin_share(&self, message: &[u8]) -> CoinShare;

    /// Like [`Self::sign_coin_share`], for a key that was generated over the chain (G4).
    fn sign_with_share(&self, share: &CoinSecretShare, message: &[u8]) -> CoinShare {
        share.sign(message)
    }
}

/// A validator's Ed25519 key and coin share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorKeys {
    version: FormatVersion<1>,
    secret_key: SecretKey,
    /// The file of `delmora keygen validator`, which a joining validator uses, has none.
    coin_secret_share: Option<CoinSecretShare>,
    /// Only this field distinguishes a member key file.
    #[serde(default, skip_serializing, deserialize_with = "reject_member_id")]
    id: (),
}

fn reject_member_id<'de, D: serde::Deserializer<'de>>(_: D) -> std::result::Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "expected a validator key, found a member key with an `id`",
    ))
}

impl ValidatorKeys {
    /// Pairs the two secrets.
    pub fn new(secret_key: SecretKey, coin_secret_share: CoinSecretShare) -> Self {
        Self {
            version: FormatVersion,
            secret_key,
            coin_secret_share: Some(coin_secret_share),
            id: (),
        }
    }

    /// Reads a key file. Fails if every user may read it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let keys = load_json(path.as_ref())?;
        crate::file::check_secret_mode(path.as_ref())?;
        Ok(keys)
    }

    /// Creates a key file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        create_json(path.as_ref(), self, FileMode::Secret)
    }

    /// The Ed25519 key.
    pub fn get_secret_key(&self) -> &SecretKey {
        &self.secret_key
    }

    /// Returns the Ed25519 public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.secret_key.get_public_key()
    }

    /// Returns the index of the validator in `genesis` that matches both secrets.
    pub fn find_index(&self, genesis: &Genesis) -> Result<ValidatorIndex> {
        let public_key = self.get_public_key();
        let mut validators = genesis.get_validators().iter();
        let reason = match validators.find(|validator| validator.public_key == public_key) {
            Some(info)
                if Some(info.coin_public_share)
                    == self
                        .coin_secret_share
                        .as_ref()
                        .map(CoinSecretShare::get_public_share) =>
            {
                return Ok(info.index);
            }
            Some(info) => format!("coin_secret_share is not that of validator {}", info.index),
            None => format!("public key {public_key} is not a validator in the genesis"),
        };
        Err(Error::reject_field("validator key", reason))
    }
}

impl SecretKey {
    /// Reads only the `secret_key` of a key file of any kind. Fails if every user may read it.
    pub fn load(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct KeyFile {
            secret_key: SecretKey,
        }
        let file: KeyFile = load_json(path)?;
        crate::file::check_secret_mode(path)?;
        Ok(file.secret_key)
    }
}

/// The keys of a joining validator.
impl From<SecretKey> for ValidatorKeys {
    fn from(secret_key: SecretKey) -> Self {
        Self {
            version: FormatVersion,
            secret_key,
            coin_secret_share: None,
            id: (),
        }
    }
}

impl Signer for ValidatorKeys {
    fn sign(&self, message: &[u8]) -> Signature {
        self.secret_key.sign(message)
    }

    fn sign_coin_share(&self, message: &[u8]) -> CoinShare {
        self.coin_secret_share
            .as_ref()
            .expect("find_index has checked the share")
            .sign(message)
    }
}

/// A member bank's identifier and signing key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberKey<K = SecretKey> {
    /// The member's identifier in the genesis.
    pub id: MemberId,
    /// The key that signs the member's transfers.
    pub secret_key: K,
}

#[derive(Serialize, Deserialize)]
struct MemberKeyFile {
    version: FormatVersion<1>,
    #[serde(flatten)]
    key: MemberKey,
}

impl MemberKey {
    /// Reads a key file: `{"version": 1, "id", "secret_key"}`. Fails if every user may read it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let file: MemberKeyFile = load_json(path.as_ref())?;
        crate::file::check_secret_mode(path.as_ref())?;
        Ok(file.key)
    }

    /// Creates a key file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        let file = MemberKeyFile {
            version: FormatVersion,
            key: self.clone(),
        };
        create_json(path.as_ref(), &file, FileMode::Secret)
    }
}
