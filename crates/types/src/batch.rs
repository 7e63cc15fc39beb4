//! Batches of transfers (S1).

use std::fmt;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::error::ensure;
use crate::merkle::{TreeKind, hash_transfer_leaves};
use crate::{Hash, Result, Transfer, TransferRef, codec};

/// Precedes a record. No transfer starts with it, because it covers the currency.
const RECORD_PREFIX: [u8; 35] = [0; 35];
const RECORD_DIGEST_TAG: u8 = 11;

/// A non-empty list of well-formed transfers, or one [record](crate::governance::GovernanceRecord).
/// It is named by its digest. Cheap to clone.
#[derive(Clone)]
pub struct Batch(Arc<Contents>);

struct Contents {
    bytes: Bytes,
    /// The start of each transfer, then the end of the last.
    offsets: Box<[u32]>,
    body_hashes: Box<[Hash]>,
    digest: Hash,
}

impl Batch {
    /// Concatenates `transfers`. Fails if there are none.
    pub fn from_transfers(transfers: &[Transfer]) -> Result<Self> {
        let slices: Vec<_> = transfers.iter().map(Transfer::as_bytes).collect();
        Self::decode(slices.concat().into())
    }

    /// Returns the batch that holds `record` and no transfer. Execution checks the content.
    pub fn from_record(record: &[u8]) -> Self {
        Self(Arc::new(Contents {
            bytes: [&RECORD_PREFIX, record].concat().into(),
            offsets: Box::default(),
            body_hashes: Box::default(),
            digest: Hash::compute(&[&[RECORD_DIGEST_TAG], record]),
        }))
    }

    /// Returns the encoded record, if this batch holds one.
    pub fn get_record(&self) -> Option<&[u8]> {
        self.0.bytes.strip_prefix(&RECORD_PREFIX)
    }

    /// Validates concatenated transfers and computes the digest, without copying `bytes`.
    /// Signatures are not verified.
    pub fn decode(bytes: Bytes) -> Result<Self> {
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
        let mut offsets = vec![0];
        let mut input = &bytes[..];
        while !input.is_empty() {
            TransferRef::decode_prefix(&mut input)?;
            offsets.push((byte_size - input.len()) as u32);
        }
        let transfers = iter_transfers(&bytes, &offsets);
        let bodies: Vec<_> = transfers.clone().map(TransferRef::get_body).collect();
        let body_hashes = Hash::compute_many(&bodies).into_boxed_slice();
        let digest =
            TreeKind::Transfers.compute_root(hash_transfer_leaves(transfers, &body_hashes));
        Ok(Self(Arc::new(Contents {
            bytes,
            offsets: offsets.into(),
            body_hashes,
            digest,
        })))
    }

    /// The Merkle root of the transfers.
    pub fn get_digest(&self) -> Hash {
        self.0.digest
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

    /// Iterates over the transfers in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = TransferRef<'_>> + Clone {
        iter_transfers(&self.0.bytes, &self.0.offsets)
    }

    /// Returns the transfer at `index` in constant time.
    pub fn get_transfer(&self, index: usize) -> Option<TransferRef<'_>> {
        iter_transfers(&self.0.bytes, self.0.offsets.get(index..)?).next()
    }

    /// SHA-256 of each transfer's body, in order.
    pub fn get_body_hashes(&self) -> &[Hash] {
        &self.0.body_hashes
    }
}

fn iter_transfers<'a>(
    bytes: &'a [u8],
    offsets: &'a [u32],
) -> impl ExactSizeIterator<Item = TransferRef<'a>> + Clone {
    offsets
        .windows(2)
        .map(|range| TransferRef(&bytes[range[0] as usize..range[1] as usize]))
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
