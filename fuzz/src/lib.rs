//! Fixtures shared by the fuzz targets and the seed generator. See `docs/fuzzing.md`.

pub mod cluster;
#[path = "../../crates/types/tests/common/mod.rs"]
pub mod fixtures;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};

/// That of [`fixtures::NETWORK`].
const PROTOCOL_VERSION: u32 = 4;

/// Decodes `bytes`, and requires that an accepted value has no other encoding.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize + Debug>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert_eq!(borsh::to_vec(&value).unwrap(), bytes, "{value:?}");
    Some(value)
}

/// Damage to one file: `(file index, offset, bytes to XOR there)`. No bytes means truncation.
pub type Patch = (u8, u32, Vec<u8>);

/// Applies `patch` to one of `files`. Its index and offset wrap around.
pub fn apply_patch<Name>(files: &mut [(Name, Vec<u8>)], (index, offset, masks): &Patch) {
    let content = &mut files[usize::from(*index) % files.len()].1;
    let offset = *offset as usize % content.len().max(1);
    if masks.is_empty() {
        content.truncate(offset);
    }
    for (byte, mask) in content[offset..].iter_mut().zip(masks) {
        *byte ^= mask;
    }
}
