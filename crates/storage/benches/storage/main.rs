//! Benchmarks of the storage crate (Linux only): `cargo bench -p delmora-storage -- --help`.

#[path = "../../tests/storage/chain.rs"]
mod chain;
mod ledger;
mod peak;
mod replica;
mod slow_disk;
mod state_sync;
mod wal;

use std::time::Duration;

use clap::{Parser, Subcommand};
use rustix::time::{ClockId, clock_gettime};

/// The validator's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Arguments {
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Sync latency and CPU of many processes that write the reference load to one disk.
    Wal(wal::Arguments),
    /// Memory, local disk, delays and CPU of one ledger at 40 MB a second, with eviction.
    Peak(peak::Arguments),
    /// CPU per transfer, index size, memory and restart time of one ledger.
    Ledger(ledger::Arguments),
    /// CPU per transfer of each stage of a replica, from decoding to the index.
    Replica(replica::Arguments),
    /// Delays of the WAL behind background I/O, on disks with little spare bandwidth.
    SlowDisk(slow_disk::Arguments),
    /// Time, bytes and memory with which an empty ledger restores its permanent ids.
    StateSync(state_sync::Arguments),
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn get_percentile_ms(durations: &mut [Duration], percent: usize) -> f64 {
    durations.sort_unstable();
    durations[(durations.len() - 1) * percent / 100].as_secs_f64() * 1e3
}

fn main() {
    match Arguments::parse().command {
        Some(Command::Wal(arguments)) => wal::run_benchmark(&arguments),
        Some(Command::Peak(arguments)) => peak::run_benchmark(&arguments),
        Some(Command::Ledger(arguments)) => ledger::run_benchmark(&arguments),
        Some(Command::Replica(arguments)) => replica::run_benchmark(&arguments),
        Some(Command::SlowDisk(arguments)) => slow_disk::run_benchmark(&arguments),
        Some(Command::StateSync(arguments)) => state_sync::run_benchmark(&arguments),
        None => println!("choose a benchmark: wal, peak, ledger, replica, slow-disk or state-sync"),
    }
}
