//! The client's timing policy. No value here affects the correctness of an answer.

use std::time::Duration;

use super::backoff::Backoff;

/// How long a validator waits for finality before it answers `pending`.
pub const POLL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a validator waits for a requested chain proof.
pub const PROOF_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// The first timeout of a request beyond the validator's own wait. It covers connecting.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The bound to which timeouts grow on a slow link.
pub(crate) const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(64);
/// The time between the requests of a large bank that do not wait for a seal. A request costs a
/// validator as much CPU time as 40 bundled transfers.
pub(super) const EARLY_SEND_INTERVAL: Duration = Duration::from_millis(25);
/// The delay before a transfer that a response left unresolved is sent again.
pub(super) const REPOLL_DELAY: Duration = Duration::from_millis(100);
/// The longest `Retry-After` that is obeyed. Beside a stated window it is ignored.
pub(crate) const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);

/// The delay after a failed request or an `overloaded` answer.
pub(crate) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(25), Duration::from_millis(500));
/// The unit of the time for which a connection whose bytes are acknowledged may deliver nothing after a timeout.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// The timeout of a TLS handshake. It exceeds a validator's own.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(12);
/// TCP's retransmission timer reaches this interval after about a second without an acknowledgement.
pub(crate) const BROKEN_RETRANSMISSION_BACKOFF: Duration = Duration::from_millis(800);
/// The delay before a new connection, from the second consecutive one that failed before `STABLE_CONNECTION_AGE`.
pub(crate) const RECONNECT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
pub(crate) const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(10);
/// The limit of that delay if the connection failed at once.
pub(crate) const MIN_RECONNECT_LIMIT: Duration = Duration::from_millis(500);
/// The time between checks whether the connection of an overdue probe is broken.
pub(super) const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A transfer of this age is resent together with others, whichever requests they were in.
pub(super) const MERGE_AGE: Duration = Duration::from_millis(1500);
/// A validator at which probes wait longer than this counts as slow.
const MAX_HEALTHY_QUEUEING_DELAY: Duration = Duration::from_millis(100);
/// The estimate of a round trip without queueing grows by this fraction of the time, since routes change.
pub(super) const ROUND_TRIP_GROWTH_DIVISOR: u32 = 200;
/// Only the rest of a standby's pause delays a move to it, so a failover among busy validators stays fast.
pub(super) const MOVE_PAUSE_ALLOWANCE: Duration = Duration::from_secs(1);
/// The limit of the gap between small requests. Beyond it, a bank's own resends reach other validators first, which repeat them.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(2);
/// The limit of a slow validator's pause, before its jitter.
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// The pause of the expired transfers after such an answer for one of them. Their proofs are rare and not urgent.
pub(super) const EXPIRED_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(1), Duration::from_secs(4));
/// How long other endpoints are preferred after a failure.
pub(super) const AVOIDANCE_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(2), Duration::from_secs(16));
/// The time between canaries of one standby.
pub(super) const CANARY_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(1), Duration::from_secs(8));
/// The least time between a standby's last probe and the one before its canary.
pub(super) const CANARY_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a home validator that delayed transfers is used again only if the active one does. One
/// timely canary does not show that it loses no batch, and each return to one that does delays transfers.
pub(super) const RETURN_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(16), Duration::from_secs(256));
/// The time between moves after silence, once every endpoint has been tried without a timely result.
pub(super) const MOVE_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(4), Duration::from_secs(32));
/// How long moves defer their resends, after one that proved needless.
pub(super) const RESEND_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(8), Duration::from_secs(64));
/// How long a large bank's open transfers stay with a validator that probably still works.
pub(super) const DEFERRED_RESEND_DELAY: Duration = Duration::from_secs(2);
/// The same while the chain is on time and no resend has proved needless. A file then takes under 3 s.
pub(super) const FIRST_DEFERRED_RESEND_DELAY: Duration = Duration::from_millis(1500);
/// How long they stay with a silent one, whose machine may only have paused.
pub(super) const PAUSE_RESEND_DELAY: Duration = Duration::from_millis(250);
/// The same for any bank during `RESEND_BACKOFF`. A real failure then still delays no transfer by 2 s.
pub(super) const REPEATED_PAUSE_RESEND_DELAY: Duration = Duration::from_millis(600);
/// `MOVE_BACKOFF` is reset after this long without a late transfer or a move.
pub(super) const RECOVERY_PERIOD: Duration = Duration::from_secs(3);
/// What a fault adds to a validator's score: the time in use after which it no longer counts.
pub(super) const FAULT_WEIGHT: Duration = Duration::from_secs(4);
/// The score of a validator that is not in use drains this many times slower.
pub(super) const IDLE_DRAIN_DIVISOR: u32 = 32;
/// Bounds how long the faults of a period in which the whole chain was slow count against a validator.
pub(super) const MAX_FAULT_SCORE: Duration = Duration::from_secs(12);

/// The time between probes that only keep a connection open.
pub(super) const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The time between probes of a validator that has failed.
pub(super) const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between probes of a validator that is needed, while an earlier one is overdue.
pub(super) const PARKED_PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// After this much silence a large bank asks the standbys whether they hear its validator.
pub(super) const WITNESS_DELAY: Duration = Duration::from_millis(100);
/// The time between those probes of one standby.
pub(super) const WITNESS_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The time after an announced seal by which the batch has left the validator.
pub(super) const SEAL_PROBE_DELAY: Duration = Duration::from_millis(15);
/// A request that is sent this shortly before the last time for a seal may reach only the next one.
pub(super) const SEAL_JITTER: Duration = Duration::from_millis(5);
/// The response time assumed of a validator that is still connecting, or receiving a backlog.
pub(super) const COLD_RESPONSE_TIME: Duration = Duration::from_millis(500);
/// How much later a standby of the next rank, or in a suspected region, is chosen. It exceeds any
/// round trip between regions.
pub(super) const REGION_PENALTY: Duration = Duration::from_millis(250);
/// How much later a standby that has failed, or is behind, is chosen.
pub(super) const FAILURE_PENALTY: Duration = Duration::from_millis(750);
/// The longest time for which a validator may resolve nothing while the chain advances.
pub(super) const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(6);

/// How long a validator's claims of progress can replace receipts.
pub(super) const MAX_UNPROVED_PROGRESS: Duration = Duration::from_secs(2);
/// In a saturated chain, a bank that fills its window moves only to a validator this many times faster.
pub(super) const SATURATED_LATENCY_RATIO: u32 = 4;
/// A validator that was left may keep a request for this many stall timeouts, if it shows progress.
pub(super) const DRAIN_TIMEOUT_COUNT: u32 = 4;
/// How long a validator of a saturated chain may block transfers, before a standby with a larger window is tried.
pub(super) const MAX_BLOCKED_TIME: Duration = Duration::from_secs(20);
/// How much later than the active validator another one may notice the same halt.
pub(super) const IMPAIRMENT_SKEW: Duration = Duration::from_millis(100);

/// The difference in finalized slots that is normal between healthy validators.
pub(crate) const SLOT_TOLERANCE: u64 = 2;
/// The slots by which a standby must be ahead before the active validator counts as lagging.
pub(super) const LAG_SLOT_COUNT: u64 = 2;
/// The same for a bank that fills its window, since a move resends that.
pub(super) const BACKLOGGED_LAG_SLOT_COUNT: u64 = 4;
/// How long a validator has to reach a standby's proved slot. Slots that waited for an earlier one
/// are finalized together, and not at the same moment everywhere.
pub(super) const LAG_GRACE_PERIOD: Duration = Duration::from_millis(150);
/// A validator is late if it is this many slots behind the pace of the timeliest recent slot.
pub(super) const LATE_SLOT_COUNT: f64 = 3.0;
/// That pace falls by a slot in this time, since slot times can shift for good.
pub(super) const POSITION_DECAY_TIME: Duration = Duration::from_secs(10);
/// The slots that the chain must gain without a result before the validator counts as stalled.
pub(super) const STALL_SLOT_COUNT: u64 = 3;

/// Round trips and scheduling do not shrink with the slot interval, so timeouts do not either.
const MIN_SLOT_INTERVAL: Duration = Duration::from_millis(250);
/// How long the active validator can still cancel a failover after a standby has qualified.
pub(super) const MIN_GRACE_PERIOD: Duration = Duration::from_millis(60);

/// Returns the time that `byte_count` bytes take at 10 MB/s, the slowest rate expected of a validator.
pub(crate) fn get_transmission_time(byte_count: usize) -> Duration {
    Duration::from_nanos(100 * byte_count as u64)
}

/// Returns how long a probe that queues behind no request may be unanswered before the standbys are probed too.
pub(super) fn get_silence_timeout(response_time: Duration) -> Duration {
    Duration::from_millis(30) + 2 * response_time
}

/// Returns the time between probes of a standby's slot, once transfers have been late for `late_time`.
/// It grows, since the probes of all banks would add to the load of a slow network.
pub(super) fn get_lag_probe_interval(late_time: Duration) -> Duration {
    (late_time / 4).clamp(MIN_SLOT_INTERVAL, 8 * MIN_SLOT_INTERVAL)
}

/// Returns the new estimate of a validator's response time: a maximum that decays towards `sample`.
pub(super) fn estimate_response_time(previous: Duration, sample: Duration) -> Duration {
    sample
        .max((3 * previous + sample) / 4)
        .min(COLD_RESPONSE_TIME)
}

/// Returns how long a validator gets no optional work after a response, if probes wait there for `queueing_delay`.
/// The pause grows with the delay, so the load of all banks together falls as the validator slows down.
pub(super) fn get_overload_pause(queueing_delay: Duration) -> Duration {
    (4 * queueing_delay.saturating_sub(MAX_HEALTHY_QUEUEING_DELAY)).min(MAX_PAUSE)
}

/// Returns what to add to the timeouts of a link on which a probe took `response_time`. A request
/// that has to connect first takes up to four round trips.
pub(super) fn get_link_delay(response_time: Duration) -> Duration {
    (4 * response_time)
        .min(MAX_REQUEST_TIMEOUT)
        .saturating_sub(REQUEST_TIMEOUT)
}

/// Returns the new estimate of the time to a receipt: a moving average.
pub(super) fn estimate_latency(previous: Duration, sample: Duration) -> Duration {
    (7 * previous + sample.min(MAX_STALL_TIMEOUT)) / 8
}

/// The first timeout of a statement stream. An idle one has a proof about every second.
pub(crate) const STATEMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the timeout of the first attempt of a lookup. Each key may cost the validator a block read.
pub(crate) fn get_lookup_timeout(key_count: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_millis(10) * key_count as u32
}

/// Returns the timeout of a read or stream after `timeout_count` timeouts. It grows, which admits slow links.
pub(crate) fn get_read_timeout(first_timeout: Duration, timeout_count: u32) -> Duration {
    Backoff::new(first_timeout, first_timeout.max(MAX_REQUEST_TIMEOUT)).get_delay(timeout_count)
}

/// The timeouts that depend on the slot interval.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub slot_interval: Duration,
    pub max_block_bytes: usize,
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

    /// Returns the latency of a single transfer beyond which the chain counts as saturated.
    pub fn get_saturated_latency(self) -> Duration {
        2 * self.get_late_threshold()
    }

    /// Returns how long a validator with open transfers may send nothing before it is probed, after
    /// it has resolved none for `wait`.
    pub fn get_quiet_timeout(self, wait: Duration) -> Duration {
        (self.slot_interval * 3 / 2).max((wait / 4).min(RECOVERY_PROBE_INTERVAL))
    }

    /// Returns how long transfers may wait without any result, given the usual `latency`.
    pub fn get_stall_timeout(self, latency: Duration) -> Duration {
        (latency * 3 / 2)
            .min(MAX_STALL_TIMEOUT)
            .max(self.get_late_threshold())
    }

    /// Returns the delay that the bank's own `open_bytes` cause at any validator: those beyond one
    /// block, at 3/8 of a block a slot.
    pub fn get_queueing_delay(self, open_bytes: usize) -> Duration {
        let queued_bytes = open_bytes.saturating_sub(self.max_block_bytes);
        let slot_bytes = (self.max_block_bytes * 3 / 8).max(1);
        (self.slot_interval).mul_f64(queued_bytes as f64 / slot_bytes as f64)
    }

    /// Returns how much longer than usual a validator may be silent while the bank fills its window.
    /// It is probably short of CPU time, and a false alarm would resend that window.
    pub fn get_backlog_silence(self) -> Duration {
        2 * self.slot_interval
    }

    /// Returns the latency up to which a validator counts as equal to one that took `latency`. Two
    /// transfers differ by up to a slot through their phase alone.
    pub fn get_equivalent_latency(self, latency: Duration) -> Duration {
        latency * 5 / 4 + self.slot_interval
    }

    /// Returns how long the active validator can still cancel a failover, after a standby took
    /// `search_time` to answer a probe. A long search means that the client's own link was down.
    pub fn get_probe_grace_period(self, search_time: Duration) -> Duration {
        let excess = search_time.saturating_sub(2 * self.slot_interval);
        excess
            .min(REQUEST_TIMEOUT)
            .max(MIN_GRACE_PERIOD.saturating_sub(search_time))
    }

    /// Returns how long the backlog of a halt may last if the chain gained fewer than `STALL_SLOT_COUNT`
    /// slots during `wait`: twice the halt's length, at up to 2/3 of the chain's capacity.
    pub fn estimate_backlog_time(self, wait: Duration) -> Duration {
        2 * wait.saturating_sub(self.slot_interval * (STALL_SLOT_COUNT + SLOT_TOLERANCE) as u32)
    }

    /// Returns the slots that the chain must gain without a result while the backlog of a halt may
    /// last for `backlog_time`. The first slots after a halt hold few transfers, and the next ones are full.
    pub fn get_stall_slot_count(self, backlog_time: Duration, open_bytes: usize) -> u64 {
        let delay = backlog_time.min(MAX_STALL_TIMEOUT + self.get_queueing_delay(open_bytes));
        STALL_SLOT_COUNT + delay.div_duration_f64(self.slot_interval) as u64
    }

    /// Returns the minimum gap between small requests while open ones have had no result for `wait`, at a validator
    /// with `overload_pause`. It triples with each request, since each holds that validator's memory until its answer.
    pub fn get_request_gap(self, wait: Duration, overload_pause: Duration) -> Duration {
        (2 * wait.saturating_sub(8 * self.slot_interval))
            .max(overload_pause / 2)
            .min(MAX_REQUEST_GAP)
    }

    /// Returns the minimum gap between requests that no seal schedule times. It grows with
    /// `longest_wait`, so that a halt leaves few requests: each costs its own proof of a batch, and
    /// more processor time than ten transfers. Beyond a slot it would delay the recovery.
    pub fn get_linger(self, longest_wait: Duration) -> Duration {
        let excess = longest_wait.saturating_sub(self.get_late_threshold());
        (excess / 8).clamp(Duration::from_millis(4), MIN_SLOT_INTERVAL)
    }
}
