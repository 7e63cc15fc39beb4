//! The driver of the mempool's table: it supplies the time, and passes resolutions to the requests (R7).

use std::fmt;
use std::sync::Weak;
use std::time::{Duration, Instant};

use delmora_mempool::{PendingTable, Resolution, Verdict};
use delmora_types::{ChainState, FinalizedBlock, ReceiptBuilder, TransferKey};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::histogram::Histogram;

use super::waiter::{BlockEvidence, Persistence, Waiter};
use crate::limits::Limits;
use crate::metrics::Metrics;

pub(crate) struct PendingRuns {
    pub table: PendingTable<Waiter>,
    started_at: Instant,
    finality_seconds: Histogram,
}

impl PendingRuns {
    pub fn new(limits: &Limits, tip: &ChainState, metrics: &Metrics) -> Self {
        Self {
            table: PendingTable::new(limits.get_pending_limits(), tip),
            started_at: Instant::now(),
            finality_seconds: metrics.finality_seconds.clone(),
        }
    }

    pub(super) fn get_monotonic_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    /// Returns, for each key that is pending, the persistence of its oldest transfer.
    pub(super) fn find_keys(&self, keys: &[TransferKey]) -> Vec<Option<Persistence>> {
        let find = |key: &_| Some(self.table.find_key(*key)?.waiter.persistence.clone());
        keys.iter().map(find).collect()
    }

    /// See [`PendingTable::resolve_block`].
    pub fn resolve_block(
        &self,
        finalized: &FinalizedBlock,
        tip: &ChainState,
        clock_ms: u64,
        publish: impl FnOnce(Duration),
    ) {
        let now_ms = self.get_monotonic_ms();
        let publish = |max_wait_ms| publish(Duration::from_millis(max_wait_ms));
        let resolutions = (self.table).resolve_block(finalized, tip, clock_ms, now_ms, publish);
        let (mut block_indexes, mut waits) = (Vec::new(), Vec::new());
        for Resolution {
            run,
            indexes,
            verdict,
        } in &resolutions
        {
            if let Verdict::InBlock { block_index, .. } = verdict {
                block_indexes.extend(*block_index..block_index + indexes.len());
            }
            if *verdict != Verdict::Outdated {
                waits.push((now_ms.saturating_sub(run.admitted_ms), indexes.len()));
            }
        }
        for (wait_ms, transfer_count) in waits {
            (0..transfer_count).for_each(|_| self.finality_seconds.observe(wait_ms as f64 / 1e3));
        }
        // Paths are built here, so that waiting requests pin no block.
        let mut all_paths = match block_indexes.is_empty() {
            true => Vec::new(),
            false => ReceiptBuilder::new(finalized).build_all_paths(&block_indexes),
        }
        .into_iter();
        for Resolution {
            run,
            indexes,
            verdict,
        } in resolutions
        {
            let mut evidence = BlockEvidence::default();
            if let Verdict::InBlock {
                batch_index,
                position,
                is_same_body,
                ..
            } = verdict
            {
                evidence.slot = finalized.link.slot;
                evidence
                    .paths
                    .extend(all_paths.by_ref().take(indexes.len()));
                if !is_same_body {
                    let batch = &finalized.block.get_batches()[batch_index];
                    let positions = position..position + indexes.len();
                    let transfers = positions.filter_map(|position| batch.get_transfer(position));
                    evidence.other_bodies = transfers.map(|item| item.to_transfer()).collect();
                }
            }
            run.waiter.add_resolution(indexes, verdict, evidence);
        }
    }
}

/// Passes `resolutions`, none of which is in a block, to their requests.
pub(super) fn report_resolutions(resolutions: Vec<Resolution<Waiter>>) {
    for resolution in resolutions {
        let waiter = &resolution.run.waiter;
        waiter.add_resolution(resolution.indexes, resolution.verdict, Default::default());
    }
}

/// Exports the charged bytes, which fall wherever a run is dropped.
#[derive(Debug)]
pub(crate) struct PendingMetrics(pub Weak<PendingRuns>);

impl Collector for PendingMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let byte_count = (self.0.upgrade()).map_or(0, |pending| pending.table.get_total_bytes());
        let help = "The memory of pending transfers, as their quota charges it.";
        encoder
            .encode_descriptor("delmora_api_pending_bytes", help, None, MetricType::Gauge)?
            .encode_gauge(&(byte_count as i64))
    }
}
