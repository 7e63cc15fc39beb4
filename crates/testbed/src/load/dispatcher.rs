//! Submits each transfer at its scheduled time, whatever became of the earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;
use tokio::sync::oneshot;

use super::bank::Bank;
use super::signer::{Chunk, Signer};
use crate::workload::LoadPlan;

/// Arrivals are submitted on ticks, which bounds the wake-ups. The wait counts as latency.
const DISPATCH_TICK_US: u64 = 500;
/// A small part of what one core submits, so that a thread catches up soon after a preemption.
const TRANSFERS_PER_THREAD_SECOND: f64 = 250_000.0;
/// The report names each second with a longer lag. It is a tenth of a healthy latency.
const MAX_UNREPORTED_LAG_MS: u64 = 50;

pub(super) struct DispatchSummary {
    pub lag_us: Histogram<u64>,
    /// The longest lag in milliseconds, for each second of the load in which it was high.
    pub high_lags_ms: BTreeMap<u64, u64>,
    pub late_signature_count: u64,
    pub body_count: u64,
}

impl DispatchSummary {
    fn new() -> Result<Self> {
        Ok(Self {
            lag_us: Histogram::new(2)?,
            high_lags_ms: BTreeMap::new(),
            late_signature_count: 0,
            body_count: 0,
        })
    }

    fn add_high_lag(&mut self, second: u64, lag_ms: u64) {
        let max_ms = self.high_lags_ms.entry(second).or_default();
        *max_ms = lag_ms.max(*max_ms);
    }

    fn add_summary(&mut self, other: Self) -> Result<()> {
        self.late_signature_count += other.late_signature_count;
        self.body_count += other.body_count;
        for (second, lag_ms) in other.high_lags_ms {
            self.add_high_lag(second, lag_ms);
        }
        Ok(self.lag_us.add(other.lag_us)?)
    }
}

/// Divides the banks of `rates` into at most `max_count` groups with similar total rates.
fn group_banks(mut rates: Vec<(u32, f64)>, max_count: usize) -> Vec<Vec<u32>> {
    let total_rate: f64 = rates.iter().map(|(_, rate)| rate).sum();
    let count = ((total_rate / TRANSFERS_PER_THREAD_SECOND).ceil() as usize).clamp(1, max_count);
    let mut groups = vec![(0.0, Vec::new()); count.min(rates.len())];
    rates.sort_by(|first, second| second.1.total_cmp(&first.1));
    for (bank, rate) in rates {
        let smallest = (groups.iter_mut())
            .min_by(|first, second| f64::total_cmp(&first.0, &second.0))
            .expect("a group exists if a bank does");
        smallest.0 += rate;
        smallest.1.push(bank);
    }
    groups.into_iter().map(|(_, banks)| banks).collect()
}

fn dispatch_transfers(
    start: Instant,
    banks: &BTreeMap<u32, Arc<Bank>>,
    chunks: Receiver<Result<Chunk>>,
    is_cancelled: impl Fn() -> bool,
) -> Result<DispatchSummary> {
    let (mut summary, mut now) = (DispatchSummary::new()?, Instant::now());
    for chunk in chunks.iter().take_while(|_| !is_cancelled()) {
        let chunk = chunk?;
        let mut transfers = chunk.transfers.into_iter();
        for arrival in chunk.arrivals {
            let scheduled = start + Duration::from_micros(arrival.offset_us);
            if scheduled > now {
                let tick_us = arrival.offset_us.next_multiple_of(DISPATCH_TICK_US);
                let tick = start + Duration::from_micros(tick_us);
                std::thread::sleep(tick.saturating_duration_since(Instant::now()));
            }
            summary.body_count += banks[&arrival.bank].submit_arrival(arrival, transfers.next());
            now = Instant::now();
            let lag_us = (now - scheduled).as_micros() as u64;
            summary.lag_us.record(lag_us)?;
            if lag_us / 1000 > MAX_UNREPORTED_LAG_MS {
                summary.add_high_lag(arrival.offset_us / 1_000_000, lag_us / 1000);
            }
            summary.late_signature_count += u64::from(chunk.prepared_at > scheduled);
        }
    }
    Ok(summary)
}

/// Submits the arrivals of `plan`, on one thread for each group of banks. Dropping the future ends the threads.
pub(super) async fn dispatch_plan(
    plan: &LoadPlan,
    start: Instant,
    banks: &BTreeMap<u32, Arc<Bank>>,
    signer: Signer,
) -> Result<DispatchSummary> {
    let (signer, mut receivers) = (Arc::new(signer), Vec::new());
    let core_count = std::thread::available_parallelism()?.get();
    for group in group_banks(plan.list_peak_rates(), core_count) {
        let banks = group
            .iter()
            .map(|bank| (*bank, banks[bank].clone()))
            .collect();
        let chunks = signer.clone().start_scheduler(LoadPlan {
            banks: group,
            ..plan.clone()
        })?;
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new()
            .name("load-dispatcher".into())
            .spawn(move || {
                let result = dispatch_transfers(start, &banks, chunks, || sender.is_closed());
                // The receiver is gone only if the run was cancelled.
                let _ = sender.send(result);
            })?;
        receivers.push(receiver);
    }
    let mut summary = DispatchSummary::new()?;
    for receiver in receivers {
        summary.add_summary(receiver.await??)?;
    }
    Ok(summary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bank_is_in_one_group_and_the_rates_are_balanced() {
        let rates = Vec::from_iter((0..).zip([100e3, 375e3, 75e3, 125e3, 50e3]));
        assert_eq!(
            group_banks(rates.clone(), 8),
            [vec![1], vec![3, 4], vec![0, 2]]
        );
        assert_eq!(group_banks(rates, 1), [vec![1, 3, 0, 2, 4]]);
        assert!(group_banks(Vec::new(), 8).is_empty());
    }
}
