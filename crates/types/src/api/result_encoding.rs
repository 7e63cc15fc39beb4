//! The binary encoding of results, which holds each slot proof and set of attestations once.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use uuid::Uuid;

use super::{SubmitResponse, TransferResult, TransferStatus};
use crate::error::ensure;
use crate::{
    AbsenceCertificate, Error, InclusionProof, MemberId, OutcomeProof, Receipt, ReceiptPaths,
    Result, Sibling, SignatureSet, Slot, SlotProof, Transfer, codec, merkle,
};

#[derive(BorshSerialize, BorshDeserialize)]
struct BinaryAbsence {
    /// An index in [`BinaryResponse::attestations`].
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    attestation_index: u32,
    #[borsh(
        serialize_with = "merkle::write_path",
        deserialize_with = "merkle::read_path"
    )]
    path: Vec<Sibling>,
}

/// The fields of a binary result, in the order of [`Encoder::write_result`].
#[derive(BorshDeserialize)]
struct BinaryResult {
    status: TransferStatus,
    debtor_member: Option<MemberId>,
    id: Option<[u8; 16]>,
    slot: Option<Slot>,
    receipt: Option<(Slot, ReceiptPaths)>,
    transfer: Option<Transfer>,
    repeat_receipt: Option<(Slot, ReceiptPaths)>,
    absence: Option<BinaryAbsence>,
    #[borsh(deserialize_with = "codec::read_bytes")]
    reason: Vec<u8>,
}

#[derive(BorshDeserialize)]
struct BinaryResponse {
    #[borsh(deserialize_with = "codec::read_list")]
    results: Vec<BinaryResult>,
    #[borsh(deserialize_with = "codec::read_list")]
    slot_proofs: Vec<SlotProof>,
    #[borsh(deserialize_with = "codec::read_list")]
    attestations: Vec<SignatureSet>,
}

impl BinaryResult {
    fn into_result(
        self,
        slot_proofs: &HashMap<Slot, Arc<SlotProof>>,
        attestations: &[SignatureSet],
    ) -> Result<TransferResult> {
        let build_receipt = |(slot, paths): (Slot, ReceiptPaths)| match slot_proofs.get(&slot) {
            Some(slot_proof) => Ok(paths.into_receipt(slot_proof.clone())),
            None => Err(Error::reject_field(
                "receipt",
                format_args!("the response has no proof of slot {slot}"),
            )),
        };
        let build_absence =
            |BinaryAbsence {
                 attestation_index,
                 path,
             }| match attestations.get(attestation_index as usize).cloned() {
                Some(signatures) => Ok(AbsenceCertificate { path, signatures }),
                None => Err(Error::reject_field(
                    "absence",
                    format_args!("the response has no attestation {attestation_index}"),
                )),
            };
        let reason =
            String::from_utf8(self.reason).map_err(|error| Error::reject_field("reason", error))?;
        Ok(TransferResult {
            debtor_member: self.debtor_member,
            id: self.id.map(Uuid::from_bytes),
            status: self.status,
            slot: self.slot,
            reason: Some(reason).filter(|reason| !reason.is_empty()),
            receipt: self.receipt.map(build_receipt).transpose()?,
            transfer: self.transfer,
            repeat_receipt: (self.repeat_receipt.map(build_receipt).transpose()?).map(Box::new),
            absence: self.absence.map(build_absence).transpose()?,
        })
    }
}

/// Collects the shared parts of the results that it writes.
#[derive(Default)]
struct Encoder<'a> {
    slot_proofs: BTreeMap<Slot, &'a SlotProof>,
    attestations: Vec<&'a SignatureSet>,
}

impl<'a> Encoder<'a> {
    fn split_receipt(
        &mut self,
        receipt: &'a Receipt,
    ) -> (Slot, &'a InclusionProof, &'a OutcomeProof) {
        self.slot_proofs
            .insert(receipt.header.slot, &receipt.slot_proof);
        (receipt.header.slot, &receipt.proof, &receipt.outcome)
    }

    fn split_absence(&mut self, absence: &'a AbsenceCertificate) -> BinaryAbsence {
        let index =
            (self.attestations.iter()).rposition(|signatures| **signatures == absence.signatures);
        let index = index.unwrap_or_else(|| {
            self.attestations.push(&absence.signatures);
            self.attestations.len() - 1
        });
        BinaryAbsence {
            attestation_index: index as u32,
            path: absence.path.clone(),
        }
    }

    fn write_result(&mut self, result: &'a TransferResult, writer: &mut Vec<u8>) -> io::Result<()> {
        let fields = (
            (
                result.status,
                result.debtor_member,
                result.id.map(Uuid::into_bytes),
                result.slot,
            ),
            (result.receipt.as_ref()).map(|receipt| self.split_receipt(receipt)),
            &result.transfer,
            (result.repeat_receipt.as_ref()).map(|receipt| self.split_receipt(receipt)),
            (result.absence.as_ref()).map(|absence| self.split_absence(absence)),
        );
        fields.serialize(writer)?;
        codec::write_bytes(result.reason.as_deref().unwrap_or("").as_bytes(), writer)
    }

    fn encode_results(mut self, results: &'a [TransferResult]) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        codec::write_length(results.len(), &mut bytes)?;
        for result in results {
            self.write_result(result, &mut bytes)?;
        }
        codec::write_list(&Vec::from_iter(self.slot_proofs.into_values()), &mut bytes)?;
        codec::write_list(&self.attestations, &mut bytes)?;
        Ok(bytes)
    }
}

impl SubmitResponse {
    /// Returns the binary encoding.
    pub fn encode(&self) -> Vec<u8> {
        (Encoder::default().encode_results(&self.results))
            .expect("sequence lengths fit their prefixes")
    }

    /// Decodes the binary encoding. Proofs are not verified.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let response: BinaryResponse = codec::decode_value("response", bytes)?;
        let mut slot_proofs = HashMap::new();
        for slot_proof in response.slot_proofs {
            let slot = slot_proof.header.slot;
            let previous = slot_proofs.insert(slot, Arc::new(slot_proof));
            ensure!(previous.is_none(), "response", "slot {slot} has two proofs");
        }
        let results = (response.results.into_iter())
            .map(|result| result.into_result(&slot_proofs, &response.attestations))
            .collect::<Result<_>>()?;
        Ok(Self { results })
    }
}
