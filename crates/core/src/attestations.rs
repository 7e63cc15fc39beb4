//! Attestations (R9): gathers `f + 1` signatures on an assertion, and signs those of peers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use delmora_types::{Assertion, Hash, Signature, ValidatorIndex, build_attestation_message};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::timers::Timer;
use crate::timing::{ATTESTATION_TIMEOUT_MS, get_attestation_pause_ms};
use crate::{Action, Committee, Event, Message};

/// Limit on one validator's open assertions, both where they originate and where they are checked.
const MAX_OPEN_ASSERTIONS: usize = 16;

struct OwnRequest {
    /// All signers belong to this one set.
    committee: Arc<Committee>,
    deadline_ms: u64,
    signatures: BTreeMap<ValidatorIndex, Signature>,
}

#[derive(Default)]
struct Requester {
    /// Assertions with their deadlines, oldest first.
    queue: VecDeque<(Assertion, u64)>,
    /// The fair queueing time at which its next check starts.
    virtual_time_ms: u64,
}

struct RunningCheck {
    requester: ValidatorIndex,
    started_ms: u64,
}

#[derive(Default)]
pub(crate) struct Attestations {
    own_requests: BTreeMap<Hash, OwnRequest>,
    requesters: BTreeMap<ValidatorIndex, Requester>,
    /// The `virtual_time_ms` at which the latest check started.
    virtual_time_ms: u64,
    running_check: Option<RunningCheck>,
    next_check_ms: u64,
}

impl Attestations {
    /// Asks every validator, this one included, to attest `assertion`.
    pub fn request_attestations(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        assertion: Assertion,
    ) {
        let digest = assertion.compute_digest();
        if self.own_requests.contains_key(&digest) {
            return;
        }
        if self.own_requests.len() == MAX_OPEN_ASSERTIONS {
            return outbox.emit_action(Action::FinishAttestations {
                digest,
                signatures: None,
            });
        }
        let request = OwnRequest {
            committee: context.committee.clone(),
            deadline_ms: context.now.monotonic_ms + ATTESTATION_TIMEOUT_MS,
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
        outbox: &mut Outbox,
        signer: ValidatorIndex,
        digest: Hash,
        signature: Signature,
    ) {
        let Some(request) = self
            .own_requests
            .get_mut(&digest)
            .filter(|request| request.committee.has_validator(signer))
        else {
            return;
        };
        request.signatures.insert(signer, signature);
        if request.signatures.len() > request.committee.get_max_faults() {
            outbox.count_event(Event::AssertionAttested);
            let request = self.own_requests.remove(&digest);
            let signatures = request.map(|request| request.signatures.into_iter().collect());
            outbox.emit_action(Action::FinishAttestations { digest, signatures });
        }
    }

    pub fn handle_request(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        assertion: Assertion,
    ) {
        let queue = &mut self.requesters.entry(sender).or_default().queue;
        if queue.len() == MAX_OPEN_ASSERTIONS {
            queue.pop_front();
        }
        queue.push_back((assertion, context.now.monotonic_ms + ATTESTATION_TIMEOUT_MS));
    }

    /// Ends the running check. `confirmed_digest` is that of its assertion, if it holds.
    pub fn finish_check(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        confirmed_digest: Option<Hash>,
    ) {
        let RunningCheck {
            requester,
            started_ms,
        } = self
            .running_check
            .take()
            .expect("each check is reported once");
        let duration_ms = context.now.monotonic_ms - started_ms;
        self.next_check_ms = context.now.monotonic_ms + get_attestation_pause_ms(duration_ms);
        self.requesters
            .entry(requester)
            .or_default()
            .virtual_time_ms = self.virtual_time_ms + duration_ms + 1;
        if let Some(digest) = confirmed_digest {
            let signature = context
                .signer
                .sign(&build_attestation_message(&context.network_id, &digest));
            outbox.send_message(vec![requester], Message::Attestation { digest, signature });
        }
    }

    /// Ends own requests at their deadline, and starts the check of the least served requester.
    pub fn run_due_work(&mut self, context: &Context, outbox: &mut Outbox) {
        let now_ms = context.now.monotonic_ms;
        for (digest, _) in
            (self.own_requests).extract_if(.., |_, request| request.deadline_ms <= now_ms)
        {
            outbox.emit_action(Action::FinishAttestations {
                digest,
                signatures: None,
            });
        }
        if self.running_check.is_some() {
            return;
        }
        self.requesters.retain(|_, requester| {
            requester
                .queue
                .retain(|(_, deadline_ms)| *deadline_ms > now_ms);
            !requester.queue.is_empty() || requester.virtual_time_ms > self.virtual_time_ms
        });
        // The requester may have finalized a slot a moment before this validator.
        let is_checkable = |(assertion, _): &(Assertion, u64)| !matches!(assertion, Assertion::Outcomes { slot, .. } if *slot > context.chain.get_finalized());
        let waiting = (self.requesters.iter_mut())
            .filter(|(_, requester)| requester.queue.front().is_some_and(is_checkable));
        if let Some((&index, requester)) =
            waiting.min_by_key(|(_, requester)| requester.virtual_time_ms)
            && (outbox.timers)
                .poll_deadline(Timer::Attestation, self.next_check_ms, context.now)
                .is_ready()
            && let Some((assertion, _)) = requester.queue.pop_front()
        {
            self.virtual_time_ms = self.virtual_time_ms.max(requester.virtual_time_ms);
            self.running_check = Some(RunningCheck {
                requester: index,
                started_ms: now_ms,
            });
            outbox.emit_action(Action::CheckAssertion(assertion));
        }
    }
}
