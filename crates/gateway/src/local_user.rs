//! Asks the kernel which user owns the other end of a loopback connection. See `man 7 sock_diag`.

use std::io::{Error, ErrorKind, Read, Result};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const TCP_LISTEN: u8 = 10;
/// A `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// The offsets in a `nlmsghdr` that an `inet_diag_msg` follows.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const USER_ID_OFFSET: usize = 80;
const INODE_OFFSET: usize = 84;

fn encode_address(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    }
}

fn encode_request(client: SocketAddr, server: SocketAddr) -> Vec<u8> {
    let family = i32::from(Domain::for_address(client)) as u8;
    let (all_states, any_interface, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        &[family, i32::from(Protocol::TCP) as u8, 0, 0],
        &all_states,
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &encode_address(client.ip()),
        &encode_address(server.ip()),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

/// Returns the id of the user whose open TCP socket at `client` is connected to `server`. It does not block.
pub(crate) fn find_user_id(client: SocketAddr, server: SocketAddr) -> Result<u32> {
    let mut socket = Socket::new(
        AF_NETLINK.into(),
        Type::DGRAM.nonblocking(),
        Some(NETLINK_SOCK_DIAG.into()),
    )?;
    socket.send(&encode_request(client, server))?;
    let mut response = [0; 512];
    let length = socket.read(&mut response)?;
    let read_integer =
        |offset: usize| u32::from_ne_bytes(std::array::from_fn(|index| response[offset + index]));
    // The kernel falls back to a listener on that port, and states the user 0 for a closed socket, which has no inode.
    let is_open = length >= INODE_OFFSET + 4
        && response[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        && response[STATE_OFFSET] != TCP_LISTEN
        && read_integer(INODE_OFFSET) != 0;
    match is_open {
        true => Ok(read_integer(USER_ID_OFFSET)),
        false => Err(Error::new(
            ErrorKind::NotFound,
            format!("the kernel reports no open socket at {client}"),
        )),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_connection_has_a_user() {
        let user_id = rustix::process::geteuid().as_raw();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let (_accepted, client) = listener.accept().unwrap();
        assert_eq!(find_user_id(client, server).unwrap(), user_id);
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(find_user_id(client, server).unwrap(), user_id);
        drop(stream);
        assert!(find_user_id(client, server).is_err());
        let unconnected = SocketAddr::new(server.ip(), 1);
        assert!(find_user_id(server, unconnected).is_err());
    }
}
