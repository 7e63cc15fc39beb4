//! A validator's public data.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CoinPublicKey, PublicKey, ValidatorIndex, codec};

/// A validator's public data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// Its permanent number. That of a removed validator is never used again.
    pub index: ValidatorIndex,
    /// Key for votes and peer authentication.
    pub public_key: PublicKey,
    /// From protocol version 4 on, the key that approves changes in place of `public_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance_key: Option<PublicKey>,
    /// Name of the region, for leader rotation and routing.
    pub region: String,
    /// `host:port` of the peer listener.
    pub address: String,
    /// Key that verifies this validator's coin shares.
    pub coin_public_share: CoinPublicKey,
}

impl ValidatorInfo {
    /// Returns the only key whose approvals count for this validator (G1).
    pub fn get_approval_key(&self) -> &PublicKey {
        self.governance_key.as_ref().unwrap_or(&self.public_key)
    }
}

/// No region has this length, so it keeps the encoding of protocol version 3 unambiguous.
const GOVERNANCE_KEY_TAG: u8 = 0;

impl BorshSerialize for ValidatorInfo {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.index, self.public_key), writer)?;
        if let Some(key) = self.governance_key {
            BorshSerialize::serialize(&(GOVERNANCE_KEY_TAG, key), writer)?;
        }
        codec::write_text8(&self.region, writer)?;
        codec::write_text8(&self.address, writer)?;
        BorshSerialize::serialize(&self.coin_public_share, writer)
    }
}

impl BorshDeserialize for ValidatorInfo {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (index, public_key, tag): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let (governance_key, region_length) = match tag {
            GOVERNANCE_KEY_TAG => (
                Some(PublicKey::deserialize_reader(reader)?),
                u8::deserialize_reader(reader)?,
            ),
            region_length => (None, region_length),
        };
        Ok(Self {
            index,
            public_key,
            governance_key,
            region: codec::read_text8(&mut [region_length].chain(&mut *reader))?,
            address: codec::read_text8(reader)?,
            coin_public_share: CoinPublicKey::deserialize_reader(reader)?,
        })
    }
}
