//! Adds receipts to a file.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_client::ProofVerifier;
use delmora_types::{Hash, Receipt, Transfer};

use super::line::{INCLUSION_VERSION, NewLine, StoredLine};
use super::reader::{is_torn_line, iter_receipt_lines};
use crate::carried_proofs::LineEncoder;
use crate::output::sync_parent_directory;

/// The receipts that are collected for one line. A killed run loses them, and the next run fetches
/// them again.
const MAX_COLLECTED_COUNT: usize = 8192;

/// Appends the receipts that a file lacks. It holds the file's lock, so runs can share a file.
pub(crate) struct ReceiptAppender {
    file: File,
    path: PathBuf,
    stored_body_hashes: HashSet<Hash>,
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
            verifier,
            encoder: LineEncoder {
                proof_count: proof_slots.len() as u64,
            },
            collected: Vec::new(),
        })
    }

    /// Adds `receipt`, which must be valid for `transfer`.
    pub fn append_receipt(&mut self, transfer: Transfer, receipt: Receipt) -> Result<()> {
        if (self.stored_body_hashes).contains(&transfer.as_ref().compute_body_hash()) {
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
        for line in NewLine::build_all(&std::mem::take(&mut self.collected))? {
            let mut bytes = Vec::new();
            self.encoder
                .append_line(&line, &self.verifier, &mut bytes)?;
            self.file.write_all(&bytes)?;
        }
        Ok(())
    }

    /// Makes the appended receipts durable.
    pub fn sync_file(mut self) -> Result<()> {
        let mut sync_all = || {
            self.write_collected()?;
            self.file.sync_all()?;
            sync_parent_directory(&self.path)
        };
        sync_all().with_context(|| self.describe_write_error())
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
