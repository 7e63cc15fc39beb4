//! Attestations (R9): gathers the signatures that prove an assertion, and signs those of peers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use delmora_types::{Assertion, Hash, Signature, ValidatorIndex, build_attestation_message};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::timing::{self, ASSERTION_QUEUE_TIMEOUT_MS, get_attestation_pause_ms};
use crate::{Action, CheckScope, Committee, Event, Message};

/// Limit on one validator's open assertions of each [`CheckScope`], both where they originate and where they are checked.
const MAX_OPEN_ASSERTIONS: usize = 16;

struct OwnRequest {
    scope: CheckScope,
    /// All signers belong to this one set.
    committee: Arc<Committee>,
    threshold: usize,
    sent_ms: u64,
    timeout_ms: u64,
    signatures: BTreeMap<ValidatorIndex, Signature>,
}

impl OwnRequest {
    /// Returns whether the request has `threshold` signatures afterwards.
    fn add_signature(&mut self, signer: ValidatorIndex, signature: Signature) -> bool {
        if self.committee.has_validator(signer) {
            self.signatures.insert(signer, signature);
        }
        self.signatures.len() >= self.threshold
    }
}

struct QueuedAssertion {
    assertion: Assertion,
    deadline_ms: u64,
    /// The latest end of its absences' attempts, if it has any.
    end_ms: Option<u64>,
}

impl QueuedAssertion {
    /// The requester may have finalized a slot a moment before this validator, whose check would
    /// then fail. A quorum cannot spare its signature.
    fn is_checkable(&self, context: &Context) -> bool {
        match self.assertion {
            Assertion::Outcomes { slot, .. } => slot <= context.chain.get_finalized(),
            Assertion::Coverage(claim) => claim.last_slot <= context.chain.get_finalized(),
            Assertion::Absences(_) => {
                let next_start_ms = context.chain.state.get_next_start_ms();
                // One that is further ahead is refused at once, so that it delays no later one.
                let waiting_ms = next_start_ms..next_start_ms + ASSERTION_QUEUE_TIMEOUT_MS;
                self.end_ms
                    .is_none_or(|end_ms| !waiting_ms.contains(&end_ms))
            }
        }
    }
}

/// A validator's coverage claims have a queue of their own. Any member can repeat them at will, and
/// they must not delay the absences that decide other members' transfers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RequesterKey {
    validator: ValidatorIndex,
    is_coverage: bool,
}

#[derive(Default)]
struct Requester {
    /// Oldest first.
    queue: VecDeque<QueuedAssertion>,
    /// The fair queueing time at which its next check starts.
    virtual_time_ms: u64,
}

struct RunningCheck {
    requester: RequesterKey,
    started_ms: u64,
}

#[derive(Default)]
pub(crate) struct Attestations {
    own_requests: BTreeMap<Hash, OwnRequest>,
    /// Each with the end of its retention. Their late attestations raise `latency_ms`.
    timed_out_requests: BTreeMap<Hash, (OwnRequest, u64)>,
    timeout_count: u64,
    /// The time that recent requests needed for their signatures.
    latency_ms: u64,
    /// By [`CheckScope`], so that a hung cold store delays only the checks that may read it.
    queues: [CheckQueue; CheckScope::ALL.len()],
}

/// Runs one check at a time. It shares that time equally between coverage claims and the other
/// assertions, and each part among the requesters.
#[derive(Default)]
struct CheckQueue {
    requesters: BTreeMap<RequesterKey, Requester>,
    /// The `virtual_time_ms` at which the latest check started.
    virtual_time_ms: u64,
    /// The time of the last check of a coverage, minus that of the checks since.
    coverage_lead_ms: u64,
    running_check: Option<RunningCheck>,
    next_check_ms: u64,
}

impl Attestations {
    /// Asks every validator, this one included, to attest `assertion`, whose local check needs `scope`.
    pub fn request_attestations(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        scope: CheckScope,
        assertion: Assertion,
    ) {
        let digest = assertion.compute_digest();
        if self.own_requests.contains_key(&digest) {
            return;
        }
        let open_requests = self.own_requests.values();
        if open_requests
            .filter(|request| request.scope == scope)
            .count()
            == MAX_OPEN_ASSERTIONS
        {
            return outbox.emit_action(Action::FinishAttestations {
                digest,
                signatures: None,
            });
        }
        let request = OwnRequest {
            scope,
            committee: context.committee.clone(),
            threshold: assertion.get_threshold(&context.committee),
            sent_ms: context.now.monotonic_ms,
            timeout_ms: timing::get_attestation_timeout_ms(self.latency_ms),
            signatures: BTreeMap::new(),
        };
        self.own_requests.insert(digest, request);
        outbox.send_message(
            context.committee.iter_validators().collect(),
            Message::AttestationRequest(assertion),
        );
    }

    pub fn handle_attestation(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        signer: ValidatorIndex,
        digest: Hash,
        signature: Signature,
    ) {
        let now_ms = context.now.monotonic_ms;
        if let Some(request) = self.own_requests.get_mut(&digest)
            && request.add_signature(signer, signature)
        {
            outbox.count_event(Event::AssertionAttested);
            self.latency_ms = (now_ms - request.sent_ms).max(self.latency_ms / 2);
            let request = self.own_requests.remove(&digest);
            let signatures = request.map(|request| request.signatures.into_iter().collect());
            outbox.emit_action(Action::FinishAttestations { digest, signatures });
        }
        if let Some((request, _)) = self.timed_out_requests.get_mut(&digest)
            && request.add_signature(signer, signature)
        {
            // Faulty signers choose their delay, so the timeout at most doubles.
            self.latency_ms = self.latency_ms.max(request.timeout_ms);
            self.timed_out_requests.remove(&digest);
        }
    }

    pub fn handle_request(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        assertion: Assertion,
    ) {
        // The assertions of both scopes enter this queue.
        let max_length = CheckScope::ALL.len() * MAX_OPEN_ASSERTIONS;
        self.queues[CheckScope::LiveIndex as usize]
            .push_assertion(context, sender, assertion, max_length);
    }

    /// Moves the running check of the live index, whose assertion is `assertion`, to the history's queue.
    pub fn defer_check(&mut self, context: &Context, assertion: Assertion) {
        let requester = self.queues[CheckScope::LiveIndex as usize].finish_check(context);
        self.queues[CheckScope::History as usize].push_assertion(
            context,
            requester,
            assertion,
            MAX_OPEN_ASSERTIONS,
        );
    }

    /// Ends the running check of `scope`. `confirmed_digest` is that of its assertion, if it holds.
    pub fn finish_check(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        scope: CheckScope,
        confirmed_digest: Option<Hash>,
    ) {
        let requester = self.queues[scope as usize].finish_check(context);
        if let Some(digest) = confirmed_digest {
            let signature = context
                .signer
                .sign(&build_attestation_message(&context.network_id, &digest));
            outbox.send_message(vec![requester], Message::Attestation { digest, signature });
        }
    }

    /// Ends own requests at their timeout, and starts the checks that are due.
    pub fn run_due_work(&mut self, context: &Context, outbox: &mut Outbox) {
        let now_ms = context.now.monotonic_ms;
        for (digest, request) in (self.own_requests).extract_if(.., |_, request| {
            request.sent_ms + request.timeout_ms <= now_ms
        }) {
            outbox.emit_action(Action::FinishAttestations {
                digest,
                signatures: None,
            });
            (self.timed_out_requests).retain(|_, (_, retain_until_ms)| now_ms < *retain_until_ms);
            self.timed_out_requests.entry(digest).or_insert_with(|| {
                self.timeout_count += 1;
                let retention_ms = timing::get_request_retention_ms(self.timeout_count);
                (request, now_ms + retention_ms)
            });
        }
        for scope in CheckScope::ALL {
            self.queues[scope as usize].start_due_check(context, outbox, scope);
        }
    }
}

impl CheckQueue {
    fn push_assertion(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        assertion: Assertion,
        max_length: usize,
    ) {
        let key = RequesterKey {
            validator: sender,
            is_coverage: matches!(assertion, Assertion::Coverage(_)),
        };
        let queue = &mut self.requesters.entry(key).or_default().queue;
        let deadline_ms = context.now.monotonic_ms + ASSERTION_QUEUE_TIMEOUT_MS;
        // One signature answers both requests. Repeats could otherwise displace every other assertion.
        if let Some(queued) = (queue.iter_mut()).find(|queued| queued.assertion == assertion) {
            queued.deadline_ms = deadline_ms;
            return;
        }
        if queue.len() == max_length {
            queue.pop_front();
        }
        let end_ms = match &assertion {
            Assertion::Absences(claims) => (claims.iter())
                .filter_map(|claim| context.chain.state.find_end_ms(claim))
                .max(),
            Assertion::Outcomes { .. } | Assertion::Coverage(_) => None,
        };
        queue.push_back(QueuedAssertion {
            assertion,
            deadline_ms,
            end_ms,
        });
    }

    /// Ends the running check, and returns its requester.
    fn finish_check(&mut self, context: &Context) -> ValidatorIndex {
        let RunningCheck {
            requester,
            started_ms,
        } = self
            .running_check
            .take()
            .expect("each check is reported once");
        let duration_ms = context.now.monotonic_ms - started_ms;
        self.next_check_ms = context.now.monotonic_ms + get_attestation_pause_ms(duration_ms);
        self.coverage_lead_ms = match requester.is_coverage {
            true => duration_ms + 1,
            false => self.coverage_lead_ms.saturating_sub(duration_ms + 1),
        };
        self.requesters
            .entry(requester)
            .or_default()
            .virtual_time_ms = self.virtual_time_ms + duration_ms + 1;
        requester.validator
    }

    /// Starts the check of the least served requester.
    fn start_due_check(&mut self, context: &Context, outbox: &mut Outbox, scope: CheckScope) {
        let now_ms = context.now.monotonic_ms;
        if self.running_check.is_some() {
            return;
        }
        self.requesters.retain(|_, requester| {
            requester.queue.retain(|queued| queued.deadline_ms > now_ms);
            !requester.queue.is_empty() || requester.virtual_time_ms > self.virtual_time_ms
        });
        let is_checkable = |queued: &QueuedAssertion| queued.is_checkable(context);
        let waiting = (self.requesters.iter_mut())
            .filter(|(_, requester)| requester.queue.front().is_some_and(is_checkable));
        let is_coverage_due = self.coverage_lead_ms == 0;
        if let Some((&key, requester)) = waiting.min_by_key(|(key, requester)| {
            (
                key.is_coverage != is_coverage_due,
                requester.virtual_time_ms,
            )
        }) && (outbox.timers)
            .poll_deadline(Timer::Attestation, self.next_check_ms, context.now)
            .is_ready()
            && let Some(QueuedAssertion { assertion, .. }) = requester.queue.pop_front()
        {
            self.virtual_time_ms = self.virtual_time_ms.max(requester.virtual_time_ms);
            self.running_check = Some(RunningCheck {
                requester: key,
                started_ms: now_ms,
            });
            outbox.emit_action(Action::CheckAssertion(scope, assertion));
        }
    }
}
