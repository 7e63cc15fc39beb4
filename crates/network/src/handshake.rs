//! One connection from its first packet to the end of the TLS handshake.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::link::LinkId;
use crate::tcp::TlsStream;
use crate::tls::TlsContext;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Handshake {
    pub stream: TlsStream,
    pub address: SocketAddr,
    /// The link that was dialed, or `None` for an accepted connection.
    pub dialed_link: Option<LinkId>,
    pub started_at: Instant,
    /// Fixed at the start, so the expiry of another handshake does not extend it.
    pub timeout: Duration,
    /// Replaces both timeouts of the one dial per link that waits for a slow path. Other dials
    /// continue beside it, so it does not delay the recovery from a partition.
    pub extended_timeout: Option<Duration>,
}

impl Handshake {
    pub fn new(
        stream: TlsStream,
        address: SocketAddr,
        dialed_link: Option<LinkId>,
        timeout: Duration,
    ) -> Self {
        Self {
            stream,
            address,
            dialed_link,
            started_at: Instant::now(),
            timeout,
            extended_timeout: None,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.stream.is_connected()
    }

    /// Returns whether other dials of the link are redundant while this one is pending.
    pub fn is_exclusive(&self) -> bool {
        self.extended_timeout.is_none() && self.is_connected()
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        let age = now - self.started_at;
        match (self.dialed_link, self.extended_timeout) {
            (None, _) => age >= self.timeout,
            (_, Some(timeout)) => age >= timeout,
            _ => age >= self.timeout || (age >= CONNECT_TIMEOUT && !self.is_connected()),
        }
    }

    /// Performs all possible I/O, and returns the link once the peer is authenticated.
    pub fn advance_handshake(&mut self, tls: &TlsContext) -> io::Result<Option<LinkId>> {
        match self.stream.advance_handshake(tls) {
            Ok(link) if self.dialed_link.is_none_or(|dialed| dialed == link) => Ok(Some(link)),
            Ok(link) => Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("the address is served by validator {}", link.peer),
            )),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }
}
