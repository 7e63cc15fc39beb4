//! The member keys that changes of protocol version 4 have revoked. Such a key may be stolen, so no
//! member gets it again (G1).

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::ensure;
use crate::{MemberInfo, PublicKey, Result};

/// Differs from both tags of the `Option` with which the rest of the governance state starts.
const PREFIX_TAG: u8 = 2;

/// The latest revoked keys, oldest first. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RevokedKeys(Arc<Vec<PublicKey>>);

impl RevokedKeys {
    /// Bounds the state that sync transfers. Admission also refuses older keys, from the proofs.
    pub const MAX_COUNT: usize = 4_096;

    /// Returns the list after a change from `previous` to `next`, which are in ascending order of
    /// `id`. Fails if that change gives a member a revoked key, also one that it revokes itself.
    pub fn append_change(&self, previous: &[MemberInfo], next: &[MemberInfo]) -> Result<Self> {
        let (mut keys, mut changed) = (Vec::clone(&self.0), Vec::new());
        for member in next {
            let index = previous.binary_search_by_key(&member.id, |member| member.id);
            let known = index.ok().map(|index| &previous[index]);
            let known_keys = known.into_iter().flat_map(MemberInfo::iter_keys);
            keys.extend(known_keys.filter(|key| !member.has_key(*key)));
            let is_new = |key: &PublicKey| known.is_none_or(|known| !known.has_key(*key));
            changed.extend(
                member
                    .iter_keys()
                    .filter(is_new)
                    .map(|key| (member.id, key)),
            );
        }
        let revoked = HashSet::<_>::from_iter(&keys);
        for (id, public_key) in changed {
            ensure!(
                !revoked.contains(&public_key),
                "operations",
                "member {id} needs a new key, since a member has or had {public_key}; run `delmora keygen member` with a new --key-file"
            );
        }
        keys.drain(..keys.len().saturating_sub(Self::MAX_COUNT));
        Ok(Self(Arc::new(keys)))
    }

    /// An empty list takes no bytes, which yields the encoding of protocol version 3.
    pub fn write_prefix<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0.is_empty() {
            true => Ok(()),
            false => (PREFIX_TAG, &self.0).serialize(writer),
        }
    }

    /// Reads what [`Self::write_prefix`] wrote. The returned reader continues with the rest.
    pub fn read_prefix<R: Read>(reader: &mut R) -> io::Result<(Self, impl Read)> {
        let (mut keys, mut tag) = (Self::default(), u8::deserialize_reader(reader)?);
        if tag == PREFIX_TAG {
            keys = Self(Arc::deserialize_reader(reader)?);
            ensure!(!keys.0.is_empty(), "revoked keys", "expected at least one");
            tag = u8::deserialize_reader(reader)?;
        }
        Ok((keys, io::Cursor::new([tag]).chain(reader)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, MemberId};

    fn build_members(number: usize) -> [MemberInfo; 1] {
        [MemberInfo::new(
            MemberId(0),
            PublicKey(Hash::compute(&[&number.to_be_bytes()]).0),
        )]
    }

    #[test]
    fn the_list_keeps_the_latest_keys() {
        let list_keys = |start| (start..).map(|number| build_members(number)[0].public_key);
        let count = RevokedKeys::MAX_COUNT;
        let full = RevokedKeys(Arc::new(list_keys(0).take(count).collect()));
        let next = full.append_change(&build_members(count), &build_members(count + 1));
        assert_eq!(*next.unwrap().0, Vec::from_iter(list_keys(1).take(count)));
    }
}
