//! The interface of a transport: an encrypted, reliable byte stream in each direction.

use std::io;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};

use crate::link::LinkId;
use crate::tls::TlsContext;

/// A connection is closed when its data remains unacknowledged for this duration at least.
/// Redialing then replaces the transport's exponential backoff.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(6);
/// The TLS input accepted before authentication. A valid handshake needs under 1 KiB.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

/// A non-blocking connection. Dropping it closes it and discards unsent data.
pub(crate) trait Stream: Send {
    /// Reports readiness under `token` from now on.
    fn register_token(&mut self, registry: &Registry, token: Token) -> io::Result<()>;

    /// Records an event of the stream's own socket, if it has one.
    fn record_readiness(&mut self, _event: &Event) {}

    /// Returns whether the remote host has answered.
    fn is_connected(&self) -> bool;

    /// Returns whether the remote host has caused cryptographic work.
    fn has_handshake_input(&self) -> bool;

    /// Returns the authenticated link, or `WouldBlock`. `InvalidData` means an incompatible peer.
    fn advance_handshake(&mut self, tls: &TlsContext) -> io::Result<LinkId>;

    /// Passes about `buffer.len()` bytes at most to `sink`, and may overwrite `buffer`.
    /// Returns whether another call can make progress without a new notification.
    fn read_plaintext(&mut self, buffer: &mut [u8], sink: &mut dyn Sink) -> io::Result<bool>;

    /// Buffers all of `chunk`. The previous chunk must have been flushed.
    fn write_plaintext(&mut self, chunk: &[u8]) -> io::Result<()>;

    /// Sends buffered output, and returns whether none remains.
    fn flush_output(&mut self) -> io::Result<bool>;

    /// Returns the padding bytes that the congestion controller needs now, on its way to a pacing
    /// rate of `target_rate` bytes per second, or `None` if it needs no more.
    fn advance_warm_up(&self, _target_rate: u64) -> Option<usize> {
        None
    }

    /// Returns the transport's smoothed round trip.
    fn get_round_trip(&self) -> io::Result<Duration>;

    /// Fails the stream with `TimedOut` once its data is unacknowledged for `timeout`.
    fn set_acknowledgement_timeout(&mut self, timeout: Duration) -> io::Result<()>;

    /// Returns the traffic since the previous call.
    fn take_traffic(&mut self) -> Traffic;
}

/// The consumer of a stream's plaintext.
pub(crate) trait Sink {
    fn has_space(&self) -> bool;

    /// Removes a prefix from `plaintext`.
    fn consume_plaintext(&mut self, plaintext: &mut &[u8]) -> io::Result<()>;
}

/// Ciphertext exchanged with the kernel.
#[derive(Default)]
pub(crate) struct Traffic {
    pub write_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}
