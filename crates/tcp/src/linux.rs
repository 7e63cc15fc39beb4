//! The Linux implementation.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

use crate::queue_sizes::QueueSizes;

/// One full block, or the backlog of a large bank that fails over.
const BURST_BYTES: usize = 2 << 20;

sockopt_impl!(
    ReceiveLowWatermark,
    SetOnly,
    libc::SOL_SOCKET,
    libc::SO_RCVLOWAT,
    usize
);
sockopt_impl!(BufferLock, SetOnly, libc::SOL_SOCKET, SO_BUF_LOCK, usize);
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
sockopt_impl!(
    ConnectionInfo,
    GetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_INFO,
    [u32; UNSENT_BYTES_INDEX + 1]
);
sockopt_impl!(
    MinRetransmissionTimeoutUs,
    Both,
    libc::IPPROTO_TCP,
    TCP_RTO_MIN_US,
    usize
);
sockopt_impl!(
    MaxRetransmissionTimeoutMs,
    Both,
    libc::IPPROTO_TCP,
    TCP_RTO_MAX_MS,
    usize
);
sockopt_impl!(
    MaxAckDelayUs,
    Both,
    libc::IPPROTO_TCP,
    TCP_DELACK_MAX_US,
    usize
);

// From `asm-generic/socket.h` and `linux/socket.h`, since Linux 5.15.
const SO_BUF_LOCK: libc::c_int = 72;
const SOCK_RCVBUF_LOCK: usize = 2;

// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;

const TCP_CA_RECOVERY: u8 = 3;

// Indexes in `struct tcp_info`, in 32-bit words.
const STATES_INDEX: usize = 0;
const RETRANSMISSION_TIMEOUT_US_INDEX: usize = 2;
const SEGMENT_BYTES_INDEX: usize = 4;
const UNACKNOWLEDGED_COUNT_INDEX: usize = 6;
const ROUND_TRIP_US_INDEX: usize = 17;
const CONGESTION_WINDOW_INDEX: usize = 20;
const PACING_RATE_INDEX: usize = 26;
const UNSENT_BYTES_INDEX: usize = 36;

/// The result of [`get_send_state`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SendState {
    /// Sent or not.
    pub has_unacknowledged_data: bool,
    /// Whether it is retransmitting lost data.
    pub is_recovering: bool,
    /// The interval of its retransmission timer, if that has expired since data was last acknowledged.
    pub backoff: Option<Duration>,
    pub round_trip: Duration,
}

static BBR_FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the number of this process's sockets for which [`tune_for_bursts`] could not select BBR.
pub fn get_bbr_failure_count() -> u64 {
    BBR_FAILURE_COUNT.load(Relaxed)
}

/// Counts every failure, and logs the first. Without `CAP_NET_ADMIN`, the kernel loads no module
/// and accepts only the algorithms of `net.ipv4.tcp_allowed_congestion_control`.
fn select_congestion_control(socket: &impl AsFd, algorithm: &str, failure_count: &AtomicU64) {
    if let Err(error) = setsockopt(socket, sockopt::TcpCongestion, &algorithm.into())
        && failure_count.fetch_add(1, Relaxed) == 0
    {
        tracing::warn!(
            %error,
            "cannot select the TCP congestion control {algorithm}, so latency is higher; load the kernel module \
             tcp_{algorithm}, and check that net.ipv4.tcp_allowed_congestion_control lists it"
        );
    }
}

/// Tunes `socket` for bursts on a path that may lose packets, to a peer that does the same. The
/// default remains where the kernel lacks an option (`journal/peer-transport.md`).
pub fn tune_for_bursts(socket: &impl AsFd) {
    tune_for_any_peer(socket);
    shorten_retransmission_timeout(socket);
}

/// The part of [`tune_for_bursts`] that assumes nothing about the peer.
pub fn tune_for_any_peer(socket: &impl AsFd) {
    // BBR keeps its window through idle periods and random loss, where CUBIC does not.
    select_congestion_control(socket, "bbr", &BBR_FAILURE_COUNT);
    let _ = setsockopt(socket, MaxAckDelayUs, &8_000);
    limit_retransmission_timeout(socket);
}

/// Limits the backoff of a connected `socket`, which otherwise stays silent after a partition for
/// up to the partition's duration. Call it again when the round trip may have changed.
pub fn limit_retransmission_timeout(socket: &impl AsFd) {
    let limit = get_max_backoff(get_round_trip(socket).unwrap_or_default());
    let _ = setsockopt(
        socket,
        MaxRetransmissionTimeoutMs,
        &(limit.as_millis() as usize),
    );
}

/// Returns the limit that [`limit_retransmission_timeout`] sets at `round_trip`.
pub fn get_max_backoff(round_trip: Duration) -> Duration {
    // Below the round trip, the limit makes every packet time out, and then the connection. Linux
    // accepts 1 to 120 s.
    (2 * round_trip).clamp(Duration::from_secs(1), Duration::from_secs(120))
}

/// Retransmits the last packet of a burst after 20 ms instead of 200. The peer must
/// [acknowledge sooner](has_short_ack_delay) than that, where the default is about 40 ms.
pub fn shorten_retransmission_timeout(socket: &impl AsFd) {
    let _ = setsockopt(socket, MinRetransmissionTimeoutUs, &20_000);
}

/// Returns whether [`tune_for_any_peer`] has limited the acknowledgement delay of `socket`.
pub fn has_short_ack_delay(socket: &impl AsFd) -> bool {
    // The kernel rounds the value up to a timer tick, which is at most 10 ms.
    getsockopt(socket, MaxAckDelayUs).is_ok_and(|delay_us| delay_us <= 10_000)
}

/// Takes one step towards a BBR pacing rate of `target_rate` bytes per second, and returns the bytes
/// of padding to send now: at most one congestion window, and 0 while data is in flight. Returns
/// `None` once the rate is reached, and for other algorithms, which discard an idle window.
pub fn advance_warm_up(socket: &impl AsFd, target_rate: u64) -> Option<usize> {
    let read_slow_state = || {
        let fields = getsockopt(socket, ConnectionInfo).ok()?;
        let words = [0, 1].map(|offset| fields[PACING_RATE_INDEX + offset].to_ne_bytes());
        let rate = u64::from_ne_bytes(*words.as_flattened().first_chunk()?);
        (rate < target_rate).then_some((fields, rate.max(1)))
    };
    let (fields, _) = read_slow_state()?;
    (getsockopt(socket, sockopt::TcpCongestion).ok()).filter(|name| name == "bbr")?;
    if fields[UNACKNOWLEDGED_COUNT_INDEX] > 0 || fields[UNSENT_BYTES_INDEX] > 0 {
        return Some(0);
    }
    // A new instance of BBR derives its rate from the whole window, which exceeds the last
    // burst. Every user may select Reno.
    setsockopt(socket, sockopt::TcpCongestion, &"reno".into()).ok()?;
    select_congestion_control(socket, "bbr", &BBR_FAILURE_COUNT);
    let (fields, rate) = read_slow_state()?;
    // The first third of a window, or a little more, does not enlarge it.
    let fraction = (0.5 + (target_rate - rate) as f64 / rate as f64).min(1.0);
    let segment_count = (f64::from(fields[CONGESTION_WINDOW_INDEX]) * fraction).ceil();
    Some(segment_count as usize * fields[SEGMENT_BYTES_INDEX] as usize)
}

/// Returns the smoothed round trip of a connected `socket`.
pub fn get_round_trip(socket: &impl AsFd) -> io::Result<Duration> {
    let fields = getsockopt(socket, ConnectionInfo)?;
    Ok(Duration::from_micros(fields[ROUND_TRIP_US_INDEX].into()))
}

/// Returns the progress of what a connected `socket` sends.
pub fn get_send_state(socket: &impl AsFd) -> io::Result<SendState> {
    let fields = getsockopt(socket, ConnectionInfo)?;
    let [_, congestion_state, timeout_count, _] = fields[STATES_INDEX].to_ne_bytes();
    Ok(SendState {
        has_unacknowledged_data: fields[UNACKNOWLEDGED_COUNT_INDEX] > 0
            || fields[UNSENT_BYTES_INDEX] > 0,
        is_recovering: congestion_state >= TCP_CA_RECOVERY,
        backoff: (timeout_count > 0)
            .then(|| Duration::from_micros(fields[RETRANSMISSION_TIMEOUT_US_INDEX].into())),
        round_trip: Duration::from_micros(fields[ROUND_TRIP_US_INDEX].into()),
    })
}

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

/// Keeps the receive buffer of `socket` at its present size. Autotuning enlarges it up to the maximum
/// of `net.ipv4.tcp_rmem`, which remains the limit on a kernel without this option.
pub fn lock_receive_buffer(socket: &impl AsFd) {
    let _ = setsockopt(socket, BufferLock, &SOCK_RCVBUF_LOCK);
}

/// Reverts [`lock_receive_buffer`], under which [`grow_receive_buffer`] has no effect.
pub fn unlock_receive_buffer(socket: &impl AsFd) {
    let _ = setsockopt(socket, BufferLock, &0);
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn an_unknown_peer_keeps_the_default_retransmission_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let default_us = getsockopt(&socket, MinRetransmissionTimeoutUs).ok();
        assert!(!has_short_ack_delay(&socket));
        tune_for_any_peer(&socket);
        // A kernel before 6.15 has none of these options.
        assert_eq!(has_short_ack_delay(&socket), default_us.is_some());
        assert_eq!(
            getsockopt(&socket, MaxRetransmissionTimeoutMs).ok(),
            default_us.map(|_| 1_000)
        );
        assert_eq!(
            getsockopt(&socket, MinRetransmissionTimeoutUs).ok(),
            default_us
        );
        shorten_retransmission_timeout(&socket);
        assert_eq!(
            getsockopt(&socket, MinRetransmissionTimeoutUs).ok(),
            default_us.map(|_| 20_000)
        );
    }

    /// The kernel takes the time until a deferred connection's first byte for its round trip.
    #[test]
    fn the_backoff_limit_exceeds_the_round_trip() {
        sockopt_impl!(
            DeferAccept,
            SetOnly,
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            usize
        );
        const ROUND_TRIP: Duration = Duration::from_millis(1500);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        setsockopt(&listener, DeferAccept, &120).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::sleep(ROUND_TRIP);
        client.write_all(&[0]).unwrap();
        let (socket, _) = listener.accept().unwrap();
        assert!(get_round_trip(&socket).unwrap() >= ROUND_TRIP);
        tune_for_any_peer(&socket);
        // A kernel before 6.15 has no such limit.
        let limit_ms = getsockopt(&socket, MaxRetransmissionTimeoutMs).ok();
        assert!(
            limit_ms.is_none_or(|limit_ms| limit_ms >= 3000),
            "{limit_ms:?}"
        );
    }

    #[test]
    fn padding_is_due_only_on_an_idle_bbr_socket_below_the_target_rate() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        setsockopt(&socket, sockopt::TcpCongestion, &"reno".into()).unwrap();
        assert_eq!(advance_warm_up(&socket, u64::MAX), None);
        let has_bbr = setsockopt(&socket, sockopt::TcpCongestion, &"bbr".into()).is_ok();
        assert_eq!(advance_warm_up(&socket, 1), None);
        // The initial window has 10 segments.
        let window_bytes = 10 * getsockopt(&socket, sockopt::TcpMaxSeg).unwrap() as usize;
        assert_eq!(
            advance_warm_up(&socket, u64::MAX),
            has_bbr.then_some(window_bytes)
        );
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        assert_eq!(advance_warm_up(&socket, u64::MAX), has_bbr.then_some(0));
    }

    #[test]
    fn only_an_unavailable_congestion_control_counts_as_a_failure() {
        let (socket, failure_count) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), AtomicU64::new(0));
        // Reno is built into every kernel.
        for (algorithm, expected) in [("reno", 0), ("missing", 1), ("missing", 2)] {
            select_congestion_control(&socket, algorithm, &failure_count);
            assert_eq!(failure_count.load(Relaxed), expected);
            assert_eq!(getsockopt(&socket, sockopt::TcpCongestion).unwrap(), "reno");
        }
    }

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
