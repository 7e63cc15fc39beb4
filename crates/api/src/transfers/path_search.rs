//! The search of a block for the receipt paths of applied transfers.
//!
//! After an outage, thousands of requests ask for receipts in the same few blocks. All that wait
//! for a slot share one search, which the first of them to obtain its source runs.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use ahash::AHashMap;
use delmora_types::{ReceiptPaths, Slot, Transfer, TransferKey};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::backend::ReceiptSource;

type Uses = AHashMap<TransferKey, (ReceiptPaths, Transfer)>;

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
    /// The transfers that have used those keys, or why the block is unreadable.
    pub found: SetOnce<Result<Uses, String>>,
}

impl PathSearch {
    /// Sets `found`, unless another request has started the search.
    pub fn search_source(&self, source: &dyn ReceiptSource) {
        let Some(keys) = self.keys.lock().take() else {
            return;
        };
        let add_key = |item: (_, Transfer)| (item.1.as_ref().get_key(), item);
        let result = (source.read_uses(&Vec::from_iter(keys)))
            .map(|uses| uses.into_iter().map(add_key).collect());
        // Only the request that took the keys sets it.
        let _ = self.found.set(result.map_err(|cause| cause.to_string()));
    }
}
