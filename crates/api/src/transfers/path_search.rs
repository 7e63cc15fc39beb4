//! The search of a block for the receipt paths of applied transfers.
//!
//! After an outage, thousands of requests ask for receipts in the same few blocks. All that wait
//! for a slot share one search, which the first of them to obtain the block runs.

use std::borrow::Borrow;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use ahash::AHashMap;
use delmora_types::{ReceiptPaths, Slot, Transfer, TransferKey};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::block_receipts::BlockReceipts;

/// The searches that requests wait for.
#[derive(Default)]
pub(crate) struct PathSearches(Mutex<HashMap<Slot, Weak<PathSearch>>>);

impl PathSearches {
    /// Adds `keys` to the search of `slot`, or to a new one if that has started.
    pub fn join_search(
        &self,
        slot: Slot,
        keys: impl Iterator<Item = TransferKey>,
    ) -> Arc<PathSearch> {
        let mut searches = self.0.lock();
        if let Some(search) = searches.get(&slot).and_then(Weak::upgrade)
            && let Some(joined_keys) = search.keys.lock().as_mut()
        {
            joined_keys.extend(keys);
            return search.clone();
        }
        let search = Arc::new(PathSearch {
            keys: Mutex::new(Some(keys.collect())),
            found: SetOnce::new(),
        });
        searches.retain(|_, search| search.strong_count() > 0);
        searches.insert(slot, Arc::downgrade(&search));
        search
    }
}

pub(crate) struct PathSearch {
    /// `None` once the search has started.
    keys: Mutex<Option<HashSet<TransferKey>>>,
    /// The transfers with those keys that the block applied.
    pub found: SetOnce<AHashMap<TransferKey, (ReceiptPaths, Transfer)>>,
}

impl PathSearch {
    /// Sets `found`, unless another request has started the search.
    pub fn search_block<T: Borrow<BlockReceipts>>(&self, get_receipts: impl FnOnce() -> T) {
        let Some(keys) = self.keys.lock().take() else {
            return;
        };
        // Only the request that took the keys sets it.
        let _ = self.found.set(get_receipts().borrow().find_uses(keys));
    }
}
