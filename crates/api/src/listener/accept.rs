//! The listening socket.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};

use crate::isolation::socket::Socket;

const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) fn create_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the next connection with its client's address. It logs and retries failures.
pub(super) async fn accept_socket(listener: &TcpListener) -> (Socket, IpAddr) {
    loop {
        let accepted = listener.accept().await;
        match accepted.and_then(|(stream, address)| Ok((Socket::new(stream)?, address.ip()))) {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "failed to accept an API connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
