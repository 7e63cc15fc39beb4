//! Non-blocking I/O on an authenticated connection.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use mio::net::TcpStream;

use crate::Event;
use crate::framing::{Decoder, Encoder};
use crate::greeting::Greeting;
use crate::handle::SharedState;
use crate::link::LinkId;
use crate::permit::ReceiveWindow;

/// The most that one link reads or writes before the other links have their turn. It also bounds
/// the ciphertext that a blocked connection retains.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;

pub(crate) struct Connection {
    link: LinkId,
    socket: TcpStream,
    tls: rustls::Connection,
    encoder: Encoder,
    decoder: Decoder,
    /// Ciphertext that was read but not decrypted, because the receive window became full.
    deferred_input: Vec<u8>,
    /// The own greeting, until it is encrypted.
    unsent_greeting: Option<Greeting>,
    pub has_received_greeting: bool,
    is_readable: bool,
    is_writable: bool,
    is_read_closed: bool,
    /// Whether closing the connection may lose a message.
    pub has_sent_messages: bool,
}

impl Connection {
    pub fn new(
        link: LinkId,
        socket: TcpStream,
        mut tls: rustls::Connection,
        greeting: Greeting,
    ) -> Self {
        // `send_messages` encrypts at most one chunk ahead of the socket.
        tls.set_buffer_limit(None);
        Self {
            link,
            socket,
            tls,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            deferred_input: Vec::new(),
            unsent_greeting: Some(greeting),
            has_received_greeting: false,
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
            has_sent_messages: false,
        }
    }

    pub fn record_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    /// Performs at most one socket read and appends the complete messages to `events`.
    /// Returns whether another call can make progress without a new notification.
    pub fn receive_messages(
        &mut self,
        shared: &SharedState,
        window: &Arc<ReceiveWindow>,
        buffer: &mut [u8],
        events: &mut Vec<Event>,
    ) -> io::Result<bool> {
        let deferred_input = mem::take(&mut self.deferred_input);
        if !self.decrypt_input(&deferred_input, shared, window, events)? || !self.is_readable {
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
        shared.counters.lock_row(self.link).bytes_received += byte_count as u64;
        Ok(self.decrypt_input(&buffer[..byte_count], shared, window, events)? && self.is_readable)
    }

    /// Decodes buffered plaintext, then `input`. Returns false if the window became full first.
    fn decrypt_input(
        &mut self,
        mut input: &[u8],
        shared: &SharedState,
        window: &Arc<ReceiveWindow>,
        events: &mut Vec<Event>,
    ) -> io::Result<bool> {
        while window.has_space() {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(mut plaintext) => {
                    let available_bytes = plaintext.len();
                    let message = self
                        .decoder
                        .decode_message(&mut plaintext, shared.get_max_message_bytes())?;
                    let consumed_bytes = available_bytes - plaintext.len();
                    reader.consume(consumed_bytes);
                    if let Some(payload) = message {
                        events.extend(self.accept_payload(payload, shared, window)?);
                    }
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if input.is_empty() => return Ok(true),
                Err(_) => {
                    self.tls.read_tls(&mut input)?;
                    self.tls.process_new_packets().map_err(io::Error::other)?;
                }
            }
        }
        self.deferred_input = input.to_vec();
        Ok(false)
    }

    /// Returns the event for `payload`, unless it is the greeting.
    fn accept_payload(
        &mut self,
        payload: Bytes,
        shared: &SharedState,
        window: &Arc<ReceiveWindow>,
    ) -> io::Result<Option<Event>> {
        let LinkId { peer, lane } = self.link;
        if !mem::replace(&mut self.has_received_greeting, true) {
            shared.record_greeting(peer, Greeting::from_bytes(&payload)?);
            return Ok(None);
        }
        shared.counters.lock_row(self.link).messages_received += 1;
        let counters = &mut shared.lock_peer(peer).counters;
        counters.messages_received += 1;
        counters.bytes_received += payload.len() as u64;
        let permit = window.acquire_permit(payload.len());
        Ok(Some(Event::Message {
            peer,
            lane,
            payload,
            permit,
        }))
    }

    /// Encrypts at most one chunk of queued messages and writes it with one system call.
    /// Returns whether another call can make progress without a new notification.
    pub fn send_messages(&mut self, shared: &SharedState, chunk: &mut Vec<u8>) -> io::Result<bool> {
        if let Some(greeting) = self.unsent_greeting.take() {
            let mut payload = Some(greeting.to_bytes().into());
            self.encoder
                .fill_chunk(chunk, CHUNK_BYTES, || payload.take());
            self.tls.writer().write_all(chunk)?;
        }
        if !self.flush_ciphertext(shared)? {
            return Ok(false);
        }
        let pop_message = || shared.lock_queue(self.link).pop_message();
        let message_count = self.encoder.fill_chunk(chunk, CHUNK_BYTES, pop_message);
        if chunk.is_empty() {
            return Ok(false);
        }
        self.has_sent_messages = true;
        shared.counters.lock_row(self.link).messages_sent += message_count;
        self.tls.writer().write_all(chunk)?;
        Ok(self.flush_ciphertext(shared)? && chunk.len() >= CHUNK_BYTES)
    }

    /// Returns whether the socket has accepted everything that was encrypted.
    pub fn is_flushed(&self) -> bool {
        !self.tls.wants_write()
    }

    fn flush_ciphertext(&mut self, shared: &SharedState) -> io::Result<bool> {
        while self.is_writable && !self.is_flushed() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(byte_count) => {
                    let mut counters = shared.counters.lock_row(self.link);
                    counters.frames_sent += 1;
                    counters.bytes_sent += byte_count as u64;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(self.is_flushed())
    }
}
