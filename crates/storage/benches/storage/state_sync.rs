//! An empty ledger restores its permanent log and its index. A thread stands in for the peers and
//! keeps the largest download window full, so the figures include its memory but no network.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use delmora_execution::MemoryLedger;
use delmora_storage::{Ledger, LedgerOptions};
use delmora_types::{
    ChainState, FinalizedBlock, Genesis, IndexEntry, IndexUpdate, MemberId, Parameters,
    PermanentLog, PermanentRecord, Slot, TransferKey,
};
use rustix::time::ClockId;
use xxhash_rust::xxh3::xxh3_128;

use crate::chain::{build_block, deal_genesis, open_data_directory};
use crate::read_clock;

/// The limits of the core's download: the bytes and records of a reply, the replies that it holds,
/// and those that it stores together.
const REPLY_BYTES: u64 = 1 << 20;
const MAX_REPLY_RECORD_COUNT: u64 = 1_024;
const BUFFERED_REPLY_COUNT: usize = 85;
const RESTORED_REPLY_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The permanent ids of the chain.
    #[arg(long, default_value_t = 32_000_000)]
    entries: u64,
    #[arg(long, default_value_t = 3_750)]
    entries_per_slot: u64,
    /// The parent of the temporary directory. It must be on a real disk.
    #[arg(long, default_value = "/var/tmp")]
    directory: PathBuf,
}

fn build_record(previous: PermanentLog, entry_count: u64) -> PermanentRecord {
    let slot = previous.last_slot.next();
    let build_update = |number: u64| {
        let mut id = xxh3_128(&number.to_be_bytes()).to_be_bytes();
        id[6] = 0x40;
        IndexUpdate {
            key: TransferKey {
                debtor_member: MemberId(0),
                id,
            },
            entry: IndexEntry {
                slot,
                fingerprint: id,
                retain_until_ms: IndexEntry::PERMANENT,
            },
        }
    };
    let updates = (previous.entry_count..previous.entry_count + entry_count).map(build_update);
    PermanentRecord {
        previous,
        slot,
        updates: updates.collect(),
    }
}

/// Returns the end of a chain of empty blocks, with `log` in its state.
fn build_tip(genesis: &Genesis, log: PermanentLog) -> (ChainState, FinalizedBlock) {
    let mut model = MemoryLedger::new(genesis);
    let append_block = |slot| {
        let (start_ms, anchor) = (
            model.state.get_next_start_ms(),
            model.state.get_links()[0].chain_hash,
        );
        model.append_block(build_block(Slot(slot), start_ms, anchor, []))
    };
    let tip = (1..=log.last_slot.0)
        .map(append_block)
        .fold(None, |_, block| Some(block));
    let mut identity = model.state.get_identity().unwrap().clone();
    let old_bytes = borsh::to_vec(&identity).unwrap();
    identity.log = log;
    let mut bytes = borsh::to_vec(&model.state.to_snapshot()).unwrap();
    let offset = memchr::memmem::find(&bytes, &old_bytes).unwrap();
    bytes[offset..][..old_bytes.len()].copy_from_slice(&borsh::to_vec(&identity).unwrap());
    (
        ChainState::from_snapshot(genesis, borsh::from_slice(&bytes).unwrap()).unwrap(),
        tip.unwrap(),
    )
}

fn read_peak_memory_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    value
        .split_whitespace()
        .next()
        .unwrap()
        .parse::<u64>()
        .unwrap()
        >> 10
}

pub fn run_benchmark(arguments: &Arguments) {
    let (genesis, per_slot) = (
        deal_genesis(Some(Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS)),
        arguments.entries_per_slot,
    );
    let mut logs = vec![PermanentLog::EMPTY];
    for index in 0..arguments.entries.div_ceil(per_slot) as usize {
        logs.push(build_record(logs[index], per_slot).compute_log());
    }
    let mut log = logs.pop().unwrap();
    let ((state, tip), entry_count) = (build_tip(&genesis, log), log.entry_count);
    let temporary = tempfile::tempdir_in(&arguments.directory).unwrap();
    let directory = open_data_directory(temporary.path(), &genesis);
    let mut ledger = Ledger::open(&directory, &genesis, LedgerOptions::default()).unwrap();
    let reader = ledger.get_reader();

    let (started_at, started_cpu) = (Instant::now(), read_clock(ClockId::ProcessCPUTime));
    ledger.install_state(state, &tip).unwrap();
    (reader.load_key_lists(Slot(1)..=tip.link.slot, 0, &[])).unwrap();
    let record_count =
        (REPLY_BYTES / (per_slot * IndexUpdate::BYTE_SIZE as u64)).clamp(1, MAX_REPLY_RECORD_COUNT);
    let (sender, receiver) = mpsc::sync_channel::<Vec<PermanentRecord>>(BUFFERED_REPLY_COUNT);
    let received_bytes = std::thread::scope(|scope| {
        let peers = scope.spawn(|| {
            let (sender, mut byte_count) = (sender, 0);
            for reply in logs.rchunks(record_count as usize) {
                let records = Vec::from_iter(
                    reply
                        .iter()
                        .rev()
                        .map(|previous| build_record(*previous, per_slot)),
                );
                let bytes = borsh::to_vec(&records).unwrap();
                byte_count += bytes.len();
                sender.send(borsh::from_slice(&bytes).unwrap()).unwrap();
            }
            byte_count
        });
        while log.record_count > 0 {
            let records = Vec::from_iter(receiver.iter().take(RESTORED_REPLY_COUNT).flatten());
            let last_number = log.record_count;
            for record in &records {
                assert_eq!(record.compute_log(), log);
                log = record.previous;
            }
            (reader.restore_permanent_records(last_number, &records)).unwrap();
            reader.load_logged_entries().unwrap();
        }
        peers.join().unwrap()
    });
    let log_duration = started_at.elapsed();
    while !reader.list_missing_ranges().is_empty() {
        std::thread::sleep(Duration::from_millis(10));
    }
    let (index, log) = (reader.get_index_statistics(), reader.get_log_statistics());
    println!(
        "{entry_count} entries in {} records: log after {log_duration:.1?}, index after {:.1?}, {:.1?} of CPU",
        log.record_count,
        started_at.elapsed(),
        read_clock(ClockId::ProcessCPUTime) - started_cpu
    );
    for previous in logs.iter().step_by(logs.len().div_ceil(100)) {
        let updates = build_record(*previous, per_slot).updates;
        let entries =
            reader.look_up_transfers(&Vec::from_iter(updates.iter().map(|update| update.key)));
        assert!(
            entries
                .unwrap()
                .into_iter()
                .eq(updates.iter().map(|update| Some(update.entry)))
        );
    }
    println!(
        "received {} MB; log {} MB in {} files; index {} MB; peak RSS {} MiB",
        received_bytes / 1_000_000,
        log.byte_count / 1_000_000,
        log.file_count,
        index.table_bytes / 1_000_000,
        read_peak_memory_mib()
    );
}
