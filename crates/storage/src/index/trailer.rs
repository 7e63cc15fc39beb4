//! Version 3 of the manifest and of the summary: the encoding of version 2, followed by a trailer.
//!
//! Release 0.2.0 reads the trailer as padding and writes none. So a rollback opens these files, and
//! the next upgrade detects that it has written them.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::checksum::{
    decode_checked, decode_seeded, encode_checked, encode_seeded, measure_checked,
};

const FORMAT_VERSION: u8 = 3;

pub(super) fn encode_with_trailer(
    body: &impl BorshSerialize,
    trailer: &impl BorshSerialize,
) -> Vec<u8> {
    let mut bytes = encode_checked(body);
    bytes.extend(encode_seeded(&(FORMAT_VERSION, trailer), xxh3_64(&bytes)));
    bytes
}

/// Inverse of [`encode_with_trailer`]. The trailer is `None` in version 2, or if it is damaged.
pub(super) fn decode_with_trailer<B: BorshDeserialize, T: BorshDeserialize>(
    bytes: &[u8],
) -> Option<(B, Option<T>)> {
    let (body_bytes, trailer_bytes) = bytes.split_at_checked(measure_checked(bytes)?)?;
    let trailer = decode_seeded::<(u8, T)>(trailer_bytes, xxh3_64(body_bytes))
        .and_then(|(version, trailer)| (version == FORMAT_VERSION).then_some(trailer));
    Some((decode_checked(body_bytes)?, trailer))
}
