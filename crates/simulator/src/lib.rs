//! A deterministic simulator around the production core and WAL, described in `docs/simulator.md`.
//!
//! A [`Scenario`] fixes the network, a [`Simulation`] runs it on a virtual clock and checks the
//! invariants after every step, and [`Fault`]s disturb it. [`run_seed`] samples all of them from a seed.

mod absence_audit;
mod adversary;
mod answers;
mod api;
mod bank_traffic;
mod banks;
mod behavior_pipeline;
mod benchmark;
mod byzantine;
mod campaign;
mod chain;
mod cost;
mod coverage;
mod crypto;
mod disk;
mod disk_faults;
mod driver;
mod fault;
mod fault_injection;
mod fault_plan;
mod id_model;
mod identity_attack;
mod ingress;
mod invariants;
mod latency;
mod lifecycle;
mod links;
mod liveness;
mod model_ledger;
mod network;
mod node;
mod operator_plan;
mod operators;
mod packet;
mod queue;
mod random;
mod resume;
mod scenario;
mod selector;
mod settlement_agent;
mod settlement_model;
mod signing_history;
mod simulation;
mod soak;
mod state_loss;
mod storage_driver;
mod submissions;
mod summary;
mod suspension;
mod sync_benchmark;
mod sync_driver;
mod target_check;
mod trace;
mod validator_set;
mod violation;
mod window_attack;
mod workload;

pub use benchmark::{
    Benchmark, BenchmarkOptions, BenchmarkReport, Figure, Limit, Measurement, Placement,
    StageTimes, run_benchmark,
};
pub use byzantine::Misbehavior;
pub use campaign::{SeedOptions, run_adversary, run_campaign, run_seed};
pub use delmora_storage::DiskFault;
pub use fault::{Crash, DiskLoss, Fault, FaultId, LinkEffect, Store};
pub use latency::{Latency, LatencyLog};
pub use operator_plan::{PlannedChange, RetiredBehavior};
pub use scenario::{BankLoad, Scenario, TransferSizes};
pub use selector::{MessageClass, Selector};
pub use simulation::Simulation;
pub use soak::{SoakPeriod, SoakReport, run_soak};
pub use summary::{Failure, Frequency, Summary};
pub use sync_benchmark::{SyncBenchmarkOptions, SyncBenchmarkReport, run_sync_benchmark};
pub use target_check::{TargetCheckOptions, check_targets};
pub use validator_set::ValidatorSet;
pub use violation::{Invariant, Verdict, Violation};
