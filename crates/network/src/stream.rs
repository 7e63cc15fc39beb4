//! The limits, the plaintext consumer and the traffic counters of a TLS stream.

use std::io;
use std::time::Duration;

/// A connection is closed when its data remains unacknowledged for this duration at least.
/// Redialing then replaces the transport's exponential backoff.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(6);
/// The TLS input accepted before authentication. A valid handshake needs under 1 KiB.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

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
