//! Command line of the simulator. Build it with `--profile simulation`, which unwinds on a panic.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use delmora_simulator::{
    BenchmarkOptions, Scenario, SeedOptions, Summary, SyncBenchmarkOptions, TargetCheckOptions,
    ValidatorSet, check_targets, run_adversary, run_benchmark, run_campaign, run_seed, run_soak,
    run_sync_benchmark,
};

/// Deterministic simulation of Delmora's protocol core.
#[derive(Parser)]
enum Command {
    /// Run a range of seeds and print a summary.
    Campaign {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1_000)]
        seed_count: u64,
        /// Defaults to the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Also write the summary as JSON, for `merge`.
        #[arg(long)]
        output: Option<PathBuf>,
        #[command(flatten)]
        options: SeedOptions,
    },
    /// Run one seed again, with the options of its campaign.
    Replay {
        seed: u64,
        #[command(flatten)]
        options: SeedOptions,
    },
    /// Defeat every leader view, and print the distribution of coin views per slot.
    Adversary {
        #[command(flatten)]
        network: NetworkOptions,
        #[arg(long, default_value_t = 10_000)]
        slots: u64,
    },
    /// Run under rolling faults, and require that memory and the WAL stay flat.
    Soak {
        #[command(flatten)]
        network: NetworkOptions,
        /// The default is one day.
        #[arg(long, default_value_t = 350_000)]
        slots: u64,
    },
    /// Measure latency in the reference setting, with CPU and link costs.
    Bench(BenchmarkOptions),
    /// Measure how validators catch up after a long outage or a lost disk.
    BenchSync(SyncBenchmarkOptions),
    /// Run every scenario at full scale, and compare it with its targets and the known misses.
    CheckTargets(TargetCheckOptions),
    /// Add up the JSON summaries of several campaigns.
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// An honest network with the production defaults.
#[derive(clap::Args)]
struct NetworkOptions {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=ValidatorSet::CAPACITY as i64))]
    validators: u16,
}

impl NetworkOptions {
    fn create_scenario(&self) -> Scenario {
        Scenario::new(self.seed, self.validators.into())
    }
}

fn load_summary(path: &Path) -> anyhow::Result<Summary> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let summary = match command {
        Command::Campaign {
            first_seed,
            seed_count,
            threads,
            output,
            options,
        } => {
            let thread_count = threads
                .map_or_else(thread::available_parallelism, Ok)?
                .get();
            let started = Instant::now();
            let summary = run_campaign(
                first_seed..first_seed.saturating_add(seed_count),
                thread_count,
                options,
            );
            eprintln!(
                "{seed_count} seeds in {:.1?} on {thread_count} threads",
                started.elapsed()
            );
            if let Some(path) = output {
                fs::write(&path, serde_json::to_vec_pretty(&summary)?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            summary
        }
        Command::Replay { seed, options } => run_seed(seed, options),
        Command::Adversary { network, slots } => run_adversary(network.create_scenario(), slots)?,
        Command::Soak { network, slots } => {
            let report = run_soak(network.create_scenario(), slots)?;
            println!("{report}");
            report.check_growth()?;
            report.summary
        }
        Command::Bench(options) => {
            let report = run_benchmark(&options)?;
            println!("{report}");
            report.summary
        }
        Command::BenchSync(options) => {
            let report = run_sync_benchmark(&options)?;
            println!("{report}");
            report.summary
        }
        Command::CheckTargets(options) => {
            return check_targets(&options).map(|()| ExitCode::SUCCESS);
        }
        Command::Merge { files } => {
            let mut total = Summary::default();
            for path in files {
                total.merge(
                    load_summary(&path)
                        .with_context(|| format!("cannot read {}", path.display()))?,
                );
            }
            total
        }
    };
    println!("{summary}");
    Ok(if summary.failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn main() -> anyhow::Result<ExitCode> {
    run_command(Command::parse())
}
