//! Adds receipts to a file.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_client::{Client, ProofVerifier};
use delmora_types::governance::ConfigurationHistory;
use delmora_types::{Hash, Receipt, Slot, Transfer};

use super::encoder::ReceiptEncoder;
use super::line::{StoredLine, StoredReceipt};
use super::reader::{is_torn_line, iter_receipt_lines};
use crate::anchors::{Anchor, AnchorSource};
use crate::output::sync_parent_directory;

/// Appends the receipts that a file lacks. It holds the file's lock, so runs can share a file.
pub(crate) struct ReceiptAppender {
    file: File,
    path: PathBuf,
    /// See [`compute_receipt_key`].
    stored_body_hashes: HashSet<[u8; 16]>,
    /// The slots of the file's earlier receipts that have only `f + 1` signatures and no anchor.
    stored_unanchored_slots: HashSet<Slot>,
    /// The slots of this run's receipts whose stored proof may have only `f + 1` signatures.
    unanchored_slots: BTreeSet<Slot>,
    verifier: Arc<ProofVerifier>,
    encoder: ReceiptEncoder,
    /// A killed run loses these, and the next run fetches them again.
    collected: Vec<(Transfer, Receipt)>,
}

impl ReceiptAppender {
    /// Creates `path` with mode 0600, or opens it if it is a receipts file.
    pub fn open(path: &Path, verifier: Arc<ProofVerifier>) -> Result<Self> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)?;
        ensure!(file.metadata()?.is_file(), "it is not a regular file");
        file.lock()?;
        // Concatenated files repeat proofs.
        let (mut proof_slots, mut minority_slots) = (HashSet::new(), HashSet::new());
        let (mut anchored_slots, window) = (
            HashSet::new(),
            verifier.get_genesis().get_parameters().window,
        );
        let (mut stored_body_hashes, mut is_terminated) = (HashSet::new(), true);
        let (mut torn_tail_bytes, history) = (0, verifier.get_history());
        for item in iter_receipt_lines(&file) {
            let (number, line) = item?;
            let describe_error = || format!("line {number} is not a receipt; choose another file");
            // A file that holds only zeros may be another program's.
            if is_torn_line(&line) && (number > 1 || line[0] != 0) {
                torn_tail_bytes += line.len() as u64;
                continue;
            }
            torn_tail_bytes = 0;
            let stored = StoredLine::parse_line(&line).with_context(describe_error)?;
            proof_slots.extend(
                (stored.configuration_proofs.iter()).map(|proof| proof.amendment.first_slot),
            );
            anchored_slots
                .extend((stored.anchors.iter()).map(|anchor| anchor.get_anchored_slot(window)));
            for (transfer, receipt) in stored.into_receipts().with_context(describe_error)? {
                if let StoredReceipt::Effect(receipt) = receipt
                    && !needs_replacement(&receipt, &history)
                {
                    stored_body_hashes.insert(compute_receipt_key(&transfer, &receipt));
                    if !verifier.is_permanent(&receipt) {
                        minority_slots.insert(receipt.header.slot);
                    }
                }
            }
            is_terminated = line.ends_with(b"\n");
        }
        if torn_tail_bytes > 0 {
            file.set_len(file.metadata()?.len() - torn_tail_bytes)?;
        }
        if !is_terminated {
            file.write_all(b"\n")?;
        }
        Ok(Self {
            file,
            path: path.to_owned(),
            stored_body_hashes,
            stored_unanchored_slots: &minority_slots - &anchored_slots,
            unanchored_slots: BTreeSet::new(),
            verifier,
            encoder: ReceiptEncoder::new(proof_slots.len() as u64),
            collected: Vec::new(),
        })
    }

    /// Adds `receipt`, which must be valid for `transfer`.
    pub fn append_receipt(&mut self, transfer: Transfer, receipt: Receipt) -> Result<()> {
        let is_stored = !(self.stored_body_hashes).insert(compute_receipt_key(&transfer, &receipt));
        let needs_anchor = match is_stored {
            true => self.stored_unanchored_slots.contains(&receipt.header.slot),
            false => !self.verifier.is_permanent(&receipt),
        };
        // A slot of protocol version 1 has no commitment that an anchor could confirm.
        if needs_anchor && receipt.get_commitment().is_some() {
            self.unanchored_slots.insert(receipt.header.slot);
        }
        if is_stored {
            return Ok(());
        }
        self.collected.push((transfer, receipt));
        if self.collected.len() >= ReceiptEncoder::MAX_COLLECTED_COUNT {
            self.write_collected()
                .with_context(|| self.describe_write_error())?;
        }
        Ok(())
    }

    fn write_collected(&mut self) -> Result<()> {
        let pairs = std::mem::take(&mut self.collected);
        let bytes = self.encoder.encode_receipts(pairs, Some(&self.verifier))?;
        Ok(self.file.write_all(&bytes)?)
    }

    /// Adds verified `anchors`.
    pub(super) fn append_anchors(&mut self, anchors: &[Anchor]) -> Result<()> {
        let bytes = self.encoder.encode_anchors(anchors, Some(&self.verifier))?;
        (self.file.write_all(&bytes)).with_context(|| self.describe_write_error())
    }

    /// Writes the collected receipts together with the execution votes of a quorum, which follow a receipt within a
    /// round trip. From the first slot that lacks them, the anchors are left to [`super::anchor_receipts`].
    pub async fn append_quorum_votes(&mut self, client: &Client) -> Result<()> {
        let (source, mut anchors) = (AnchorSource::new(client, &self.verifier), Vec::new());
        while let Some(slot) = self.unanchored_slots.first()
            && let Some(proof) = source.wait_for_quorum_votes(*slot).await
        {
            anchors.push(Anchor::Slot(proof));
            self.unanchored_slots.pop_first();
        }
        if anchors.is_empty() {
            return Ok(());
        }
        (self.write_collected()).with_context(|| self.describe_write_error())?;
        self.append_anchors(&anchors)
    }

    /// Makes the appended receipts durable, and returns the slots for [`super::anchor_receipts`].
    pub fn sync_file(mut self) -> Result<BTreeSet<Slot>> {
        let mut sync_all = || {
            self.write_collected()?;
            self.file.sync_all()?;
            sync_parent_directory(&self.path)
        };
        sync_all().with_context(|| self.describe_write_error())?;
        Ok(std::mem::take(&mut self.unanchored_slots))
    }

    fn describe_write_error(&self) -> String {
        format!("cannot write {}", self.path.display())
    }
}

/// It covers the block's hash, since a body is paid again after an override has voided its block.
fn compute_receipt_key(transfer: &Transfer, receipt: &Receipt) -> [u8; 16] {
    let hash = Hash::compute(&[
        &receipt.certificate.block_hash.0,
        transfer.as_ref().get_body(),
    ]);
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// A slot of protocol version 1 has no anchor, so only a later set's signatures replace those of an ended set.
fn needs_replacement(receipt: &Receipt, history: &ConfigurationHistory) -> bool {
    receipt.get_commitment().is_none()
        && (history.check_signers(receipt.get_minority_signatures())).is_err()
}

impl Drop for ReceiptAppender {
    /// Keeps the receipts of a run that fails. That run reports its own error.
    fn drop(&mut self) {
        let _ = self.write_collected();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use delmora_types::{Genesis, Signature};

    use super::*;
    use crate::receipt_file::line::NewLine;
    use crate::verify::verify_receipts;

    #[test]
    fn a_false_transfer_signature_is_neither_verified_nor_saved() {
        for name in ["v2", "receipts-v3"] {
            let sample = Path::new(env!("CARGO_MANIFEST_DIR"))
                .join("tests/samples")
                .join(name);
            let genesis = Genesis::load(sample.join("genesis.json")).unwrap();
            let verifier = Arc::new(ProofVerifier::new(genesis));
            let text = fs::read_to_string(sample.join("receipts.jsonl")).unwrap();
            let stored = StoredLine::parse_line(text.lines().next().unwrap().as_bytes()).unwrap();
            let [altered, saved] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
            let mut appender = ReceiptAppender::open(saved.path(), verifier.clone()).unwrap();
            let mut unchecked = Vec::new();
            for (transfer, receipt) in stored.into_receipts().unwrap() {
                let StoredReceipt::Effect(receipt) = receipt else {
                    panic!("{name} has version 1");
                };
                let body = transfer.as_ref().to_body();
                let transfer = body.with_signature(Signature([0x11; 64])).unwrap();
                unchecked.push((transfer.clone(), receipt.clone()));
                appender.append_receipt(transfer, receipt).unwrap();
            }
            drop(appender);
            let lines = NewLine::build_all(&unchecked).unwrap();
            let bytes = ReceiptEncoder::new(0).encode_lines(lines, None);
            fs::write(&altered, bytes.unwrap()).unwrap();
            let error = verify_receipts(&verifier, altered.path(), None).unwrap_err();
            assert!(error.to_string().starts_with("line 1: transfer.signature"));
            verify_receipts(&verifier, saved.path(), None).unwrap();
        }
    }

    #[test]
    fn a_receipt_of_another_block_is_appended_once() {
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/v2");
        let genesis = Genesis::load(sample.join("genesis.json")).unwrap();
        let verifier = Arc::new(ProofVerifier::new(genesis));
        let text = fs::read_to_string(sample.join("receipts.jsonl")).unwrap();
        let stored = StoredLine::parse_line(text.lines().next().unwrap().as_bytes()).unwrap();
        let (transfer, StoredReceipt::Effect(mut receipt)) =
            stored.into_receipts().unwrap().remove(0)
        else {
            panic!("the first line has version 1");
        };
        Arc::make_mut(&mut receipt.slot_proof)
            .certificate
            .block_hash = Hash([1; 32]);
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, &text).unwrap();
        for _ in 0..2 {
            let mut appender = ReceiptAppender::open(file.path(), verifier.clone()).unwrap();
            appender
                .append_receipt(transfer.clone(), receipt.clone())
                .unwrap();
            appender.sync_file().unwrap();
            let line_count = fs::read_to_string(&file).unwrap().lines().count();
            assert_eq!(line_count, text.lines().count() + 1);
        }
    }

    /// The sample's second line has an attestation of an ended set, and its third one of the latest set.
    #[test]
    fn a_receipt_of_an_ended_set_without_an_anchor_is_replaced_once() {
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/attested-v1");
        let genesis = Genesis::load(sample.join("genesis.json")).unwrap();
        let verifier = Arc::new(ProofVerifier::open(genesis, &sample.join("state")).unwrap());
        let text = fs::read_to_string(sample.join("receipts.jsonl")).unwrap();
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        let file = tempfile::NamedTempFile::new().unwrap();
        let (joined, torn) = (&lines[0][..50], &lines[2][..50]);
        let head = [joined, lines[0], lines[1]].concat();
        fs::write(&file, [&head, torn, torn].concat()).unwrap();
        for _ in 0..2 {
            let mut appender = ReceiptAppender::open(file.path(), verifier.clone()).unwrap();
            let stored = StoredLine::parse_line(lines[2].as_bytes()).unwrap();
            for (transfer, receipt) in stored.into_receipts().unwrap() {
                let StoredReceipt::Effect(receipt) = receipt else {
                    panic!("the third line has version 1");
                };
                appender.append_receipt(transfer, receipt).unwrap();
            }
            appender.sync_file().unwrap();
            let text = fs::read_to_string(&file).unwrap();
            let appended = StoredLine::parse_line(text.strip_prefix(&head).unwrap().as_bytes());
            assert_eq!(appended.unwrap().into_receipts().unwrap().len(), 1);
        }
    }
}
