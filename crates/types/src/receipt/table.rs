//! The encoding of many receipts, with one multiproof for each batch.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::batch_proof::{BatchProof, Leaf};
use super::{Paths, Receipt, ReceiptPaths};
use crate::error::ensure;
use crate::merkle::{self, TreeKind, hash_transfer_leaf};
use crate::multiproof::{PartialTree, build_multiproof};
use crate::{Error, Hash, OutcomeProof, Result, Sibling, Signature, Slot, Transfer, bundle, codec};

/// Bounds a table's encoding of one transfer, with the header and the path of its bundle.
const MAX_TRANSFER_BYTES: usize = Transfer::MAX_BYTE_SIZE + (4 << 10);

#[derive(BorshSerialize, BorshDeserialize)]
enum LeafContent {
    /// The reader knows the body.
    Hash(Hash, Signature),
    /// The table's next transfer.
    Transfer,
    /// The body of the table's next transfer, with another signature.
    Body(Signature),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedLeaf {
    #[borsh(
        serialize_with = "codec::write_u32",
        deserialize_with = "codec::read_u32"
    )]
    index: u32,
    content: LeafContent,
}

#[derive(BorshSerialize)]
struct EncodedBatch {
    slot: Slot,
    #[borsh(serialize_with = "merkle::write_path")]
    batch_path: Vec<Sibling>,
    outcome: OutcomeProof,
    #[borsh(serialize_with = "codec::write_list")]
    leaves: Vec<EncodedLeaf>,
    #[borsh(serialize_with = "codec::write_list")]
    hashes: Vec<[u8; 32]>,
}

impl EncodedBatch {
    fn read_fields(reader: &mut impl Read, max_leaf_count: usize) -> io::Result<Self> {
        Ok(Self {
            slot: Slot::deserialize_reader(reader)?,
            batch_path: merkle::read_path(reader)?,
            outcome: OutcomeProof::deserialize_reader(reader)?,
            leaves: codec::read_short_list(reader, "receipt table", max_leaf_count)?,
            hashes: codec::read_list(reader)?,
        })
    }
}

/// A receipt to encode, with the transfer that the reader must get too, if any.
pub(crate) type TableInput<'a> = (&'a Receipt, Option<&'a Transfer>);

/// Where a table holds a [`TableInput`].
#[derive(Clone, Copy)]
pub(crate) struct RowReference {
    pub row_index: u32,
    pub has_transfer: bool,
}

/// One leaf of a decoded table.
pub(crate) struct TableRow {
    pub slot: Slot,
    pub paths: ReceiptPaths,
    pub transfer: Option<Transfer>,
}

/// Appends a table to `output`, and returns the row of each of `inputs`. A receipt that has its own
/// paths gets none, and nothing is appended if none has a row.
pub(crate) fn write_table(
    inputs: &[TableInput<'_>],
    output: &mut Vec<u8>,
) -> io::Result<Vec<Option<RowReference>>> {
    let mut items = Vec::with_capacity(inputs.len());
    for (position, (receipt, transfer)) in inputs.iter().enumerate() {
        if let Paths::Shared(leaf) = &receipt.paths.0 {
            let transfer = transfer.filter(|transfer| leaf.has_body_of(transfer.as_ref()));
            items.push((
                (receipt.header.slot, leaf.batch.get_roots()),
                leaf,
                transfer,
                position,
            ));
        }
    }
    items.sort_by_key(|&(batch, leaf, transfer, _)| (batch, leaf.index, transfer.is_none()));
    let mut references = vec![None; inputs.len()];
    let (mut batches, mut transfers, mut row_index) = (Vec::new(), Vec::new(), 0);
    for batch_items in items.chunk_by(|left, right| left.0 == right.0) {
        let mut leaves = Vec::with_capacity(batch_items.len());
        for copies in batch_items.chunk_by(|left, right| left.1.index == right.1.index) {
            let (_, leaf, transfer, _) = copies[0];
            for &(_, copy, copy_transfer, position) in copies {
                references[position] = (copy.signature == leaf.signature).then_some(RowReference {
                    row_index,
                    has_transfer: transfer.is_some() && copy_transfer == transfer,
                });
            }
            transfers.extend(transfer.cloned());
            leaves.push((leaf, transfer));
            row_index += 1;
        }
        batches.push(encode_batch(batch_items[0].0.0, &leaves));
    }
    if !batches.is_empty() {
        codec::write_bytes(&bundle::encode_transfers(&transfers), output)?;
        codec::write_list(&batches, output)?;
    }
    Ok(references)
}

fn encode_batch(slot: Slot, leaves: &[(&Leaf, Option<&Transfer>)]) -> EncodedBatch {
    let encode_leaf = |&(leaf, transfer): &(&Leaf, Option<&Transfer>)| EncodedLeaf {
        index: leaf.index,
        content: match transfer.map(|transfer| transfer.as_ref().get_signature()) {
            None => LeafContent::Hash(leaf.get_hash(), leaf.signature),
            Some(signature) if signature == leaf.signature => LeafContent::Transfer,
            Some(_) => LeafContent::Body(leaf.signature),
        },
    };
    let batch = &leaves[0].0.batch;
    let hashes = build_multiproof(
        batch.outcome.transfer_count,
        leaves,
        |(leaf, _)| leaf.index,
        |(leaf, _), height| {
            let sibling = (leaf.batch.tree).find_node(height, (leaf.index >> height) ^ 1);
            sibling.expect("the tree has the leaf's path")
        },
    );
    EncodedBatch {
        slot,
        batch_path: batch.batch_path.clone(),
        outcome: batch.outcome.clone(),
        leaves: leaves.iter().map(encode_leaf).collect(),
        hashes: hashes.into_iter().map(|hash| hash.0).collect(),
    }
}

/// Reads a table of at most `max_row_count` rows, and hashes its trees. Their roots are not compared with any slot proof.
pub(crate) fn read_table(
    reader: &mut impl Read,
    max_row_count: usize,
) -> io::Result<Vec<TableRow>> {
    let (bytes, max_bytes) = (
        codec::read_bytes(reader)?,
        max_row_count.saturating_mul(MAX_TRANSFER_BYTES),
    );
    ensure!(
        bytes.len() <= max_bytes,
        "transfers",
        "expected at most {max_bytes} bytes, found {}",
        bytes.len()
    );
    let mut transfers = Transfer::decode_all(bytes.into())?.into_iter();
    let mut rows = Vec::with_capacity(transfers.len().min(max_row_count));
    for _ in 0..codec::read_u32(reader)? {
        let encoded = EncodedBatch::read_fields(reader, max_row_count - rows.len())?;
        let mut decode_leaf = |EncodedLeaf { index, content }| -> Result<_> {
            let signature = match content {
                LeafContent::Hash(hash, signature) => return Ok((index, hash, signature, None)),
                LeafContent::Transfer => None,
                LeafContent::Body(signature) => Some(signature),
            };
            let transfer = (transfers.next())
                .ok_or_else(|| Error::reject_field("receipt table", "a leaf has no transfer"))?;
            let signature = signature.unwrap_or_else(|| transfer.as_ref().get_signature());
            let hash = hash_transfer_leaf(&transfer.as_ref().compute_body_hash(), &signature);
            Ok((index, hash, signature, Some(transfer)))
        };
        let mut leaves = Vec::with_capacity(encoded.leaves.len());
        for leaf in encoded.leaves {
            leaves.push(decode_leaf(leaf)?);
        }
        let tree = PartialTree::from_multiproof(
            TreeKind::Transfers,
            encoded.outcome.transfer_count,
            leaves.iter().map(|leaf| (leaf.0, leaf.1)),
            &encoded.hashes,
        )
        .map_err(|reason| Error::reject_field("receipt table", reason))?;
        let batch = BatchProof::new(tree, encoded.batch_path, encoded.outcome);
        rows.extend(
            leaves
                .into_iter()
                .map(|(index, _, signature, transfer)| TableRow {
                    slot: encoded.slot,
                    paths: ReceiptPaths(Paths::Shared(Leaf {
                        batch: batch.clone(),
                        index,
                        signature,
                    })),
                    transfer,
                }),
        );
    }
    ensure!(
        transfers.len() == 0,
        "receipt table",
        "{} transfers have no leaf",
        transfers.len()
    );
    Ok(rows)
}
