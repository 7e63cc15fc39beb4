//! The network thread: link life cycle, fair scheduling and event delivery.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::{Events, Poll, Token};

use crate::adaptive_timeout::AdaptiveTimeout;
use crate::connection::Connection;
use crate::connector::{
    Authenticated, Connector, FIRST_HANDSHAKE_TOKEN, LISTENER_TOKEN, REFUSAL_DELAY, is_path_failure,
};
use crate::framing::CHUNK_BYTES;
use crate::handle::SharedState;
use crate::link::{LinkId, prioritize_links};
use crate::liveness::LIVENESS_CHECK_INTERVAL;
use crate::permit::ReceiveWindow;
use crate::stream::ACKNOWLEDGEMENT_TIMEOUT;
use crate::token_bucket::TokenBucket;
use crate::unread::UnreadBytes;
use crate::warm_up::WarmUpQueue;
use crate::{Event, Handler, Lane, Topology, budgets, stall};

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);
const POLL_EVENT_COUNT: usize = 256;
/// The turn of the batch or sync lane ends after this much traffic, which bounds the wait of a
/// consensus message whatever the number of busy links.
const LANE_TURN_BYTES: usize = 4 * CHUNK_BYTES;
/// An accepted connection that started no later than this after a dialed one was authenticated
/// counts as a simultaneous dial.
const SIMULTANEOUS_DIAL_MARGIN: Duration = Duration::from_millis(100);
/// Each connection costs a handshake, a resend of the state and up to 2 MiB of padding, which no
/// budget of its peer covers. So a link gets one a second after a burst.
const CONNECTIONS_PER_SECOND: NonZeroU64 = NonZeroU64::MIN;
const DIAL_BURST_DURATION: Duration = Duration::from_secs(8);
/// An accepted connection is refused only once dials are due this much later. With one limit for both,
/// two ends could refuse each other's dials for ever.
const ACCEPT_BURST_MARGIN: Duration = Duration::from_secs(8);

struct Link {
    connection: Option<Box<Connection>>,
    window: Arc<ReceiveWindow>,
    /// When the current connection was authenticated, if the local validator dialed it.
    dialed_at: Option<Instant>,
    /// Whether messages may have been lost since the last `Reset`.
    needs_reset: bool,
    /// Whether the link is down after a timeout. A frozen peer's kernel can keep the consensus lane
    /// up for minutes, during which this link's queue would retain stale messages.
    has_timed_out: bool,
    /// The lower bound of the connection's acknowledgement timeout.
    timeout: AdaptiveTimeout,
    /// The start of the round trip that ends with the peer's greeting. Unlike the transport's
    /// estimate, it includes the delay behind a proxy.
    round_trip_started_at: Option<Instant>,
    /// Each authenticated connection takes one token.
    connection_limit: TokenBucket,
}

pub(crate) struct Reactor {
    poll: Poll,
    connector: Connector,
    shared: Arc<SharedState>,
    /// The topology that `links` and `connector` reflect.
    topology: Arc<Topology>,
    links: Vec<Link>,
    /// The links to serve in the next turn.
    runnable_links: Vec<LinkId>,
    /// The links that the last turn did not reach. They go first in their lane.
    deferred_links: Vec<LinkId>,
    warm_up: WarmUpQueue,
    next_liveness_check_at: Instant,
    next_stall_check_at: Instant,
    /// See [`crate::Config::coalescing_interval_ms`].
    coalescing_interval: Duration,
    /// Until this time, sockets start no turn.
    next_poll_at: Instant,
    unread: UnreadBytes,
    events: Vec<Event>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
}

impl Reactor {
    pub fn new(
        poll: Poll,
        connector: Connector,
        shared: Arc<SharedState>,
        coalescing_interval: Duration,
    ) -> Self {
        let topology = shared.topology.lock().clone();
        let mut reactor = Self {
            poll,
            connector,
            topology,
            links: Vec::new(),
            shared,
            runnable_links: Vec::new(),
            deferred_links: Vec::new(),
            warm_up: WarmUpQueue::new(Instant::now()),
            next_liveness_check_at: Instant::now(),
            next_stall_check_at: Instant::now(),
            coalescing_interval,
            next_poll_at: Instant::now(),
            unread: UnreadBytes::default(),
            events: Vec::new(),
            read_buffer: vec![0; CHUNK_BYTES],
            write_buffer: Vec::new(),
        };
        reactor.apply_topology();
        reactor
    }

    fn apply_topology(&mut self) {
        let topology = Arc::clone(&self.topology);
        for link in LinkId::iter_all(topology.get_index_count()).skip(self.links.len()) {
            self.links.push(Link {
                connection: None,
                window: ReceiveWindow::new(
                    link,
                    Arc::clone(&self.shared.receive_memory[link.lane as usize]),
                    Arc::clone(&self.shared.ready_links),
                ),
                dialed_at: None,
                needs_reset: false,
                has_timed_out: false,
                timeout: AdaptiveTimeout::new(ACKNOWLEDGEMENT_TIMEOUT),
                round_trip_started_at: None,
                connection_limit: TokenBucket::new(
                    CONNECTIONS_PER_SECOND,
                    DIAL_BURST_DURATION,
                    Instant::now(),
                ),
            });
        }
        self.shared.counters.set_regions(&topology);
        self.connector.set_topology(&topology, |id| {
            self.links[id.to_index()].connection.is_some()
        });
        for id in (0..self.links.len()).map(LinkId::from_index) {
            if topology.find_peer(id.peer).is_none() && self.is_up(id) {
                self.close_link(id, &io::Error::other("the peer left the topology"));
                self.runnable_links.push(id);
            }
        }
    }

    /// Runs until `is_stopping` is set. Each turn serves the lanes in priority order.
    pub fn run_loop(mut self, mut handler: impl Handler) {
        let mut poll_events = Events::with_capacity(POLL_EVENT_COUNT);
        let (mut handler_deadline, mut turn_started_at) = (None, Instant::now());
        while !self.shared.is_stopping.load(Ordering::Acquire) {
            *self.shared.busy_time.lock() += turn_started_at.elapsed();
            self.wait_for_turn(handler_deadline, &mut poll_events);
            turn_started_at = Instant::now();
            let ready_links = self.shared.ready_links.begin_turn();
            let topology = self.shared.topology.lock().clone();
            if !Arc::ptr_eq(&topology, &self.topology) {
                self.topology = topology;
                self.apply_topology();
            }
            let mut links = mem::take(&mut self.deferred_links);
            links.extend(ready_links);
            links.append(&mut self.runnable_links);
            prioritize_links(&mut links);
            for lane_links in links.chunk_by(|left, right| left.lane == right.lane) {
                self.serve_lane(lane_links);
                for event in &self.events {
                    if let Event::Message { payload, .. } = event {
                        self.warm_up.record_received_bytes(payload.get_byte_count());
                    }
                }
                if !self.events.is_empty() {
                    handler.handle_events(mem::take(&mut self.events));
                }
            }
            handler_deadline = handler.finish_turn();
            self.run_timers(Instant::now());
        }
    }

    fn run_timers(&mut self, now: Instant) {
        self.connector.run_timers(now);
        if now >= self.next_liveness_check_at {
            self.next_liveness_check_at = now + LIVENESS_CHECK_INTERVAL;
            (0..self.links.len())
                .for_each(|index| self.check_liveness(LinkId::from_index(index), now));
        }
        if now >= self.next_stall_check_at {
            self.check_stalls(now);
        }
        let limit_bytes = budgets::get_unread_bytes(self.topology.max_block_bytes);
        while let Some(id) = self.unread.select_excess_link(limit_bytes, now) {
            let message = format!("the unread data of all links exceeds {limit_bytes} bytes");
            self.close_link(id, &io::Error::other(message));
            self.runnable_links.push(id);
        }
        self.warm_up.run_due_step(now, self.links.len(), |id| {
            let connection = self.links[id.to_index()].connection.as_mut()?;
            if self.connector.paths[id.peer.to_usize()].is_slow() {
                return None;
            }
            let byte_count = connection.write_padding()?;
            self.runnable_links.extend((byte_count > 0).then_some(id));
            Some(byte_count)
        });
    }

    fn check_stalls(&mut self, now: Instant) {
        self.next_stall_check_at = now + stall::CHECK_INTERVAL;
        for id in (0..self.links.len()).map(LinkId::from_index) {
            let Some(connection) = &mut self.links[id.to_index()].connection else {
                continue;
            };
            let is_path_slow = self.connector.paths[id.peer.to_usize()].is_slow();
            if let Err(error) = connection.check_stall(is_path_slow, now) {
                self.fail_link(id, &error);
                self.runnable_links.push(id);
            } else if connection.is_stalled {
                self.next_stall_check_at = now + stall::STALLED_CHECK_INTERVAL;
            }
        }
    }

    fn check_liveness(&mut self, id: LinkId, now: Instant) {
        let link = &mut self.links[id.to_index()];
        let Some(connection) = &mut link.connection else {
            return;
        };
        // Data behind a missing segment causes no event, and so only this check counts it.
        let result = connection.measure_unread_bytes().and_then(|byte_count| {
            self.unread.record_bytes(id, byte_count, now);
            connection.check_liveness(link.timeout.update_duration(now), &link.window)
        });
        self.connector.paths[id.peer.to_usize()].record_round_trip(connection.round_trip);
        match result {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => self.fail_link(id, &error),
        }
        // The next turn sends the keepalive, or delivers the events of the failure.
        self.runnable_links.push(id);
    }

    fn wait_for_turn(&mut self, handler_deadline: Option<Instant>, poll_events: &mut Events) {
        let is_idle = self.runnable_links.is_empty() && self.deferred_links.is_empty();
        let deadline = (self.connector.get_timer_deadline().into_iter())
            .chain(handler_deadline)
            .chain([self.next_liveness_check_at, self.next_stall_check_at])
            .fold(self.warm_up.get_deadline(), Instant::min);
        let ready_links = &self.shared.ready_links;
        if Instant::now() < self.next_poll_at
            && !(is_idle && ready_links.wait_for_request(deadline.min(self.next_poll_at)))
        {
            return;
        }
        let timeout = match is_idle && ready_links.prepare_poll() {
            true => deadline.saturating_duration_since(Instant::now()),
            false => Duration::ZERO,
        };
        if let Err(error) = self.poll.poll(poll_events, Some(timeout)) {
            // The other errors of epoll_wait(2) mean invalid arguments.
            assert_eq!(
                error.kind(),
                io::ErrorKind::Interrupted,
                "epoll_wait failed: {error}"
            );
        }
        if poll_events.iter().any(|event| event.token() != WAKER_TOKEN) {
            self.next_poll_at = Instant::now() + self.coalescing_interval;
        }
        for event in poll_events.iter() {
            match event.token() {
                WAKER_TOKEN => {}
                LISTENER_TOKEN => self.connector.accept_connections(),
                token => self.handle_stream_readiness(token, event),
            }
        }
    }

    fn handle_stream_readiness(&mut self, token: Token, event: &mio::event::Event) {
        if token.0 >= FIRST_HANDSHAKE_TOKEN {
            if let Some(authenticated) = self.connector.advance_handshake(token) {
                self.install_connection(authenticated);
            }
        } else if let Some(connection) = &mut self.links[token.0].connection {
            connection.record_readiness(event);
            self.runnable_links.push(LinkId::from_index(token.0));
        }
    }

    /// Serves `links` in order until they have moved `LANE_TURN_BYTES`, and defers the others.
    fn serve_lane(&mut self, mut links: &[LinkId]) {
        let mut byte_count = 0;
        while byte_count < LANE_TURN_BYTES
            && let Some(&id) = links.split_off_first()
        {
            self.serve_link(id);
            if id.lane != Lane::Consensus
                && let Some(connection) = &self.links[id.to_index()].connection
            {
                byte_count += connection.turn_bytes;
                // A download would otherwise move one socket buffer in each interval.
                if id.lane == Lane::Sync && connection.turn_bytes >= CHUNK_BYTES {
                    self.next_poll_at = Instant::now();
                }
            }
        }
        self.deferred_links.extend(links);
    }

    fn serve_link(&mut self, id: LinkId) {
        match self.transfer_data(id) {
            Ok(true) => self.runnable_links.push(id),
            Ok(false) => {}
            Err(error) => self.fail_link(id, &error),
        }
    }

    fn fail_link(&mut self, id: LinkId, error: &io::Error) {
        if error.kind() == io::ErrorKind::TimedOut {
            (self.links[id.to_index()].timeout).record_expiry(Instant::now());
        }
        if id.lane == Lane::Consensus && is_path_failure(error) {
            // The other lanes share the path. Closing them too ends their retransmission backoff.
            for lane in Lane::ALL {
                self.close_link(id.with_lane(lane), error);
            }
        } else {
            self.close_link(id, error);
        }
    }

    /// Reads and writes one chunk each. Returns whether the link is still runnable.
    fn transfer_data(&mut self, id: LinkId) -> io::Result<bool> {
        let is_peer_connected = self.is_up(id.with_lane(Lane::Consensus));
        let link = &mut self.links[id.to_index()];
        let Some(connection) = &mut link.connection else {
            return Ok(false);
        };
        let shared = &self.shared;
        if shared.lock_peer(id.peer).is_banned() {
            return Err(io::Error::other("the peer is banned"));
        }
        let can_read = connection.receive_messages(
            shared,
            &link.window,
            &mut self.read_buffer,
            &mut self.events,
        )?;
        if !can_read {
            let byte_count = match link.window.is_full() {
                true => connection.measure_unread_bytes()?,
                false => 0,
            };
            self.unread.record_bytes(id, byte_count, Instant::now());
        }
        if connection.peer_greeting.is_some()
            && let Some(started_at) = link.round_trip_started_at.take()
            && !self.connector.paths[id.peer.to_usize()].is_slow()
        {
            link.timeout.record_round_trip(started_at.elapsed());
        }
        let can_write = connection.send_messages(shared, &mut self.write_buffer)?;
        if connection.is_flushed() {
            let has_lost_messages =
                shared.lock_queue(id).clear_overflow() | mem::take(&mut link.needs_reset);
            // For a disconnected peer, the consensus lane emits the `Reset` when it is up again.
            if has_lost_messages && is_peer_connected {
                self.events.push(Event::Reset { peer: id.peer });
            }
        }
        Ok(can_read || can_write)
    }

    fn is_up(&self, id: LinkId) -> bool {
        self.links[id.to_index()].connection.is_some()
    }

    /// A new connection replaces the current one, which the peer has evidently lost. The exception
    /// is a simultaneous dial, in which both ends keep the connection of the lower index.
    fn install_connection(&mut self, authenticated: Authenticated) {
        let Authenticated {
            link: id,
            stream,
            is_dialed,
            started_at,
        } = authenticated;
        if self.shared.lock_peer(id.peer).is_banned() {
            return self.start_dialing(id, Duration::ZERO);
        }
        let link = &mut self.links[id.to_index()];
        let is_simultaneous = link
            .dialed_at
            .is_some_and(|time| started_at < time + SIMULTANEOUS_DIAL_MARGIN);
        if is_simultaneous && self.shared.own_index < id.peer {
            return;
        }
        if !is_dialed && link.connection_limit.get_delay(Instant::now()) > ACCEPT_BURST_MARGIN {
            // The peer has lost any current connection.
            self.close_link(id, &io::Error::other("the peer reconnects too often"));
            self.runnable_links.push(id);
            return self.start_dialing(id, Duration::ZERO);
        }
        link.connection_limit.charge_tokens(1, Instant::now());
        self.unread.record_bytes(id, 0, Instant::now());
        link.has_timed_out = false;
        link.timeout.set_decay_paused(false, Instant::now());
        link.dialed_at = is_dialed.then(Instant::now);
        // A dial's `started_at` can precede the end of a partition.
        link.round_trip_started_at = link.dialed_at.or(Some(started_at));
        let greeting = self.shared.build_greeting(id.peer);
        let previous = link
            .connection
            .replace(Box::new(Connection::new(id, stream, greeting)));
        if id.lane == Lane::Consensus {
            if previous.is_none() {
                self.shared
                    .connected_peer_count
                    .fetch_add(1, Ordering::Relaxed);
                tracing::debug!(peer = %id.peer, "peer connected");
            }
            self.events.push(Event::Reset { peer: id.peer });
        } else {
            link.needs_reset |= previous.is_some_and(|connection| connection.has_sent_messages);
        }
        self.update_queues(id);
        self.runnable_links.push(id);
    }

    fn close_link(&mut self, id: LinkId, error: &io::Error) {
        let link = &mut self.links[id.to_index()];
        let Some(connection) = link.connection.take() else {
            return;
        };
        self.unread.record_bytes(id, 0, Instant::now());
        link.dialed_at = None;
        link.timeout.set_decay_paused(true, Instant::now());
        link.has_timed_out = is_path_failure(error);
        if id.lane == Lane::Consensus {
            self.shared
                .connected_peer_count
                .fetch_sub(1, Ordering::Relaxed);
            tracing::info!(peer = %id.peer, %error, "peer disconnected");
            self.events.push(Event::Disconnected { peer: id.peer });
        } else {
            link.needs_reset |= connection.has_sent_messages;
            tracing::debug!(peer = %id.peer, lane = id.lane.as_str(), %error, "lane disconnected");
        }
        self.update_queues(id);
        // In TLS 1.3 a dialer learns only after its handshake that the peer does not know its key yet.
        let is_refused =
            connection.peer_greeting.is_none() && error.kind() == io::ErrorKind::InvalidData;
        self.start_dialing(
            id,
            if is_refused {
                REFUSAL_DELAY
            } else {
                Duration::ZERO
            },
        );
    }

    fn start_dialing(&mut self, id: LinkId, delay: Duration) {
        let banned_until = self.shared.lock_peer(id.peer).banned_until;
        let now = Instant::now();
        let allowed_at = now + self.links[id.to_index()].connection_limit.get_delay(now);
        (self.connector).start_dialing(id, allowed_at.max(banned_until.unwrap_or(now) + delay));
    }

    /// Opens or closes the peer's queues. All lanes queue while the consensus lane is up, so that
    /// the response to a `Reset` is not dropped on a lane that connects slightly later.
    fn update_queues(&mut self, changed_link: LinkId) {
        let is_peer_connected = self.is_up(changed_link.with_lane(Lane::Consensus));
        for id in Lane::ALL.map(|lane| changed_link.with_lane(lane)) {
            if self.is_up(id) || (is_peer_connected && !self.links[id.to_index()].has_timed_out) {
                self.shared.lock_queue(id).open_queue();
            } else {
                let dropped_count = self.shared.lock_queue(id).close_queue();
                self.shared.counters.lock_row(id).messages_dropped += dropped_count as u64;
                let link = &mut self.links[id.to_index()];
                // The `Reset` of a reconnecting consensus lane covers the losses on all lanes.
                link.needs_reset = is_peer_connected;
                link.has_timed_out &= is_peer_connected;
            }
        }
    }
}
