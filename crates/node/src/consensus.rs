//! Feeds the core and dispatches its output. [`crate::scheduler`] selects the thread.

use std::collections::HashMap;
use std::mem;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use delmora_api::Api;
use delmora_core::{Action, Event, Input, Membership, Now, Output, Replica, Restoration, Role};
use delmora_network::{Outgoing, Peer, Topology};
use delmora_persistence::LedgerTask;
use delmora_types::{Assertion, Hash, SignatureSet, ValidatorIndex};
use tokio::sync::oneshot;

use crate::clock::Clock;
use crate::diagnostics::TraceCollector;
use crate::health::{describe_retirement, has_duplicate_key, is_disk_failing};
use crate::history::HistoryServer;
use crate::inbox::Command;
use crate::jobs::JobPool;
use crate::outgoing::encode_message;
use crate::runtime_record::RuntimeRecordFiles;
use crate::signing_status::SigningLog;
use crate::state::{CoreSnapshot, SharedState};
use crate::thread_load::LoadSampler;
use crate::wal::WalWriter;
use crate::watchdog::TaskTimer;
use crate::witnesses::Witnesses;

/// Timers and output get a turn after this many commands.
const MAX_COMMANDS_PER_TURN: usize = 64;
const SNAPSHOT_INTERVAL_MS: u64 = 250;
/// An idle core gets a turn this often, to refresh its snapshot.
const MAX_WAIT_MS: u64 = 1_000;

/// The destinations of the core's output.
pub(crate) struct Sinks {
    pub runtime_records: RuntimeRecordFiles,
    pub witnesses: Witnesses,
    pub network: delmora_network::Handle,
    pub wal: WalWriter,
    pub jobs: JobPool,
    pub ledger: Sender<LedgerTask>,
    /// By [`delmora_core::CheckScope`].
    pub attesters: Vec<Sender<Assertion>>,
    pub repair: Sender<Restoration>,
    pub history: HistoryServer,
    pub api: Api,
    pub traces: TraceCollector,
}

pub(crate) struct ConsensusLoop {
    replica: Replica,
    clock: Clock,
    commands: Receiver<Command>,
    /// When a turn is due without a command.
    deadline_ms: u64,
    timer: Arc<TaskTimer>,
    sinks: Sinks,
    state: Arc<SharedState>,
    /// Submissions that wait for their fsync, by identifier.
    submissions: HashMap<u64, oneshot::Sender<()>>,
    submission_count: u64,
    /// The requests that wait for attestations, by the assertion's digest.
    attestation_requests: HashMap<Hash, Vec<oneshot::Sender<SignatureSet>>>,
    is_ready: bool,
    next_snapshot_ms: u64,
    /// The count of [`Event::PeerFoundSilent`] in the last snapshot.
    silence_count: u64,
    signing_log: SigningLog,
    /// The duration of all turns, without their waits.
    busy_time: Duration,
    load: LoadSampler,
}

impl ConsensusLoop {
    pub fn new(
        replica: Replica,
        clock: Clock,
        commands: Receiver<Command>,
        sinks: Sinks,
        state: Arc<SharedState>,
    ) -> Self {
        Self {
            replica,
            clock,
            commands,
            deadline_ms: 0,
            timer: state.watchdog.register_thread("consensus"),
            sinks,
            state,
            submissions: HashMap::new(),
            submission_count: 0,
            attestation_requests: HashMap::new(),
            is_ready: false,
            next_snapshot_ms: 0,
            silence_count: 0,
            signing_log: SigningLog::default(),
            busy_time: Duration::ZERO,
            load: LoadSampler::new(Instant::now()),
        }
    }

    /// Returns whether the next turn would wait for the disk.
    pub fn is_wal_full(&self) -> bool {
        self.sinks.wal.is_full()
    }

    /// Returns the time until a turn is due without a command.
    pub fn get_timeout(&self) -> Duration {
        self.clock.get_time_until(self.deadline_ms)
    }

    /// Runs one turn if a command arrives or a timer expires within `max_wait`. After a break,
    /// dropping `self` stops the threads of the sinks.
    pub fn run_turn(&mut self, max_wait: Duration) -> ControlFlow<()> {
        let mut command = match self.get_timeout().min(max_wait) {
            Duration::ZERO => self.commands.try_recv().ok(),
            timeout => self.commands.recv_timeout(timeout).ok(),
        };
        let now = self.clock.get_now();
        if command.is_none() && now.monotonic_ms < self.deadline_ms {
            return ControlFlow::Continue(());
        }
        // A task includes the following wait, which is at most `MAX_WAIT_MS`.
        self.timer.restart_task();
        let started_at = Instant::now();
        self.report_load(now, started_at);
        let mut command_count = 0;
        while let Some(current) = command.take() {
            self.handle_command(now, current)?;
            command_count += 1;
            if command_count < MAX_COMMANDS_PER_TURN {
                command = self.commands.try_recv().ok();
            }
        }
        let now = self.clock.get_now();
        let output = self.replica.poll_output(now);
        self.publish_membership();
        self.dispatch_output(output);
        self.publish_snapshot(now);
        self.busy_time += started_at.elapsed();
        self.deadline_ms = match command_count {
            MAX_COMMANDS_PER_TURN => 0,
            _ => (self.replica.get_next_deadline_ms()).min(now.monotonic_ms + MAX_WAIT_MS),
        };
        match self.state.stop_reason.initialized() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    fn report_load(&mut self, now: Now, instant: Instant) {
        let read_busy_times = || {
            let batch_lane_time = *self.state.batch_lane_busy_time.lock();
            [
                self.sinks.network.get_busy_time(),
                batch_lane_time,
                self.busy_time,
            ]
        };
        if let Some(busy_percent) = self.load.poll_busy_percent(instant, read_busy_times) {
            (self.replica).handle_input(now, Input::LoadMeasured(busy_percent));
        }
    }

    fn handle_command(&mut self, now: Now, command: Command) -> ControlFlow<()> {
        match command {
            Command::Handle { inputs, permits } => {
                inputs
                    .into_iter()
                    .for_each(|input| self.replica.handle_input(now, input));
                drop(permits);
            }
            Command::Submit {
                runs,
                configuration,
                persisted,
            } => {
                self.submission_count += 1;
                let id = self.submission_count;
                self.submissions.insert(id, persisted);
                self.replica.handle_input(
                    now,
                    Input::Submit {
                        id,
                        runs,
                        configuration,
                    },
                );
            }
            Command::RequestAttestations {
                scope,
                assertion,
                attested,
            } => {
                let requests = self.attestation_requests.entry(assertion.compute_digest());
                requests.or_default().push(attested);
                self.replica
                    .handle_input(now, Input::RequestAttestations(scope, assertion));
            }
            Command::Resume(resume, result) => {
                // An error means that the validator is stopping.
                let _ = result.send(self.replica.handle_resume(now, resume));
            }
            Command::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn publish_membership(&self) {
        let membership = self.replica.get_membership();
        let previous = mem::replace(&mut *self.state.membership.lock(), membership.clone());
        if !previous.is_same_roster(membership) {
            self.sinks
                .network
                .set_topology(build_topology(membership, self.state.own_index));
        }
        let current = membership.get_current();
        if current.get_number() != previous.get_current().get_number() {
            tracing::info!(number = current.get_number(), first_slot = %current.get_first_slot(), "a new configuration is in force");
        }
    }

    fn dispatch_output(&mut self, output: Output) {
        let Output {
            runtime_record,
            records,
            sync,
            prune_through,
            actions,
        } = output;
        if let Some(record) = runtime_record {
            self.sinks.runtime_records.write_record(record);
            self.sinks.witnesses.record_position(record.position);
        }
        let mut outgoing = Vec::new();
        for action in actions {
            outgoing.extend(self.perform_action(action));
        }
        if !outgoing.is_empty()
            && let Err(error) = self.sinks.network.send_messages(outgoing)
        {
            tracing::error!(%error, "dropped an outgoing message");
        }
        self.sinks.wal.submit_records(records, sync, prune_through);
    }

    /// Returns the message to send, if `action` has one.
    fn perform_action(&mut self, action: Action) -> Option<Outgoing> {
        let sinks = &mut self.sinks;
        match action {
            Action::Send {
                recipients,
                message,
            } => {
                self.state
                    .metrics
                    .count_sent_messages(&message, recipients.len());
                self.state
                    .reply_credits
                    .record_message(&recipients, &message);
                return Some(encode_message(recipients, &message));
            }
            Action::BanPeer {
                peer,
                duration_ms,
                cause,
            } => {
                tracing::warn!(%peer, duration_ms, %cause, "banned a peer");
                sinks
                    .network
                    .ban_peer(peer, Duration::from_millis(duration_ms));
            }
            Action::RunJob(job) => sinks.jobs.submit_job(job),
            // The ledger thread exits first only if its disk fails during shutdown.
            Action::Finalize { block, is_logged } => {
                let leaders = self.replica.get_leaders(block.certificate.slot);
                sinks.traces.record_decision(&block, leaders);
                drop(sinks.ledger.send(LedgerTask::Finalize { block, is_logged }));
            }
            Action::InstallState(verified) => {
                tracing::info!(slot = %verified.tip.link.slot, "skipping to a state from peers");
                drop(sinks.ledger.send(LedgerTask::InstallState(verified)));
            }
            Action::StoreProof(number, proof) => {
                drop(sinks.ledger.send(LedgerTask::StoreProof(number, proof)))
            }
            Action::Stop(reason) => _ = self.state.stop_reason.set(reason),
            Action::Restore(restoration) => drop(sinks.repair.send(restoration)),
            Action::ServeHistory { peer, request } => sinks.history.submit_request(peer, request),
            Action::ConfirmSubmission(id) => {
                if let Some(persisted) = self.submissions.remove(&id) {
                    // An error means that the client has disconnected.
                    let _ = persisted.send(());
                }
            }
            Action::Speculate(block) => drop(sinks.ledger.send(LedgerTask::Speculate(block))),
            Action::PublishExecutionCertificate(certificate) => {
                sinks.api.publish_execution_certificate(certificate)
            }
            Action::CheckAssertion(scope, assertion) => {
                drop(sinks.attesters[scope as usize].send(assertion))
            }
            Action::FinishAttestations { digest, signatures } => {
                let requests = self.attestation_requests.remove(&digest);
                if let Some((requests, signatures)) = requests.zip(signatures) {
                    (requests.into_iter())
                        .for_each(|attested| drop(attested.send(signatures.clone())));
                }
            }
            Action::PublishCheckpoint(checkpoint) => {
                let finalized = self.state.get_finalized_slot();
                (self.state.checkpoint.lock()).insert_checkpoint(checkpoint, finalized)
            }
            Action::ReportImpairment(impairment) => {
                match impairment {
                    Some(impairment) => tracing::warn!(cause = impairment.as_str(), "impaired"),
                    None => tracing::info!("no longer impaired"),
                }
                sinks.api.set_impairment(impairment);
            }
            Action::ObserveStage {
                stage,
                slot,
                duration_ms,
            } => {
                if let Some(slot) = slot {
                    sinks.traces.record_stage(slot, stage, duration_ms);
                }
                self.state
                    .metrics
                    .observe_stage(stage.into(), Duration::from_millis(duration_ms));
            }
        }
        None
    }

    fn publish_snapshot(&mut self, now: Now) {
        // A joining validator is no origin yet, so it accepts no transfer.
        let is_member = self
            .replica
            .get_membership()
            .get_current()
            .has_validator(self.state.own_index);
        let has_become_ready = !self.is_ready && self.replica.is_ready() && is_member;
        // The banks of a silent peer poll the status for this verdict.
        let silence_count = self.replica.get_event_count(Event::PeerFoundSilent);
        let has_found_silence =
            mem::replace(&mut self.silence_count, silence_count) != silence_count;
        if now.monotonic_ms < self.next_snapshot_ms && !has_become_ready && !has_found_silence {
            return;
        }
        self.next_snapshot_ms = now.monotonic_ms + SNAPSHOT_INTERVAL_MS;
        self.sinks.runtime_records.restore_deleted_files();
        self.state.core_activity.lock().record_run(Instant::now());
        if let Some(position) = self.sinks.witnesses.poll_stored_position() {
            self.replica.handle_witnessed_position(position);
        }
        let report = Input::DuplicateKeyReported(has_duplicate_key(&self.state));
        self.replica.handle_input(now, report);
        let report = Input::DiskFailureReported(is_disk_failing(&self.state));
        self.replica.handle_input(now, report);
        let snapshot = CoreSnapshot::new(&self.replica, now);
        if has_become_ready {
            self.is_ready = true;
            self.sinks.api.set_ready();
            tracing::info!(finalized_slot = %snapshot.report.finalized, "caught up");
        }
        let mut published = self.state.core.lock();
        let (previous, report) = (&published.report, &snapshot.report);
        if let Some(retirement) = report.retirement
            && report.retirement != previous.retirement
        {
            self.sinks.api.set_retired();
            tracing::info!("{}", describe_retirement(retirement));
        }
        (self.signing_log).log_report(report, &self.state.config_file, now.monotonic_ms);
        *published = snapshot;
    }
}

pub(crate) fn build_topology(membership: &Membership, own_index: ValidatorIndex) -> Topology {
    let peers = membership.iter_peers().map(|(identity, role)| Peer {
        identity: identity.clone(),
        is_dialed: !matches!(role, Role::Retired { .. }),
    });
    let current = membership.get_current();
    Topology {
        network_id: current.get_network_id(),
        own_index,
        peers: peers.collect(),
        max_block_bytes: membership.get_max_block_bytes(),
        message_limits: membership.get_message_limits(),
    }
}
