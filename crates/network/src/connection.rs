//! Messages on an authenticated stream of either transport.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::Event;
use crate::framing::{Decoder, Encoder};
use crate::greeting::Greeting;
use crate::handle::SharedState;
use crate::link::LinkId;
use crate::permit::ReceiveWindow;
use crate::stream::{Sink, Stream};
use crate::warm_up::get_target_rate;

/// The most that one link reads or writes before the other links have their turn. It also bounds
/// the output that a blocked stream retains.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;

pub(crate) struct Connection {
    link: LinkId,
    stream: Box<dyn Stream>,
    encoder: Encoder,
    decoder: Decoder,
    /// The own greeting, until it is written.
    unsent_greeting: Option<Greeting>,
    pub peer_greeting: Option<Greeting>,
    is_flushed: bool,
    /// Whether closing the connection may lose a message.
    pub has_sent_messages: bool,
    /// The bytes read and written between the last two returns from [`Self::send_messages`].
    pub turn_bytes: usize,
}

impl Connection {
    pub fn new(link: LinkId, stream: Box<dyn Stream>, greeting: Greeting) -> Self {
        Self {
            link,
            stream,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            unsent_greeting: Some(greeting),
            peer_greeting: None,
            is_flushed: false,
            has_sent_messages: false,
            turn_bytes: 0,
        }
    }

    pub fn record_readiness(&mut self, event: &mio::event::Event) {
        self.stream.record_readiness(event);
    }

    /// Reads at most one chunk and appends the complete messages to `events`.
    /// Returns whether another call can make progress without a new notification.
    pub fn receive_messages(
        &mut self,
        shared: &SharedState,
        window: &Arc<ReceiveWindow>,
        buffer: &mut [u8],
        events: &mut Vec<Event>,
    ) -> io::Result<bool> {
        let mut sink = MessageSink {
            link: self.link,
            decoder: &mut self.decoder,
            peer_greeting: &mut self.peer_greeting,
            shared,
            window,
            events,
        };
        self.stream.read_plaintext(buffer, &mut sink)
    }

    /// Writes at most one chunk of queued messages, and updates the traffic counters.
    /// Returns whether another call can make progress without a new notification.
    pub fn send_messages(&mut self, shared: &SharedState, chunk: &mut Vec<u8>) -> io::Result<bool> {
        if let Some(greeting) = self.unsent_greeting.take() {
            self.write_greeting(greeting, chunk)?;
        }
        let mut message_count = 0;
        self.is_flushed = self.stream.flush_output()?;
        if self.is_flushed {
            let pop_message = || shared.lock_queue(self.link).pop_message();
            message_count = self.encoder.fill_chunk(chunk, CHUNK_BYTES, pop_message);
            if !chunk.is_empty() {
                self.has_sent_messages = true;
                self.stream.write_plaintext(chunk)?;
                self.is_flushed = self.stream.flush_output()?;
            }
        }
        let traffic = self.stream.take_traffic();
        self.turn_bytes = (traffic.sent_bytes + traffic.received_bytes) as usize;
        let mut counters = shared.counters.lock_row(self.link);
        counters.messages_sent += message_count;
        counters.frames_sent += traffic.write_count;
        counters.bytes_sent += traffic.sent_bytes;
        counters.bytes_received += traffic.received_bytes;
        Ok(self.is_flushed && chunk.len() >= CHUNK_BYTES)
    }

    fn write_greeting(&mut self, greeting: Greeting, chunk: &mut Vec<u8>) -> io::Result<()> {
        let mut payload = Some(greeting.to_bytes().into());
        self.encoder
            .fill_chunk(chunk, CHUNK_BYTES, || payload.take());
        self.stream.write_plaintext(chunk)
    }

    /// Buffers the padding that is due, and returns its size, or `None` once the warm-up has ended.
    pub fn write_padding(&mut self) -> Option<usize> {
        let target_rate = get_target_rate(self.link.lane)?;
        match self.peer_greeting {
            Some(greeting) if !greeting.accepts_padding => return None,
            Some(_) if self.is_flushed => {}
            _ => return Some(0),
        }
        let payload_bytes = (self.stream).advance_warm_up(target_rate)?;
        let mut frame = Vec::new();
        self.encoder.fill_padding(&mut frame, payload_bytes)?;
        self.stream.write_plaintext(&frame).ok()?;
        Some(frame.len())
    }

    /// Returns whether the transport has accepted everything that was written.
    pub fn is_flushed(&self) -> bool {
        self.is_flushed
    }
}

/// Converts plaintext to events while the receive window has space.
struct MessageSink<'a> {
    link: LinkId,
    decoder: &'a mut Decoder,
    peer_greeting: &'a mut Option<Greeting>,
    shared: &'a SharedState,
    window: &'a Arc<ReceiveWindow>,
    events: &'a mut Vec<Event>,
}

impl MessageSink<'_> {
    fn accept_payload(&mut self, payload: Bytes) -> io::Result<()> {
        let (LinkId { peer, lane }, shared) = (self.link, self.shared);
        if self.peer_greeting.is_none() {
            shared.record_greeting(
                peer,
                *self.peer_greeting.insert(Greeting::from_bytes(&payload)?),
            );
            return Ok(());
        }
        shared.counters.lock_row(self.link).messages_received += 1;
        let counters = &mut shared.lock_peer(peer).counters;
        counters.messages_received += 1;
        counters.bytes_received += payload.len() as u64;
        let permit = self.window.acquire_permit(payload.len());
        self.events.push(Event::Message {
            peer,
            lane,
            payload,
            permit,
        });
        Ok(())
    }
}

impl Sink for MessageSink<'_> {
    fn has_space(&self) -> bool {
        self.window.has_space()
    }

    fn consume_plaintext(&mut self, plaintext: &mut &[u8]) -> io::Result<()> {
        let limit_bytes = self.shared.get_max_message_bytes(self.link.lane);
        let message = self.decoder.decode_message(plaintext, limit_bytes)?;
        message.map_or(Ok(()), |payload| self.accept_payload(payload))
    }
}
