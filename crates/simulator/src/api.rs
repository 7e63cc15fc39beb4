//! A model of one validator's API: its table of pending transfers, and the requests that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use delmora_api::{Limits, Quota};
use delmora_client::failover::{RequestId, Response, TransferResponse};
use delmora_execution::decide_transfer;
use delmora_types::api::{FlowState, Impairment, SealSchedule};
use delmora_types::{AbsenceClaim, ChainState, MemberId, Outcome, Slot, Transfer, TransferKey};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::chain::Chain;
use crate::scenario::START_WALL_MS;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Where the response to a request goes.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub bank: usize,
    pub request: RequestId,
    /// Whether this is a submission that ends once the validator is impaired.
    pub needs_impairment_response: bool,
}

pub(crate) enum ApiRequest {
    Submit(Vec<Transfer>),
    Status,
    Proof(Slot),
}

/// What an open request waits for.
pub(crate) enum Condition {
    Results {
        /// Each with its `expires_at_ms`.
        keys: Vec<(TransferKey, u64)>,
        answers: Vec<TransferResponse>,
        admitted_at_ms: u64,
    },
    Proof(Slot),
}

impl Condition {
    fn holds_at(&self, published: Slot) -> bool {
        match self {
            Self::Results { answers, .. } => !answers.contains(&TransferResponse::Pending),
            Self::Proof(slot) => *slot <= published,
        }
    }
}

pub(crate) struct OpenRequest {
    pub caller: Caller,
    pub condition: Condition,
    pub deadline_ms: u64,
}

/// Returns whether no block after `state` applies the attempt.
fn has_ended(state: &ChainState, key: TransferKey, expires_at_ms: u64) -> bool {
    state.find_end_ms(&AbsenceClaim { key, expires_at_ms }) < Some(state.get_next_start_ms())
}

pub(crate) struct Api {
    /// The highest slot with receipts.
    pub published: Slot,
    /// Later slots that have an execution certificate or a checkpoint.
    proved_slots: BTreeSet<Slot>,
    /// Requests that the process has yet to read.
    pub unread_requests: Vec<(Caller, ApiRequest)>,
    open_requests: Vec<OpenRequest>,
    /// No open request ends before this time, unless a slot is published.
    next_deadline_ms: u64,
    /// The debtor, size and deadline of each pending transfer.
    pending: FxHashMap<TransferKey, (MemberId, usize, u64)>,
    /// The production quota, on a clock that is the virtual one plus `epoch`.
    quota: Quota,
    epoch: Instant,
    impairment: Option<Impairment>,
}

impl Api {
    pub fn new(member_count: usize) -> Self {
        Self {
            published: Slot(0),
            proved_slots: BTreeSet::new(),
            unread_requests: Vec::new(),
            open_requests: Vec::new(),
            next_deadline_ms: 0,
            pending: FxHashMap::default(),
            quota: Quota::new(&Limits::default(), member_count),
            epoch: Instant::now(),
            impairment: None,
        }
    }

    pub fn set_impairment(&mut self, impairment: Option<Impairment>) {
        (self.impairment, self.next_deadline_ms) = (impairment, 0);
    }

    /// Returns the flow control headers of a response to `_member`.
    pub fn get_flow_state(&self, _member: MemberId) -> FlowState {
        FlowState {
            impairment: self.impairment,
            ..FlowState::default()
        }
    }

    /// Returns whether the quota admits `transfer`, which is known before its verification.
    pub fn has_capacity(&self, transfer: &Transfer, now_ms: u64) -> bool {
        let (transfer, byte_size) = (transfer.as_ref(), transfer.get_pending_size());
        let member = transfer.get_debtor_member();
        let remaining_ms = transfer
            .get_expires_at_ms()
            .saturating_sub(START_WALL_MS + now_ms);
        self.quota.has_capacity(member, byte_size)
            && self.quota.can_meet_deadline(member, remaining_ms)
    }

    /// Returns the first answer to each of `transfers`, and retains those that the core must get.
    pub fn admit_transfers(
        &mut self,
        chain: &Chain,
        transfers: &mut Vec<Transfer>,
        now_ms: u64,
    ) -> Vec<TransferResponse> {
        let (mut answers, state) = (Vec::new(), chain.get_state(self.published));
        transfers.retain(|transfer| {
            let key = transfer.as_ref().get_key();
            let is_pending = self.pending.contains_key(&key);
            let expires_at_ms = transfer.as_ref().get_expires_at_ms();
            let answer = match chain.find_applied_slot(key, self.published) {
                Some(slot) => TransferResponse::Finalized(slot),
                None if has_ended(state, key, expires_at_ms) => TransferResponse::Refused,
                None if matches!(
                    decide_transfer(state, transfer.as_ref(), START_WALL_MS + now_ms, None),
                    Outcome::Early | Outcome::OverQuota | Outcome::Unmigrated
                ) =>
                {
                    TransferResponse::Declined
                }
                None if is_pending || self.has_capacity(transfer, now_ms) => {
                    TransferResponse::Pending
                }
                None => TransferResponse::Overloaded,
            };
            answers.push(answer);
            let is_new = answer == TransferResponse::Pending && !is_pending;
            if is_new {
                self.insert_transfer(transfer);
            }
            is_new
        });
        answers
    }

    /// Charges `transfer` until the core releases it.
    pub fn insert_transfer(&mut self, transfer: &Transfer) {
        let (transfer, byte_size) = (transfer.as_ref(), transfer.get_pending_size());
        let (member, expires_at_ms) = (transfer.get_debtor_member(), transfer.get_expires_at_ms());
        self.quota.charge_bytes(member, byte_size);
        (self.pending).insert(transfer.get_key(), (member, byte_size, expires_at_ms));
    }

    pub fn release_quota(&mut self, byte_counts: BTreeMap<MemberId, usize>) {
        for (member, byte_count) in byte_counts {
            self.quota.release_bytes(member, byte_count);
        }
    }

    pub fn add_request(&mut self, request: OpenRequest) {
        let is_complete = request.condition.holds_at(self.published) || self.impairment.is_some();
        self.next_deadline_ms =
            self.next_deadline_ms
                .min(if is_complete { 0 } else { request.deadline_ms });
        self.open_requests.push(request);
    }

    pub fn record_proof(&mut self, slot: Slot) {
        self.proved_slots.insert(slot);
    }

    /// Returns the highest slot through `executed` whose chain hash a proof or an anchor gives (R7).
    pub fn take_proved_slot(&mut self, executed: Slot, window: u64) -> Slot {
        self.proved_slots
            .extract_if(..=executed, |_| true)
            .fold(executed.saturating_sub(window), Slot::max)
    }

    pub fn publish_through(&mut self, chain: &Chain, slot: Slot, now_ms: u64) {
        self.quota
            .record_block(self.epoch + Duration::from_millis(now_ms));
        let blocks =
            (self.published.next().0..=slot.0).filter_map(|slot| chain.get_block(Slot(slot)));
        let refused: FxHashSet<_> = (blocks.flat_map(|finalized| finalized.iter_outcomes()))
            .filter(|(_, outcome)| matches!(outcome, Outcome::OverQuota | Outcome::Unmigrated))
            .map(|(transfer, _)| transfer.get_key())
            .collect();
        let state = chain.get_state(slot);
        (self.published, self.next_deadline_ms) = (slot, 0);
        self.pending
            .retain(|key, (member, byte_count, expires_at_ms)| {
                let is_applied = chain.is_applied_through(*key, slot);
                if is_applied {
                    self.quota.record_finalized(*member, *byte_count);
                }
                !is_applied && !refused.contains(key) && !has_ended(state, *key, *expires_at_ms)
            });
        for request in &mut self.open_requests {
            if let Condition::Results { keys, answers, .. } = &mut request.condition {
                for ((key, expires_at_ms), answer) in keys.iter().zip(answers) {
                    if let Some(applied_slot) = chain.find_applied_slot(*key, slot) {
                        *answer = TransferResponse::Finalized(applied_slot);
                    } else if has_ended(state, *key, *expires_at_ms) {
                        *answer = TransferResponse::Refused;
                    } else if refused.contains(key) {
                        *answer = TransferResponse::Declined;
                    }
                }
            }
        }
    }

    /// Ends the requests whose condition holds or whose deadline has passed.
    pub fn take_responses(
        &mut self,
        now_ms: u64,
        list_seal_times_ms: impl Fn() -> Vec<u64>,
    ) -> Vec<(Caller, Response)> {
        if now_ms < self.next_deadline_ms {
            return Vec::new();
        }
        let published = self.published;
        let ended = self.open_requests.extract_if(.., |request| {
            request.deadline_ms <= now_ms
                || request.condition.holds_at(published)
                || request.caller.needs_impairment_response && self.impairment.is_some()
        });
        let build_response = |condition| match condition {
            Condition::Results {
                keys,
                answers,
                admitted_at_ms,
            } => Response::Submit {
                retry_after: (answers.contains(&TransferResponse::Overloaded)
                    && self.quota.is_backlogged(keys[0].0.debtor_member))
                .then_some(RETRY_AFTER),
                answers,
                seal_schedule: Some(SealSchedule {
                    admitted_at_ms,
                    seal_times_ms: list_seal_times_ms(),
                }),
            },
            Condition::Proof(slot) => Response::Proof((slot <= published).then_some(published)),
        };
        let responses = ended
            .map(|request| (request.caller, build_response(request.condition)))
            .collect();
        let deadlines_ms = self.open_requests.iter().map(|request| request.deadline_ms);
        self.next_deadline_ms = deadlines_ms.min().unwrap_or(u64::MAX);
        responses
    }
}
