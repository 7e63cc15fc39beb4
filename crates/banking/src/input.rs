//! Transfer files: CSV and JSON Lines, validated completely before any row is used.

mod column;
mod csv_file;
mod identity;
mod json_lines;
mod row;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use delmora_types::{Genesis, MemberId, Transfer, TransferKey};

pub use self::column::Column;
pub use self::identity::parse_id;
use self::row::RowCollector;
use crate::amount::DecimalSeparator;

const MAX_FILE_BYTES: u64 = 2 << 30;

/// How to interpret a file.
#[derive(Clone, Debug, Default)]
pub struct InputOptions {
    /// The debtor of rows without `debtor_member`.
    pub member: Option<MemberId>,
    /// The identity of a file whose rows have no ids. An empty one names a file that was paid
    /// before an identity was required.
    pub batch_id: Option<String>,
    /// Resolves amounts such as `1,234`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// A WHATWG encoding label for files without a byte order mark. The default is UTF-8.
    pub encoding: Option<String>,
    /// Columns to skip. Any other unknown column is an error, since it may be a misspelled one.
    pub ignored_columns: Vec<String>,
    /// Accepts numeric references with leading zeros, which have the id of the same number without them.
    pub ignores_leading_zeros: bool,
    /// The rows are looked up and not paid, so they may be an export and have any currency code.
    pub is_lookup: bool,
}

/// One validated row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The `id` value as written, or empty.
    pub reference: Box<str>,
    /// The row's content, with an all-zero signature.
    pub unsigned: Transfer,
}

impl Row {
    /// Returns the row's debtor and id.
    pub fn get_key(&self) -> TransferKey {
        self.unsigned.as_ref().get_key()
    }
}

/// The validated contents of a file.
#[derive(Clone, Debug)]
pub struct TransferFile {
    /// The rows in file order. Their keys are distinct.
    pub rows: Vec<Row>,
    /// The columns that the file has.
    pub columns: BTreeSet<Column>,
}

impl TransferFile {
    /// Reads `path`: JSON Lines if it starts with `{`, otherwise CSV.
    pub fn read(path: &Path, genesis: &Genesis, options: &InputOptions) -> Result<Self> {
        let read_file = || {
            let byte_count = path.metadata()?.len();
            ensure!(
                byte_count <= MAX_FILE_BYTES,
                "{byte_count} bytes exceed the limit of {MAX_FILE_BYTES}; split the file"
            );
            Self::parse(&std::fs::read(path)?, genesis, options)
        };
        read_file().with_context(|| path.display().to_string())
    }

    /// Parses the contents of a file. See [`Self::read`].
    pub fn parse(bytes: &[u8], genesis: &Genesis, options: &InputOptions) -> Result<Self> {
        ensure!(
            !bytes.starts_with(b"PK\x03\x04"),
            "this is a workbook or ZIP archive; save the sheet as CSV UTF-8"
        );
        let label = options.encoding.as_deref().unwrap_or("utf-8");
        let encoding = encoding_rs::Encoding::for_label(label.as_bytes())
            .ok_or_else(|| anyhow!("--encoding {label:?} is unknown"))?;
        let (text, encoding, is_malformed) = encoding.decode(bytes);
        if is_malformed {
            let line = 1 + text
                .split('\u{fffd}')
                .next()
                .unwrap_or_default()
                .matches('\n')
                .count();
            bail!(
                "line {line} is not valid {}; save the file as UTF-8 or pass --encoding, such as --encoding windows-1252",
                encoding.name()
            );
        }
        // Misdecoded text would change the derived ids, and the rows would be paid again.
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
        RowCollector::collect_rows(genesis, options, |collector| {
            if text.trim_start().starts_with('{') {
                json_lines::read_rows(&text, collector);
                return Ok(());
            }
            csv_file::read_rows(&text, collector)
        })
    }

    /// Validates one transfer that is given as column values, such as command line arguments.
    pub fn from_fields(
        fields: &[(Column, &str)],
        genesis: &Genesis,
        options: &InputOptions,
    ) -> Result<Self> {
        RowCollector::collect_rows(genesis, options, |collector| {
            collector
                .add_fields(1, fields.iter().copied())
                .map_err(|error| anyhow!(error))
        })
    }
}

/// Converts to one line ending, so that line numbers and multi-line text do not depend on the platform.
pub(crate) fn normalize_line_endings(text: Cow<'_, str>) -> Cow<'_, str> {
    if text.contains('\r') {
        text.replace("\r\n", "\n").replace('\r', "\n").into()
    } else {
        text
    }
}
