//! The timing policy: every wait and deadline of the core, as a function of named measurements.
//! Nothing here affects safety.

use delmora_types::View;

use crate::message::Item;

// Clocks and timestamps (S3, S7, S8).

/// A block stamped further ahead of the clock than this is not prepared yet.
pub(crate) const MAX_TIMESTAMP_LEAD_MS: u64 = 2_000;
/// A proposer stamps at most this far ahead of its wall clock.
pub(crate) const MAX_OWN_TIMESTAMP_LEAD_MS: u64 = MAX_TIMESTAMP_LEAD_MS / 2;
/// The calibrated clock ignores smaller corrections.
pub(crate) const CLOCK_HYSTERESIS_MS: u64 = 2;
/// A larger correction of the calibrated clock needs `2f + 1` samples that call for it. A sample
/// outlives the step that made it wrong, so `f + 1` can be wrong while only `f` clocks are.
pub(crate) const MAX_MEDIAN_CORRECTION_MS: u64 = 1_000;
/// A clock sample expires after this many status periods. Otherwise clocks that were wrong at
/// different times would add up to more than `f` wrong samples.
pub(crate) const CLOCK_SAMPLE_PERIODS: u64 = 2;

/// A forward step of the wall clock is ignored for this long (S8), since a block's timestamp cannot
/// be taken back.
pub(crate) const CLOCK_STEP_HOLD_MS: u64 = 300_000;
/// The local clock is at most this far behind a finalized timestamp. It exceeds a timestamp's lead,
/// so that a proposer cannot move it.
pub(crate) const CLOCK_FLOOR_MARGIN_MS: u64 = MAX_TIMESTAMP_LEAD_MS + MAX_MEDIAN_CORRECTION_MS;
/// While the chain holds the local clock ahead of the wall clock, it loses one part in this many.
pub(crate) const CLOCK_SLEW_DIVISOR: u64 = 16;

// Statuses and failure detection (L4, R4, D6).

/// A validator receives one periodic status per this interval, whatever the network's size.
const STATUS_SPACING_MS: u64 = 20;
const MIN_STATUS_PERIOD_MS: u64 = 500;
/// Allowance for queueing before an overdue message makes its sender a suspect.
pub(crate) const SILENCE_SLACK_MS: u64 = 250;
/// The round trip to a peer until it is measured.
pub(crate) const DEFAULT_ROUND_TRIP_MS: u64 = 100;
pub(crate) const MAX_ROUND_TRIP_MS: u64 = 10_000;
/// Allowance for jitter before a round trip sample is an outlier.
const ROUND_TRIP_JITTER_MS: u64 = 30;
/// A peer's round trip without queueing rises by at most this much with each sample.
pub(crate) const BASE_ROUND_TRIP_STEP_MS: u64 = 1;
pub(crate) const MAX_QUEUEING_DELAY_MS: u64 = 250;
/// A slot's leaders send every peer a status this long before the slot starts.
pub(crate) const BEACON_LEAD_MS: u64 = 900;
/// Suspected leaders are timed out from this long before the slot starts.
pub(crate) const EARLY_TIMEOUT_LEAD_MS: u64 = 1_000;
/// Without a finalized slot for this long, checkpoint votes accompany statuses (R7).
pub(crate) const HALT_THRESHOLD_MS: u64 = 500;

// Attestations (R9).

/// A request for attestations fails after this long, and a peer drops it unchecked.
pub(crate) const ATTESTATION_TIMEOUT_MS: u64 = 5_000;

/// Returns the pause after a check of `duration_ms`, so that checks take at most a fifth of a core.
/// A long check has waited for the cold store rather than computed.
pub(crate) fn get_attestation_pause_ms(duration_ms: u64) -> u64 {
    (4 * (duration_ms + 1)).min(500)
}

// Views (L3, D5).

/// Allowance for a leader's verification and fsync.
const PROPOSAL_SLACK_MS: u64 = 150;
/// Allowance for the voters' verification and fsync in each round.
const ROUND_SLACK_MS: u64 = 100;
/// A backup view waits this much longer, since its leader may enter it later than its voters.
const BACKUP_VIEW_SLACK_MS: u64 = 50;
/// Allowance for fsyncs and queueing while a collector gathers a quorum.
const ESCALATION_SLACK_MS: u64 = 150;
/// For this many slots after a late one, collectors send their certificates to all peers.
pub(crate) const CERTIFICATE_BROADCAST_SLOTS: u64 = 1_200;
const BACKLOG_ALLOWANCE_MS_PER_SLOT: u64 = 15;
/// The backlog of a halt needs no allowance up to this many slots.
const MAX_STALLED_SLOTS: u64 = 8;
const HALT_ALLOWANCE_MS_PER_SLOT: u64 = 50;
/// Above either of these, machines are saturated. A full verification job takes 10 to 30 ms.
const MAX_UNSATURATED_VERIFICATION_MS: u64 = 75;
const MAX_UNSATURATED_QUEUEING_MS: u64 = 20;
/// A slow verification job is forgotten at 1 ms in this many.
pub(crate) const VERIFICATION_DECAY_DIVISOR: u64 = 8;
/// A longer job may have spanned a pause of the process.
pub(crate) const MAX_REMEMBERED_VERIFICATION_MS: u64 = 1_000;
/// A halt has ended once a slot is complete this soon after its start (L6).
pub(crate) const RECOVERED_SLOT_DELAY_MS: u64 = 1_000;

// The data path (D1-D4).

/// Submissions share the next fsync, or get their own after this long.
pub(crate) const MAX_CONFIRMATION_DELAY_MS: u64 = 100;
/// A relay gathers offers for this long and forwards them in one write per peer.
const LINGER_MS: u64 = 5;
/// A standby forwards a batch if the relay's copy has not arrived after this long.
const STANDBY_WAIT_MS: u64 = 30;
/// A relay forwards a repeated offer after this long, and then after twice as long each time.
const FORWARD_BACKOFF_MS: u64 = 250;
/// How long after the slot's start a proposer waits for late origins.
pub(crate) const MAX_ARRIVAL_WAIT_MS: u64 = 30;
/// How long after the view's beginning a proposer waits for the verification of what has arrived.
pub(crate) const MAX_VERIFICATION_WAIT_MS: u64 = 40;
/// Verification starts this long before the proposal is expected.
pub(crate) const VOTER_VERIFICATION_LEAD_MS: u64 = 12;
/// The proposer itself starts earlier, since everyone waits for it.
pub(crate) const PROPOSER_VERIFICATION_LEAD_MS: u64 = 60;
/// A batch that arrives later than that still waits this long for the rest of its group.
pub(crate) const MIN_VERIFICATION_DELAY_MS: u64 = 2;
pub(crate) const MAX_VERIFICATION_DELAY_MS: u64 = 500;

// Requests (R4, R5).

/// A missing batch or manifest usually arrives by itself within this time.
const DATA_REQUEST_DELAY_MS: u64 = 8;
const CERTIFICATE_REQUEST_DELAY_MS: u64 = 40;
const ITEM_BACKOFF_MS: u64 = 25;
const MAX_BACKOFF_MS: u64 = 2_000;
/// The rate at which replies to outstanding requests are expected.
const REPLIES_PER_MS: u64 = 4;
const MIN_STATE_INTERVAL_MS: u64 = 20;
const STATE_INTERVAL_MS_PER_MESSAGE: u64 = 2;

// Downloads (R10).

/// Allowance for a peer's disk, its queue and the transmission of one reply.
const SYNC_SLACK_MS: u64 = 500;
/// TCP slow start needs about this many round trips for a reply on an idle connection.
const SLOW_START_ROUND_TRIPS: u64 = 6;
/// The assumed time for which an untried peer works on a reply.
const FIRST_REPLY_MS: u64 = 50;
/// Each failed peer adds this to the assumed latency of the untried ones in its region.
const REGIONAL_FAILURE_MS: u64 = 100;
const SYNC_BACKOFF_MS: u64 = 100;
const SOURCE_AVOIDANCE_MS: u64 = 1_000;
/// A peer's latency and failures are forgotten after this long without a request to it.
pub(crate) const SOURCE_RECORD_LIFETIME_MS: u64 = 600_000;
/// A reply counts for this long after its request, even if that has timed out.
pub(crate) const MAX_SYNC_REPLY_AGE_MS: u64 = 60_000;

/// Returns the assumed latency of an untried peer. It is high enough to favour warm connections.
pub(crate) fn estimate_first_reply_ms(round_trip_ms: u64, regional_failure_count: u64) -> u64 {
    SLOW_START_ROUND_TRIPS / 2 * round_trip_ms
        + FIRST_REPLY_MS
        + regional_failure_count * REGIONAL_FAILURE_MS
}

/// Returns how long after a failure a peer is asked only if no other can be.
pub(crate) fn get_source_avoidance_ms(failure_count: u32) -> u64 {
    SOURCE_AVOIDANCE_MS << (2 * failure_count.min(5))
}

/// Returns the least pause before a request is repeated to a peer that failed `failure_count` times.
pub(crate) fn get_sync_backoff_ms(failure_count: u32) -> u64 {
    (SYNC_BACKOFF_MS << failure_count.min(8)).min(MAX_BACKOFF_MS)
}

/// Returns whether a reply of four times the size would still have been in time.
pub(crate) fn is_sync_reply_fast(latency_ms: u64, round_trip_ms: u64) -> bool {
    latency_ms <= SLOW_START_ROUND_TRIPS * round_trip_ms + SYNC_SLACK_MS / 4
}

/// G6: returns how long after a request for proofs another peer is asked.
pub(crate) fn get_proof_timeout_ms(round_trip_ms: u64) -> u64 {
    SYNC_SLACK_MS + SLOW_START_ROUND_TRIPS * round_trip_ms
}

pub(crate) fn get_status_period_ms(validator_count: usize) -> u64 {
    (validator_count as u64 * STATUS_SPACING_MS).max(MIN_STATUS_PERIOD_MS)
}

/// D2: returns how long after forwarding an offer a relay ignores its repeats.
pub(crate) fn get_forward_backoff_ms(earlier_forward_count: u32) -> u64 {
    FORWARD_BACKOFF_MS << earlier_forward_count.min(16)
}

/// D3: returns how long after its slot's start the proposal of a correct leader arrives at the latest.
pub(crate) fn get_proposal_delay_ms(leader_round_trip_ms: u64, delays: Delays) -> u64 {
    leader_round_trip_ms / 2
        + MAX_ARRIVAL_WAIT_MS
        + MAX_VERIFICATION_WAIT_MS
        + delays.get_message_allowance_ms()
}

/// Returns how long a missing `item` may take to arrive without a request.
pub(crate) fn get_first_request_delay_ms(item: Item) -> u64 {
    match item {
        Item::Batch(_) | Item::Manifest(_) => DATA_REQUEST_DELAY_MS,
        Item::Certificate => CERTIFICATE_REQUEST_DELAY_MS,
    }
}

/// Returns how long a peer's next state request is deferred after a reply of `message_count` messages.
pub(crate) fn get_state_interval_ms(message_count: usize) -> u64 {
    MIN_STATE_INTERVAL_MS + message_count as u64 * STATE_INTERVAL_MS_PER_MESSAGE
}

/// The delays that statuses measure.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delays {
    /// The round trip to the farthest member of the nearest responsive quorum.
    pub quorum_round_trip_ms: u64,
    /// Near 0 unless machines are saturated, when whatever repeats work after a timeout must wait
    /// longer (D6).
    pub queueing_delay_ms: u64,
}

impl Default for Delays {
    fn default() -> Self {
        Self {
            quorum_round_trip_ms: DEFAULT_ROUND_TRIP_MS,
            queueing_delay_ms: 0,
        }
    }
}

impl Delays {
    /// Returns the queueing allowance for a message that is already on its way.
    fn get_message_allowance_ms(self) -> u64 {
        2 * self.queueing_delay_ms
    }

    /// Returns the queueing allowance for a message that another validator must first process.
    fn get_processing_allowance_ms(self) -> u64 {
        4 * self.queueing_delay_ms
    }

    /// Returns how long a message may be overdue before its sender is suspected.
    pub fn get_silence_slack_ms(self) -> u64 {
        SILENCE_SLACK_MS + self.get_message_allowance_ms()
    }

    pub fn is_round_trip_outlier(self, sample_ms: u64, estimate_ms: u64) -> bool {
        sample_ms > estimate_ms + estimate_ms / 4 + ROUND_TRIP_JITTER_MS + self.queueing_delay_ms
    }

    /// L4: returns whether a backup view is quicker than a leader at `round_trip_ms`.
    pub fn is_leader_slow(self, round_trip_ms: u64) -> bool {
        round_trip_ms > 2 * self.quorum_round_trip_ms + SILENCE_SLACK_MS
    }

    /// Returns whether a quorum forms without a peer at `round_trip_ms`.
    pub fn is_beyond_quorum(self, round_trip_ms: u64) -> bool {
        round_trip_ms > self.quorum_round_trip_ms + self.quorum_round_trip_ms / 4
    }
}

/// What a leader view is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ViewPhase {
    Proposal,
    Batches,
    PrepareCertificate,
    CommitCertificate,
}

/// The inputs of one leader view's deadline.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LeaderView {
    pub view: View,
    pub phase: ViewPhase,
    pub leader_round_trip_ms: u64,
    /// How long recent views took until their proposal, and until their commit certificate.
    pub recent_proposal_ms: u64,
    pub recent_commit_ms: u64,
}

/// The inputs of one request's retry delay.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FetchAttempt {
    /// The number of earlier requests for the item.
    pub attempt: u32,
    /// The round trip to the farthest peer that is asked.
    pub round_trip_ms: u64,
    /// The number of outstanding fetches.
    pub fetch_count: usize,
}

/// The inputs of a sync request's timeout.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SyncAttempt {
    /// The number of earlier requests for the same slots.
    pub attempt: u32,
    pub round_trip_ms: u64,
    /// The median of the download's recent replies, which rises when the own link is the limit.
    pub median_latency_ms: u64,
}

/// The measurements that all adaptive waits depend on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub delays: Delays,
    /// How many more unfinalized slots have started than in a healthy network.
    pub overdue_slot_count: u64,
    /// A quorum was unreachable after the oldest of them started. `f` validators can make slots
    /// overdue, but cannot cause this.
    pub is_after_halt: bool,
    /// How long this validator's own verification jobs take. Quotas (D4) keep peers from raising it.
    pub verification_ms: u64,
}

impl Timing {
    /// Returns whether this machine, or most others, cannot keep up. Late views and small blocks
    /// are then no fault of their leaders.
    pub fn is_saturated(self) -> bool {
        self.verification_ms > MAX_UNSATURATED_VERIFICATION_MS
            || self.delays.queueing_delay_ms > MAX_UNSATURATED_QUEUEING_MS
    }

    /// Returns extra time for a vote, whose block can wait for several verification jobs.
    fn get_verification_allowance_ms(self) -> u64 {
        4 * self
            .verification_ms
            .saturating_sub(MAX_UNSATURATED_VERIFICATION_MS)
    }

    /// Returns extra time for waits while many overdue slots compete for the same machines.
    fn get_backlog_allowance_ms(self) -> u64 {
        self.overdue_slot_count * BACKLOG_ALLOWANCE_MS_PER_SLOT
    }

    /// Returns extra time for a wait that ends in repeating another validator's work.
    fn get_load_allowance_ms(self) -> u64 {
        self.delays.get_processing_allowance_ms() + self.get_backlog_allowance_ms()
    }

    /// Returns extra time for a view while validators fetch and verify the backlog of a halt or of
    /// saturation.
    /// A leader that is down does not get it, because L4 times it out.
    pub fn get_halt_allowance_ms(self) -> u64 {
        if !self.is_after_halt && !self.is_saturated() {
            return 0;
        }
        self.overdue_slot_count.saturating_sub(MAX_STALLED_SLOTS) * HALT_ALLOWANCE_MS_PER_SLOT
    }

    /// L3: returns how long after its beginning a leader view times out.
    pub fn get_view_timeout_ms(self, view: LeaderView) -> u64 {
        let hop_ms = view.leader_round_trip_ms / 2;
        let network_ms = hop_ms + PROPOSAL_SLACK_MS + self.delays.get_processing_allowance_ms();
        let entry_ms = if view.view > View(0) {
            BACKUP_VIEW_SLACK_MS
        } else {
            0
        };
        let proposal_ms =
            network_ms.max(2 * view.recent_proposal_ms) + entry_ms + self.get_halt_allowance_ms();
        // Without `f` voters, the farthest one is needed, and may have to request a batch from the
        // leader. Its four hops take up to three quorum round trips.
        let round_trip_ms = self.delays.quorum_round_trip_ms;
        let hops_ms = (3 * round_trip_ms).max(2 * hop_ms + round_trip_ms);
        let batches_ms = (proposal_ms - hop_ms
            + hops_ms
            + ROUND_SLACK_MS
            + self.get_verification_allowance_ms())
        .max(view.recent_commit_ms * 3 / 2);
        match view.phase {
            ViewPhase::Proposal => proposal_ms,
            ViewPhase::Batches => batches_ms,
            ViewPhase::PrepareCertificate => batches_ms + ROUND_SLACK_MS,
            ViewPhase::CommitCertificate => {
                (batches_ms + round_trip_ms + 2 * ROUND_SLACK_MS).max(2 * view.recent_commit_ms)
            }
        }
    }

    /// D5: returns how long collectors may take before a message is sent to all.
    pub fn get_escalation_delay_ms(self) -> u64 {
        2 * self.delays.quorum_round_trip_ms
            + ESCALATION_SLACK_MS
            + self.get_load_allowance_ms()
            + self.get_verification_allowance_ms()
    }

    /// D5: returns whether a slot that is certified at `age_ms` can have waited for an escalation,
    /// and not for the end of a halt.
    pub fn is_slot_late(self, age_ms: u64) -> bool {
        age_ms > self.get_escalation_delay_ms() && !self.is_after_halt
    }

    /// D2: returns how long a relay gathers offers.
    pub fn get_linger_ms(self) -> u64 {
        LINGER_MS + self.delays.queueing_delay_ms / 4
    }

    /// D2: returns how long a standby waits for the relay's copy.
    pub fn get_standby_wait_ms(self) -> u64 {
        STANDBY_WAIT_MS + self.get_load_allowance_ms()
    }

    /// Returns how long a block's missing batch may still come from a relay. After a halt, relays
    /// need time to deliver what they queued.
    pub fn get_relay_wait_ms(self) -> u64 {
        (self.get_backlog_allowance_ms() + self.get_halt_allowance_ms()) / 2
            + self.delays.get_message_allowance_ms()
    }

    /// Returns how long a certificate that a status claims may still come from a collector.
    pub fn get_certificate_wait_ms(self) -> u64 {
        self.delays.get_message_allowance_ms()
    }

    /// R10: returns how long after a sync request another peer is asked. It doubles with every
    /// second attempt, up to eight times.
    pub fn get_sync_timeout_ms(self, request: SyncAttempt) -> u64 {
        let timeout_ms = SYNC_SLACK_MS
            + self.delays.get_processing_allowance_ms()
            + (SLOW_START_ROUND_TRIPS * request.round_trip_ms).max(3 * request.median_latency_ms);
        timeout_ms << (request.attempt / 2).min(3)
    }

    /// R4: returns how long after a request it is repeated. A large backlog takes longer to arrive,
    /// and asking again would only add to it.
    pub fn get_retry_delay_ms(self, fetch: FetchAttempt) -> u64 {
        fetch.round_trip_ms
            + fetch.fetch_count as u64 / REPLIES_PER_MS
            + self.get_halt_allowance_ms()
            + self.delays.get_message_allowance_ms()
            + (ITEM_BACKOFF_MS << fetch.attempt.min(8)).min(MAX_BACKOFF_MS)
    }
}
