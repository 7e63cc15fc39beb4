//! Receipts files: JSON Lines with one transfer and its receipt on each line. They only ever grow.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use delmora_client::ProofVerifier;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    CommitCertificate, Hash, Header, InclusionProof, OutcomeProof, Receipt, Sibling, Signature,
    SlotProof, Transfer,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::carried_proofs::{LineEncoder, MAX_CARRIED_BYTES};
use crate::input::Row;
use crate::output::{BUFFER_BYTES, read_prefix, sync_parent_directory};

/// A receipt with the signatures of 1,024 validators has under 400 kB.
const MAX_LINE_BYTES: usize = (1 << 20) + MAX_CARRIED_BYTES;
const LINE_PREFIX: &[u8] = b"{\"version\":";
const VERSION: u32 = 2;

/// One line of a receipts file.
#[derive(Serialize, Deserialize)]
struct ReceiptLine<R> {
    version: u32,
    transfer: Transfer,
    receipt: R,
    /// [`LineEncoder`] writes this field.
    #[serde(default, skip_serializing)]
    configuration_proofs: Vec<ConfigurationProof>,
}

/// A receipt of either version, with the fields that a slot's receipts share left as text.
#[derive(Deserialize)]
struct ReceiptFields<'a> {
    signature: Signature,
    transfer_path: Vec<Sibling>,
    batch_path: Vec<Sibling>,
    outcome: Option<OutcomeProof>,
    #[serde(borrow)]
    header: &'a RawValue,
    certificate: &'a RawValue,
    execution: Option<&'a RawValue>,
}

pub(crate) enum StoredReceipt {
    /// Version 1. A transfer that its block skipped as a conflict has one too.
    Inclusion {
        proof: InclusionProof,
        header: Header,
        certificate: CommitCertificate,
    },
    /// Version 2.
    Effect(Receipt),
}

/// Parses lines. Most of a line is its slot's proof, which is parsed once for adjacent lines.
#[derive(Default)]
pub(crate) struct ReceiptParser {
    previous: Option<([String; 3], Arc<SlotProof>)>,
}

impl ReceiptParser {
    pub fn parse_line(&mut self, line: &[u8]) -> Result<(Transfer, StoredReceipt)> {
        let line: ReceiptLine<ReceiptFields<'_>> = serde_json::from_str(str::from_utf8(line)?)?;
        let fields = line.receipt;
        let proof = InclusionProof {
            signature: fields.signature,
            transfer_path: fields.transfer_path,
            batch_path: fields.batch_path,
        };
        let receipt = match (line.version, fields.outcome.zip(fields.execution)) {
            (1, _) => StoredReceipt::Inclusion {
                proof,
                header: serde_json::from_str(fields.header.get())?,
                certificate: serde_json::from_str(fields.certificate.get())?,
            },
            (VERSION, Some((outcome, execution))) => StoredReceipt::Effect(Receipt {
                proof,
                outcome,
                slot_proof: self.parse_slot_proof(
                    [fields.header, fields.certificate, execution].map(RawValue::get),
                )?,
            }),
            (VERSION, None) => bail!("the receipt lacks the field outcome or execution"),
            (version, _) => bail!("version {version} is not supported"),
        };
        Ok((line.transfer, receipt))
    }

    fn parse_slot_proof(&mut self, texts: [&str; 3]) -> Result<Arc<SlotProof>> {
        if let Some((previous_texts, proof)) = &self.previous
            && *previous_texts == texts
        {
            return Ok(proof.clone());
        }
        let proof = Arc::new(SlotProof {
            header: serde_json::from_str(texts[0]).context("header")?,
            certificate: serde_json::from_str(texts[1]).context("certificate")?,
            execution: serde_json::from_str(texts[2]).context("execution")?,
        });
        self.previous = Some((texts.map(str::to_owned), proof.clone()));
        Ok(proof)
    }
}

/// Returns the transfers of `path` as rows, or `None` if it is not a receipts file.
pub fn read_receipt_rows(path: &Path) -> Result<Option<Vec<Row>>> {
    // Reading the prefix of a pipe would consume it.
    if !path.is_file() || read_prefix(path, LINE_PREFIX.len())? != LINE_PREFIX {
        return Ok(None);
    }
    let parse_row = |item: Result<(u64, Vec<u8>)>| {
        let (line, text) = item?;
        let stored: ReceiptLine<IgnoredAny> = serde_json::from_slice(&text)
            .with_context(|| format!("{}: line {line}", path.display()))?;
        Ok(Some(Row {
            line,
            reference: "".into(),
            date_ms: None,
            unsigned: stored.transfer,
        }))
    };
    iter_receipt_lines(&File::open(path)?)
        .map(parse_row)
        .collect()
}

/// Yields the lines that are not blank, each with its number and its line ending.
pub(crate) fn iter_lines(
    file: impl Read,
    max_line_bytes: usize,
) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
    let mut read_line = move |number| {
        let mut line = Vec::new();
        let byte_count = (&mut reader)
            .take(max_line_bytes as u64)
            .read_until(b'\n', &mut line)?;
        ensure!(
            byte_count < max_line_bytes,
            "line {number} exceeds the limit of {max_line_bytes} bytes"
        );
        Ok((byte_count > 0).then_some((number, line)))
    };
    (1..)
        .map_while(move |number| read_line(number).transpose())
        .filter(|item| !matches!(item, Ok((_, line)) if line.trim_ascii().is_empty()))
}

/// Yields the lines of a receipts file. See [`iter_lines`].
pub(crate) fn iter_receipt_lines(file: &File) -> impl Iterator<Item = Result<(u64, Vec<u8>)>> {
    iter_lines(file, MAX_LINE_BYTES)
}

/// Appends the receipts that a file lacks. It holds the file's lock, so runs can share a file.
pub(crate) struct ReceiptAppender {
    writer: BufWriter<File>,
    path: PathBuf,
    stored_body_hashes: HashSet<Hash>,
    verifier: Arc<ProofVerifier>,
    encoder: LineEncoder,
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
            match serde_json::from_slice::<ReceiptLine<IgnoredAny>>(&line) {
                // A killed run leaves a part of a line, which proves nothing.
                Err(error) if error.is_eof() && is_torn_line(&line) => {
                    file.set_len(file.metadata()?.len() - line.len() as u64)?;
                }
                result => {
                    let stored = result.with_context(|| {
                        format!("line {number} is not a receipt; choose another file")
                    })?;
                    if stored.version == VERSION {
                        stored_body_hashes.insert(stored.transfer.as_ref().compute_body_hash());
                    }
                    proof_slots.extend(
                        stored
                            .configuration_proofs
                            .iter()
                            .map(|proof| proof.header.slot),
                    );
                    is_terminated = line.ends_with(b"\n");
                }
            }
        }
        if !is_terminated {
            file.write_all(b"\n")?;
        }
        Ok(Self {
            writer: BufWriter::with_capacity(BUFFER_BYTES, file),
            path: path.to_owned(),
            stored_body_hashes,
            verifier,
            encoder: LineEncoder {
                proof_count: proof_slots.len() as u64,
            },
        })
    }

    pub fn append_receipt(&mut self, transfer: Transfer, receipt: Receipt) -> Result<()> {
        if self
            .stored_body_hashes
            .contains(&transfer.as_ref().compute_body_hash())
        {
            return Ok(());
        }
        let value = ReceiptLine {
            version: VERSION,
            transfer,
            receipt,
            configuration_proofs: Vec::new(),
        };
        let mut line = Vec::new();
        self.encoder
            .append_line(&value, &self.verifier, &mut line)?;
        self.writer
            .write_all(&line)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Makes the appended receipts durable.
    pub fn sync_file(self) -> Result<()> {
        let sync_all = || {
            self.writer.into_inner()?.sync_all()?;
            sync_parent_directory(&self.path)
        };
        sync_all().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn is_torn_line(line: &[u8]) -> bool {
    !line.ends_with(b"\n") && (line.starts_with(LINE_PREFIX) || LINE_PREFIX.starts_with(line))
}
