//! Appends the load of the peak to one ledger in real time, with eviction to a directory.
//!
//! All but the newest objects are removed from that directory, so that a long run fits on one disk.
//! The scrub then records them as gaps, which nothing restores.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use delmora_persistence::BlockStore;
use delmora_storage::{ColdStoreConfig, Ledger, LedgerOptions};
use delmora_types::dealer::deal_network;
use delmora_types::{Hash, MemberId, Outcome, Parameters, Slot, TransferBody, make_dated_id};
use rand::distr::{Distribution, weighted::WeightedIndex};

use crate::chain::{GENESIS_TIME_MS, build_block, build_body, open_data_directory};
use crate::get_percentile_ms;

const SLOT_MS: u64 = 250;
const KEPT_SEGMENT_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// The interval of each line of output.
    #[arg(long, default_value_t = 30)]
    period_s: u64,
    #[arg(long, default_value_t = 25_000)]
    transfers_per_slot: usize,
    #[arg(long, default_value_t = 10_000)]
    members: usize,
    #[arg(long, default_value_t = 300_000)]
    deduplication_window_ms: u64,
    /// A validator has 256. The run needs the space of seven segments.
    #[arg(long, default_value_t = 64)]
    slots_per_segment: u64,
    /// Evict to the bucket `bench` at this HTTP endpoint instead, with the access key and secret `bench`.
    #[arg(long)]
    s3_endpoint: Option<String>,
}

fn build_cold_store_config(arguments: &Arguments, directory: &Path) -> ColdStoreConfig {
    let (url, options) = match &arguments.s3_endpoint {
        None => (url::Url::from_file_path(directory).unwrap(), Vec::new()),
        Some(endpoint) => (
            "s3://bench".parse().unwrap(),
            vec![
                ("endpoint", endpoint.as_str()),
                ("allow_http", "true"),
                ("region", "bench"),
                ("access_key_id", "bench"),
                ("secret_access_key", "bench"),
            ],
        ),
    };
    ColdStoreConfig {
        url,
        local_budget_bytes: 0,
        options: (options.into_iter())
            .map(|(name, value)| (name.into(), value.into()))
            .collect(),
    }
}

/// Returns the bodies of 400-byte transfers with dated ids, grouped by debtor.
fn generate_bodies(members: &WeightedIndex<f64>, count: usize, time_ms: u64) -> Vec<TransferBody> {
    let member_count = members.weights().count() as u32;
    let draw_member = || members.sample(&mut rand::rng()) as u32;
    let mut bodies = Vec::from_iter((0..count).map(|_| TransferBody {
        id: make_dated_id(
            time_ms - rand::random_range(0..400),
            rand::random::<[u8; 16]>(),
        ),
        creditor_member: MemberId(rand::random_range(0..member_count)),
        expires_at_ms: time_ms + 10_000,
        remittance: "x".repeat(275),
        ..build_body(draw_member(), 0)
    }));
    bodies.sort_by_key(|body| body.debtor_member);
    bodies
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let list_entry = |path: PathBuf| match path.is_dir() {
        true => list_files(&path),
        false => vec![path],
    };
    entries.flat_map(|entry| list_entry(entry.path())).collect()
}

fn measure_directory_mb(directory: &Path) -> u64 {
    let files = list_files(directory).into_iter();
    let sizes = files.filter_map(|path| Some(path.metadata().ok()?.len()));
    sizes.sum::<u64>() / 1_000_000
}

fn remove_old_segments(directory: &Path) {
    let mut paths = list_files(directory);
    paths.retain(|path| path.extension().is_some_and(|name| name == "segment"));
    paths.sort();
    for path in paths.iter().rev().skip(KEPT_SEGMENT_COUNT) {
        fs::remove_file(path).unwrap();
    }
}

fn read_field(path: &str, name: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    (value.unwrap().trim().trim_end_matches(" kB").parse()).unwrap()
}

/// Returns the CPU time in nanoseconds by thread name.
fn read_thread_times() -> BTreeMap<String, u64> {
    let mut times_ns = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read_file = |name| fs::read_to_string(task.path().join(name)).unwrap();
        *times_ns.entry(read_file("comm").trim().into()).or_default() += (read_file("schedstat")
            .split(' ')
            .next()
            .unwrap()
            .parse::<u64>())
        .unwrap();
    }
    times_ns
}

pub fn run_benchmark(arguments: &Arguments) {
    let parameters = Parameters {
        max_block_bytes: 32_000_000,
        deduplication_window_ms: Some(arguments.deduplication_window_ms),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(1, parameters, &[("region", "host:1"); 4], arguments.members);
    let (genesis, directory) = (network.unwrap().genesis, tempfile::tempdir().unwrap());
    let [data_path, cold_path] = ["data", "cold"].map(|name| directory.path().join(name));
    fs::create_dir(&cold_path).unwrap();
    let options = LedgerOptions {
        slots_per_segment: arguments.slots_per_segment,
        cold_store: Some(build_cold_store_config(arguments, &cold_path)),
        ..LedgerOptions::default()
    };
    let mut ledger = Ledger::open(
        &open_data_directory(&data_path, &genesis),
        &genesis,
        options,
    )
    .unwrap();
    let (slot_count, count) = (
        arguments.seconds * 1000 / SLOT_MS,
        arguments.transfers_per_slot,
    );
    let shares = (1..=arguments.members).map(|rank| (rank as f64).powf(-1.2));
    let members = WeightedIndex::new(shares).unwrap();

    // Blocks are built on a thread of their own, whose CPU time is listed separately.
    let (anchor_sender, anchor_receiver) = sync_channel::<(Slot, Hash)>(1);
    let (block_sender, block_receiver) = sync_channel(1);
    let generate_blocks = move || {
        for (slot, anchor) in anchor_receiver {
            let time_ms = GENESIS_TIME_MS + SLOT_MS * slot.0;
            let block = build_block(
                slot,
                time_ms,
                anchor,
                generate_bodies(&members, count, time_ms),
            );
            remove_old_segments(&cold_path);
            let _ = block_sender.send(block);
        }
    };
    let generator = thread::Builder::new().name("generator".into());
    generator.spawn(generate_blocks).unwrap();

    println!(
        "  s  RSS MB  filters MB  archive MB  index MB  staging p50, max ms  append p50, max ms"
    );
    let (mut stager, start) = (ledger.create_stager(), Instant::now());
    let mut durations = [Vec::new(), Vec::new()];
    for slot in (1..=slot_count).map(Slot) {
        (anchor_sender.send((slot, ledger.get_recent_links()[0].chain_hash))).unwrap();
        let certified = block_receiver.recv().unwrap();
        thread::sleep(Duration::from_millis(SLOT_MS * slot.0).saturating_sub(start.elapsed()));
        let staging_start = Instant::now();
        stager.stage_batches(&Vec::from_iter(certified.block.get_batches()), slot);
        durations[0].push(staging_start.elapsed());
        let append_start = Instant::now();
        let finalized = ledger.append_block(certified).unwrap();
        durations[1].push(append_start.elapsed());
        assert!((finalized.outcomes.iter()).all(|outcome| *outcome == Outcome::Applied));
        if (SLOT_MS * slot.0).is_multiple_of(arguments.period_s * 1000) {
            let [staging_ms, append_ms] = std::mem::take(&mut durations).map(|mut durations| {
                [50, 100].map(|percent| get_percentile_ms(&mut durations, percent))
            });
            println!(
                "{:3}{:8}{:12}{:12}{:10}{:13.0}{:8.0}{:12.0}{:8.0}",
                start.elapsed().as_secs(),
                read_field("/proc/self/status", "VmRSS:") * 1024 / 1_000_000,
                ledger.get_reader().get_index_statistics().filter_bytes / 1_000_000,
                measure_directory_mb(&data_path.join("archive")),
                measure_directory_mb(&data_path.join("index")),
                staging_ms[0],
                staging_ms[1],
                append_ms[0],
                append_ms[1]
            );
        }
    }
    let transfer_count = slot_count * count as u64;
    for (name, time_ns) in read_thread_times() {
        if time_ns >= transfer_count {
            println!(
                "{name}: {} ns of CPU per transfer",
                time_ns / transfer_count
            );
        }
    }
    let [read_bytes, written_bytes] = ["read_bytes:", "write_bytes:"]
        .map(|name| read_field("/proc/self/io", name) / transfer_count);
    println!(
        "disk bytes per transfer, with the cold store's: {read_bytes} read, {written_bytes} written"
    );
}
