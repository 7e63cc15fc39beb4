//! The binary encoding of results, which holds each proof of a slot, batch or absence once.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use uuid::Uuid;

use super::{SubmitResponse, TransferResult, TransferStatus};
use crate::error::ensure;
use crate::receipt::table::{RowReference, TableRow, read_table, write_table};
use crate::{
    AbsenceCertificate, Error, MemberId, Receipt, ReceiptPaths, Result, Sibling, SignatureSet,
    Slot, SlotProof, Transfer, codec, merkle,
};

/// The usual sizes of a finalized result and of its row, for which memory is reserved.
const RESULT_BYTES: usize = 48;
const ROW_BYTES: usize = 112;

#[derive(BorshSerialize, BorshDeserialize)]
struct BinaryAbsence {
    /// An index in [`PartialResponse::attestations`].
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

#[derive(BorshSerialize, BorshDeserialize)]
enum BinaryExpiry {
    None,
    Attempt(BinaryAbsence),
    WholeId(BinaryAbsence),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum BinaryReceipt {
    None,
    Paths(Slot, ReceiptPaths),
    /// An index in [`PartialResponse::rows`].
    Row(
        #[borsh(
            serialize_with = "codec::write_u32",
            deserialize_with = "codec::read_u32"
        )]
        u32,
    ),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum BinaryTransfer {
    None,
    Bytes(Transfer),
    /// The transfer in the row of `receipt`.
    Row,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct BinaryResult {
    status: TransferStatus,
    debtor_member: Option<MemberId>,
    id: Option<[u8; 16]>,
    slot: Option<Slot>,
    receipt: BinaryReceipt,
    transfer: BinaryTransfer,
    repeat_receipt: BinaryReceipt,
    absence: BinaryExpiry,
    #[borsh(
        serialize_with = "codec::write_bytes",
        deserialize_with = "codec::read_bytes"
    )]
    reason: Vec<u8>,
}

/// A decoded response, which may lack slot proofs that its connection has carried before.
pub struct PartialResponse {
    results: Vec<BinaryResult>,
    slot_proofs: BTreeMap<Slot, Arc<SlotProof>>,
    attestations: Vec<SignatureSet>,
    rows: Vec<TableRow>,
}

impl PartialResponse {
    /// Decodes the binary encoding. Proofs are not verified.
    pub fn decode(mut bytes: &[u8]) -> Result<Self> {
        let response = Self::read_fields(&mut bytes)
            .map_err(|error| Error::reject_field("response", error))?;
        ensure!(
            bytes.is_empty(),
            "response",
            "{} bytes follow its end",
            bytes.len()
        );
        Ok(response)
    }

    fn read_fields(bytes: &mut &[u8]) -> io::Result<Self> {
        let results: Vec<BinaryResult> = codec::read_list(bytes)?;
        let mut slot_proofs = BTreeMap::new();
        let receipts = iter_receipts(&results);
        let receipt_count =
            (receipts.filter(|receipt| !matches!(receipt, BinaryReceipt::None))).count();
        for slot_proof in
            codec::read_short_list::<SlotProof, _>(bytes, "slot proofs", receipt_count)?
        {
            let slot = slot_proof.header.slot;
            let previous = slot_proofs.insert(slot, Arc::new(slot_proof));
            ensure!(previous.is_none(), "slot proofs", "slot {slot} has two");
        }
        let attestations = codec::read_short_list(bytes, "attestations", results.len())?;
        let has_table =
            iter_receipts(&results).any(|receipt| matches!(receipt, BinaryReceipt::Row(_)));
        let rows = if has_table {
            read_table(bytes, receipt_count)?
        } else {
            Vec::new()
        };
        Ok(Self {
            results,
            slot_proofs,
            attestations,
            rows,
        })
    }

    /// Returns the slots that have a receipt but no proof.
    pub fn list_missing_slots(&self) -> BTreeSet<Slot> {
        let own_slots = iter_receipts(&self.results).filter_map(|receipt| match receipt {
            BinaryReceipt::Paths(slot, _) => Some(*slot),
            _ => None,
        });
        (own_slots.chain(self.rows.iter().map(|row| row.slot)))
            .filter(|slot| !self.slot_proofs.contains_key(slot))
            .collect()
    }

    /// Attaches the proofs to the results. `missing_proofs` must cover [`Self::list_missing_slots`].
    pub fn into_response(
        mut self,
        missing_proofs: impl IntoIterator<Item = Arc<SlotProof>>,
    ) -> Result<SubmitResponse> {
        (self.slot_proofs).extend(
            missing_proofs
                .into_iter()
                .map(|proof| (proof.header.slot, proof)),
        );
        let mut results = Vec::with_capacity(self.results.len());
        for result in std::mem::take(&mut self.results) {
            results.push(self.build_result(result)?);
        }
        Ok(SubmitResponse { results })
    }

    fn get_row(&self, index: u32) -> Result<&TableRow> {
        (self.rows.get(index as usize)).ok_or_else(|| {
            Error::reject_field("receipt", format_args!("the table has no row {index}"))
        })
    }

    fn build_receipt(&self, receipt: BinaryReceipt) -> Result<Option<Receipt>> {
        let (slot, paths) = match receipt {
            BinaryReceipt::None => return Ok(None),
            BinaryReceipt::Paths(slot, paths) => (slot, paths),
            BinaryReceipt::Row(index) => self
                .get_row(index)
                .map(|row| (row.slot, row.paths.clone()))?,
        };
        let slot_proof = self.slot_proofs.get(&slot).ok_or_else(|| {
            Error::reject_field(
                "receipt",
                format_args!("the response has no proof of slot {slot}"),
            )
        })?;
        Ok(Some(paths.into_receipt(slot_proof.clone())))
    }

    fn build_absence(&self, absence: BinaryAbsence) -> Result<AbsenceCertificate> {
        let index = absence.attestation_index;
        let signatures = self.attestations.get(index as usize).ok_or_else(|| {
            Error::reject_field(
                "absence",
                format_args!("the response has no attestation {index}"),
            )
        })?;
        Ok(AbsenceCertificate {
            path: absence.path,
            signatures: signatures.clone(),
        })
    }

    fn build_result(&self, result: BinaryResult) -> Result<TransferResult> {
        let transfer = match (result.transfer, &result.receipt) {
            (BinaryTransfer::None, _) => None,
            (BinaryTransfer::Bytes(transfer), _) => Some(transfer),
            (BinaryTransfer::Row, BinaryReceipt::Row(index))
                if let Some(transfer) = &self.get_row(*index)?.transfer =>
            {
                Some(transfer.clone())
            }
            _ => {
                return Err(Error::reject_field(
                    "transfer",
                    "the receipt has no row with one",
                ));
            }
        };
        let reason = String::from_utf8(result.reason)
            .map_err(|error| Error::reject_field("reason", error))?;
        let (absence, is_whole_id) = match result.absence {
            BinaryExpiry::None => (None, false),
            BinaryExpiry::Attempt(absence) => (Some(self.build_absence(absence)?), false),
            BinaryExpiry::WholeId(absence) => (Some(self.build_absence(absence)?), true),
        };
        Ok(TransferResult {
            debtor_member: result.debtor_member,
            id: result.id.map(Uuid::from_bytes),
            status: result.status,
            slot: result.slot,
            reason: Some(reason).filter(|reason| !reason.is_empty()),
            receipt: self.build_receipt(result.receipt)?,
            transfer,
            repeat_receipt: self.build_receipt(result.repeat_receipt)?.map(Box::new),
            absence,
            is_whole_id,
        })
    }
}

fn iter_receipts(results: &[BinaryResult]) -> impl Iterator<Item = &BinaryReceipt> {
    (results.iter()).flat_map(|result| [&result.receipt, &result.repeat_receipt])
}

/// Collects the shared parts of the results that it converts.
struct Encoder<'a> {
    /// The row of each receipt, in the order of the results.
    references: std::vec::IntoIter<Option<RowReference>>,
    slot_proofs: BTreeMap<Slot, &'a SlotProof>,
    attestations: Vec<&'a SignatureSet>,
}

impl<'a> Encoder<'a> {
    /// Also returns whether the receipt's row has the result's transfer.
    fn split_receipt(&mut self, receipt: Option<&'a Receipt>) -> (BinaryReceipt, bool) {
        let Some(receipt) = receipt else {
            return (BinaryReceipt::None, false);
        };
        let slot = receipt.header.slot;
        self.slot_proofs.insert(slot, &receipt.slot_proof);
        match self.references.next().flatten() {
            Some(reference) => (
                BinaryReceipt::Row(reference.row_index),
                reference.has_transfer,
            ),
            None => (BinaryReceipt::Paths(slot, receipt.paths.clone()), false),
        }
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

    fn split_result(&mut self, result: &'a TransferResult) -> BinaryResult {
        let (receipt, has_row_transfer) = self.split_receipt(result.receipt.as_ref());
        BinaryResult {
            status: result.status,
            debtor_member: result.debtor_member,
            id: result.id.map(Uuid::into_bytes),
            slot: result.slot,
            receipt,
            transfer: match &result.transfer {
                None => BinaryTransfer::None,
                Some(_) if has_row_transfer => BinaryTransfer::Row,
                Some(transfer) => BinaryTransfer::Bytes(transfer.clone()),
            },
            repeat_receipt: self.split_receipt(result.repeat_receipt.as_deref()).0,
            absence: match (&result.absence, result.is_whole_id) {
                (None, _) => BinaryExpiry::None,
                (Some(absence), false) => BinaryExpiry::Attempt(self.split_absence(absence)),
                (Some(absence), true) => BinaryExpiry::WholeId(self.split_absence(absence)),
            },
            reason: result.reason.clone().unwrap_or_default().into_bytes(),
        }
    }
}

impl SubmitResponse {
    /// Returns the binary encoding.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_partially(|_| {})
    }

    /// Like [`Self::encode`], with only the slot proofs that `select_proofs` leaves in its list.
    pub fn encode_partially(&self, select_proofs: impl FnOnce(&mut Vec<&SlotProof>)) -> Vec<u8> {
        (self.write_fields(select_proofs)).expect("sequence lengths fit their prefixes")
    }

    fn write_fields(
        &self,
        select_proofs: impl FnOnce(&mut Vec<&SlotProof>),
    ) -> io::Result<Vec<u8>> {
        let mut inputs = Vec::with_capacity(self.results.len());
        for result in &self.results {
            inputs.extend(
                (result.receipt.as_ref()).map(|receipt| (receipt, result.transfer.as_ref())),
            );
            inputs.extend(
                result
                    .repeat_receipt
                    .as_deref()
                    .map(|receipt| (receipt, None)),
            );
        }
        let mut bytes = Vec::with_capacity(self.results.len() * RESULT_BYTES);
        let mut table = Vec::with_capacity(inputs.len() * ROW_BYTES);
        let mut encoder = Encoder {
            references: write_table(&inputs, &mut table)?.into_iter(),
            slot_proofs: BTreeMap::new(),
            attestations: Vec::new(),
        };
        codec::write_length(self.results.len(), &mut bytes)?;
        for result in &self.results {
            encoder.split_result(result).serialize(&mut bytes)?;
        }
        let mut slot_proofs = Vec::from_iter(encoder.slot_proofs.into_values());
        select_proofs(&mut slot_proofs);
        codec::write_list(&slot_proofs, &mut bytes)?;
        codec::write_list(&encoder.attestations, &mut bytes)?;
        bytes.reserve_exact(table.len());
        bytes.extend(table);
        Ok(bytes)
    }

    /// Decodes a response that has all its slot proofs. Proofs are not verified.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        PartialResponse::decode(bytes)?.into_response([])
    }
}
