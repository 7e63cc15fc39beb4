//! Headers, manifests and blocks (S1).

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::error::ensure;
use crate::merkle::{TreeKind, hash_batch_leaf};
use crate::parallel::Workers;
use crate::{Batch, Hash, Result, Slot, TransferRef, ValidatorIndex, codec};

const HEADER_DOMAIN: &str = "delmora/v1/header";

/// The part of a block that the block hash covers directly.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct Header {
    /// The slot that the block was built for.
    pub slot: Slot,
    /// The validator that built the block.
    pub proposer: ValidatorIndex,
    /// Unix milliseconds (S3).
    #[borsh(
        serialize_with = "codec::write_u64",
        deserialize_with = "codec::read_u64"
    )]
    pub timestamp_ms: u64,
    /// The Merkle root of the batch digests.
    pub batches_root: Hash,
    /// The chain hash of `slot - window`, or `network_id` while `slot <= window`.
    pub anchor: Hash,
}

impl Header {
    /// The size of the encoding.
    pub const BYTE_SIZE: usize = 82;

    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute_in_domain(HEADER_DOMAIN, &[&codec::encode_value(self)])
    }
}

/// A header with the ordered, distinct digests of its batches. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest(Arc<ManifestContents>);

#[derive(Debug, PartialEq, Eq)]
struct ManifestContents {
    block_hash: Hash,
    header: Header,
    digests: Vec<Hash>,
}

impl Manifest {
    /// Builds the header for `digests`. Fails if a digest is repeated.
    pub fn new(
        slot: Slot,
        proposer: ValidatorIndex,
        timestamp_ms: u64,
        anchor: Hash,
        digests: Vec<Hash>,
    ) -> Result<Self> {
        let mut sorted_digests = digests.clone();
        sorted_digests.sort_unstable();
        for pair in sorted_digests.windows(2) {
            ensure!(
                pair[0] != pair[1],
                "manifest",
                "batch {} is listed twice",
                pair[0]
            );
        }
        let leaves = digests.iter().map(hash_batch_leaf).collect();
        let batches_root = TreeKind::Batches.compute_root(leaves);
        let header = Header {
            slot,
            proposer,
            timestamp_ms,
            batches_root,
            anchor,
        };
        Ok(Self(Arc::new(ManifestContents {
            block_hash: header.compute_hash(),
            header,
            digests,
        })))
    }

    /// Pairs `header` with `digests`. Fails unless they are distinct and match its root.
    pub fn from_header(header: Header, digests: Vec<Hash>) -> Result<Self> {
        let manifest = Self::new(
            header.slot,
            header.proposer,
            header.timestamp_ms,
            header.anchor,
            digests,
        )?;
        let (stated_root, computed_root) =
            (header.batches_root, manifest.get_header().batches_root);
        ensure!(
            stated_root == computed_root,
            "batches_root",
            "the header states {stated_root}, but the batches hash to {computed_root}"
        );
        Ok(manifest)
    }

    /// The header.
    pub fn get_header(&self) -> &Header {
        &self.0.header
    }

    /// The batch digests, in block order.
    pub fn get_digests(&self) -> &[Hash] {
        &self.0.digests
    }

    /// The hash of the header.
    pub fn get_block_hash(&self) -> Hash {
        self.0.block_hash
    }
}

impl BorshSerialize for Manifest {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_header().serialize(writer)?;
        codec::write_list(self.get_digests(), writer)
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_header(
            Header::deserialize_reader(reader)?,
            codec::read_list(reader)?,
        )?)
    }
}

/// A manifest with its batches. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    manifest: Manifest,
    batches: Arc<[Batch]>,
}

impl Block {
    /// Pairs `manifest` with `batches`. Fails unless their digests match in order.
    pub fn new(manifest: Manifest, batches: Vec<Batch>) -> Result<Self> {
        ensure!(
            batches
                .iter()
                .map(Batch::get_digest)
                .eq(manifest.get_digests().iter().copied()),
            "block",
            "the batch digests differ from the manifest of block {}",
            manifest.get_block_hash()
        );
        Ok(Self {
            manifest,
            batches: batches.into(),
        })
    }

    /// Pairs `header` with `batches`. Fails unless they are distinct and match its root.
    pub fn from_header(header: Header, batches: Vec<Batch>) -> Result<Self> {
        let digests = batches.iter().map(Batch::get_digest).collect();
        Self::new(Manifest::from_header(header, digests)?, batches)
    }

    /// The header and batch digests.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The header.
    pub fn get_header(&self) -> &Header {
        self.manifest.get_header()
    }

    /// The hash of the header.
    pub fn get_block_hash(&self) -> Hash {
        self.manifest.get_block_hash()
    }

    /// The batches, in block order.
    pub fn get_batches(&self) -> &[Batch] {
        &self.batches
    }

    /// Iterates over the transfers of all batches, in block order.
    pub fn iter_transfers(&self) -> impl Iterator<Item = TransferRef<'_>> + Clone {
        self.batches.iter().flat_map(|batch| {
            batch.prefetch_bytes();
            batch.iter()
        })
    }

    /// Iterates over the batches, each with its part of `items`, which has one element for each transfer.
    /// Nested loops over these are faster than one over [`Self::iter_transfers`].
    pub fn iter_batch_items<'a, T>(
        &'a self,
        mut items: &'a [T],
    ) -> impl Iterator<Item = (&'a Batch, &'a [T])> {
        self.batches.iter().map(move |batch| {
            batch.prefetch_bytes();
            let part = items.split_off(..batch.get_transfer_count().min(items.len()));
            (batch, part.unwrap_or_default())
        })
    }

    /// Iterates over SHA-256 of each body of [`Self::iter_transfers`].
    pub fn iter_body_hashes(&self) -> impl Iterator<Item = &Hash> {
        self.get_batches().iter().flat_map(Batch::get_body_hashes)
    }

    /// The number of transfers in all batches.
    pub fn get_transfer_count(&self) -> usize {
        self.batches.iter().map(Batch::get_transfer_count).sum()
    }

    /// The size that `max_block_bytes` limits: the header and the transfers (S2).
    pub fn get_byte_size(&self) -> usize {
        Header::BYTE_SIZE + self.batches.iter().map(Batch::get_byte_size).sum::<usize>()
    }
}

impl BorshSerialize for Block {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_header().serialize(writer)?;
        codec::write_list(self.get_batches(), writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let header = Header::deserialize_reader(reader)?;
        let encodings = (0..codec::read_u32(reader)?).map(|_| {
            let bytes = Bytes::from(codec::read_bytes(reader)?);
            // A shorter one is invalid anyway, and would take more memory than its encoding.
            ensure!(
                bytes.len() >= size_of::<Bytes>(),
                "batch",
                "{} bytes hold no transfer or record",
                bytes.len()
            );
            Ok(bytes)
        });
        let encodings = encodings.collect::<io::Result<Vec<_>>>()?;
        let workers = Workers::for_bytes(encodings.iter().map(Bytes::len).sum());
        let batches: Result<_> =
            workers.map_items(&encodings, |bytes| Batch::decode(bytes.clone()));
        Ok(Self::from_header(header, batches?)?)
    }
}
