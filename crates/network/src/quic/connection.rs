//! One QUIC connection, with one unidirectional stream each way. It performs no I/O.

use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use mio::Token;
use quinn_proto::crypto::rustls::HandshakeData;
use quinn_proto::{ConnectionError, Dir, Event, ReadError, StreamId, WriteError};
use rustls::pki_types::CertificateDer;

use super::parity::LossEstimate;
use crate::link::LinkId;
use crate::stream::{ACKNOWLEDGEMENT_TIMEOUT, Traffic};
use crate::tls::TlsContext;

/// The period of [`QuicConnection::check_liveness`].
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct QuicConnection {
    pub protocol: quinn_proto::Connection,
    pub socket_index: usize,
    pub token: Option<Token>,
    pub traffic: Traffic,
    pub has_answered: bool,
    pub is_authenticated: bool,
    pub acknowledgement_timeout: Duration,
    error: Option<ConnectionError>,
    send_stream: Option<StreamId>,
    receive_stream: Option<StreamId>,
    checked_counts: Counts,
    /// Consecutive checks at which an acknowledgement was outstanding and none had arrived.
    silent_check_count: u32,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    sent_packets: u64,
    lost_packets: u64,
    ack_eliciting_frames: u64,
    received_acks: u64,
}

impl QuicConnection {
    pub fn new(protocol: quinn_proto::Connection, socket_index: usize) -> Self {
        Self {
            has_answered: protocol.side().is_server(),
            protocol,
            socket_index,
            token: None,
            traffic: Traffic::default(),
            is_authenticated: false,
            acknowledgement_timeout: ACKNOWLEDGEMENT_TIMEOUT,
            error: None,
            send_stream: None,
            receive_stream: None,
            checked_counts: Counts::default(),
            silent_check_count: 0,
        }
    }

    /// Drains the protocol's events, and returns whether the owner may be able to make progress.
    pub fn poll_readiness(&mut self) -> bool {
        // A Retry packet causes no event, but shows that the peer is reachable.
        let mut is_ready =
            self.traffic.received_bytes > 0 && !mem::replace(&mut self.has_answered, true);
        while let Some(event) = self.protocol.poll() {
            is_ready = true;
            if let Event::ConnectionLost { reason } = event {
                self.error = Some(reason);
            }
        }
        is_ready || self.error.is_some()
    }

    /// Times the connection out if the peer acknowledges nothing. Until then it probes at a constant
    /// interval, because QUIC's exponential backoff would outlast a partition.
    /// Returns whether the peer is responsive.
    pub fn check_liveness(&mut self, loss: &mut LossEstimate) -> bool {
        let statistics = self.protocol.stats();
        let counts = Counts {
            sent_packets: statistics.path.sent_packets,
            lost_packets: statistics.path.lost_packets,
            ack_eliciting_frames: statistics.frame_tx.stream + statistics.frame_tx.ping,
            received_acks: statistics.frame_rx.acks,
        };
        let previous = mem::replace(&mut self.checked_counts, counts);
        loss.record_packets(
            counts.sent_packets - previous.sent_packets,
            counts.lost_packets - previous.lost_packets,
        );
        if counts.received_acks > previous.received_acks {
            self.silent_check_count = 0;
        } else if self.silent_check_count > 0
            || counts.ack_eliciting_frames > previous.ack_eliciting_frames
        {
            self.silent_check_count += 1;
        }
        if CHECK_INTERVAL * self.silent_check_count > self.acknowledgement_timeout {
            self.error = Some(ConnectionError::TimedOut);
        }
        let is_responsive = self.silent_check_count < 2;
        if !is_responsive {
            self.protocol.ping();
        }
        is_responsive
    }

    fn check_error(&self) -> io::Result<()> {
        (self.error.clone()).map_or(Ok(()), |error| Err(convert_error(error)))
    }

    /// Returns the link, or `WouldBlock` during the handshake.
    pub fn identify_link(&self, tls: &TlsContext) -> io::Result<LinkId> {
        self.check_error()?;
        if self.protocol.is_handshaking() || self.protocol.is_closed() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let session = self.protocol.crypto_session();
        let protocol = (session.handshake_data())
            .and_then(|data| data.downcast::<HandshakeData>().ok()?.protocol);
        let keys = (session.peer_identity())
            .and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
        tls.find_link(protocol.as_deref(), keys.as_deref().map(Vec::as_slice))
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Passes received data to `consume_chunk` while it returns true, up to `limit_bytes`.
    /// Returns whether the limit was reached.
    pub fn read_chunks(
        &mut self,
        mut limit_bytes: usize,
        mut consume_chunk: impl FnMut(Bytes) -> io::Result<bool>,
    ) -> io::Result<bool> {
        self.check_error()?;
        let accept_stream = || self.protocol.streams().accept(Dir::Uni);
        self.receive_stream = self.receive_stream.or_else(accept_stream);
        let Some(id) = self.receive_stream else {
            return Ok(false);
        };
        let mut stream = self.protocol.recv_stream(id);
        // Dropping `chunks` extends the peer's flow control window.
        let mut chunks = stream.read(true).map_err(io::Error::other)?;
        while limit_bytes > 0 {
            let chunk = match chunks.next(limit_bytes) {
                Ok(chunk) => chunk.ok_or(ErrorKind::UnexpectedEof)?.bytes,
                Err(ReadError::Blocked) => return Ok(false),
                Err(error) => return Err(io::Error::other(error)),
            };
            limit_bytes -= chunk.len();
            if !consume_chunk(chunk)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes from `output` what flow control admits.
    pub fn write_chunk(&mut self, output: &mut Bytes) -> io::Result<()> {
        self.check_error()?;
        if output.is_empty() {
            return Ok(());
        }
        let open_stream = || self.protocol.streams().open(Dir::Uni);
        self.send_stream = self.send_stream.or_else(open_stream);
        let id = self.send_stream.ok_or(ErrorKind::ConnectionRefused)?;
        match (self.protocol.send_stream(id)).write_chunks(std::slice::from_mut(output)) {
            Ok(_) => self.traffic.write_count += 1,
            Err(WriteError::Blocked) => {}
            Err(error) => return Err(io::Error::other(error)),
        }
        Ok(())
    }
}

pub(super) fn convert_error(error: ConnectionError) -> io::Error {
    // TLS alerts are reported as these codes (RFC 9001, section 4.8).
    let is_alert = |code| (0x100..0x200).contains(&u64::from(code));
    let kind = match &error {
        ConnectionError::TimedOut => ErrorKind::TimedOut,
        ConnectionError::VersionMismatch | ConnectionError::TransportError(_) => {
            ErrorKind::InvalidData
        }
        ConnectionError::ConnectionClosed(close) if is_alert(close.error_code) => {
            ErrorKind::InvalidData
        }
        _ => ErrorKind::ConnectionReset,
    };
    io::Error::new(kind, error)
}
