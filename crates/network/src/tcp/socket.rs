//! TCP socket creation and options.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::Duration;

use mio::net::TcpStream;
use nix::libc;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Socket, Type};

/// The unsent data that the kernel buffers per connection; the rest stays in the shared queue.
const MAX_UNSENT_BYTES: u32 = 256 << 10;
const LISTEN_BACKLOG: i32 = 4096;
/// Leaves the handshake's timeout to the connector. Without this option, the kernel closes the
/// connection after 15 retransmissions, which take a second each.
const HANDSHAKE_USER_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Makes `listener` non-blocking, with a backlog that holds all peers dialing at once.
pub(crate) fn prepare_listener(listener: TcpListener) -> io::Result<mio::net::TcpListener> {
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(mio::net::TcpListener::from_std(listener))
}

/// Creates a socket for the address family of `ip`, bound to `source_ip` if there is one.
pub(crate) fn create_socket(ip: IpAddr, source_ip: Option<IpAddr>) -> io::Result<Socket> {
    let domain = Domain::for_address(SocketAddr::new(ip, 0));
    let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
    if let Some(source_ip) = source_ip {
        // Defers port selection to `connect`, which can share a port among destinations.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(&SocketAddr::new(source_ip, 0).into())?;
    }
    Ok(socket)
}

/// Starts a non-blocking connection attempt.
pub(crate) fn start_connect(
    address: SocketAddr,
    source_ip: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let socket = create_socket(address.ip(), source_ip)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Sets the options of an established connection.
pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    delmora_tcp::lock_receive_buffer(stream);
    delmora_tcp::tune_for_bursts(stream);
    socket.set_tcp_user_timeout(Some(HANDSHAKE_USER_TIMEOUT))?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_thin_linear_timeouts(true)?;
    // Closing sends RST: the peer learns of it even behind a full buffer, and no orphaned socket
    // retains unsent data.
    socket.set_linger(Some(Duration::ZERO))
}

/// Enlarges the receive buffer of an authenticated connection.
pub(crate) fn configure_link(stream: &TcpStream) -> io::Result<()> {
    delmora_tcp::unlock_receive_buffer(stream);
    delmora_tcp::grow_receive_buffer(stream)?;
    delmora_tcp::lock_receive_buffer(stream);
    Ok(())
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::getsockopt;
    use nix::{getsockopt_impl, sockopt_impl};

    use super::*;

    const SO_BUF_LOCK: libc::c_int = 72;
    sockopt_impl!(BufferLock, GetOnly, libc::SOL_SOCKET, SO_BUF_LOCK, usize);

    #[test]
    fn the_receive_buffer_of_a_link_is_not_autotuned() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = start_connect(listener.local_addr().unwrap(), None).unwrap();
        let (locked_stream, _) = listener.accept().unwrap();
        SockRef::from(&locked_stream)
            .set_recv_buffer_size(1 << 16)
            .unwrap();
        for configure in [configure_stream, configure_link] {
            configure(&stream).unwrap();
            assert_eq!(
                getsockopt(&stream, BufferLock),
                getsockopt(&locked_stream, BufferLock)
            );
        }
    }
}
