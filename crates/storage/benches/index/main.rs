//! Benchmarks of the transfer index (Linux only): `cargo bench -p delmora-storage --bench index -- --help`.

mod chain;
mod load;
mod memory_limit;
mod steady_state;

use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, Subcommand};
use delmora_storage::{DiskFileSystem, DiskIndex, IndexConfig, IndexOptions};
use rustix::time::{ClockId, clock_gettime};

use crate::chain::Chain;

/// The validator's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Arguments {
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
    /// The ids in one window.
    #[arg(long, global = true, default_value_t = 10_000_000)]
    ids: u64,
    /// Use UUIDv7 ids instead of random ones.
    #[arg(long, global = true)]
    time_ordered: bool,
    #[arg(long, global = true, default_value_t = IndexConfig::default().filter_memory_bytes)]
    filter_memory_bytes: u64,
    /// Divide the ids, the memory and all table sizes by this, which keeps the reads and written bytes per transfer.
    #[arg(long, global = true, default_value_t = 1)]
    scale_divisor: u64,
    /// Run in a new cgroup with this memory limit, which includes the page cache. Needs root.
    #[arg(long, global = true)]
    memory_limit_mib: Option<u64>,
    /// The parent of the temporary directory. It must be on a real disk.
    #[arg(long, global = true, default_value = "/var/tmp")]
    directory: PathBuf,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Reads, writes, CPU and memory of an index with a full window.
    SteadyState(steady_state::Arguments),
    /// The rate at which a state sync can load a window.
    Load,
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Returns the number after `name` in `/proc/self/FILE`.
fn read_process_value(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(name))
        .unwrap();
    value.split_whitespace().next().unwrap().parse().unwrap()
}

fn main() {
    let arguments = Arguments::parse();
    let _limit = arguments
        .memory_limit_mib
        .map(memory_limit::MemoryLimit::enter_cgroup);
    let temporary = tempfile::tempdir_in(&arguments.directory).unwrap();
    let directory = DiskFileSystem::get_directory(temporary.path()).unwrap();
    let chain = Chain::new(
        arguments.ids / arguments.scale_divisor,
        arguments.time_ordered,
    );
    let mut options: IndexOptions = IndexConfig {
        filter_memory_bytes: arguments.filter_memory_bytes,
    }
    .into();
    for size in [
        &mut options.filter_memory_bytes,
        &mut options.flush_entry_count,
        &mut options.table_entry_count,
    ] {
        *size /= arguments.scale_divisor;
    }
    let open_index =
        || DiskIndex::open(directory.clone(), chain.build_tip(0), options, None).unwrap();
    match &arguments.command {
        Some(Command::SteadyState(settings)) => {
            steady_state::run_benchmark(settings, &chain, &directory, open_index)
        }
        Some(Command::Load) => load::run_benchmark(&chain, &open_index()),
        None => return println!("choose a benchmark: steady-state or load"),
    }
    println!(
        "peak RSS {} MB",
        read_process_value("status", "VmHWM:") * 1024 / 1_000_000
    );
}
