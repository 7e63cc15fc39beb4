//! Signs encoded bodies, with a fixed number of allocations for each bundle.

use std::convert::Infallible;

use bytes::Bytes;

use super::header::{BundleHeader, build_bundle_message, build_tree, check_transfer_count};
use super::run_head::get_hash_offset;
use crate::multiproof::PartialTree;
use crate::{Hash, SecretKey, Sibling, Signature, Transfer};

impl BundleHeader {
    /// Encodes each of the bundle's `bodies` as a run of its own. They share one allocation.
    pub(super) fn encode_bundle(
        &self,
        tree: &PartialTree,
        bodies: &[impl AsRef<[u8]>],
    ) -> Vec<Transfer> {
        let max_head_bytes = get_hash_offset(self.transfer_count, tree.iter_path(0).count());
        let body_bytes: usize = bodies.iter().map(|body| body.as_ref().len()).sum();
        let mut bytes = Vec::with_capacity(bodies.len() * max_head_bytes + body_bytes);
        let (mut sizes, mut path) = (Vec::with_capacity(bodies.len()), Vec::new());
        for (body, index) in bodies.iter().zip(0..) {
            let (start, siblings) = (bytes.len(), tree.iter_path(index));
            path.clear();
            path.extend(siblings.map(|(Sibling::Left(hash) | Sibling::Right(hash))| hash));
            self.write_head(1 << index, &path, &mut bytes);
            bytes.extend_from_slice(body.as_ref());
            sizes.push(bytes.len() - start);
        }
        let mut bytes = Bytes::from(bytes);
        Vec::from_iter(sizes.into_iter().map(|size| Transfer(bytes.split_to(size))))
    }
}

type SignedBodies<'a> = (BundleHeader, PartialTree, Vec<&'a [u8]>);

/// Signs the bodies of at least two `unsigned` transfers, and returns the bodies too.
fn sign_bodies<'a, E>(
    unsigned: &'a [Transfer],
    network_id: &Hash,
    sign_message: impl FnOnce(&[u8]) -> Result<Signature, E>,
) -> Result<SignedBodies<'a>, E> {
    check_transfer_count(unsigned.len()).expect("the transfers fit one bundle");
    let get_debtor = |item: &Transfer| item.as_ref().get_debtor_member();
    assert!(
        (unsigned.iter()).all(|item| get_debtor(item) == get_debtor(&unsigned[0])),
        "a bundle has one debtor"
    );
    let bodies = Vec::from_iter(unsigned.iter().map(|item| item.as_ref().get_body()));
    let (transfer_count, leaves) = (bodies.len() as u8, (0..).zip(Hash::compute_many(&bodies)));
    let tree = build_tree(transfer_count, leaves, &[]).expect("every leaf is known");
    let message = build_bundle_message(network_id, &tree.root, transfer_count);
    let header = BundleHeader {
        root: tree.root,
        transfer_count,
        signature: sign_message(&message)?,
    };
    Ok((header, tree, bodies))
}

impl Transfer {
    /// Like [`crate::TransferBody::sign_all`] for the bodies of `unsigned`, whose signatures are not read.
    ///
    /// # Panics
    /// Unless they are 1 to [`crate::UnsignedBundle::MAX_TRANSFERS`] transfers of one debtor.
    pub fn sign_bundle(unsigned: &[Self], network_id: &Hash, secret_key: &SecretKey) -> Vec<Self> {
        let sign_message = |message: &[u8]| Ok::<_, Infallible>(secret_key.sign(message));
        let Ok(signed) = Self::try_sign_bundle(unsigned, network_id, sign_message);
        signed
    }

    /// Like [`Self::sign_bundle`], with one call of `sign_message`.
    pub fn try_sign_bundle<E>(
        unsigned: &[Self],
        network_id: &Hash,
        sign_message: impl FnOnce(&[u8]) -> Result<Signature, E>,
    ) -> Result<Vec<Self>, E> {
        if let [transfer] = unsigned {
            let transfer = transfer.as_ref();
            let signature = sign_message(&transfer.build_signed_message(network_id))?;
            return Ok(vec![Self(
                [transfer.get_body(), &signature.0].concat().into(),
            )]);
        }
        let (header, tree, bodies) = sign_bodies(unsigned, network_id, sign_message)?;
        Ok(header.encode_bundle(&tree, &bodies))
    }

    /// Appends the encoding that a request has for the result of [`Self::sign_bundle`], without
    /// building each transfer's Merkle path.
    pub fn append_signed_bundle(
        unsigned: &[Self],
        network_id: &Hash,
        secret_key: &SecretKey,
        output: &mut Vec<u8>,
    ) {
        if unsigned.len() == 1 {
            let signed = Self::sign_bundle(unsigned, network_id, secret_key);
            return output.extend_from_slice(signed[0].as_bytes());
        }
        let sign_message = |message: &[u8]| Ok::<_, Infallible>(secret_key.sign(message));
        let Ok((header, _, bodies)) = sign_bodies(unsigned, network_id, sign_message);
        header.write_head(
            u128::MAX >> (u128::BITS as usize - bodies.len()),
            &[],
            output,
        );
        (bodies.iter()).for_each(|body| output.extend_from_slice(body));
    }
}
