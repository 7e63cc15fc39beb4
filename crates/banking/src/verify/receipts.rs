//! Verifies a receipts file offline.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::Genesis;

use crate::amount::Totals;
use crate::export::{write_csv_header, write_csv_rows};
use crate::receipt_file::{ReceiptLine, iter_receipt_lines};
use crate::results::{MAX_LISTED_ROW_COUNT, describe_content, describe_key};

/// What a receipts file proves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceiptReport {
    /// The number of distinct payments.
    pub transfer_count: u64,
    /// The number of lines that repeat one of them.
    pub repeat_count: u64,
    /// The sum of the distinct payments.
    pub totals: Totals,
    /// Descriptions of the first payments.
    pub details: Vec<String>,
}

/// Verifies every line of a receipts file against `genesis`, and lists each payment once in `listing`, as CSV.
pub fn verify_receipts(
    genesis: &Genesis,
    path: &Path,
    mut listing: Option<&mut dyn Write>,
) -> Result<ReceiptReport> {
    let verifier = ProofVerifier::new(genesis.clone());
    listing.as_mut().map(write_csv_header).transpose()?;
    let (mut report, mut payments) = (ReceiptReport::default(), HashSet::new());
    for item in iter_receipt_lines(&File::open(path)?) {
        let (number, line) = item?;
        let ReceiptLine {
            transfer, receipt, ..
        } = verify_line(&verifier, &line).with_context(|| format!("line {number}"))?;
        let transfer = transfer.as_ref();
        if !payments.insert(transfer.compute_body_hash()) {
            report.repeat_count += 1;
            continue;
        }
        report.transfer_count += 1;
        report.totals.add_transfer(transfer);
        if report.details.len() < MAX_LISTED_ROW_COUNT {
            let (key, content) = (describe_key(transfer.get_key()), describe_content(transfer));
            report
                .details
                .push(format!("{key} in slot {}: {content}", receipt.header.slot));
        }
        if let Some(listing) = &mut listing {
            let mut row = Vec::new();
            write_csv_rows(&receipt.header, [transfer], &mut row)?;
            listing.write_all(&row)?;
        }
    }
    ensure!(report.transfer_count > 0, "the file has no receipts");
    Ok(report)
}

fn verify_line(verifier: &ProofVerifier, line: &[u8]) -> Result<ReceiptLine> {
    let line: ReceiptLine = serde_json::from_slice(line)?;
    verifier.verify_receipt(&line.transfer, &line.receipt)?;
    Ok(line)
}
