//! The result files and the summary of `transfer submit`, `status` and `cancel`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::Client;
use delmora_types::{Slot, TransferKey};
use indicatif::ProgressBar;
use uuid::Uuid;

use crate::error::InvalidInput;
use crate::network::Network;
use crate::output::{OutputFile, OutputKind, create_progress_bar};
use crate::receipt_file::ReceiptAppender;
use crate::row_result::{RowResult, RowStatus, Subject, describe_key};
use crate::spool::Spool;
use crate::text::escape_cell;

pub(crate) const MAX_LISTED_ROW_COUNT: usize = 20;
const RESULTS_OUTPUT: OutputKind = OutputKind {
    prefix: "line,debtor_member,id,status,slot,reason",
    is_evidence: false,
};

/// The optional result files.
#[derive(Clone, Debug, Default)]
pub struct ResultPaths {
    /// CSV with one line per row.
    pub results: Option<PathBuf>,
    /// JSON Lines with the transfer and receipt of each finalized or cancelled row. An existing file is extended.
    pub receipts: Option<PathBuf>,
}

/// What happened to the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The number of rows in each state.
    pub counts: BTreeMap<RowStatus, u64>,
    /// Descriptions of the first rows that did not succeed, or of the only row.
    pub details: Vec<String>,
    /// The slots for [`crate::receipt_file::anchor_receipts`].
    pub unanchored_slots: BTreeSet<Slot>,
}

impl Summary {
    /// Returns whether a row may still be paid.
    pub fn has_open_rows(&self) -> bool {
        self.counts.keys().any(|status| !status.is_final())
    }

    /// Returns the number of rows that no cancel marker has used.
    pub fn count_uncancelled(&self) -> u64 {
        self.counts.values().sum::<u64>() - self.counts.get(&RowStatus::Cancelled).unwrap_or(&0)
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
            // Two statuses have the name `expired`.
            let counts = Vec::from_iter(
                self.counts
                    .iter()
                    .map(|(status, count)| (status.get_name(), count)),
            );
            for group in counts.chunk_by(|left, right| left.0 == right.0) {
                let count: u64 = group.iter().map(|(_, count)| *count).sum();
                lines.push(format!("{}: {count}", group[0].0));
            }
        }
        formatter.write_str(&lines.join("\n"))
    }
}

/// A row's result without its status and its proof.
#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    reference: Box<str>,
    key: TransferKey,
    slot: Option<Slot>,
    reason: String,
}

impl Record {
    fn describe_result(&self, status: RowStatus) -> String {
        let Self {
            key, slot, reason, ..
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
    records: Spool<Record>,
    /// The line, the index in `records` and the status of each result.
    entries: Vec<(u64, u32, RowStatus)>,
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
            records: Spool::default(),
            entries: Vec::with_capacity(row_count),
            results_path: paths.results.clone(),
            receipts: paths.receipts.as_deref().map(open_receipts).transpose()?,
            progress: create_progress_bar(row_count as u64, "transfers"),
        })
    }

    pub(crate) fn write_result(&mut self, subject: Subject<'_>, result: RowResult) -> Result<()> {
        let (line, reference, key) = subject.get_label();
        let RowResult {
            status,
            slot,
            reason,
            proof,
        } = result;
        (self.entries).push((line, self.records.count_items() as u32, status));
        self.records.push_item(&Record {
            reference: reference.into(),
            key,
            slot,
            reason,
        });
        self.progress.inc(1);
        if let (Some(receipts), Some((transfer, receipt))) = (&mut self.receipts, proof) {
            receipts.append_receipt(transfer, receipt)?;
        }
        Ok(())
    }

    /// Precedes [`Self::finish`], so that a row is reported only once its receipt outlasts the validator set.
    pub(crate) async fn append_quorum_votes(&mut self, client: &Client) -> Result<()> {
        match &mut self.receipts {
            Some(receipts) => receipts.append_quorum_votes(client).await,
            None => Ok(()),
        }
    }

    /// The summary describes the rows whose status fails `is_success`.
    pub(crate) fn finish(mut self, is_success: fn(RowStatus) -> bool) -> Result<Summary> {
        let unanchored_slots = self.receipts.map(ReceiptAppender::sync_file).transpose()?;
        self.entries.sort_unstable();
        let read_record = |index: u32| self.records.read_item(index as usize);
        let mut results_file = create_results_file(self.results_path.as_deref())?;
        if let Some(file) = &mut results_file {
            writeln!(file, "{},reference", RESULTS_OUTPUT.prefix)?;
            let mut writer = csv::Writer::from_writer(file);
            for &(line, index, status) in &self.entries {
                let Record {
                    reference,
                    key,
                    slot,
                    reason,
                } = read_record(index);
                writer.serialize((
                    line,
                    key.debtor_member,
                    Uuid::from_bytes(key.id),
                    status.get_name(),
                    slot,
                    escape_cell(&reason),
                    escape_cell(&reference),
                ))?;
            }
            writer.flush()?;
        }
        results_file.map(OutputFile::commit).transpose()?;
        let mut counts = BTreeMap::new();
        for (.., status) in &self.entries {
            *counts.entry(*status).or_default() += 1;
        }
        let details = match &self.entries[..] {
            [(_, index, status)] => vec![read_record(*index).describe_result(*status)],
            entries => {
                let iter_failures = |is_unsent: bool| {
                    (entries.iter()).filter(move |(.., status)| {
                        !is_success(*status) && (*status == RowStatus::NotSent) == is_unsent
                    })
                };
                // The rows that stopped a run come before those that it did not send.
                (iter_failures(false).chain(iter_failures(true)))
                    .take(MAX_LISTED_ROW_COUNT)
                    .map(|(line, index, status)| {
                        format!(
                            "line {line}: {}",
                            read_record(*index).describe_result(*status)
                        )
                    })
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
