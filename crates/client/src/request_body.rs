//! The transfers of a request. Its own task signs them, so that one bank can use several cores.

use std::sync::{Arc, OnceLock};

use delmora_types::api::SubmitRequest;
use delmora_types::{Hash, MemberId, SecretKey, Transfer, UnsignedBundle};

/// Up to one bundle of bodies. Signatures are deterministic, so each request for it has the same bytes.
pub(crate) struct LazyBundle {
    unsigned: Vec<Transfer>,
    secret_key: SecretKey,
    needs_signature: bool,
    /// Each body with its Merkle path, which triples its size.
    signed: OnceLock<Vec<Transfer>>,
}

/// A body for [`BundleMember::create_bundles`].
pub(crate) struct UnsignedItem<'a, L> {
    pub label: L,
    pub debtor: MemberId,
    pub transfer: &'a Transfer,
    pub secret_key: &'a SecretKey,
    /// Whether the caller gets the signed transfer.
    pub needs_signature: bool,
}

/// One transfer of a [`LazyBundle`].
#[derive(Clone)]
pub(crate) struct BundleMember {
    bundle: Arc<LazyBundle>,
    index: usize,
}

impl BundleMember {
    /// Groups `items` by debtor and key. Calls `visit` with each item's label, in the order of the bundles.
    pub fn create_bundles<L: Copy>(
        mut items: Vec<UnsignedItem<'_, L>>,
        mut visit: impl FnMut(L, Self),
    ) {
        items.sort_by_key(|item| item.debtor);
        let groups = items.chunk_by(|a, b| a.debtor == b.debtor && a.secret_key == b.secret_key);
        for items in groups.flat_map(|group| group.chunks(UnsignedBundle::MAX_TRANSFERS)) {
            let bundle = Arc::new(LazyBundle {
                unsigned: items.iter().map(|item| item.transfer.clone()).collect(),
                secret_key: items[0].secret_key.clone(),
                needs_signature: items.iter().any(|item| item.needs_signature),
                signed: OnceLock::new(),
            });
            for (index, item) in items.iter().enumerate() {
                let bundle = bundle.clone();
                visit(item.label, Self { bundle, index });
            }
        }
    }

    pub fn get_signed_transfer(&self, network_id: &Hash) -> &Transfer {
        let bundle = &*self.bundle;
        let sign_bundle =
            || Transfer::sign_bundle(&bundle.unsigned, network_id, &bundle.secret_key);
        &bundle.signed.get_or_init(sign_bundle)[self.index]
    }
}

/// One transfer of a request.
pub(crate) enum RequestItem {
    Signed(Transfer),
    Bundled(BundleMember),
}

impl RequestItem {
    fn is_continuation_of(&self, previous: &Self) -> bool {
        match (previous, self) {
            (Self::Bundled(previous), Self::Bundled(member)) => {
                Arc::ptr_eq(&previous.bundle, &member.bundle) && previous.index < member.index
            }
            (Self::Signed(_), Self::Signed(_)) => true,
            _ => false,
        }
    }

    fn get_signed_transfer(&self, network_id: &Hash) -> &Transfer {
        match self {
            Self::Signed(transfer) => transfer,
            Self::Bundled(member) => member.get_signed_transfer(network_id),
        }
    }
}

/// Returns the body of the request for `items`, and a transfer with the body of each. That is
/// signed if its caller needs the signature.
pub(crate) fn encode_request<'a>(
    items: &'a [RequestItem],
    network_id: &Hash,
) -> (Vec<u8>, Vec<&'a Transfer>) {
    let (mut bytes, mut transfers) = (Vec::new(), Vec::with_capacity(items.len()));
    for group in items.chunk_by(|previous, item| item.is_continuation_of(previous)) {
        if let RequestItem::Bundled(BundleMember { bundle, .. }) = &group[0]
            && group.len() == bundle.unsigned.len()
            && !bundle.needs_signature
        {
            bytes.reserve((items.len() - transfers.len()) * bundle.unsigned[0].as_bytes().len());
            Transfer::append_signed_bundle(
                &bundle.unsigned,
                network_id,
                &bundle.secret_key,
                &mut bytes,
            );
            transfers.extend(&bundle.unsigned);
        } else {
            let signed = group
                .iter()
                .map(|item| item.get_signed_transfer(network_id));
            transfers.extend(signed.clone());
            let request = SubmitRequest {
                transfers: signed.cloned().collect(),
            };
            bytes.extend(request.encode());
        }
    }
    (bytes, transfers)
}

#[cfg(test)]
mod tests {
    use delmora_types::TransferBody;

    use super::*;
    use crate::signing::encode_unsigned;

    #[test]
    fn a_request_has_the_bytes_of_its_signed_transfers() {
        let (network_id, secret_key) = (Hash([1; 32]), SecretKey::from_seed([2; 32]));
        for count in [1, 2, 7, 128, 129, 300] {
            let build_body = |id: u128| TransferBody {
                id: id.to_be_bytes(),
                currency: "EUR".into(),
                expires_at_ms: 1,
                ..TransferBody::default()
            };
            let bodies = Vec::from_iter((0..count).map(build_body));
            let unsigned = Vec::from_iter(bodies.iter().map(|body| encode_unsigned(body).unwrap()));
            let build_item = |transfer| UnsignedItem {
                label: (),
                debtor: MemberId(0),
                transfer,
                secret_key: &secret_key,
                needs_signature: false,
            };
            let mut items = Vec::new();
            BundleMember::create_bundles(
                unsigned.iter().map(build_item).collect(),
                |(), member| items.push(RequestItem::Bundled(member)),
            );
            let signed = TransferBody::sign_all(&bodies, &network_id, &secret_key).unwrap();
            // A resend can lack some transfers of a bundle.
            for first_index in [0, 1] {
                let (bytes, transfers) = encode_request(&items[first_index..], &network_id);
                let expected = SubmitRequest {
                    transfers: signed[first_index..].to_vec(),
                };
                assert!(
                    bytes == expected.encode(),
                    "{count} bodies from {first_index}"
                );
                let sent_bodies = transfers.iter().map(|item| (*item).as_ref().to_body());
                assert!(sent_bodies.eq(bodies[first_index..].iter().cloned()));
            }
        }
    }
}
