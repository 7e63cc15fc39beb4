//! The slow test tier: runs every scenario at full scale, and compares it with its targets and with
//! the known misses.

mod cases;
mod known_misses;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::cases::{CASES, Case};
use self::known_misses::{Comparison, KnownMisses};
use crate::{Measurement, Verdict};

/// Which cases run, and what happens with their misses.
#[derive(Clone, Debug, clap::Args)]
pub struct TargetCheckOptions {
    /// Run only the cases whose command contains this text.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    filter: String,
    /// Record the misses of each case, as it ends, as the known ones.
    #[arg(long)]
    update: bool,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/known_misses.tsv"))]
    known_misses: PathBuf,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

/// Starts the cases in order, and yields each with its duration and result as it ends.
fn measure_cases(
    cases: Vec<&'static Case>,
    pool: &ThreadPool,
) -> Receiver<(&'static Case, Duration, Verdict<Vec<Measurement>>)> {
    let (sender, receiver) = mpsc::channel();
    for case in cases {
        let sender = sender.clone();
        pool.spawn_fifo(move || {
            let started = Instant::now();
            let result = case.measure_limits();
            sender
                .send((case, started.elapsed(), result))
                .expect("every result is read");
        });
    }
    receiver
}

/// Prints every figure. Fails on a violated invariant, and without `update` also on a regression.
pub fn check_targets(options: &TargetCheckOptions) -> anyhow::Result<()> {
    let path = options.known_misses.display();
    let text = fs::read_to_string(&options.known_misses);
    let mut known_misses =
        KnownMisses::parse_table(&text.with_context(|| format!("cannot read {path}"))?)
            .with_context(|| format!("cannot parse {path}"))?;
    let cases = Vec::from_iter(
        CASES
            .iter()
            .filter(|case| case.command.contains(&options.filter)),
    );
    ensure!(
        !cases.is_empty(),
        "no command contains the filter {:?}",
        options.filter
    );
    let thread_count = options.threads.map_or(0, NonZeroUsize::get);
    let pool = ThreadPoolBuilder::new().num_threads(thread_count).build()?;

    let (mut violation_count, mut regression_count, mut miss_count, mut limit_count) = (0, 0, 0, 0);
    for (case, duration, result) in measure_cases(cases, &pool) {
        println!("{} ({} s)", case.command, duration.as_secs());
        let measurements = match result {
            Ok(measurements) => measurements,
            Err(violation) => {
                println!("    FAILED: {violation}");
                violation_count += 1;
                continue;
            }
        };
        for measurement in &measurements {
            let comparison = known_misses.compare_measurement(case.command, measurement);
            println!("    {measurement}{comparison}");
            regression_count += usize::from(matches!(
                comparison,
                Comparison::Lost | Comparison::Worse(_)
            ));
            miss_count += usize::from(!measurement.is_met());
        }
        limit_count += measurements.len();
        if options.update {
            known_misses.replace_misses(case.command, &measurements);
            known_misses
                .retain_commands(|command| CASES.iter().any(|case| case.command == command));
            fs::write(&options.known_misses, known_misses.to_string())
                .with_context(|| format!("cannot write {path}"))?;
        }
    }
    println!(
        "{miss_count} of {limit_count} targets are missed; {regression_count} are regressions"
    );
    ensure!(
        violation_count == 0,
        "{violation_count} cases violate an invariant"
    );
    ensure!(
        options.update || regression_count == 0,
        "{regression_count} targets are lost, or clearly worse than in {path}"
    );
    Ok(())
}
