//! Append-only lists of `id (16) ‖ time_ms be64` in `state_directory/KIND/NETWORK_ID`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) const ID_BYTES: usize = 16;
const ENTRY_BYTES: usize = ID_BYTES + size_of::<u64>();
/// The directories whose entries lead from `state_directory` to a file.
const DIRECTORY_DEPTH: usize = 3;

pub(crate) fn encode_entry(id: [u8; ID_BYTES], time_ms: u64) -> Vec<u8> {
    [&id[..], &time_ms.to_be_bytes()].concat()
}

/// Ignores a torn last entry.
pub(crate) fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = ([u8; ID_BYTES], u64)> {
    bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
        let time = std::array::from_fn(|index| entry[ID_BYTES + index]);
        (
            std::array::from_fn(|index| entry[index]),
            u64::from_be_bytes(time),
        )
    })
}

/// Durably appends encoded `entries` to `path`, in place of a torn last entry.
pub(crate) fn append_entries(path: &Path, entries: &[u8]) -> Result<()> {
    let append_bytes = || -> io::Result<()> {
        fs::create_dir_all(path.with_file_name(""))?;
        let mut file = File::options().append(true).create(true).open(path)?;
        file.lock()?;
        let byte_count = file.metadata()?.len();
        file.set_len(byte_count - byte_count % ENTRY_BYTES as u64)?;
        file.write_all(entries)?;
        file.sync_all()?;
        (path.ancestors().skip(1).take(DIRECTORY_DEPTH))
            .try_for_each(|directory| File::open(directory.join("."))?.sync_all())
    };
    append_bytes().with_context(|| describe_failure("update", path))
}

pub(crate) fn describe_failure(action: &str, path: &Path) -> String {
    format!("cannot {action} {} in state_directory", path.display())
}
