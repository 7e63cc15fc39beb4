//! The finalized transfers that a search has found for a submission.

use ahash::AHashMap;
use delmora_types::{Hash, ReceiptPaths, Slot, TransferKey};

/// Applied transfers with the bodies of submitted ones.
#[derive(Default)]
pub(super) struct Copies(pub AHashMap<TransferKey, (Hash, Slot, ReceiptPaths)>);

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_copy(&self, key: TransferKey, body_hash: &Hash) -> Option<(Slot, ReceiptPaths)> {
        let (_, slot, paths) = self.0.get(&key).filter(|copy| copy.0 == *body_hash)?;
        Some((*slot, paths.clone()))
    }
}
