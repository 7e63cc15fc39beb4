//! Reads lines of a bounded length.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};

use super::line::MAX_SHARED_BYTES;
use crate::carried_proofs::MAX_CARRIED_BYTES;
use crate::output::BUFFER_BYTES;

/// Base64 adds a third. A lone receipt with the signatures of 1,024 validators has under 400 kB.
const MAX_LINE_BYTES: usize = 2 * MAX_SHARED_BYTES + MAX_CARRIED_BYTES;
pub(super) const LINE_PREFIX: &[u8] = b"{\"version\":";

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
