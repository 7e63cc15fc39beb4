//! Integer identifiers and fixed-size byte strings.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::{Hasher, Sha256};
use serde::{Deserialize, Serialize};

macro_rules! define_integer {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, utoipa::ToSchema)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl BorshSerialize for $name {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                writer.write_all(&self.0.to_be_bytes())
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                Ok(Self(<$integer>::from_be_bytes(BorshDeserialize::deserialize_reader(reader)?)))
            }
        }
    };
}

macro_rules! define_byte_array {
    ($(#[$documentation:meta])* $name:ident($size:literal)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $size]);

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                $crate::schema::build_hex_schema($size)
            }
        }

        impl utoipa::ToSchema for $name {}

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use define_byte_array;

define_integer! {
    /// A position in the chain. Slots count from 1; 0 is the genesis.
    Slot(u64)
}
define_integer! {
    /// An attempt to decide one slot. View 0 is the fast path.
    View(u32)
}
define_integer! {
    /// A validator's index in the genesis.
    ValidatorIndex(u16)
}
define_integer! {
    /// A member bank's identifier in the genesis.
    MemberId(u32)
}
define_byte_array! {
    /// A SHA-256 hash.
    Hash(32)
}
define_byte_array! {
    /// An Ed25519 signature.
    Signature(64)
}
define_byte_array! {
    /// An Ed25519 public key.
    PublicKey(32)
}

impl Slot {
    /// Returns the following slot, saturating at `u64::MAX`.
    pub fn next(self) -> Self {
        self + 1
    }

    /// Returns the slot `slot_count` earlier, saturating at 0.
    pub fn saturating_sub(self, slot_count: u64) -> Self {
        Self(self.0.saturating_sub(slot_count))
    }
}

/// Saturates, so that an untrusted slot number cannot wrap around or panic.
impl std::ops::Add<u64> for Slot {
    type Output = Self;

    fn add(self, slot_count: u64) -> Self {
        Self(self.0.saturating_add(slot_count))
    }
}

impl View {
    /// The view number of commit votes that follow a coin-view decision (C6).
    pub const DECISION: Self = Self(u32::MAX);

    /// Returns the following view, saturating at [`View::DECISION`].
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl ValidatorIndex {
    /// Returns the index as a slice index.
    pub fn to_usize(self) -> usize {
        self.0.into()
    }
}

impl Hash {
    /// Returns SHA-256 of the concatenation of `parts`.
    #[inline]
    pub fn compute(parts: &[&[u8]]) -> Self {
        Self(Sha256::hash(parts).0)
    }

    /// Returns SHA-256 of [`build_signed_message`]`(domain, parts)`.
    pub fn compute_in_domain(domain: &str, parts: &[&[u8]]) -> Self {
        Self::compute(&[&build_signed_message(domain, parts)])
    }
}

/// Returns `len(domain) | domain | parts`, the layout of every signed message.
///
/// # Panics
/// If `domain` is longer than 255 bytes.
pub fn build_signed_message(domain: &str, parts: &[&[u8]]) -> Vec<u8> {
    let payload_size: usize = parts.iter().map(|part| part.len()).sum();
    let mut message = Vec::with_capacity(1 + domain.len() + payload_size);
    message.push(u8::try_from(domain.len()).expect("domain is at most 255 bytes"));
    message.extend_from_slice(domain.as_bytes());
    for part in parts {
        message.extend_from_slice(part);
    }
    message
}
