//! Moves datagrams between the sockets and the connections, and runs the connections' timers.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};
use std::{io, mem};

use bytes::Bytes;
use mio::event::Event;
use mio::{Registry, Token};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, EcnCodepoint, EndpointEvent, Incoming, Transmit,
};
use quinn_udp::RecvMeta;

use super::config::{create_client_config, create_endpoint};
use super::connection::{CHECK_INTERVAL, QuicConnection, convert_error};
use super::parity::{GroupDecoder, LossEstimate, MAX_GROUP_SIZE, Shard, encode_group};
use super::sockets::{ReadBatch, Sockets};
use crate::Lane;
use crate::tls::TlsContext;

/// On a shorter path, a retransmission is fast enough to need no parity.
const MIN_PARITY_ROUND_TRIP: Duration = Duration::from_millis(30);

/// A connection request whose source address is validated. It must be accepted or ignored.
pub(crate) struct Request {
    incoming: Incoming,
    socket_index: usize,
}

impl Request {
    pub fn get_address(&self) -> SocketAddr {
        self.incoming.remote_address()
    }
}

struct Entry {
    connection: QuicConnection,
    /// The key in `Endpoint::timers`.
    deadline: Option<Instant>,
    is_ready: bool,
    is_modified: bool,
}

pub(crate) struct Endpoint {
    protocol: quinn_proto::Endpoint,
    /// By lane.
    client_configs: Vec<ClientConfig>,
    sockets: Sockets,
    /// By connection handle.
    entries: Vec<Option<Box<Entry>>>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    next_check_at: Instant,
    requests: VecDeque<Request>,
    /// Connections whose owner must be notified.
    ready: VecDeque<ConnectionHandle>,
    /// Connections that may have datagrams to send, or a new deadline.
    modified: Vec<ConnectionHandle>,
    /// The decoder and the number of authenticated connections of each remote address.
    decoders: HashMap<SocketAddr, (GroupDecoder, usize)>,
    loss: LossEstimate,
    group_sequence: u16,
    /// `None` while its datagrams are being handled.
    read_batch: Option<Box<ReadBatch>>,
    write_buffer: Vec<u8>,
}

impl Endpoint {
    pub(super) fn new(
        registry: Registry,
        address: SocketAddr,
        tls: &TlsContext,
    ) -> io::Result<Self> {
        let client_configs = Lane::ALL.map(|lane| create_client_config(tls, lane));
        Ok(Self {
            protocol: create_endpoint(tls)?,
            client_configs: client_configs.into_iter().collect::<io::Result<_>>()?,
            sockets: Sockets::new(registry, address)?,
            entries: Vec::new(),
            timers: BTreeSet::new(),
            next_check_at: Instant::now(),
            requests: VecDeque::new(),
            ready: VecDeque::new(),
            modified: Vec::new(),
            decoders: HashMap::new(),
            loss: LossEstimate::default(),
            group_sequence: 0,
            read_batch: Some(Box::new(ReadBatch::new())),
            write_buffer: Vec::new(),
        })
    }

    pub(super) fn dial_address(
        &mut self,
        address: SocketAddr,
        source_ip: Option<IpAddr>,
        lane: Lane,
    ) -> io::Result<ConnectionHandle> {
        let socket_index = self.sockets.select_socket(address, source_ip)?;
        let config = self.client_configs[lane as usize].clone();
        // An IP address as the server name omits the SNI extension; the verifier ignores it.
        let result = (self.protocol).connect(Instant::now(), config, address, "0.0.0.0");
        let (handle, connection) = result.map_err(io::Error::other)?;
        self.insert_connection(handle, QuicConnection::new(connection, socket_index));
        Ok(handle)
    }

    pub fn pop_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    pub fn ignore_request(&mut self, request: Request) {
        self.protocol.ignore(request.incoming);
    }

    pub(super) fn accept_request(&mut self, request: Request) -> io::Result<ConnectionHandle> {
        let Request {
            incoming,
            socket_index,
        } = request;
        self.write_buffer.clear();
        match (self.protocol).accept(incoming, Instant::now(), &mut self.write_buffer, None) {
            Ok((handle, connection)) => {
                self.insert_connection(handle, QuicConnection::new(connection, socket_index));
                Ok(handle)
            }
            Err(error) => {
                self.send_once(socket_index, error.response);
                Err(convert_error(error.cause))
            }
        }
    }

    fn insert_connection(&mut self, handle: ConnectionHandle, connection: QuicConnection) {
        let entry_count = self.entries.len().max(handle.0 + 1);
        self.entries.resize_with(entry_count, || None);
        self.entries[handle.0] = Some(Box::new(Entry {
            connection,
            deadline: None,
            is_ready: false,
            is_modified: false,
        }));
        self.modify_connection(handle);
    }

    pub(super) fn mark_authenticated(&mut self, handle: ConnectionHandle) {
        let connection = self.modify_connection(handle);
        if !mem::replace(&mut connection.is_authenticated, true) {
            let address = connection.protocol.remote_address();
            self.decoders.entry(address).or_default().1 += 1;
        }
    }

    /// Notifies the peer once. If that datagram is lost, its next packet gets a stateless reset.
    pub(super) fn remove_connection(&mut self, handle: ConnectionHandle) {
        let Some(mut entry) = self.entries[handle.0].take() else {
            return;
        };
        let (protocol, now) = (&mut entry.connection.protocol, Instant::now());
        if entry.connection.has_answered {
            protocol.close(now, 0u32.into(), Bytes::new());
            self.write_buffer.clear();
            let transmit = protocol.poll_transmit(now, 1, &mut self.write_buffer);
            self.send_once(entry.connection.socket_index, transmit);
        }
        self.protocol.handle_event(handle, EndpointEvent::drained());
        if let Some(deadline) = entry.deadline {
            self.timers.remove(&(deadline, handle));
        }
        let address = protocol.remote_address();
        if entry.connection.is_authenticated
            && let Some((decoder, count @ 2..)) = self.decoders.remove(&address)
        {
            self.decoders.insert(address, (decoder, count - 1));
        }
    }

    pub(super) fn get_connection(&mut self, handle: ConnectionHandle) -> &mut QuicConnection {
        &mut get_entry(&mut self.entries, handle).connection
    }

    /// Returns the connection, and schedules it for the next `send_datagrams`.
    pub(super) fn modify_connection(&mut self, handle: ConnectionHandle) -> &mut QuicConnection {
        let entry = get_entry(&mut self.entries, handle);
        if !mem::replace(&mut entry.is_modified, true) {
            self.modified.push(handle);
        }
        &mut entry.connection
    }

    pub fn record_readiness(&mut self, event: &Event) {
        self.sockets.record_readiness(event);
    }

    /// Returns when `receive_datagrams` must be called if no socket event comes first.
    pub fn get_deadline(&self) -> Instant {
        if self.sockets.has_readable_socket() || !self.ready.is_empty() {
            return Instant::now();
        }
        let first_timer = self.timers.first();
        first_timer.map_or(self.next_check_at, |timer| timer.0.min(self.next_check_at))
    }

    /// Returns the token of a connection that may be able to make progress.
    pub fn pop_ready_token(&mut self) -> Option<Token> {
        std::iter::from_fn(|| self.ready.pop_front()).find_map(|handle| {
            let entry = self.entries[handle.0].as_mut()?;
            entry.is_ready = false;
            entry.connection.token
        })
    }

    /// Reads one batch from each readable socket, then runs the timers that are due.
    pub fn receive_datagrams(&mut self) {
        let now = Instant::now();
        let mut batch = self.read_batch.take().expect("the call is not reentrant");
        for socket_index in 0..self.sockets.len() {
            for (metadata, datagram) in batch.read_datagrams(&mut self.sockets[socket_index]) {
                let Some(shard) = Shard::parse_datagram(datagram) else {
                    self.handle_datagram(now, socket_index, metadata, datagram);
                    continue;
                };
                let decoder = self.decoders.get_mut(&metadata.addr);
                let recovered =
                    decoder.map_or(Vec::new(), |(decoder, _)| decoder.add_shard(&shard));
                self.loss.record_packets(0, recovered.len() as u64);
                for datagram in recovered.iter().map(Vec::as_slice).chain(shard.get_data()) {
                    self.handle_datagram(now, socket_index, metadata, datagram);
                }
            }
        }
        self.read_batch = Some(batch);
        self.run_timers(now);
    }

    fn handle_datagram(
        &mut self,
        now: Instant,
        socket_index: usize,
        metadata: &RecvMeta,
        datagram: &[u8],
    ) {
        let ecn = (metadata.ecn).and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
        let (source, buffer) = (metadata.addr, &mut self.write_buffer);
        buffer.clear();
        match (self.protocol).handle(now, source, metadata.dst_ip, ecn, datagram.into(), buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let connection = self.modify_connection(handle);
                connection.traffic.received_bytes += datagram.len() as u64;
                connection.protocol.handle_event(event);
                self.poll_events(handle);
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                if !self.sockets[socket_index].is_listening {
                    self.protocol.ignore(incoming);
                } else if incoming.remote_address_validated() {
                    self.requests.push_back(Request {
                        incoming,
                        socket_index,
                    });
                } else {
                    // The limits on handshakes are per source address, so it must not be forgeable.
                    let retry = self.protocol.retry(incoming, buffer).ok();
                    self.send_once(socket_index, retry);
                }
            }
            Some(DatagramEvent::Response(transmit)) => self.send_once(socket_index, Some(transmit)),
            None => {}
        }
    }

    /// Sends a datagram from `write_buffer`, or drops it if the socket is full.
    fn send_once(&self, socket_index: usize, transmit: Option<Transmit>) {
        if let Some(transmit) = transmit {
            self.sockets[socket_index].try_send(&transmit, &self.write_buffer[..transmit.size]);
        }
    }

    fn poll_events(&mut self, handle: ConnectionHandle) {
        let entry = get_entry(&mut self.entries, handle);
        let protocol = &mut entry.connection.protocol;
        while let Some(event) = protocol.poll_endpoint_events() {
            // The handle must not be reused before `remove_connection`.
            if !event.is_drained()
                && let Some(response) = self.protocol.handle_event(handle, event)
            {
                protocol.handle_event(response);
            }
        }
        if entry.connection.poll_readiness() && !mem::replace(&mut entry.is_ready, true) {
            self.ready.push_back(handle);
        }
    }

    fn run_timers(&mut self, now: Instant) {
        while let Some(&(_, handle)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.timers.pop_first();
            get_entry(&mut self.entries, handle).deadline = None;
            self.modify_connection(handle).protocol.handle_timeout(now);
        }
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        self.loss.decay_counts();
        (self.decoders.values_mut()).for_each(|(decoder, _)| decoder.renew_budget());
        for index in 0..self.entries.len() {
            if let Some(entry) = &mut self.entries[index]
                && entry.connection.is_authenticated
                && !entry.connection.check_liveness(&mut self.loss)
            {
                self.modify_connection(ConnectionHandle(index));
            }
        }
    }

    /// Sends what the modified connections have pending, one group of each in turn, and updates
    /// their timers. The connections of a blocked socket remain scheduled.
    pub fn send_datagrams(&mut self) {
        let mut handles = VecDeque::from(mem::take(&mut self.modified));
        while let Some(handle) = handles.pop_front() {
            let Some(entry) = &self.entries[handle.0] else {
                continue;
            };
            if self.sockets[entry.connection.socket_index].is_blocked() {
                self.modified.push(handle);
            } else if self.send_group(handle) {
                handles.push_back(handle);
            } else {
                get_entry(&mut self.entries, handle).is_modified = false;
                self.poll_events(handle);
                self.update_timer(handle);
            }
        }
        if let Err(error) = self.sockets.update_interests() {
            tracing::error!(%error, "cannot register a UDP socket");
        }
    }

    /// Returns whether the connection had datagrams to send.
    fn send_group(&mut self, handle: ConnectionHandle) -> bool {
        let connection = &mut get_entry(&mut self.entries, handle).connection;
        let (protocol, traffic) = (&mut connection.protocol, &mut connection.traffic);
        let socket = &mut self.sockets[connection.socket_index];
        let needs_parity = self.loss.needs_parity() && protocol.rtt() >= MIN_PARITY_ROUND_TRIP;
        let stream_frame_count = needs_parity.then(|| protocol.stats().frame_tx.stream);
        let max_count = socket.get_max_segment_count().min(MAX_GROUP_SIZE);
        let buffer = &mut self.write_buffer;
        buffer.clear();
        let Some(transmit) = protocol.poll_transmit(Instant::now(), max_count, buffer) else {
            return false;
        };
        let contents = &buffer[..transmit.size];
        let mut send_segments = |contents: &[u8], segment_size| {
            traffic.sent_bytes += contents.len() as u64;
            socket.send_datagrams(
                Transmit {
                    segment_size,
                    ..transmit
                },
                contents,
            );
        };
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
        // A probe must carry the shard header, or full shards would exceed the discovered MTU.
        let is_mtu_probe = segment_bytes > protocol.current_mtu().into();
        // Acknowledgements alone get no parity.
        if is_mtu_probe
            || stream_frame_count.is_some_and(|count| protocol.stats().frame_tx.stream > count)
        {
            self.group_sequence = self.group_sequence.wrapping_add(1);
            for shards in encode_group(self.group_sequence, contents, segment_bytes) {
                send_segments(&shards.contents, Some(shards.segment_bytes));
            }
        } else {
            send_segments(contents, transmit.segment_size);
        }
        true
    }

    fn update_timer(&mut self, handle: ConnectionHandle) {
        let entry = get_entry(&mut self.entries, handle);
        let deadline = entry.connection.protocol.poll_timeout();
        let previous = mem::replace(&mut entry.deadline, deadline);
        if previous != deadline {
            if let Some(previous) = previous {
                self.timers.remove(&(previous, handle));
            }
            self.timers.extend(deadline.map(|time| (time, handle)));
        }
    }
}

fn get_entry(entries: &mut [Option<Box<Entry>>], handle: ConnectionHandle) -> &mut Entry {
    (entries[handle.0].as_mut()).expect("the connection has not been removed")
}
