//! Receipts files: JSON Lines with one transfer and its receipt on each line. They only ever grow.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use delmora_types::file::FormatVersion;
use delmora_types::{Hash, Receipt, Transfer};
use serde::{Deserialize, Serialize};

use crate::output::{BUFFER_BYTES, sync_parent_directory};

/// A receipt with the signatures of 1,024 validators has under 400 kB.
const MAX_LINE_BYTES: usize = 1 << 20;
const LINE_PREFIX: &[u8] = b"{\"version\":";

/// One line of a receipts file.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReceiptLine {
    pub version: FormatVersion<1>,
    pub transfer: Transfer,
    pub receipt: Receipt,
}

/// Yields the lines that are not blank, each with its number and its line ending.
pub(crate) fn iter_lines(
    file: impl Read,
    max_line_bytes: usize,
) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
    let mut read_line = move |number| {
        let mut line = Vec::new();
        let byte_count = (&mut reader)
            .take(max_line_bytes as u64)
            .read_until(b'\n', &mut line)?;
        ensure!(
            byte_count < max_line_bytes,
            "line {number} exceeds the limit of {max_line_bytes} bytes"
        );
        Ok((byte_count > 0).then_some((number, line)))
    };
    (1..)
        .map_while(move |number| read_line(number).transpose())
        .filter(|item| !matches!(item, Ok((_, line)) if line.trim_ascii().is_empty()))
}

/// Yields the lines of a receipts file. See [`iter_lines`].
pub(crate) fn iter_receipt_lines(file: &File) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_lines(file, MAX_LINE_BYTES)
}

/// Appends the receipts that a file lacks. It holds the file's lock, so runs can share a file.
pub(crate) struct ReceiptAppender {
    writer: BufWriter<File>,
    path: PathBuf,
    stored_body_hashes: HashSet<Hash>,
}

impl ReceiptAppender {
    /// Creates `path` with mode 0600, or opens it if it is a receipts file.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        ensure!(file.metadata()?.is_file(), "it is not a regular file");
        file.lock()?;
        let (mut stored_body_hashes, mut is_terminated) = (HashSet::new(), true);
        for item in iter_receipt_lines(&file) {
            let (number, line) = item?;
            match serde_json::from_slice::<ReceiptLine>(&line) {
                // A killed run leaves a part of a line, which proves nothing.
                Err(error) if error.is_eof() && is_torn_line(&line) => {
                    file.set_len(file.metadata()?.len() - line.len() as u64)?;
                }
                result => {
                    let stored = result.with_context(|| {
                        format!("line {number} is not a receipt; choose another file")
                    })?;
                    stored_body_hashes.insert(stored.transfer.as_ref().compute_body_hash());
                    is_terminated = line.ends_with(b"\n");
                }
            }
        }
        if !is_terminated {
            file.write_all(b"\n")?;
        }
        Ok(Self {
            writer: BufWriter::with_capacity(BUFFER_BYTES, file),
            path: path.to_owned(),
            stored_body_hashes,
        })
    }

    pub fn append_receipt(&mut self, transfer: Transfer, receipt: Receipt) -> Result<()> {
        if self
            .stored_body_hashes
            .contains(&transfer.as_ref().compute_body_hash())
        {
            return Ok(());
        }
        let mut line = serde_json::to_vec(&ReceiptLine {
            version: FormatVersion,
            transfer,
            receipt,
        })?;
        line.push(b'\n');
        self.writer
            .write_all(&line)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Makes the appended receipts durable.
    pub fn sync_file(self) -> Result<()> {
        let sync_all = || {
            self.writer.into_inner()?.sync_all()?;
            sync_parent_directory(&self.path)
        };
        sync_all().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn is_torn_line(line: &[u8]) -> bool {
    !line.ends_with(b"\n") && (line.starts_with(LINE_PREFIX) || LINE_PREFIX.starts_with(line))
}
