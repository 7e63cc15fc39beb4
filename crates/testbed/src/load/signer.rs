//! Computes arrivals ahead of their times, and their single signatures on a thread pool.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Instant;

use anyhow::Result;
use delmora_types::{Hash, SecretKey, Transfer};
use rayon::prelude::*;

use crate::workload::{Arrival, LoadPlan, Signing, build_bodies};

const CHUNK_US: u64 = 100_000;
/// Two seconds of transfers are signed ahead: 32 MB at 80,000 a second.
const LOOKAHEAD_CHUNK_COUNT: usize = 20;
/// An eighth of what one core signs, because on a saturated machine a thread gets a fraction of a core.
const SIGNATURES_PER_THREAD_SECOND: f64 = 5_000.0;

/// The transfer of an arrival, and its conflicting one.
pub(super) type SignedTransfers = (Transfer, Option<Transfer>);

/// The arrivals of one interval, in order.
pub(super) struct Chunk {
    pub arrivals: Vec<Arrival>,
    /// One for each arrival. It is empty with bundles, which the clients sign.
    pub transfers: Vec<SignedTransfers>,
    pub prepared_at: Instant,
}

/// Shared by the schedulers of a load generator.
pub(super) struct Signer {
    network_id: Hash,
    /// By bank.
    keys: BTreeMap<u32, SecretKey>,
    /// `None` with bundles.
    pool: Option<rayon::ThreadPool>,
}

impl Signer {
    pub fn new(plan: &LoadPlan, network_id: Hash, keys: BTreeMap<u32, SecretKey>) -> Result<Self> {
        let rate: f64 = plan.list_peak_rates().iter().map(|(_, rate)| rate).sum();
        let thread_count = 1 + (rate / SIGNATURES_PER_THREAD_SECOND) as usize;
        let builder = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count.min(std::thread::available_parallelism()?.get()))
            .thread_name(|_| "load-signer".into());
        let pool = (plan.workload.signing == Signing::Single).then(|| builder.build());
        Ok(Self {
            network_id,
            keys,
            pool: pool.transpose()?,
        })
    }

    fn prepare_chunk(&self, plan: &LoadPlan, arrivals: Vec<Arrival>) -> Result<Chunk> {
        let sign_arrival = |&arrival: &Arrival| -> Result<SignedTransfers> {
            let ((body, conflicting), key) =
                (build_bodies(plan, arrival), &self.keys[&arrival.bank]);
            let conflicting = conflicting.map(|body| body.sign(&self.network_id, key));
            Ok((body.sign(&self.network_id, key)?, conflicting.transpose()?))
        };
        let transfers = match &self.pool {
            Some(pool) => {
                pool.install(|| arrivals.par_iter().map(sign_arrival).collect::<Result<_>>())?
            }
            None => Vec::new(),
        };
        Ok(Chunk {
            arrivals,
            transfers,
            prepared_at: Instant::now(),
        })
    }

    /// Starts to prepare the chunks of `plan`. The thread ends when the receiver is dropped.
    pub fn start_scheduler(self: Arc<Self>, plan: LoadPlan) -> Result<Receiver<Result<Chunk>>> {
        let (sender, receiver) = sync_channel(LOOKAHEAD_CHUNK_COUNT);
        let send_chunks = move || {
            let schedules = plan.iter_schedules().map(|(bank, times_us)| {
                let build_arrival = move |(sequence, offset_us)| Arrival {
                    bank,
                    sequence,
                    offset_us,
                };
                (0..).zip(times_us).map(build_arrival).peekable()
            });
            let mut schedules: Vec<_> = schedules.collect();
            for chunk_index in 1..=(plan.get_total_ms() * 1000).div_ceil(CHUNK_US) {
                let mut arrivals = Vec::new();
                for schedule in &mut schedules {
                    arrivals.extend(std::iter::from_fn(|| {
                        schedule.next_if(|arrival| arrival.offset_us < chunk_index * CHUNK_US)
                    }));
                }
                arrivals.sort_by_key(|arrival| arrival.offset_us);
                if sender.send(self.prepare_chunk(&plan, arrivals)).is_err() {
                    return;
                }
            }
        };
        std::thread::Builder::new()
            .name("load-scheduler".into())
            .spawn(send_chunks)?;
        Ok(receiver)
    }
}
