//! One validator's API around the production [`PendingTable`]: admission, and the requests that wait.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use delmora_client::failover::{RequestId, Response, TransferResponse};
use delmora_execution::decide_transfer;
use delmora_mempool::{
    Decision, Overload, PendingLimits, PendingRun, PendingTable, Placement, Resolution, Run,
    Selection, Verdict,
};
use delmora_types::api::{FlowState, Impairment, Progress, SealSchedule};
use delmora_types::{ChainState, MemberId, Outcome, Slot};

use crate::chain::Chain;
use crate::scenario::START_WALL_MS;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The answer to each transfer of a pending run, once it has one.
type Waiter = Box<[OnceLock<TransferResponse>]>;

fn create_waiter(run: &Run) -> Waiter {
    vec![OnceLock::new(); run.get_transfer_count()].into()
}

/// Where the response to a request goes.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub bank: usize,
    pub request: RequestId,
    /// Whether this is a submission that ends once the validator is impaired.
    pub needs_impairment_response: bool,
}

pub(crate) enum ApiRequest {
    Submit(Vec<Run>),
    Status,
    Proof(Slot),
}

/// The state of one submitted transfer.
#[derive(Clone)]
pub(crate) enum Admission {
    /// It is the transfer at this index of this run.
    Pending(Arc<PendingRun<Waiter>>, usize),
    Overloaded(Overload),
    Declined,
}

impl Admission {
    fn get_answer(&self) -> TransferResponse {
        match self {
            Self::Pending(run, index) => {
                *(run.waiter[*index].get()).unwrap_or(&TransferResponse::Pending)
            }
            Self::Overloaded(_) => TransferResponse::Overloaded,
            Self::Declined => TransferResponse::Declined,
        }
    }
}

/// What an open request waits for.
pub(crate) enum Condition {
    Results {
        admissions: Vec<Admission>,
        admitted_at_ms: u64,
    },
    Proof(Slot),
}

impl Condition {
    fn holds_at(&self, published: Slot) -> bool {
        match self {
            Self::Results { admissions, .. } => {
                (admissions.iter()).all(|item| item.get_answer() != TransferResponse::Pending)
            }
            Self::Proof(slot) => *slot <= published,
        }
    }
}

pub(crate) struct OpenRequest {
    pub caller: Caller,
    pub condition: Condition,
    pub deadline_ms: u64,
}

/// Stores the answers of `resolutions`, given the chain through `slot`.
fn store_answers(chain: &Chain, slot: Slot, resolutions: Vec<Resolution<Waiter>>) {
    for Resolution {
        run,
        indexes,
        verdict,
    } in resolutions
    {
        for index in indexes {
            let used_slot = chain.find_applied_slot(run.run.get_transfer(index).get_key(), slot);
            let answer = used_slot
                .map(TransferResponse::Finalized)
                .unwrap_or(match verdict {
                    Verdict::InBlock { .. } | Verdict::Indexed(_) => TransferResponse::Declined,
                    Verdict::PastDeadline => TransferResponse::Refused,
                    Verdict::Outdated | Verdict::Withdrawn => TransferResponse::Overloaded,
                });
            (run.waiter[index].set(answer)).expect("a transfer is resolved once");
        }
    }
}

fn apply_placements(admissions: &mut [Admission], placements: Vec<Placement<Waiter>>) {
    for Placement { indexes, decision } in placements {
        for (offset, admission) in admissions[indexes].iter_mut().enumerate() {
            *admission = match &decision {
                Decision::Pending { run, first_index } => {
                    Admission::Pending(run.clone(), first_index + offset)
                }
                Decision::Refused(cause) => Admission::Overloaded(*cause),
            };
        }
    }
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
    pub table: PendingTable<Waiter>,
    /// The last slot that `table` has seen: `published`, or that of the process's start.
    resolved: Slot,
    impairment: Option<Impairment>,
}

impl Api {
    pub fn new(tip: &ChainState) -> Self {
        Self {
            published: Slot(0),
            proved_slots: BTreeSet::new(),
            unread_requests: Vec::new(),
            open_requests: Vec::new(),
            next_deadline_ms: 0,
            table: PendingTable::new(PendingLimits::default(), tip),
            resolved: tip.get_link().slot,
            impairment: None,
        }
    }

    pub fn set_impairment(&mut self, impairment: Option<Impairment>) {
        (self.impairment, self.next_deadline_ms) = (impairment, 0);
    }

    /// Returns the flow control headers of a response to `member`.
    pub fn get_flow_state(&self, member: MemberId) -> FlowState {
        let window = self.table.get_window(member);
        FlowState {
            window_bytes: Some(window.window_bytes),
            progress: Some(Progress {
                finalized_slot: self.published,
                decided_slot: window.decided_slot,
            }),
            impairment: self.impairment,
        }
    }

    /// Counts the transfers of `runs` that need a signature check.
    pub fn count_unverified(&self, runs: &[Run]) -> usize {
        let mut free_bytes = runs
            .first()
            .map_or(0, |run| self.table.get_admissible_bytes(run.get_member()));
        let count_run = |run: &Run| {
            let is_admissible = free_bytes > 0;
            let count = (self.table.screen_run(run, run.select_all())).1.count();
            free_bytes = free_bytes.saturating_sub(count.min(1) * run.as_bytes().len());
            count * usize::from(is_admissible)
        };
        runs.iter().map(count_run).sum()
    }

    /// Returns the admission of each transfer of `runs`, and the runs that the core must get.
    pub fn admit_runs(
        &self,
        chain: &Chain,
        runs: &[Run],
        now_ms: u64,
    ) -> (Vec<Admission>, Vec<Run>) {
        let (table, tip) = (&self.table, chain.get_state(self.resolved));
        let (mut admissions, mut submitted) = (Vec::new(), Vec::new());
        for run in runs {
            let find_entry = |run: &Run, index| {
                chain.find_entry(run.get_transfer(index).get_key(), self.resolved)
            };
            let candidates = run.select_all().filter(|index| {
                let (transfer, entry) = (run.get_transfer(index), find_entry(run, index));
                !matches!(
                    decide_transfer(tip, transfer, START_WALL_MS + now_ms, entry),
                    Outcome::Early | Outcome::OverQuota | Outcome::Unmigrated
                )
            });
            let start = admissions.len();
            admissions.resize(start + run.get_transfer_count(), Admission::Declined);
            let (placements, unverified) = table.screen_run(run, candidates);
            apply_placements(&mut admissions[start..], placements);
            let (placements, inserted) =
                table.insert_run(run, unverified, tip, now_ms, create_waiter);
            apply_placements(&mut admissions[start..], placements);
            if let Some(pending) = inserted {
                let indexes = 0..pending.run.get_transfer_count();
                let lookups = Vec::from_iter(indexes.map(|index| find_entry(&pending.run, index)));
                store_answers(
                    chain,
                    self.resolved,
                    table.apply_lookups(&pending, &lookups, tip),
                );
                submitted.extend(table.extract_unresolved(&pending));
            }
        }
        (admissions, submitted)
    }

    /// Charges a `run` that the core gets without an admission. Its `pending` transfers enter the table.
    pub fn charge_run(&self, chain: &Chain, run: &Run, pending: Selection, now_ms: u64) {
        let (tip, clock_ms) = (chain.get_state(self.resolved), START_WALL_MS + now_ms);
        (self.table).restore_run(run, pending, tip, clock_ms, now_ms, create_waiter(run));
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
        while self.resolved < slot {
            self.resolved = self.resolved.next();
            let finalized = chain
                .get_block(self.resolved)
                .expect("the slot is executed");
            let (tip, clock_ms) = (chain.get_state(self.resolved), START_WALL_MS + now_ms);
            let resolutions = (self.table).resolve_block(finalized, tip, clock_ms, now_ms, drop);
            store_answers(chain, self.resolved, resolutions);
        }
        (self.published, self.next_deadline_ms) = (slot, 0);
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
                admissions,
                admitted_at_ms,
            } => Response::Submit {
                retry_after: (admissions.iter())
                    .any(|item| matches!(item, Admission::Overloaded(Overload::Window)))
                    .then_some(RETRY_AFTER),
                answers: admissions.iter().map(Admission::get_answer).collect(),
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
