//! Compares the WAL with other ways to write a log, in many processes at once.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use delmora_persistence::BlockStore;
use delmora_storage::{DiskFileSystem, Ledger, LedgerOptions, OpenMode, Wal, WalOptions};
use rustix::fs::FallocateFlags;
use rustix::time::ClockId;

use crate::chain::{build_genesis, open_data_directory};
use crate::ledger::{TRANSFERS_PER_SLOT, generate_block};
use crate::{get_percentile_ms, read_clock};

const SLOT_INTERVAL: Duration = Duration::from_millis(250);
/// Bytes of each sync in a slot: four groups of batches, then four groups of votes.
const SYNC_BYTES: [usize; 8] = [
    188_416, 188_416, 188_416, 188_416, 4_096, 4_096, 4_096, 4_096,
];
const SEGMENT_BYTES: u64 = 4 << 20;
/// Every method keeps about this many segments.
const SEGMENT_COUNT: u64 = 3;
const WARM_UP_SLOT_COUNT: u64 = 28;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Method {
    /// Buffered writes to a new file for each segment.
    Append,
    /// The same after `fallocate`.
    Preallocated,
    /// Buffered writes to reused files.
    Recycled,
    /// Direct writes to a new file for each segment.
    DirectAppend,
    /// The real WAL: direct writes to reused files.
    Wal,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "wal")]
    method: Method,
    #[arg(long, default_value_t = 100)]
    processes: u32,
    /// Measured slots, after the warm-up.
    #[arg(long, default_value_t = 32)]
    slots: u64,
    /// Also run a ledger in each process; CPU then includes the generation of its blocks.
    #[arg(long)]
    with_ledger: bool,
    /// Set in a child process.
    #[arg(long, hide = true)]
    child_directory: Option<PathBuf>,
    #[arg(long, hide = true, default_value_t = 0)]
    start_ms: u64,
}

pub fn run_benchmark(arguments: &Arguments) {
    if let Some(directory) = &arguments.child_directory {
        return run_child(arguments, directory);
    }
    let directory = tempfile::tempdir().unwrap();
    let start_ms = read_clock(ClockId::Monotonic).as_millis() + 2_000;
    let spawn_child = |index| {
        Command::new(std::env::current_exe().unwrap())
            .args(std::env::args_os().skip(1))
            .arg(format!(
                "--child-directory={}/{index}",
                directory.path().display()
            ))
            .arg(format!("--start-ms={start_ms}"))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let children: Vec<_> = (0..arguments.processes).map(spawn_child).collect();
    let (mut cpu_time, mut latencies) = (Duration::ZERO, [Vec::new(), Vec::new()]);
    for child in children {
        let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
        let mut durations = output
            .lines()
            .map(|line| Duration::from_nanos(line.parse().unwrap()));
        cpu_time += durations.next().unwrap();
        for (index, latency) in durations.enumerate() {
            latencies[index / 4 % 2].push(latency);
        }
    }
    for (name, latencies) in ["batches", "votes"].iter().zip(&mut latencies) {
        let [p50_ms, p99_ms] = [50, 99].map(|percent| get_percentile_ms(latencies, percent));
        print!("{name}: p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms; ");
    }
    let process_time = SLOT_INTERVAL * arguments.slots as u32 * arguments.processes;
    println!(
        "CPU per process: {:.1} ms/s",
        1e3 * cpu_time.div_duration_f64(process_time)
    );
}

/// Prints the CPU time and then each sync's latency, in nanoseconds.
fn run_child(arguments: &Arguments, directory: &Path) {
    let genesis = build_genesis();
    let data_directory = open_data_directory(directory, &genesis);
    let mut write_and_sync = open_log(arguments.method, directory.join("wal"));
    let slot_count = WARM_UP_SLOT_COUNT + arguments.slots;
    // Processes act at the same times, up to 30 ms apart, as validators do.
    let start = Duration::from_millis(arguments.start_ms + rand::random_range(0..30));
    let wait_until = |offset| {
        std::thread::sleep((start + offset).saturating_sub(read_clock(ClockId::Monotonic)))
    };
    let payload: Vec<u8> = rand::random_iter().take(SYNC_BYTES[0]).collect();
    let (mut latencies, mut start_cpu_time) = (Vec::new(), Duration::ZERO);
    std::thread::scope(|scope| {
        if arguments.with_ledger {
            scope.spawn(|| {
                let mut ledger =
                    Ledger::open(&data_directory, &genesis, LedgerOptions::default()).unwrap();
                for slot in 1..=slot_count {
                    let certified = generate_block(&ledger, TRANSFERS_PER_SLOT, false);
                    wait_until(SLOT_INTERVAL * slot as u32);
                    ledger.append_block(certified).unwrap();
                }
            });
        }
        for slot in 0..slot_count {
            if slot == WARM_UP_SLOT_COUNT {
                latencies.clear();
                start_cpu_time = read_clock(ClockId::ProcessCPUTime);
            }
            for (index, sync_bytes) in (0..).zip(SYNC_BYTES) {
                wait_until(SLOT_INTERVAL * (8 * slot as u32 + index) / 8);
                let sync_start = Instant::now();
                write_and_sync(slot, &payload[..sync_bytes]);
                latencies.push(sync_start.elapsed());
            }
        }
    });
    let cpu_time = read_clock(ClockId::ProcessCPUTime) - start_cpu_time;
    for duration in [cpu_time].iter().chain(&latencies) {
        println!("{}", duration.as_nanos());
    }
}

/// Durably writes the bytes of a slot, and discards old ones.
type WriteAndSync = Box<dyn FnMut(u64, &[u8])>;

fn open_log(method: Method, directory: PathBuf) -> WriteAndSync {
    let log_directory = DiskFileSystem::get_directory(&directory).unwrap();
    log_directory.create_durably().unwrap();
    if method == Method::Wal {
        let (mut wal, _) = Wal::open(log_directory, WalOptions::default(), |_, _| {}).unwrap();
        return Box::new(move |slot, bytes| {
            // Subtracts the record header, so that every method writes the same blocks.
            wal.append(slot, &bytes[56..]).unwrap();
            wal.sync().unwrap();
            wal.prune(slot.saturating_sub(8)).unwrap();
        });
    }
    let (mut next_number, mut offset, mut segment) = (0, SEGMENT_BYTES, None);
    Box::new(move |_, bytes| {
        if offset >= SEGMENT_BYTES {
            let number = if method == Method::Recycled {
                next_number % SEGMENT_COUNT
            } else {
                next_number
            };
            let name = number.to_string();
            if number == next_number {
                if let Some(old_number) = number.checked_sub(SEGMENT_COUNT) {
                    fs::remove_file(directory.join(old_number.to_string())).unwrap();
                }
                log_directory.create_file(&name).unwrap();
                log_directory.sync_entries().unwrap();
            }
            let file = File::options()
                .write(true)
                .open(directory.join(&name))
                .unwrap();
            if method == Method::Preallocated {
                rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, SEGMENT_BYTES).unwrap();
            }
            let direct_file = log_directory.open_file(&name, OpenMode::Write).unwrap();
            (next_number, offset, segment) = (next_number + 1, 0, Some((direct_file, file)));
        }
        let (direct_file, file) = segment.as_ref().unwrap();
        match method {
            Method::DirectAppend => direct_file.write_at(offset, bytes).unwrap(),
            _ => file.write_all_at(bytes, offset).unwrap(),
        }
        file.sync_data().unwrap();
        offset += bytes.len() as u64;
    })
}
