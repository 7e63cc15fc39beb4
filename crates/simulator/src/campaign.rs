//! Runs seeds: each one samples a scenario and faults, then checks progress.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use delmora_core::Mutation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::liveness::PROGRESS_TIMEOUT_MS;
use crate::violation::require;
use crate::{
    Failure, Fault, Invariant, Scenario, Simulation, Summary, ValidatorSet, Verdict, Violation,
};

/// Overrides of what a seed samples. A seed replays only with the same options.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct SeedOptions {
    /// Network size; sampled from 4 to 13 by default.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=ValidatorSet::CAPACITY as i64))]
    pub validators: Option<u16>,
    /// Use Ed25519, BLS and the wire encoding instead of a keyed hash.
    #[arg(long)]
    pub real_crypto: bool,
    /// Change the configuration in every seed, instead of one in seven.
    #[arg(long)]
    pub changes: bool,
    /// Remove one protocol rule, such as ignore-highest-lock.
    #[arg(long)]
    pub mutation: Option<Mutation>,
    /// Print every message, record and fault.
    #[arg(long)]
    pub trace: bool,
}

fn run_phases(simulation: &mut Simulation, random: &mut SmallRng) -> Verdict {
    let max_duration_ms = if random.random_ratio(1, 10) {
        20_000
    } else {
        7_000
    };
    let duration_ms = random.random_range(1_500..max_duration_ms);
    if simulation.get_scenario().changes_configuration {
        // A change of the validators takes about ten slots and a window.
        simulation.plan_random_changes(3 * duration_ms);
        simulation.run_random_faults(3 * duration_ms)?;
        simulation.create_missing_backups();
        simulation.require_reconfiguration()?;
    } else {
        simulation.run_random_faults(duration_ms)?;
        simulation.create_missing_backups();
        let quorum = simulation.heal_one_quorum()?;
        simulation.require_progress(quorum)?;
        simulation.require_full_recovery()?;
    }
    // A marked backup needs the WAL's files.
    if simulation.get_scenario().uses_real_storage && random.random_ratio(1, 4) {
        simulation.run_state_loss_phase()?;
    }
    Ok(())
}

/// Runs one seed. A violation or a panic becomes the summary's only failure.
pub fn run_seed(seed: u64, options: SeedOptions) -> Summary {
    let mut random = SmallRng::seed_from_u64(!seed);
    let mut scenario =
        Scenario::sample_properties(seed, options.validators.map(usize::from), &mut random);
    if options.changes || seed % 7 == 3 {
        scenario = scenario.sample_changes(&mut random);
    }
    (scenario.uses_real_crypto, scenario.is_traced) = (options.real_crypto, options.trace);
    scenario
        .configs
        .iter_mut()
        .for_each(|config| config.mutation = options.mutation);
    let mut summary = Summary::default();
    let result = panic::catch_unwind(AssertUnwindSafe(|| {
        let mut simulation = Simulation::start(scenario.clone())?;
        let verdict = run_phases(&mut simulation, &mut random);
        summary = simulation.get_summary();
        verdict
    }));
    let verdict = result.unwrap_or_else(|payload| {
        let message = payload
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(payload.downcast_ref::<&str>().copied());
        Err(Violation {
            invariant: Invariant::NoPanic,
            detail: message.unwrap_or_default().to_owned(),
        })
    });
    summary.count_scenario(&scenario);
    summary.seeds_by_validator_count = [(scenario.validator_count, 1)].into();
    summary
        .failures
        .extend(verdict.err().map(|violation| Failure { seed, violation }));
    summary
}

/// Runs `seeds` on `thread_count` threads, and prints each failure to standard error at once.
/// The result does not depend on `thread_count`.
pub fn run_campaign(seeds: Range<u64>, thread_count: usize, options: SeedOptions) -> Summary {
    let next_seed = AtomicU64::new(seeds.start);
    let run_worker = || {
        let mut total = Summary::default();
        loop {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return total;
            }
            let summary = run_seed(seed, options);
            summary
                .failures
                .iter()
                .for_each(|failure| eprintln!("seed {seed}: {}", failure.violation));
            total.merge(summary);
        }
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        let mut total = Summary::default();
        workers
            .into_iter()
            .for_each(|worker| total.merge(worker.join().expect("run_seed catches panics")));
        total
    })
}

/// Runs `slot_count` slots under the adversarial scheduler and under load. Requires that coin views
/// decide all of them, and that every accepted transfer is finalized.
pub fn run_adversary(scenario: Scenario, slot_count: u64) -> Verdict<Summary> {
    let honest = scenario.get_honest_validators();
    let mut simulation = Simulation::start(scenario)?;
    simulation.start_fault(Fault::Adversary)?;
    while simulation.get_tip().0 < slot_count {
        let tip = simulation.get_tip();
        simulation.run_until(
            "the next slot is finalized",
            PROGRESS_TIMEOUT_MS,
            |simulation| simulation.get_tip() > tip,
        )?;
    }
    simulation.require_progress(honest)?;
    let summary = simulation.get_summary();
    let leader_slot_count = summary.slots_by_coin_view_count.get(&0);
    require!(
        leader_slot_count.is_none(),
        Liveness,
        "{leader_slot_count:?} slots finished without a coin view"
    );
    Ok(summary)
}
