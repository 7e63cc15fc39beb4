//! A TCP socket whose state can be read while HTTP/2 owns it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(super) struct Socket(Arc<Mutex<TcpStream>>);

/// It does not keep the socket open.
#[derive(Clone)]
pub(super) struct SocketHandle(Weak<Mutex<TcpStream>>);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    pub fn get_handle(&self) -> SocketHandle {
        SocketHandle(Arc::downgrade(&self.0))
    }
}

impl SocketHandle {
    /// Returns the interval of the retransmission timer, if that has expired since data was last acknowledged.
    pub fn get_retransmission_backoff(&self) -> Option<Duration> {
        let stream = self.0.upgrade()?;
        #[cfg(target_os = "linux")]
        return delmora_tcp::get_send_state(&*stream.lock()).ok()?.backoff;
        #[cfg(not(target_os = "linux"))]
        None
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}

#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use socket2::{SockFilter, SockRef};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::failover::timing::BROKEN_RETRANSMISSION_BACKOFF;

    #[tokio::test]
    async fn the_backoff_shows_a_peer_that_drops_packets_and_not_one_that_does_not_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (mut socket, (peer, _)) = (
            Socket::new(stream.unwrap()),
            listener.accept().await.unwrap(),
        );
        let handle = socket.get_handle();
        let is_broken =
            || handle.get_retransmission_backoff() >= Some(BROKEN_RETRANSMISSION_BACKOFF);
        socket.write_all(b"acknowledged").await.unwrap();
        tokio::time::sleep(2 * BROKEN_RETRANSMISSION_BACKOFF).await;
        assert!(!is_broken());
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&peer).attach_filter(&[drop_all]).unwrap();
        socket.write_all(b"dropped").await.unwrap();
        let waiting = async {
            while !is_broken() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), waiting)
            .await
            .unwrap();
    }
}
