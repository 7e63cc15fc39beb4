//! Transfer files: CSV and JSON Lines, validated completely before any row is used.

mod column;
mod control;
mod csv_file;
mod date;
mod identity;
mod json_lines;
mod row;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use delmora_client::LookupKey;
use delmora_types::{Configuration, MemberId, Parameters, Transfer, TransferKey, TransferRef};

pub use self::column::Column;
pub use self::date::compute_expiry_ms;
pub use self::identity::parse_id;
pub(crate) use self::identity::{iter_content_ids, normalize_text};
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
    /// The date of rows without one, in Unix milliseconds.
    pub date_ms: Option<u64>,
    /// The date that the rows had before. `date_ms` replaces it in a `date` column.
    pub previous_date_ms: Option<u64>,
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
    /// The file is refused unless it has this many rows.
    pub expected_row_count: Option<usize>,
    /// The file is refused unless its amounts, in major units of any currency, have this sum.
    pub control_sum: Option<String>,
}

/// One validated row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The `id` value as written, or empty.
    pub reference: Box<str>,
    /// The time before which the row is not sent.
    pub date_ms: Option<u64>,
    /// The row's content, with the expiry that follows from its date. The signature is meaningless.
    pub unsigned: Transfer,
}

impl Row {
    /// Returns the row's debtor and id.
    pub fn get_key(&self) -> TransferKey {
        self.unsigned.as_ref().get_key()
    }

    /// Returns whether `member` is the debtor or the creditor.
    pub(crate) fn has_party(&self, member: MemberId) -> bool {
        let transfer = self.unsigned.as_ref();
        [transfer.get_debtor_member(), transfer.get_creditor_member()].contains(&member)
    }

    /// Returns the key with the expiry, if the row determines one.
    pub(crate) fn get_lookup_key(&self) -> LookupKey {
        LookupKey {
            key: self.get_key(),
            expires_at_ms: Some(self.unsigned.as_ref().get_expires_at_ms())
                .filter(|time_ms| *time_ms > 0),
        }
    }

    /// Returns whether `paid`, which took effect with this row's id at `timestamp_ms`, precedes the
    /// row's date, so that the row may mean a new payment.
    pub(crate) fn is_paid_before_date(&self, paid: TransferRef<'_>, timestamp_ms: u64) -> bool {
        ![0, self.unsigned.as_ref().get_expires_at_ms()].contains(&paid.get_expires_at_ms())
            && Some(timestamp_ms) < self.date_ms
    }

    /// Returns the row as it was signed under the date `date_ms`.
    pub(crate) fn with_date(&self, date_ms: u64, parameters: &Parameters) -> Result<Self> {
        let mut body = self.unsigned.as_ref().to_body();
        let derived_expiry_ms = self
            .date_ms
            .map(|date_ms| compute_expiry_ms(date_ms, 0, parameters));
        let stated_ms =
            Some(body.expires_at_ms).filter(|time_ms| Some(*time_ms) != derived_expiry_ms);
        body.expires_at_ms = compute_expiry_ms(date_ms, stated_ms.unwrap_or(0), parameters);
        Ok(Self {
            date_ms: Some(date_ms),
            unsigned: body.with_signature(self.unsigned.as_ref().get_signature())?,
            ..self.clone()
        })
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
    pub fn read(
        path: &Path,
        configuration: &Configuration,
        options: &InputOptions,
    ) -> Result<Self> {
        let read_file = || {
            let byte_count = path.metadata()?.len();
            ensure!(
                byte_count <= MAX_FILE_BYTES,
                "{byte_count} bytes exceed the limit of {MAX_FILE_BYTES}; split the file"
            );
            Self::parse(&std::fs::read(path)?, configuration, options)
        };
        read_file().with_context(|| path.display().to_string())
    }

    /// Parses the contents of a file. See [`Self::read`].
    pub fn parse(
        bytes: &[u8],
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
        let file = RowCollector::collect_rows(configuration, options, |collector| {
            if text.trim_start().starts_with('{') {
                json_lines::read_rows(&text, collector);
                return Ok(());
            }
            csv_file::read_rows(&text, collector)
        })?;
        control::check_totals(&file.rows, options)?;
        if !options.is_lookup
            && let Some(row) = file.rows.iter().find(|row| row.date_ms.is_none())
        {
            bail!(
                "line {} has no date; pass --date YYYY-MM-DD or add a date column. Use the date on which the file is first submitted, and keep it in every repeat: with the same date, no row is paid twice",
                row.line
            );
        }
        Ok(file)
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
        Ok(file)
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
