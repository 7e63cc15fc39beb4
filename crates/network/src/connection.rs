//! Messages on an authenticated stream.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::adaptive_timeout::TIMEOUT_ROUND_TRIP_COUNT;
use crate::framing::{Decoder, Encoder};
use crate::greeting::Greeting;
use crate::handle::SharedState;
use crate::link::LinkId;
use crate::liveness::{IdleCounts, RECEIVE_TIMEOUT_FACTOR};
use crate::permit::ReceiveWindow;
use crate::stream::Sink;
use crate::tcp::TlsStream;
use crate::warm_up::get_target_rate;
use crate::{Event, Lane};

/// The most that one link reads or writes before the other links have their turn. It also bounds
/// the output that a blocked stream retains.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;

pub(crate) struct Connection {
    link: LinkId,
    stream: TlsStream,
    encoder: Encoder,
    decoder: Decoder,
    /// The own greeting, until it is written.
    unsent_greeting: Option<Greeting>,
    pub peer_greeting: Option<Greeting>,
    is_flushed: bool,
    idle_counts: IdleCounts,
    /// Whether closing the connection may lose a message.
    pub has_sent_messages: bool,
    /// The bytes read and written between the last two returns from [`Self::send_messages`].
    pub turn_bytes: usize,
}

impl Connection {
    pub fn new(link: LinkId, stream: TlsStream, greeting: Greeting) -> Self {
        Self {
            link,
            stream,
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            unsent_greeting: Some(greeting),
            peer_greeting: None,
            is_flushed: false,
            idle_counts: IdleCounts::default(),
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
            idle_counts: &mut self.idle_counts,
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
                self.idle_counts.without_output = 0;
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

    /// Sets the acknowledgement timeout to `min_timeout`, or higher on a slow path, and returns it.
    fn update_timeout(&mut self, min_timeout: Duration) -> io::Result<Duration> {
        let timeout = min_timeout.max(TIMEOUT_ROUND_TRIP_COUNT * self.stream.get_round_trip()?);
        self.stream.set_acknowledgement_timeout(timeout)?;
        Ok(timeout)
    }

    /// Fails with `TimedOut` if the peer has been silent for the receive timeout. Otherwise returns
    /// whether it has buffered a keepalive. Call it once per `LIVENESS_CHECK_INTERVAL`.
    pub fn check_liveness(
        &mut self,
        min_timeout: Duration,
        window: &ReceiveWindow,
    ) -> io::Result<bool> {
        let receive_timeout = RECEIVE_TIMEOUT_FACTOR * self.update_timeout(min_timeout)?;
        let supports_keepalives = self
            .peer_greeting
            .map(|greeting| greeting.supports_keepalives);
        // The only periodic traffic of a peer without keepalives is the core's statuses.
        let has_periodic_input =
            supports_keepalives != Some(false) || self.link.lane == Lane::Consensus;
        self.idle_counts
            .record_check(has_periodic_input && window.has_space());
        self.decoder.allow_keepalive();
        if self.idle_counts.get_input_idle_time() > receive_timeout {
            let message = format!("no data was received for {receive_timeout:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        let is_due = supports_keepalives == Some(true)
            && self.is_flushed
            && self.idle_counts.is_keepalive_due();
        let Some(frame) = self.encoder.encode_keepalive().filter(|_| is_due) else {
            return Ok(false);
        };
        self.stream.write_plaintext(&frame)?;
        self.is_flushed = false;
        self.idle_counts.without_output = 0;
        Ok(true)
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
    idle_counts: &'a mut IdleCounts,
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
        self.idle_counts.without_input = 0;
        let limit_bytes = self.shared.get_max_message_bytes(self.link.lane);
        let message = self.decoder.decode_message(plaintext, limit_bytes)?;
        message.map_or(Ok(()), |payload| self.accept_payload(payload))
    }
}
