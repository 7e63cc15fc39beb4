//! The directory: the identifiers by which payment messages name a member, and its encryption keys.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::error::{check_range, ensure};
use crate::file::{FileMode, FormatVersion, check_secret_mode, create_json, load_json};
use crate::primitives::define_byte_array;

/// The default name of a [`DecryptionKey`]'s file.
pub const DECRYPTION_KEY_FILE: &str = "decryption-key.json";

define_byte_array! {
    /// An X25519 public key.
    EncryptionKey(32)
}

/// An X25519 secret key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DecryptionKey {
    version: FormatVersion<1>,
    #[serde(with = "hex")]
    decryption_key: [u8; 32],
}

impl DecryptionKey {
    /// Generates a key from a CSPRNG seeded by the operating system.
    pub fn generate() -> Self {
        Self {
            version: FormatVersion,
            decryption_key: rand::random(),
        }
    }

    /// Reads a key file. Fails if every user may read it.
    pub fn load(path: &Path) -> Result<Self> {
        let key = load_json(path)?;
        check_secret_mode(path).map(|()| key)
    }

    /// Creates a key file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<()> {
        create_json(path, self, FileMode::Secret)
    }

    /// Returns the public key.
    pub fn compute_encryption_key(&self) -> EncryptionKey {
        EncryptionKey(MontgomeryPoint::mul_base_clamped(self.decryption_key).0)
    }

    /// Returns the X25519 secret that this key shares with the owner of `peer`.
    pub fn compute_shared_secret(&self, peer: &EncryptionKey) -> [u8; 32] {
        MontgomeryPoint(peer.0).mul_clamped(self.decryption_key).0
    }
}

/// An encryption key, and the messages that use it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct ScheduledKey {
    /// The key.
    pub encryption_key: EncryptionKey,
    /// Messages that are created from this time on use it, until that of the next key. The first key has 0.
    pub first_time_ms: u64,
}

/// One member's part of the directory.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct DirectoryEntry {
    /// BICs of 11 characters, and clearing ids in the form `SYSTEM:MEMBER`. No other member has them.
    pub agent_ids: Vec<String>,
    /// Every key that the member has had, oldest first. A transfer names one by its index.
    pub keys: Vec<ScheduledKey>,
}

impl DirectoryEntry {
    const MAX_AGENT_ID_COUNT: u64 = 64;
    const MAX_KEY_COUNT: u64 = 256;

    /// Replaces the agent ids, and appends `encryption_key` from `first_time_ms` on unless it is the latest.
    pub fn update_contents(
        &mut self,
        agent_ids: Vec<String>,
        encryption_key: EncryptionKey,
        first_time_ms: u64,
    ) {
        self.agent_ids = agent_ids;
        let first_time_ms = match self.keys.last() {
            None => 0,
            Some(last) if last.encryption_key == encryption_key => return,
            Some(last) => first_time_ms.max(last.first_time_ms),
        };
        self.keys.push(ScheduledKey {
            encryption_key,
            first_time_ms,
        });
    }

    /// Returns the index of the key of a message that was created at `time_ms`.
    pub fn select_key_index(&self, time_ms: u64) -> usize {
        let count = (self.keys).partition_point(|key| key.first_time_ms <= time_ms);
        count.saturating_sub(1)
    }

    pub(crate) fn validate_contents(&self) -> Result<()> {
        let (id_count, key_count) = (self.agent_ids.len() as u64, self.keys.len() as u64);
        check_range("agent id count", id_count, 0..=Self::MAX_AGENT_ID_COUNT)?;
        check_range("encryption key count", key_count, 1..=Self::MAX_KEY_COUNT)?;
        (self.agent_ids.iter()).try_for_each(|text| check_agent_id(text))?;
        for ScheduledKey { encryption_key, .. } in &self.keys {
            // A clamped scalar is a multiple of the cofactor.
            ensure!(
                MontgomeryPoint(encryption_key.0).mul_clamped([1; 32]).0 != [0; 32],
                "encryption_key",
                "{encryption_key} has small order, so everybody knows its shared secrets"
            );
        }
        Ok(())
    }
}

/// Returns the directory's form of a BIC or clearing id: a BIC of 8 characters gets the branch `XXX`.
pub fn normalize_agent_id(text: &str) -> String {
    match text.len() == 8 && !text.contains(':') {
        true => format!("{text}XXX"),
        false => text.to_owned(),
    }
}

fn check_agent_id(text: &str) -> Result<()> {
    let is_valid = match text.split_once(':') {
        Some((system, member)) => {
            system.len() <= 35
                && (1..=35).contains(&member.len())
                && text.bytes().all(|byte| byte.is_ascii_graphic())
        }
        None => {
            text.len() == 11
                && text.bytes().enumerate().all(|(index, byte)| {
                    byte.is_ascii_uppercase() || byte.is_ascii_digit() && !(4..6).contains(&index)
                })
        }
    };
    ensure!(
        is_valid,
        "agent_ids",
        "expected a BIC such as BANKDEFFXXX or a clearing id such as USABA:123456789, found {text:?}"
    );
    Ok(())
}
