//! Yields the receipts of a file once they are proved.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::RawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use delmora_banking::receipt_file::{LineVerifier, is_torn_line, iter_receipt_lines};
use delmora_types::{Fingerprints, Receipt, Transfer};
use pyo3::prelude::*;

use crate::errors::build_verification_error;
use crate::genesis::Verifier;
use crate::receipt::{Origin, Proof, SourceFile, build_proof};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A file in non-blocking mode, so that Ctrl-C interrupts the wait for a pipe.
struct InterruptibleFile(File);

impl Read for InterruptibleFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    Python::try_attach(|py| py.check_signals()).transpose()?;
                    std::thread::sleep(POLL_INTERVAL);
                }
                result => return result,
            }
        }
    }
}

#[pyclass(module = "delmora._native")]
pub struct ReceiptReader {
    name: String,
    lines: Box<dyn Iterator<Item = Result<(u64, Vec<u8>)>> + Send + Sync>,
    line_verifier: LineVerifier,
    file: Arc<SourceFile>,
    receipts: VecDeque<(Transfer, Receipt)>,
    /// Whether a line had signatures of an ended set. From there on, receipts wait for the anchors.
    is_unconfirmed: bool,
    /// The version 1 lines that no later one replaces, by their undated fingerprint.
    unreplaced_lines: HashMap<[u8; 16], u64>,
    /// The result that follows the last receipt.
    final_result: Option<Result<()>>,
}

impl ReceiptReader {
    fn has_ended_signers(&self, receipt: &Receipt) -> bool {
        let history = self.file.verifier.get_history();
        (history.check_signers(history.find_minority_signatures(receipt))).is_err()
    }

    fn read_line(&mut self) -> Result<()> {
        let Some((number, text)) = self.lines.next().transpose()? else {
            return self.finish_file();
        };
        if is_torn_line(&text) {
            tracing::warn!("{}: line {number} is incomplete and was skipped", self.name);
            return Ok(());
        }
        let verifier = &self.file.verifier;
        let line = (self.line_verifier.verify_line(number, &text, verifier))
            .with_context(|| format!("line {number}"))?;
        let window = verifier.get_genesis().get_parameters().window;
        let anchors = (line.anchors.into_iter()).map(|item| (item.get_anchored_slot(window), item));
        self.file.anchors.lock().unwrap().extend(anchors);
        let get_fingerprint =
            |transfer: &Transfer| Fingerprints::compute(transfer.as_ref()).undated;
        for transfer in &line.included {
            (self.unreplaced_lines.entry(get_fingerprint(transfer))).or_insert(number);
        }
        for (transfer, receipt) in line.receipts {
            if !self.unreplaced_lines.is_empty() {
                self.unreplaced_lines.remove(&get_fingerprint(&transfer));
            }
            if self.has_ended_signers(&receipt) {
                self.is_unconfirmed = true;
            }
            self.receipts.push_back((transfer, receipt));
        }
        Ok(())
    }

    fn finish_file(&mut self) -> Result<()> {
        let verifier = &self.file.verifier;
        let result = self.line_verifier.finish_file(verifier);
        let (hashes, roots) = (
            verifier.take_unconfirmed_hashes(),
            verifier.take_unconfirmed_roots(),
        );
        if let Some((slot, _)) = hashes.first().or(roots.first()) {
            bail!(
                "the proof of slot {slot} has only f + 1 signatures of a validator set that has ended; `delmora transfer status FILE --receipts FILE` adds its anchor"
            );
        }
        self.is_unconfirmed = false;
        self.final_result = Some(result.and_then(|()| self.check_replacements()));
        Ok(())
    }

    fn check_replacements(&self) -> Result<()> {
        let line = self.unreplaced_lines.values().min().unwrap_or(&0);
        ensure!(
            self.unreplaced_lines.is_empty(),
            "line {line}: a version 1 receipt proves only that a block includes the transfer; `delmora transfer status FILE --receipts FILE` fetches receipts that prove its effect"
        );
        Ok(())
    }

    /// Replaces the signatures of an ended set, so that `receipt` verifies without its file.
    fn attach_anchor(&self, receipt: &mut Receipt) {
        if self.has_ended_signers(receipt)
            && let Some(anchor) = self.file.anchors.lock().unwrap().get(&receipt.header.slot)
            && let Some(proof) = anchor.clone().build_permanent_proof(receipt)
        {
            receipt.slot_proof = proof.into();
        }
    }

    fn convert_error(&self, error: anyhow::Error) -> PyErr {
        match error.downcast::<io::Error>() {
            Ok(error) => error.into(),
            Err(error) => build_verification_error(error.context(self.name.clone())),
        }
    }
}

#[pymethods]
impl ReceiptReader {
    #[new]
    fn new(genesis: &Verifier, descriptor: RawFd, name: String) -> PyResult<Self> {
        let file = (File::options().read(true).custom_flags(libc::O_NONBLOCK))
            .open(format!("/dev/fd/{descriptor}"))?;
        let base_verifier = genesis.get_verifier()?;
        Ok(Self {
            name,
            lines: Box::new(iter_receipt_lines(InterruptibleFile(file))),
            line_verifier: LineVerifier::new(base_verifier.get_genesis()),
            file: Arc::new(SourceFile {
                verifier: base_verifier.create_file_verifier().into(),
                base_verifier,
                anchors: Default::default(),
            }),
            receipts: VecDeque::new(),
            is_unconfirmed: false,
            unreplaced_lines: HashMap::new(),
            final_result: None,
        })
    }

    fn __iter__(slf: Py<Self>) -> Py<Self> {
        slf
    }

    fn __next__(&mut self, py: Python<'_>) -> PyResult<Option<Proof>> {
        while self.final_result.is_none() && (self.receipts.is_empty() || self.is_unconfirmed) {
            py.check_signals()?;
            (py.detach(|| self.read_line())).map_err(|error| self.convert_error(error))?;
        }
        let Some((transfer, mut receipt)) = self.receipts.pop_front() else {
            let result = self.final_result.replace(Ok(())).transpose();
            return (result.map(|_| None)).map_err(|error| self.convert_error(error));
        };
        self.attach_anchor(&mut receipt);
        build_proof(py, (transfer, receipt), &Origin::File(self.file.clone())).map(Some)
    }
}
