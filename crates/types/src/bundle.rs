//! Bundles: one signature on the Merkle root of several bodies.
//!
//! Any subset of a bundle is encoded as a *run*: the signature, a multiproof and the bodies. A
//! bundled [`Transfer`] is a run of one body, so it is stored and retried like any other.

mod header;
mod run;
mod run_head;
mod signing;

pub use self::header::BundleHeader;
use self::header::{build_bundle_message, build_tree, check_transfer_count};
pub(crate) use self::header::{build_bundle_tag, check_single_signature};
pub(crate) use self::run::{Run, check_roots, encode_transfers};
pub(crate) use self::run_head::{Membership, RunHead, is_run};
use crate::error::ensure;
use crate::multiproof::PartialTree;
use crate::{Hash, Result, SecretKey, Signature, Transfer, TransferBody, TransferRef};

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
}

/// Bodies of one debtor that await their signature, for instance from a hardware security module.
pub struct UnsignedBundle {
    bodies: Vec<Vec<u8>>,
    tree: PartialTree,
}

impl UnsignedBundle {
    /// Limit on the transfers of one bundle.
    pub const MAX_TRANSFERS: usize = header::MAX_TRANSFER_COUNT;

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
