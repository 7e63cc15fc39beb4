//! Open sockets by client, and the choice of the one that a new socket replaces at a limit.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::socket::Socket;
use crate::access::ClientId;

/// How long a handshake that the server has answered counts as in progress.
const HANDSHAKE_REPLY_TIME: Duration = Duration::from_secs(2);
/// A client's handshakes in progress are closed only for one that would have under this part of them.
const HANDSHAKE_SHARE_RATIO: usize = 4;

/// A socket with its state.
pub(crate) trait TableEntry: Clone {
    fn get_socket(&self) -> &Socket;

    /// Returns whether closing it would discard work.
    fn is_busy(&self) -> bool;

    /// Returns whether a new socket may replace this one. `owner_count` and `new_count` are the
    /// entries of their clients, the new socket included.
    fn is_replaceable(&self, owner_count: usize, new_count: usize) -> bool;
}

/// A handshake. If new ones replaced those in progress, none would finish under overload.
impl TableEntry for Socket {
    fn get_socket(&self) -> &Socket {
        self
    }

    fn is_busy(&self) -> bool {
        self.has_written() && self.get_write_time().elapsed() < HANDSHAKE_REPLY_TIME
    }

    fn is_replaceable(&self, owner_count: usize, new_count: usize) -> bool {
        owner_count > HANDSHAKE_SHARE_RATIO * new_count || !self.is_busy()
    }
}

struct Entries<T> {
    by_client: HashMap<ClientId, HashMap<u64, T>>,
    count: usize,
    next_key: u64,
}

impl<T: TableEntry> Entries<T> {
    fn count_entries(&self, client: &ClientId) -> usize {
        self.by_client.get(client).map_or(0, HashMap::len)
    }

    fn is_share_full(&self, client: &ClientId, max_count: usize) -> bool {
        self.count_entries(client) >= (max_count - max_count / 4).max(1)
    }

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

    /// Returns whether another entry of `client` would exceed `max_count`, or three quarters of it
    /// for that client.
    pub fn is_full(&self, client: &ClientId, max_count: usize) -> bool {
        let table = self.0.lock();
        table.count >= max_count || table.is_share_full(client, max_count)
    }

    /// Closes an entry for a new one of `client` and returns its owner, or `None` if none is replaceable.
    ///
    /// It is the longest idle one of the clients that have most, and never one of a client that would
    /// then have fewer than `client`, unless that has none.
    pub fn evict_entry(&self, client: &ClientId, max_count: usize) -> Option<ClientId> {
        let mut table = self.0.lock();
        let (own_count, is_share_full) = (
            table.count_entries(client),
            table.is_share_full(client, max_count),
        );
        let new_count = own_count + 1;
        let owners = table.by_client.iter().filter(|(owner, entries)| {
            *owner == client || !is_share_full && (own_count == 0 || entries.len() > new_count)
        });
        let candidates = owners.flat_map(|(owner, entries)| {
            (entries.iter())
                .filter(|(_, entry)| entry.is_replaceable(entries.len(), new_count))
                .map(move |(key, entry)| (owner, entries.len(), *key, entry))
        });
        let (owner, _, key, _) = candidates.min_by_key(|(_, owner_count, _, entry)| {
            let write_time = entry.get_socket().get_write_time();
            (Reverse(*owner_count), entry.is_busy(), write_time)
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

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const MAX_COUNT: usize = 16;

    struct Handshakes {
        table: ConnectionTable<Socket>,
        sockets: Vec<(Socket, Registration<Socket>, TcpStream)>,
    }

    impl Handshakes {
        fn new() -> Self {
            Self {
                table: ConnectionTable::new(),
                sockets: Vec::new(),
            }
        }

        /// Returns whether a socket of `host` is admitted. With `has_hello`, the server answers it.
        async fn add_socket(&mut self, host: u8, has_hello: bool) -> bool {
            let client = ClientId::Address(IpAddr::from([127, 0, 0, host]));
            if self.table.is_full(&client, MAX_COUNT)
                && self.table.evict_entry(&client, MAX_COUNT).is_none()
            {
                return false;
            }
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let peer = TcpStream::connect(listener.local_addr().unwrap()).await;
            let mut socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
            if has_hello {
                socket.write_all(b"hello").await.unwrap();
            }
            let registration = self.table.insert_entry(client, socket.clone());
            self.sockets.push((socket, registration, peer.unwrap()));
            true
        }

        fn list_closed(&self) -> Vec<usize> {
            let is_closed = |index: &usize| self.sockets[*index].0.closed.is_cancelled();
            (0..self.sockets.len()).filter(is_closed).collect()
        }
    }

    /// KB680.
    #[tokio::test(start_paused = true)]
    async fn handshakes_in_progress_are_replaced_only_once_they_stall() {
        let mut handshakes = Handshakes::new();
        for index in 0..100 {
            let is_admitted = handshakes.add_socket(index % 8, true).await;
            assert_eq!(is_admitted, usize::from(index) < MAX_COUNT);
        }
        assert!(!handshakes.add_socket(8, true).await);
        assert_eq!(handshakes.list_closed(), [0; 0]);
        tokio::time::advance(HANDSHAKE_REPLY_TIME).await;
        assert!(handshakes.add_socket(8, true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn floods_of_silent_or_abandoned_handshakes_lock_no_other_address_out() {
        for has_hello in [false, true] {
            let mut handshakes = Handshakes::new();
            for index in 0..40 {
                handshakes.add_socket(index % 2, has_hello).await;
            }
            let bank_index = handshakes.sockets.len();
            assert!(handshakes.add_socket(9, false).await);
            for index in 0..40 {
                handshakes.add_socket(index % 2, has_hello).await;
            }
            assert!(!handshakes.list_closed().contains(&bank_index));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_sockets_replace_no_handshake_of_their_own_address() {
        let mut handshakes = Handshakes::new();
        for index in 0..100 {
            assert!(handshakes.add_socket(1, index == 50).await);
        }
        assert!(!handshakes.list_closed().contains(&50));
    }
}
