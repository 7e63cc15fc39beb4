//! TCP tuning shared by the peer links, the API and the client.

#[cfg(target_os = "linux")]
mod linux;
mod queue_sizes;

#[cfg(target_os = "linux")]
pub use linux::{
    SendState, advance_warm_up, get_bbr_failure_count, get_max_backoff, get_round_trip,
    get_send_state, grow_receive_buffer, has_short_ack_delay, limit_retransmission_timeout,
    limit_unsent_bytes, lock_receive_buffer, measure_queues, shorten_retransmission_timeout,
    tune_for_any_peer, tune_for_bursts, unlock_receive_buffer,
};
pub use queue_sizes::QueueSizes;

/// Does nothing: only Linux can grow a receive buffer without disabling its autotuning.
#[cfg(not(target_os = "linux"))]
pub fn grow_receive_buffer<S>(_socket: &S) -> std::io::Result<()> {
    Ok(())
}

/// Does nothing on this system.
#[cfg(not(target_os = "linux"))]
pub fn limit_unsent_bytes<S>(_socket: &S, _byte_count: usize) -> std::io::Result<()> {
    Ok(())
}

/// Does nothing on this system.
#[cfg(not(target_os = "linux"))]
pub fn tune_for_bursts<S>(_socket: &S) {}

/// Does nothing on this system.
#[cfg(not(target_os = "linux"))]
pub fn tune_for_any_peer<S>(_socket: &S) {}

/// Does nothing on this system.
#[cfg(not(target_os = "linux"))]
pub fn shorten_retransmission_timeout<S>(_socket: &S) {}

/// Returns `false`: the delay is never limited on this system.
#[cfg(not(target_os = "linux"))]
pub fn has_short_ack_delay<S>(_socket: &S) -> bool {
    false
}

/// Returns 0: BBR is never requested on this system.
#[cfg(not(target_os = "linux"))]
pub fn get_bbr_failure_count() -> u64 {
    0
}

/// Fails: only Linux reports a socket's memory.
#[cfg(not(target_os = "linux"))]
pub fn measure_queues<S>(_socket: &S) -> std::io::Result<QueueSizes> {
    Err(std::io::ErrorKind::Unsupported.into())
}
