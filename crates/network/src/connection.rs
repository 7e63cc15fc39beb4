//! Messages on an authenticated stream.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use delmora_tcp::get_max_backoff;

use crate::Event;
use crate::adaptive_timeout::TIMEOUT_ROUND_TRIP_COUNT;
use crate::framing::{CHUNK_BYTES, Decoder, Encoder};
use crate::greeting::Greeting;
use crate::handle::SharedState;
use crate::link::LinkId;
use crate::liveness::{IdleCounts, RECEIVE_TIMEOUT_FACTOR};
use crate::payload::PartialMessage;
use crate::permit::{ReceiveWindow, SMALL_MESSAGE_BYTES};
use crate::send_spill::SpilledFrames;
use crate::stall::StallState;
use crate::stream::Sink;
use crate::tcp::TlsStream;
use crate::warm_up::get_target_rate;

pub(crate) struct Connection {
    link: LinkId,
    stream: TlsStream,
    encoder: Encoder,
    /// Precedes the queue. Its chunks end inside frames, so nothing else is written meanwhile.
    spilled_output: Option<SpilledFrames>,
    decoder: Decoder,
    partial_message: Option<PartialMessage>,
    /// The own greeting, until it is written.
    unsent_greeting: Option<Greeting>,
    pub peer_greeting: Option<Greeting>,
    is_flushed: bool,
    idle_counts: IdleCounts,
    /// Whether closing the connection may lose a message.
    pub has_sent_messages: bool,
    /// The bytes read and written between the last two returns from [`Self::send_messages`].
    pub turn_bytes: usize,
    /// The kernel's estimate at the last liveness check.
    pub round_trip: Duration,
    /// The acknowledgement timeout of the last liveness check.
    timeout: Duration,
    stall: StallState,
    /// Whether a shorter timeout is in effect.
    pub is_stalled: bool,
    /// Whether the kernel may hold data that the peer has not acknowledged.
    has_unacknowledged_data: bool,
}

impl Connection {
    pub fn new(link: LinkId, stream: TlsStream, greeting: Greeting) -> Self {
        Self {
            link,
            stream,
            encoder: Encoder::default(),
            spilled_output: None,
            decoder: Decoder::default(),
            partial_message: None,
            unsent_greeting: Some(greeting),
            peer_greeting: None,
            is_flushed: false,
            idle_counts: IdleCounts::default(),
            has_sent_messages: false,
            turn_bytes: 0,
            round_trip: Duration::ZERO,
            timeout: Duration::ZERO,
            stall: StallState::new(Instant::now()),
            is_stalled: false,
            has_unacknowledged_data: false,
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
        window.check_loss()?;
        let mut sink = MessageSink {
            link: self.link,
            decoder: &mut self.decoder,
            partial_message: &mut self.partial_message,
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
        let (mut message_count, mut has_more) = (0, false);
        self.is_flushed = self.stream.flush_output()?;
        if self.is_flushed {
            (message_count, has_more) = self.fill_chunk(shared, chunk)?;
            if !chunk.is_empty() {
                self.has_sent_messages = true;
                self.idle_counts.without_output = 0;
                self.stream.write_plaintext(chunk)?;
                self.is_flushed = self.stream.flush_output()?;
            }
        }
        let traffic = self.stream.take_traffic();
        self.has_unacknowledged_data |= traffic.sent_bytes > 0;
        self.turn_bytes = (traffic.sent_bytes + traffic.received_bytes) as usize;
        let mut counters = shared.counters.lock_row(self.link);
        counters.messages_sent += message_count;
        counters.frames_sent += traffic.write_count;
        counters.bytes_sent += traffic.sent_bytes;
        counters.bytes_received += traffic.received_bytes;
        Ok(self.is_flushed && has_more)
    }

    /// Replaces `chunk` with the next output. Returns the number of messages taken from the queue,
    /// and whether more output may be available without a notification.
    fn fill_chunk(&mut self, shared: &SharedState, chunk: &mut Vec<u8>) -> io::Result<(u64, bool)> {
        if let Some(frames) = &mut self.spilled_output {
            *chunk = frames.poll_chunk(self.link, &shared.ready_links)?;
            let finished = self.spilled_output.take_if(|frames| frames.is_finished());
            return Ok((0, finished.is_some()));
        }
        let pop_message = || shared.lock_queue(self.link).pop_message();
        let message_count = self.encoder.fill_chunk(chunk, CHUNK_BYTES, pop_message);
        let is_full = chunk.len() >= CHUNK_BYTES;
        if !is_full && let Some(frames) = shared.lock_queue(self.link).take_spilled() {
            self.has_sent_messages = true;
            let frames = self.spilled_output.insert(frames);
            return Ok((message_count + frames.message_count as u64, true));
        }
        Ok((message_count, is_full))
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
        if self.peer_greeting.is_none() || !self.is_flushed() {
            return Some(0);
        }
        let payload_bytes = (self.stream).advance_warm_up(target_rate)?;
        let mut frame = Vec::new();
        self.encoder.fill_padding(&mut frame, payload_bytes)?;
        self.stream.write_plaintext(&frame).ok()?;
        Some(frame.len())
    }

    /// Sets the acknowledgement timeout to `min_timeout`, or higher on a slow path, and returns it.
    fn update_timeout(&mut self, min_timeout: Duration) -> io::Result<Duration> {
        let previous = (self.timeout, get_max_backoff(self.round_trip));
        self.round_trip = self.stream.get_round_trip()?;
        self.timeout = min_timeout.max(TIMEOUT_ROUND_TRIP_COUNT * self.round_trip);
        if !self.is_stalled && previous != (self.timeout, get_max_backoff(self.round_trip)) {
            self.stream.set_acknowledgement_timeout(self.timeout)?;
        }
        Ok(self.timeout)
    }

    /// Keeps the retransmissions of a stalled connection frequent, unless `is_path_slow`.
    pub fn check_stall(&mut self, is_path_slow: bool, now: Instant) -> io::Result<()> {
        let state = match self.has_unacknowledged_data {
            true => self.stream.get_send_state()?,
            false => Default::default(),
        };
        self.has_unacknowledged_data = state.has_unacknowledged_data;
        let short_timeout =
            (self.stall.compute_short_timeout(state, self.timeout, now)).filter(|_| !is_path_slow);
        if self.is_stalled || short_timeout.is_some() {
            (self.stream).set_acknowledgement_timeout(short_timeout.unwrap_or(self.timeout))?;
        }
        self.is_stalled = short_timeout.is_some();
        Ok(())
    }

    pub fn measure_unread_bytes(&self) -> io::Result<usize> {
        self.stream.measure_unread_bytes()
    }

    /// Fails with `TimedOut` if the peer has been silent for the receive timeout. Otherwise returns
    /// whether it has buffered a keepalive. Call it once per `LIVENESS_CHECK_INTERVAL`.
    pub fn check_liveness(
        &mut self,
        min_timeout: Duration,
        window: &ReceiveWindow,
    ) -> io::Result<bool> {
        let receive_timeout = RECEIVE_TIMEOUT_FACTOR * self.update_timeout(min_timeout)?;
        self.idle_counts.record_check(window.has_space());
        self.decoder.allow_keepalive();
        if self.idle_counts.get_input_idle_time() > receive_timeout {
            let message = format!("no data was received for {receive_timeout:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        let is_due = self.peer_greeting.is_some()
            && self.is_flushed()
            && self.idle_counts.is_keepalive_due();
        let Some(frame) = self.encoder.encode_keepalive().filter(|_| is_due) else {
            return Ok(false);
        };
        self.stream.write_plaintext(&frame)?;
        self.is_flushed = false;
        self.idle_counts.without_output = 0;
        Ok(true)
    }

    /// Returns whether the transport has accepted everything that was taken from the queue.
    pub fn is_flushed(&self) -> bool {
        self.is_flushed && self.spilled_output.is_none()
    }
}

/// Converts plaintext to events while the receive window has space.
struct MessageSink<'a> {
    link: LinkId,
    decoder: &'a mut Decoder,
    partial_message: &'a mut Option<PartialMessage>,
    idle_counts: &'a mut IdleCounts,
    peer_greeting: &'a mut Option<Greeting>,
    shared: &'a SharedState,
    window: &'a Arc<ReceiveWindow>,
    events: &'a mut Vec<Event>,
}

impl MessageSink<'_> {
    fn accept_payload(&mut self, message: PartialMessage) -> io::Result<()> {
        let (LinkId { peer, lane }, shared) = (self.link, self.shared);
        let (payload, mut permit) = message.complete_message();
        if self.peer_greeting.is_none() {
            let payload = payload.load_bytes(&mut permit).unwrap_or_default();
            let greeting = Greeting::from_bytes(&payload);
            let greeting = greeting.inspect_err(|error| shared.report_refusal(peer, error))?;
            shared.record_greeting(peer, *self.peer_greeting.insert(greeting));
            return Ok(());
        }
        shared.counters.lock_row(self.link).messages_received += 1;
        let counters = &mut shared.lock_peer(peer).counters;
        counters.messages_received += 1;
        counters.bytes_received += payload.get_byte_count() as u64;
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
        let limit_bytes = match self.peer_greeting {
            Some(_) => self.shared.get_max_message_bytes(self.link.lane),
            None => SMALL_MESSAGE_BYTES,
        };
        let Some(fragment) = self.decoder.decode_fragment(plaintext, limit_bytes)? else {
            return Ok(());
        };
        let message = self.partial_message.get_or_insert_with(|| {
            PartialMessage::new(
                fragment.payload_bytes,
                self.window,
                &self.shared.spill_store,
            )
        });
        message.append_bytes(fragment.bytes, self.window);
        let message = self.partial_message.take_if(|_| fragment.is_last);
        message.map_or(Ok(()), |message| self.accept_payload(message))
    }
}
