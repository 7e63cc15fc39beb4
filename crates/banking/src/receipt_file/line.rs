//! The lines of a receipts file, in every version.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    CommitCertificate, ExecutionProof, ExpandedReceipt, Header, InclusionProof, OutcomeProof,
    Receipt, Sibling, Signature, SlotProof, Transfer, decode_receipts, encode_receipts,
};
use serde::{Deserialize, Serialize};

use crate::anchors::Anchor;
use crate::json_fields::check_fields;

/// A line with one transfer, whose receipt proves only its inclusion.
const INCLUSION_VERSION: u32 = 1;
/// A line with one transfer and its receipt.
const SINGLE_VERSION: u32 = 2;
/// A line with the output of [`encode_receipts`].
const SHARED_VERSION: u32 = 3;
/// Receipts whose encoding exceeds this are divided between lines.
pub(super) const MAX_SHARED_BYTES: usize = 16 << 20;

/// The lengths of the slot proofs, the transfers, the batches and the rows.
const EMPTY_RECEIPTS: [u8; 16] = [0; 16];

/// The `transfer.signature` of a transfer that is saved without one.
pub(crate) const ABSENT_SIGNATURE: Signature = Signature([0; 64]);

/// Validators confirm the repeat of a paid body whatever its signature is, so only that of `receipt` is saved.
pub(super) fn replace_unproved_signature(
    transfer: Transfer,
    receipt: &Receipt,
) -> Result<Transfer> {
    let signature = receipt.get_signature();
    if transfer.as_ref().get_signature() == signature {
        return Ok(transfer);
    }
    // A bundle tag cannot be encoded without its bundle.
    let body = transfer.as_ref().to_body();
    Ok((body.with_signature(signature)).or_else(|_| body.with_signature(ABSENT_SIGNATURE))?)
}

/// A line to write.
#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum NewLine {
    Single {
        version: u32,
        transfer: Transfer,
        receipt: Receipt,
    },
    Shared {
        version: u32,
        transfer_count: usize,
        receipts: String,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        anchors: Vec<Anchor>,
    },
}

impl NewLine {
    /// Returns a line without receipts, which readers that do not know `anchors` skip.
    pub fn from_anchors(anchors: Vec<Anchor>) -> Self {
        Self::Shared {
            version: SHARED_VERSION,
            transfer_count: 0,
            receipts: BASE64_STANDARD.encode(EMPTY_RECEIPTS),
            anchors,
        }
    }

    /// Returns the lines that hold `pairs` in order. A lone receipt gets a line that people can read.
    pub fn build_all(pairs: &[(Transfer, Receipt)]) -> Result<Vec<Self>> {
        let mut lines = Vec::new();
        for run in pairs.chunk_by(|left, right| left.1.is_shared() && right.1.is_shared()) {
            if let [(transfer, receipt)] = run {
                lines.push(Self::Single {
                    version: SINGLE_VERSION,
                    transfer: transfer.clone(),
                    receipt: receipt.clone(),
                });
                continue;
            }
            let bytes = encode_receipts(run)?;
            if bytes.len() > MAX_SHARED_BYTES {
                for half in run.chunks(run.len().div_ceil(2)) {
                    lines.extend(Self::build_all(half)?);
                }
                continue;
            }
            lines.push(Self::Shared {
                version: SHARED_VERSION,
                transfer_count: run.len(),
                receipts: BASE64_STANDARD.encode(bytes),
                anchors: Vec::new(),
            });
        }
        Ok(lines)
    }
}

/// A line that was read. Its proofs and anchors are unverified.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredLine {
    version: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    transfer: Option<Transfer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<ReceiptFields>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transfer_count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipts: Option<String>,
    /// The proofs that confirm the `f + 1` signatures of the file's receipts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub anchors: Vec<Anchor>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub configuration_proofs: Vec<ConfigurationProof>,
}

impl StoredLine {
    /// Refuses a field, at any depth, that the result lacks.
    pub fn parse_line(line: &[u8]) -> Result<Self> {
        let stored = serde_json::from_str(str::from_utf8(line)?)?;
        check_fields(line, &stored)?;
        Ok(stored)
    }

    pub fn into_receipts(self) -> Result<Vec<(Transfer, StoredReceipt)>> {
        match self.version {
            INCLUSION_VERSION | SINGLE_VERSION => {
                ensure!(
                    self.transfer_count.is_none() && self.receipts.is_none(),
                    "only version {SHARED_VERSION} has the fields transfer_count and receipts"
                );
                let transfer = self.transfer.context("the line lacks the field transfer")?;
                let fields = self.receipt.context("the line lacks the field receipt")?;
                Ok(vec![(transfer, fields.into_receipt(self.version)?)])
            }
            SHARED_VERSION => {
                ensure!(
                    self.transfer.is_none() && self.receipt.is_none(),
                    "version {SHARED_VERSION} has neither of the fields transfer and receipt"
                );
                let text = self.receipts.context("the line lacks the field receipts")?;
                let bytes = BASE64_STANDARD.decode(text).context("receipts")?;
                let receipts = decode_receipts(&bytes)?;
                let count = receipts.len();
                ensure!(
                    self.transfer_count == Some(count),
                    "transfer_count is not {count}, the number of receipts"
                );
                Ok((receipts.into_iter())
                    .map(|(transfer, receipt)| (transfer, StoredReceipt::Effect(receipt)))
                    .collect())
            }
            version => bail!("version {version} is not supported"),
        }
    }
}

/// A receipt of version 1 or 2.
#[derive(Serialize, Deserialize)]
struct ReceiptFields {
    signature: Signature,
    transfer_path: Vec<Sibling>,
    batch_path: Vec<Sibling>,
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<OutcomeProof>,
    header: Header,
    certificate: CommitCertificate,
    #[serde(skip_serializing_if = "Option::is_none")]
    execution: Option<ExecutionProof>,
}

impl ReceiptFields {
    fn into_receipt(self, version: u32) -> Result<StoredReceipt> {
        let (header, certificate) = (self.header, self.certificate);
        let proof = InclusionProof {
            signature: self.signature,
            transfer_path: self.transfer_path,
            batch_path: self.batch_path,
        };
        Ok(match (version, self.outcome, self.execution) {
            (INCLUSION_VERSION, None, None) => StoredReceipt::Inclusion {
                proof,
                header,
                certificate,
            },
            (INCLUSION_VERSION, ..) => {
                bail!("version {INCLUSION_VERSION} has neither of the fields outcome and execution")
            }
            (_, Some(outcome), Some(execution)) => {
                StoredReceipt::Effect(Receipt::from(ExpandedReceipt {
                    proof,
                    outcome,
                    slot_proof: Arc::new(SlotProof {
                        header,
                        certificate,
                        execution,
                    }),
                }))
            }
            _ => bail!("the receipt lacks the field outcome or execution"),
        })
    }
}

pub(crate) enum StoredReceipt {
    /// Version 1. A transfer that its block skipped as a conflict has one too.
    Inclusion {
        proof: InclusionProof,
        header: Header,
        certificate: CommitCertificate,
    },
    /// Later versions.
    Effect(Receipt),
}

impl StoredReceipt {
    pub fn get_signature(&self) -> Signature {
        match self {
            Self::Inclusion { proof, .. } => proof.signature,
            Self::Effect(receipt) => receipt.get_signature(),
        }
    }
}
