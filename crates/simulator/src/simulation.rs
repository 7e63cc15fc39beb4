//! The event loop, and what a test can observe.

use std::fmt;

use delmora_core::{Event, Footprint, Report, RuntimeRecord};
use delmora_storage::{MemoryFileSystem, StorageStatus};
use delmora_types::api::Impairment;
use delmora_types::{Checkpoint, FinalizedBlock, Slot, ValidatorIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::EnumCount;

use crate::adversary::Adversary;
use crate::banks::{BankTask, Banks};
use crate::benchmark::StageTimes;
use crate::chain::Chain;
use crate::cost::{Meter, Processor};
use crate::crypto::Keyring;
use crate::disk::Disk;
use crate::links::Network;
use crate::node::{Node, Process};
use crate::operator_plan::Operators;
use crate::queue::{Queue, Task};
use crate::selector::TrafficClass;
use crate::signing_history::SigningHistory;
use crate::submissions::Workload;
use crate::summary::SyncTraffic;
use crate::violation::require;
use crate::{Fault, FaultId, LatencyLog, Misbehavior, Scenario, Summary, ValidatorSet, Verdict};

/// How often [`Simulation::run_until`] evaluates its condition.
const CONDITION_INTERVAL_MS: u64 = 10;

/// A running network. Every method that advances it returns the first violated invariant.
pub struct Simulation {
    pub(crate) scenario: Scenario,
    pub(crate) keyring: Keyring,

    pub(crate) random: SmallRng,
    pub(crate) queue: Queue,
    /// One node per validator, followed by the twins.
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: Network,
    pub(crate) faults: Vec<(FaultId, Fault)>,
    /// The largest forward step of more than `f` clocks at once. Timestamps may follow it.
    pub(crate) max_common_clock_lead_ms: u64,
    /// The validators that must make progress. Their operators run `delmora resume` where R6.1 requires it.
    pub(crate) attended: ValidatorSet,
    /// See [`Self::upgrade_release`].
    pub(crate) upgraded: ValidatorSet,
    pub(crate) adversary: Adversary,
    pub(crate) chain: Chain,
    pub(crate) history: SigningHistory,
    pub(crate) workload: Workload,
    pub(crate) banks: Banks,
    pub(crate) operators: Operators,
    pub(crate) meter: Meter,
    pub(crate) sync_traffic: SyncTraffic,
    /// What honest validators have sent, by class.
    pub(crate) sent_bytes: [u64; TrafficClass::COUNT],
    pub(crate) stage_times: StageTimes,
    /// Excludes the events of running processes.
    pub(crate) summary: Summary,
}

fn create_nodes(scenario: &Scenario, random: &mut SmallRng) -> Vec<Node> {
    let (validators, max_skew_ms) = (scenario.get_validators(), scenario.max_clock_skew_ms as i64);
    let has_twin = |validator: &_| {
        scenario
            .misbehaviors
            .contains(&(*validator, Misbehavior::Twin))
    };
    let mut nodes: Vec<Node> = Vec::new();
    for validator in validators.iter().chain(validators.iter().filter(has_twin)) {
        let misbehaviors = scenario
            .misbehaviors
            .iter()
            .filter(|(owner, _)| *owner == validator);
        let others = validators - validator.into();
        let peers = match nodes.get(validator.to_usize()) {
            Some(sibling) => (others - sibling.peers) | others.sample_subset(random),
            None if has_twin(&validator) => others.sample_subset(random),
            None => others,
        };
        let is_honest = misbehaviors.clone().next().is_none();
        nodes.push(Node {
            validator,
            is_honest,
            behaviors: misbehaviors
                .filter_map(|(_, misbehavior)| misbehavior.create_behavior())
                .collect(),
            peers,
            clock_skew_ms: random.random_range(-max_skew_ms..=max_skew_ms),
            processor: Processor::new(
                u64::from(scenario.charges_costs && is_honest)
                    * scenario.get_cpu_cost_factor(validator),
            ),
            disk: Disk::new(random.random()),
            cold_disk: MemoryFileSystem::new(random.random()),
            backup: None,
            may_lack_blocks: false,
            has_skipped_blocks: false,
            complete_through: Slot(0),
            verified_configuration: 0,
            overridden_slot: None,
            runtime_record: Some(RuntimeRecord::FIRST_START),
            monotonic_offset_ms: None,
            awaits_resume_since_ms: None,
            incarnation: 0,
            process: None,
            published: Slot(0),
            is_recovering: false,
            absence_audit: Default::default(),
        });
    }
    nodes
}

impl Simulation {
    /// Starts every validator and the client load.
    pub fn start(scenario: Scenario) -> Verdict<Self> {
        let mut random = SmallRng::seed_from_u64(scenario.seed);
        let (mut keyring, meter) = (Keyring::new(&scenario), Meter::default());
        if scenario.charges_costs {
            meter.attach_to(&mut keyring);
        }
        let mut nodes = create_nodes(&scenario, &mut random);
        for node in &mut nodes {
            (node.disk).log_first_start(&scenario, &keyring.genesis, node.validator);
        }
        let network = Network::new(&scenario, &nodes, &mut random);
        let chain = Chain::new(&keyring);
        let mut simulation = Self {
            queue: Queue::default(),
            operators: Operators::default(),
            faults: Vec::new(),
            max_common_clock_lead_ms: 0,
            attended: ValidatorSet::default(),
            upgraded: ValidatorSet::default(),
            adversary: Adversary::default(),
            history: SigningHistory::new(&scenario),
            workload: Workload::new(&scenario),
            banks: Banks::new(
                &scenario,
                chain.get_state(Slot(0)),
                &network.region_delays_ms,
            ),
            chain,
            network,
            meter,
            sync_traffic: SyncTraffic::default(),
            sent_bytes: Default::default(),
            stage_times: StageTimes::default(),
            summary: Summary::default(),
            scenario,
            keyring,
            random,
            nodes,
        };
        simulation.trace(format_args!("{:?}", simulation.scenario));
        simulation.apply_faults()?;
        let load = match simulation.scenario.bank_load {
            Some(_) => Task::Bank(BankTask::GenerateTransfers.into()),
            None => Task::SubmitTransfers,
        };
        simulation.queue.schedule_after(0, load);
        Ok(simulation)
    }

    /// Advances the virtual clock by `duration_ms`.
    pub fn run_for(&mut self, duration_ms: u64) -> Verdict {
        let end_ms = self.queue.now_ms + duration_ms;
        while let Some(task) = self.queue.pop_through(end_ms) {
            match task {
                Task::Deliver {
                    from,
                    to,
                    generation,
                    packet,
                    needs_downlink,
                } => self.deliver_message(from, to, generation, packet, needs_downlink),
                Task::Connect(first, second) => self.open_connection(first, second),
                Task::Close { ends, is_silent } => self.close_connection(ends, is_silent),
                Task::Local {
                    node,
                    incarnation,
                    work,
                } if self.nodes[node].incarnation == incarnation => {
                    self.perform_work(node, work)?;
                }
                Task::Local { .. } => {}
                Task::RefreshLink(from, to) => self.refresh_link(from, to),
                Task::SubmitTransfers => {
                    self.generate_submission();
                    self.run_operators()?;
                    self.resume_where_required();
                }
                Task::Bank(task) => self.perform_bank_task(*task),
            }
        }
        Ok(())
    }

    /// Runs until `is_reached` holds and returns the elapsed time. Reaching `timeout_ms` violates
    /// liveness, and the violation names `goal`.
    pub fn run_until(
        &mut self,
        goal: &str,
        timeout_ms: u64,
        mut is_reached: impl FnMut(&Self) -> bool,
    ) -> Verdict<u64> {
        let start_ms = self.queue.now_ms;
        while !is_reached(self) {
            let is_in_time = self.queue.now_ms - start_ms < timeout_ms;
            require!(
                is_in_time,
                Liveness,
                "not reached in {timeout_ms} ms: {goal}; {}",
                self.describe_progress()
            );
            self.run_for(CONDITION_INTERVAL_MS)?;
        }
        Ok(self.queue.now_ms - start_ms)
    }

    fn describe_progress(&self) -> String {
        let describe_validator = |validator| match self.get_report(validator) {
            None => "down".to_owned(),
            Some(report) if report.is_awaiting_floor => {
                format!("{} awaiting floor", report.finalized)
            }
            Some(report) if report.resume_prompt.is_some() => {
                format!("{} awaiting resume", report.finalized)
            }
            Some(report) if !report.is_ready => format!("{} rejoining", report.finalized),
            Some(report) => report.finalized.to_string(),
        };
        let states: Vec<_> = self
            .scenario
            .get_validators()
            .iter()
            .map(describe_validator)
            .collect();
        format!(
            "finalized slots at {} ms: {}",
            self.queue.now_ms,
            states.join(", ")
        )
    }

    pub(crate) fn trace(&self, line: fmt::Arguments<'_>) {
        if self.scenario.is_traced {
            println!("{:>7} {line}", self.queue.now_ms);
        }
    }

    pub(crate) fn get_process(&self, validator: ValidatorIndex) -> Option<&Process> {
        self.nodes[validator.to_usize()].process.as_ref()
    }

    pub fn get_scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Returns the leaders of a slot in the window after [`Self::get_tip`], in view order.
    pub fn get_leaders(&self, slot: Slot) -> &[ValidatorIndex] {
        self.chain.get_leaders().get_leaders(slot)
    }

    pub fn get_now_ms(&self) -> u64 {
        self.queue.now_ms
    }

    /// Returns the highest slot that any validator has finalized.
    pub fn get_tip(&self) -> Slot {
        self.chain.get_tip()
    }

    pub fn get_block(&self, slot: Slot) -> Option<&FinalizedBlock> {
        self.chain.get_block(slot)
    }

    /// Returns the lowest finalized slot among `validators`. One that is down counts as 0.
    pub fn get_lowest_finalized(&self, validators: ValidatorSet) -> Slot {
        let get_finalized = |validator| {
            self.get_process(validator)
                .map_or(Slot(0), |process| process.executed)
        };
        validators
            .iter()
            .map(get_finalized)
            .min()
            .unwrap_or_default()
    }

    /// Returns the highest slot for which the honest `validator` signed a proposal, vote or timeout.
    pub fn get_highest_signed(&self, validator: ValidatorIndex) -> Slot {
        self.history.get_highest_signed(validator)
    }

    /// Returns `None` while `validator` is down.
    pub fn get_report(&self, validator: ValidatorIndex) -> Option<Report> {
        Some(self.get_process(validator)?.replica.get_report())
    }

    /// Returns `None` while `validator` is down.
    pub fn get_own_event_count(&self, validator: ValidatorIndex, event: Event) -> Option<u64> {
        Some(self.get_process(validator)?.replica.get_event_count(event))
    }

    /// Returns `None` while `validator` is down.
    pub fn get_impairment(&self, validator: ValidatorIndex) -> Option<Impairment> {
        self.get_process(validator)?.replica.get_impairment()
    }

    /// Returns `None` while `validator` is down.
    pub fn get_footprint(&self, validator: ValidatorIndex) -> Option<Footprint> {
        Some(self.get_process(validator)?.replica.get_footprint())
    }

    /// Returns the last checkpoint that the running process of `validator` published.
    pub fn get_checkpoint(&self, validator: ValidatorIndex) -> Option<&Checkpoint> {
        self.get_process(validator)?.checkpoint.as_ref()
    }

    /// Returns the size of the WAL's files, or `None` while `validator` is down.
    pub fn get_wal_bytes(&self, validator: ValidatorIndex) -> Option<u64> {
        Some(self.get_process(validator)?.get_wal_bytes())
    }

    /// Returns `None` while `validator` is down, and without real storage.
    pub fn get_storage_status(&self, validator: ValidatorIndex) -> Option<StorageStatus> {
        Some(self.get_ledger_reader(validator.to_usize())?.get_status())
    }

    /// Returns the CPU time of all honest validators so far.
    pub(crate) fn get_busy_us(&self) -> u64 {
        self.nodes.iter().map(|node| node.processor.busy_us).sum()
    }

    /// Returns the latencies of [`Scenario::bank_load`] so far.
    pub fn get_latencies(&self) -> &LatencyLog {
        &self.banks.log
    }

    /// Returns how often honest validators reached `event`, over all their restarts.
    pub fn get_event_count(&self, event: Event) -> u64 {
        self.get_summary().get_event_count(event)
    }

    /// Returns the counters of the run so far.
    pub fn get_summary(&self) -> Summary {
        let mut summary = self.summary.clone();
        let honest_nodes = self.nodes.iter().filter(|node| node.is_honest);
        for process in honest_nodes.filter_map(|node| node.process.as_ref()) {
            summary.add_events(&process.replica);
        }
        summary
            .seeds_by_validator_count
            .insert(self.scenario.validator_count, 1);
        summary.simulated_ms = self.queue.now_ms;
        summary.slot_count = self.chain.get_tip().0;
        summary.applied_transfer_count = self.chain.get_applied_count() as u64;
        summary
    }
}
