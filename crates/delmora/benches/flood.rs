//! The p99 of a local network with the reference delays while `f` validators flood each kind of
//! message, against the same network with those validators stopped.

#[path = "../tests/testbed/flood/flooder.rs"]
mod flooder;
#[path = "../tests/testbed/flood/messages.rs"]
mod messages;
#[expect(dead_code, reason = "only the tests use all of it")]
#[path = "../tests/testbed/support.rs"]
mod support;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use clap::Parser;
use delmora_core::message::MessageKind;
use delmora_types::{Configuration, ValidatorIndex};
use strum::VariantArray;

use crate::flooder::Devnet;

#[derive(Parser)]
struct Arguments {
    /// Kinds of message, such as BatchOffer [default: all].
    kinds: Vec<String>,
    #[arg(long, default_value_t = 10)]
    validators: u16,
    /// Transfers a second.
    #[arg(long, default_value_t = 15_000)]
    rate: u32,
    /// Seconds of each measurement.
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    /// Set by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Returns the p99 in milliseconds, and the CPU seconds of the honest validators.
fn measure_latency(arguments: &Arguments, flood: Option<(MessageKind, bool)>) -> (f64, u64) {
    let Arguments {
        validators,
        rate,
        duration_s,
        ..
    } = *arguments;
    let devnet = Devnet::start(&format!("--wan --validators {validators}"));
    let indexes: Vec<_> = (0..validators).map(ValidatorIndex).collect();
    let (honest, faulty) =
        indexes.split_at(indexes.len() - Configuration::compute_max_faults(indexes.len()));
    faulty
        .iter()
        .for_each(|index| devnet.stop_validator(*index));
    let is_finished = &AtomicBool::new(false);
    let figures = thread::scope(|scope| {
        for (index, (kind, is_valid)) in faulty.iter().filter_map(|index| Some((index, flood?))) {
            let mut flooder = devnet.start_flooder(*index);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    flooder.send_burst(honest, kind, is_valid);
                }
            });
        }
        let command = format!("load --rate {rate} --warmup 3 --duration {duration_s}");
        let directory = devnet.directory.path();
        let figures = scope
            .spawn(move || support::run_for_json(directory, &command))
            .join();
        is_finished.store(true, Ordering::Relaxed);
        figures.unwrap()
    });
    let cpu_seconds = honest
        .iter()
        .map(|index| devnet.fetch_metric(*index, "process_cpu_seconds_total"));
    (
        figures["latency_p99_ms"].as_f64().unwrap_or(f64::INFINITY),
        cpu_seconds.sum(),
    )
}

fn main() {
    let arguments = Arguments::parse();
    let (baseline_ms, cpu_seconds) = measure_latency(&arguments, None);
    println!("stopped: p99 {baseline_ms:.0} ms, {cpu_seconds} CPU seconds");
    let is_selected = |kind: &&MessageKind| {
        arguments.kinds.is_empty() || arguments.kinds.contains(&format!("{kind:?}"))
    };
    for kind in MessageKind::VARIANTS.iter().filter(is_selected) {
        for (validity, is_valid) in [("valid", true), ("invalid", false)] {
            let (p99_ms, cpu_seconds) = measure_latency(&arguments, Some((*kind, is_valid)));
            let rise_percent = 100.0 * (p99_ms / baseline_ms - 1.0);
            println!(
                "{validity} {kind:?}: p99 {p99_ms:.0} ms ({rise_percent:+.0}%), {cpu_seconds} CPU seconds"
            );
        }
    }
}
