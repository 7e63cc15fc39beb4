//! A member's public data.

use std::collections::HashMap;
use std::io;
use std::io::{Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::directory::DirectoryEntry;
use crate::error::check_range;
use crate::{Error, MemberId, PublicKey, Result};

/// A member bank's public data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberInfo {
    /// Identifier used in transfers.
    pub id: MemberId,
    /// Key that verifies the member's transfers.
    pub public_key: PublicKey,
    /// From protocol version 4 on, the key before a planned change. It is valid too, until it is retired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_key: Option<PublicKey>,
    /// A suspended member can receive transfers, but not send them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspended: bool,
    /// From protocol version 4 on, what other members' gateways need to pay it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DirectoryEntry>)]
    pub directory: Option<Arc<DirectoryEntry>>,
}

impl MemberInfo {
    /// Returns an active member without a directory entry.
    pub fn new(id: MemberId, public_key: PublicKey) -> Self {
        Self {
            id,
            public_key,
            previous_key: None,
            is_suspended: false,
            directory: None,
        }
    }

    /// Iterates over `public_key` and any `previous_key`.
    pub fn iter_keys(&self) -> impl Iterator<Item = PublicKey> + use<> {
        std::iter::once(self.public_key).chain(self.previous_key)
    }

    /// Returns whether `key` signs for this member.
    pub fn has_key(&self, key: PublicKey) -> bool {
        self.iter_keys().any(|own_key| own_key == key)
    }
}

/// One byte holds `is_suspended` and which optional fields follow, which keeps the encoding of protocol version 3.
impl BorshSerialize for MemberInfo {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.is_suspended)
            | u8::from(self.directory.is_some()) << 1
            | u8::from(self.previous_key.is_some()) << 2;
        BorshSerialize::serialize(&(self.id, self.public_key, flags), writer)?;
        (self.previous_key.iter()).try_for_each(|key| BorshSerialize::serialize(key, writer))?;
        (self.directory.iter()).try_for_each(|entry| BorshSerialize::serialize(entry, writer))
    }
}

impl BorshDeserialize for MemberInfo {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (id, public_key, flags): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        check_range("member flags", flags.into(), 0..=7)?;
        let previous_key = (flags & 4 != 0)
            .then(|| PublicKey::deserialize_reader(reader))
            .transpose()?;
        let directory = (flags & 2 != 0).then(|| Arc::deserialize_reader(reader));
        Ok(Self {
            id,
            public_key,
            previous_key,
            is_suspended: flags & 1 != 0,
            directory: directory.transpose()?,
        })
    }
}

/// Requires that each agent id is listed once.
pub(crate) fn check_distinct_agent_ids(members: &[MemberInfo]) -> Result<()> {
    let mut owners = HashMap::new();
    for member in members {
        for agent_id in member.directory.iter().flat_map(|entry| &entry.agent_ids) {
            if let Some(first) = owners.insert(agent_id, member.id) {
                let reason = format!(
                    "{agent_id} is listed for member {first} and again for member {}",
                    member.id
                );
                return Err(Error::reject_field("agent_ids", reason));
            }
        }
    }
    Ok(())
}
