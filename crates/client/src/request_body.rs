//! The transfers of a request. Its own task signs them, so that one bank can use several cores.

use std::sync::{Arc, OnceLock};

use delmora_types::{Hash, SecretKey, Transfer, UnsignedBundle};

/// Up to one bundle of bodies, which are signed once, by whoever needs them first.
pub(crate) struct LazyBundle {
    unsigned: Vec<Transfer>,
    secret_key: SecretKey,
    signed: OnceLock<Vec<Transfer>>,
}

/// One transfer of a [`LazyBundle`].
#[derive(Clone)]
pub(crate) struct BundleMember {
    bundle: Arc<LazyBundle>,
    index: usize,
}

impl BundleMember {
    /// Groups the bodies of `items` by debtor and key. Calls `visit` with each item's label, in the order of the bundles.
    pub fn create_bundles<L: Copy>(
        mut items: Vec<(L, &Transfer, &SecretKey)>,
        mut visit: impl FnMut(L, Self),
    ) {
        let get_debtor = |item: &(L, &Transfer, _)| item.1.as_ref().get_debtor_member();
        items.sort_by_key(get_debtor);
        let groups = items.chunk_by(|a, b| get_debtor(a) == get_debtor(b) && a.2 == b.2);
        for items in groups.flat_map(|group| group.chunks(UnsignedBundle::MAX_TRANSFERS)) {
            let bundle = Arc::new(LazyBundle {
                unsigned: items.iter().map(|item| item.1.clone()).collect(),
                secret_key: items[0].2.clone(),
                signed: OnceLock::new(),
            });
            for (index, item) in items.iter().enumerate() {
                let bundle = bundle.clone();
                visit(item.0, Self { bundle, index });
            }
        }
    }

    pub fn get_signed_transfer(&self, network_id: &Hash) -> Transfer {
        let bundle = &*self.bundle;
        let sign_bundle =
            || Transfer::sign_bundle(&bundle.unsigned, network_id, &bundle.secret_key);
        bundle.signed.get_or_init(sign_bundle)[self.index].clone()
    }
}

/// One transfer of a request.
pub(crate) enum RequestItem {
    Signed(Transfer),
    Bundled(BundleMember),
}

impl RequestItem {
    pub fn into_transfer(self, network_id: &Hash) -> Transfer {
        match self {
            Self::Signed(transfer) => transfer,
            Self::Bundled(member) => member.get_signed_transfer(network_id),
        }
    }
}
