//! What the network records for each peer: traffic, bans and duplicate keys.

use std::time::Instant;

use crate::greeting::GreetingHistory;

/// One peer's totals since start-up, and its current condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounters {
    pub messages_received: u64,
    /// Payload bytes.
    pub bytes_received: u64,
    /// Authenticated connections, on all lanes.
    pub connection_count: u64,
    /// Calls of [`Handle::ban_peer`](crate::Handle::ban_peer).
    pub ban_count: u64,
    pub is_banned: bool,
    /// Two processes use the peer's key.
    pub has_duplicate_key: bool,
    /// The peer claims that two processes use the local validator's key.
    pub reports_own_duplicate_key: bool,
}

#[derive(Debug, Default)]
pub(crate) struct PeerState {
    /// Only the totals are kept current.
    pub counters: PeerCounters,
    pub banned_until: Option<Instant>,
    pub greetings: GreetingHistory,
    pub is_refusal_logged: bool,
}

impl PeerState {
    pub fn is_banned(&self) -> bool {
        self.banned_until.is_some_and(|time| Instant::now() < time)
    }

    pub fn get_counters(&self) -> PeerCounters {
        let now = Instant::now();
        PeerCounters {
            is_banned: self.is_banned(),
            has_duplicate_key: self.greetings.is_peer_duplicated(now),
            reports_own_duplicate_key: self.greetings.is_own_key_reported(now),
            ..self.counters
        }
    }
}
