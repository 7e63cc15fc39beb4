//! Signs transfers ahead of their arrival times, on a thread pool.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Instant;

use anyhow::Result;
use delmora_types::{Hash, SecretKey};
use rayon::prelude::*;

use crate::workload::{Arrival, GeneratedTransfer, LoadPlan, Signing, Surge, build_transfer};

const CHUNK_US: u64 = 100_000;
/// Two seconds of transfers are signed ahead: 32 MB at 80,000 a second.
const LOOKAHEAD_CHUNK_COUNT: usize = 20;
/// An eighth of what one core signs, because on a saturated machine a thread gets a fraction of a core.
const SIGNATURES_PER_THREAD_SECOND: f64 = 5_000.0;
const BODIES_PER_THREAD_SECOND: f64 = 100_000.0;

/// The signed transfers of one interval, in order of arrival.
pub(super) struct SignedChunk {
    pub transfers: Vec<GeneratedTransfer>,
    pub signed_at: Instant,
}

/// Starts signing `plan` with the keys by bank. The thread ends when the receiver is dropped.
pub(super) fn start_signer(
    plan: LoadPlan,
    network_id: Hash,
    keys: BTreeMap<u32, SecretKey>,
) -> Result<Receiver<Result<SignedChunk>>> {
    let rates = plan.workload.list_bank_rates();
    let rate: f64 = plan.banks.iter().map(|&bank| rates[bank as usize]).sum();
    let thread_rate = match plan.workload.signing {
        Signing::Single => SIGNATURES_PER_THREAD_SECOND,
        Signing::Bundle => BODIES_PER_THREAD_SECOND,
    };
    let max_factor = Surge::find_max_factor(&plan.surges);
    let thread_count = 1 + (rate * max_factor / thread_rate) as usize;
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count.min(std::thread::available_parallelism()?.get()))
        .thread_name(|_| "load-signer".into())
        .build()?;
    let (sender, receiver) = sync_channel(LOOKAHEAD_CHUNK_COUNT);
    std::thread::Builder::new()
        .name("load-scheduler".into())
        .spawn(move || {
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
                let sign_arrival = |arrival: Arrival| {
                    build_transfer(&plan, &network_id, &keys[&arrival.bank], arrival)
                };
                let transfers: Result<_> =
                    pool.install(|| arrivals.into_par_iter().map(sign_arrival).collect());
                if sender
                    .send(transfers.map(|transfers| SignedChunk {
                        transfers,
                        signed_at: Instant::now(),
                    }))
                    .is_err()
                {
                    return;
                }
            }
        })?;
    Ok(receiver)
}
