//! The encoding of transfers with their receipts, as a receipts file holds them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::Receipt;
use super::table::{read_table, write_table};
use crate::error::ensure;
use crate::{Error, Result, SlotProof, Transfer, codec};

/// Returns the slot proofs, a table and the row of each of `pairs`. Fails unless there are
/// receipts, all of which are [shared](Receipt::is_shared) and for their transfers.
pub fn encode_receipts(pairs: &[(Transfer, Receipt)]) -> Result<Vec<u8>> {
    ensure!(!pairs.is_empty(), "receipts", "there are none");
    write_receipts(pairs).map_err(|error| Error::reject_field("receipts", error))
}

fn write_receipts(pairs: &[(Transfer, Receipt)]) -> io::Result<Vec<u8>> {
    let slot_proofs: BTreeMap<_, _> = (pairs.iter())
        .map(|(_, receipt)| (receipt.header.slot, &receipt.slot_proof))
        .collect();
    let mut bytes = Vec::new();
    codec::write_list(&Vec::from_iter(slot_proofs.into_values()), &mut bytes)?;
    let inputs = Vec::from_iter(
        pairs
            .iter()
            .map(|(transfer, receipt)| (receipt, Some(transfer))),
    );
    let references = write_table(&inputs, &mut bytes)?;
    codec::write_length(pairs.len(), &mut bytes)?;
    for ((transfer, receipt), reference) in pairs.iter().zip(references) {
        // A second signature of one body refers to the row of the first.
        let reference = reference
            .filter(|row| row.has_transfer || receipt.find_outcome(transfer.as_ref()).is_ok())
            .ok_or_else(|| io::Error::other("a receipt is not shared, or not for its transfer"))?;
        codec::write_u32(&reference.row_index, &mut bytes)?;
    }
    Ok(bytes)
}

/// Decodes the output of [`encode_receipts`]. Proofs are not verified.
pub fn decode_receipts(bytes: &[u8]) -> Result<Vec<(Transfer, Receipt)>> {
    read_receipts(bytes).map_err(|error| Error::reject_field("receipts", error))
}

fn read_receipts(mut bytes: &[u8]) -> io::Result<Vec<(Transfer, Receipt)>> {
    let slot_proofs: BTreeMap<_, _> = (codec::read_list::<SlotProof, _>(&mut bytes)?.into_iter())
        .map(|proof| (proof.header.slot, Arc::new(proof)))
        .collect();
    let rows = read_table(&mut bytes, usize::MAX)?;
    let indexes: Vec<[u8; 4]> = codec::read_list(&mut bytes)?;
    ensure!(
        bytes.is_empty(),
        "length",
        "{} bytes follow the end",
        bytes.len()
    );
    let find_pair = |index: u32| {
        let row = rows.get(index as usize)?;
        let slot_proof = slot_proofs.get(&row.slot)?.clone();
        Some((
            row.transfer.clone()?,
            row.paths.clone().into_receipt(slot_proof),
        ))
    };
    let build_error =
        |index| io::Error::other(format!("row {index} lacks a transfer or a slot proof"));
    (indexes.into_iter().map(u32::from_be_bytes))
        .map(|index| find_pair(index).ok_or_else(|| build_error(index)))
        .collect()
}
