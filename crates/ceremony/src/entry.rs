//! Signed entries of validators and members, and the operator's secret key file.

use std::path::Path;

use borsh::BorshSerialize;
use delmora_types::file::{FormatVersion, check_secret_mode, load_json};
use delmora_types::{MemberId, PublicKey, SecretKey, validate_participants};
use serde::{Deserialize, Serialize};

use crate::encryption::{DecryptionKey, EncryptionKey};
use crate::signed::{Signable, Signed};
use crate::{Error, Result};

/// An operator's secrets during the ceremony, with the location that its entry declares.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CeremonyKey {
    version: FormatVersion<1>,
    pub(crate) secret_key: SecretKey,
    pub(crate) decryption_key: DecryptionKey,
    region: String,
    address: String,
}

impl CeremonyKey {
    pub(crate) fn generate(region: &str, address: &str) -> Self {
        Self {
            version: FormatVersion,
            secret_key: SecretKey::generate(),
            decryption_key: DecryptionKey::generate(),
            region: region.to_owned(),
            address: address.to_owned(),
        }
    }

    /// Reads a file created by [`crate::register_validator`], unless every user may read it.
    pub fn load(path: &Path) -> Result<Self> {
        let key = load_json(path)?;
        check_secret_mode(path)?;
        Ok(key)
    }

    pub(crate) fn build_entry(&self) -> Result<ValidatorEntry> {
        Ok(ValidatorEntry {
            region: self.region.clone(),
            address: self.address.clone(),
            public_key: self.secret_key.get_public_key(),
            encryption_key: self.decryption_key.compute_encryption_key()?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ValidatorEntry {
    pub(crate) region: String,
    pub(crate) address: String,
    pub(crate) public_key: PublicKey,
    pub(crate) encryption_key: EncryptionKey,
}

impl Signable for ValidatorEntry {
    const DOMAIN: &str = "delmora/v1/ceremony/validator";
}

impl ValidatorEntry {
    pub(crate) fn get_identity(&self) -> (PublicKey, &str, &str) {
        (self.public_key, &self.region, &self.address)
    }
}

pub(crate) fn check_location(region: &str, address: &str) -> Result<()> {
    check_printable("region", region)?;
    check_address(address)
}

/// The text is printed to other operators' terminals.
fn check_printable(field: &'static str, text: &str) -> Result<()> {
    if !text.bytes().all(|byte| byte.is_ascii_graphic()) {
        let reason = format!("expected printable ASCII without spaces, found {text:?}");
        return Err(Error::reject_field(field, reason));
    }
    Ok(())
}

/// Requires that `address` is a printable `host:port`.
pub fn check_address(address: &str) -> Result<()> {
    check_printable("address", address)?;
    let is_host_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<std::num::NonZeroU16>().is_ok()
    });
    if !is_host_and_port {
        let reason = format!("expected host:port, found {address:?}");
        return Err(Error::reject_field("address", reason));
    }
    Ok(())
}

impl Signed<ValidatorEntry> {
    pub(crate) fn validate_entry(&self) -> Result<()> {
        let ValidatorEntry {
            region,
            address,
            public_key,
            encryption_key,
        } = &self.content;
        self.verify(public_key)?;
        validate_participants(&[self.content.get_identity()], &[])?;
        check_location(region, address)?;
        encryption_key.decode_point().map(drop)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MemberEntry {
    pub(crate) id: MemberId,
    pub(crate) public_key: PublicKey,
}

impl Signable for MemberEntry {
    const DOMAIN: &str = "delmora/v1/ceremony/member";
}

impl Signed<MemberEntry> {
    pub(crate) fn validate_entry(&self) -> Result<()> {
        self.verify(&self.content.public_key)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GovernanceKeys {
    pub(crate) validator_key: PublicKey,
    pub(crate) governance_key: PublicKey,
}

impl Signable for GovernanceKeys {
    const DOMAIN: &str = "delmora/v4/ceremony/governance-key";
}

impl Signable for Signed<GovernanceKeys> {
    const DOMAIN: &str = "delmora/v4/ceremony/governance-consent";
}

/// Signed by the governance key and then by the voting key, so that a proposer cannot substitute its own key.
pub(crate) type GovernanceEntry = Signed<Signed<GovernanceKeys>>;

impl GovernanceEntry {
    pub(crate) fn get_keys(&self) -> &GovernanceKeys {
        &self.content.content
    }

    pub(crate) fn validate_entry(&self) -> Result<()> {
        self.verify(&self.get_keys().validator_key)?;
        self.content.verify(&self.get_keys().governance_key)
    }
}
