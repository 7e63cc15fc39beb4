//! Open sockets by client. At a limit, a new socket replaces the longest idle one of the clients that have most.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::socket::Socket;
use crate::access::ClientId;

/// A socket with its state.
pub(crate) trait TableEntry: Clone {
    fn get_socket(&self) -> &Socket;
    fn has_requests(&self) -> bool;
}

impl TableEntry for Socket {
    fn get_socket(&self) -> &Socket {
        self
    }

    fn has_requests(&self) -> bool {
        false
    }
}

struct Entries<T> {
    by_client: HashMap<ClientId, HashMap<u64, T>>,
    count: usize,
    next_key: u64,
}

impl<T: TableEntry> Entries<T> {
    fn remove_entry(&mut self, client: &ClientId, key: u64) -> Option<T> {
        let entries = self.by_client.get_mut(client)?;
        let entry = entries.remove(&key)?;
        self.count -= 1;
        if entries.is_empty() {
            self.by_client.remove(client);
        }
        Some(entry)
    }
}

pub(crate) struct ConnectionTable<T>(Arc<Mutex<Entries<T>>>);

impl<T: TableEntry> ConnectionTable<T> {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Entries {
            by_client: HashMap::new(),
            count: 0,
            next_key: 0,
        })))
    }

    pub fn get_entry_count(&self) -> usize {
        self.0.lock().count
    }

    /// Returns the entries of each client.
    pub fn list_by_client(&self) -> Vec<Vec<T>> {
        let list = |entries: &HashMap<u64, T>| entries.values().cloned().collect();
        self.0.lock().by_client.values().map(list).collect()
    }

    /// Closes one entry if another one of `client` would exceed `max_count`, or three quarters of
    /// it for that client. Returns the owner of the closed entry.
    ///
    /// The new socket is not refused, because a health probe can share its address with the client
    /// that holds all the others.
    pub fn evict_entry(&self, client: &ClientId, max_count: usize) -> Option<ClientId> {
        let mut table = self.0.lock();
        let own_count = table.by_client.get(client).map_or(0, HashMap::len);
        let is_over_share = own_count > 0 && own_count >= max_count - max_count / 4;
        if !is_over_share && table.count < max_count {
            return None;
        }
        let top_count = table.by_client.values().map(HashMap::len).max()?;
        let candidates = (table.by_client.iter())
            .filter(|(owner, entries)| match is_over_share {
                true => *owner == client,
                false => entries.len() == top_count,
            })
            .flat_map(|(owner, entries)| entries.iter().map(move |entry| (owner, entry)));
        let (owner, (&key, _)) = candidates.min_by_key(|(owner, (_, entry))| {
            (
                entry.has_requests(),
                *owner != client,
                entry.get_socket().get_write_time(),
            )
        })?;
        let owner = owner.clone();
        table.remove_entry(&owner, key)?.get_socket().close_socket();
        Some(owner)
    }

    pub fn insert_entry(&self, client: ClientId, entry: T) -> Registration<T> {
        let mut table = self.0.lock();
        let key = table.next_key;
        table.next_key += 1;
        table.count += 1;
        let entries = table.by_client.entry(client.clone()).or_default();
        entries.insert(key, entry);
        Registration {
            table: self.0.clone(),
            client,
            key,
        }
    }

    pub fn close_all(&self) {
        for entry in self.list_by_client().into_iter().flatten() {
            entry.get_socket().close_socket();
        }
    }
}

/// Removes an entry from its table on drop.
pub(crate) struct Registration<T: TableEntry> {
    table: Arc<Mutex<Entries<T>>>,
    client: ClientId,
    key: u64,
}

impl<T: TableEntry> Drop for Registration<T> {
    fn drop(&mut self) {
        self.table.lock().remove_entry(&self.client, self.key);
    }
}
