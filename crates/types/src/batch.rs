//! Batches of transfers (S1).

mod concatenation;
mod id_range;

use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::id_range::IdRange;
use crate::bundle::{self, RunHead};
use crate::bundle::{Membership, SignatureReader};
use crate::error::ensure;
use crate::merkle::{MerkleTree, TreeKind, write_transfer_leaf};
use crate::multiproof::PartialTree;
use crate::{Hash, MemberId, Result, Transfer, TransferKey, TransferRef, codec};

/// Precedes a record. No transfer starts with it, because it covers the currency.
const RECORD_PREFIX: [u8; 35] = [0; 35];
const RECORD_DIGEST_TAG: u8 = 11;
const CACHE_LINE_BYTES: usize = 64;

/// A non-empty list of well-formed transfers, or one [record](crate::governance::GovernanceRecord).
/// It is named by its digest. Cheap to clone.
#[derive(Clone)]
pub struct Batch(Arc<Contents>);

struct Contents {
    bytes: Bytes,
    layout: Layout,
    body_hashes: Box<[Hash]>,
    /// Empty after [`Batch::decode_part`] and [`Batch::concatenate`], until it is needed.
    digest: OnceLock<Hash>,
    /// The tree of a digest that was computed on demand. Such a batch is its origin's, which builds
    /// receipts from the tree.
    tree: OnceLock<MerkleTree>,
}

#[derive(Default)]
struct Layout {
    transfers: Vec<TransferLocation>,
    runs: Vec<RunLocation>,
    /// The transfers outside of runs.
    single_count: usize,
    /// The longest ranges of transfers with one debtor, each with the index that follows it, and its ids.
    debtor_ends: Vec<(MemberId, u32, IdRange)>,
}

#[derive(Clone, Copy)]
struct TransferLocation {
    offset: u32,
    length: u16,
    /// The index in its bundle, if it has one.
    bundle_index: Option<u8>,
    /// The number of runs that end before it.
    run_index: u32,
}

struct RunLocation {
    range: Range<usize>,
    /// Hashed again when a path is first needed, which for most runs is never.
    tree: OnceLock<PartialTree>,
}

impl Layout {
    /// Validates `bytes`, and returns their layout and the hash of each body.
    fn decode(bytes: &[u8]) -> Result<(Self, Vec<Hash>)> {
        let capacity = bytes.len() / Transfer::MIN_BYTE_SIZE;
        let (mut layout, mut bodies) = (Self::default(), Vec::with_capacity(capacity));
        layout.transfers.reserve(capacity);
        // Each run with the indexes of its bodies.
        let mut runs = Vec::new();
        let (mut input, mut adjacent_run) = (bytes, None);
        while !input.is_empty() {
            let (offset, first_index) = (bytes.len() - input.len(), bodies.len());
            if !bundle::is_run(input) {
                let transfer = TransferRef::decode_prefix(&mut input)?;
                layout.push_transfer(offset, transfer.bytes, None);
                layout.single_count += 1;
                bodies.push(transfer.get_body());
                adjacent_run = None;
                continue;
            }
            let head = RunHead::split_prefix(&mut input, &mut bodies)?;
            // Otherwise one digest would name batches of different sizes.
            let previous = adjacent_run.replace(head);
            ensure!(
                !previous.is_some_and(|previous| head.is_continuation_of(previous)),
                "batch",
                "the run at offset {offset} must be merged with the previous one"
            );
            layout.push_run(offset, head, &bodies[first_index..]);
            runs.push((head, first_index..bodies.len()));
        }
        // Small runs alone would leave most lanes of the hash function empty.
        let body_hashes = Hash::compute_many(&bodies);
        bundle::check_roots(
            (runs.iter()).map(|(head, range)| (*head, &body_hashes[range.clone()])),
        )?;
        // A copy, because an allocator may keep the whole block when it shrinks by less than half.
        layout.transfers = layout.transfers.clone();
        layout.runs.shrink_to_fit();
        layout.debtor_ends.shrink_to_fit();
        Ok((layout, body_hashes))
    }

    #[inline]
    fn extend_debtor(&mut self, debtor: MemberId, end: u32, ids: IdRange) {
        match self.debtor_ends.last_mut() {
            Some(last) if last.0 == debtor => *last = (debtor, end, last.2.join(ids)),
            _ => self.debtor_ends.push((debtor, end, ids)),
        }
    }

    #[inline]
    fn push_transfer(&mut self, offset: usize, bytes: &[u8], bundle_index: Option<u8>) {
        let fields = TransferRef {
            bytes,
            membership: None,
        };
        let (end, ids) = (
            self.transfers.len() as u32 + 1,
            IdRange::from_id(fields.get_id()),
        );
        self.extend_debtor(fields.get_debtor_member(), end, ids);
        self.transfers.push(TransferLocation {
            offset: offset as u32,
            length: bytes.len() as u16,
            bundle_index,
            run_index: self.runs.len() as u32,
        });
    }

    fn push_run(&mut self, offset: usize, head: RunHead<'_>, bodies: &[&[u8]]) {
        let mut body_offset = offset + head.get_bodies_offset();
        for (index, body) in head.iter_indexes().zip(bodies) {
            self.push_transfer(body_offset, body, Some(index));
            body_offset += body.len();
        }
        self.runs.push(RunLocation {
            range: offset..body_offset,
            tree: OnceLock::new(),
        });
    }

    /// Iterates over the transfers from `first_index` on.
    #[inline]
    fn iter_transfers<'a>(
        &'a self,
        bytes: &'a [u8],
        first_index: usize,
    ) -> impl ExactSizeIterator<Item = TransferRef<'a>> + Clone {
        let locations = self.transfers.get(first_index..).unwrap_or_default();
        locations.iter().map(|location| TransferRef {
            bytes: &bytes[location.offset as usize..][..location.length.into()],
            membership: location.bundle_index.map(|index| {
                let run = &self.runs[location.run_index as usize];
                Membership {
                    head: RunHead(&bytes[run.range.clone()]),
                    index,
                    tree: Some(&run.tree),
                }
            }),
        })
    }
}

impl Batch {
    /// Encodes `transfers` in order. Fails if there are none.
    pub fn from_transfers(transfers: &[Transfer]) -> Result<Self> {
        Self::decode(bundle::encode_transfers(transfers).into())
    }

    /// Returns the batch that holds `record` and no transfer. Execution checks the content.
    pub fn from_record(record: &[u8]) -> Self {
        Self(Arc::new(Contents {
            bytes: [&RECORD_PREFIX, record].concat().into(),
            layout: Layout::default(),
            body_hashes: Box::default(),
            digest: Hash::compute(&[&[RECORD_DIGEST_TAG], record]).into(),
            tree: OnceLock::new(),
        }))
    }

    /// Returns the encoded record, if this batch holds one.
    pub fn get_record(&self) -> Option<&[u8]> {
        self.0.bytes.strip_prefix(&RECORD_PREFIX)
    }

    /// Validates concatenated transfers and runs and computes the digest, without copying `bytes`.
    /// Signatures are not verified.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let batch = Self::decode_part(bytes)?;
        (batch.0.digest).get_or_init(|| TreeKind::Transfers.compute_root(batch.hash_leaves()));
        Ok(batch)
    }

    /// Like [`Self::decode`], but leaves the digest to its first use. A part of [`Self::concatenate`] needs none.
    pub fn decode_part(bytes: Bytes) -> Result<Self> {
        let byte_size = bytes.len();
        ensure!(byte_size > 0, "batch", "expected at least one transfer");
        ensure!(
            byte_size <= u32::MAX as usize,
            "batch",
            "{byte_size} bytes exceed 2^32 - 1"
        );
        if let Some(record) = bytes.strip_prefix(&RECORD_PREFIX) {
            return Ok(Self::from_record(record));
        }
        let (layout, body_hashes) = Layout::decode(&bytes)?;
        Ok(Self(Arc::new(Contents {
            bytes,
            layout,
            body_hashes: body_hashes.into(),
            digest: OnceLock::new(),
            tree: OnceLock::new(),
        })))
    }

    /// The Merkle root of the transfers.
    #[inline]
    pub fn get_digest(&self) -> Hash {
        *(self.0.digest).get_or_init(|| self.0.tree.get_or_init(|| self.hash_tree()).compute_root())
    }

    fn hash_leaves(&self) -> Vec<Hash> {
        hash_transfer_leaves(self.iter(), self.get_body_hashes())
    }

    pub(crate) fn hash_tree(&self) -> MerkleTree {
        MerkleTree::new(TreeKind::Transfers, self.hash_leaves())
    }

    /// Returns [`Self::hash_tree`] if the batch has kept it.
    pub(crate) fn get_cached_tree(&self) -> Option<&MerkleTree> {
        self.0.tree.get()
    }

    /// The concatenated transfers.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The size of the concatenated transfers.
    pub fn get_byte_size(&self) -> usize {
        self.0.bytes.len()
    }

    /// The number of transfers.
    pub fn get_transfer_count(&self) -> usize {
        self.0.body_hashes.len()
    }

    /// The number of single transfers and of runs. It reads no transfer.
    pub fn get_signature_count(&self) -> usize {
        self.0.layout.single_count + self.0.layout.runs.len()
    }

    /// Iterates over the transfers in order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = TransferRef<'_>> + Clone {
        self.0.layout.iter_transfers(&self.0.bytes, 0)
    }

    /// Iterates over the longest ranges of indexes whose transfers have one debtor. It reads no transfer.
    pub fn iter_member_ranges(&self) -> impl Iterator<Item = (MemberId, Range<usize>)> {
        (self.iter_member_ids()).map(|(member, indexes, _)| (member, indexes))
    }

    /// Like [`Self::iter_member_ranges`], with the ids of each range.
    pub fn iter_member_ids(&self) -> impl Iterator<Item = (MemberId, Range<usize>, IdRange)> {
        let mut start = 0;
        (self.0.layout.debtor_ends.iter()).map(move |&(member, end, ids)| {
            let indexes = std::mem::replace(&mut start, end as usize)..end as usize;
            (member, indexes, ids)
        })
    }

    /// Appends [`TransferRef::iter_index_keys`] of every transfer to `keys`.
    pub fn append_index_keys(&self, keys: &mut Vec<TransferKey>) {
        keys.reserve(self.get_transfer_count());
        for transfer in self.iter() {
            match transfer.is_marker() {
                true => keys.extend(transfer.iter_index_keys()),
                false => keys.push(transfer.get_key()),
            }
        }
    }

    /// Brings the transfers into the processor's cache. The loop is so short that its misses overlap,
    /// whereas a loop over [`Self::iter`] waits for most of them (`journal/cpu-profile.md`).
    pub fn prefetch_bytes(&self) {
        let bytes = self.0.bytes.iter().step_by(CACHE_LINE_BYTES);
        std::hint::black_box(bytes.fold(0, |result, byte| result ^ byte));
    }

    /// Returns the range of [`Self::as_bytes`] that holds the body of `transfer`, which is one of this batch.
    #[inline]
    pub fn locate_body(&self, transfer: TransferRef<'_>) -> Range<usize> {
        let body = transfer.get_body();
        let offset = body.as_ptr().addr() - self.0.bytes.as_ptr().addr();
        offset..offset + body.len()
    }

    /// Returns the transfer at `index` in constant time.
    pub fn get_transfer(&self, index: usize) -> Option<TransferRef<'_>> {
        self.0.layout.iter_transfers(&self.0.bytes, index).next()
    }

    /// SHA-256 of each transfer's body, in order.
    pub fn get_body_hashes(&self) -> &[Hash] {
        &self.0.body_hashes
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.get_digest() == other.get_digest()
    }
}

impl Eq for Batch {}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Batch({}, {} transfers)",
            self.get_digest(),
            self.get_transfer_count()
        )
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::write_bytes(self.as_bytes(), writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::decode(codec::read_bytes(reader)?.into())?)
    }
}

pub(crate) fn hash_transfer_leaves<'a>(
    transfers: impl Iterator<Item = TransferRef<'a>>,
    body_hashes: &[Hash],
) -> Vec<Hash> {
    let (mut signatures, mut leaves) = (
        SignatureReader::default(),
        Vec::with_capacity(body_hashes.len()),
    );
    let write_leaf = |(transfer, hash), message: &mut _| {
        write_transfer_leaf(hash, &signatures.read_signature(transfer), message)
    };
    Hash::compute_written(transfers.zip(body_hashes), write_leaf, |leaf| {
        leaves.push(leaf)
    });
    leaves
}
