//! The Linux implementation.

use std::io;
use std::os::fd::AsFd;

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

use crate::QueueSizes;

/// One full block, or the backlog of a large bank that fails over.
const BURST_BYTES: usize = 2 << 20;

sockopt_impl!(
    ReceiveLowWatermark,
    SetOnly,
    libc::SOL_SOCKET,
    libc::SO_RCVLOWAT,
    usize
);
sockopt_impl!(
    UnsentLowWatermark,
    SetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_NOTSENT_LOWAT,
    usize
);
sockopt_impl!(
    MemoryInfo,
    GetOnly,
    libc::SOL_SOCKET,
    libc::SO_MEMINFO,
    [u32; libc::SK_MEMINFO_WMEM_QUEUED as usize + 1]
);

/// Makes writes block while `byte_count` bytes wait to be sent. Bytes in flight are not limited,
/// so throughput does not depend on the round trip.
pub fn limit_unsent_bytes(socket: &impl AsFd, byte_count: usize) -> io::Result<()> {
    Ok(setsockopt(socket, UnsentLowWatermark, &byte_count)?)
}

/// Returns the kernel memory of the queues of `socket`.
pub fn measure_queues(socket: &impl AsFd) -> io::Result<QueueSizes> {
    let fields = getsockopt(socket, MemoryInfo)?;
    Ok(QueueSizes {
        receive_bytes: fields[libc::SK_MEMINFO_RMEM_ALLOC as usize] as usize,
        send_bytes: fields[libc::SK_MEMINFO_WMEM_QUEUED as usize] as usize,
    })
}

/// Lets a connected `socket` receive a burst without waiting for the kernel's autotuning, which can
/// take seconds on a new or quiet connection (`journal/client-failover.md`). It allocates nothing.
///
/// `SO_RCVBUF` would disable autotuning and is capped by `net.core.rmem_max`. Raising `SO_RCVLOWAT`
/// grows the buffer to fit the watermark, and lowering it again does not shrink the buffer.
pub fn grow_receive_buffer(socket: &impl AsFd) -> io::Result<()> {
    setsockopt(socket, ReceiveLowWatermark, &BURST_BYTES)?;
    Ok(setsockopt(socket, ReceiveLowWatermark, &1)?)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use nix::sys::socket::sockopt;

    use super::*;

    #[test]
    fn the_buffer_grows_and_one_byte_still_completes_a_read() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        let initial_bytes = getsockopt(&receiver, sockopt::RcvBuf).unwrap();
        grow_receive_buffer(&receiver).unwrap();
        let grown_bytes = getsockopt(&receiver, sockopt::RcvBuf).unwrap();
        assert!(grown_bytes > initial_bytes.min(BURST_BYTES / 2));
        sender.write_all(&[7]).unwrap();
        assert_eq!(receiver.read(&mut [0; 64]).unwrap(), 1);
    }
}
