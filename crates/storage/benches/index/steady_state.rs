//! Runs a prefilled index first at full speed, to average over its largest merges, and then in real time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use delmora_storage::{Directory, DiskIndex};
use delmora_types::TransferIndex;
use rustix::time::ClockId;

use crate::chain::{Chain, TRANSFERS_PER_SLOT};
use crate::{read_clock, read_process_value};

#[derive(clap::Args)]
pub struct Arguments {
    /// The length of the run at full speed, in windows.
    #[arg(long, default_value_t = 1.0)]
    windows: f64,
    /// The transfers per second of each run in real time.
    #[arg(long, value_delimiter = ',', default_value = "15000,38000")]
    rates: Vec<u32>,
    /// The length of each run in real time.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The keys that are prefetched together.
    #[arg(long, default_value_t = 250)]
    group_size: usize,
}

/// Merges until they are on pace, and removes the history files as their upload would.
fn run_background_steps(index: &DiskIndex, directory: &Directory) {
    let merge_count = index.get_statistics().merge_count;
    while index
        .run_maintenance_step(index.get_tip().link.slot)
        .unwrap()
    {}
    if index.get_statistics().merge_count > merge_count {
        let names = directory.list_files().unwrap();
        for name in names.iter().filter(|name| name.ends_with(".history")) {
            directory.remove_file(name).unwrap();
        }
    }
}

fn measure_directory_bytes(directory: &Directory) -> u64 {
    let entries = std::fs::read_dir(directory.get_path()).unwrap();
    entries
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .sum()
}

fn run_at_full_speed(chain: &Chain, index: &DiskIndex, directory: &Directory, slot_count: u64) {
    let initial_written_bytes = read_process_value("io", "write_bytes:");
    let (mut cpu_time, mut peak_disk_bytes, mut reads_per_key) = (Duration::ZERO, 0, Vec::new());
    for slot in 1..=slot_count {
        if slot % slot_count.div_ceil(500) == 0 {
            let ((keys, expected), read_count) =
                (chain.build_lookup(slot), index.get_statistics().read_count);
            assert_eq!(index.look_up_keys(&keys).unwrap(), expected);
            reads_per_key
                .push((index.get_statistics().read_count - read_count) as f64 / keys.len() as f64);
            peak_disk_bytes = measure_directory_bytes(directory).max(peak_disk_bytes);
        }
        let (updates, started_at) = (
            chain.build_key_list(slot),
            read_clock(ClockId::ProcessCPUTime),
        );
        index.insert_slot(chain.build_tip(slot), &updates);
        // The ledger's thread pauses for two slots between steps.
        if slot % 2 == 0 || index.is_memtable_full() {
            run_background_steps(index, directory);
        }
        cpu_time += read_clock(ClockId::ProcessCPUTime) - started_at;
    }
    let transfer_count = (slot_count * TRANSFERS_PER_SLOT) as f64;
    println!(
        "full speed, {transfer_count} transfers: {:.3} reads (worst slot {:.3}), {:.0} written bytes and {:.2} us of CPU to insert and merge; peak disk {:.2} GB",
        reads_per_key.iter().sum::<f64>() / reads_per_key.len() as f64,
        reads_per_key.iter().copied().fold(0.0, f64::max),
        (read_process_value("io", "write_bytes:") - initial_written_bytes) as f64 / transfer_count,
        cpu_time.as_secs_f64() * 1e6 / transfer_count,
        peak_disk_bytes as f64 / 1e9,
    );
}

/// Prefetches a slot's keys in groups as they would arrive. Returns the time of its execution.
fn run_slot(
    arguments: &Arguments,
    chain: &Chain,
    index: &DiskIndex,
    rate: u32,
    due_at: &mut Instant,
) -> Duration {
    let slot = index.get_tip().link.slot.0 + 1;
    let ((keys, expected), updates) = (chain.build_lookup(slot), chain.build_key_list(slot));
    for group in keys.chunks(arguments.group_size) {
        *due_at += Duration::from_secs(group.len() as u64) / rate;
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        index.prefetch_keys(group).unwrap();
    }
    let started_at = Instant::now();
    let entries = index.find_entries(&keys).unwrap();
    index.insert_slot(chain.build_tip(slot), &updates);
    let duration = started_at.elapsed();
    assert_eq!(entries, expected);
    duration
}

fn run_in_real_time(
    arguments: &Arguments,
    chain: &Chain,
    index: &DiskIndex,
    directory: &Directory,
    rate: u32,
) {
    let read_totals = || {
        let statistics = index.get_statistics();
        let cpu_ns = read_clock(ClockId::ProcessCPUTime).as_nanos() as u64;
        [
            statistics.read_count,
            statistics.execution_read_count,
            read_process_value("io", "write_bytes:"),
            cpu_ns,
        ]
    };
    let slot_count = arguments.seconds * u64::from(rate) / TRANSFERS_PER_SLOT;
    let (initial, is_done, mut due_at) = (read_totals(), AtomicBool::new(false), Instant::now());
    let mut durations = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                run_background_steps(index, directory);
                std::thread::sleep(Duration::from_millis(500));
            }
        });
        durations
            .extend((0..slot_count).map(|_| run_slot(arguments, chain, index, rate, &mut due_at)));
        print!(
            "{rate}/s, finally {} ms behind: ",
            due_at.elapsed().as_millis()
        );
        is_done.store(true, Ordering::Relaxed);
    });
    let totals = read_totals();
    let get_mean = |index: usize| {
        (totals[index] - initial[index]) as f64 / (slot_count * TRANSFERS_PER_SLOT) as f64
    };
    durations.sort_unstable();
    println!(
        "{:.3} reads ({} in all by execution), {:.0} written bytes and {:.2} us of CPU; execution {:.2?} a slot, at most {:.2?}",
        get_mean(0),
        totals[1] - initial[1],
        get_mean(2),
        get_mean(3) / 1e3,
        durations[durations.len() / 2],
        durations[durations.len() - 1],
    );
}

pub fn run_benchmark(
    arguments: &Arguments,
    chain: &Chain,
    directory: &Directory,
    open_index: impl Fn() -> DiskIndex,
) {
    let started_at = Instant::now();
    open_index()
        .prefill_entries(chain.window_slot_count * TRANSFERS_PER_SLOT)
        .unwrap();
    let prefill_time = started_at.elapsed();
    let index = open_index();
    println!(
        "prefill {prefill_time:.1?}, opening {:.0?}",
        started_at.elapsed() - prefill_time
    );
    run_at_full_speed(
        chain,
        &index,
        directory,
        (chain.window_slot_count as f64 * arguments.windows) as u64,
    );
    for rate in &arguments.rates {
        run_in_real_time(arguments, chain, &index, directory, *rate);
    }
    println!("{:?}", index.get_statistics());
}
