//! The CPU time of each stage that a replica runs for a transfer, apart from the network and the core.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use delmora_persistence::BlockStore;
use delmora_storage::{BackgroundTask, Ledger, LedgerOptions};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{
    Batch, Block, CertifiedBlock, CommitCertificate, GenesisVerifier, Manifest, MemberId, Outcome,
    Parameters, Slot, TransferBody, ValidatorIndex, Verifier, View, make_dated_id,
};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::ClockId;

use crate::chain::{GENESIS_TIME_MS, build_body, open_data_directory};
use crate::{get_percentile_ms, read_clock};

const MAX_BATCH_BYTES: usize = 64 << 10;
const BATCHES_PER_JOB: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 24)]
    slots: u64,
    #[arg(long, default_value_t = 75_000)]
    transfers_per_slot: usize,
    #[arg(long, default_value_t = 700)]
    members: usize,
    /// The transfers of each bundle. With 1, every transfer has its own signature.
    #[arg(long, default_value_t = 128)]
    bundle_size: usize,
    /// Draw each remittance's length from 0 to 150 bytes instead of 75.
    #[arg(long)]
    mixed_sizes: bool,
    /// Use UUIDv4 instead of UUIDv7.
    #[arg(long)]
    random_ids: bool,
    /// The threads for a large block.
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

/// Returns the encoded batches of one slot. Debtors and creditors have Zipf 1.2 shares.
fn generate_batches(arguments: &Arguments, network: &DealtNetwork, slot: u64) -> Vec<Bytes> {
    let (mut random, time_ms) = (SmallRng::seed_from_u64(slot), GENESIS_TIME_MS + 250 * slot);
    let shares = (1..=arguments.members).map(|rank| (rank as f64).powf(-1.2));
    let members = WeightedIndex::new(shares).unwrap();
    let mut transfers = Vec::new();
    while transfers.len() < arguments.transfers_per_slot {
        let debtor = members.sample(&mut random);
        let bodies = Vec::from_iter((0..arguments.bundle_size).map(|_| {
            let (reference, age_ms) = (random.random::<[u8; 16]>(), random.random_range(0..400));
            let mut body = TransferBody {
                id: match arguments.random_ids {
                    true => (u128::from_be_bytes(reference) & !(0xf << 76) | 4 << 76).to_be_bytes(),
                    false => make_dated_id(time_ms - age_ms, reference),
                },
                creditor_member: MemberId(members.sample(&mut random) as u32),
                expires_at_ms: time_ms + 60_000,
                ..build_body(debtor as u32, 0)
            };
            if arguments.mixed_sizes {
                body.remittance = "x".repeat(random.random_range(0..=150));
            }
            body
        }));
        let (network_id, key) = (
            network.genesis.get_network_id(),
            &network.member_keys[debtor],
        );
        transfers.extend(TransferBody::sign_all(&bodies, &network_id, &key.secret_key).unwrap());
    }
    let sample = Batch::from_transfers(&transfers[..arguments.bundle_size]).unwrap();
    let bundle_count = MAX_BATCH_BYTES / sample.get_byte_size();
    (transfers.chunks(bundle_count * arguments.bundle_size))
        .map(|chunk| Batch::from_transfers(chunk).unwrap().as_bytes().clone())
        .collect()
}

fn certify_block(ledger: &Ledger, slot: Slot, batches: Vec<Batch>) -> CertifiedBlock {
    let digests = batches.iter().map(Batch::get_digest).collect();
    let (time_ms, anchor) = (GENESIS_TIME_MS + 250 * slot.0, ledger.get_recent_links()[0]);
    let manifest = Manifest::new(slot, ValidatorIndex(0), time_ms, anchor.chain_hash, digests);
    let block = Block::new(manifest.unwrap(), batches).unwrap();
    let certificate = CommitCertificate {
        slot,
        view: View(0),
        block_hash: block.get_block_hash(),
        signatures: Default::default(),
    };
    CertifiedBlock { block, certificate }
}

/// The process's CPU time and the elapsed time of each stage in each slot.
#[derive(Default)]
struct StageTimes(BTreeMap<&'static str, (Vec<Duration>, Vec<Duration>)>);

impl StageTimes {
    fn measure_stage<T>(&mut self, name: &'static str, run_stage: impl FnOnce() -> T) -> T {
        let (cpu_start, start) = (read_clock(ClockId::ProcessCPUTime), Instant::now());
        let result = run_stage();
        let (cpu_times, elapsed_times) = self.0.entry(name).or_default();
        cpu_times.push(read_clock(ClockId::ProcessCPUTime) - cpu_start);
        elapsed_times.push(start.elapsed());
        result
    }
}

pub fn run_benchmark(arguments: &Arguments) {
    delmora_types::parallel::enable_threads(arguments.threads);
    let (parameters, directory) = (
        Parameters::new(GENESIS_TIME_MS),
        tempfile::tempdir().unwrap(),
    );
    let parameters = Parameters {
        max_block_bytes: Parameters::MAX_BLOCK_BYTES,
        ..parameters
    };
    let network =
        deal_network(1, parameters, &[("region", "host:1"); 4], arguments.members).unwrap();
    let (genesis, options) = (&network.genesis, LedgerOptions::default());
    let data_directory = open_data_directory(directory.path(), genesis);
    let mut ledger = Ledger::open_without_threads(&data_directory, genesis, options, None).unwrap();
    let (verifier, mut stager) = (GenesisVerifier::new(genesis), ledger.create_stager());
    let (reader, mut times) = (ledger.get_reader(), StageTimes::default());
    for slot in (1..=arguments.slots).map(Slot) {
        // On a thread of its own, so that a profile can exclude it.
        let encodings = thread::scope(|scope| {
            let generator = thread::Builder::new().name("generator".into());
            let generate = || generate_batches(arguments, &network, slot.0);
            generator
                .spawn_scoped(scope, generate)
                .unwrap()
                .join()
                .unwrap()
        });
        let batches = times.measure_stage("1 decoding", || {
            Vec::from_iter(
                (encodings.iter()).map(|bytes| Batch::decode(bytes.to_vec().into()).unwrap()),
            )
        });
        times.measure_stage("2 verification", || {
            for job in batches.chunks(BATCHES_PER_JOB) {
                assert!(
                    verifier.verify_batch(&[], &Vec::from_iter(job.iter().flat_map(Batch::iter)))
                );
            }
        });
        times.measure_stage("3 prefetch", || {
            for job in batches.chunks(BATCHES_PER_JOB) {
                let mut keys = Vec::new();
                job.iter()
                    .for_each(|batch| batch.append_index_keys(&mut keys));
                reader.prefetch_keys(&keys).unwrap();
            }
        });
        times.measure_stage("4 staging", || {
            for job in batches.chunks(BATCHES_PER_JOB) {
                stager.stage_batches(&Vec::from_iter(job), slot);
            }
        });
        let certified = certify_block(&ledger, slot, batches);
        times.measure_stage("5 execution", || {
            ledger.speculate_block(&certified.block).unwrap()
        });
        let finalized = times.measure_stage("6 append", || ledger.append_block(certified).unwrap());
        assert!(
            finalized
                .outcomes
                .iter()
                .all(|outcome| *outcome == Outcome::Applied)
        );
        times.measure_stage("7 archive", || ledger.sync_archive().unwrap());
        times.measure_stage("8 index", || {
            while ledger.run_step(BackgroundTask::IndexMaintain).unwrap() {}
        });
    }
    println!("stage           mean CPU ns a transfer   median elapsed ms a block");
    let (transfer_count, mut total_ns) =
        (arguments.slots as usize * arguments.transfers_per_slot, 0);
    for (name, (cpu_times, mut elapsed_times)) in times.0 {
        let cpu_ns = cpu_times.iter().sum::<Duration>().as_nanos() as usize / transfer_count;
        let elapsed_ms = get_percentile_ms(&mut elapsed_times, 50);
        println!("{name:16}{cpu_ns:22}{elapsed_ms:28.1}");
        total_ns += cpu_ns;
    }
    println!("{:16}{total_ns:22}", "total");
}
