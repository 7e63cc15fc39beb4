//! Joins the backlog of transfers to the choice of validator.

use std::time::Duration;

use delmora_types::api::SealSchedule;

use super::backlog::{Backlog, MAX_REQUEST_TRANSFER_COUNT, Role, Submission};
use super::message::{
    AbandonReason, Action, Answer, Counters, EndpointIndex, FailoverStrategy, Failure, HOME,
    RequestId, Response, Time, TransferId,
};
use super::outbox::Outbox;
use super::selector::{Demand, Selector};
use super::send_schedule::SendSchedule;
use super::timing::{RETRY_DELAY, Timing};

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
    /// How the onset of a failure is handled.
    pub strategy: FailoverStrategy,
}

/// The state machine. Call [`Self::poll_actions`] after any input, and at [`Self::get_wake_time`].
/// Times must not decrease.
pub struct Failover {
    timing: Timing,
    submit_timeout: Duration,
    strategy: FailoverStrategy,
    backlog: Backlog,
    selector: Selector,
    schedule: SendSchedule,
    outbox: Outbox,
    linger_until: Time,
    /// No request is sent before this time, because the validator is overloaded.
    paused_until: Time,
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
            strategy: config.strategy,
            backlog: Backlog::new(),
            selector: Selector::new(config.regions, timing),
            schedule: SendSchedule::new(config.slot_interval),
            outbox: Outbox::default(),
            linger_until: Time::ZERO,
            paused_until: Time::ZERO,
        }
    }

    /// Queues a transfer. It ends exactly once: in [`Self::handle_response`] or by [`Action::Abandon`].
    pub fn add_transfer(&mut self, submitted_at: Time, byte_size: usize) -> TransferId {
        self.backlog.add_transfer(submitted_at, byte_size)
    }

    /// Returns the bytes that wait for a request. While they are between 1 and
    /// [`Self::FULL_REQUEST_BYTES`], a new transfer does not change the wake time.
    pub fn get_queued_bytes(&self) -> usize {
        self.backlog.queued_bytes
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
        let Some(endpoint) =
            endpoint.or_else(|| self.selector.endpoints.handle_response(now, id, &result))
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
                if self.selector.record_response(now, endpoint) {
                    self.drain_route(now + self.selector.get_stall_timeout());
                }
            }
        }
        match (submission, result) {
            (
                Some(submission),
                Ok(Response::Submit {
                    answers,
                    seal_schedule,
                }),
            ) => self.handle_answers(submission, &answers, seal_schedule),
            (Some(submission), _) => self.handle_answers(submission, &[], None),
            (None, _) => Vec::new(),
        }
    }

    /// A transfer without an answer counts as pending.
    fn handle_answers(
        &mut self,
        submission: Submission,
        answers: &[Answer],
        seal_schedule: Option<SealSchedule>,
    ) -> Vec<(usize, TransferId)> {
        let (now, endpoint) = (self.outbox.now, submission.endpoint);
        let (mut resolved, mut unresolved, mut declined) = (Vec::new(), Vec::new(), Vec::new());
        let (mut receipt_slot, mut overloaded_count) = (None, 0);
        let mut waiting_since = now;
        for (index, &id) in submission.transfers.iter().enumerate() {
            let answer = answers.get(index).copied().unwrap_or(Answer::Pending);
            if let Answer::Finalized(slot) = answer {
                receipt_slot = receipt_slot.max(Some(slot));
            }
            overloaded_count += u64::from(answer == Answer::Overloaded);
            match answer {
                _ if !self.backlog.is_unresolved(&submission, id) => {}
                Answer::Finalized(_) | Answer::Refused => {
                    waiting_since = waiting_since
                        .min(self.backlog.get_transfer_waiting_since(id).unwrap_or(now));
                    self.backlog.resolve_transfer(id);
                    resolved.push((index, id));
                }
                Answer::Declined if matches!(submission.role, Role::Active { .. }) => {
                    declined.push(id)
                }
                Answer::Declined | Answer::Pending | Answer::Overloaded => unresolved.push(id),
            }
        }
        self.outbox.counters.overloaded_transfer_count += overloaded_count;
        if let Some(slot) = receipt_slot {
            self.selector.record_receipt(now, endpoint, slot);
        }
        match submission.role {
            Role::Active { is_hedged } => {
                if let Some(seal_schedule) = seal_schedule {
                    self.schedule
                        .update_times(submission.due_at, &seal_schedule);
                }
                if !resolved.is_empty() && !is_hedged {
                    self.selector.record_resolution(now, waiting_since);
                }
                if overloaded_count > 0 {
                    self.backlog.shrink_window();
                    self.paused_until = now + RETRY_DELAY;
                }
                self.backlog.schedule_retry(now, unresolved);
                let declined = self.backlog.withdraw_transfers(declined);
                self.backlog.refer_transfers(
                    declined,
                    endpoint,
                    self.selector.get_standbys(),
                    &mut self.outbox,
                );
            }
            // The receipt of a repeat shows nothing about the validator's links to its peers.
            Role::Trial { known_slot, .. } if receipt_slot > Some(known_slot) => self.return_home(),
            Role::Trial { .. } if !unresolved.is_empty() => {
                self.selector.record_failed_trial(now);
                self.backlog
                    .resubmit_transfers(&unresolved, &mut self.outbox);
            }
            Role::Draining { .. } => self
                .backlog
                .resubmit_transfers(&unresolved, &mut self.outbox),
            Role::Referred {
                declined_by,
                remaining,
            } => {
                if !resolved.is_empty() || overloaded_count > 0 {
                    self.selector
                        .record_failure(now, declined_by, Failure::Invalid);
                }
                self.backlog
                    .refer_transfers(unresolved, declined_by, &remaining, &mut self.outbox);
            }
            Role::Trial { .. } | Role::Redundant => {}
        }
        resolved
    }

    /// Returns what is due at `now`.
    pub fn poll_actions(&mut self, now: Time) -> Vec<Action> {
        let planned_wake_at = std::mem::replace(&mut self.outbox.wake_at, Time::MAX);
        self.outbox.now = now;
        for id in self.backlog.list_expired(&mut self.outbox) {
            self.outbox.actions.push(Action::Cancel(id));
            self.handle_response(now, id, Err(Failure::Unavailable));
        }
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
        let is_idle = self.backlog.get_waiting_since().is_none();
        if is_idle
            && self.selector.is_home_recovered(now)
            && !self.selector.endpoints.states[HOME].needs_trial
        {
            self.return_home();
        }
        loop {
            if self.backlog.requeue_due_transfers(&mut self.outbox) {
                self.selector.record_failed_trial(now);
            }
            self.send_queued(planned_wake_at);
            let demand = Demand {
                waiting_since: self.backlog.get_waiting_since(),
                second_waiting_since: self.backlog.get_second_waiting_since(),
                submitted_at: self.backlog.get_first_submitted_at(),
                open_bytes: self.backlog.open_bytes,
            };
            if !self.selector.poll_route(demand, &mut self.outbox) {
                break;
            }
            self.drain_route(now);
        }
        if self.strategy == FailoverStrategy::Hedge
            && self.get_longest_wait() < self.timing.get_hedge_limit()
            && let Some(endpoint) = self.selector.select_hedge_endpoint(now)
        {
            self.backlog.hedge_submissions(
                endpoint,
                self.timing.get_hedge_delay(),
                &mut self.outbox,
            );
        }
        std::mem::take(&mut self.outbox.actions)
    }

    fn get_longest_wait(&self) -> Duration {
        let now = self.outbox.now;
        now.saturating_sub(self.backlog.get_waiting_since().unwrap_or(now))
    }

    fn return_home(&mut self) {
        if self.selector.get_active_endpoint() != HOME {
            self.selector.start_route(self.outbox.now, HOME);
            self.drain_route(self.outbox.now + self.selector.get_stall_timeout());
        }
    }

    fn drain_route(&mut self, resend_at: Time) {
        self.backlog.drain_route(resend_at);
        self.schedule.clear_samples();
        (self.linger_until, self.paused_until) = (Time::ZERO, Time::ZERO);
    }

    /// Returns when the next request is due, or `None` if nothing can be sent.
    fn find_send_time(&self) -> Option<Time> {
        let submitted_at = self
            .backlog
            .find_sendable_time()
            .filter(|_| !self.selector.is_active_failed())?;
        let send_at = match self.schedule.find_send_time(submitted_at) {
            Some(send_at) if self.backlog.queued_bytes >= Self::FULL_REQUEST_BYTES => {
                send_at.min(self.linger_until)
            }
            Some(send_at) => send_at,
            None => self.linger_until,
        };
        Some(send_at.max(self.paused_until))
    }

    fn send_queued(&mut self, planned_wake_at: Time) {
        let (now, slot_interval) = (self.outbox.now, self.timing.slot_interval);
        while let Some(send_at) = self.find_send_time()
            && self.outbox.poll_timer(send_at)
        {
            let stall_timeout = self.selector.get_stall_timeout();
            if self.selector.is_home_recovered(now)
                && self.get_longest_wait() < stall_timeout
                && !self.backlog.has_trial()
            {
                // The active validator is not responsible for this transfer before `resend_at`.
                let queued_at = self.backlog.find_sendable_time().unwrap_or(now);
                let resend_at = queued_at.max(now.saturating_sub(slot_interval)) + stall_timeout;
                let transfers = self.backlog.take_queued(1, resend_at);
                let role = Role::Trial {
                    resend_at,
                    known_slot: self.selector.endpoints.proved_slot,
                };
                self.backlog
                    .send_submission(HOME, transfers, role, now, &mut self.outbox);
                self.outbox.poll_timer(resend_at);
                continue;
            }
            // Only a timer's lateness predicts that of the next send time.
            let due_at = if send_at == planned_wake_at {
                send_at.max(now.saturating_sub(slot_interval))
            } else {
                now
            };
            let transfers = self.backlog.take_queued(
                MAX_REQUEST_TRANSFER_COUNT,
                now.saturating_sub(slot_interval),
            );
            let (endpoint, role) = (
                self.selector.get_active_endpoint(),
                Role::Active { is_hedged: false },
            );
            self.backlog
                .send_submission(endpoint, transfers, role, due_at, &mut self.outbox);
            if self.strategy == FailoverStrategy::Probe {
                self.selector.expect_seal(
                    self.schedule
                        .find_seal_time(due_at)
                        .unwrap_or(now + slot_interval),
                );
            }
            if self.backlog.queued_bytes == 0 {
                self.linger_until = now + self.timing.get_linger(self.get_longest_wait());
            }
        }
    }
}
