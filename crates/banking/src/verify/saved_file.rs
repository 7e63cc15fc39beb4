//! An export, a statement or a proof of positions that is opened once, so that it may be a pipe.

use std::fs::{File, Metadata};
use std::io::{BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use delmora_types::size_limits::MAX_JSON_LINE_BYTES;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::carried_proofs::MAX_CARRIED_BYTES;
use crate::export::EMPTY_EXPORT;
use crate::output::OutputKind;
use crate::receipt_file::{LinePosition, iter_lines, iter_located_lines};
use crate::statement::EMPTY_STATEMENT;
use crate::text::strip_byte_order_mark;

/// Exceeds the size of an empty export or statement with any line ending.
const PREFIX_BYTES: usize = 256;
const MAX_LINE_BYTES: usize = MAX_JSON_LINE_BYTES + MAX_CARRIED_BYTES;

/// The JSON Lines file of [`crate::positions::CyclePositions::write_proof`].
pub const POSITIONS_PROOF_OUTPUT: OutputKind = OutputKind {
    prefix: "{\"positions_version\":",
    is_evidence: true,
};

/// The fields of a first line that show the file's kind. A JSON tool may have changed their order.
#[derive(Default, Deserialize)]
struct KindFields {
    start: Option<IgnoredAny>,
    positions_version: Option<IgnoredAny>,
}

/// What the first line of a [`SavedFile`] show.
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
    /// Opens `path` and reads its first line.
    pub fn open(path: &Path) -> Result<Self> {
        let (rest, mut prefix) = (File::open(path)?, Vec::new());
        (&rest).take(PREFIX_BYTES as u64).read_to_end(&mut prefix)?;
        if !prefix.contains(&b'\n') {
            let mut reader = BufReader::new((&rest).take(MAX_LINE_BYTES as u64));
            reader.read_until(b'\n', &mut prefix)?;
            prefix.extend(reader.buffer());
        }
        let path = path.to_owned();
        Ok(Self { path, prefix, rest })
    }

    /// Returns which function verifies this file.
    pub fn get_kind(&self) -> SavedFileKind {
        let prefix = strip_byte_order_mark(&self.prefix);
        let is_content = |line: &str| line.as_bytes().trim_ascii() == prefix.trim_ascii();
        let is_whole = self.prefix.len() < PREFIX_BYTES;
        let mut values = serde_json::Deserializer::from_slice(prefix).into_iter();
        let fields: KindFields = values.next().and_then(Result::ok).unwrap_or_default();
        if is_whole && (is_content(EMPTY_EXPORT) || is_content(EMPTY_STATEMENT)) {
            SavedFileKind::Empty
        } else if fields.start.is_some() {
            SavedFileKind::Statement
        } else if fields.positions_version.is_some() {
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
