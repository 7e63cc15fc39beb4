//! Encodes the lines of a receipts file, for the commands and the Python client.

use anyhow::Result;
use delmora_client::ProofVerifier;
use delmora_types::{Receipt, Transfer};

use super::line::{NewLine, replace_unproved_signature};
use crate::anchors::Anchor;
use crate::carried_proofs::LineEncoder;

/// An anchor with the signatures of 1,024 validators has under 400 kB.
const MAX_LINE_ANCHOR_COUNT: usize = 64;

/// Encodes the lines of one file. Each carries the configuration proofs of `verifier` that the file lacks.
pub struct ReceiptEncoder(LineEncoder);

impl ReceiptEncoder {
    /// The receipts that a writer collects for one line.
    pub const MAX_COLLECTED_COUNT: usize = 8192;

    /// Returns an encoder for a file that has `proof_count` configuration proofs.
    pub fn new(proof_count: u64) -> Self {
        Self(LineEncoder { proof_count })
    }

    /// Returns the lines that hold `pairs` in order, each transfer with its proved signature.
    pub fn encode_receipts(
        &mut self,
        pairs: Vec<(Transfer, Receipt)>,
        verifier: Option<&ProofVerifier>,
    ) -> Result<Vec<u8>> {
        let replace_signature =
            |(transfer, receipt)| Ok((replace_unproved_signature(transfer, &receipt)?, receipt));
        let pairs = (pairs.into_iter().map(replace_signature)).collect::<Result<Vec<_>>>()?;
        self.encode_lines(NewLine::build_all(&pairs)?, verifier)
    }

    /// Returns the lines that hold the verified `anchors`.
    pub fn encode_anchors(
        &mut self,
        anchors: &[Anchor],
        verifier: Option<&ProofVerifier>,
    ) -> Result<Vec<u8>> {
        let chunks = anchors.chunks(MAX_LINE_ANCHOR_COUNT);
        let lines = chunks.map(|chunk| NewLine::from_anchors(chunk.to_vec()));
        self.encode_lines(lines, verifier)
    }

    pub(super) fn encode_lines(
        &mut self,
        lines: impl IntoIterator<Item = NewLine>,
        verifier: Option<&ProofVerifier>,
    ) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for line in lines {
            if let Some(verifier) = verifier {
                self.0.append_line(&line, verifier, &mut bytes)?;
            } else {
                serde_json::to_writer(&mut bytes, &line)?;
                bytes.push(b'\n');
            }
        }
        Ok(bytes)
    }
}
