//! A QUIC connection as a [`Stream`].

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use mio::{Registry, Token};
use parking_lot::{Mutex, MutexGuard};
use quinn_proto::ConnectionHandle;

use super::endpoint::{Endpoint, Request};
use crate::Lane;
use crate::link::LinkId;
use crate::stream::{Sink, Stream, Traffic};
use crate::tls::TlsContext;

/// Creates streams. Only the network thread takes the lock, and must not hold it while it uses or
/// drops a stream.
#[derive(Clone)]
pub(crate) struct SharedEndpoint(Arc<Mutex<Endpoint>>);

impl SharedEndpoint {
    pub fn new(registry: Registry, address: SocketAddr, tls: &TlsContext) -> io::Result<Self> {
        let endpoint = Endpoint::new(registry, address, tls)?;
        Ok(Self(Arc::new(Mutex::new(endpoint))))
    }

    pub fn lock_endpoint(&self) -> MutexGuard<'_, Endpoint> {
        self.0.lock()
    }

    pub fn dial_address(
        &self,
        address: SocketAddr,
        source_ip: Option<IpAddr>,
        lane: Lane,
    ) -> io::Result<Box<dyn Stream>> {
        let handle = self
            .lock_endpoint()
            .dial_address(address, source_ip, lane)?;
        Ok(self.create_stream(handle))
    }

    pub fn accept_request(&self, request: Request) -> io::Result<Box<dyn Stream>> {
        let handle = self.lock_endpoint().accept_request(request)?;
        Ok(self.create_stream(handle))
    }

    fn create_stream(&self, handle: ConnectionHandle) -> Box<dyn Stream> {
        Box::new(QuicStream {
            endpoint: self.clone(),
            handle,
            deferred_input: Bytes::new(),
            output: Bytes::new(),
        })
    }
}

struct QuicStream {
    endpoint: SharedEndpoint,
    handle: ConnectionHandle,
    /// Plaintext that was read when the sink became full.
    deferred_input: Bytes,
    /// Plaintext that flow control has not admitted yet.
    output: Bytes,
}

impl Stream for QuicStream {
    fn register_token(&mut self, _registry: &Registry, token: Token) -> io::Result<()> {
        let mut endpoint = self.endpoint.lock_endpoint();
        endpoint.get_connection(self.handle).token = Some(token);
        Ok(())
    }

    fn is_connected(&self) -> bool {
        let mut endpoint = self.endpoint.lock_endpoint();
        endpoint.get_connection(self.handle).has_answered
    }

    fn has_handshake_input(&self) -> bool {
        self.is_connected()
    }

    fn advance_handshake(&mut self, tls: &TlsContext) -> io::Result<LinkId> {
        let mut endpoint = self.endpoint.lock_endpoint();
        let link = endpoint.get_connection(self.handle).identify_link(tls)?;
        endpoint.mark_authenticated(self.handle);
        Ok(link)
    }

    fn read_plaintext(&mut self, buffer: &mut [u8], sink: &mut dyn Sink) -> io::Result<bool> {
        let deferred_input = mem::take(&mut self.deferred_input);
        let mut consume_chunk = |chunk: Bytes| {
            let mut plaintext = &chunk[..];
            while sink.has_space() {
                if plaintext.is_empty() {
                    return io::Result::Ok(true);
                }
                sink.consume_plaintext(&mut plaintext)?;
            }
            self.deferred_input = chunk.slice_ref(plaintext);
            Ok(false)
        };
        let mut endpoint = self.endpoint.lock_endpoint();
        let connection = endpoint.modify_connection(self.handle);
        Ok(
            consume_chunk(deferred_input)?
                && connection.read_chunks(buffer.len(), consume_chunk)?,
        )
    }

    fn write_plaintext(&mut self, chunk: &[u8]) -> io::Result<()> {
        assert!(self.output.is_empty(), "the previous chunk is not flushed");
        self.output = Bytes::copy_from_slice(chunk);
        Ok(())
    }

    fn flush_output(&mut self) -> io::Result<bool> {
        let mut endpoint = self.endpoint.lock_endpoint();
        (endpoint.modify_connection(self.handle)).write_chunk(&mut self.output)?;
        Ok(self.output.is_empty())
    }

    fn get_round_trip(&self) -> io::Result<Duration> {
        let mut endpoint = self.endpoint.lock_endpoint();
        Ok(endpoint.get_connection(self.handle).protocol.rtt())
    }

    fn set_acknowledgement_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        let mut endpoint = self.endpoint.lock_endpoint();
        endpoint.get_connection(self.handle).acknowledgement_timeout = timeout;
        Ok(())
    }

    fn take_traffic(&mut self) -> Traffic {
        let mut endpoint = self.endpoint.lock_endpoint();
        mem::take(&mut endpoint.get_connection(self.handle).traffic)
    }
}

impl Drop for QuicStream {
    fn drop(&mut self) {
        self.endpoint.lock_endpoint().remove_connection(self.handle);
    }
}
