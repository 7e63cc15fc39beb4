//! An export, a statement or a proof of positions that is opened once, so that it may be a pipe.

use std::fs::{File, Metadata};
use std::io::{Cursor, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use delmora_types::size_limits::MAX_JSON_LINE_BYTES;

use crate::carried_proofs::MAX_CARRIED_BYTES;
use crate::export::EMPTY_EXPORT;
use crate::output::OutputKind;
use crate::receipt_file::{LinePosition, iter_lines, iter_located_lines};
use crate::statement::{EMPTY_STATEMENT, STATEMENT_OUTPUT};
use crate::text::strip_byte_order_mark;

/// Exceeds the size of an empty export or statement with any line ending.
const PREFIX_BYTES: usize = 256;
const MAX_LINE_BYTES: usize = MAX_JSON_LINE_BYTES + MAX_CARRIED_BYTES;

/// The JSON Lines file of [`crate::positions::CyclePositions::write_proof`].
pub const POSITIONS_PROOF_OUTPUT: OutputKind = OutputKind {
    prefix: "{\"positions_version\":",
    is_evidence: true,
};

/// What the first bytes of a [`SavedFile`] show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavedFileKind {
    /// The export or statement of a range without slots, which proves nothing.
    Empty,
    /// The output of `delmora statement`.
    Statement,
    /// The output of `delmora positions`.
    Positions,
    /// Anything else, which must be an export of blocks.
    Export,
}

/// An open file whose kind is known.
pub struct SavedFile {
    /// For messages. It is never opened again.
    pub path: PathBuf,
    prefix: Vec<u8>,
    rest: File,
}

impl SavedFile {
    /// Opens `path` and reads its first bytes.
    pub fn open(path: &Path) -> Result<Self> {
        let (rest, mut prefix) = (File::open(path)?, Vec::new());
        (&rest).take(PREFIX_BYTES as u64).read_to_end(&mut prefix)?;
        let path = path.to_owned();
        Ok(Self { path, prefix, rest })
    }

    /// Returns which function verifies this file.
    pub fn get_kind(&self) -> SavedFileKind {
        let prefix = strip_byte_order_mark(&self.prefix);
        let is_content = |line: &str| line.as_bytes().trim_ascii() == prefix.trim_ascii();
        let is_whole = self.prefix.len() < PREFIX_BYTES;
        if is_whole && (is_content(EMPTY_EXPORT) || is_content(EMPTY_STATEMENT)) {
            SavedFileKind::Empty
        } else if prefix.starts_with(STATEMENT_OUTPUT.prefix.as_bytes()) {
            SavedFileKind::Statement
        } else if prefix.starts_with(POSITIONS_PROOF_OUTPUT.prefix.as_bytes()) {
            SavedFileKind::Positions
        } else {
            SavedFileKind::Export
        }
    }

    /// Yields the numbered lines.
    pub(crate) fn into_lines(self) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
        let reader = Cursor::new(self.prefix).chain(self.rest);
        iter_lines(reader, MAX_LINE_BYTES)
    }

    /// Yields the lines from `position` on, which must be the first in a pipe.
    pub(crate) fn into_lines_from(
        mut self,
        position: LinePosition,
    ) -> Result<impl Iterator<Item = Result<(LinePosition, Vec<u8>)>>> {
        if position != LinePosition::FIRST {
            self.prefix.clear();
            self.rest.seek(SeekFrom::Start(position.offset))?;
        }
        let reader = Cursor::new(self.prefix).chain(self.rest);
        Ok(iter_located_lines(reader, position, MAX_LINE_BYTES))
    }

    /// Returns text that changes with the file or its content, or `None` for a pipe.
    pub(crate) fn describe_version(&self) -> Option<String> {
        let metadata = self.rest.metadata().ok().filter(Metadata::is_file)?;
        let changed_at = (metadata.ctime(), metadata.ctime_nsec());
        let (inode, byte_count) = (metadata.ino(), metadata.len());
        Some(format!("file {inode} {byte_count} {changed_at:?}"))
    }
}
