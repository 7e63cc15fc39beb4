//! The unresolved transfers: their order, the requests that hold them, and flow control.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use delmora_types::Slot;

use super::message::{AbandonReason, Action, EndpointIndex, Request, RequestId, Time, TransferId};
use super::outbox::Outbox;
use super::timing::{MAX_STALL_TIMEOUT, POLL_TIMEOUT, REQUEST_TIMEOUT, RETRY_DELAY};

const MAX_OPEN_REQUEST_COUNT: usize = 960;
pub(super) const MAX_REQUEST_TRANSFER_COUNT: usize = 1000;
const MAX_REQUEST_BYTES: usize = 256 << 10;
/// Bounds of the congestion window: the bytes that may be open at the active validator.
const MIN_WINDOW_BYTES: usize = 64 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;

struct Entry {
    byte_size: usize,
    submitted_at: Time,
    /// Since when it waits for its current validator; `None` until it is first sent.
    waiting_since: Option<Time>,
    /// Whether it was the last of a request that is being resubmitted. A response waits for its
    /// slowest transfer, so those that are already finalized must not share one with newer ones.
    ends_request: bool,
}

/// What becomes of the transfers that a request does not resolve.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Role {
    /// They are retried at the active validator, which has this request.
    Active { is_hedged: bool },
    /// They go to the active validator at `resend_at`, because this request is on an earlier route.
    Draining { resend_at: Time },
    /// Like `Draining`, for one transfer that tests the home validator.
    Trial { resend_at: Time, known_slot: Slot },
    /// They go to the first of `remaining`.
    Referred {
        declined_by: EndpointIndex,
        remaining: Vec<EndpointIndex>,
    },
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
    byte_count: usize,
}

pub(super) struct Backlog {
    /// Every unresolved transfer, except those of referred requests.
    entries: BTreeMap<TransferId, Entry>,
    transfer_count: u64,
    queue: BTreeSet<TransferId>,
    pub queued_bytes: usize,
    /// Transfers that return to the queue at a time. The times ascend.
    retries: VecDeque<(Time, Vec<TransferId>)>,
    submissions: BTreeMap<RequestId, Submission>,
    /// The number and the bytes of the submissions whose role is `Active`.
    open_count: usize,
    pub open_bytes: usize,
    window_bytes: usize,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            transfer_count: 0,
            queue: BTreeSet::new(),
            queued_bytes: 0,
            retries: VecDeque::new(),
            submissions: BTreeMap::new(),
            open_count: 0,
            open_bytes: 0,
            window_bytes: MAX_WINDOW_BYTES,
        }
    }

    pub fn add_transfer(&mut self, submitted_at: Time, byte_size: usize) -> TransferId {
        let id = TransferId(self.transfer_count);
        self.transfer_count += 1;
        self.entries.insert(
            id,
            Entry {
                byte_size,
                submitted_at,
                waiting_since: None,
                ends_request: false,
            },
        );
        self.queue_transfers(&[id]);
        id
    }

    /// Removes a transfer that has ended, and returns its size if it was still unresolved.
    fn remove_transfer(&mut self, id: TransferId) -> Option<usize> {
        let byte_size = self.entries.remove(&id)?.byte_size;
        if self.queue.remove(&id) {
            self.queued_bytes -= byte_size;
        }
        Some(byte_size)
    }

    pub fn resolve_transfer(&mut self, id: TransferId) {
        let increase = self.remove_transfer(id).unwrap_or(0) / 4;
        self.window_bytes = MAX_WINDOW_BYTES.min(self.window_bytes + increase);
    }

    pub fn shrink_window(&mut self) {
        self.window_bytes = self
            .open_bytes
            .max(self.window_bytes / 8 * 7)
            .clamp(MIN_WINDOW_BYTES, self.window_bytes);
    }

    /// Abandons the transfers that were submitted `timeout` ago.
    pub fn abandon_transfers(
        &mut self,
        timeout: Duration,
        reason: AbandonReason,
        outbox: &mut Outbox,
    ) {
        while let Some((&id, entry)) = self.entries.first_key_value()
            && outbox.poll_timer(entry.submitted_at.saturating_add(timeout))
        {
            self.remove_transfer(id);
            outbox.actions.push(Action::Abandon(id, reason));
        }
    }

    pub fn get_waiting_since(&self) -> Option<Time> {
        self.entries.first_key_value()?.1.waiting_since
    }

    pub fn get_first_submitted_at(&self) -> Option<Time> {
        Some(self.entries.first_key_value()?.1.submitted_at)
    }

    /// Returns since when the active validator's second oldest request waits.
    pub fn get_second_waiting_since(&self) -> Option<Time> {
        let is_active = |submission: &&Submission| matches!(submission.role, Role::Active { .. });
        Some(
            self.submissions
                .values()
                .filter(is_active)
                .nth(1)?
                .waiting_since,
        )
    }

    /// Returns when the first queued transfer was submitted, if flow control permits a request.
    pub fn find_sendable_time(&self) -> Option<Time> {
        let has_capacity =
            self.open_bytes < self.window_bytes && self.open_count < MAX_OPEN_REQUEST_COUNT;
        Some(self.entries[self.queue.first().filter(|_| has_capacity)?].submitted_at)
    }

    /// Queues those of `transfers` that are unresolved, ahead of newer ones.
    fn queue_transfers(&mut self, transfers: &[TransferId]) {
        for id in transfers {
            if let Some(entry) = self.entries.get(id)
                && self.queue.insert(*id)
            {
                self.queued_bytes += entry.byte_size;
            }
        }
    }

    /// Queues `transfers` after a delay that no other transfer shares.
    pub fn schedule_retry(&mut self, now: Time, transfers: Vec<TransferId>) {
        if !transfers.is_empty() {
            self.retries.push_back((now + RETRY_DELAY, transfers));
        }
    }

    /// Queues `transfers` for another validator or connection than the one that had them.
    pub fn resubmit_transfers(&mut self, transfers: &[TransferId], outbox: &mut Outbox) {
        for id in transfers {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.waiting_since = Some(outbox.now);
                entry.ends_request = Some(id) == transfers.last();
                outbox.counters.resubmitted_transfer_count += 1;
            }
        }
        self.queue_transfers(transfers);
    }

    /// Removes up to `max_count` transfers from the queue. Those that are sent for the first time
    /// wait since their submission, but not since before `min_waiting_since`.
    pub fn take_queued(&mut self, max_count: usize, min_waiting_since: Time) -> Vec<TransferId> {
        let max_bytes = MAX_REQUEST_BYTES.min(self.window_bytes - self.open_bytes);
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        while transfers.len() < max_count
            && byte_count < max_bytes
            && let Some(id) = self.queue.pop_first()
        {
            let entry = self
                .entries
                .get_mut(&id)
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
        self.queued_bytes -= byte_count;
        transfers
    }

    pub fn get_transfer_waiting_since(&self, id: TransferId) -> Option<Time> {
        self.entries.get(&id)?.waiting_since
    }

    pub fn send_submission(
        &mut self,
        endpoint: EndpointIndex,
        transfers: Vec<TransferId>,
        role: Role,
        due_at: Time,
        outbox: &mut Outbox,
    ) {
        let (mut byte_count, mut waiting_since) = (0, outbox.now);
        for entry in transfers.iter().filter_map(|id| self.entries.get(id)) {
            byte_count += entry.byte_size;
            waiting_since = entry
                .waiting_since
                .map_or(waiting_since, |since| since.min(waiting_since));
        }
        if matches!(role, Role::Active { .. }) {
            self.open_count += 1;
            self.open_bytes += byte_count;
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
                byte_count,
            },
        );
    }

    /// Takes declined `transfers` out of the queue's order, so that they delay no other and cause no failover.
    pub fn withdraw_transfers(&mut self, mut transfers: Vec<TransferId>) -> Vec<TransferId> {
        transfers.retain(|&id| self.remove_transfer(id).is_some());
        transfers
    }

    /// Sends withdrawn `transfers` to the first of `endpoints`, or abandons them if there is none.
    pub fn refer_transfers(
        &mut self,
        transfers: Vec<TransferId>,
        declined_by: EndpointIndex,
        endpoints: &[EndpointIndex],
        outbox: &mut Outbox,
    ) {
        match endpoints.split_first() {
            Some((&endpoint, remaining)) if !transfers.is_empty() => {
                self.send_submission(
                    endpoint,
                    transfers,
                    Role::Referred {
                        declined_by,
                        remaining: remaining.to_vec(),
                    },
                    outbox.now,
                    outbox,
                );
            }
            _ => outbox.actions.extend(
                transfers
                    .into_iter()
                    .map(|id| Action::Abandon(id, AbandonReason::Declined)),
            ),
        }
    }

    /// Returns whether the response to `submission` decides about transfer `id`.
    pub fn is_unresolved(&self, submission: &Submission, id: TransferId) -> bool {
        matches!(submission.role, Role::Referred { .. }) || self.entries.contains_key(&id)
    }

    pub fn close_submission(&mut self, id: RequestId) -> Option<Submission> {
        let submission = self.submissions.remove(&id)?;
        if matches!(submission.role, Role::Active { .. }) {
            self.open_count -= 1;
            self.open_bytes -= submission.byte_count;
        }
        Some(submission)
    }

    pub fn has_trial(&self) -> bool {
        self.submissions
            .values()
            .any(|submission| matches!(submission.role, Role::Trial { .. }))
    }

    /// Ends the current route. Its requests stay open, and their transfers are resubmitted at `resend_at`.
    pub fn drain_route(&mut self, resend_at: Time) {
        for submission in self.submissions.values_mut() {
            if matches!(submission.role, Role::Active { .. }) {
                submission.role = Role::Draining { resend_at };
            }
        }
        (self.open_count, self.open_bytes, self.window_bytes) = (0, 0, MAX_WINDOW_BYTES);
    }

    /// Queues the transfers whose retry or resubmission is due. Returns whether a trial timed out.
    pub fn requeue_due_transfers(&mut self, outbox: &mut Outbox) -> bool {
        while let Some((_, transfers)) = self
            .retries
            .pop_front_if(|(due_at, _)| outbox.poll_timer(*due_at))
        {
            self.queue_transfers(&transfers);
        }
        let (mut requests, mut is_trial_failed) = (Vec::new(), false);
        for submission in self.submissions.values_mut() {
            if let Role::Draining { resend_at } | Role::Trial { resend_at, .. } = submission.role
                && outbox.poll_timer(resend_at)
            {
                is_trial_failed |= matches!(submission.role, Role::Trial { .. });
                submission.role = Role::Redundant;
                requests.push(submission.transfers.clone());
            }
        }
        for transfers in requests {
            self.resubmit_transfers(&transfers, outbox);
        }
        is_trial_failed
    }

    /// Returns the submissions that have timed out.
    pub fn list_expired(&self, outbox: &mut Outbox) -> Vec<RequestId> {
        let expired = self.submissions.iter().filter(|(_, submission)| {
            let timeout = match submission.role {
                Role::Referred { .. } => MAX_STALL_TIMEOUT,
                _ => POLL_TIMEOUT + REQUEST_TIMEOUT,
            };
            outbox.poll_timer(submission.due_at + timeout)
        });
        expired.map(|(&id, _)| id).collect()
    }

    /// Copies each request whose transfers have waited for `delay` to `endpoint`, once.
    pub fn hedge_submissions(
        &mut self,
        endpoint: EndpointIndex,
        delay: Duration,
        outbox: &mut Outbox,
    ) {
        let mut copies = Vec::new();
        for submission in self.submissions.values_mut() {
            if submission.role == (Role::Active { is_hedged: false })
                && outbox.poll_timer(submission.waiting_since + delay)
            {
                submission.role = Role::Active { is_hedged: true };
                copies.push(submission.transfers.clone());
            }
        }
        for mut transfers in copies {
            transfers.retain(|id| self.entries.contains_key(id));
            outbox.counters.resubmitted_transfer_count += transfers.len() as u64;
            if !transfers.is_empty() {
                self.send_submission(endpoint, transfers, Role::Redundant, outbox.now, outbox);
            }
        }
    }
}
