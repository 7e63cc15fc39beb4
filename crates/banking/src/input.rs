//! Transfer files: CSV and JSON Lines, validated completely before any row is used.

mod collector;
mod column;
mod comments;
mod content_id;
mod control;
mod csv_file;
mod date;
mod json_lines;
mod options;
mod padded_quotes;
mod row;
mod spreadsheet;

use std::borrow::Cow;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use delmora_types::Configuration;
use memmap2::MmapOptions;

use self::collector::RowCollector;
pub use self::column::Column;
pub(crate) use self::comments::strip_comment_marker;
pub(crate) use self::content_id::iter_content_ids;
pub use self::control::check_totals;
pub use self::date::compute_expiry_ms;
pub(crate) use self::date::compute_horizon_ms;
pub use self::options::InputOptions;
pub use self::row::{Row, Rows, SpooledFile, TransferFile};
pub(crate) use self::row::{iter_row_keys, may_be_nested_retry};
use crate::error::InvalidInput;
use crate::spool::Spool;
use crate::text::{normalize_line_endings, normalize_line_endings_in_place};

const MAX_FILE_BYTES: u64 = 2 << 30;

impl<R: Rows> TransferFile<R> {
    /// Refuses a file with a row that has no date, and so cannot be submitted.
    pub fn require_dates(self) -> Result<Self> {
        let line = self
            .rows
            .iter_rows()
            .find(|row| row.date_ms.is_none())
            .map(|row| row.line);
        match line {
            None => Ok(self),
            Some(line) => bail!(InvalidInput(format!(
                "line {line} has no date; pass --date YYYY-MM-DD or add a date column. Use the date on which the file is first submitted, and keep it in every repeat"
            ))),
        }
    }
}

impl TransferFile {
    /// Reads `path`: JSON Lines if it starts with `{`, otherwise CSV.
    pub fn read(
        path: &Path,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        SpooledFile::read_spooled(path, configuration, options).map(Self::from)
    }

    /// Like [`Self::read`]. It reads `reader` once, so that may be a pipe.
    pub(crate) fn read_from(
        reader: impl Read,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        SpooledFile::spool_reader(reader, configuration, options).map(Self::from)
    }

    /// Parses the contents of a file. See [`Self::read`].
    pub fn parse(
        bytes: &[u8],
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        SpooledFile::spool_bytes(&mut bytes.to_vec(), configuration, options).map(Self::from)
    }

    /// Validates one transfer that is given as column values, such as command line arguments.
    pub fn from_fields(
        fields: &[(Column, &str)],
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        let file = RowCollector::collect_rows(configuration, options, |collector| {
            collector
                .add_fields(1, fields.iter().copied())
                .map_err(|error| anyhow!(error))
        })?;
        control::check_totals(&file.rows, options)?;
        Ok(file.into())
    }
}

impl From<TransferFile> for SpooledFile {
    fn from(file: TransferFile) -> Self {
        let (mut rows, columns) = (Spool::default(), file.columns);
        file.rows.iter().for_each(|row| rows.push_item(row));
        Self { rows, columns }
    }
}

impl From<SpooledFile> for TransferFile {
    fn from(SpooledFile { rows, columns }: SpooledFile) -> Self {
        let rows = rows.iter_rows().map(Cow::into_owned).collect();
        Self { rows, columns }
    }
}

impl SpooledFile {
    /// Like [`TransferFile::read`].
    pub fn read_spooled(
        path: &Path,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        let read_file = || Self::spool_reader(File::open(path)?, configuration, options);
        read_file().with_context(|| path.display().to_string())
    }

    fn spool_reader(
        reader: impl Read,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        let mut reader = reader.take(MAX_FILE_BYTES + 1);
        // A vector is copied as it grows, and the allocator keeps freed pages for seconds.
        let mut mapping = (MmapOptions::new().len(MAX_FILE_BYTES as usize + 1))
            .no_reserve_swap()
            .map_anon();
        let mut vector = Vec::new();
        let bytes = match &mut mapping {
            Ok(mapping) => {
                let byte_count = std::io::copy(&mut reader, &mut &mut mapping[..])?;
                &mut mapping[..byte_count as usize]
            }
            // The address space is limited.
            Err(_) => {
                reader.read_to_end(&mut vector)?;
                &mut vector
            }
        };
        ensure!(
            bytes.len() as u64 <= MAX_FILE_BYTES,
            InvalidInput(format!(
                "the file exceeds the limit of {MAX_FILE_BYTES} bytes; split it"
            ))
        );
        Self::spool_bytes(bytes, configuration, options).map_err(InvalidInput::mark_error)
    }

    fn spool_bytes(
        mut bytes: &mut [u8],
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        ensure!(
            !bytes.starts_with(b"PK\x03\x04"),
            "this is a workbook or ZIP archive; save the sheet as CSV UTF-8"
        );
        let label = options.encoding.as_deref().unwrap_or("utf-8");
        let encoding = encoding_rs::Encoding::for_label(label.as_bytes())
            .ok_or_else(|| anyhow!("--encoding {label:?} is unknown"))?;
        // A copy of the text would double the memory.
        let actual = encoding_rs::Encoding::for_bom(bytes).map_or(encoding, |(actual, _)| actual);
        if actual.is_ascii_compatible() {
            bytes = normalize_line_endings_in_place(bytes);
        }
        let (text, encoding, is_malformed) = encoding.decode(bytes);
        if is_malformed {
            let line = 1 + text
                .split('\u{fffd}')
                .next()
                .unwrap_or_default()
                .matches('\n')
                .count();
            bail!(
                "line {line} is not valid {}; convert the lines in another encoding to UTF-8, and leave the others unchanged. Only if the whole file has one other encoding, pass it, as in --encoding windows-1252",
                encoding.name()
            );
        }
        // A legacy encoding accepts nearly any bytes, so the decoder does not report this contradiction.
        ensure!(
            !encoding.is_ascii_compatible()
                || encoding == encoding_rs::UTF_8
                || bytes.is_ascii()
                || str::from_utf8(bytes).is_err(),
            "the file is valid UTF-8, which --encoding {label} would garble; omit --encoding"
        );
        let text = normalize_line_endings(text);
        ensure!(
            !text.trim_start().starts_with('['),
            "this is a JSON array; expected JSON Lines, with one object on each line"
        );
        let file = RowCollector::collect_rows(configuration, options, |collector| {
            if text.trim_start().starts_with('{') {
                json_lines::read_rows(&text, collector);
                return Ok(());
            }
            csv_file::read_rows(&text, collector)
        })?;
        control::check_totals(&file.rows, options)?;
        Ok(file)
    }
}
