//! TCP connections to a host name with any number of addresses.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::sleep;

/// How long an address is tried alone before the next is tried too (RFC 8305).
const ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// The time between attempts to a host that accepts none. The kernel's own retransmissions become rare.
const REDIAL_INTERVAL: Duration = Duration::from_secs(1);

/// Connects to `host`. The first attempt continues for a slow link, while a second one is replaced
/// often, in case packets were lost. The result of either ends both.
pub(crate) async fn connect_host(
    host: &str,
    port: u16,
    source_ip: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let dial = async || connect_tcp(lookup_host((host, port)).await?, source_ip).await;
    let redial = async {
        sleep(REDIAL_INTERVAL).await;
        loop {
            if let Ok(result) = tokio::time::timeout(REDIAL_INTERVAL, dial()).await {
                return result;
            }
        }
    };
    tokio::select! {
        biased;
        result = dial() => result,
        result = redial => result,
    }
}

/// Returns the first connection that any of `addresses` accepts.
async fn connect_tcp(
    mut addresses: impl Iterator<Item = SocketAddr>,
    source_ip: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("the host name has no address");
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend((addresses.next()).map(|address| connect_address(address, source_ip)));
        match tokio::time::timeout(ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

async fn connect_address(address: SocketAddr, source_ip: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_nodelay(true)?;
    if let Some(source_ip) = source_ip {
        socket.bind(SocketAddr::new(source_ip, 0))?;
    }
    let stream = socket.connect(address).await?;
    delmora_tcp::grow_receive_buffer(&stream)?;
    delmora_tcp::tune_for_bursts(&stream);
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // A listener whose accept queue is full drops further SYN packets.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let full = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(full.local_addr().unwrap()).await;
        let open = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [full.local_addr().unwrap(), open.local_addr().unwrap()];
        let stream = connect_tcp(addresses.into_iter(), None).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
