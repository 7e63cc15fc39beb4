//! Appends the reference load to one ledger, by default faster than real time.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use delmora_persistence::BlockStore;
use delmora_storage::{BackgroundTask, Ledger, LedgerOptions};
use delmora_types::{CertifiedBlock, Genesis, Outcome, Slot};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rustix::time::ClockId;

use crate::chain::{
    GENESIS_TIME_MS, build_ascending_id, build_block, build_body, build_genesis,
    open_data_directory,
};
use crate::{get_percentile_ms, read_clock};

pub const TRANSFERS_PER_SLOT: u64 = 3_750;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 240)]
    slots: u64,
    #[arg(long, default_value_t = TRANSFERS_PER_SLOT)]
    transfers_per_slot: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    restarts: u32,
    /// Use UUIDv4 instead of UUIDv7.
    #[arg(long)]
    random_ids: bool,
    /// Stage the batches before their block, as a validator does that votes for it.
    #[arg(long)]
    staged: bool,
    /// Append one block every 250 ms. With many processes at once, caches are cold as in a validator.
    #[arg(long)]
    real_time: bool,
}

/// Returns the next block, from 200 members with Zipf 1.2 shares. Ascending ids overlap the previous slot's.
pub fn generate_block(
    ledger: &Ledger,
    transfer_count: u64,
    has_random_ids: bool,
) -> CertifiedBlock {
    let slot = ledger.get_reader().get_last_slot().next().0;
    let anchor = ledger.get_recent_links()[0].chain_hash;
    let members = WeightedIndex::new((1..=200).map(|rank| f64::from(rank).powf(-1.2))).unwrap();
    let bodies = (0..transfer_count).map(|_| {
        let id = match has_random_ids {
            true => rand::random::<u128>() & !(0xf << 76) | 4 << 76,
            false => {
                build_ascending_id(250 * slot + rand::random_range(0..400))
                    | u128::from(rand::random::<u64>())
            }
        };
        build_body(members.sample(&mut rand::rng()) as u32, id)
    });
    build_block(Slot(slot), GENESIS_TIME_MS + 250 * slot, anchor, bodies)
}

/// Returns the content of `file_name` in the `/proc` directory of the thread `name`.
fn read_thread_file(name: &str, file_name: &str) -> String {
    let mut tasks = fs::read_dir("/proc/self/task")
        .unwrap()
        .map(|task| task.unwrap().path());
    let task = tasks
        .find(|task| fs::read_to_string(task.join("comm")).unwrap().trim() == name)
        .unwrap();
    fs::read_to_string(task.join(file_name)).unwrap()
}

fn read_thread_written_bytes(name: &str) -> f64 {
    let counters = read_thread_file(name, "io");
    let mut lines = counters.lines();
    let value = lines.find_map(|line| line.strip_prefix("write_bytes: "));
    value.unwrap().parse().unwrap()
}

fn read_thread_cpu(name: &str) -> Duration {
    let statistics = read_thread_file(name, "schedstat");
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

pub fn run_benchmark(arguments: &Arguments) {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), build_genesis());
    let data_directory = open_data_directory(directory.path(), &genesis);
    // About two slots per background sync, as in real time.
    let options = LedgerOptions {
        sync_interval: Duration::from_millis(if arguments.real_time { 500 } else { 10 }),
        cold_store: None,
        ..LedgerOptions::default()
    };
    let mut ledger = Ledger::open(&data_directory, &genesis, options).unwrap();
    let generate_next_block = |ledger: &Ledger| {
        generate_block(ledger, arguments.transfers_per_slot, arguments.random_ids)
    };
    let mut append_cpu_times = Vec::new();
    let started_at = Instant::now();
    for slot in 1..=arguments.slots {
        let certified = generate_next_block(&ledger);
        if arguments.real_time {
            sleep(Duration::from_millis(250 * slot).saturating_sub(started_at.elapsed()));
        }
        if arguments.staged {
            let batches = Vec::from_iter(certified.block.get_batches());
            ledger.create_stager().stage_batches(&batches, Slot(slot));
        }
        let start = read_clock(ClockId::ThreadCPUTime);
        let finalized = ledger.append_block(certified).unwrap();
        append_cpu_times.push(read_clock(ClockId::ThreadCPUTime) - start);
        assert!(
            finalized
                .outcomes
                .iter()
                .all(|outcome| *outcome == Outcome::Applied)
        );
    }
    ledger.sync_archive().unwrap();
    let transfer_count = (arguments.slots * arguments.transfers_per_slot) as f64;
    for (name, cpu_time) in [
        ("append", append_cpu_times.iter().sum()),
        ("index flush", read_thread_cpu("index-maintain")),
        ("archive sync", read_thread_cpu("archive-sync")),
    ] {
        println!(
            "{name}: {:.0} ns of CPU per transfer",
            cpu_time.as_nanos() as f64 / transfer_count
        );
    }
    println!(
        "index flush: {:.1} bytes written per transfer",
        read_thread_written_bytes("index-maintain") / transfer_count
    );
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| get_percentile_ms(&mut append_cpu_times, percent));
    println!("CPU per append: p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms");
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!(
        "{}",
        status
            .lines()
            .find(|line| line.starts_with("VmHWM"))
            .unwrap()
    );
    drop(ledger);
    for name in ["index", "archive"] {
        let files = fs::read_dir(directory.path().join(name)).unwrap();
        let total_bytes: u64 = files
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum();
        println!(
            "{name}: {:.1} bytes per transfer",
            total_bytes as f64 / transfer_count
        );
    }
    let measure_start = || {
        let start = Instant::now();
        let ledger = Ledger::open(&data_directory, &genesis, LedgerOptions::default()).unwrap();
        assert_eq!(ledger.get_reader().look_up_transfers(&[]).unwrap(), []);
        (start.elapsed(), ledger)
    };
    // The replay depends on the time since the last flush, so the restarts are 3 slots apart.
    let mut restart_times = Vec::new();
    for _ in 0..arguments.restarts {
        let (duration, mut ledger) = measure_start();
        restart_times.push(duration);
        for _ in 0..3 {
            ledger.append_block(generate_next_block(&ledger)).unwrap();
        }
        ledger.sync_archive().unwrap();
        // A due flush starts within 750 ms.
        sleep(Duration::from_secs(1));
    }
    let [p50_ms, max_ms] = [50, 100].map(|percent| get_percentile_ms(&mut restart_times, percent));
    println!("restart: p50 {p50_ms:.0} ms, maximum {max_ms:.0} ms");
    measure_restoration(&measure_start().1, &genesis);
}

/// Reads the newest blocks of `source`, and stores them in the gap of another ledger.
fn measure_restoration(source: &Ledger, genesis: &Genesis) {
    let (directory, source) = (tempfile::tempdir().unwrap(), source.get_reader());
    let data_directory = open_data_directory(directory.path(), genesis);
    let options = LedgerOptions {
        scrub_step_bytes: u64::MAX,
        ..LedgerOptions::default()
    };
    let mut ledger = Ledger::open_without_threads(&data_directory, genesis, options, None).unwrap();
    let tip = source.read_block(source.get_last_slot()).unwrap();
    ledger
        .install_state(source.get_state().as_ref().clone(), &tip)
        .unwrap();
    let slots = (1..tip.link.slot.0).rev().take(512).map(Slot);
    let (mut durations, mut block_bytes) = ([Duration::ZERO; 5], 0);
    for slot in slots.clone() {
        add_duration(&mut durations[0], || source.read_summary(slot).unwrap());
        add_duration(&mut durations[4], || {
            source.read_block_summary(slot).unwrap()
        });
        let finalized = add_duration(&mut durations[1], || source.read_block(slot).unwrap());
        block_bytes += finalized.block.get_byte_size();
        add_duration(&mut durations[2], || {
            ledger
                .get_reader()
                .restore_blocks(std::slice::from_ref(&finalized))
                .unwrap()
        });
    }
    add_duration(&mut durations[3], || {
        ledger.run_step(BackgroundTask::LocalScrub).unwrap()
    });
    let slot_count = slots.count().max(1);
    for (name, duration) in [
        "read summary",
        "read block",
        "restore",
        "scrub",
        "read block summary",
    ]
    .iter()
    .zip(durations)
    {
        println!(
            "{name}: {:.2?} per block of {} bytes",
            duration / slot_count as u32,
            block_bytes / slot_count
        );
    }
}

fn add_duration<T>(total: &mut Duration, run_operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run_operation();
    *total += start.elapsed();
    result
}
