//! Verifies a receipts file, offline or against the chain.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{Fingerprints, Hash, Marker, Slot, Transfer};

use super::live::{SavedSlot, find_void_slots};
use crate::amount::Totals;
use crate::export::{ExportFormat, write_csv_rows};
use crate::network::Network;
use crate::receipt_file::{LineVerifier, iter_complete_lines};
use crate::results::MAX_LISTED_ROW_COUNT;
use crate::row_result::{describe_content, describe_key};

type Fingerprint = [u8; 16];

/// What a receipts file proves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceiptReport {
    /// The number of distinct payments that are proved to have taken effect.
    pub transfer_count: u64,
    /// The number of distinct markers, such as cancellations. They are in no total or listing.
    pub marker_count: u64,
    /// The number of receipts that repeat one of them.
    pub repeat_count: u64,
    /// The number of void receipts, each of which has a valid replacement.
    pub void_count: usize,
    /// The number of other transfers, whose version 1 receipts prove only their inclusion.
    pub inclusion_only_count: usize,
    /// The number of payments and markers whose only proof is void once its validator set has ended.
    pub provisional_count: u64,
    /// The sum of the distinct payments.
    pub totals: Totals,
    /// Descriptions of the first payments and markers.
    pub details: Vec<String>,
}

/// What one verified receipt states.
struct ProvedPayment {
    transfer: Transfer,
    /// The exact and the undated fingerprint of `transfer`.
    fingerprints: (Fingerprint, Fingerprint),
    slot: Slot,
    timestamp_ms: u64,
    outcomes_root: Hash,
    /// Whether only `f + 1` signatures in the file prove the slot.
    is_provisional: bool,
}

/// The verified content of a receipts file.
struct VerifiedFile {
    payments: Vec<ProvedPayment>,
    /// The undated fingerprints of the transfers with version 1 receipts.
    included: HashSet<Fingerprint>,
}

/// Verifies every line of a receipts file offline, and lists each payment once in `listing`, as CSV.
pub fn verify_receipts(
    verifier: &ProofVerifier,
    path: &Path,
    listing: Option<&mut dyn Write>,
) -> Result<ReceiptReport> {
    build_report(verify_file(verifier, path)?, listing)
}

/// Like [`verify_receipts`], and requires a receipt of each payment whose slot has the same outcomes in the
/// chain of `network`. A receipt of a slot that an override gave up is void, although its signatures are valid.
pub async fn confirm_receipts(
    network: &Network,
    path: &Path,
    listing: Option<&mut dyn Write>,
) -> Result<ReceiptReport> {
    let mut file = verify_file(&network.verifier.create_file_verifier(), path)?;
    let get_slot = |payment: &ProvedPayment| {
        SavedSlot::from_outcomes_root(
            payment.slot,
            Some(payment.timestamp_ms),
            payment.outcomes_root,
        )
    };
    let void_slots = (find_void_slots(network, file.payments.iter().map(get_slot).collect()).await)
        .context("validators did not confirm the slots of its receipts; --genesis verifies only their signatures, offline")?;
    let is_void = |payment: &mut ProvedPayment| void_slots.contains(&get_slot(payment));
    let void_payments = Vec::from_iter(file.payments.extract_if(.., is_void));
    let confirmed: HashSet<_> = file
        .payments
        .iter()
        .map(|payment| payment.fingerprints)
        .collect();
    for payment in &void_payments {
        ensure!(
            confirmed.contains(&payment.fingerprints),
            "the receipt of {} is VOID: the chain has other outcomes in slot {}. `delmora transfer status FILE --receipts FILE` shows which transfers took effect, and adds their receipts",
            describe_key(payment.transfer.as_ref().get_key()),
            payment.slot
        );
    }
    Ok(ReceiptReport {
        void_count: void_payments.len(),
        ..build_report(file, listing)?
    })
}

fn build_report(
    mut file: VerifiedFile,
    mut listing: Option<&mut dyn Write>,
) -> Result<ReceiptReport> {
    listing
        .as_mut()
        .map(|listing| listing.write_all(ExportFormat::Csv.get_output_kind().prefix.as_bytes()))
        .transpose()?;
    let (mut report, mut slots) = (ReceiptReport::default(), HashMap::new());
    for payment in file.payments {
        let (transfer, slot) = (payment.transfer.as_ref(), payment.slot);
        if let Some(other_slot) = slots.insert(payment.fingerprints, slot) {
            ensure!(
                other_slot == slot,
                "{} has receipts of slots {other_slot} and {slot}, so one is void; pass --config, so that validators confirm the other. `delmora transfer status FILE --receipts NEW_FILE` saves only valid receipts",
                describe_key(transfer.get_key())
            );
            report.repeat_count += 1;
            continue;
        }
        report.provisional_count += u64::from(payment.is_provisional);
        file.included.remove(&payment.fingerprints.1);
        if let Some(marker) = transfer.get_marker() {
            report.marker_count += 1;
            if report.details.len() < MAX_LISTED_ROW_COUNT {
                let content = match marker {
                    Marker::Cancel => "cancelled".into(),
                    _ => describe_content(transfer),
                };
                report.details.push(format!(
                    "{} in slot {slot}: {content}",
                    describe_key(transfer.get_key())
                ));
            }
            continue;
        }
        report.transfer_count += 1;
        report.totals.add_transfer(transfer);
        if report.details.len() < MAX_LISTED_ROW_COUNT {
            let (key, content) = (describe_key(transfer.get_key()), describe_content(transfer));
            report
                .details
                .push(format!("{key} in slot {slot}: {content}"));
        }
        if let Some(listing) = &mut listing {
            let mut row = Vec::new();
            write_csv_rows(slot, payment.timestamp_ms, None, [transfer], &mut row)?;
            listing.write_all(&row)?;
        }
    }
    report.inclusion_only_count = file.included.len();
    Ok(report)
}

fn verify_file(verifier: &ProofVerifier, path: &Path) -> Result<VerifiedFile> {
    let (mut payments, mut included) = (Vec::<ProvedPayment>::new(), HashSet::new());
    let mut line_verifier = LineVerifier::new(verifier.get_genesis());
    for item in iter_complete_lines(File::open(path)?) {
        let (number, text) = item?;
        let line = (line_verifier.verify_line(number, &text, verifier))
            .with_context(|| format!("line {number}"))?;
        for transfer in line.included {
            included.insert(Fingerprints::compute(transfer.as_ref()).undated);
        }
        for (transfer, receipt) in line.receipts {
            let Fingerprints { exact, undated } = Fingerprints::compute(transfer.as_ref());
            payments.push(ProvedPayment {
                transfer,
                fingerprints: (exact, undated),
                slot: receipt.header.slot,
                timestamp_ms: receipt.header.timestamp_ms,
                outcomes_root: *receipt.get_outcomes_root(),
                // A slot of protocol version 1 has no other proof.
                is_provisional: receipt.get_commitment().is_some()
                    && !verifier.is_permanent(&receipt),
            });
        }
    }
    ensure!(
        payments.len() + included.len() > 0,
        "the file has no receipts"
    );
    line_verifier.finish_file(verifier)?;
    for payment in &mut payments {
        payment.is_provisional &= !line_verifier.has_anchor(payment.slot);
    }
    Ok(VerifiedFile { payments, included })
}
