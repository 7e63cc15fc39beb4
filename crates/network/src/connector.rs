//! Dials, accepts and authenticates connections.
//!
//! Both ends dial a link that they see as down, so a restarted validator never waits for its
//! peers to detect the restart.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use slab::Slab;

use crate::adaptive_timeout::AdaptiveTimeout;
use crate::handshake::{HANDSHAKE_TIMEOUT, Handshake};
use crate::handshake_limit::HandshakeLimit;
use crate::link::LinkId;
use crate::path_state::PathState;
use crate::resolver::Resolver;
use crate::tcp::{TlsStream, start_connect};
use crate::tls::TlsContext;
use crate::{Lane, Topology};

/// Tokens below `FIRST_HANDSHAKE_TOKEN` are link indexes.
pub(crate) const FIRST_HANDSHAKE_TOKEN: usize = 1 << 24;
pub(crate) const LISTENER_TOKEN: Token = Token(usize::MAX - 1);

/// The delay after a peer refuses an attempt. It can be long, because a starting peer dials.
pub(crate) const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// The period of `run_timers` while a link is down or a handshake is pending.
const TIMER_PERIOD: Duration = Duration::from_millis(50);
/// Accepted handshakes permitted at once, and per `TIMER_PERIOD`, beyond one per link.
const SPARE_HANDSHAKE_COUNT: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// A connection whose peer is authenticated. Its stream is registered under the link's index.
pub(crate) struct Authenticated {
    pub link: LinkId,
    pub stream: TlsStream,
    pub is_dialed: bool,
    pub started_at: Instant,
}

#[derive(Clone, Default)]
struct DialState {
    /// Whether the link leads to a peer of the topology.
    is_expected: bool,
    is_dialed: bool,
    is_up: bool,
    /// `None` while the link is up or is not dialed.
    next_dial_at: Option<Instant>,
    /// Keys of the pending handshakes that dial this link.
    attempts: Vec<usize>,
    /// The longest extended timeout that has expired since the link was last up.
    expired_timeout: Option<Duration>,
}

pub(crate) struct Connector {
    registry: Registry,
    listener: TcpListener,
    source_ip: Option<IpAddr>,
    tls: TlsContext,
    resolver: Resolver,
    handshakes: Slab<Handshake>,
    dial_states: Vec<DialState>,
    /// Per peer: whether the last attempt failed. The other lanes then wait for the consensus lane.
    is_unreachable: Vec<bool>,
    /// By peer.
    pub paths: Vec<PathState>,
    /// The number of pending accepted handshakes per source address.
    accepted_counts: HashMap<IpAddr, usize>,
    max_accepted_count: usize,
    /// Applies while a link is down. Anyone can raise it then, so only `max_accepted_count` bounds
    /// the accepted handshakes.
    accept_timeout: AdaptiveTimeout,
    has_missing_link: bool,
    handshake_limit: HandshakeLimit,
    period_accept_count: usize,
    has_accept_backlog: bool,
    timer_deadline: Option<Instant>,
    next_warning_at: Instant,
}

impl Connector {
    pub fn new(
        registry: Registry,
        mut listener: TcpListener,
        source_ip: Option<IpAddr>,
        tls: TlsContext,
        resolver: Resolver,
    ) -> io::Result<Self> {
        registry.register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let now = Instant::now();

        Ok(Self {
            registry,
            listener,
            source_ip,
            tls,
            resolver,
            handshakes: Slab::new(),
            max_accepted_count: 0,
            accept_timeout: AdaptiveTimeout::new(HANDSHAKE_TIMEOUT),
            has_missing_link: false,
            handshake_limit: HandshakeLimit::new(0),
            dial_states: Vec::new(),
            is_unreachable: Vec::new(),
            paths: Vec::new(),
            accepted_counts: HashMap::new(),
            period_accept_count: 0,
            has_accept_backlog: false,
            timer_deadline: Some(now),
            next_warning_at: now,
        })
    }

    /// Accepts the peers of `topology`, and starts or stops dialing each.
    pub fn set_topology(&mut self, topology: &Topology, is_up: impl Fn(LinkId) -> bool) {
        let index_count = topology.get_index_count().max(self.is_unreachable.len());
        self.is_unreachable.resize(index_count, false);
        self.paths.resize(index_count, PathState::default());
        self.dial_states
            .resize(index_count * Lane::ALL.len(), DialState::default());
        self.max_accepted_count = topology.peers.len() * Lane::ALL.len() + SPARE_HANDSHAKE_COUNT;
        self.handshake_limit = HandshakeLimit::new(self.max_accepted_count);
        self.tls.set_peers(topology);
        for peer in &topology.peers {
            self.resolver
                .set_address(peer.identity.index, &peer.identity.address);
        }
        for (link, state) in LinkId::iter_all(index_count).zip(&mut self.dial_states) {
            let peer = (topology.find_peer(link.peer)).filter(|_| link.peer != topology.own_index);
            (state.is_expected, state.is_up) = (peer.is_some(), is_up(link));
            state.is_dialed = peer.is_some_and(|peer| peer.is_dialed);
            state.next_dial_at = (state.is_dialed && !state.is_up)
                .then(|| state.next_dial_at.unwrap_or_else(Instant::now));
        }
        self.update_missing_link();
        self.timer_deadline = Some(Instant::now());
    }

    /// Returns when `run_timers` has work, or `None` while all links are up.
    pub fn get_timer_deadline(&self) -> Option<Instant> {
        self.timer_deadline
    }

    fn arm_timer(&mut self) {
        self.timer_deadline
            .get_or_insert_with(|| Instant::now() + TIMER_PERIOD);
    }

    /// Expires handshakes and starts the dials that are due.
    pub fn run_timers(&mut self, now: Instant) {
        if self
            .timer_deadline
            .take_if(|deadline| *deadline <= now)
            .is_none()
        {
            return;
        }
        self.expire_handshakes(now);
        self.period_accept_count = 0;
        self.handshake_limit.remove_full_buckets(now);
        if self.has_accept_backlog {
            self.accept_connections();
        }
        for link in LinkId::iter_all(self.is_unreachable.len()) {
            self.dial_if_due(link, now);
        }
        let has_down_link = self
            .dial_states
            .iter()
            .any(|state| state.next_dial_at.is_some());
        if has_down_link || !self.handshakes.is_empty() {
            self.arm_timer();
        }
    }

    /// Call it after each change of a link's `is_expected` or `is_up`.
    fn update_missing_link(&mut self) {
        self.has_missing_link =
            (self.dial_states.iter()).any(|state| state.is_expected && !state.is_up);
        (self.accept_timeout).set_decay_paused(self.has_missing_link, Instant::now());
    }

    fn expire_handshakes(&mut self, now: Instant) {
        let expired = (self.handshakes.iter())
            .filter(|(_, handshake)| handshake.has_expired(now))
            .map(|(key, handshake)| (key, handshake.dialed_link));
        for (key, link) in Vec::from_iter(expired) {
            // The expiry of a shorter timeout does not show that the current one is too short.
            if link.is_none()
                && self.has_missing_link
                && self.handshakes[key].timeout >= self.accept_timeout.update_duration(now)
            {
                self.accept_timeout.record_expiry(now);
            }
            if !link.is_some_and(|link| self.extend_attempt(link, key)) {
                self.fail_handshake(key, &ErrorKind::TimedOut.into());
            }
        }
    }

    /// Gives the expired attempt with `key` twice the last extended timeout, unless `link` has an
    /// extended attempt. Returns whether it did.
    fn extend_attempt(&mut self, link: LinkId, key: usize) -> bool {
        let state = &mut self.dial_states[link.to_index()];
        let get_timeout = |key: &usize| self.handshakes[*key].extended_timeout;
        state.expired_timeout = state.expired_timeout.max(get_timeout(&key));
        if state.attempts.iter().any(|key| get_timeout(key).is_some()) {
            return false;
        }
        let timeout = 2 * state.expired_timeout.unwrap_or(HANDSHAKE_TIMEOUT);
        self.handshakes[key].extended_timeout = Some(timeout);
        self.is_unreachable[link.peer.to_usize()] = true;
        true
    }

    /// Starts dialing `link` within one `TIMER_PERIOD` of `start_time`.
    pub fn start_dialing(&mut self, link: LinkId, start_time: Instant) {
        let state = &mut self.dial_states[link.to_index()];
        state.is_up = false;
        state.next_dial_at = state.is_dialed.then_some(start_time);
        self.update_missing_link();
        self.arm_timer();
    }

    fn dial_if_due(&mut self, link: LinkId, now: Instant) {
        let consensus_state = &self.dial_states[link.with_lane(Lane::Consensus).to_index()];
        let is_peer_down =
            consensus_state.next_dial_at.is_some() && self.is_unreachable[link.peer.to_usize()];
        let state = &mut self.dial_states[link.to_index()];
        if state.next_dial_at.is_none_or(|time| time > now)
            || state
                .attempts
                .iter()
                .any(|&key| self.handshakes[key].is_exclusive())
            || (link.lane != Lane::Consensus && is_peer_down)
        {
            return;
        }
        let Some(address) = self.resolver.select_address(link.peer) else {
            return;
        };
        state.next_dial_at = Some(now + self.paths[link.peer.to_usize()].record_dial());
        let result = start_connect(address, self.source_ip).and_then(|socket| {
            self.insert_handshake(Handshake::new(
                TlsStream::new(socket, Some(link.lane)),
                address,
                Some(link),
                HANDSHAKE_TIMEOUT,
            ))
        });
        if let Err(error) = result {
            self.is_unreachable[link.peer.to_usize()] = true;
            self.log_warning(
                format_args!("cannot dial validator {} at {address}", link.peer),
                &error,
            );
        }
    }

    /// Accepts pending TCP connections, up to the rate limit.
    pub fn accept_connections(&mut self) {
        self.has_accept_backlog = true;
        self.arm_timer();
        while self.period_accept_count < self.max_accepted_count {
            self.period_accept_count += 1;
            let result = self.listener.accept().and_then(|(socket, address)| {
                if !self
                    .handshake_limit
                    .is_allowed(address.ip(), Instant::now())
                {
                    return Ok(());
                }
                self.insert_accepted_stream(TlsStream::new(socket, None), address)
            });
            match result {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.has_accept_backlog = false;
                    return;
                }
                Err(error) => return self.log_warning(format_args!("cannot accept"), &error),
            }
        }
    }

    fn insert_accepted_stream(&mut self, stream: TlsStream, address: SocketAddr) -> io::Result<()> {
        self.evict_excess_handshake();
        // A link that the peer has lost also times out here, so a slow peer is only delayed.
        let timeout = match self.has_missing_link {
            // The rest of the handshake takes one round trip.
            true => (self.accept_timeout.update_duration(Instant::now()))
                .max(2 * stream.get_round_trip()?),
            false => HANDSHAKE_TIMEOUT,
        };
        self.insert_handshake(Handshake::new(stream, address, None, timeout))
    }

    /// At the limit, closes the oldest accepted handshake of the addresses that have the most, so that
    /// one host cannot displace the handshakes of others. A peer needs one for each lane, so that many
    /// count as one: hosts with fewer would otherwise displace it first.
    fn evict_excess_handshake(&mut self) {
        if self.accepted_counts.values().sum::<usize>() < self.max_accepted_count {
            return;
        }
        let accepted =
            (self.handshakes.iter()).filter(|(_, handshake)| handshake.dialed_link.is_none());
        let rank_handshake = |(_, handshake): &(usize, &Handshake)| {
            let count = self.accepted_counts[&handshake.address.ip()];
            (Reverse(count.max(Lane::ALL.len())), handshake.started_at)
        };
        if let Some((key, _)) = accepted.min_by_key(rank_handshake) {
            self.remove_handshake(key);
        }
    }

    fn insert_handshake(&mut self, mut handshake: Handshake) -> io::Result<()> {
        let entry = self.handshakes.vacant_entry();
        let token = Token(FIRST_HANDSHAKE_TOKEN + entry.key());
        handshake.stream.register_token(&self.registry, token)?;
        match handshake.dialed_link {
            Some(link) => self.dial_states[link.to_index()].attempts.push(entry.key()),
            None => {
                *self
                    .accepted_counts
                    .entry(handshake.address.ip())
                    .or_default() += 1
            }
        }
        entry.insert(handshake);
        Ok(())
    }

    fn remove_handshake(&mut self, key: usize) -> Handshake {
        let handshake = self.handshakes.remove(key);
        let ip = handshake.address.ip();
        if handshake.dialed_link.is_none() && handshake.stream.has_handshake_input() {
            self.handshake_limit.charge_handshake(ip, Instant::now());
        }
        if let Some(link) = handshake.dialed_link {
            self.dial_states[link.to_index()]
                .attempts
                .retain(|&attempt| attempt != key);
        } else if let Some(count) = self.accepted_counts.remove(&ip).filter(|&count| count > 1) {
            self.accepted_counts.insert(ip, count - 1);
        }
        handshake
    }

    /// Closes the attempts to dial `link`, except the one with `kept_key`. The extended attempt
    /// remains until the link `is_authenticated`.
    fn cancel_attempts(&mut self, link: LinkId, kept_key: usize, is_authenticated: bool) {
        for key in self.dial_states[link.to_index()].attempts.clone() {
            if key != kept_key
                && (is_authenticated || self.handshakes[key].extended_timeout.is_none())
            {
                self.remove_handshake(key);
            }
        }
    }

    /// Handles readiness of the handshake with `token`. Dialing stops for a returned link.
    pub fn advance_handshake(&mut self, token: Token) -> Option<Authenticated> {
        let key = token.0 - FIRST_HANDSHAKE_TOKEN;
        let handshake = self.handshakes.get_mut(key)?;
        let result = handshake.advance_handshake(&self.tls).and_then(|link| {
            if let Some(link) = link {
                let token = Token(link.to_index());
                handshake.stream.register_token(&self.registry, token)?;
            }
            Ok(link)
        });
        let connected_link = handshake.dialed_link.filter(|_| handshake.is_exclusive());
        let authenticated_link = match result {
            Ok(link) => link,
            Err(error) => {
                self.fail_handshake(key, &error);
                return None;
            }
        };
        let link = authenticated_link.or(connected_link)?;
        self.cancel_attempts(link, key, authenticated_link.is_some());
        self.is_unreachable[link.peer.to_usize()] = false;
        authenticated_link?;
        let state = &mut self.dial_states[link.to_index()];
        (state.is_up, state.next_dial_at, state.expired_timeout) = (true, None, None);
        self.update_missing_link();
        let Handshake {
            stream,
            dialed_link,
            started_at,
            ..
        } = self.remove_handshake(key);
        let round_trip = stream.get_round_trip().unwrap_or_default();
        self.paths[link.peer.to_usize()].record_connection(round_trip);
        let is_dialed = dialed_link.is_some();
        Some(Authenticated {
            link,
            stream,
            is_dialed,
            started_at,
        })
    }

    fn fail_handshake(&mut self, key: usize, error: &io::Error) {
        let Handshake {
            address,
            dialed_link,
            ..
        } = self.remove_handshake(key);
        if let Some(link) = dialed_link {
            self.is_unreachable[link.peer.to_usize()] = true;
            if self.paths[link.peer.to_usize()].record_failed_dial(Instant::now()) {
                tracing::warn!(peer = %link.peer, %address, %error, "dials to this peer keep failing");
            }
            if !is_path_failure(error) {
                self.start_dialing(link, Instant::now() + REFUSAL_DELAY);
            }
        }
        self.log_failure(address, error);
    }

    fn log_failure(&mut self, address: SocketAddr, error: &io::Error) {
        if error.kind() == ErrorKind::InvalidData {
            let context = format_args!(
                "handshake with {address} failed (compare genesis, keys, addresses and versions)"
            );
            self.log_warning(context, error);
        } else {
            tracing::debug!(%address, %error, "connection attempt failed");
        }
    }

    /// Logs at most one warning per `WARNING_INTERVAL`, and the others at debug level.
    fn log_warning(&mut self, context: std::fmt::Arguments<'_>, error: &io::Error) {
        let now = Instant::now();
        if now < self.next_warning_at {
            return tracing::debug!(%error, "{context}");
        }
        self.next_warning_at = now + WARNING_INTERVAL;
        tracing::warn!(%error, "{context}");
    }
}

/// Returns whether `error` means that packets do not reach the peer, as opposed to a refusal.
pub(crate) fn is_path_failure(error: &io::Error) -> bool {
    use ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(
        error.kind(),
        TimedOut | HostUnreachable | NetworkUnreachable
    )
}

#[cfg(test)]
mod tests;
