//! The client's timing policy. No value here affects the correctness of an answer.

use std::time::Duration;

use super::message::Failure;

/// How long a validator waits for finality before it answers `pending`.
pub const POLL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a validator waits for a requested chain proof.
pub const PROOF_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a request beyond the validator's own wait. It covers connecting.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The delay before a refused or failed submission is sent again.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The time between probes that only keep a connection open.
pub(super) const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The time between probes while transfers are late, and of a home validator that is not in use.
pub(super) const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The time after an announced seal by which the batch has left the validator.
pub(super) const SEAL_PROBE_DELAY: Duration = Duration::from_millis(15);
/// The response time assumed of a validator that is still connecting, or receiving a backlog.
pub(super) const COLD_RESPONSE_TIME: Duration = Duration::from_millis(500);
/// How much later a standby in a suspected region is chosen. It exceeds any round trip between regions.
pub(super) const REGION_PENALTY: Duration = Duration::from_millis(250);
/// How much later a standby that has failed, or is behind, is chosen.
pub(super) const FAILURE_PENALTY: Duration = Duration::from_millis(750);
/// A validator that has worked this long after its avoidance period starts a new failure count.
pub(super) const FLAP_PERIOD: Duration = Duration::from_secs(30);
/// The longest time for which a validator may resolve nothing while the chain advances.
pub(super) const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(6);

/// The difference in finalized slots that is normal between healthy validators.
pub(super) const SLOT_TOLERANCE: u64 = 2;
/// The slots that the chain must gain without a result before the validator counts as stalled.
pub(super) const STALL_SLOT_COUNT: u64 = 3;
/// The distance from a standby at which a validator that still resolves transfers counts as lagging.
pub(super) const LAG_SLOT_COUNT: u64 = 8;

/// Round trips and scheduling do not shrink with the slot interval, so timeouts do not either.
const MIN_SLOT_INTERVAL: Duration = Duration::from_millis(250);
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(60);

/// Returns the time that `byte_count` bytes take at 10 MB/s, the slowest rate expected of a validator.
pub(crate) fn get_transmission_time(byte_count: usize) -> Duration {
    Duration::from_nanos(100 * byte_count as u64)
}

/// Returns the delay before the next attempt of an operation that has been failing for `elapsed`.
pub(crate) fn get_retry_delay(elapsed: Duration) -> Duration {
    (elapsed / 4).clamp(RETRY_DELAY / 4, MAX_RETRY_DELAY)
}

/// Returns how long other validators are preferred after `failure_count` failures in close succession.
pub(super) fn get_avoidance_period(failure_count: u32) -> Duration {
    Duration::from_secs(1 << failure_count.min(4))
}

/// Returns how long a probe may be unanswered before the standbys are probed too. Probes queue behind
/// `open_bytes`, which a false alarm would also resend.
pub(super) fn get_silence_timeout(response_time: Duration, open_bytes: usize) -> Duration {
    Duration::from_millis(30) + 2 * response_time + get_transmission_time(open_bytes)
}

/// Returns the new estimate of a validator's response time: a maximum that decays towards `sample`.
pub(super) fn estimate_response_time(previous: Duration, sample: Duration) -> Duration {
    sample
        .max((3 * previous + sample) / 4)
        .min(COLD_RESPONSE_TIME)
}

/// Returns the new estimate of the time to a receipt: a moving average.
pub(super) fn estimate_latency(previous: Duration, sample: Duration) -> Duration {
    (7 * previous + sample.min(MAX_STALL_TIMEOUT)) / 8
}

/// What a block stream forfeits for a proof that proves nothing new: more than its bytes earn.
pub(crate) const REDUNDANT_PROOF_COST: Duration = Duration::from_millis(100);

/// Returns how far a statement stream may lag after `timeout_count` streams have timed out. An idle
/// stream has a proof about every second.
pub(crate) fn get_statement_timeout(timeout_count: u32) -> Duration {
    (REQUEST_TIMEOUT + Duration::from_secs(1)) * (1 << timeout_count.min(3))
}

/// Returns the timeout of the first attempt of a lookup. Each key may cost the validator a block read.
pub(crate) fn get_lookup_timeout(key_count: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_millis(10) * key_count as u32
}

/// Returns the timeout of a read after `failure_count` attempts. It grows, which admits slow links.
pub(crate) fn get_read_timeout(first_timeout: Duration, failure_count: u32) -> Duration {
    first_timeout * (1 + failure_count / 2).min(4)
}

/// Returns the delay before the next attempt of a read.
pub(crate) fn get_read_retry_delay(failure_count: u32) -> Duration {
    (RETRY_DELAY / 5 * failure_count).min(MAX_RETRY_DELAY)
}

/// Returns how long reads prefer other validators over one that caused `failure`.
pub(crate) fn get_read_avoidance_period(failure: Failure) -> Duration {
    get_avoidance_period(if failure == Failure::Unavailable {
        1
    } else {
        u32::MAX
    })
}

/// The network counts as recovered after this long without a late transfer or a move.
pub(super) const RECOVERY_PERIOD: Duration = Duration::from_secs(3);

/// Returns the least time on a slow validator after `move_count` moves without a timely result. Once
/// every validator has been tried, the network itself is slow, and each move only adds to its load.
pub(super) fn get_move_backoff(move_count: usize, endpoint_count: usize) -> Duration {
    match move_count.checked_sub(endpoint_count.max(3) - 1) {
        Some(excess) => Duration::from_secs(4 << excess.min(3)),
        None => Duration::ZERO,
    }
}

/// The timeouts that depend on the slot interval.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub slot_interval: Duration,
    max_block_bytes: usize,
}

impl Timing {
    pub fn new(slot_interval: Duration, max_block_bytes: usize) -> Self {
        Self {
            max_block_bytes,
            slot_interval: slot_interval.max(MIN_SLOT_INTERVAL),
        }
    }

    /// Returns the wait that no transfer reaches in a healthy network.
    pub fn get_late_threshold(self) -> Duration {
        3 * self.slot_interval
    }

    /// Returns how long a validator with open transfers may send nothing before it is probed.
    pub fn get_quiet_timeout(self) -> Duration {
        self.slot_interval * 3 / 2
    }

    /// Returns how long transfers may wait without any result, given the usual `latency`.
    pub fn get_stall_timeout(self, latency: Duration) -> Duration {
        (latency * 3 / 2)
            .min(MAX_STALL_TIMEOUT)
            .max(self.get_late_threshold())
    }

    /// Returns how long one transfer may wait while the validator resolves others. The backlog of a
    /// halt takes about as long to clear as `halt_duration`, and the bank's own `open_bytes` get at
    /// least 3/8 of each block.
    pub fn get_overdue_timeout(self, halt_duration: Duration, open_bytes: usize) -> Duration {
        let backlog_slots = open_bytes as f64 / (self.max_block_bytes * 3 / 8).max(1) as f64;
        self.slot_interval.mul_f64(6.0 + backlog_slots) + 2 * halt_duration
    }

    /// Returns the least age at which the only late request causes a failover, which delays all others.
    pub fn get_single_request_timeout(self) -> Duration {
        22 * self.slot_interval
    }

    /// Returns how long the active validator can still cancel a failover, after a standby took
    /// `search_time` to answer a probe. A long search means that the client's own link was down.
    pub fn get_probe_grace_period(self, search_time: Duration) -> Duration {
        let excess = search_time.saturating_sub(2 * self.slot_interval);
        excess
            .min(REQUEST_TIMEOUT)
            .max(MIN_GRACE_PERIOD.saturating_sub(search_time))
    }

    /// The same after a standby took `search_time` to prove progress. A long search means that the
    /// chain was halted, and the first slots after a halt hold few transfers.
    pub fn get_proof_grace_period(self, search_time: Duration) -> Duration {
        let excess = search_time.saturating_sub(2 * self.slot_interval);
        excess.clamp(MIN_GRACE_PERIOD, MAX_STALL_TIMEOUT)
    }

    /// Returns the wait after which a transfer is hedged: just above the healthy p99.
    pub fn get_hedge_delay(self) -> Duration {
        self.slot_interval * 12 / 5
    }

    /// Returns the wait of the oldest transfer past which nothing is hedged, because the chain has a backlog.
    pub fn get_hedge_limit(self) -> Duration {
        8 * self.slot_interval
    }

    /// Returns the minimum gap between requests that no seal schedule times. It grows with
    /// `longest_wait`, so that a halt does not exhaust HTTP/2 streams.
    pub fn get_linger(self, longest_wait: Duration) -> Duration {
        let excess = longest_wait.saturating_sub(self.get_late_threshold());
        (excess / 8).clamp(Duration::from_millis(4), RETRY_DELAY)
    }
}
