//! A TCP socket that other tasks can measure and close.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// What the kernel accepts beyond the bytes in flight. By default it queues 4 MB for a client
/// that does not read.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// One poll of a connection reads this many bytes. Otherwise every connection could decode all its
/// requests before one that exceeded the memory limit is dropped.
const READ_QUANTUM_BYTES: usize = 4 << 10;
/// With Linux's nine probes, a client that has vanished is noticed after 75 s.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

struct SocketState {
    stream: Option<TcpStream>,
    /// What the current poll may still read. A handshake has no limit.
    remaining_quantum_bytes: usize,
    written_at: Instant,
    has_written: bool,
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
        // Unlike an HTTP/2 PING, a probe is answered for a client that has paused its reads.
        let keepalive = TcpKeepalive::new()
            .with_time(KEEPALIVE_IDLE_TIME)
            .with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        delmora_tcp::limit_unsent_bytes(&stream, MAX_UNSENT_BYTES)?;
        let state = SocketState {
            stream: Some(stream),
            remaining_quantum_bytes: usize::MAX,
            written_at: Instant::now(),
            has_written: false,
            is_write_blocked: false,
        };
        Ok(Self {
            state: Arc::new(Mutex::new(state)),
            closed: CancellationToken::new(),
        })
    }

    /// Runs `serving`, which makes all further reads. Only a new poll of it renews the quantum,
    /// because the HTTP/2 library reads again after each request that it accepts.
    pub fn limit_reads<F: Future>(&self, serving: F) -> impl Future<Output = F::Output> + use<F> {
        let (state, mut serving) = (self.state.clone(), Box::pin(serving));
        std::future::poll_fn(move |context| {
            state.lock().remaining_quantum_bytes = READ_QUANTUM_BYTES;
            serving.as_mut().poll(context)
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

    /// Returns whether the I/O driver has seen the client close or reset the connection.
    pub fn is_read_closed(&self) -> bool {
        let state = self.state.lock();
        let ready = (state.stream.as_ref())
            .and_then(|stream| stream.ready(Interest::READABLE).now_or_never());
        ready.is_some_and(|ready| ready.is_ok_and(Ready::is_read_closed))
    }

    pub fn has_written(&self) -> bool {
        self.state.lock().has_written
    }

    /// Registers the socket with the I/O driver of the current runtime, in place of the previous one.
    pub fn move_to_current_runtime(&self) -> io::Result<()> {
        let stream = &mut self.state.lock().stream;
        let previous = stream.take().ok_or(io::ErrorKind::ConnectionAborted)?;
        *stream = Some(TcpStream::from_std(previous.into_std()?)?);
        Ok(())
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
        if state.remaining_quantum_bytes == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled_bytes = buffer.filled().len();
        let poll = state.get_stream()?.poll_read(context, buffer);
        let read_bytes = buffer.filled().len() - filled_bytes;
        state.remaining_quantum_bytes = state.remaining_quantum_bytes.saturating_sub(read_bytes);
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
            (state.written_at, state.has_written) = (Instant::now(), true);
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
