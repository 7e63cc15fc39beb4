//! The unresolved transfers: their order, and the requests that hold them.

mod referrals;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use delmora_types::Slot;

use super::backoff::Backoff;
use super::message::{AbandonReason, Action, EndpointIndex, Request, RequestId, Time, TransferId};
use super::outbox::Outbox;
use super::ranking::EndpointSet;
use super::referral::Referral;
use super::send_queue::{Lane, QueuedTransfer, SendQueue};
use super::timing::{
    DRAIN_TIMEOUT_COUNT, MAX_STALL_TIMEOUT, MERGE_AGE, POLL_TIMEOUT, REPOLL_DELAY, REQUEST_TIMEOUT,
    Timing,
};
use super::transfer_map::TransferMap;
use super::window::Window;

const MAX_REQUEST_TRANSFER_COUNT: usize = 1000;

/// The limit on copies, and on resends in a late chain. A late response looks like a skipped request, and
/// one copy that succeeds moves all others anyway.
const MAX_COPIED_BYTES_PER_SLOT: f64 = 256_000.0;

/// The search for the newest unsent transfer passes at most this many, which earlier canaries took.
const MAX_SKIPPED_COUNT: usize = 256;

struct Entry {
    byte_size: usize,
    submitted_at: Time,
    deadline: Time,
    /// Since when it waits for its current validator; `None` until it is first sent.
    waiting_since: Option<Time>,
    /// Whether it was the last of a request that is being resubmitted. A response waits for its
    /// slowest transfer, so those that are already finalized must not share one with newer ones.
    ends_request: bool,
    /// How often it was sent to a further validator.
    resubmission_count: u32,
    was_overloaded: bool,
    /// The endpoints that it was sent to.
    holders: EndpointSet,
}

/// What becomes of the transfers that a request does not resolve.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Role {
    /// They are retried at the active validator, which has this request.
    Active { is_copied: bool },
    /// They go to the active validator, because this request is on an earlier route: from `resend_at`
    /// on, unless its validator shows progress.
    Draining { resend_at: Time },
    /// Like `Draining`, for one new transfer that measures the latency of another validator.
    Canary { resend_at: Time, queued_at: Time },
    /// Nothing: the active validator, which was the first to get them, still holds them.
    Copy,
    /// Like `Copy`, for the newest transfer, which replaces a canary once the bank has no new one.
    LateCanary,
    /// They go to the next validator of the referral.
    Referred(Referral),
    /// Nothing: another request, or the queue, holds them too.
    Redundant,
}

/// An open submit request.
pub(super) struct Submission {
    pub endpoint: EndpointIndex,
    pub transfers: Vec<TransferId>,
    pub role: Role,
    /// When the request should have been sent, which precedes the sending if the poll was late.
    pub due_at: Time,
    /// The earliest of its transfers.
    pub waiting_since: Time,
    /// The highest proved slot when it was sent. A receipt up to that is of a repeat.
    pub known_slot: Slot,
    /// The highest slot that the active validator had claimed then. It affects only the order of the queue.
    pub claimed_slot: Slot,
    /// When its validator last finalized an earlier request.
    progress_at: Time,
    pub byte_count: usize,
    /// Whether all of its transfers have expired.
    is_expired: bool,
    /// The latest deadline of its transfers.
    pub deadline: Time,
}

pub(super) struct Backlog {
    timing: Timing,
    /// The highest proved slot.
    pub proved_slot: Slot,
    /// The finalized slot that the active validator claims.
    pub claimed_slot: Slot,
    /// The latest `waiting_since` of a request that the active validator has finalized.
    pub finalized_since: Time,
    /// Every unresolved transfer, except those of referred requests.
    entries: TransferMap<Entry>,
    transfer_count: u64,
    pub queue: SendQueue,
    /// Transfers that return to the queue at a time. The times ascend.
    retries: VecDeque<(Time, Vec<TransferId>)>,
    submissions: BTreeMap<RequestId, Submission>,
    /// The referrals that are repeated from a time on. The times ascend.
    waiting_referrals: VecDeque<(Time, Vec<TransferId>, Referral)>,
    /// It counts the submissions whose role is `Active`.
    pub window: Window,
    /// No skipped request is copied before this time.
    next_copy_at: Time,
    /// Whether the caller has ended a transfer since the last poll.
    pub has_proved_expiries: bool,
}

impl Backlog {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            proved_slot: Slot(0),
            claimed_slot: Slot(0),
            finalized_since: Time::ZERO,
            entries: TransferMap::default(),
            transfer_count: 0,
            queue: SendQueue::default(),
            retries: VecDeque::new(),
            submissions: BTreeMap::new(),
            waiting_referrals: VecDeque::new(),
            window: Window::default(),
            next_copy_at: Time::ZERO,
            has_proved_expiries: false,
        }
    }

    pub fn add_transfer(
        &mut self,
        submitted_at: Time,
        deadline: Time,
        byte_size: usize,
    ) -> TransferId {
        let id = TransferId(self.transfer_count);
        self.transfer_count += 1;
        self.entries.push_value(
            id,
            Entry {
                byte_size,
                submitted_at,
                // Transfers that expire in the same second share their requests.
                deadline: Time::from_secs(deadline.as_secs().saturating_add(1)),
                waiting_since: None,
                ends_request: false,
                resubmission_count: 0,
                was_overloaded: false,
                holders: EndpointSet::default(),
            },
        );
        self.queue_transfers(&[id]);
        id
    }

    /// Removes a transfer that has ended, and returns its size if it was still unresolved.
    pub fn remove_transfer(&mut self, id: TransferId) -> Option<usize> {
        let entry = self.entries.remove_value(id)?;
        self.queue.remove_transfer(id, entry.deadline);
        Some(entry.byte_size)
    }

    /// `latency` is that of the request.
    pub fn resolve_transfer(&mut self, id: TransferId, latency: Duration) {
        let byte_size = self.remove_transfer(id).unwrap_or(0);
        self.window.uplink.record_resolution(byte_size, latency);
        if self.entries.is_empty() {
            self.window.uplink.remove_limit();
        }
    }

    /// Records that `endpoint` has finalized request `id`, so that its later requests are next.
    pub fn record_progress(&mut self, now: Time, endpoint: EndpointIndex, id: RequestId) {
        for (_, submission) in self.submissions.range_mut(id..) {
            if submission.endpoint == endpoint {
                submission.progress_at = now;
            }
        }
    }

    /// Forgets the progress of `endpoint`, which has failed since.
    pub fn clear_progress(&mut self, endpoint: EndpointIndex) {
        for submission in self.submissions.values_mut() {
            if submission.endpoint == endpoint {
                submission.progress_at = Time::ZERO;
            }
        }
    }

    /// Restarts the wait of a transfer at its first `overloaded` answer, since newer ones may
    /// have passed it. Further answers do not, so that they cannot hold it for ever.
    pub fn record_overload(&mut self, now: Time, id: TransferId) {
        if let Some(entry) = self.entries.get_mut(id)
            && !std::mem::replace(&mut entry.was_overloaded, true)
        {
            entry.waiting_since = Some(now);
        }
    }

    /// Abandons the transfers that were submitted `timeout` ago.
    pub fn abandon_transfers(
        &mut self,
        timeout: Duration,
        reason: AbandonReason,
        outbox: &mut Outbox,
    ) {
        while let Some((id, entry)) = self.entries.get_first()
            && outbox.poll_timer(entry.submitted_at.saturating_add(timeout))
        {
            self.remove_transfer(id);
            outbox.actions.push(Action::Abandon(id, reason));
        }
    }

    pub fn iter_expiring(
        &self,
        submitted_by: Time,
        deadline: Time,
    ) -> impl Iterator<Item = (TransferId, Time)> {
        (self.entries.iter())
            .filter(move |(_, entry)| {
                entry.submitted_at <= submitted_by && entry.deadline <= deadline
            })
            .map(|(id, entry)| (id, entry.submitted_at))
    }

    pub fn find_min_deadline(&self) -> Time {
        (self.entries.iter().map(|(_, entry)| entry.deadline).min()).unwrap_or(Time::MAX)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns since when the active validator's oldest transfer waits.
    pub fn get_waiting_since(&self) -> Option<Time> {
        let open = (self.submissions.values())
            .filter(|submission| matches!(submission.role, Role::Active { .. }))
            .map(|submission| submission.waiting_since);
        let retried = self.retries.iter().filter_map(|(_, ids)| ids.first());
        let unsent = retried
            .copied()
            .chain(self.queue.iter_heads().map(|(_, id)| id));
        open.chain(unsent.filter_map(|id| self.get_transfer_waiting_since(id)))
            .min()
    }

    /// Returns since when the active validator's oldest request waits whose transfers can still take effect.
    pub fn find_open_since(&self) -> Option<Time> {
        let is_open = |submission: &&Submission| {
            matches!(submission.role, Role::Active { .. }) && !submission.is_expired
        };
        Some(self.submissions.values().find(is_open)?.waiting_since)
    }

    /// Returns the endpoints that the oldest transfer was sent to.
    pub fn get_oldest_holders(&self) -> EndpointSet {
        (self.entries.get_first()).map_or_else(EndpointSet::default, |(_, entry)| entry.holders)
    }

    /// Returns the first transfer of the next request, if flow control permits one.
    fn find_sendable(&self) -> Option<(Lane, TransferId)> {
        let is_open = |(lane, _): &(Lane, _)| self.window.get_request_bytes(*lane) > 0;
        self.queue.iter_heads().find(is_open)
    }

    /// Returns whether a transfer that has not expired waits for the window, or for the end of a pause.
    pub fn is_blocked(&self, is_paused: bool) -> bool {
        self.queue.iter_heads().any(|(lane, _)| {
            lane != Lane::Expired && (is_paused || self.window.get_request_bytes(lane) == 0)
        })
    }

    /// Returns when that transfer was submitted.
    pub fn find_sendable_time(&self) -> Option<Time> {
        self.find_sendable()
            .map(|(_, id)| self.entries[id].submitted_at)
    }

    /// Returns that transfer if it is timely and was never sent.
    pub fn find_next_new_transfer(&self) -> Option<TransferId> {
        let (lane, id) = self.find_sendable()?;
        (lane == Lane::Timely && self.entries[id].waiting_since.is_none()).then_some(id)
    }

    /// Returns when the first transfer of the bypassed lane was submitted.
    pub fn find_bypassed_time(&self) -> Option<Time> {
        let mut heads = self.queue.iter_heads();
        let (_, id) = heads.find(|(lane, _)| *lane == Lane::Bypassed)?;
        Some(self.entries[id].submitted_at)
    }

    /// Returns the newest transfer that is timely and was never sent. Refused transfers can precede it for ever.
    pub fn find_newest_transfer(&self) -> Option<TransferId> {
        let mut ids = ((0..self.transfer_count).rev().map(TransferId)).take(MAX_SKIPPED_COUNT);
        ids.find(|id| self.queue.is_timely(*id) && self.entries[*id].waiting_since.is_none())
    }

    /// Returns the newest transfer if it was sent, has waited since `max_waiting_since`, and is not the only one.
    pub fn find_late_canary(&self, max_waiting_since: Time) -> Option<TransferId> {
        let (id, entry) = self.entries.find_last()?;
        (entry.waiting_since? <= max_waiting_since && self.has_earlier_transfer(id)).then_some(id)
    }

    pub fn has_earlier_transfer(&self, id: TransferId) -> bool {
        (self.entries.get_first()).is_some_and(|(first, _)| first < id)
    }

    /// Sends the queued transfer `id` to `endpoint` alone. The active validator is not responsible for it before `timeout` has passed.
    pub fn send_canary(
        &mut self,
        endpoint: EndpointIndex,
        id: TransferId,
        timeout: Duration,
        outbox: &mut Outbox,
    ) {
        let entry = (self.entries.get_mut(id)).expect("queued transfers are unresolved");
        let min_queued_at = outbox.now.saturating_sub(self.timing.slot_interval);
        let queued_at = entry.submitted_at.max(min_queued_at);
        let resend_at = queued_at + timeout;
        entry.waiting_since = Some(resend_at);
        self.queue.remove_transfer(id, entry.deadline);
        self.queue.set_time(outbox.now);
        let role = Role::Canary {
            resend_at,
            queued_at,
        };
        self.send_submission(endpoint, vec![id], role, outbox.now, outbox);
        outbox.poll_timer(resend_at);
    }

    /// Queues those of `transfers` that are unresolved.
    fn queue_transfers(&mut self, transfers: &[TransferId]) {
        for id in transfers {
            if let Some(entry) = self.entries.get(*id) {
                let transfer =
                    QueuedTransfer::new(entry.submitted_at, entry.deadline, entry.byte_size);
                self.queue.insert_transfer(*id, transfer);
            }
        }
    }

    /// Queues `transfers` after a delay that no other transfer shares.
    pub fn schedule_retry(&mut self, now: Time, transfers: Vec<TransferId>) {
        if !transfers.is_empty() {
            self.retries.push_back((now + REPOLL_DELAY, transfers));
        }
    }

    /// Keeps later transfers out of the next request with `transfers`, unless those have reached `MERGE_AGE`.
    pub fn mark_request_end(&mut self, now: Time, transfers: &[TransferId]) {
        for id in transfers {
            if let Some(entry) = self.entries.get_mut(*id) {
                entry.ends_request =
                    Some(id) == transfers.last() && now < entry.submitted_at + MERGE_AGE;
            }
        }
    }

    /// Restarts the wait of `transfers` at a further validator.
    fn record_resubmission(&mut self, transfers: &[TransferId], outbox: &mut Outbox) {
        self.mark_request_end(outbox.now, transfers);
        for id in transfers {
            if let Some(entry) = self.entries.get_mut(*id) {
                entry.waiting_since = Some(outbox.now);
                entry.resubmission_count += 1;
                outbox.counters.resubmitted_transfer_count += 1;
            }
        }
    }

    /// Queues `transfers` for another validator or connection than the one that had them.
    pub fn resubmit_transfers(&mut self, transfers: &[TransferId], outbox: &mut Outbox) {
        self.record_resubmission(transfers, outbox);
        self.queue_transfers(transfers);
    }

    /// Removes the transfers of one request from the queue. Those that are sent for the first time
    /// wait since their submission, but not since before `min_waiting_since`.
    pub fn take_queued(&mut self, min_waiting_since: Time) -> Vec<TransferId> {
        let (lane, _) = self
            .find_sendable()
            .expect("flow control permits a request");
        let max_bytes = self.window.get_request_bytes(lane);
        self.queue.record_request(lane);
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        while transfers.len() < MAX_REQUEST_TRANSFER_COUNT
            && byte_count < max_bytes
            && let Some(id) = self.queue.pop_transfer(lane)
        {
            let entry = self
                .entries
                .get_mut(id)
                .expect("queued transfers are unresolved");
            entry
                .waiting_since
                .get_or_insert(entry.submitted_at.max(min_waiting_since));
            byte_count += entry.byte_size;
            transfers.push(id);
            if std::mem::take(&mut entry.ends_request) {
                break;
            }
        }
        transfers
    }

    /// Returns since when transfer `id` waits, unless it was resubmitted. An origin defers what another
    /// has sealed, and either may finalize it, so only this wait measures a validator.
    pub fn get_first_attempt_time(&self, id: TransferId) -> Option<Time> {
        let entry = self.entries.get(id)?;
        entry
            .waiting_since
            .filter(|_| entry.resubmission_count == 0)
    }

    fn get_transfer_waiting_since(&self, id: TransferId) -> Option<Time> {
        self.entries.get(id)?.waiting_since
    }

    pub fn send_submission(
        &mut self,
        endpoint: EndpointIndex,
        transfers: Vec<TransferId>,
        role: Role,
        due_at: Time,
        outbox: &mut Outbox,
    ) {
        let (mut byte_count, mut waiting_since, mut deadline) = (0, outbox.now, Time::ZERO);
        for id in &transfers {
            let Some(entry) = self.entries.get_mut(*id) else {
                continue;
            };
            entry.holders.insert(endpoint);
            deadline = deadline.max(entry.deadline);
            byte_count += entry.byte_size;
            waiting_since = entry
                .waiting_since
                .map_or(waiting_since, |since| since.min(waiting_since));
        }
        let is_expired = deadline <= outbox.now;
        if matches!(role, Role::Active { .. }) {
            self.window.add_request(byte_count, is_expired);
        }
        let id = outbox.send_request(endpoint, Request::Submit(transfers.clone()));
        self.submissions.insert(
            id,
            Submission {
                endpoint,
                transfers,
                role,
                due_at,
                waiting_since,
                known_slot: self.proved_slot,
                claimed_slot: self.claimed_slot,
                progress_at: Time::ZERO,
                byte_count,
                is_expired,
                deadline,
            },
        );
    }

    /// Takes declined `transfers` out of the queue's order, so that they delay no other and cause no failover.
    pub fn withdraw_transfers(&mut self, mut transfers: Vec<TransferId>) -> Vec<TransferId> {
        transfers.retain(|&id| self.remove_transfer(id).is_some());
        transfers
    }

    /// Returns when the last of the unresolved `transfers` was submitted.
    pub fn find_submission_time(&self, transfers: &[TransferId]) -> Option<Time> {
        let entries = transfers.iter().filter_map(|id| self.entries.get(*id));
        entries.map(|entry| entry.submitted_at).max()
    }

    pub fn contains_transfer(&self, id: TransferId) -> bool {
        self.entries.get(id).is_some()
    }

    /// Returns whether the response to `submission` decides about transfer `id`.
    pub fn is_unresolved(&self, submission: &Submission, id: TransferId) -> bool {
        matches!(submission.role, Role::Referred(_)) || self.entries.get(id).is_some()
    }

    pub fn find_endpoint(&self, id: RequestId) -> Option<EndpointIndex> {
        Some(self.submissions.get(&id)?.endpoint)
    }

    pub fn close_submission(&mut self, id: RequestId) -> Option<Submission> {
        let submission = self.submissions.remove(&id)?;
        if matches!(submission.role, Role::Active { .. }) {
            (self.window).remove_request(submission.byte_count, submission.is_expired);
        }
        Some(submission)
    }

    /// Moves the requests whose deadline has passed to the window of the expired ones, since their proofs
    /// can take long. Cancels those whose transfers have all ended, which spares the validators those proofs.
    pub fn expire_requests(&mut self, outbox: &mut Outbox) {
        for submission in self.submissions.values_mut() {
            if !submission.is_expired && outbox.poll_timer(submission.deadline) {
                submission.is_expired = true;
                if matches!(submission.role, Role::Active { .. }) {
                    self.window.remove_request(submission.byte_count, false);
                    self.window.add_request(submission.byte_count, true);
                }
            }
        }
        if !std::mem::take(&mut self.has_proved_expiries) {
            return;
        }
        let ended = self.submissions.iter().filter(|(_, submission)| {
            let is_unresolved = |id: &TransferId| self.is_unresolved(submission, *id);
            submission.is_expired && !submission.transfers.iter().any(is_unresolved)
        });
        for id in Vec::from_iter(ended.map(|(id, _)| *id)) {
            self.close_submission(id);
            outbox.actions.push(Action::Cancel(id));
        }
    }

    /// Ends the current route. Its requests stay open. `get_resend_time` maps the `waiting_since` of
    /// each to the time from which its transfers are resubmitted.
    pub fn drain_route(&mut self, get_resend_time: impl Fn(Time) -> Time) {
        for submission in self.submissions.values_mut() {
            match submission.role {
                Role::Active { .. } => {
                    let resend_at = get_resend_time(submission.waiting_since);
                    submission.role = Role::Draining { resend_at };
                }
                Role::Copy | Role::LateCanary => submission.role = Role::Redundant,
                _ => {}
            }
        }
        self.window.clear_requests();
        self.finalized_since = Time::ZERO;
    }

    /// Queues the transfers that await a retry, as resubmissions to a new route.
    pub fn resubmit_retries(&mut self, outbox: &mut Outbox) {
        for (_, transfers) in std::mem::take(&mut self.retries) {
            self.resubmit_transfers(&transfers, outbox);
        }
    }

    /// Cancels the requests of earlier routes, which frees the uplink, and queues their transfers.
    pub fn cancel_previous_routes(&mut self, outbox: &mut Outbox) {
        let is_previous = |_: &RequestId, submission: &mut Submission| {
            matches!(submission.role, Role::Draining { .. } | Role::Redundant)
        };
        for (id, submission) in Vec::from_iter(self.submissions.extract_if(.., is_previous)) {
            outbox.actions.push(Action::Cancel(id));
            if submission.role != Role::Redundant {
                self.resubmit_transfers(&submission.transfers, outbox);
            }
        }
    }

    /// Queues the transfers whose retry or resubmission is due. A request stays with its validator for
    /// `progress_timeout` after that has finalized an earlier one, but for a few such timeouts at most.
    /// Resends from an endpoint for which `is_limited` holds share the limit on copies.
    /// Returns the endpoints whose canary timed out.
    pub fn requeue_due_transfers(
        &mut self,
        progress_timeout: Duration,
        is_limited: impl Fn(EndpointIndex) -> bool,
        outbox: &mut Outbox,
    ) -> Vec<EndpointIndex> {
        while let Some((_, transfers)) = self
            .retries
            .pop_front_if(|(due_at, _)| outbox.poll_timer(*due_at))
        {
            self.queue_transfers(&transfers);
        }
        let (mut submissions, mut endpoints) = (std::mem::take(&mut self.submissions), Vec::new());
        for submission in submissions.values_mut() {
            let due_at = match submission.role {
                Role::Draining { resend_at } if submission.progress_at > Time::ZERO => {
                    let max_time =
                        submission.waiting_since + progress_timeout * DRAIN_TIMEOUT_COUNT;
                    resend_at.max(max_time.min(submission.progress_at + progress_timeout))
                }
                Role::Draining { resend_at } | Role::Canary { resend_at, .. } => resend_at,
                _ => continue,
            };
            let is_charged =
                matches!(submission.role, Role::Draining { .. }) && is_limited(submission.endpoint);
            if outbox.poll_timer(due_at.max(self.next_copy_at * is_charged.into())) {
                if is_charged {
                    self.charge_copy(outbox.now, submission.byte_count);
                }
                let role = std::mem::replace(&mut submission.role, Role::Redundant);
                endpoints
                    .extend(matches!(role, Role::Canary { .. }).then_some(submission.endpoint));
                self.resubmit_transfers(&submission.transfers, outbox);
            }
        }
        self.submissions = submissions;
        self.queue.set_time(outbox.now);
        endpoints
    }

    /// The limit admits a burst of one slot's bytes.
    fn charge_copy(&mut self, now: Time, byte_count: usize) {
        let start = (self.next_copy_at).max(now.saturating_sub(self.timing.slot_interval));
        let share = byte_count as f64 / MAX_COPIED_BYTES_PER_SLOT;
        self.next_copy_at = start + self.timing.slot_interval.mul_f64(share);
    }

    /// Returns the submissions that have timed out. `get_delay` returns what an endpoint's link adds.
    pub fn list_expired(
        &self,
        get_delay: impl Fn(EndpointIndex) -> Duration,
        outbox: &mut Outbox,
    ) -> Vec<RequestId> {
        let expired = self.submissions.iter().filter(|(_, submission)| {
            let timeout = match submission.role {
                Role::Referred(_) => MAX_STALL_TIMEOUT,
                _ => POLL_TIMEOUT + REQUEST_TIMEOUT,
            };
            outbox.poll_timer(submission.due_at + timeout + get_delay(submission.endpoint))
        });
        expired.map(|(&id, _)| id).collect()
    }

    /// Copies the oldest request that the active validator has skipped to the first of `rank_standbys`.
    /// It counts as skipped once a request that is `margin` newer is finalized.
    /// Each further copy goes to another standby, after twice the margin. No copy follows one to a slow standby
    /// for that one's `get_pause`. Returns whether to call it again.
    pub fn copy_skipped_request(
        &mut self,
        margin: Duration,
        rank_standbys: impl FnOnce(EndpointSet) -> Vec<EndpointIndex>,
        get_pause: impl FnOnce(EndpointIndex) -> Duration,
        outbox: &mut Outbox,
    ) -> bool {
        let (now, backoff) = (outbox.now, Backoff::new(margin, margin.max(POLL_TIMEOUT)));
        let skipped = self.submissions.values_mut().find_map(|submission| {
            let age = self.finalized_since.checked_sub(submission.waiting_since)?;
            // An expiry is proved by an attestation, which blocks overtake.
            let min_age = margin.max(MAX_STALL_TIMEOUT * submission.is_expired.into());
            let is_late = matches!(submission.role, Role::Active { .. }) && age > min_age;
            let mut entries = submission.transfers.iter().filter(|_| is_late);
            let entry = entries.find_map(|id| self.entries.get(*id))?;
            let copy_count = entry.resubmission_count;
            (age > backoff.get_delay(copy_count)).then_some((submission, copy_count, entry.holders))
        });
        let Some((submission, copy_count, holders)) = skipped else {
            return false;
        };
        let standbys = rank_standbys(holders);
        if standbys.is_empty() || !outbox.poll_timer(self.next_copy_at) {
            return false;
        }
        let byte_count = submission.byte_count;
        submission.role = Role::Active { is_copied: true };
        submission.waiting_since = now;
        let mut transfers = submission.transfers.clone();
        self.charge_copy(now, byte_count);
        // A request has the transfers of up to a slot, and a repoll shares it with newer ones.
        let is_skipped =
            |since: Time| since + margin < self.finalized_since + self.timing.slot_interval;
        transfers.retain(|&id| self.get_transfer_waiting_since(id).is_some_and(is_skipped));
        if transfers.is_empty() {
            return true;
        }
        self.record_resubmission(&transfers, outbox);
        let endpoint = match holders.contains(standbys[0]) {
            true => standbys[copy_count as usize % standbys.len()],
            false => standbys[0],
        };
        let pause = get_pause(endpoint);
        if !pause.is_zero() {
            self.next_copy_at = self.next_copy_at.max(now + pause);
        }
        let role = match copy_count {
            0 => Role::Copy,
            _ => Role::Redundant,
        };
        self.send_submission(endpoint, transfers, role, now, outbox);
        true
    }
}
