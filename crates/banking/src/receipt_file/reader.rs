//! Reads lines of a bounded length.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::print_diagnostic;
use memchr::memmem;
use serde::de::IgnoredAny;

use super::line::MAX_SHARED_BYTES;
use crate::carried_proofs::MAX_CARRIED_BYTES;
use crate::output::BUFFER_BYTES;
use crate::text::strip_byte_order_mark;

/// Base64 adds a third. A lone receipt with the signatures of 1,024 validators has under 400 kB.
const MAX_LINE_BYTES: usize = 2 * MAX_SHARED_BYTES + MAX_CARRIED_BYTES;
pub(crate) const LINE_PREFIX: &[u8] = b"{\"version\":";

/// Where a line starts.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinePosition {
    pub number: u64,
    pub offset: u64,
}

impl LinePosition {
    pub const FIRST: Self = Self {
        number: 1,
        offset: 0,
    };
}

/// Yields the lines that are not blank, each with its position and its line ending. `file` is at `next`.
pub(crate) fn iter_located_lines(
    file: impl Read,
    mut next: LinePosition,
    max_line_bytes: usize,
) -> impl Iterator<Item = Result<(LinePosition, Vec<u8>)>> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
    let mut read_line = move || {
        let (mut line, position) = (Vec::new(), next);
        let byte_count = (&mut reader)
            .take(max_line_bytes as u64)
            .read_until(b'\n', &mut line)?;
        next.number += 1;
        next.offset += byte_count as u64;
        ensure!(
            byte_count < max_line_bytes,
            "line {} exceeds the limit of {max_line_bytes} bytes",
            position.number
        );
        if position == LinePosition::FIRST {
            line.drain(..byte_count - strip_byte_order_mark(&line).len());
        }
        Ok((byte_count > 0).then_some((position, line)))
    };
    std::iter::from_fn(move || read_line().transpose())
        .filter(|item| !matches!(item, Ok((_, line)) if line.trim_ascii().is_empty()))
}

/// Like [`iter_located_lines`], from the start and with line numbers.
pub(crate) fn iter_lines(
    file: impl Read,
    max_line_bytes: usize,
) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_located_lines(file, LinePosition::FIRST, max_line_bytes)
        .map(|item| item.map(|(position, line)| (position.number, line)))
}

/// Yields the lines of a receipts file that are not blank, each with its number. A writer that
/// appended to a torn line joined two, which are yielded separately with one number.
pub fn iter_receipt_lines(file: impl Read) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_lines(file, MAX_LINE_BYTES).flat_map(|item| match item {
        Ok((number, line)) => {
            Vec::from_iter((split_joined_lines(line).into_iter()).map(|line| Ok((number, line))))
        }
        Err(error) => vec![Err(error)],
    })
}

/// [`LINE_PREFIX`] cannot occur inside a line: no nested object starts so, and strings escape quotes.
fn split_joined_lines(mut line: Vec<u8>) -> Vec<Vec<u8>> {
    let mut lines = Vec::new();
    while let Some(offset) = memmem::rfind(&line, LINE_PREFIX)
        && !line[..offset].trim_ascii().is_empty()
    {
        lines.push(line.split_off(offset));
    }
    lines.push(line);
    lines.reverse();
    lines
}

/// Returns how many bytes to remove from the end of a file whose last line is `line`, before an append.
pub fn count_torn_bytes(line: Vec<u8>) -> usize {
    let lines = split_joined_lines(line).into_iter().rev();
    (lines.take_while(|line| is_torn_line(line)))
        .map(|line| line.len())
        .sum()
}

/// Like [`iter_receipt_lines`], without the torn ones.
pub(crate) fn iter_complete_lines(file: impl Read) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_receipt_lines(file).filter(|item| match item {
        Ok((number, line)) if is_torn_line(line) => {
            print_diagnostic!(
                "line {number} is incomplete and was skipped; repeat the command that wrote it"
            );
            false
        }
        _ => true,
    })
}

/// Returns whether `line` is the part of a line that a killed run or a full disk leaves. After
/// a power loss, zeros can follow it.
pub fn is_torn_line(line: &[u8]) -> bool {
    let length = line
        .iter()
        .rposition(|byte| *byte != 0)
        .map_or(0, |index| index + 1);
    let text = &line[..length];
    !text.ends_with(b"\n")
        && (text.starts_with(LINE_PREFIX) || LINE_PREFIX.starts_with(text))
        && serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof())
}
