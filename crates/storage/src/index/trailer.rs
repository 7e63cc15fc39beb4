//! Versions 3 to 5 of the manifest and of the summary: each adds a trailer to the previous version.
//!
//! An earlier release reads a later trailer as padding and does not write it. So a rollback opens
//! these files, and the next upgrade detects that it has written them.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::checksum::{
    decode_checked, decode_seeded, encode_checked, encode_seeded, measure_checked,
};

/// A decoded manifest or summary. A damaged trailer counts as missing, with those after it.
pub(super) struct Versioned<B, T> {
    pub body: B,
    /// `None` in version 2.
    pub trailer: Option<T>,
    pub version: u8,
}

pub(super) fn encode_with_trailer(
    body: &impl BorshSerialize,
    trailer: &impl BorshSerialize,
) -> Vec<u8> {
    let mut bytes = encode_checked(body);
    bytes.extend(encode_seeded(&(3_u8, trailer), xxh3_64(&bytes)));
    bytes.extend(encode_seeded(&4_u8, xxh3_64(&bytes)));
    bytes
}

/// Extends the result of [`encode_with_trailer`].
pub(super) fn append_version_5_trailer(bytes: &mut Vec<u8>, trailer: &impl BorshSerialize) {
    bytes.extend(encode_seeded(&(5_u8, trailer), xxh3_64(bytes)));
}

/// Inverse of [`append_version_5_trailer`].
pub(super) fn decode_version_5_trailer<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let skip_value =
        |offset: usize, _version| Some(offset + measure_checked(bytes.get(offset..)?)?);
    Some(decode_trailer(bytes, (2..5).try_fold(0, skip_value)?, 5)?.0)
}

/// Decodes the trailer of `version` at `offset`. Also returns its end offset.
fn decode_trailer<T: BorshDeserialize>(
    bytes: &[u8],
    offset: usize,
    version: u8,
) -> Option<(T, usize)> {
    let (prefix, bytes) = bytes.split_at_checked(offset)?;
    let (stated_version, trailer) = decode_seeded::<(u8, T)>(bytes, xxh3_64(prefix))?;
    (stated_version == version).then_some((trailer, offset + measure_checked(bytes)?))
}

/// Inverse of [`encode_with_trailer`].
pub(super) fn decode_with_trailer<B: BorshDeserialize, T: BorshDeserialize>(
    bytes: &[u8],
) -> Option<Versioned<B, T>> {
    let (trailer, end_offset) = decode_trailer(bytes, measure_checked(bytes)?, 3).unzip();
    Some(Versioned {
        body: decode_checked(bytes)?,
        trailer,
        version: match end_offset.map(|offset| decode_trailer::<()>(bytes, offset, 4)) {
            None => 2,
            Some(None) => 3,
            Some(Some(_)) => 4,
        },
    })
}
