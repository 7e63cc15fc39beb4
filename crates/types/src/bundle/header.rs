//! What a bundle's transfers share: its tree, its signed message and its tag.

use crate::error::ensure;
use crate::merkle::TreeKind;
use crate::multiproof::PartialTree;
use crate::{Error, Hash, Result, Signature, build_signed_message};

pub(super) const MAX_TRANSFER_COUNT: usize = 128;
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

pub(super) fn check_transfer_count(transfer_count: usize) -> Result<()> {
    let limit = MAX_TRANSFER_COUNT;
    ensure!(
        (1..=limit).contains(&transfer_count),
        "bundle",
        "transfer_count {transfer_count} is outside 1..={limit}"
    );
    Ok(())
}

/// See [`PartialTree::from_multiproof`]. A leaf is the untagged hash of a body. It cannot pass for
/// an inner node, because the signed `transfer_count` fixes the depth of every leaf.
pub(super) fn build_tree(
    transfer_count: u8,
    leaves: impl IntoIterator<Item = (u8, Hash)>,
    hashes: &[[u8; 32]],
) -> Result<PartialTree> {
    let leaves = leaves.into_iter().map(|(index, hash)| (index.into(), hash));
    PartialTree::from_multiproof(TreeKind::Bundle, transfer_count.into(), leaves, hashes)
        .map_err(|reason| Error::reject_field("bundle", reason))
}

pub(super) fn build_bundle_message(network_id: &Hash, root: &Hash, transfer_count: u8) -> Vec<u8> {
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
