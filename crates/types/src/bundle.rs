//! Bundles: one signature on the Merkle root of several bodies.
//!
//! Any subset of a bundle is encoded as a *run*: the signature, a multiproof and the bodies. A
//! bundled [`Transfer`] is a run of one body, so it is stored and retried like any other.

mod run;
mod signing;

use std::sync::OnceLock;

pub(crate) use self::run::{Run, RunHead, check_roots, encode_transfers, is_run};
use crate::error::ensure;
use crate::merkle::TreeKind;
use crate::multiproof::{PartialTree, iter_sibling_heights};
use crate::{
    Error, Hash, Result, SecretKey, Signature, Transfer, TransferBody, TransferRef,
    build_signed_message,
};

const BUNDLE_DOMAIN: &str = "delmora/v2/bundle";
const BUNDLE_ID_DOMAIN: &str = "delmora/v2/bundle-id";
/// Ends a bundle tag. No valid Ed25519 signature ends with it, because `s` must be reduced.
const TAG_SUFFIX: [u8; 31] = [0xFF; 31];

/// Returns the 64 bytes that replace a bundled transfer's signature in its batch leaf.
#[inline]
pub(crate) fn build_bundle_tag(bundle_id: &Hash, index: u8) -> Signature {
    let mut tag = [index; 64];
    tag[..32].copy_from_slice(&bundle_id.0);
    tag[33..].copy_from_slice(&TAG_SUFFIX);
    Signature(tag)
}

/// Yields [`TransferRef::get_signature`], and hashes a bundle's id once for the transfers of one run.
#[derive(Default)]
pub(crate) struct SignatureReader<'a> {
    last_run: Option<(RunHead<'a>, Hash)>,
}

impl<'a> SignatureReader<'a> {
    #[inline]
    pub(crate) fn read_signature(&mut self, transfer: TransferRef<'a>) -> Signature {
        let Some(Membership { head, index, .. }) = transfer.membership else {
            return transfer.get_signature();
        };
        (self.last_run).take_if(|(last, _)| !std::ptr::eq(last.0, head.0));
        let (_, id) = (self.last_run).get_or_insert_with(|| (head, head.get_header().compute_id()));
        build_bundle_tag(id, index)
    }
}

/// Refuses a bundle tag as a transfer's own signature, which would give a batch a second encoding.
#[inline]
pub(crate) fn check_single_signature(signature: &[u8]) -> Result<()> {
    ensure!(
        !signature.ends_with(&TAG_SUFFIX),
        "signature",
        "it is a bundle tag, which is valid only together with its bundle"
    );
    Ok(())
}

fn check_transfer_count(transfer_count: usize) -> Result<()> {
    let limit = UnsignedBundle::MAX_TRANSFERS;
    ensure!(
        (1..=limit).contains(&transfer_count),
        "bundle",
        "transfer_count {transfer_count} is outside 1..={limit}"
    );
    Ok(())
}

/// See [`PartialTree::from_multiproof`]. A leaf is the untagged hash of a body. It cannot pass for
/// an inner node, because the signed `transfer_count` fixes the depth of every leaf.
fn build_tree(
    transfer_count: u8,
    leaves: impl IntoIterator<Item = (u8, Hash)>,
    hashes: &[[u8; 32]],
) -> Result<PartialTree> {
    let leaves = leaves.into_iter().map(|(index, hash)| (index.into(), hash));
    PartialTree::from_multiproof(TreeKind::Bundle, transfer_count.into(), leaves, hashes)
        .map_err(|reason| Error::reject_field("bundle", reason))
}

fn build_bundle_message(network_id: &Hash, root: &Hash, transfer_count: u8) -> Vec<u8> {
    build_signed_message(BUNDLE_DOMAIN, &[&network_id.0, &root.0, &[transfer_count]])
}

/// What all transfers of one bundle share. The signature is not necessarily valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BundleHeader {
    /// The Merkle root of the bodies.
    pub root: Hash,
    /// The number of bodies, which fixes the shape of the tree.
    pub transfer_count: u8,
    /// The debtor's signature.
    pub signature: Signature,
}

impl BundleHeader {
    /// Returns the bytes that the signature covers.
    pub fn build_signed_message(&self, network_id: &Hash) -> Vec<u8> {
        build_bundle_message(network_id, &self.root, self.transfer_count)
    }

    pub(crate) fn compute_id(&self) -> Hash {
        Hash::compute_in_domain(
            BUNDLE_ID_DOMAIN,
            &[&self.root.0, &[self.transfer_count], &self.signature.0],
        )
    }
}

/// A transfer's position in a decoded run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Membership<'a> {
    pub(crate) head: RunHead<'a>,
    pub(crate) index: u8,
    /// Caches the run's tree. Without it, the run has one body and its hashes are that body's path.
    pub(crate) tree: Option<&'a OnceLock<PartialTree>>,
}

impl Membership<'_> {
    /// Returns the siblings from the transfer's body to the root.
    pub(crate) fn build_path(self) -> Vec<Hash> {
        match self.tree {
            Some(tree) => {
                (tree.get_or_init(|| self.head.rebuild_tree())).list_siblings(self.index.into())
            }
            None => self.head.get_hashes().iter().copied().map(Hash).collect(),
        }
    }

    fn iter_sibling_heights(self) -> impl Iterator<Item = u32> {
        iter_sibling_heights(self.head.get_transfer_count().into(), self.index.into())
    }

    #[inline]
    fn is_continuation_of(self, previous: Membership<'_>) -> bool {
        self.index > previous.index
            && (std::ptr::eq(self.head.0, previous.head.0)
                || self.head.get_header() == previous.head.get_header())
    }
}

/// Bodies of one debtor that await their signature, for instance from a hardware security module.
pub struct UnsignedBundle {
    bodies: Vec<Vec<u8>>,
    tree: PartialTree,
}

impl UnsignedBundle {
    /// Limit on the transfers of one bundle.
    pub const MAX_TRANSFERS: usize = 128;

    /// Validates 1 to [`Self::MAX_TRANSFERS`] bodies and hashes their tree.
    pub fn new(bodies: &[TransferBody]) -> Result<Self> {
        check_transfer_count(bodies.len())?;
        let encode_body = |body: &TransferBody| {
            let (expected, actual) = (bodies[0].debtor_member, body.debtor_member);
            ensure!(
                actual == expected,
                "debtor_member",
                "a bundle has one debtor, but found {expected} and {actual}"
            );
            body.encode()
        };
        let bodies: Vec<_> = bodies.iter().map(encode_body).collect::<Result<_>>()?;
        let leaves = (0..).zip(Hash::compute_many(&bodies));
        let tree = build_tree(bodies.len() as u8, leaves, &[])?;
        Ok(Self { bodies, tree })
    }

    /// Returns the bytes to sign.
    pub fn build_signed_message(&self, network_id: &Hash) -> Vec<u8> {
        build_bundle_message(network_id, &self.tree.root, self.bodies.len() as u8)
    }

    /// Attaches `signature` without verifying it, and returns the transfers in order.
    pub fn with_signature(&self, signature: Signature) -> Vec<Transfer> {
        let header = BundleHeader {
            root: self.tree.root,
            transfer_count: self.bodies.len() as u8,
            signature,
        };
        header.encode_bundle(&self.tree, &self.bodies)
    }
}

impl TransferBody {
    /// Signs the `bodies` of one debtor with one signature for every
    /// [`UnsignedBundle::MAX_TRANSFERS`]. A lone body gets a single signature, which is shorter.
    pub fn sign_all(
        bodies: &[Self],
        network_id: &Hash,
        secret_key: &SecretKey,
    ) -> Result<Vec<Transfer>> {
        let mut transfers = Vec::with_capacity(bodies.len());
        for bodies in bodies.chunks(UnsignedBundle::MAX_TRANSFERS) {
            if let [body] = bodies {
                transfers.push(body.sign(network_id, secret_key)?);
            } else {
                let bundle = UnsignedBundle::new(bodies)?;
                let signature = secret_key.sign(&bundle.build_signed_message(network_id));
                transfers.extend(bundle.with_signature(signature));
            }
        }
        Ok(transfers)
    }
}

impl TransferRef<'_> {
    /// Returns the header of the transfer's bundle, or `None` if it has its own signature.
    #[inline]
    pub fn get_bundle(self) -> Option<BundleHeader> {
        Some(self.membership?.head.get_header())
    }

    /// Returns whether a batch or request encodes this transfer in the run of `previous`.
    #[inline]
    pub fn is_continuation_of(self, previous: TransferRef<'_>) -> bool {
        (self.membership.zip(previous.membership))
            .is_some_and(|(current, previous)| current.is_continuation_of(previous))
    }
}

impl Transfer {
    /// Returns how many bytes this transfer adds to a batch or request that ends with `previous`.
    pub fn get_appended_size(&self, previous: Option<&Transfer>) -> usize {
        let previous = previous.and_then(|previous| previous.as_ref().membership);
        let transfer = self.as_ref();
        match transfer.membership.zip(previous) {
            Some((current, previous)) if current.is_continuation_of(previous) => {
                // Its path below the common ancestor replaces one hash of the multiproof.
                let common_height = (current.index ^ previous.index).ilog2();
                let hash_count = current
                    .iter_sibling_heights()
                    .filter(|height| *height < common_height)
                    .count();
                transfer.get_body().len() + hash_count * size_of::<Hash>() - size_of::<Hash>()
            }
            _ => self.as_bytes().len(),
        }
    }

    /// Returns the transfer at `index` of the bundle whose root `path` leads to.
    pub(crate) fn from_bundle_path(
        body: &[u8],
        index: u8,
        transfer_count: u8,
        path: &[Hash],
        signature: Signature,
    ) -> Result<Self> {
        check_transfer_count(transfer_count.into())?;
        let hashes: Vec<_> = path.iter().map(|hash| hash.0).collect();
        let leaves = [(index, Hash::compute(&[body]))];
        let header = BundleHeader {
            root: build_tree(transfer_count, leaves, &hashes)?.root,
            transfer_count,
            signature,
        };
        Ok(header.encode_transfer(index, path, body))
    }
}
