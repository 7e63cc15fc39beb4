//! A TCP socket that other tasks can measure and close.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

/// What the kernel accepts beyond the bytes in flight. By default it queues 4 MB for a client
/// that does not read.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// Reading yields after this many bytes. HTTP/2 would otherwise decode every available request
/// before the first one is charged.
const READ_QUANTUM_BYTES: usize = 4 << 10;

struct SocketState {
    stream: Option<TcpStream>,
    quantum_bytes: usize,
    written_at: Instant,
    is_write_blocked: bool,
}

impl SocketState {
    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let stream = self.stream.as_mut().map(Pin::new);
        stream.ok_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }
}

/// A shared handle to an accepted socket.
#[derive(Clone)]
pub(crate) struct Socket {
    state: Arc<Mutex<SocketState>>,
    /// Cancelled by [`Self::close_socket`], which wakes no pending read or write.
    pub closed: CancellationToken,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        delmora_tcp::tune_for_any_peer(&stream);
        delmora_tcp::limit_unsent_bytes(&stream, MAX_UNSENT_BYTES)?;
        let state = SocketState {
            stream: Some(stream),
            quantum_bytes: 0,
            written_at: Instant::now(),
            is_write_blocked: false,
        };
        Ok(Self {
            state: Arc::new(Mutex::new(state)),
            closed: CancellationToken::new(),
        })
    }

    pub fn grow_receive_buffer(&self) -> io::Result<()> {
        delmora_tcp::grow_receive_buffer(&*self.state.lock().get_stream()?)
    }

    pub fn shorten_retransmission_timeout(&self) {
        if let Some(stream) = &self.state.lock().stream {
            delmora_tcp::shorten_retransmission_timeout(stream);
        }
    }

    /// Returns the kernel memory of the socket's queues, which is zero once it is closed.
    pub fn measure_queues(&self) -> delmora_tcp::QueueSizes {
        let state = self.state.lock();
        let sizes = state.stream.as_ref().map(delmora_tcp::measure_queues);
        sizes.and_then(Result::ok).unwrap_or_default()
    }

    /// Returns the time of the last successful write, or of the accept.
    pub fn get_write_time(&self) -> Instant {
        self.state.lock().written_at
    }

    pub fn is_write_blocked(&self) -> bool {
        self.state.lock().is_write_blocked
    }

    /// Releases the descriptor and the kernel's queues at once.
    pub fn close_socket(&self) {
        let has_unsent_data = self.measure_queues().send_bytes > 0;
        let stream = self.state.lock().stream.take();
        if let Some(stream) = stream.filter(|_| has_unsent_data) {
            let _ = stream.set_zero_linger();
        }
        self.closed.cancel();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.state.lock();
        if state.quantum_bytes >= READ_QUANTUM_BYTES {
            state.quantum_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled_bytes = buffer.filled().len();
        let poll = state.get_stream()?.poll_read(context, buffer);
        state.quantum_bytes += buffer.filled().len() - filled_bytes;
        poll
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        let poll = state.get_stream()?.poll_write_vectored(context, buffers);
        state.is_write_blocked = poll.is_pending();
        if poll.is_ready() {
            state.written_at = Instant::now();
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.state.lock().get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.state.lock().get_stream()?.poll_shutdown(context)
    }
}
