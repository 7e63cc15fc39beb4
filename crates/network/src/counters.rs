//! Traffic counters per lane and region scope.

use delmora_types::ValidatorIndex;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};

use crate::link::LinkId;
use crate::{Lane, Topology};

/// Whether a peer is in the local validator's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Region,
    CrossRegion,
}

impl Scope {
    const ALL: [Scope; 2] = [Scope::Region, Scope::CrossRegion];

    /// Returns the metric label.
    pub fn as_str(self) -> &'static str {
        match self {
            Scope::Region => "region",
            Scope::CrossRegion => "cross_region",
        }
    }
}

/// Totals since start-up for one lane and scope. Byte counts include TLS record overhead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counters {
    pub lane: Lane,
    pub scope: Scope,
    /// Writes to a TCP socket.
    pub frames_sent: u64,
    pub messages_sent: u64,
    pub bytes_sent: u64,
    pub messages_received: u64,
    pub bytes_received: u64,
    /// Messages dropped because the peer was disconnected or its queue was full.
    pub messages_dropped: u64,
}

#[derive(Debug)]
pub(crate) struct CounterTable {
    /// In index order.
    regional_peers: RwLock<Vec<ValidatorIndex>>,
    rows: Mutex<Vec<Counters>>,
}

impl CounterTable {
    pub fn new() -> Self {
        let rows = Lane::ALL.into_iter().flat_map(|lane| {
            Scope::ALL.map(|scope| Counters {
                lane,
                scope,
                frames_sent: 0,
                messages_sent: 0,
                bytes_sent: 0,
                messages_received: 0,
                bytes_received: 0,
                messages_dropped: 0,
            })
        });
        Self {
            regional_peers: RwLock::default(),
            rows: Mutex::new(rows.collect()),
        }
    }

    pub fn set_regions(&self, topology: &Topology) {
        let own_region = topology
            .find_peer(topology.own_index)
            .map(|peer| &peer.identity.region);
        let peers = topology
            .peers
            .iter()
            .filter(|peer| Some(&peer.identity.region) == own_region);
        *self.regional_peers.write() = peers.map(|peer| peer.identity.index).collect();
    }

    /// Locks the counters to which the traffic of `link` is added.
    pub fn lock_row(&self, link: LinkId) -> MappedMutexGuard<'_, Counters> {
        let scope = match self.regional_peers.read().binary_search(&link.peer) {
            Ok(_) => Scope::Region,
            Err(_) => Scope::CrossRegion,
        };
        let row_index = link.lane as usize * Scope::ALL.len() + scope as usize;
        MutexGuard::map(self.rows.lock(), |rows| &mut rows[row_index])
    }

    pub fn copy_rows(&self) -> Vec<Counters> {
        self.rows.lock().clone()
    }
}
