//! Compares a bank's file with the ledger.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::iter::once;

use anyhow::Result;
use delmora_types::api::Verdict;
use delmora_types::{
    Configuration, Hash, MemberId, Parameters, Slot, Transfer, TransferKey, TransferRef,
};
use uuid::Uuid;

use crate::input::{Column, Row, TransferFile, iter_row_keys, may_be_nested_retry};
use crate::text::escape_cell;
use crate::text::normalize_line_endings;

fn is_content(column: &Column) -> bool {
    !matches!(column, Column::ExpiresAtMs | Column::Id)
}

/// Yields each of `columns` that differs, with its value in the file and in the ledger.
///
/// An attempt has its own expiry, a renewal may have a derived id, and text equals its form in a CSV export.
pub(crate) fn iter_differences<'a>(
    columns: impl Iterator<Item = Column>,
    in_file: TransferRef<'a>,
    in_ledger: TransferRef<'a>,
) -> impl Iterator<Item = (Column, Cow<'a, str>, Cow<'a, str>)> {
    columns
        .filter(is_content)
        .map(move |column| {
            (
                column,
                column.format_value(in_file),
                column.format_value(in_ledger),
            )
        })
        .filter(|(_, file_value, ledger_value)| {
            file_value != ledger_value
                && escape_cell(file_value)
                    != normalize_line_endings(escape_cell(ledger_value)).trim()
        })
}

/// The number of transfers in each category of a comparison.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ComparisonCounts {
    /// In the file and the range, with the same content.
    pub matched: u64,
    /// In the file but not in the range.
    pub missing: u64,
    /// The member's transfers in the range that are not in the file.
    pub extra: u64,
    /// In both, with different content.
    pub different: u64,
}

/// What a payment under an unrelated id has in common with its row: the members, amount and currency.
pub(crate) type Amount = (MemberId, MemberId, u64, Box<str>);

pub(crate) fn get_amount(transfer: TransferRef<'_>) -> Amount {
    (
        transfer.get_debtor_member(),
        transfer.get_creditor_member(),
        transfer.get_amount_minor(),
        transfer.get_currency().into(),
    )
}

/// An [`Amount`], and for a nested retry the [hash](hash_content) of the content, which is that of its row.
type CandidateKey = (Amount, Option<Hash>);

/// Hashes the values that [`iter_differences`] compares.
fn hash_content(columns: &[Column], transfer: TransferRef<'_>) -> Hash {
    let mut bytes = Vec::new();
    for column in columns.iter().filter(|column| is_content(column)) {
        let value = column.format_value(transfer);
        let value = normalize_line_endings(escape_cell(&value));
        bytes.extend(value.trim().len().to_be_bytes());
        bytes.extend(value.trim().as_bytes());
    }
    Hash::compute(&[&bytes])
}

/// The transfers without a row that have the [`CandidateKey`] of some rows, and no more than those.
#[derive(Default)]
struct Candidates {
    row_count: usize,
    transfers: Vec<(Slot, Transfer)>,
    /// How many of `transfers` are reported with a row.
    reported_count: usize,
}

/// Receives the applied transfers of a range and writes each difference from a file as CSV.
pub struct Comparison<'a> {
    member: MemberId,
    includes_incoming: bool,
    /// See [`delmora_client::ClientConfig::has_unique_ids`].
    pub has_unique_ids: bool,
    /// A column that the file lacks is not compared.
    columns: Vec<Column>,
    /// A matched row is removed.
    rows: Vec<Option<&'a Row>>,
    indices_by_key: HashMap<TransferKey, Vec<usize>>,
    /// It is built for the first transfer without a row.
    candidates_by_amount: Option<BTreeMap<CandidateKey, Candidates>>,
    parameters: Parameters,
    writer: csv::Writer<&'a mut dyn Write>,
    counts: ComparisonCounts,
}

impl<'a> Comparison<'a> {
    /// `file` should list every transfer that `member` sent and, with `includes_incoming`, received.
    pub fn new(
        configuration: &Configuration,
        file: &'a TransferFile,
        member: MemberId,
        includes_incoming: bool,
        writer: &'a mut dyn Write,
    ) -> Result<Self> {
        let mut writer = csv::Writer::from_writer(writer);
        writer.write_record([
            "difference",
            "line",
            "slot",
            "debtor_member",
            "id",
            "creditor_member",
            "amount_minor",
            "currency",
            "field",
            "file_value",
            "ledger_value",
            "reference",
        ])?;
        let columns = Column::iter_body_fields()
            .filter(|column| *column == Column::AmountMinor || file.columns.contains(column))
            .collect();
        let mut indices_by_key = HashMap::new();
        for (index, row) in file.rows.iter().enumerate() {
            for key in row.iter_keys() {
                (indices_by_key.entry(key))
                    .or_insert_with(|| Vec::with_capacity(1))
                    .push(index);
            }
        }
        Ok(Self {
            member,
            includes_incoming,
            has_unique_ids: false,
            columns,
            rows: file.rows.iter().map(Some).collect(),
            indices_by_key,
            candidates_by_amount: None,
            parameters: configuration.get_parameters().clone(),
            writer,
            counts: ComparisonCounts::default(),
        })
    }

    /// Returns whether `member` is the debtor or the creditor of every row.
    pub(crate) fn is_within_statement(&self, member: MemberId) -> bool {
        self.rows.iter().flatten().all(|row| row.has_party(member))
    }

    /// Of several rows that `transfer` can have paid, it takes the one with its expiry, or else the first.
    /// It also returns whether `transfer` can be a payment of another date instead.
    fn take_matching_row(
        &mut self,
        timestamp_ms: u64,
        transfer: TransferRef<'_>,
    ) -> Option<(&'a Row, bool)> {
        let classify_row = |index: &usize| {
            let row = self.rows[*index]?;
            let has_other_expiry =
                row.unsigned.as_ref().get_expires_at_ms() != transfer.get_expires_at_ms();
            let verdict = row.classify_id_use(transfer, timestamp_ms, &self.parameters);
            matches!(verdict, None | Some(Verdict::Finalized)).then_some((
                verdict.is_none(),
                has_other_expiry,
                *index,
            ))
        };
        let (is_ambiguous, _, index) = (iter_row_keys(transfer.get_key())
            .flat_map(|key| self.indices_by_key.get(&key))
            .flatten())
        .filter_map(classify_row)
        .min()?;
        Some((
            self.rows[index].take()?,
            is_ambiguous && !self.has_unique_ids,
        ))
    }

    pub(crate) fn add_transfer(
        &mut self,
        (slot, timestamp_ms): (Slot, u64),
        transfer: TransferRef<'_>,
    ) -> Result<()> {
        let Some((row, is_ambiguous)) = self.take_matching_row(timestamp_ms, transfer) else {
            if transfer.get_debtor_member() == self.member
                || (self.includes_incoming && transfer.get_creditor_member() == self.member)
            {
                self.add_unmatched_transfer(slot, transfer)?;
            }
            return Ok(());
        };
        let mut is_different = is_ambiguous;
        if is_ambiguous {
            let column = Column::ExpiresAtMs;
            let [file_value, ledger_value] =
                [row.unsigned.as_ref(), transfer].map(|transfer| column.format_value(transfer));
            self.write_difference(
                ("different", Some(row), Some(slot)),
                transfer,
                [column.get_name(), &file_value, &ledger_value],
            )?;
        }
        if !row.unsigned.as_ref().is_same_payment(transfer) {
            for (column, file_value, ledger_value) in iter_differences(
                self.columns.clone().into_iter(),
                row.unsigned.as_ref(),
                transfer,
            ) {
                is_different = true;
                self.write_difference(
                    ("different", Some(row), Some(slot)),
                    transfer,
                    [column.get_name(), &file_value, &ledger_value],
                )?;
            }
        }
        *(if is_different {
            &mut self.counts.different
        } else {
            &mut self.counts.matched
        }) += 1;
        Ok(())
    }

    /// Keeps `transfer` if it may have paid a row as a nested retry, or under a gateway's id for the row's UETR.
    fn add_unmatched_transfer(&mut self, slot: Slot, transfer: TransferRef<'_>) -> Result<()> {
        let candidates_by_amount = self.candidates_by_amount.get_or_insert_with(|| {
            let mut by_amount = BTreeMap::<CandidateKey, Candidates>::new();
            for row in self.rows.iter().flatten().map(|row| row.unsigned.as_ref()) {
                for content in [Some(hash_content(&self.columns, row)), None] {
                    let key = (get_amount(row), content);
                    by_amount.entry(key).or_default().row_count += 1;
                }
            }
            by_amount
        });
        let retry_content =
            may_be_nested_retry(transfer.get_key()).then(|| hash_content(&self.columns, transfer));
        for content in retry_content.map(Some).into_iter().chain([None]) {
            if let Some(candidates) = candidates_by_amount.get_mut(&(get_amount(transfer), content))
                && candidates.transfers.len() < candidates.row_count
            {
                candidates.transfers.push((slot, transfer.to_transfer()));
                return Ok(());
            }
        }
        self.write_extra(slot, transfer)
    }

    fn write_extra(&mut self, slot: Slot, transfer: TransferRef<'_>) -> Result<()> {
        self.counts.extra += 1;
        self.write_difference(("extra", None, Some(slot)), transfer, ["", "", ""])
    }

    /// `configuration` is the latest, and tells which debtors have a gateway. A row of theirs is not `missing` if
    /// a transfer without a row has its [`Amount`]: that may be its payment, so their ids are `different`.
    /// For any debtor, that holds for a transfer with the row's content that may be a nested retry.
    pub(crate) fn finish(mut self, configuration: &Configuration) -> Result<ComparisonCounts> {
        let mut candidates_by_amount = self.candidates_by_amount.take().unwrap_or_default();
        let mut missing_rows = Vec::new();
        for row in Vec::from_iter(self.rows.drain(..).flatten()) {
            let in_file = row.unsigned.as_ref();
            let has_gateway = configuration.has_gateway(in_file.get_debtor_member());
            let has_transfers = |key: &CandidateKey| {
                (candidates_by_amount.get(key)).is_some_and(|other| !other.transfers.is_empty())
            };
            let key = once(Some(hash_content(&self.columns, in_file)))
                .chain(has_gateway.then_some(None))
                .map(|content| (get_amount(in_file), content))
                .find(has_transfers);
            let Some(candidates) = key.and_then(|key| candidates_by_amount.get_mut(&key)) else {
                missing_rows.push(row);
                continue;
            };
            // With fewer transfers than rows, any of the rows may be the paid one.
            candidates.reported_count =
                (candidates.transfers.len()).min(candidates.reported_count + 1);
            let (slot, transfer) = &candidates.transfers[candidates.reported_count - 1];
            let [file_value, ledger_value] =
                [in_file, transfer.as_ref()].map(|transfer| Column::Id.format_value(transfer));
            self.counts.different += 1;
            self.write_difference(
                ("different", Some(row), Some(*slot)),
                transfer.as_ref(),
                [Column::Id.get_name(), &file_value, &ledger_value],
            )?;
        }
        for candidates in candidates_by_amount.values() {
            for (slot, transfer) in &candidates.transfers[candidates.reported_count..] {
                self.write_extra(*slot, transfer.as_ref())?;
            }
        }
        self.counts.missing = missing_rows.len() as u64;
        for row in missing_rows {
            self.write_difference(
                ("missing", Some(row), None),
                row.unsigned.as_ref(),
                ["", "", ""],
            )?;
        }
        self.writer.flush()?;
        Ok(self.counts)
    }

    fn write_difference(
        &mut self,
        (kind, row, slot): (&str, Option<&Row>, Option<Slot>),
        transfer: TransferRef<'_>,
        field: [&str; 3],
    ) -> Result<()> {
        let location = (kind, row.map(|row| row.line), slot);
        let reference = row.map(|row| escape_cell(&row.reference));
        let content = (
            transfer.get_debtor_member(),
            Uuid::from_bytes(transfer.get_id()),
            transfer.get_creditor_member(),
            transfer.get_amount_minor(),
            transfer.get_currency(),
        );
        Ok(self
            .writer
            .serialize((location, content, field.map(escape_cell), reference))?)
    }
}
