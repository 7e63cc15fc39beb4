//! Adds receipts to a file.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{ChainProof, Hash, Receipt, Slot, Transfer};

use super::line::{INCLUSION_VERSION, NewLine, StoredLine};
use super::reader::{is_torn_line, iter_receipt_lines};
use crate::carried_proofs::LineEncoder;
use crate::output::sync_parent_directory;

/// The receipts that are collected for one line. A killed run loses them, and the next run fetches
/// them again.
const MAX_COLLECTED_COUNT: usize = 8192;
/// An anchor with the signatures of 1,024 validators has under 200 kB.
const MAX_LINE_ANCHOR_COUNT: usize = 64;

/// Appends the receipts that a file lacks. It holds the file's lock, so runs can share a file.
pub(crate) struct ReceiptAppender {
    file: File,
    path: PathBuf,
    stored_body_hashes: HashSet<Hash>,
    anchored_slots: HashSet<Slot>,
    /// The slots of this run's receipts whose stored proof may have only `f + 1` signatures.
    unanchored_slots: BTreeSet<Slot>,
    verifier: Arc<ProofVerifier>,
    encoder: LineEncoder,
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
        let mut proof_slots = HashSet::new();
        let (mut anchored_slots, window) = (
            HashSet::new(),
            verifier.get_genesis().get_parameters().window,
        );
        let (mut stored_body_hashes, mut is_terminated) = (HashSet::new(), true);
        for item in iter_receipt_lines(&file) {
            let (number, line) = item?;
            let describe_error = || format!("line {number} is not a receipt; choose another file");
            // A file that holds only zeros may be another program's.
            if is_torn_line(&line) && (number > 1 || line[0] != 0) {
                file.set_len(file.metadata()?.len() - line.len() as u64)?;
                continue;
            }
            let stored: StoredLine = serde_json::from_slice(&line).with_context(describe_error)?;
            proof_slots.extend(
                (stored.configuration_proofs.iter()).map(|proof| proof.amendment.first_slot),
            );
            anchored_slots.extend(
                (stored.anchors.iter())
                    .map(|anchor| anchor.get_signed_slot().saturating_sub(window)),
            );
            let proves_effect = stored.version != INCLUSION_VERSION;
            let transfers = stored.into_transfers().with_context(describe_error)?;
            if proves_effect {
                stored_body_hashes.extend(
                    transfers
                        .iter()
                        .map(|item| item.as_ref().compute_body_hash()),
                );
            }
            is_terminated = line.ends_with(b"\n");
        }
        if !is_terminated {
            file.write_all(b"\n")?;
        }
        Ok(Self {
            file,
            path: path.to_owned(),
            stored_body_hashes,
            anchored_slots,
            unanchored_slots: BTreeSet::new(),
            verifier,
            encoder: LineEncoder {
                proof_count: proof_slots.len() as u64,
            },
            collected: Vec::new(),
        })
    }

    /// Adds `receipt`, which must be valid for `transfer`.
    pub fn append_receipt(&mut self, transfer: Transfer, receipt: Receipt) -> Result<()> {
        let is_stored = (self.stored_body_hashes).contains(&transfer.as_ref().compute_body_hash());
        // A slot of protocol version 1 has no commitment that an anchor could confirm.
        if (is_stored || receipt.get_minority_signatures().is_some())
            && receipt.get_commitment().is_some()
            && !self.anchored_slots.contains(&receipt.header.slot)
        {
            self.unanchored_slots.insert(receipt.header.slot);
        }
        if is_stored {
            return Ok(());
        }
        self.collected.push((transfer, receipt));
        if self.collected.len() >= MAX_COLLECTED_COUNT {
            self.write_collected()
                .with_context(|| self.describe_write_error())?;
        }
        Ok(())
    }

    fn write_collected(&mut self) -> Result<()> {
        let lines = NewLine::build_all(&std::mem::take(&mut self.collected))?;
        lines.iter().try_for_each(|line| self.write_line(line))
    }

    fn write_line(&mut self, line: &NewLine) -> Result<()> {
        let mut bytes = Vec::new();
        self.encoder.append_line(line, &self.verifier, &mut bytes)?;
        Ok(self.file.write_all(&bytes)?)
    }

    /// Adds verified `anchors`.
    pub(super) fn append_anchors(&mut self, anchors: &[ChainProof]) -> Result<()> {
        for chunk in anchors.chunks(MAX_LINE_ANCHOR_COUNT) {
            (self.write_line(&NewLine::from_anchors(chunk.to_vec())))
                .with_context(|| self.describe_write_error())?;
        }
        Ok(())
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

impl Drop for ReceiptAppender {
    /// Keeps the receipts of a run that fails. That run reports its own error.
    fn drop(&mut self) {
        let _ = self.write_collected();
    }
}
