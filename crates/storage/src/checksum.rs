//! Borsh values with a checksum, for small stored structures.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The checksum and the length.
pub(crate) const PREFIX_BYTES: usize = 12;

/// Returns the XXH3 checksum (u64), the length (u32) and the borsh encoding of `value`.
pub(crate) fn encode_checked(value: &impl BorshSerialize) -> Vec<u8> {
    encode_seeded(value, 0)
}

/// Like [`encode_checked`]. The checksum is valid only for a reader with the same `seed`.
pub(crate) fn encode_seeded(value: &impl BorshSerialize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; PREFIX_BYTES];
    (value.serialize(&mut bytes)).expect("sequence lengths fit in u32");
    write_prefix(&mut bytes, seed);
    bytes
}

/// Completes a result of [`encode_seeded`] whose encoding follows [`PREFIX_BYTES`] of any value.
pub(crate) fn write_prefix(bytes: &mut [u8], seed: u64) {
    let (prefix, encoding) = bytes.split_at_mut(PREFIX_BYTES);
    let (checksum, length) = prefix.split_at_mut(size_of::<u64>());
    checksum.copy_from_slice(&xxh3_64_with_seed(encoding, seed).to_be_bytes());
    length.copy_from_slice(&(encoding.len() as u32).to_be_bytes());
}

/// Inverse of [`encode_checked`]. `bytes` may end with padding.
pub(crate) fn decode_checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode_seeded(bytes, 0)
}

/// Inverse of [`encode_seeded`].
pub(crate) fn decode_seeded<T: BorshDeserialize>(bytes: &[u8], seed: u64) -> Option<T> {
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (length, bytes) = bytes.split_first_chunk()?;
    let encoding = bytes.get(..u32::from_be_bytes(*length) as usize)?;
    if xxh3_64_with_seed(encoding, seed) != u64::from_be_bytes(*checksum) {
        return None;
    }
    borsh::from_slice(encoding).ok()
}

/// Returns the size that the value at the start of `bytes` states, with its checksum and length.
pub(crate) fn measure_checked(bytes: &[u8]) -> Option<usize> {
    let prefix = bytes.first_chunk::<PREFIX_BYTES>()?;
    Some(prefix.len() + u32::from_be_bytes(*prefix.last_chunk()?) as usize)
}
