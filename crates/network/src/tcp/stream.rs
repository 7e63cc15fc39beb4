//! TLS over one TCP socket.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::mem;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::SockRef;

use super::socket::{configure_link, configure_stream};
use crate::Lane;
use crate::link::LinkId;
use crate::stream::{MAX_HANDSHAKE_BYTES, Sink, Traffic};
use crate::tls::TlsContext;

/// A non-blocking connection. Dropping it closes it and discards unsent data.
pub(crate) struct TlsStream {
    socket: TcpStream,
    /// `None` for an accepted connection.
    dialed_lane: Option<Lane>,
    /// `None` until the TCP connection is established.
    session: Option<Box<rustls::Connection>>,
    handshake_bytes: usize,
    /// Ciphertext that was read but not decrypted, because the sink became full.
    deferred_input: Vec<u8>,
    is_registered: bool,
    is_readable: bool,
    is_writable: bool,
    is_read_closed: bool,
    traffic: Traffic,
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

impl TlsStream {
    pub fn new(socket: TcpStream, dialed_lane: Option<Lane>) -> Self {
        Self {
            socket,
            dialed_lane,
            session: None,
            handshake_bytes: 0,
            deferred_input: Vec::new(),
            is_registered: false,
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
            traffic: Traffic::default(),
        }
    }

    /// Passes on buffered plaintext, then `input`. Returns false if `sink` became full first.
    fn decrypt_input(&mut self, mut input: &[u8], sink: &mut dyn Sink) -> io::Result<bool> {
        let session = self.session.as_mut().ok_or(ErrorKind::NotConnected)?;
        while sink.has_space() {
            let mut reader = session.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(mut plaintext) => {
                    let available_bytes = plaintext.len();
                    sink.consume_plaintext(&mut plaintext)?;
                    let consumed_bytes = available_bytes - plaintext.len();
                    reader.consume(consumed_bytes);
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if input.is_empty() => return Ok(true),
                Err(_) => {
                    session.read_tls(&mut input)?;
                    session.process_new_packets().map_err(convert_error)?;
                }
            }
        }
        self.deferred_input = input.to_vec();
        Ok(false)
    }

    /// Reports readiness under `token` from now on.
    pub fn register_token(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        if mem::replace(&mut self.is_registered, true) {
            registry.reregister(&mut self.socket, token, interest)
        } else {
            registry.register(&mut self.socket, token, interest)
        }
    }

    pub fn record_readiness(&mut self, event: &Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    /// Returns whether the remote host has answered.
    /// Queries the socket, because on an overloaded machine the readiness event can still be
    /// pending, and dialing again would add to the load.
    pub fn is_connected(&self) -> bool {
        self.session.is_some() || self.socket.peer_addr().is_ok()
    }

    /// Returns whether the remote host has caused cryptographic work.
    pub fn has_handshake_input(&self) -> bool {
        self.handshake_bytes > 0
    }

    /// Returns the authenticated link, or `WouldBlock`. `InvalidData` means an incompatible peer.
    pub fn advance_handshake(&mut self, tls: &TlsContext) -> io::Result<LinkId> {
        let session = match &mut self.session {
            Some(session) => session,
            None => {
                if let Some(error) = self.socket.take_error()? {
                    return Err(error);
                }
                self.socket.peer_addr().map_err(|_| ErrorKind::WouldBlock)?;
                configure_stream(&self.socket)?;
                let session = match self.dialed_lane {
                    Some(lane) => tls.create_client_session(lane),
                    None => tls.create_server_session(),
                };
                self.session
                    .insert(Box::new(session.map_err(convert_error)?))
            }
        };
        // The client's last flight stays buffered here and is written with the greeting.
        while session.is_handshaking() {
            while session.wants_write() {
                session.write_tls(&mut self.socket)?;
            }
            if self.handshake_bytes >= MAX_HANDSHAKE_BYTES {
                let message = format!("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
            match session.read_tls(&mut self.socket)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                byte_count => self.handshake_bytes += byte_count,
            }
            if let Err(error) = session.process_new_packets() {
                // The alert only informs the peer's log, so a failure to write it is ignored.
                let _ = session.write_tls(&mut self.socket);
                return Err(convert_error(error));
            }
        }
        let link = tls.identify_link(session).map_err(convert_error)?;
        configure_link(&self.socket)?;
        Ok(link)
    }

    /// Passes about `buffer.len()` bytes at most to `sink`, and may overwrite `buffer`.
    /// Returns whether another call can make progress without a new notification.
    /// Performs at most one socket read.
    pub fn read_plaintext(&mut self, buffer: &mut [u8], sink: &mut dyn Sink) -> io::Result<bool> {
        let deferred_input = mem::take(&mut self.deferred_input);
        if !self.decrypt_input(&deferred_input, sink)? || !self.is_readable {
            return Ok(false);
        }
        let byte_count = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read empties a stream socket (epoll(7)), which saves the read that would return
        // EAGAIN. An end of stream that was signalled together with the data needs that read.
        self.is_readable = byte_count == buffer.len() || (self.is_read_closed && byte_count > 0);
        self.traffic.received_bytes += byte_count as u64;
        Ok(self.decrypt_input(&buffer[..byte_count], sink)? && self.is_readable)
    }

    /// Buffers all of `chunk`. The previous chunk must have been flushed.
    pub fn write_plaintext(&mut self, chunk: &[u8]) -> io::Result<()> {
        let session = self.session.as_mut().ok_or(ErrorKind::NotConnected)?;
        session.set_buffer_limit(None);
        session.writer().write_all(chunk)
    }

    /// Sends buffered output, and returns whether none remains.
    pub fn flush_output(&mut self) -> io::Result<bool> {
        let session = self.session.as_mut().ok_or(ErrorKind::NotConnected)?;
        while self.is_writable && session.wants_write() {
            match session.write_tls(&mut self.socket) {
                Ok(byte_count) => {
                    self.traffic.write_count += 1;
                    self.traffic.sent_bytes += byte_count as u64;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(!session.wants_write())
    }

    /// Returns the padding bytes that the congestion controller needs now, on its way to a pacing
    /// rate of `target_rate` bytes per second, or `None` if it needs no more.
    pub fn advance_warm_up(&self, target_rate: u64) -> Option<usize> {
        delmora_tcp::advance_warm_up(&self.socket, target_rate)
    }

    /// Returns the kernel's smoothed round trip.
    pub fn get_round_trip(&self) -> io::Result<Duration> {
        delmora_tcp::get_round_trip(&self.socket)
    }

    pub fn get_send_state(&self) -> io::Result<delmora_tcp::SendState> {
        delmora_tcp::get_send_state(&self.socket)
    }

    /// Returns the kernel memory of the received data that was not read.
    pub fn measure_unread_bytes(&self) -> io::Result<usize> {
        Ok(delmora_tcp::measure_queues(&self.socket)?.receive_bytes)
    }

    /// Fails the stream with `TimedOut` once its data is unacknowledged for `timeout`.
    /// The timeout also applies while the peer's TCP window is zero.
    pub fn set_acknowledgement_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        delmora_tcp::limit_retransmission_timeout(&self.socket);
        SockRef::from(&self.socket).set_tcp_user_timeout(Some(timeout))
    }

    /// Returns the traffic since the previous call.
    pub fn take_traffic(&mut self) -> Traffic {
        mem::take(&mut self.traffic)
    }
}

#[cfg(test)]
mod tests;
