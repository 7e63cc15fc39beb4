//! Joins the backlog of transfers to the choice of validator.

use std::time::Duration;

use delmora_types::api::FlowState;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::backlog::{Backlog, Role, Submission};
use super::backoff::Backoff;
use super::message::{
    AbandonReason, Action, Counters, EndpointIndex, Failure, HOME, RequestId, Response, Time,
    TransferId, TransferResponse,
};
use super::outbox::Outbox;
use super::referral::Referral;
use super::selector::Selector;
use super::send_queue::Lane;
use super::send_schedule::SendSchedule;
use super::timing::{
    EARLY_SEND_INTERVAL, EXPIRED_BACKOFF, MAX_RETRY_AFTER, MAX_STALL_TIMEOUT, POLL_TIMEOUT,
    RECOVERY_PROBE_INTERVAL, RETRY_BACKOFF, SEAL_JITTER, Timing,
};

/// Settings of a [`Failover`].
#[derive(Clone, Debug)]
pub struct FailoverConfig {
    /// The region of each endpoint, the home validator first. It must not be empty.
    pub regions: Vec<String>,
    /// The network's slot interval.
    pub slot_interval: Duration,
    /// The network's block size limit.
    pub max_block_bytes: usize,
    /// How long a transfer is retried.
    pub submit_timeout: Duration,
}

/// The state machine. Call [`Self::poll_actions`] after any input, and at [`Self::get_wake_time`].
/// Times must not decrease.
pub struct Failover {
    timing: Timing,
    submit_timeout: Duration,
    backlog: Backlog,
    selector: Selector,
    schedule: SendSchedule,
    outbox: Outbox,
    linger_until: Time,
    /// When a request last emptied the queue.
    emptied_at: Time,
    /// No request is sent before its end, because the validator has refused transfers.
    overload_backoff: Backoff,
    /// The same for expired transfers, whose refusal delays no other.
    expired_backoff: Backoff,
    /// The expired polls that are sent again at the next poll, without the transfers that end until then.
    expired_polls: Vec<(EndpointIndex, Vec<TransferId>, Role)>,
    max_faults: usize,
    /// The validator that was last left with its open transfers, until its next response, which counts as progress.
    previous_endpoint: Option<EndpointIndex>,
}

impl Failover {
    /// This many queued bytes are sent without waiting for a seal, which spreads a large bank's work over the slot.
    pub const FULL_REQUEST_BYTES: usize = 12 << 10;

    /// Returns a state machine whose first poll connects to the validators.
    pub fn new(config: FailoverConfig) -> Self {
        assert!(!config.regions.is_empty(), "regions is empty");
        let timing = Timing::new(config.slot_interval, config.max_block_bytes);
        Self {
            timing,
            submit_timeout: config.submit_timeout,
            backlog: Backlog::new(timing),
            selector: Selector::new(config.regions, timing),
            schedule: SendSchedule::new(config.slot_interval),
            outbox: Outbox::new(),
            linger_until: Time::ZERO,
            emptied_at: Time::ZERO,
            overload_backoff: RETRY_BACKOFF,
            expired_backoff: EXPIRED_BACKOFF,
            expired_polls: Vec::new(),
            max_faults: 0,
            previous_endpoint: None,
        }
    }

    /// Sets the network's f. A transfer ends as declined once f + 1 validators, and at least the
    /// standbys, have declined it, or all others have failed.
    pub fn set_max_faults(&mut self, max_faults: usize) {
        self.max_faults = max_faults;
    }

    /// Seeds the jitter of the backoffs. Banks that share validators need different seeds.
    pub fn set_jitter_seed(&mut self, seed: u64) {
        self.outbox.random = SmallRng::seed_from_u64(seed);
    }

    /// Asks `is_broken` about the connection to each endpoint whose probe is overdue, and tells it whether another
    /// endpoint answers. Call it before [`Self::poll_actions`]. A connection that is not broken is replaced only
    /// after 64 s without an answer.
    pub fn check_connections(
        &mut self,
        now: Time,
        is_broken: impl FnMut(EndpointIndex, bool) -> bool,
    ) {
        self.selector.endpoints.check_connections(now, is_broken);
    }

    /// Queues a transfer. It ends exactly once: in [`Self::handle_response`], by [`Action::Abandon`], or in [`Self::remove_transfer`].
    pub fn add_transfer(&mut self, submitted_at: Time, byte_size: usize) -> TransferId {
        self.add_expiring_transfer(submitted_at, Time::MAX, byte_size)
    }

    /// Like [`Self::add_transfer`], for a transfer that cannot take effect after `deadline`. That only
    /// orders a backlog, so an error in it changes no answer.
    pub fn add_expiring_transfer(
        &mut self,
        submitted_at: Time,
        deadline: Time,
        byte_size: usize,
    ) -> TransferId {
        self.backlog.add_transfer(submitted_at, deadline, byte_size)
    }

    /// Iterates over the transfers that were submitted by `submitted_by` and expire by `deadline`, each
    /// with the time of its submission.
    pub fn iter_expiring(
        &self,
        submitted_by: Time,
        deadline: Time,
    ) -> impl Iterator<Item = (TransferId, Time)> {
        self.backlog.iter_expiring(submitted_by, deadline)
    }

    /// Returns the earliest deadline that [`Self::iter_expiring`] compares, in one pass over all transfers.
    pub fn find_min_deadline(&self) -> Time {
        self.backlog.find_min_deadline()
    }

    /// Sends a transfer whose deadline has passed only `delay` after it.
    pub fn set_expiry_delay(&mut self, delay: Duration) {
        self.backlog.queue.expiry_delay = delay;
    }

    /// Ends a transfer whose outcome the caller has proved. Returns `false` if it has ended, or was declined.
    pub fn remove_transfer(&mut self, id: TransferId) -> bool {
        self.backlog.has_proved_expiries = true;
        self.backlog.remove_transfer(id).is_some()
    }

    /// Returns the bytes that wait for a request. While they are between 1 and
    /// [`Self::FULL_REQUEST_BYTES`], a new transfer does not change the wake time.
    pub fn get_queued_bytes(&self) -> usize {
        self.backlog.queue.timely_bytes
    }

    /// Returns the endpoint that receives submissions.
    pub fn get_active_endpoint(&self) -> EndpointIndex {
        self.selector.get_active_endpoint()
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> Counters {
        self.outbox.counters
    }

    /// Returns when the next poll is due if no input arrives.
    pub fn get_wake_time(&self) -> Time {
        self.outbox.wake_at
    }

    /// Returns whether a submission to `endpoint` should end once that validator is impaired.
    pub fn needs_impairment_response(&self, endpoint: EndpointIndex) -> bool {
        endpoint == self.get_active_endpoint()
            && !self.selector.get_standbys().is_empty()
            && (self.selector.endpoints.states[endpoint].impaired_at).is_none()
    }

    /// Records the headers of the response to the submission or status request `id`, before [`Self::handle_response`].
    pub fn record_flow_state(&mut self, now: Time, id: RequestId, flow_state: FlowState) {
        let endpoint = self.backlog.find_endpoint(id);
        if let Some(endpoint) = endpoint.or_else(|| Some(self.selector.endpoints.find_probe(id)?.0))
        {
            self.selector.record_flow_state(now, endpoint, flow_state);
            if let Some(progress) = flow_state.progress
                && endpoint == self.get_active_endpoint()
            {
                self.backlog.claimed_slot = progress.finalized_slot;
            }
        }
    }

    /// Returns the endpoint about which a status request to `endpoint` should ask: whether that validator hears it.
    pub fn find_silent_peer(&self, endpoint: EndpointIndex) -> Option<EndpointIndex> {
        (self.selector.find_silent_endpoint()).filter(|silent| *silent != endpoint)
    }

    /// Records that the validator of the status request `id` does not hear `peer`, after [`Self::record_flow_state`].
    pub fn record_unheard_peer(&mut self, id: RequestId, peer: EndpointIndex) {
        if let Some((witness, sent_at)) = self.selector.endpoints.find_probe(id) {
            self.selector.record_unheard_peer(witness, sent_at, peer);
        }
    }

    /// Handles the result of request `id`. Returns the transfers that it resolves, each with the
    /// index of its answer.
    pub fn handle_response(
        &mut self,
        now: Time,
        id: RequestId,
        result: Result<Response, Failure>,
    ) -> Vec<(usize, TransferId)> {
        self.outbox.now = now;
        let submission = self.backlog.close_submission(id);
        let endpoint = submission.as_ref().map(|submission| submission.endpoint);
        let Some(endpoint) = endpoint
            .or_else(|| (self.selector.endpoints).handle_response(id, &result, &mut self.outbox))
        else {
            return Vec::new();
        };
        let is_redundant = submission
            .as_ref()
            .is_some_and(|submission| submission.role == Role::Redundant);
        match result {
            // The request predates a failover, and its validator may have recovered since.
            Err(Failure::Unavailable) if is_redundant => {}
            Err(failure) => self.selector.record_failure(now, endpoint, failure),
            Ok(_) => {
                if (self
                    .previous_endpoint
                    .take_if(|previous| *previous == endpoint))
                .is_some()
                {
                    self.backlog.record_progress(now, endpoint, RequestId(0));
                }
                if self.selector.record_response(now, endpoint) {
                    let resend_at = now + self.selector.get_stall_timeout();
                    self.drain_route(|_| resend_at);
                }
            }
        }
        match (submission, result) {
            (
                Some(submission),
                Ok(Response::Submit {
                    answers,
                    seal_schedule,
                    retry_after,
                }),
            ) => {
                if matches!(submission.role, Role::Active { .. }) {
                    if let Some(seal_schedule) = seal_schedule {
                        self.schedule
                            .update_times(submission.due_at, &seal_schedule);
                    }
                    if now < submission.deadline {
                        self.update_overload_delay(submission.due_at, &answers, retry_after);
                    } else if answers.contains(&TransferResponse::Overloaded) {
                        self.expired_backoff.start_delay(now);
                        self.backlog.queue.expired_pause_end = self.expired_backoff.ends_at;
                    }
                }
                self.handle_answers(id, submission, &answers)
            }
            (Some(submission), _) => self.handle_answers(id, submission, &[]),
            (None, _) => Vec::new(),
        }
    }

    /// Pauses after a refusal. A validator that states its window has room again once it resolves a transfer.
    fn update_overload_delay(
        &mut self,
        sent_at: Time,
        answers: &[TransferResponse],
        retry_after: Option<Duration>,
    ) {
        let (now, backoff) = (self.outbox.now, &mut self.overload_backoff);
        let is_refused = answers.contains(&TransferResponse::Overloaded);
        if self.selector.get_stated_window_bytes().is_some() {
            if (answers.iter()).any(|answer| matches!(answer, TransferResponse::Finalized(_))) {
                backoff.reset_delay();
            } else if is_refused {
                backoff.start_delay(now);
                let next_slot_at = now + self.timing.slot_interval;
                backoff.ends_at = match self.backlog.window.open_bytes {
                    0 => backoff.ends_at.min(next_slot_at),
                    _ => next_slot_at,
                };
            }
        } else if is_refused {
            backoff.start_delay(now);
            // A response that also has receipts arrives long after its refusals.
            let refused_at = now.min(sent_at + self.timing.slot_interval);
            let delay = retry_after.unwrap_or_default().min(MAX_RETRY_AFTER);
            backoff.ends_at = backoff.ends_at.max(refused_at + delay);
        }
    }

    /// A transfer without an answer counts as pending.
    fn handle_answers(
        &mut self,
        request_id: RequestId,
        submission: Submission,
        answers: &[TransferResponse],
    ) -> Vec<(usize, TransferId)> {
        let (now, endpoint) = (self.outbox.now, submission.endpoint);
        let (mut resolved, mut unresolved, mut declined) = (Vec::new(), Vec::new(), Vec::new());
        let (mut receipt_slot, mut overloaded_count) = (None, 0);
        let (mut first_attempt_at, longest_wait) = (None, self.get_longest_wait());
        let submitted_at = matches!(submission.role, Role::Active { .. })
            .then(|| self.backlog.find_submission_time(&submission.transfers))
            .flatten();
        for (index, &id) in submission.transfers.iter().enumerate() {
            let answer = answers
                .get(index)
                .copied()
                .unwrap_or(TransferResponse::Pending);
            if let TransferResponse::Finalized(slot) = answer {
                receipt_slot = receipt_slot.max(Some(slot));
            }
            overloaded_count += u64::from(answer == TransferResponse::Overloaded);
            match answer {
                _ if !self.backlog.is_unresolved(&submission, id) => {}
                TransferResponse::Finalized(_) | TransferResponse::Refused => {
                    first_attempt_at =
                        first_attempt_at.or_else(|| self.backlog.get_first_attempt_time(id));
                    (self.backlog).resolve_transfer(id, now.saturating_sub(submission.due_at));
                    resolved.push((index, id));
                }
                TransferResponse::Declined
                    if matches!(submission.role, Role::Active { .. } | Role::Referred(_)) =>
                {
                    declined.push(id)
                }
                TransferResponse::Overloaded if matches!(submission.role, Role::Active { .. }) => {
                    self.backlog.record_overload(now, id);
                    unresolved.push(id);
                }
                TransferResponse::Declined
                | TransferResponse::Pending
                | TransferResponse::Overloaded => unresolved.push(id),
            }
        }
        self.outbox.counters.overloaded_transfer_count += overloaded_count;
        if let Some(slot) = receipt_slot {
            self.selector.endpoints.record_receipt(now, endpoint, slot);
        }
        // The receipt of a repeat shows nothing about the validator's links to its peers.
        let has_new_receipt = receipt_slot > Some(submission.known_slot);
        if has_new_receipt {
            self.backlog.record_progress(now, endpoint, request_id);
        }
        // The client's own resends are repeats too, which says nothing about its queue.
        if let Some((submitted_at, slot)) = submitted_at.zip(first_attempt_at.and(receipt_slot)) {
            let is_late_repeat = slot <= submission.known_slot.max(submission.claimed_slot)
                && submission.due_at > submitted_at + self.timing.get_late_threshold();
            (self.backlog.queue).record_receipts(submission.transfers[0], is_late_repeat);
        }
        let needs_estimate = has_new_receipt && self.backlog.window.stated_bytes.is_none();
        if let Some(submitted_at) = submitted_at.filter(|_| needs_estimate) {
            let bypassed_at = self.backlog.find_bypassed_time();
            let (latency, period) = (
                now.saturating_sub(bypassed_at.map_or(submitted_at, |time| time.min(submitted_at))),
                self.selector.get_window_period(),
            );
            let estimate = &mut self.backlog.window.estimate;
            estimate.record_receipts(now, submission.byte_count, latency, period);
        }
        match submission.role {
            Role::Active { is_copied } => {
                if has_new_receipt {
                    (self.selector.warm_up).record_resolution(submission.byte_count);
                }
                if !resolved.is_empty() && !is_copied {
                    self.selector.record_resolution(now, receipt_slot);
                }
                if let Some(since) = first_attempt_at.filter(|_| has_new_receipt && !is_copied) {
                    self.backlog.finalized_since = since.max(self.backlog.finalized_since);
                    if let Some(faster) =
                        (self.selector).record_latency(now, self.backlog.finalized_since)
                    {
                        self.leave_slow_route(faster);
                    }
                }
                // A move probably follows, and other validators may have finalized the older requests.
                if self.selector.endpoints.states[endpoint].is_isolated {
                    self.backlog.mark_request_end(now, &unresolved);
                }
                self.backlog.schedule_retry(now, unresolved);
                if let Some(submitted_at) = self.backlog.find_submission_time(&declined) {
                    let ranking = &self.selector.endpoints.ranking;
                    let referral = Referral::new(
                        (endpoint, ranking.list_alternatives(endpoint)),
                        (self.max_faults, self.selector.get_standbys().len()),
                        submitted_at.saturating_add(self.submit_timeout),
                    );
                    let declined = self.backlog.withdraw_transfers(declined);
                    (self.backlog).refer_transfers(declined, referral, &mut self.outbox);
                }
            }
            Role::Canary { queued_at, .. } if has_new_receipt => {
                if self
                    .selector
                    .record_canary(now, endpoint, queued_at, longest_wait)
                {
                    self.leave_working_route(HOME);
                }
            }
            // The slot after `known_slot` was proposed before the copy arrived.
            Role::Copy if receipt_slot > Some(submission.known_slot.next()) => {
                self.leave_slow_route(endpoint);
            }
            Role::LateCanary if receipt_slot.is_some() => {
                let (id, latency) = (submission.transfers[0], now - submission.due_at);
                self.selector.record_late_canary(now, endpoint, id, latency);
            }
            Role::Canary { .. } if !unresolved.is_empty() => {
                self.selector.endpoints.suspect_endpoint(now, endpoint);
                self.backlog
                    .resubmit_transfers(&unresolved, &mut self.outbox);
            }
            // A poll that has expired is renewed, since its resubmission is not due.
            Role::Draining { .. }
                if !unresolved.is_empty()
                    && answers.contains(&TransferResponse::Pending)
                    && now >= submission.due_at + POLL_TIMEOUT =>
            {
                (self.expired_polls).push((endpoint, unresolved, submission.role));
            }
            Role::Draining { .. } => self
                .backlog
                .resubmit_transfers(&unresolved, &mut self.outbox),
            Role::Referred(mut referral) => {
                if !resolved.is_empty() || overloaded_count > 0 && !referral.is_repeated {
                    self.selector
                        .record_failure(now, referral.declined_by, Failure::Invalid);
                }
                if !declined.is_empty() {
                    let referral = referral.clone().with_decline();
                    (self.backlog).refer_transfers(declined, referral, &mut self.outbox);
                }
                if !answers.is_empty() {
                    referral.record_holder(endpoint);
                }
                (self.backlog).refer_transfers(unresolved, referral, &mut self.outbox);
            }
            // A validator that returns from an outage answers later, and a canary is one transfer.
            Role::Redundant
                if receipt_slot.is_some()
                    && submission.transfers.len() > 1
                    && now < submission.due_at + MAX_STALL_TIMEOUT =>
            {
                self.selector.record_needless_resend(now)
            }
            Role::Canary { .. } | Role::Copy | Role::LateCanary | Role::Redundant => {}
        }
        resolved
    }

    /// Returns what is due at `now`.
    pub fn poll_actions(&mut self, now: Time) -> Vec<Action> {
        let planned_wake_at = std::mem::replace(&mut self.outbox.wake_at, Time::MAX);
        self.outbox.now = now;
        self.outbox.poll_timer(self.expired_backoff.ends_at);
        for (endpoint, mut transfers, role) in std::mem::take(&mut self.expired_polls) {
            transfers.retain(|&id| self.backlog.contains_transfer(id));
            if !transfers.is_empty() {
                (self.backlog).send_submission(endpoint, transfers, role, now, &mut self.outbox);
            }
        }
        let get_delay = |endpoint: usize| self.selector.endpoints.states[endpoint].link_delay;
        for id in self.backlog.list_expired(get_delay, &mut self.outbox) {
            self.outbox.actions.push(Action::Cancel(id));
            self.handle_timeout(id);
        }
        self.backlog.repeat_referrals(&mut self.outbox);
        self.backlog.expire_requests(&mut self.outbox);
        self.backlog.abandon_transfers(
            self.submit_timeout,
            AbandonReason::Timeout,
            &mut self.outbox,
        );
        if self.selector.endpoints.are_all_unauthorized() {
            self.backlog.abandon_transfers(
                Duration::ZERO,
                AbandonReason::Unauthorized,
                &mut self.outbox,
            );
        }
        if self.backlog.is_empty()
            && self.selector.is_home_recovered()
            && !self.selector.endpoints.states[HOME].needs_canary
        {
            self.selector.start_route(now, HOME);
            self.drain_route(|_| now);
        }
        self.backlog.proved_slot = self.selector.endpoints.proved_slot;
        let wait = (self.get_longest_wait()).min(now.saturating_sub(self.backlog.finalized_since));
        (self.selector).detect_slowness(wait, self.backlog.window.open_bytes, &mut self.outbox);
        loop {
            self.backlog.window.stated_bytes = self.selector.get_stated_window_bytes();
            let timeout = self.selector.get_stall_timeout();
            let is_limited = |endpoint| self.selector.are_resends_limited(endpoint);
            for endpoint in
                (self.backlog).requeue_due_transfers(timeout, is_limited, &mut self.outbox)
            {
                self.selector.endpoints.suspect_endpoint(now, endpoint);
            }
            self.send_queued(planned_wake_at);
            let is_window_stated = self.backlog.window.stated_bytes.is_some();
            let is_blocked =
                (self.backlog).is_blocked(is_window_stated && now < self.overload_backoff.ends_at);
            self.backlog.window.record_usage(now, is_blocked);
            // Otherwise a validator could prevent every comparison by keeping its window closed.
            let is_held = is_blocked
                && (is_window_stated || self.backlog.window.is_backlogged(now))
                || now < self.get_gap_end();
            while is_held && self.try_send_canary(self.backlog.find_newest_transfer()) {}
            if !self.poll_late_canary() && !self.poll_route() {
                break;
            }
        }
        let margin = self.selector.latency.max(2 * self.timing.slot_interval)
            + (self.timing).get_queueing_delay(self.backlog.window.open_bytes);
        let rank_standbys = |holders| self.selector.rank_standbys(holders);
        let get_pause = |endpoint: usize| self.selector.endpoints.states[endpoint].overload_pause;
        while !self.selector.is_chain_backlogged(now)
            && self
                .backlog
                .copy_skipped_request(margin, rank_standbys, get_pause, &mut self.outbox)
        {}
        std::mem::take(&mut self.outbox.actions)
    }

    /// A referral has a short timeout, so its transfers count as pending while their validator answers probes.
    fn handle_timeout(&mut self, id: RequestId) {
        let (now, endpoints) = (self.outbox.now, &mut self.selector.endpoints);
        if let Some(endpoint) = self.backlog.find_referred_endpoint(id)
            && endpoints.states[endpoint].answered_at.is_some()
        {
            let due_at = endpoints.get_probe_time(endpoint, RECOVERY_PROBE_INTERVAL);
            endpoints.request_status_at(endpoint, due_at, &mut self.outbox);
            let submission = self.backlog.close_submission(id).expect("it is open");
            self.handle_answers(id, submission, &[TransferResponse::Pending]);
        } else {
            self.handle_response(now, id, Err(Failure::Unavailable));
        }
    }

    /// Compares the validators after the bank's last transfer was sent. Returns whether it replaced the route.
    fn poll_late_canary(&mut self) -> bool {
        let (now, previous) = (self.outbox.now, self.get_active_endpoint());
        if let Some((endpoint, id)) = self.selector.poll_late_canary(&mut self.outbox)
            && self.backlog.has_earlier_transfer(id)
        {
            self.outbox.counters.failover_count += 1;
            self.selector.record_fault(now);
            self.selector.start_route(now, endpoint);
            self.backlog.clear_progress(previous);
            self.drain_route(|_| now);
            self.backlog.resubmit_retries(&mut self.outbox);
            return true;
        }
        if (self.selector).needs_late_canary(now, || self.backlog.get_waiting_since())
            && let Some(id) = (self.backlog)
                .find_late_canary(now.saturating_sub(self.timing.get_late_threshold()))
            && let Some(endpoint) = self.selector.start_late_canary(now)
        {
            self.outbox.counters.resubmitted_transfer_count += 1;
            (self.backlog).send_submission(
                endpoint,
                vec![id],
                Role::LateCanary,
                now,
                &mut self.outbox,
            );
        }
        false
    }

    /// Returns whether it replaced the route.
    fn poll_route(&mut self) -> bool {
        let (now, previous) = (self.outbox.now, self.get_active_endpoint());
        let (window, has_late_probe) = (&self.backlog.window, self.selector.has_late_probe(now));
        let open_bytes = window.open_bytes;
        let Some(resend_delay) = self.selector.poll_route(
            self.backlog.get_waiting_since(),
            self.backlog.get_oldest_holders(),
            window,
            &mut self.outbox,
        ) else {
            let larger = (self.selector).find_larger_window(window.blocked_since, &mut self.outbox);
            return larger.map(|larger| self.leave_slow_route(larger)).is_some();
        };
        self.backlog.clear_progress(previous);
        self.drain_route(|_| now + resend_delay);
        self.previous_endpoint = (!resend_delay.is_zero()).then_some(previous);
        if self.get_active_endpoint() != previous {
            self.backlog.resubmit_retries(&mut self.outbox);
        }
        if (self.backlog.window.uplink).record_failover(open_bytes, has_late_probe) {
            self.backlog.cancel_previous_routes(&mut self.outbox);
        }
        true
    }

    fn get_longest_wait(&self) -> Duration {
        let now = self.outbox.now;
        now.saturating_sub(self.backlog.get_waiting_since().unwrap_or(now))
    }

    /// Fails over to `endpoint`, which has finalized a transfer sooner than the active validator.
    fn leave_slow_route(&mut self, endpoint: EndpointIndex) {
        self.outbox.counters.failover_count += 1;
        self.selector.record_fault(self.outbox.now);
        self.leave_working_route(endpoint);
    }

    /// Moves new transfers to `endpoint`. The open ones stay with the previous validator for as long
    /// as it usually needs.
    fn leave_working_route(&mut self, endpoint: EndpointIndex) {
        let timeout = self.selector.get_stall_timeout()
            + (self.timing).get_queueing_delay(self.backlog.window.open_bytes);
        // The wait in a halt is not that validator's, and a large bank's resends would prolong the backlog.
        let now = self.outbox.now;
        let is_backlogged =
            self.selector.is_chain_backlogged(now) && self.backlog.window.is_backlogged(now);
        let min_resend_at = (now + MAX_STALL_TIMEOUT) * is_backlogged.into();
        self.selector.start_route(now, endpoint);
        self.drain_route(|waiting_since| min_resend_at.max(waiting_since + timeout));
    }

    fn drain_route(&mut self, get_resend_time: impl Fn(Time) -> Time) {
        self.backlog.drain_route(get_resend_time);
        self.schedule.clear_samples();
        self.overload_backoff.reset_delay();
        (self.linger_until, self.emptied_at) = (Time::ZERO, Time::ZERO);
    }

    /// Returns when the next request is due, or `None` if nothing can be sent.
    fn find_send_time(&self) -> Option<Time> {
        let submitted_at = self
            .backlog
            .find_sendable_time()
            .filter(|_| !self.selector.is_active_failed())?;
        let send_at = match self.schedule.find_send_time(submitted_at) {
            Some(send_at) if self.backlog.queue.timely_bytes >= Self::FULL_REQUEST_BYTES => {
                send_at.min(self.linger_until.max(self.emptied_at + EARLY_SEND_INTERVAL))
            }
            Some(send_at) => send_at,
            None => self.linger_until,
        };
        Some((send_at.max(self.overload_backoff.ends_at)).max(self.get_gap_end()))
    }

    /// Returns the time before which no small request follows the open ones. So a validator that is slow, or
    /// whose chain is halted, gets fewer and larger requests, and its first receipts end the wait.
    fn get_gap_end(&self) -> Time {
        let open_since = (self.backlog.find_open_since()).filter(|_| {
            let queue = &self.backlog.queue;
            queue.timely_bytes < Self::FULL_REQUEST_BYTES
                && queue.iter_heads().all(|(lane, _)| lane == Lane::Timely)
        });
        let Some(open_since) = open_since else {
            return Time::ZERO;
        };
        let pause = self.selector.endpoints.states[self.get_active_endpoint()].overload_pause;
        let open_since = open_since.max(self.selector.get_resolution_time());
        self.emptied_at
            + (self.timing).get_request_gap(self.emptied_at.saturating_sub(open_since), pause)
    }

    /// Sends `transfer` as a canary if one is due, and returns whether it did.
    fn try_send_canary(&mut self, transfer: Option<TransferId>) -> bool {
        let start_canary = |id| Some((self.selector.start_canary(self.outbox.now)?, id));
        let Some((endpoint, id)) = transfer.and_then(start_canary) else {
            return false;
        };
        let timeout = self.selector.get_stall_timeout();
        (self.backlog).send_canary(endpoint, id, timeout, &mut self.outbox);
        true
    }

    fn send_queued(&mut self, planned_wake_at: Time) {
        let (now, slot_interval) = (self.outbox.now, self.timing.slot_interval);
        while let Some(send_at) = self.find_send_time()
            && self.outbox.poll_timer(send_at)
        {
            if self.try_send_canary(self.backlog.find_next_new_transfer()) {
                continue;
            }
            // Only a timer's lateness predicts that of the next send time.
            let due_at = if send_at == planned_wake_at {
                send_at.max(now.saturating_sub(slot_interval))
            } else {
                now
            };
            let transfers = self.backlog.take_queued(now.saturating_sub(slot_interval));
            let (endpoint, role) = (
                self.selector.get_active_endpoint(),
                Role::Active { is_copied: false },
            );
            self.backlog
                .send_submission(endpoint, transfers, role, due_at, &mut self.outbox);
            let seal_at = self.schedule.find_seal_time(due_at);
            self.selector
                .expect_seal(seal_at.unwrap_or(now + slot_interval));
            if let Some(seal_at) = seal_at.filter(|seal_at| *seal_at < now + SEAL_JITTER) {
                self.selector.expect_seal(seal_at + slot_interval);
            }
            if self.get_queued_bytes() == 0 && self.backlog.find_sendable_time().is_none() {
                self.emptied_at = now;
                self.linger_until = now + self.timing.get_linger(self.get_longest_wait());
            }
        }
    }
}
