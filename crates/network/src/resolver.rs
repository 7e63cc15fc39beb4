//! Peer addresses. Lookups block, so each runs on a thread of its own, and a name that is slow to
//! resolve delays no other.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use delmora_types::ValidatorIndex;
use parking_lot::Mutex;

/// The least time between the end of a name's lookup and the start of its next one.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(500);

/// Resolves `host:port`, and may block.
pub(crate) type Lookup = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

/// Returns the system's resolver, restricted to the address family of `source_ip`.
pub(crate) fn create_system_lookup(source_ip: Option<IpAddr>) -> Lookup {
    let has_source_family =
        move |address: &SocketAddr| source_ip.is_none_or(|ip| ip.is_ipv4() == address.is_ipv4());
    Arc::new(move |name| Ok(name.to_socket_addrs()?.filter(has_source_family).collect()))
}

struct Entry {
    name: String,
    candidates: Vec<SocketAddr>,
    /// `None` for an IP address literal, and while a lookup runs.
    next_lookup_at: Option<Instant>,
    dial_count: usize,
}

pub(crate) struct Resolver {
    entries: BTreeMap<ValidatorIndex, Arc<Mutex<Entry>>>,
    overrides: BTreeMap<ValidatorIndex, String>,
    lookup: Lookup,
}

impl Resolver {
    pub fn new(overrides: BTreeMap<ValidatorIndex, String>, lookup: Lookup) -> Self {
        Self {
            entries: BTreeMap::new(),
            overrides,
            lookup,
        }
    }

    /// Sets the `host:port` of `peer`, unless it has an override. A malformed one never resolves.
    pub fn set_address(&mut self, peer: ValidatorIndex, address: &str) {
        let name = self.overrides.get(&peer).map_or(address, String::as_str);
        if self
            .entries
            .get(&peer)
            .is_none_or(|entry| entry.lock().name != name)
        {
            let literal = name.parse().ok();
            let entry = Entry {
                name: name.to_owned(),
                candidates: Vec::from_iter(literal),
                next_lookup_at: literal.is_none().then(Instant::now),
                dial_count: 0,
            };
            self.entries.insert(peer, Arc::new(Mutex::new(entry)));
        }
    }

    /// Returns the address for the next dial, rotating through the addresses of a host name, and
    /// starts a lookup of that name if one is due.
    pub fn select_address(&self, peer: ValidatorIndex) -> Option<SocketAddr> {
        let shared_entry = self.entries.get(&peer)?;
        let mut entry = shared_entry.lock();
        if (entry.next_lookup_at).is_some_and(|time| time <= Instant::now()) {
            match self.spawn_lookup(entry.name.clone(), Arc::clone(shared_entry)) {
                Ok(()) => entry.next_lookup_at = None,
                Err(error) => tracing::debug!(%error, "cannot start a resolver thread"),
            }
        }
        entry.dial_count += 1;
        let index = entry.dial_count.checked_rem(entry.candidates.len())?;
        Some(entry.candidates[index])
    }

    /// A failed lookup keeps the previous addresses.
    fn spawn_lookup(&self, name: String, entry: Arc<Mutex<Entry>>) -> io::Result<()> {
        let lookup = Arc::clone(&self.lookup);
        let run_lookup = move || {
            let result = lookup(&name)
                .inspect_err(|error| tracing::debug!(name, %error, "cannot resolve peer address"));
            let mut entry = entry.lock();
            entry.next_lookup_at = Some(Instant::now() + LOOKUP_INTERVAL);
            if let Ok(candidates) = result {
                entry.candidates = candidates;
            }
        };
        let builder = thread::Builder::new().name("resolver".into());
        builder.spawn(run_lookup).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use parking_lot::RwLock;

    use super::*;
    use crate::tests::harness::wait_until;

    #[test]
    fn blocked_lookups_delay_no_other_name_and_are_not_repeated() {
        let (lock, lookup_count) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
        let _blocking_guard = lock.write();
        let address = SocketAddr::from(([127, 0, 0, 1], 7000));
        let (lookup_lock, counter) = (Arc::clone(&lock), Arc::clone(&lookup_count));
        let lookup: Lookup = Arc::new(move |name| {
            if name.starts_with("blocked") {
                counter.fetch_add(1, Ordering::Relaxed);
                drop(lookup_lock.read());
            }
            Ok(vec![address])
        });
        let names = ["blocked-0:7000", "blocked-1:7000", "responsive:7000"];
        let mut resolver = Resolver::new(BTreeMap::new(), lookup);
        for (peer, name) in (0..).zip(names) {
            resolver.set_address(ValidatorIndex(peer), name);
        }
        wait_until("only the third name is resolved", || {
            let addresses = [0, 1, 2].map(|peer| resolver.select_address(ValidatorIndex(peer)));
            addresses == [None, None, Some(address)] && lookup_count.load(Ordering::Relaxed) == 2
        });
    }
}
