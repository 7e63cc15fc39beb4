//! The lines of a receipts file, in every version.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    ChainProof, CommitCertificate, ExpandedReceipt, Header, InclusionProof, OutcomeProof, Receipt,
    Sibling, Signature, SlotProof, Transfer, decode_receipts, encode_receipts,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::json_fields::check_fields;

/// A line with one transfer, whose receipt proves only its inclusion.
pub(super) const INCLUSION_VERSION: u32 = 1;
/// A line with one transfer and its receipt.
const SINGLE_VERSION: u32 = 2;
/// A line with the output of [`encode_receipts`].
const SHARED_VERSION: u32 = 3;
/// Receipts whose encoding exceeds this are divided between lines.
pub(super) const MAX_SHARED_BYTES: usize = 16 << 20;

/// The lengths of the slot proofs, the transfers, the batches and the rows.
const EMPTY_RECEIPTS: [u8; 16] = [0; 16];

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
        anchors: Vec<ChainProof>,
    },
}

impl NewLine {
    /// Returns a line without receipts, which readers that do not know `anchors` skip.
    pub fn from_anchors(anchors: Vec<ChainProof>) -> Self {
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

/// A line that was read.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredLine<R = IgnoredAny> {
    pub version: u32,
    transfer: Option<Box<RawValue>>,
    receipt: Option<R>,
    transfer_count: Option<usize>,
    receipts: Option<String>,
    #[serde(default)]
    pub configuration_proofs: Vec<ConfigurationProof>,
    /// The certified headers that confirm the `f + 1` signatures of the file's receipts.
    #[serde(default)]
    pub anchors: Vec<ChainProof>,
}

enum Content<R> {
    Single(Transfer, R),
    Shared(Vec<(Transfer, Receipt)>),
}

impl<R> StoredLine<R> {
    fn into_content(self) -> Result<Content<R>> {
        match self.version {
            INCLUSION_VERSION | SINGLE_VERSION => {
                ensure!(
                    self.transfer_count.is_none() && self.receipts.is_none(),
                    "only version {SHARED_VERSION} has the fields transfer_count and receipts"
                );
                let source = self.transfer.context("the line lacks the field transfer")?;
                let transfer = serde_json::from_str(source.get()).context("transfer")?;
                check_fields(source.get().as_bytes(), &transfer, &[])?;
                Ok(Content::Single(
                    transfer,
                    self.receipt.context("the line lacks the field receipt")?,
                ))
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
                Ok(Content::Shared(receipts))
            }
            version => bail!("version {version} is not supported"),
        }
    }

    pub fn into_transfers(self) -> Result<Vec<Transfer>> {
        Ok(match self.into_content()? {
            Content::Single(transfer, _) => vec![transfer],
            Content::Shared(receipts) => receipts.into_iter().map(|pair| pair.0).collect(),
        })
    }
}

/// A receipt of version 1 or 2, with the fields that a slot's receipts share left as text.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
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
    /// Later versions.
    Effect(Receipt),
}

/// Parses lines. Most of a line is its slot's proof, which is parsed once for adjacent lines.
#[derive(Default)]
pub(crate) struct ReceiptParser {
    previous: Option<([String; 3], Arc<SlotProof>)>,
    /// The unverified anchors of the lines since the caller last took them.
    pub anchors: Vec<ChainProof>,
}

impl ReceiptParser {
    pub fn parse_line(&mut self, line: &[u8]) -> Result<Vec<(Transfer, StoredReceipt)>> {
        let mut line: StoredLine<ReceiptFields<'_>> = serde_json::from_str(str::from_utf8(line)?)?;
        self.anchors.append(&mut line.anchors);
        let version = line.version;
        Ok(match line.into_content()? {
            Content::Single(transfer, fields) => {
                vec![(transfer, self.parse_receipt(version, fields)?)]
            }
            Content::Shared(receipts) => (receipts.into_iter())
                .map(|(transfer, receipt)| (transfer, StoredReceipt::Effect(receipt)))
                .collect(),
        })
    }

    fn parse_receipt(&mut self, version: u32, fields: ReceiptFields<'_>) -> Result<StoredReceipt> {
        let proof = InclusionProof {
            signature: fields.signature,
            transfer_path: fields.transfer_path,
            batch_path: fields.batch_path,
        };
        Ok(match (version, fields.outcome.zip(fields.execution)) {
            (INCLUSION_VERSION, _) => StoredReceipt::Inclusion {
                proof,
                header: serde_json::from_str(fields.header.get())?,
                certificate: serde_json::from_str(fields.certificate.get())?,
            },
            (_, Some((outcome, execution))) => {
                StoredReceipt::Effect(Receipt::from(ExpandedReceipt {
                    proof,
                    outcome,
                    slot_proof: self.parse_slot_proof(
                        [fields.header, fields.certificate, execution].map(RawValue::get),
                    )?,
                }))
            }
            (_, None) => bail!("the receipt lacks the field outcome or execution"),
        })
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
