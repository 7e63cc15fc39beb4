//! Per-row results of `transfer submit` and `transfer status`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use delmora_client::Finality;
use delmora_types::{Receipt, Slot, Transfer, TransferKey, TransferRef};
use indicatif::ProgressBar;
use uuid::Uuid;

use crate::amount::describe_amount;
use crate::error::InvalidInput;
use crate::input::Row;
use crate::network::Network;
use crate::output::{OutputFile, OutputKind, create_progress_bar};
use crate::receipt_file::ReceiptAppender;
use crate::text::escape_cell;

pub(crate) const MAX_LISTED_ROW_COUNT: usize = 20;
const RESULTS_OUTPUT: OutputKind = OutputKind {
    prefix: "line,debtor_member,id,status,slot,reason",
    is_evidence: false,
};

/// The state of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowStatus {
    /// A verified receipt proves the row.
    Finalized,
    /// As `Finalized`, in a slot that was final before this submission began.
    AlreadyFinalized,
    /// An equal transfer with this id took effect under an earlier date, and the row did not.
    PaidBeforeDate,
    /// The same under a later date that is not a recorded renewal of the row.
    PaidAfterDate,
    /// The id took effect with other content under another date, and the row was not sent.
    IdInUse,
    /// The id is finalized with other content, and the row never takes effect.
    Conflict,
    /// The transfer can no longer take effect.
    Expired,
    /// The transfer is invalid.
    Rejected,
    /// The transfer was sent and may still take effect.
    Pending,
    /// The validators have no record of the id. That is no proof, and the row may still take effect.
    Unknown,
    /// No validator can tell whether the transfer took effect.
    Indeterminate,
    /// This run did not send the row. Another run may have.
    NotSent,
}

impl RowStatus {
    /// Returns the name in result files.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Finalized => "finalized",
            Self::AlreadyFinalized => "already_finalized",
            Self::PaidBeforeDate => "paid_before_date",
            Self::PaidAfterDate => "paid_after_date",
            Self::IdInUse => "id_in_use",
            Self::Conflict => "conflict",
            Self::Expired => "expired",
            Self::Rejected => "rejected",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
            Self::Indeterminate => "indeterminate",
            Self::NotSent => "not_sent",
        }
    }

    pub(crate) fn is_finalized(self) -> bool {
        matches!(self, Self::Finalized | Self::AlreadyFinalized)
    }
}

pub(crate) fn describe_key(key: TransferKey) -> String {
    format!(
        "transfer {} of member {}",
        Uuid::from_bytes(key.id),
        key.debtor_member
    )
}

pub(crate) fn describe_content(transfer: TransferRef<'_>) -> String {
    format!(
        "{} to member {}, account {:?}, remittance {:?}",
        describe_amount(transfer.get_amount_minor().into(), transfer.get_currency()),
        transfer.get_creditor_member(),
        transfer.get_creditor_account(),
        transfer.get_remittance()
    )
}

pub(crate) struct RowResult {
    pub status: RowStatus,
    pub slot: Option<Slot>,
    pub reason: String,
    pub proof: Option<(Transfer, Receipt)>,
}

impl RowResult {
    pub fn new(status: RowStatus, reason: impl Into<String>) -> Self {
        Self {
            status,
            slot: None,
            reason: reason.into(),
            proof: None,
        }
    }

    pub fn from_finality(status: RowStatus, transfer: Transfer, finality: Finality) -> Self {
        Self {
            status,
            slot: Some(finality.slot),
            reason: String::new(),
            proof: Some((transfer, finality.receipt)),
        }
    }
}

/// The optional result files.
#[derive(Clone, Debug, Default)]
pub struct ResultPaths {
    /// CSV with one line per row.
    pub results: Option<PathBuf>,
    /// JSON Lines with the transfer and receipt of each finalized row. An existing file is extended.
    pub receipts: Option<PathBuf>,
}

/// What happened to the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The number of rows in each state.
    pub counts: BTreeMap<RowStatus, u64>,
    /// Descriptions of the first rows that are not finalized, or of the only row.
    pub details: Vec<String>,
    /// The slots for [`crate::receipt_file::anchor_receipts`].
    pub unanchored_slots: BTreeSet<Slot>,
}

impl Summary {
    /// Returns whether a row may still be paid, so that the command has to be run again.
    pub fn has_open_rows(&self) -> bool {
        use RowStatus::*;
        (self.counts.keys())
            .any(|status| matches!(status, Pending | Unknown | Indeterminate | NotSent))
    }

    /// Returns the number of rows that no receipt proves.
    pub fn count_unfinalized(&self) -> u64 {
        self.counts
            .iter()
            .filter(|(status, _)| !status.is_finalized())
            .map(|(_, count)| count)
            .sum()
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut lines = self.details.clone();
        if self.counts.values().sum::<u64>() > 1 {
            lines.extend(
                self.counts
                    .iter()
                    .map(|(status, count)| format!("{}: {count}", status.get_name())),
            );
        }
        formatter.write_str(&lines.join("\n"))
    }
}

/// A row's result without its proof.
struct Record {
    line: u64,
    reference: Box<str>,
    key: TransferKey,
    status: RowStatus,
    slot: Option<Slot>,
    reason: String,
}

impl Record {
    fn describe_result(&self) -> String {
        let Self {
            key,
            status,
            slot,
            reason,
            ..
        } = self;
        let slot = slot
            .map(|slot| format!(" in slot {slot}"))
            .unwrap_or_default();
        let separator = if reason.is_empty() { "" } else { ": " };
        let reference = match &*self.reference {
            text if text.is_empty() || Uuid::try_parse(text).is_ok() => String::new(),
            text => format!("reference {text:?}, "),
        };
        format!(
            "{reference}{}: {}{slot}{separator}{reason}",
            describe_key(*key),
            status.get_name()
        )
    }
}

fn create_results_file(path: Option<&Path>) -> Result<Option<OutputFile>> {
    path.map(|path| OutputFile::create(path, RESULTS_OUTPUT))
        .transpose()
}

/// Receives the results in any order and reports them in row order. Receipts are written as they arrive.
pub struct ResultWriter {
    records: Vec<Record>,
    results_path: Option<PathBuf>,
    receipts: Option<ReceiptAppender>,
    progress: ProgressBar,
}

impl ResultWriter {
    /// Opens the result files for `row_count` rows.
    pub fn create(network: &Network, paths: &ResultPaths, row_count: usize) -> Result<Self> {
        let open_receipts = |path: &Path| {
            let appender = ReceiptAppender::open(path, network.verifier.clone())
                .with_context(|| format!("--receipts {}", path.display()))?;
            let results_path = paths
                .results
                .as_ref()
                .and_then(|path| path.canonicalize().ok());
            ensure!(
                results_path != Some(path.canonicalize()?),
                InvalidInput("--output and --receipts name the same file".into())
            );
            Ok(appender)
        };
        // The path is only checked now, so that a killed run leaves no temporary file.
        create_results_file(paths.results.as_deref())?;
        Ok(Self {
            records: Vec::with_capacity(row_count),
            results_path: paths.results.clone(),
            receipts: paths.receipts.as_deref().map(open_receipts).transpose()?,
            progress: create_progress_bar(row_count as u64, "transfers"),
        })
    }

    pub(crate) fn write_row(&mut self, row: &Row, result: RowResult) -> Result<()> {
        self.write_result(row.line, &row.reference, row.get_key(), result)
    }

    pub(crate) fn write_result(
        &mut self,
        line: u64,
        reference: &str,
        key: TransferKey,
        result: RowResult,
    ) -> Result<()> {
        let RowResult {
            status,
            slot,
            reason,
            proof,
        } = result;
        self.records.push(Record {
            line,
            reference: reference.into(),
            key,
            status,
            slot,
            reason,
        });
        self.progress.inc(1);
        if let (Some(receipts), Some((transfer, receipt))) = (&mut self.receipts, proof) {
            receipts.append_receipt(transfer, receipt)?;
        }
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Result<Summary> {
        let unanchored_slots = self.receipts.map(ReceiptAppender::sync_file).transpose()?;
        self.records.sort_unstable_by_key(|record| record.line);
        let mut results_file = create_results_file(self.results_path.as_deref())?;
        if let Some(file) = &mut results_file {
            writeln!(file, "{},reference", RESULTS_OUTPUT.prefix)?;
            let mut writer = csv::Writer::from_writer(file);
            for Record {
                line,
                reference,
                key,
                status,
                slot,
                reason,
            } in &self.records
            {
                writer.serialize((
                    line,
                    key.debtor_member,
                    Uuid::from_bytes(key.id),
                    status.get_name(),
                    slot,
                    escape_cell(reason),
                    escape_cell(reference),
                ))?;
            }
            writer.flush()?;
        }
        results_file.map(OutputFile::commit).transpose()?;
        let mut counts = BTreeMap::new();
        for record in &self.records {
            *counts.entry(record.status).or_default() += 1;
        }
        let details = match &self.records[..] {
            [record] => vec![record.describe_result()],
            records => {
                // The rows that stopped a run come before those that it did not send.
                let (unsent, others): (Vec<_>, Vec<_>) = (records.iter())
                    .filter(|record| !record.status.is_finalized())
                    .partition(|record| record.status == RowStatus::NotSent);
                (others.into_iter().chain(unsent))
                    .take(MAX_LISTED_ROW_COUNT)
                    .map(|record| format!("line {}: {}", record.line, record.describe_result()))
                    .collect()
            }
        };
        Ok(Summary {
            counts,
            details,
            unanchored_slots: unanchored_slots.unwrap_or_default(),
        })
    }
}
