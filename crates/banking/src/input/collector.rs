//! Validation of rows, shared by every file format.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use delmora_types::currency::{check_currency_code, get_decimal_count};
use delmora_types::{Configuration, MemberId, Signature, TransferBody, TransferKey};
use uuid::Uuid;

use super::column::{Column, TEXT_COLUMNS};
use super::content_id::{ContentIds, ID_COLUMN_HINT, check_batch_name, check_content_text};
use super::date::{compute_expiry_ms, parse_date};
use super::options::InputOptions;
use super::row::{Row, Rows, SpooledFile};
use super::spreadsheet::{is_convertible, is_rewritable, is_scientific_notation};
use crate::amount::{DecimalSeparator, parse_amount};
use crate::error::UnknownMemberError;
use crate::reference::{
    check_characters, derive_reference_id, is_integer, parse_lookup_reference, parse_reference,
};
use crate::spool::Spool;
use crate::text::unescape_cell;
use crate::time::TimeMs;

const MAX_LISTED_ERROR_COUNT: usize = 20;
const DIGIT_GROUP_LENGTH: usize = 3;

/// The values of one row by column; an absent column is empty.
struct Fields<'a>([&'a str; Column::ALL.len()]);

impl<'a> Fields<'a> {
    fn get_text(&self, column: Column) -> &'a str {
        self.0[column as usize].trim()
    }

    /// Parses a non-empty value, and names the column in an error.
    fn parse_optional<T>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, String> {
        let text = Some(self.get_text(column)).filter(|text| !text.is_empty());
        text.map(parse)
            .transpose()
            .map_err(|reason| format!("{}: {reason}", column.get_name()))
    }

    fn parse_required<T>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<T, String> {
        self.parse_optional(column, parse)?
            .ok_or_else(|| format!("{}: a value is required", column.get_name()))
    }
}

pub(super) struct RowCollector<'a> {
    configuration: &'a Configuration,
    pub options: &'a InputOptions,
    /// Set for the CSV of `blocks` and `statement`, whose text is as other members sent it.
    pub is_export: bool,
    /// Set for CSV, which a spreadsheet may have saved or may save again.
    pub csv_delimiter: Option<u8>,
    /// The decimal separators of the unambiguous amounts, collected only if an amount needs them.
    observed_separators: Option<BTreeSet<DecimalSeparator>>,
    /// The decimal separator that resolves amounts such as KWD `1.250`.
    inferred_separator: Option<DecimalSeparator>,
    needs_separator: bool,
    rows: Spool<Row>,
    columns: BTreeSet<Column>,
    /// The second part of a key is the expiry in a comparison, and otherwise 0.
    lines_by_key: BTreeMap<(TransferKey, u64), u32>,
    content_ids: ContentIds,
    /// Whether the rows have ids, as the first row determines.
    has_ids: Option<bool>,
    errors: Vec<String>,
    error_count: usize,
    has_unknown_member: bool,
}

impl<'a> RowCollector<'a> {
    /// Validates the rows that `read_rows` adds. If an amount depends on the decimal separator of
    /// the other rows, two more passes find and apply it.
    pub fn collect_rows(
        configuration: &'a Configuration,
        options: &'a InputOptions,
        read_rows: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<SpooledFile> {
        let run_pass = |observed_separators, inferred_separator| {
            let mut collector = Self {
                observed_separators,
                inferred_separator,
                ..Self::new(configuration, options)
            };
            (read_rows(&mut collector), collector)
        };
        let (mut result, mut collector) = run_pass(None, None);
        if collector.needs_separator {
            drop(collector);
            let separator = run_pass(Some(BTreeSet::new()), None).1.infer_separator();
            (result, collector) = run_pass(None, separator);
        }
        let has_unknown_member = collector.has_unknown_member;
        (result.and_then(|()| collector.finish())).map_err(|error| match has_unknown_member {
            true => UnknownMemberError(format!("{error:#}")).into(),
            false => error,
        })
    }

    /// Without evidence in the amounts, only CSV with another delimiter may have decimal commas.
    fn infer_separator(&self) -> Option<DecimalSeparator> {
        match Vec::from_iter(self.observed_separators.as_ref()?)[..] {
            [separator] => Some(*separator),
            [] if matches!(self.csv_delimiter, None | Some(b',')) => Some(DecimalSeparator::Point),
            _ => None,
        }
    }

    fn new(configuration: &'a Configuration, options: &'a InputOptions) -> Self {
        Self {
            configuration,
            options,
            is_export: false,
            csv_delimiter: None,
            observed_separators: None,
            inferred_separator: None,
            needs_separator: false,
            rows: Spool::default(),
            columns: BTreeSet::new(),
            lines_by_key: BTreeMap::new(),
            content_ids: ContentIds::default(),
            has_ids: None,
            errors: Vec::new(),
            error_count: 0,
            has_unknown_member: false,
        }
    }

    pub fn add_fields<'b>(
        &mut self,
        line: u64,
        values: impl Iterator<Item = (Column, &'b str)>,
    ) -> Result<(), String> {
        let mut fields = Fields(Default::default());
        for (column, value) in values {
            fields.0[column as usize] = value;
            self.columns.insert(column);
        }
        let mut body = self.parse_body(&fields)?;
        let (date_ms, previous_date_ms) = self.determine_dates(&fields, body.debtor_member)?;
        body.id = self.determine_id(&fields, &body, date_ms)?;
        if let Some(date_ms) = date_ms {
            let parameters = self.configuration.get_parameters();
            // The output of --dry-run states the expiry that follows from its date.
            let previous_expiry_ms =
                previous_date_ms.map(|previous_ms| compute_expiry_ms(previous_ms, 0, parameters));
            let stated_ms =
                Some(body.expires_at_ms).filter(|time_ms| Some(*time_ms) != previous_expiry_ms);
            body.expires_at_ms = compute_expiry_ms(date_ms, stated_ms.unwrap_or(0), parameters);
            if self.options.is_submission && stated_ms > Some(body.expires_at_ms) {
                return Err(format!(
                    "expires_at_ms: it is more than deduplication_window_ms = {} after the row's date, {}; lower it, or empty it for the deadline {}",
                    parameters.get_deduplication_window_ms(),
                    TimeMs(date_ms),
                    TimeMs(body.expires_at_ms)
                ));
            }
        }
        let unsigned = body
            .with_signature(Signature([0; 64]))
            .map_err(|error| error.to_string())?;
        let expiry_ms = if self.options.is_comparison {
            body.expires_at_ms
        } else {
            0
        };
        let key = (unsigned.as_ref().get_key(), expiry_ms);
        // Ids that derive from the content are distinct, and `MAX_FILE_BYTES` bounds the line.
        if self.has_ids == Some(true)
            && let Some(other_line) = self.lines_by_key.insert(key, line as u32)
        {
            return Err(format!(
                "id: {:?} repeats the id of line {other_line}",
                fields.get_text(Column::Id)
            ));
        }
        self.rows.push_item(&Row {
            line,
            reference: fields.get_text(Column::Id).into(),
            date_ms,
            previous_date_ms,
            unsigned,
        });
        Ok(())
    }

    pub fn record_result(&mut self, line: u64, result: Result<(), String>) {
        let Err(error) = result else { return };
        self.error_count += 1;
        if self.errors.len() < MAX_LISTED_ERROR_COUNT {
            self.errors.push(format!("line {line}: {error}"));
        }
    }

    fn finish(self) -> Result<SpooledFile> {
        if self.error_count > 0 {
            let omission = if self.error_count > self.errors.len() {
                format!(" (the first {} follow)", self.errors.len())
            } else {
                String::new()
            };
            bail!(
                "invalid rows: {}{omission}; no row was used\n{}",
                self.error_count,
                self.errors.join("\n")
            );
        }
        ensure!(
            self.options.is_comparison || self.rows.count_rows() > 0,
            "the file has no transfer rows"
        );
        if let Some(previous) = self.options.previous_date_ms.map(TimeMs) {
            ensure!(
                self.rows
                    .iter_rows()
                    .any(|row| row.previous_date_ms.is_some()),
                "no row has --previous-date {previous} in its date column; keep the first date of the rows to renew in that column, and pass it as --previous-date"
            );
        }
        match (&self.options.batch_id, self.has_ids) {
            (Some(_), Some(true)) => bail!("--batch-id applies only to rows without an id"),
            (None, Some(false)) => bail!(
                "the rows have no id, so they cannot be told from equal rows of another file, such as last month's rent. If the file was submitted before, pass the --batch-id that it had, or --batch-id '' if it had none, because any other identity would pay it again. Only a new file may get an id column or a new --batch-id"
            ),
            (Some(batch_id), _) => check_batch_name(batch_id, self.options)
                .map_err(|reason| anyhow!("--batch-id: {reason}"))?,
            _ => {}
        }
        Ok(SpooledFile {
            rows: self.rows,
            columns: self.columns,
        })
    }

    fn parse_body(&mut self, fields: &Fields<'_>) -> Result<TransferBody, String> {
        let debtor_member = match self.options.member {
            Some(member) if fields.get_text(Column::DebtorMember).is_empty() => self
                .check_member(member)
                .map_err(|reason| format!("--member: {reason}"))?,
            None if fields.get_text(Column::DebtorMember).is_empty() => {
                return Err(
                    "debtor_member: a value is required; add the column or pass --member".into(),
                );
            }
            _ => fields.parse_required(Column::DebtorMember, |text| self.parse_member(text))?,
        };
        let currency =
            fields.parse_required(Column::Currency, |text| Ok(text.to_ascii_uppercase()))?;
        if !self.options.is_lookup {
            check_currency_code(&currency).map_err(|error| error.to_string())?;
        }
        let [debtor_account, creditor_account, remittance] = TEXT_COLUMNS.map(|column| {
            fields
                .parse_optional(column, |text| self.parse_text(text))
                .map(Option::unwrap_or_default)
        });
        Ok(TransferBody {
            debtor_member,
            id: [0; 16],
            creditor_member: fields
                .parse_required(Column::CreditorMember, |text| self.parse_member(text))?,
            amount_minor: self.parse_amount_minor(fields, &currency)?,
            currency,
            expires_at_ms: fields
                .parse_optional(Column::ExpiresAtMs, parse_integer)?
                .unwrap_or(0),
            debtor_account: debtor_account?,
            creditor_account: creditor_account?,
            remittance: remittance?,
        })
    }

    fn parse_member(&mut self, text: &str) -> Result<MemberId, String> {
        self.check_member(MemberId(parse_integer(text)?))
    }

    fn check_member(&mut self, member: MemberId) -> Result<MemberId, String> {
        if !self.options.accepts_unknown_members
            && self.configuration.find_member_index(member).is_none()
        {
            self.has_unknown_member = true;
            return Err(format!("member {member} does not exist"));
        }
        Ok(member)
    }

    fn parse_amount_minor(&mut self, fields: &Fields<'_>, currency: &str) -> Result<u64, String> {
        let separator = self.options.decimal_separator;
        let major = fields.parse_optional(Column::Amount, |text| {
            let decimal_count = get_decimal_count(currency).ok_or_else(|| format!("currency {currency:?} has no ISO 4217 minor unit; correct it or use amount_minor"))?;
            if let Some(separators) = &mut self.observed_separators {
                separators.extend(DecimalSeparator::find_in_amount(text));
            }
            let result = parse_amount(text, decimal_count, separator);
            if result.is_ok() || separator.is_some() || decimal_count < DIGIT_GROUP_LENGTH {
                return result;
            }
            // Inference selects only the decimal reading, never the one that is 1,000 times larger.
            self.needs_separator = true;
            let separator = self.inferred_separator.filter(|separator| text.contains(separator.get_character()));
            parse_amount(text, decimal_count, separator)
        })?;
        let minor = fields.parse_optional(Column::AmountMinor, |text| {
            let amount_minor = parse_amount(text, 0, separator)?;
            // `12.00` is 12 minor units or a major amount in the wrong column.
            if text
                .replace(|character: char| !character.is_ascii_digit(), "")
                .parse()
                != Ok(amount_minor)
            {
                return Err(format!(
                    "{text:?} has decimals; use an integer, or the column amount for major units"
                ));
            }
            Ok(amount_minor)
        })?;
        match (major, minor) {
            (Some(major), Some(minor)) if major != minor => Err(format!(
                "amount: it is {major} minor units, but amount_minor is {minor}"
            )),
            _ => major
                .or(minor)
                .ok_or_else(|| "amount: a value is required in amount or amount_minor".into()),
        }
    }

    fn is_rewritable(&self, text: &str) -> bool {
        let is_changed = if self.options.is_lookup {
            Uuid::try_parse(text).is_err() && is_rewritable(text)
        } else {
            is_convertible(text)
        };
        self.csv_delimiter.is_some() && is_changed
    }

    fn parse_text(&self, text: &str) -> Result<String, String> {
        // Escaping can lengthen a text beyond the limit of its field.
        if self.is_export {
            return Ok(unescape_cell(text));
        }
        if self.csv_delimiter.is_some() && is_scientific_notation(text) {
            return Err(format!(
                "{text:?} is a number that a spreadsheet has rounded; format the column as text and restore its digits"
            ));
        }
        Ok(text.to_owned())
    }

    fn parse_reference(&self, text: &str) -> Result<[u8; 16], String> {
        // The advice below would keep the id of invisible or misdecoded characters.
        if !self.options.is_lookup {
            check_characters(text).map_err(|error| error.to_string())?;
        }
        // A spreadsheet removes the leading zeros of 32 digits too, which are read as a UUID.
        let is_numeric_uuid = self.csv_delimiter.is_some()
            && !self.options.is_lookup
            && is_integer(text)
            && Uuid::try_parse(text).is_ok();
        if is_numeric_uuid || self.is_rewritable(text) {
            return Err(format!(
                "{text:?} looks like a date, number or formula that a spreadsheet would rewrite into another id. If a spreadsheet has already changed it, restore the original. Otherwise replace it with {}, which is the same id, or use a string in JSON Lines",
                Uuid::from_bytes(derive_reference_id(text))
            ));
        }
        let parse = match self.options.is_lookup {
            true => parse_lookup_reference,
            false => parse_reference,
        };
        parse(text, self.options.ignores_leading_zeros).map_err(|error| error.to_string())
    }

    /// Returns the row's date, and its previous date if this run renews it.
    fn determine_dates(
        &self,
        fields: &Fields<'_>,
        debtor_member: MemberId,
    ) -> Result<(Option<u64>, Option<u64>), String> {
        let InputOptions {
            date_ms,
            previous_date_ms,
            ..
        } = *self.options;
        let is_received =
            self.options.includes_incoming && self.options.member != Some(debtor_member);
        let date_ms = date_ms.filter(|_| !is_received);
        let cell_ms = fields.parse_optional(Column::Date, parse_date)?;
        if let (Some(cell_ms), Some(date_ms)) = (cell_ms, date_ms)
            && previous_date_ms != Some(cell_ms)
        {
            // A run renews one date, and repeats the rows of the others, also those of its own date.
            if previous_date_ms.is_some() || cell_ms == date_ms {
                return Ok((Some(cell_ms), None));
            }
            let (cell, date) = (TimeMs(cell_ms), TimeMs(date_ms));
            return Err(format!(
                "date: it is {cell}, but --date is {date}; omit --date, or pass --previous-date {cell} to give expired rows the new date"
            ));
        }
        let date_ms = date_ms.or(cell_ms);
        match previous_date_ms {
            Some(previous_ms) if date_ms <= Some(previous_ms) => Err(format!(
                "date: --previous-date {} needs a later --date",
                TimeMs(previous_ms)
            )),
            _ => Ok((date_ms, previous_date_ms)),
        }
    }

    fn determine_id(
        &mut self,
        fields: &Fields<'_>,
        body: &TransferBody,
        date_ms: Option<u64>,
    ) -> Result<[u8; 16], String> {
        let id = fields.parse_optional(Column::Id, |text| self.parse_reference(text))?;
        if *self.has_ids.get_or_insert(id.is_some()) != id.is_some() {
            return Err("id: some rows have an id and others do not".into());
        }
        if let Some(id) = id {
            return Ok(id);
        }
        for column in TEXT_COLUMNS.into_iter().filter(|_| !self.options.is_lookup) {
            fields.parse_optional(column, check_content_text)?;
        }
        if let Some(column) = TEXT_COLUMNS
            .into_iter()
            .find(|column| self.is_rewritable(fields.get_text(*column)))
        {
            let (name, text) = (column.get_name(), fields.get_text(column));
            return Err(format!(
                "{name}: a spreadsheet would rewrite {text:?}, and the saved row would be paid again; {ID_COLUMN_HINT}"
            ));
        }
        let batch_id = self.options.batch_id.as_deref().unwrap_or_default();
        (self.content_ids).derive_id(body, batch_id, date_ms, self.options.is_lookup)
    }
}

fn parse_integer<T: std::str::FromStr>(text: &str) -> Result<T, String> {
    text.parse().map_err(|_| {
        format!(
            "{text:?} is not an unsigned {}-bit integer",
            8 * size_of::<T>()
        )
    })
}
