//! The receipt paths that slow requests have read, so that a retry does not read their blocks again.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use delmora_types::{ReceiptPaths, Slot, Transfer, TransferKey};
use parking_lot::Mutex;

use crate::isolation::memory::{ConnectionMemory, Priority, Reservation};

/// Holds the paths of a full lookup whose transfers have up to 3 kB each.
const PATH_CACHE_BYTES: usize = 4 << 20;
/// The memory of an entry in both tables, with their spare capacity.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The memory of a decoded entry and its encoding in a response, as a multiple of the entry's size.
const COPY_SIZE_FACTOR: usize = 3;

type Key = (Slot, TransferKey);

/// A FIFO cache bounded in bytes. Its entries are charged to the memory of all clients.
#[derive(Default)]
pub(crate) struct PathCache(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// Encoded, because decoded paths can share the proofs of a whole batch.
    entries: HashMap<Key, Bytes>,
    insertion_order: VecDeque<Key>,
    byte_count: usize,
}

impl PathCache {
    /// Returns a copy that is charged to `reservation`. If that lacks the memory, the caller reads
    /// the block, whose paths share the outcomes of their batch.
    pub fn get_paths(
        &self,
        key: Key,
        reservation: &Reservation,
    ) -> Option<(ReceiptPaths, Transfer)> {
        let bytes = self.0.lock().entries.get(&key)?.clone();
        (reservation.add_bytes(COPY_SIZE_FACTOR * bytes.len(), Priority::Cache)).ok()?;
        Some(borsh::from_slice(&bytes).expect("insert_paths encoded the entry"))
    }

    pub fn insert_paths(
        &self,
        key: Key,
        value: &(ReceiptPaths, Transfer),
        memory: &ConnectionMemory,
    ) {
        let mut tables = self.0.lock();
        if tables.entries.contains_key(&key) {
            return;
        }
        let bytes = borsh::to_vec(value).expect("sequence lengths fit their prefixes");
        let Some(bytes) = memory.share_buffer(bytes.into_boxed_slice().into()) else {
            return;
        };
        tables.byte_count += bytes.len() + ENTRY_OVERHEAD_BYTES;
        tables.entries.insert(key, bytes);
        tables.insertion_order.push_back(key);
        while tables.byte_count > PATH_CACHE_BYTES
            && let Some(oldest_key) = tables.insertion_order.pop_front()
            && let Some(bytes) = tables.entries.remove(&oldest_key)
        {
            tables.byte_count -= bytes.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
