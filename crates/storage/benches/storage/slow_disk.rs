//! The WAL's delays at the reference load, on disks that serve one request at a time at a fixed rate.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use delmora_execution::MemoryLedger;
use delmora_persistence::BlockStore;
use delmora_storage::{
    DataDirectory, Directory, DiskFileSystem, FileHandle, FileSystem, Ledger, LedgerOptions,
    OpenMode, ReadRequest, SyncSite, Wal, WalOptions,
};
use delmora_types::{CertifiedBlock, Genesis, Slot};
use parking_lot::Mutex;

use crate::chain::{GENESIS_TIME_MS, build_block, build_body, build_genesis};
use crate::get_percentile_ms;
use crate::ledger::TRANSFERS_PER_SLOT;

const SLOT_INTERVAL: Duration = Duration::from_millis(250);
/// When the prepare vote with its block, the commit vote and the certificate are due in a slot.
const SYNC_OFFSETS_MS: [u64; 3] = [0, 150, 200];

#[derive(clap::Args)]
pub struct Arguments {
    /// Of each validator's disk, for reads and writes together.
    #[arg(long, default_value_t = 7.5)]
    megabytes_per_second: f64,
    #[arg(long, default_value_t = 7)]
    validators: usize,
    #[arg(long, default_value_t = 480)]
    slots: u32,
}

struct Device {
    bytes_per_second: f64,
    /// When the queued requests end, and the bytes of all requests.
    queue: Mutex<(Instant, u64)>,
}

impl Device {
    fn run_request<T>(&self, byte_count: usize, run_request: impl FnOnce() -> T) -> T {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        let mut queue = self.queue.lock();
        let finished_at = Instant::now().max(queue.0) + duration;
        *queue = (finished_at, queue.1 + byte_count as u64);
        drop(queue);
        let result = run_request();
        thread::sleep(finished_at.saturating_duration_since(Instant::now()));
        result
    }
}

struct SlowFile(Box<dyn FileHandle>, Arc<Device>);

impl FileHandle for SlowFile {
    fn read_length(&self) -> io::Result<u64> {
        self.0.read_length()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.1
            .run_request(length, || self.0.read_at(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let byte_count = bytes.len().next_multiple_of(4_096);
        self.1
            .run_request(byte_count, || self.0.write_at(offset, bytes))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    /// It waits for the queue. A real fsync would add the delays of the machine's other writers.
    fn sync_file(&self, _: SyncSite) -> io::Result<()> {
        self.1.run_request(0, || Ok(()))
    }
}

struct SlowFileSystem(DiskFileSystem, Arc<Device>);

impl FileSystem for SlowFileSystem {
    fn get_block_bytes(&self) -> usize {
        self.0.get_block_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.0.generate_salt()
    }

    fn get_oldest_operation_age(&self) -> Duration {
        self.0.get_oldest_operation_age()
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn sync_directory(&self, _: &Path, _: SyncSite) -> io::Result<()> {
        self.1.run_request(0, || Ok(()))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn FileHandle>> {
        Ok(Box::new(SlowFile(
            self.0.create_file(path)?,
            self.1.clone(),
        )))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        Ok(Box::new(SlowFile(
            self.0.open_file(path, mode)?,
            self.1.clone(),
        )))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn read_ranges(&self, requests: &[ReadRequest<'_, dyn FileHandle>]) -> Vec<io::Result<Bytes>> {
        (requests
            .iter()
            .map(|request| request.file.read_at(request.offset, request.length)))
        .collect()
    }
}

fn generate_blocks(genesis: &Genesis, slot_count: u32) -> Vec<CertifiedBlock> {
    let mut ledger = MemoryLedger::new(genesis);
    let append_block = |slot: u64| {
        let bodies =
            (0..TRANSFERS_PER_SLOT).map(|_| build_body(0, rand::random::<u128>() & !(0xf << 76)));
        let anchor = ledger.state.get_links()[0].chain_hash;
        let certified = build_block(Slot(slot), GENESIS_TIME_MS + 250 * slot, anchor, bodies);
        ledger.append_block(certified.clone());
        certified
    };
    (1..=slot_count.into()).map(append_block).collect()
}

struct Measurement {
    /// For each slot, the sum of the delays of its three fsyncs.
    delays: Vec<Duration>,
    unstaged_count: usize,
    total_bytes: u64,
    merge_count: u64,
}

fn run_validator(
    arguments: &Arguments,
    genesis: &Genesis,
    blocks: &[CertifiedBlock],
    started_at: Instant,
) -> Measurement {
    let temporary = tempfile::tempdir().unwrap();
    let device = Arc::new(Device {
        bytes_per_second: arguments.megabytes_per_second * 1e6,
        queue: Mutex::new((Instant::now(), 0)),
    });
    let file_system = SlowFileSystem(DiskFileSystem::default(), device.clone());
    let root = Directory::new(Arc::new(file_system), temporary.path());
    let public_key = genesis.get_validators()[0].public_key;
    let directory =
        DataDirectory::open_unlocked(root, &genesis.get_network_id(), &public_key).unwrap();
    let mut ledger = Ledger::open(&directory, genesis, LedgerOptions::default()).unwrap();
    let (mut wal, _) = Wal::open(
        directory.create_wal_directory().unwrap(),
        WalOptions::default(),
        |_, _| {},
    )
    .unwrap();
    let (mut stager, reader) = (ledger.create_stager(), ledger.get_reader());
    let (mut delays, mut unstaged_count) = (Vec::new(), 0);
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        scope.spawn(|| {
            receiver
                .into_iter()
                .for_each(|block| drop(ledger.append_block(block).unwrap()))
        });
        for (index, certified) in (0..).zip(blocks) {
            let (slot, mut delay) = (certified.certificate.slot, Duration::ZERO);
            for offset_ms in SYNC_OFFSETS_MS {
                let due_at = started_at + index * SLOT_INTERVAL + Duration::from_millis(offset_ms);
                thread::sleep(due_at.saturating_duration_since(Instant::now()));
                let batches = Vec::from_iter(certified.block.get_batches());
                if offset_ms == 0 && stager.stage_batches(&batches, slot).is_none() {
                    unstaged_count += 1;
                    (batches.iter())
                        .for_each(|batch| wal.append(slot.0, batch.as_bytes()).unwrap());
                }
                wal.append(slot.0, &[0; 4_000]).unwrap();
                wal.sync().unwrap();
                delay += due_at.elapsed();
            }
            wal.prune(reader.get_durable_slot().0).unwrap();
            delays.push(delay);
            sender.send(certified.clone()).unwrap();
        }
    });
    Measurement {
        delays,
        unstaged_count,
        total_bytes: device.queue.lock().1,
        merge_count: reader.get_index_statistics().merge_count,
    }
}

pub fn run_benchmark(arguments: &Arguments) {
    let genesis = build_genesis();
    let blocks = generate_blocks(&genesis, arguments.slots);
    let (count, started_at) = (
        arguments.validators,
        Instant::now() + Duration::from_secs(2),
    );
    let measurements = thread::scope(|scope| {
        let start_validator =
            |_| scope.spawn(|| run_validator(arguments, &genesis, &blocks, started_at));
        let threads = Vec::from_iter((0..count).map(start_validator));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let get_quorum_delay = |index: usize| {
        let mut delays = Vec::from_iter(
            measurements
                .iter()
                .map(|measurement| measurement.delays[index]),
        );
        *delays.select_nth_unstable(count - (count - 1) / 3 - 1).1
    };
    let all_delays = measurements
        .iter()
        .flat_map(|measurement| measurement.delays.clone());
    for (name, mut delays) in [
        ("a validator", Vec::from_iter(all_delays)),
        (
            "a quorum",
            Vec::from_iter((0..blocks.len()).map(get_quorum_delay)),
        ),
    ] {
        let [p50_ms, p99_ms, max_ms] =
            [50, 99, 100].map(|percent| get_percentile_ms(&mut delays, percent));
        println!("delay of {name}: p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, maximum {max_ms:.0} ms");
    }
    let get_mean = |get_value: fn(&Measurement) -> f64| {
        measurements.iter().map(get_value).sum::<f64>() / count as f64
    };
    println!(
        "each validator: {:.1} MB/s, {:.1} blocks in the WAL, {:.1} merges",
        get_mean(|measurement| measurement.total_bytes as f64)
            / 1e6
            / started_at.elapsed().as_secs_f64(),
        get_mean(|measurement| measurement.unstaged_count as f64),
        get_mean(|measurement| measurement.merge_count as f64),
    );
}
