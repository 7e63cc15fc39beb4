//! Verifies a receipts file offline.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{Fingerprints, GenesisVerifier, Transfer, Verifier, print_diagnostic};

use crate::amount::Totals;
use crate::anchors::verify_anchors;
use crate::carried_proofs::add_carried_proofs;
use crate::export::{ExportFormat, write_csv_rows};
use crate::receipt_file::{ABSENT_SIGNATURE, StoredLine, StoredReceipt, iter_complete_lines};
use crate::results::{MAX_LISTED_ROW_COUNT, describe_content, describe_key};

/// What a receipts file proves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceiptReport {
    /// The number of distinct payments that are proved to have taken effect.
    pub transfer_count: u64,
    /// The number of receipts that repeat one of them.
    pub repeat_count: u64,
    /// The number of other transfers, whose version 1 receipts prove only their inclusion.
    pub inclusion_only_count: usize,
    /// The sum of the distinct payments.
    pub totals: Totals,
    /// Descriptions of the first payments.
    pub details: Vec<String>,
}

/// Returns whether the signature is valid in any known configuration. `key_verifiers` caches those by number.
fn is_signed_by_debtor(
    transfer: &Transfer,
    verifier: &ProofVerifier,
    key_verifiers: &mut Vec<GenesisVerifier>,
) -> Result<bool> {
    let last_number = key_verifiers.len() - 1;
    for (number, proof) in (last_number..).zip(verifier.list_proofs(last_number as u64)) {
        let configuration = proof.build_configuration(key_verifiers[number].get_configuration())?;
        key_verifiers.push(GenesisVerifier::new(&configuration));
    }
    Ok((key_verifiers.iter().rev()).any(|keys| keys.verify_batch(&[], &[transfer.as_ref()])))
}

/// Verifies every line of a receipts file, and lists each payment once in `listing`, as CSV.
pub fn verify_receipts(
    verifier: &ProofVerifier,
    path: &Path,
    mut listing: Option<&mut dyn Write>,
) -> Result<ReceiptReport> {
    listing
        .as_mut()
        .map(|listing| listing.write_all(ExportFormat::Csv.get_output_kind().prefix.as_bytes()))
        .transpose()?;
    let mut report = ReceiptReport::default();
    let (mut applied, mut included) = (HashMap::new(), HashSet::new());
    let mut verify_receipt = |(transfer, receipt): (Transfer, StoredReceipt)| {
        let Fingerprints { exact, undated } = Fingerprints::compute(transfer.as_ref());
        let receipt = match receipt {
            StoredReceipt::Effect(receipt) => receipt,
            StoredReceipt::Inclusion {
                proof,
                header,
                certificate,
            } => {
                proof.verify(transfer.as_ref(), &header)?;
                certificate.check_header(&header)?;
                included.insert(undated);
                let history = verifier.get_history();
                let (configuration, signatures) = history.get_signers(header.slot);
                return Ok(certificate.verify(configuration, signatures)?);
            }
        };
        verifier.verify_receipt(&transfer, &receipt)?;
        let block = (receipt.header.slot, receipt.certificate.block_hash);
        if let Some(earlier_block) = applied.insert((exact, undated), block) {
            if earlier_block != block {
                print_diagnostic!(
                    "{} in slot {} was also in slot {}, so one of these blocks is void; `delmora transfer status` shows the valid slot",
                    describe_key(transfer.as_ref().get_key()),
                    block.0,
                    earlier_block.0
                );
            }
            report.repeat_count += 1;
            return Ok(());
        }
        let transfer = transfer.as_ref();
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
            write_csv_rows(
                receipt.header.slot,
                receipt.header.timestamp_ms,
                None,
                [transfer],
                &mut row,
            )?;
            listing.write_all(&row)?;
        }
        anyhow::Ok(())
    };
    let mut anchored_hashes = BTreeSet::new();
    let mut key_verifiers = vec![GenesisVerifier::new(verifier.get_genesis())];
    let mut false_signature_line = None;
    let mut verify_line = |number: u64, line: &[u8]| {
        let line = StoredLine::parse_line(line)?;
        add_carried_proofs(&line.configuration_proofs, verifier)?;
        anchored_hashes.extend(verify_anchors(&line.anchors, verifier)?);
        let receipts = line.into_receipts()?;
        for (transfer, receipt) in &receipts {
            let signature = transfer.as_ref().get_signature();
            if ![receipt.get_signature(), ABSENT_SIGNATURE].contains(&signature)
                && !is_signed_by_debtor(transfer, verifier, &mut key_verifiers)?
            {
                false_signature_line.get_or_insert(number);
            }
        }
        receipts.into_iter().try_for_each(&mut verify_receipt)
    };
    for item in iter_complete_lines(&File::open(path)?) {
        let (number, line) = item?;
        verify_line(number, &line).with_context(|| format!("line {number}"))?;
    }
    ensure!(
        applied.len() + included.len() > 0,
        "the file has no receipts"
    );
    if let Some(number) = false_signature_line {
        bail!(
            "line {number}: transfer.signature is neither receipt.signature nor a signature of the debtor; `delmora transfer status FILE --receipts NEW_FILE` fetches the receipts again"
        );
    }
    verifier.confirm_hashes(&anchored_hashes);
    for (_, undated) in applied.keys() {
        included.remove(undated);
    }
    report.inclusion_only_count = included.len();
    Ok(report)
}
