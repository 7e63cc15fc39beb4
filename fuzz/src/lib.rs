//! Fixtures shared by the fuzz targets and the seed generator. See `docs/fuzzing.md`.

pub mod cluster;
#[path = "../../crates/types/tests/common/mod.rs"]
pub mod fixtures;
pub mod records;

use std::fmt::Debug;
use std::path::Path;
use std::process::Command;

use borsh::{BorshDeserialize, BorshSerialize};
use tempfile::TempDir;

/// The sample with [`SAVED_FILE_NAMES`].
pub const PAYMENTS_SAMPLE: &str = "delmora/tests/samples/payments-v4.tar.xz";
/// Files that `delmora verify` accepts.
pub const SAVED_FILE_NAMES: [&str; 5] = [
    "receipts.jsonl",
    "statement.jsonl",
    "export.jsonl",
    "positions.jsonl",
    "member-positions.jsonl",
];

/// That of [`fixtures::NETWORK`].
const PROTOCOL_VERSION: u32 = 4;

/// Decodes `bytes`, and requires that an accepted value has no other encoding.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize + Debug>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert_eq!(borsh::to_vec(&value).unwrap(), bytes, "{value:?}");
    Some(value)
}

/// Unpacks the tarball at `path`, which is relative to `crates/`.
pub fn extract_sample(path: &str) -> TempDir {
    let (directory, mut tar) = (tempfile::tempdir().unwrap(), Command::new("tar"));
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates");
    tar.arg("-xf").arg(crates.join(path));
    assert!(tar.current_dir(&directory).status().unwrap().success());
    directory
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
