//! The UDP sockets that all QUIC connections share.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::{Deref, DerefMut};

use mio::event::Event;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_proto::Transmit;
use quinn_udp::{EcnCodepoint, RecvMeta, UdpSocketState};
use socket2::{Domain, Type};

/// The token of the socket with index 0.
pub(crate) const FIRST_UDP_TOKEN: usize = 1 << 30;
/// The kernel memory that should be available to the datagrams of one address.
const BUFFER_BYTES: usize = 8 << 20;
const MAX_SOCKETS_PER_ADDRESS: usize = 32;
/// The buffers of one `recvmmsg` call. Each can hold datagrams that the kernel has coalesced.
const READ_BATCH_SIZE: usize = 32;
const READ_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    local_ip: IpAddr,
    pub is_listening: bool,
    is_readable: bool,
    has_write_interest: bool,
    /// Datagrams for which the send buffer had no space. Connections wait until it is empty.
    backlog: VecDeque<(Transmit, Vec<u8>)>,
}

impl Socket {
    pub fn is_blocked(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Sends `contents` with one system call, or appends it to the backlog.
    pub fn send_datagrams(&mut self, transmit: Transmit, contents: &[u8]) {
        if self.is_blocked() || !self.try_send(&transmit, contents) {
            self.backlog.push_back((transmit, contents.to_vec()));
        }
    }

    /// Returns false if the send buffer is full. Other errors count as packet loss.
    pub fn try_send(&self, transmit: &Transmit, contents: &[u8]) -> bool {
        let datagrams = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: (transmit.ecn).and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)),
            contents,
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        match self.state.try_send((&self.socket).into(), &datagrams) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            Err(error) => tracing::debug!(%error, "cannot send to {}", transmit.destination),
        }
        true
    }
}

/// The datagrams of one read.
pub(super) struct ReadBatch {
    buffer: Vec<u8>,
    metadata: [RecvMeta; READ_BATCH_SIZE],
}

impl ReadBatch {
    pub fn new() -> Self {
        Self {
            buffer: vec![0; READ_BATCH_SIZE * READ_BUFFER_BYTES],
            metadata: [RecvMeta::default(); READ_BATCH_SIZE],
        }
    }

    /// Reads from `socket` with at most one system call.
    pub fn read_datagrams<'a>(
        &'a mut self,
        socket: &mut Socket,
    ) -> impl Iterator<Item = (&'a RecvMeta, &'a [u8])> + use<'a> {
        let mut count = 0;
        if socket.is_readable {
            let mut chunks = self.buffer.chunks_mut(READ_BUFFER_BYTES);
            let mut slices: [_; READ_BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let result =
                (socket.state).recv((&socket.socket).into(), &mut slices, &mut self.metadata);
            count = result.unwrap_or(0);
            // A short batch has emptied the socket, and the next datagram causes a new event.
            socket.is_readable = count == READ_BATCH_SIZE;
        }
        let buffers = self.buffer.chunks(READ_BUFFER_BYTES);
        (self.metadata[..count].iter().zip(buffers)).flat_map(|(metadata, buffer)| {
            let datagrams = buffer[..metadata.len].chunks(metadata.stride.max(1));
            datagrams.map(move |datagram| (metadata, datagram))
        })
    }
}

pub(super) struct Sockets {
    registry: Registry,
    sockets: Vec<Socket>,
}

impl Deref for Sockets {
    type Target = [Socket];

    fn deref(&self) -> &[Socket] {
        &self.sockets
    }
}

impl DerefMut for Sockets {
    fn deref_mut(&mut self) -> &mut [Socket] {
        &mut self.sockets
    }
}

impl Sockets {
    pub fn new(registry: Registry, listen_address: SocketAddr) -> io::Result<Self> {
        let mut sockets = Self {
            registry,
            sockets: Vec::new(),
        };
        sockets.bind_address(listen_address, true)?;
        Ok(sockets)
    }

    /// Returns the index of the first socket bound to `address`. `net.core.rmem_max` may allow as
    /// little as 416 KiB per socket, so several share the port and the kernel spreads the peers.
    fn bind_address(&mut self, mut address: SocketAddr, is_listening: bool) -> io::Result<usize> {
        let (first_index, mut buffer_bytes) = (self.sockets.len(), 0);
        while buffer_bytes < BUFFER_BYTES
            && self.sockets.len() - first_index < MAX_SOCKETS_PER_ADDRESS
        {
            let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            // The first bind is exclusive, so that it fails if another process has the port.
            socket.set_reuse_port(buffer_bytes > 0)?;
            socket.bind(&address.into())?;
            socket.set_reuse_port(true)?;
            // The kernel doubles these values.
            socket.set_recv_buffer_size(BUFFER_BYTES / 2)?;
            socket.set_send_buffer_size(BUFFER_BYTES / 2)?;
            buffer_bytes += socket.recv_buffer_size()?;
            let state = UdpSocketState::new((&socket).into())?;
            let mut socket = UdpSocket::from_std(socket.into());
            address = socket.local_addr()?;
            let token = Token(FIRST_UDP_TOKEN + self.sockets.len());
            self.registry
                .register(&mut socket, token, Interest::READABLE)?;
            self.sockets.push(Socket {
                socket,
                state,
                local_ip: address.ip(),
                is_listening,
                is_readable: false,
                has_write_interest: false,
                backlog: VecDeque::new(),
            });
        }
        Ok(first_index)
    }

    /// Returns the index of a socket that can send from `source_ip` to `destination`.
    pub fn select_socket(
        &mut self,
        destination: SocketAddr,
        source_ip: Option<IpAddr>,
    ) -> io::Result<usize> {
        let is_suitable = |socket: &Socket| {
            socket.local_ip.is_ipv4() == destination.is_ipv4()
                && source_ip.is_none_or(|ip| ip == socket.local_ip)
        };
        if let Some(index) = self.sockets.iter().position(is_suitable) {
            return Ok(index);
        }
        let local_ip = match (source_ip, destination) {
            (Some(ip), _) if ip.is_ipv4() == destination.is_ipv4() => ip,
            (Some(_), _) => return Err(ErrorKind::AddrNotAvailable.into()),
            (None, SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            (None, SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        };
        self.bind_address(SocketAddr::new(local_ip, 0), false)
    }

    pub fn record_readiness(&mut self, event: &Event) {
        let socket = &mut self.sockets[event.token().0 - FIRST_UDP_TOKEN];
        socket.is_readable |= event.is_readable();
        while let Some((transmit, contents)) = socket.backlog.front()
            && socket.try_send(transmit, contents)
        {
            socket.backlog.pop_front();
        }
    }

    /// Requests write events only for blocked sockets. A UDP socket signals one for every datagram
    /// that leaves its buffer, which would wake the thread after each send.
    pub fn update_interests(&mut self) -> io::Result<()> {
        for (token, socket) in (FIRST_UDP_TOKEN..).zip(&mut self.sockets) {
            if socket.has_write_interest != socket.is_blocked() {
                let interest = match socket.is_blocked() {
                    true => Interest::READABLE | Interest::WRITABLE,
                    false => Interest::READABLE,
                };
                (self.registry).reregister(&mut socket.socket, Token(token), interest)?;
                socket.has_write_interest = socket.is_blocked();
            }
        }
        Ok(())
    }

    pub fn has_readable_socket(&self) -> bool {
        self.sockets.iter().any(|socket| socket.is_readable)
    }
}
