//! One connection from the TCP handshake to the end of the TLS handshake.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use crate::link::LinkId;
use crate::socket::configure_stream;
use crate::tls::TlsContext;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The input accepted before authentication. A valid handshake needs under 1 KiB.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

pub(crate) struct Handshake {
    pub socket: TcpStream,
    pub address: SocketAddr,
    /// The link that was dialed, or `None` for an accepted connection.
    pub dialed_link: Option<LinkId>,
    pub started_at: Instant,
    /// `None` until the TCP connection is established.
    pub session: Option<Box<rustls::Connection>>,
    pub received_bytes: usize,
}

impl Handshake {
    pub fn new(socket: TcpStream, address: SocketAddr, dialed_link: Option<LinkId>) -> Self {
        let started_at = Instant::now();
        Self {
            socket,
            address,
            dialed_link,
            started_at,
            session: None,
            received_bytes: 0,
        }
    }

    /// Returns whether TCP is connected. It queries the socket, because on an overloaded machine
    /// the readiness event can still be pending, and dialing again would add to the load.
    pub fn is_connected(&self) -> bool {
        self.session.is_some() || self.socket.peer_addr().is_ok()
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        let age = now - self.started_at;
        age >= HANDSHAKE_TIMEOUT || (age >= CONNECT_TIMEOUT && !self.is_connected())
    }

    /// Performs all possible I/O, and returns the link once the peer is authenticated.
    pub fn advance_handshake(&mut self, tls: &TlsContext) -> io::Result<Option<LinkId>> {
        match self.exchange_records(tls) {
            Ok(link) if self.dialed_link.is_none_or(|dialed| dialed == link) => Ok(Some(link)),
            Ok(link) => Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("the address is served by validator {}", link.peer),
            )),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn exchange_records(&mut self, tls: &TlsContext) -> io::Result<LinkId> {
        let convert_error = |error| io::Error::new(ErrorKind::InvalidData, error);
        let session = match &mut self.session {
            Some(session) => session,
            None => {
                if let Some(error) = self.socket.take_error()? {
                    return Err(error);
                }
                self.socket.peer_addr().map_err(|_| ErrorKind::WouldBlock)?;
                configure_stream(&self.socket)?;
                let session = match self.dialed_link {
                    Some(link) => tls.create_client_session(link.lane),
                    None => tls.create_server_session(),
                };
                self.session
                    .insert(Box::new(session.map_err(convert_error)?))
            }
        };
        // The client's last flight stays buffered here and is written by the `Connection`.
        while session.is_handshaking() {
            while session.wants_write() {
                session.write_tls(&mut self.socket)?;
            }
            if self.received_bytes >= MAX_HANDSHAKE_BYTES {
                let message = format!("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
            match session.read_tls(&mut self.socket)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                byte_count => self.received_bytes += byte_count,
            }
            if let Err(error) = session.process_new_packets() {
                // The alert only informs the peer's log, so a failure to write it is ignored.
                let _ = session.write_tls(&mut self.socket);
                return Err(convert_error(error));
            }
        }
        tls.identify_link(session).map_err(convert_error)
    }
}
