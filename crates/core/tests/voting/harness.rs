//! Drives one replica, with its ingress, WAL and ledger, on a clock that the script advances.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use delmora_core::message::{Proposal, RejoinAnswer, Statement, Status, Timeout};
use delmora_core::{
    Action, Config, Ingress, Input, Job, Message, Now, Record, Rejection, Replica, Restorer, Setup,
    StopReason, SyncId, VoteRouting,
};
use delmora_execution::MemoryLedger;
use delmora_types::{Assertion, Manifest, Slot, ValidatorIndex};

use crate::peers::*;

const TICK_MS: u64 = 10;

pub struct Harness {
    pub index: ValidatorIndex,
    pub quorum: Quorum,
    /// The peers that send a status with each tick.
    pub responsive_peers: Vec<ValidatorIndex>,
    pub ledger: MemoryLedger,
    /// The WAL through its last fsync.
    pub durable_records: Vec<Record>,
    /// An fsync waits for [`Self::complete_sync`].
    pub is_disk_stalled: bool,
    /// No block is executed.
    pub is_ledger_stalled: bool,
    /// If present, it collects the jobs, and none ends.
    pub stalled_jobs: Option<Vec<Job>>,
    pub stop_reasons: Vec<StopReason>,
    /// The assertions whose check the replica has started.
    pub checked_assertions: Vec<Assertion>,
    pub ingress: Ingress,
    pub replica: Replica,
    now_ms: u64,
    unsynced_records: Vec<Record>,
    pending_sync: Option<SyncId>,
    /// The agreement messages and offers that the script has not taken, with their recipients.
    sent: Vec<(Vec<ValidatorIndex>, Message)>,
}

impl Harness {
    /// Starts validator `index` at `now_ms`, and ends its rejoin.
    pub fn start_at(index: ValidatorIndex, now_ms: u64, durable_records: Vec<Record>) -> Self {
        Self::start_with_cores(index, now_ms, durable_records, Config::default().core_count)
    }

    pub fn start_with_cores(
        index: ValidatorIndex,
        now_ms: u64,
        durable_records: Vec<Record>,
        core_count: usize,
    ) -> Self {
        let config = Config {
            core_count,
            ..Config::default()
        };
        Self::start_with_config(index, now_ms, durable_records, config)
    }

    pub fn start_with_config(
        index: ValidatorIndex,
        now_ms: u64,
        durable_records: Vec<Record>,
        config: Config,
    ) -> Self {
        let (nonce, ledger) = ([1; 32], MemoryLedger::new(&NETWORK.genesis));
        let setup = Setup {
            verifier: Arc::new(create_verifier()),
            secret_key: Arc::new(get_keys(index).get_secret_key().clone()),
            bootstrap_peers: Vec::new(),
            trusted_configuration: None,
            genesis: NETWORK.genesis.clone().into(),
            index,
            signer: Arc::new(get_keys(index).clone()),
            config: Config {
                vote_routing: VoteRouting::AllToAll,
                ..config
            },
            nonce,
            runtime_record: None,
        };
        let ingress = Ingress::new(&setup);
        let mut restorer = Restorer::new(
            setup,
            &ledger.state,
            None,
            Now {
                monotonic_ms: now_ms,
                wall_ms: now_ms,
            },
        );
        restorer.replay_record(Record::FIRST_START);
        durable_records
            .iter()
            .for_each(|record| restorer.replay_record(record.clone()));
        let mut harness = Self {
            index,
            quorum: Quorum(list_validators_except(&[index]).try_into().unwrap()),
            responsive_peers: Vec::new(),
            ledger,
            durable_records,
            is_disk_stalled: false,
            is_ledger_stalled: false,
            stalled_jobs: None,
            stop_reasons: Vec::new(),
            checked_assertions: Vec::new(),
            ingress,
            replica: restorer.finish(false).0,
            now_ms,
            unsynced_records: Vec::new(),
            pending_sync: None,
            sent: Vec::new(),
        };
        for peer in harness.quorum.0 {
            let answer = RejoinAnswer {
                nonce,
                watermark: None,
                finalized: Slot(0),
                highest_certificate: None,
                is_active: true,
            };
            harness.deliver_message(peer, Message::RejoinAnswer(answer.into()));
        }
        harness
    }

    /// Starts validator `index` at the start of slot 1.
    pub fn start_validator(index: ValidatorIndex) -> Self {
        Self::start_at(index, START_MS, Vec::new())
    }

    /// Starts a validator that is neither a leader of slot 1 nor the winner of its first coin view.
    pub fn start_voter() -> Self {
        Self::start_validator(
            list_validators_except(&[get_leader(0), get_leader(1), compute_winner()])[0],
        )
    }

    /// Cuts the power, and starts again from the durable records.
    pub fn restart_process(&mut self) {
        *self = Self::start_at(
            self.index,
            self.now_ms,
            mem::take(&mut self.durable_records),
        );
    }

    pub fn try_deliver_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
    ) -> Result<(), Rejection> {
        let input = self.verify_message(sender, message)?;
        self.run_replica(Some(input));
        Ok(())
    }

    /// Passes `message` through the ingress only, so that it can reach the replica later.
    pub fn verify_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
    ) -> Result<Input, Rejection> {
        let (_, result) = self
            .ingress
            .verify(vec![(sender, message)], self.replica.get_membership())
            .remove(0);
        Ok(Input::Message(sender, result?))
    }

    #[track_caller]
    pub fn deliver_message(&mut self, sender: ValidatorIndex, message: Message) {
        self.try_deliver_message(sender, message).unwrap();
    }

    /// Delivers `block` as its builder's proposal for `view`, after timeouts without a lock.
    pub fn deliver_proposal(&mut self, view: u32, block: &Manifest) {
        let justification = view
            .checked_sub(1)
            .map(|previous| self.quorum.certify_timeouts(previous, None));
        let proposer = block.get_header().proposer;
        self.deliver_message(
            proposer,
            sign_proposal(proposer, block, justification.as_ref()),
        );
    }

    pub fn deliver_certificate(&mut self, statement: Statement) {
        self.deliver_message(
            self.quorum.0[0],
            Message::Certificate(self.quorum.certify_statement(statement)),
        );
    }

    /// Delivers a timeout without a lock.
    pub fn deliver_timeout(&mut self, sender: ValidatorIndex, slot: Slot, view: u32) {
        self.deliver_message(
            sender,
            Message::Timeout(sign_timeout(sender, slot, view, None)),
        );
    }

    pub fn deliver_status(&mut self, sender: ValidatorIndex, finalized: Slot) {
        let status = Status {
            finalized,
            signs_above: Some(Slot(0)),
            wall_ms: self.now_ms,
            ..Status::default()
        };
        self.deliver_message(sender, Message::Status(status));
    }

    /// Delivers the timeout certificate that leads to `view`.
    pub fn enter_view(&mut self, view: u32, lock: Option<&delmora_core::message::Lock>) {
        self.deliver_message(
            self.quorum.0[0],
            Message::TimeoutCertificate(self.quorum.certify_timeouts(view - 1, lock)),
        );
    }

    pub fn advance_clock(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while self.now_ms < end_ms {
            self.now_ms = end_ms.min(self.now_ms + TICK_MS);
            for peer in self.responsive_peers.clone() {
                self.deliver_status(peer, Slot(0));
            }
            self.run_replica(None);
        }
    }

    /// Like [`Self::advance_clock`], without a poll in between.
    pub fn skip_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
    }

    /// Ends the stalled jobs.
    pub fn complete_jobs(&mut self) {
        for job in self.stalled_jobs.replace(Vec::new()).into_iter().flatten() {
            self.run_replica(Some(Input::JobDone(job.compute_result())));
        }
    }

    pub fn complete_sync(&mut self) {
        self.is_disk_stalled = false;
        self.run_replica(None);
    }

    /// Handles `input`, and performs all output until the replica is idle.
    pub fn run_replica(&mut self, input: Option<Input>) {
        let now = Now {
            monotonic_ms: self.now_ms,
            wall_ms: self.now_ms,
        };
        let mut inputs = VecDeque::from_iter(input);
        loop {
            inputs
                .drain(..)
                .for_each(|input| self.replica.handle_input(now, input));
            let output = self.replica.poll_output(now);
            self.unsynced_records
                .extend(output.records.into_iter().map(|entry| entry.record));
            self.pending_sync = self.pending_sync.max(output.sync);
            if let Some(id) = self.pending_sync.take_if(|_| !self.is_disk_stalled) {
                self.durable_records.append(&mut self.unsynced_records);
                inputs.push_back(Input::Synced(id));
            }
            for action in output.actions {
                match action {
                    Action::Send {
                        recipients,
                        message,
                    } if message.get_slot_and_view().is_some()
                        || matches!(message, Message::BatchOffer(_)) =>
                    {
                        self.sent.push((recipients, message))
                    }
                    Action::RunJob(job) => match &mut self.stalled_jobs {
                        Some(jobs) => jobs.push(job),
                        None => inputs.push_back(Input::JobDone(job.compute_result())),
                    },
                    Action::Finalize { block, .. } if !self.is_ledger_stalled => {
                        inputs.push_back(Input::Executed(
                            self.ledger.append_block(block).into(),
                            self.ledger.state.clone().into(),
                        ))
                    }
                    Action::CheckAssertion(_, assertion) => self.checked_assertions.push(assertion),
                    Action::Stop(reason) => self.stop_reasons.push(reason),
                    _ => {}
                }
            }
            if inputs.is_empty() {
                return;
            }
        }
    }

    /// Removes the sent messages that `select` accepts, and returns its distinct results.
    pub fn take_sent<T: PartialEq>(
        &mut self,
        select: impl Fn(&[ValidatorIndex], &Message) -> Option<T>,
    ) -> Vec<T> {
        let mut results = Vec::new();
        self.sent.retain(|(recipients, message)| {
            let Some(result) = select(recipients, message) else {
                return true;
            };
            if !results.contains(&result) {
                results.push(result);
            }
            false
        });
        results
    }

    pub fn take_votes(&mut self) -> Vec<Statement> {
        self.take_sent(|_, message| match message {
            Message::Vote(vote) => Some(vote.statement),
            _ => None,
        })
    }

    pub fn take_timeouts(&mut self) -> Vec<Timeout> {
        self.take_sent(|_, message| match message {
            Message::Timeout(timeout) => Some(timeout.clone()),
            _ => None,
        })
    }

    pub fn take_proposals(&mut self) -> Vec<Proposal> {
        self.take_sent(|_, message| match message {
            Message::Proposal(proposal) => Some(Proposal::clone(proposal)),
            _ => None,
        })
    }

    /// Returns who was sent `expected`, in ascending order.
    pub fn take_recipients(&mut self, expected: &Message) -> Vec<ValidatorIndex> {
        let mut recipients = self
            .take_sent(|recipients, message| (message == expected).then(|| recipients.to_vec()))
            .concat();
        recipients.sort_unstable();
        recipients
    }
}
