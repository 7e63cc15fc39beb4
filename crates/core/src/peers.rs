//! What statuses and the failure detector reveal: peers' progress, liveness and round trips (L7, L8, D6).
//! Only the finalized slot of `f + 1` peers affects more than timing and routing (S4, R11).

mod availability;

use std::cmp::Reverse;
use std::sync::Arc;

use delmora_types::{Slot, ValidatorIndex};

use crate::clock::ClusterClock;
use crate::message::{Echo, Health, Status};
use crate::order_statistics::select_nth_highest;
use crate::pipeline::MAX_ACTIVE_SLOTS;
use crate::timing::{self, Timing};
use crate::validator_table::ValidatorTable;
use crate::{Committee, Membership, Mutation, Now, PeerReport, Setup};

/// A peer whose status is further behind has a queue that would delay the batches that it relays.
const MAX_RELAY_LAG_SLOTS: u64 = 2;
const MAX_LEADER_LAG_SLOTS: u64 = 2 * MAX_ACTIVE_SLOTS;
/// The highest protocol version of release 0.4.0.
const LAST_LEGACY_VERSION: u32 = 3;

#[derive(Clone, Default)]
struct Peer {
    /// `None` while the link is closed.
    last_message_ms: Option<u64>,
    /// It has sent nothing since a probe that is overdue (L7).
    is_silent: bool,
    /// When it last became silent, isolated or disconnected.
    failed_ms: Option<u64>,
    /// It may be catching up until this time, having become responsive again.
    recovering_until_ms: u64,
    /// When its latest status arrived, it was too far behind for the live slots to be active (D1).
    is_lagging: bool,
    /// See [`Peers::is_slow_relay`].
    is_slow_relay: bool,
    /// Its latest report (L8), and when that expires.
    health: (Health, u64),
    /// See [`crate::Report::supported_versions`].
    supported_version: Option<u32>,
    /// The latest status and its arrival time.
    status: Option<(Status, u64)>,
    /// The latest round trip samples, newest first. The estimate is their minimum.
    samples_ms: [Option<u64>; 3],
    /// Echoes of statuses sent before this time waited in a queue and are ignored.
    probed_ms: u64,
    /// The round trip without queueing: the lowest sample, which rises by 1 ms with each sample to follow a longer route.
    base_round_trip_ms: Option<u64>,
    /// The latest sample's excess over that.
    queueing_delay_ms: u64,
    /// As of the last [`Peers::refresh_aggregates`].
    was_responsive: bool,
    was_slow_leader: bool,
}

impl Peer {
    fn get_round_trip_ms(&self) -> Option<u64> {
        self.samples_ms.iter().flatten().copied().min()
    }
}

pub(crate) struct Peers {
    committee: Arc<Committee>,
    own_index: ValidatorIndex,
    membership: Membership,
    counts_retired: bool,
    peers: ValidatorTable<Peer>,
    now_ms: u64,
    /// The time of the last [`Peers::refresh_aggregates`] that recomputed the fields below.
    refreshed_ms: u64,
    is_stale: bool,
    timing: Timing,
    /// When any link last connected or overflowed.
    pub last_reset_ms: u64,
    quorum_reachable_since_ms: Option<u64>,
    /// When this process first heard a quorum.
    pub first_quorum_ms: Option<u64>,
    /// When this process last resumed after a pause.
    resumed_ms: u64,
    /// The validators that report a slow disk.
    slow_disk_count: usize,
    /// The validators that report an overload.
    overloaded_count: usize,
    /// See [`Peers::is_overloaded_relay`].
    common_overload_until_ms: u64,
    /// See [`Peers::is_lag_common`].
    common_lag_until_ms: u64,
    /// Increases with each recomputation.
    pub revision: u64,
    honest_finalized: Slot,
    /// The highest slot that a quorum without this validator reports as finalized.
    pub quorum_finalized: Slot,
}

impl Peers {
    pub fn new(membership: &Membership, setup: &Setup, now: Now) -> Self {
        Self {
            peers: ValidatorTable::default(),
            committee: membership.get_current().clone(),
            membership: membership.clone(),
            counts_retired: setup.config.is_mutated(Mutation::CountRetiredStatuses),
            own_index: setup.index,
            now_ms: now.monotonic_ms,
            refreshed_ms: now.monotonic_ms,
            is_stale: false,
            timing: Timing::default(),
            last_reset_ms: 0,
            quorum_reachable_since_ms: None,
            first_quorum_ms: None,
            resumed_ms: 0,
            slow_disk_count: 0,
            overloaded_count: 0,
            common_overload_until_ms: 0,
            common_lag_until_ms: 0,
            quorum_finalized: Slot(0),
            revision: 0,
            honest_finalized: Slot(0),
        }
    }

    pub fn set_membership(&mut self, membership: &Membership) {
        let current = membership.get_current();
        if current.get_coin_public_key() != self.committee.get_coin_public_key() {
            // The earlier set may have retired long ago, and then its claims beyond its own slots are void.
            self.honest_finalized = self
                .honest_finalized
                .min(current.get_first_slot().saturating_sub(1));
        }
        (self.committee, self.membership, self.is_stale) =
            (current.clone(), membership.clone(), true);
    }

    /// Iterates over the connected peers of any role.
    pub fn iter_statuses(&self) -> impl Iterator<Item = (ValidatorIndex, &Status)> {
        self.membership
            .iter_peers()
            .filter_map(|(peer, _)| Some((peer.index, self.get_status(peer.index)?)))
    }

    /// Returns the highest slot that `f + 1` validators of `committee` report as finalized.
    fn select_finalized(&self, committee: &Committee) -> Slot {
        let statuses = self
            .iter_statuses()
            .filter(|(peer, _)| committee.has_validator(*peer) || self.counts_retired);
        select_nth_highest(
            statuses.map(|(_, status)| status.finalized),
            committee.get_max_faults(),
        )
    }

    /// Returns the lowest slot that a quorum reports not to have passed. If `f + 1` reported more
    /// before, they may have lost those slots, and waiting for them would halt the chain (R6.4).
    fn select_finalized_bound(&self, own_finalized: Slot) -> Option<Slot> {
        let get_finalized = |peer| match peer == self.own_index {
            true => Some(own_finalized),
            false => Some(self.get_status(peer)?.finalized),
        };
        let mut slots: Vec<_> = (self.committee.iter_validators())
            .filter_map(get_finalized)
            .collect();
        let index = self.committee.get_quorum() - 1;
        (index < slots.len()).then(|| *slots.select_nth_unstable(index).1)
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    /// R4: it is at least the quorum's round trip, so that statuses do not pile up in narrow links.
    pub fn get_status_period_ms(&self) -> u64 {
        timing::get_status_period_ms(self.committee.get_validator_count())
            .max(self.timing.quorum_round_trip_ms)
    }

    pub fn record_link_reset(&mut self) {
        self.last_reset_ms = self.now_ms;
    }

    /// `version` is `None` when the peer may have become another process.
    pub fn set_supported_version(&mut self, peer: ValidatorIndex, version: Option<u32>) {
        self.peers[peer].supported_version = version;
    }

    pub fn get_supported_version(&self, peer: ValidatorIndex) -> Option<u32> {
        self.peers[peer].supported_version
    }

    pub fn iter_supported_versions(&self) -> impl Iterator<Item = (ValidatorIndex, u32)> {
        (self.membership.iter_peers())
            .filter_map(|(peer, _)| Some((peer.index, self.peers[peer.index].supported_version?)))
    }

    /// Returns whether release 0.4.0 implements the protocol version in force.
    pub fn may_have_legacy_peers(&self) -> bool {
        self.committee.get_protocol_version() <= LAST_LEGACY_VERSION
    }

    /// Returns whether `peer` may run release 0.4.0, which has no failure detector and expects beacons.
    pub fn is_legacy(&self, peer: ValidatorIndex) -> bool {
        self.may_have_legacy_peers()
            && peer != self.own_index
            && self.peers[peer].supported_version <= Some(LAST_LEGACY_VERSION)
    }

    /// Returns whether to probe `sender`, because its round trip is unknown or seems to have grown.
    pub fn record_status(
        &mut self,
        clock: &mut ClusterClock,
        sender: ValidatorIndex,
        status: Status,
        own_finalized: Slot,
    ) -> bool {
        let now_ms = self.now_ms;
        let is_regional = self.is_regional(sender);
        let peer = &mut self.peers[sender];
        peer.status = Some((status, now_ms));
        peer.is_lagging = status.finalized + MAX_LEADER_LAG_SLOTS < self.honest_finalized;
        peer.is_slow_relay = status.finalized + MAX_RELAY_LAG_SLOTS < own_finalized;
        self.is_stale = true;
        let Some(echo) = status.echo else {
            return status.is_probe;
        };
        let elapsed_ms = now_ms.checked_sub(echo.monotonic_ms.saturating_add(echo.held_ms));
        let Some(sample_ms) = elapsed_ms.filter(|_| echo.monotonic_ms >= peer.probed_ms) else {
            return false;
        };
        let base_ms =
            (peer.base_round_trip_ms).map_or(sample_ms, |base_ms| sample_ms.min(base_ms + 1));
        peer.base_round_trip_ms = Some(base_ms);
        peer.queueing_delay_ms = sample_ms - if is_regional { 0 } else { base_ms };
        peer.samples_ms.rotate_right(1);
        peer.samples_ms[0] = Some(sample_ms.min(timing::MAX_ROUND_TRIP_MS));
        let estimate_ms = peer.get_round_trip_ms().unwrap_or(sample_ms);
        let is_outlier = self.timing.is_round_trip_outlier(sample_ms, estimate_ms);
        if is_outlier {
            peer.probed_ms = now_ms;
        } else {
            let wall_ms = status.wall_ms.saturating_add(sample_ms / 2);
            clock.record_sample(sender, wall_ms, status.signs_above.is_some());
        }
        is_outlier || peer.samples_ms[2].is_none()
    }

    /// Recomputes the aggregates, and returns whether open slots must check their rules again.
    pub fn refresh_aggregates(&mut self, clock: &mut ClusterClock, own_finalized: Slot) -> bool {
        let idle_ms = self.now_ms - self.refreshed_ms;
        if !self.is_stale && idle_ms < timing::SILENCE_SLACK_MS {
            return false;
        }
        (self.is_stale, self.refreshed_ms) = (false, self.now_ms);
        self.revision += 1;
        let was_paused = idle_ms > self.get_status_period_ms() + timing::SILENCE_SLACK_MS;
        let has_availability_changed = self.refresh_availability(was_paused);
        self.refresh_round_trips();

        let finalized = self.select_finalized(&self.committee);
        let reports = (self.committee.iter_validators()).filter_map(|peer| self.get_status(peer));
        self.quorum_finalized = select_nth_highest(
            reports.map(|status| status.finalized),
            self.committee.get_quorum() - 1,
        );
        let previous_finalized = self.honest_finalized;
        self.honest_finalized = (self.select_finalized_bound(own_finalized))
            .filter(|_| !self.counts_retired)
            .map_or(previous_finalized, |bound| bound.min(previous_finalized))
            .max(finalized);
        let delays_ms = self
            .committee
            .iter_validators()
            .map(|peer| self.peers[peer].queueing_delay_ms);
        let median_ms = select_nth_highest(delays_ms, self.committee.get_validator_count() / 2);
        self.timing.allowance_ms = median_ms.saturating_mul(4).min(timing::MAX_ALLOWANCE_MS);

        let is_corrected = clock.calibrate_offset(&self.committee, self.own_index);
        is_corrected || has_availability_changed || self.honest_finalized < previous_finalized
    }

    fn refresh_round_trips(&mut self) {
        let mut round_trips_ms: Vec<_> = (self.committee.iter_validators())
            .filter(|peer| self.peers[*peer].was_responsive)
            .map(|peer| self.get_round_trip_ms(peer))
            .collect();
        let quorum = self.committee.get_quorum();
        if round_trips_ms.len() >= quorum && self.is_quorum_reachable() {
            self.timing.quorum_round_trip_ms = *round_trips_ms.select_nth_unstable(quorum - 1).1;
            let far_ms = round_trips_ms.into_iter().max().unwrap_or(0);
            self.timing.far_round_trip_ms = far_ms.min(2 * self.timing.quorum_round_trip_ms);
        }
    }

    /// S3: returns the latest time that `2f` peers have reported.
    pub fn get_max_timestamp_ms(&self) -> u64 {
        let statuses = self
            .committee
            .iter_validators()
            .filter_map(|peer| self.peers[peer].status);
        let mut times_ms: Vec<_> = statuses.map(|(status, _)| status.wall_ms).collect();
        times_ms.sort_unstable();
        times_ms.push(u64::MAX);
        let max_faults = self.committee.get_max_faults();
        times_ms.into_iter().nth_back(2 * max_faults).unwrap_or(0)
    }

    pub fn get_echo(&self, peer: ValidatorIndex) -> Option<Echo> {
        let (status, arrived_ms) = self.peers[peer].status?;
        Some(Echo {
            monotonic_ms: status.monotonic_ms,
            held_ms: self.now_ms - arrived_ms,
        })
    }

    pub fn get_status(&self, peer: ValidatorIndex) -> Option<&Status> {
        self.peers[peer].status.as_ref().map(|(status, _)| status)
    }

    /// Returns the highest slot that `f + 1` peers, and so an honest one, reported as finalized, unless a quorum has since reported less.
    pub fn get_honest_finalized(&self) -> Slot {
        self.honest_finalized
    }

    pub fn get_round_trip_ms(&self, peer: ValidatorIndex) -> u64 {
        if peer == self.own_index {
            return 0;
        }
        self.peers[peer]
            .get_round_trip_ms()
            .unwrap_or(timing::DEFAULT_ROUND_TRIP_MS)
    }

    /// Returns the round trip to `peer` without queueing.
    pub fn get_base_round_trip_ms(&self, peer: ValidatorIndex) -> u64 {
        (self.get_round_trip_ms(peer)).min(self.peers[peer].base_round_trip_ms.unwrap_or(u64::MAX))
    }

    /// Lists the round trips without queueing to all validators that were ever measured, in ascending order.
    pub fn list_base_round_trips_ms(&self) -> Vec<u64> {
        let measured = (self.committee.iter_validators())
            .filter(|peer| *peer == self.own_index || self.peers[*peer].samples_ms[0].is_some());
        let mut round_trips_ms =
            Vec::from_iter(measured.map(|peer| self.get_base_round_trip_ms(peer)));
        round_trips_ms.sort_unstable();
        round_trips_ms
    }

    /// Returns the round trip to `peer`, which the peer can inflate, up to that of the farthest
    /// validator, or in the own region up to that of the quorum.
    pub fn get_plausible_round_trip_ms(&self, peer: ValidatorIndex) -> u64 {
        self.get_round_trip_ms(peer)
            .min(match self.is_regional(peer) {
                true => self.timing.quorum_round_trip_ms,
                false => self.timing.far_round_trip_ms,
            })
    }

    fn is_regional(&self, peer: ValidatorIndex) -> bool {
        self.membership.get_location(peer).0 == self.membership.get_location(self.own_index).0
    }

    pub fn get_timing(&self) -> Timing {
        self.timing
    }

    /// Returns two usable validators of `members`, if there are that many: the first from index
    /// `offset` on and the first from half a cycle later, since neighbours often fail together.
    pub fn select_usable_pair(
        &self,
        members: &[ValidatorIndex],
        offset: u64,
    ) -> [Option<ValidatorIndex>; 2] {
        let find_from = |offset: u64, excluded| {
            let (head, tail) = members.split_at(offset as usize % members.len().max(1));
            let mut candidates = tail.iter().chain(head).copied();
            candidates.find(|peer| Some(*peer) != excluded && self.can_forward(*peer))
        };
        let first = find_from(offset, None);
        [first, find_from(offset + members.len() as u64 / 2, first)]
    }

    /// Returns whether `peer` can be a collector or a relay.
    pub fn can_forward(&self, peer: ValidatorIndex) -> bool {
        !self.is_unreachable(peer) && !self.is_far_behind(peer)
    }

    /// D2: returns whether `peer` finalizes so late that it is probably short of CPU time.
    pub fn is_slow_relay(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer].is_slow_relay || self.get_health(peer).is_lagging
    }

    /// Returns whether live slots are above the window of `peer`, so that it drops their votes and
    /// batches. The margin allows for the age of its status.
    fn is_far_behind(&self, peer: ValidatorIndex) -> bool {
        let parameters = self.committee.get_parameters();
        let margin_slots = self
            .get_status_period_ms()
            .div_ceil(parameters.slot_interval_ms);
        self.get_status(peer).is_some_and(|status| {
            status.finalized + parameters.window + margin_slots < self.honest_finalized
        })
    }

    /// Orders recipients farthest first. Writes are serial, so this hides their cost in the shorter
    /// paths. With `is_for_quorum`, the peers that a quorum does not need go after the others.
    pub fn sort_by_urgency(&self, recipients: &mut [ValidatorIndex], is_for_quorum: bool) {
        recipients.sort_by_cached_key(|peer| {
            let round_trip_ms = self.get_round_trip_ms(*peer);
            (
                is_for_quorum && self.timing.is_beyond_quorum(round_trip_ms),
                Reverse(round_trip_ms),
            )
        });
    }

    pub fn get_report(&self, index: ValidatorIndex) -> PeerReport {
        let peer = &self.peers[index];
        PeerReport {
            validator: index,
            finalized: peer.status.map_or(Slot(0), |(status, _)| status.finalized),
            status_age_ms: peer.status.map(|(_, arrived_ms)| self.now_ms - arrived_ms),
            is_responsive: self.is_heard(index),
            cannot_sign: peer.status.is_some_and(|(status, _)| !status.is_active()),
            has_all_history: peer.status.is_some_and(|(status, _)| {
                status.has_all_history && status.proof_count >= self.committee.get_number()
            }),
            round_trip_ms: peer.get_round_trip_ms(),
        }
    }
}
