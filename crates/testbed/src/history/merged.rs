//! The merged record files of one run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::file::{self, RECORD_EXTENSION};
use super::record::*;
use crate::workload::LoadPlan;

/// The records of one load generator.
#[derive(Clone, Debug)]
pub struct LoadShard {
    /// What it was to submit.
    pub plan: LoadPlan,
    /// What completed. A planned transfer without a completion is unfinished.
    pub completions: Vec<Completion>,
    /// What completed of the bodies that reuse an id.
    pub conflicting_completions: Vec<Completion>,
    /// When the generator stopped retrying, in Unix time. Absent if it was killed.
    pub end_time_ms: Option<u64>,
    /// Absent if the generator was killed.
    pub statistics: Option<GeneratorStatistics>,
}

/// One response of a validator's block stream.
#[derive(Clone, Debug)]
pub struct Stream {
    /// The first requested slot.
    pub from_slot: u64,
    /// The delivered slots, in order of delivery.
    pub finalizations: Vec<Finalization>,
}

/// The merged record files of one run.
#[derive(Clone, Debug)]
pub struct History {
    /// The network that all files describe.
    pub network: NetworkSummary,
    /// The load generators.
    pub shards: Vec<LoadShard>,
    /// The transfers that creditors found in their statements.
    pub credits: Vec<Completion>,
    /// Slot and block hash of every verified receipt.
    pub receipts: BTreeSet<(u64, HashPrefix)>,
    /// The streams of each observed validator.
    pub streams: BTreeMap<usize, Vec<Stream>>,
    /// The metric samples of each observed validator.
    pub samples: BTreeMap<usize, Vec<Sample>>,
    /// Counter increments by Prometheus series, summed over validators.
    pub counters: BTreeMap<String, f64>,
    /// Counts of the banks' actions by name, summed over load generators.
    pub bank_counters: BTreeMap<String, u64>,
    /// The longest lag of any load generator, for each second of the load in which it was high.
    pub generator_lags_ms: BTreeMap<u64, u64>,
    /// Unix time and size of each measurement of a data directory.
    pub disk_samples: Vec<(u64, u64)>,
    /// The highest resident memory of each validator that exceeded its limit.
    pub memory_excesses: BTreeMap<usize, u64>,
    /// The audited copies of each slot's block. Only the first keeps its inclusions.
    pub blocks: BTreeMap<u64, Vec<AuditedBlock>>,
    /// The bytes of expired transfers, for each audited slot that has any.
    pub expired_bytes: BTreeMap<u64, usize>,
    /// Why validators did not serve blocks that they had finalized.
    pub audit_failures: Vec<String>,
    /// The changes of the configuration.
    pub changes: Vec<ChangeOutcome>,
    /// The injected faults.
    pub faults: Vec<FaultInterval>,
    /// The index in `faults` of each entry of the fault schedule.
    fault_indexes: BTreeMap<usize, usize>,
    /// Unix time at which the faults without an end were removed.
    pub faults_removed_ms: Option<u64>,
    /// Validators that exited unexpectedly, with a description.
    pub unexpected_exits: Vec<(usize, String)>,
    /// Largest high-water mark of resident memory, or 0 if none was recorded.
    pub peak_rss_bytes: u64,
    /// Percentage of the link proxy's deliveries that were late, if there was a proxy.
    pub proxy_late_percent: Option<f64>,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// `P1` to `P6`; `crash` for an unexpected exit; `memory` for an exceeded limit;
    /// `change` for a failed change of the configuration; `incomplete` if records for a check are missing.
    pub promise: &'static str,
    /// The evidence.
    pub description: String,
}

impl History {
    /// Returns an empty history of `network`.
    pub fn new(network: NetworkSummary) -> Self {
        Self {
            network,
            shards: Vec::new(),
            credits: Vec::new(),
            receipts: BTreeSet::new(),
            streams: BTreeMap::new(),
            samples: BTreeMap::new(),
            counters: BTreeMap::new(),
            bank_counters: BTreeMap::new(),
            generator_lags_ms: BTreeMap::new(),
            disk_samples: Vec::new(),
            audit_failures: Vec::new(),
            memory_excesses: BTreeMap::new(),
            fault_indexes: BTreeMap::new(),
            blocks: BTreeMap::new(),
            expired_bytes: BTreeMap::new(),
            faults: Vec::new(),
            changes: Vec::new(),
            faults_removed_ms: None,
            unexpected_exits: Vec::new(),
            peak_rss_bytes: 0,
            proxy_late_percent: None,
        }
    }

    /// Merges record files. A directory stands for all `*.records` files below it.
    pub fn read_files(paths: &[PathBuf]) -> Result<Self> {
        let mut history: Option<Self> = None;
        for path in list_record_files(paths)? {
            let mut merge_file = || {
                let (network, mut records) = file::read_record_file(&path)?;
                let history = history.get_or_insert_with(|| Self::new(network.clone()));
                ensure!(
                    history.network == network,
                    "it belongs to network {}, but earlier files belong to {}",
                    network.network_id,
                    history.network.network_id
                );
                records.try_for_each(|record| history.add_record(record?))
            };
            merge_file().with_context(|| format!("cannot read record file {}", path.display()))?;
        }
        history.with_context(|| format!("found no *.{RECORD_EXTENSION} file in {paths:?}"))
    }

    /// Adds the next record of a file.
    pub fn add_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::LoadStarted(plan) => self.add_shard(*plan)?,
            Record::LoadStartedV2(plan) => self.add_shard(plan.into())?,
            Record::ConflictingCompleted(completion) => self
                .get_last_shard()?
                .conflicting_completions
                .push(completion),
            Record::BanksStopped { time_ms, counters } => {
                self.get_last_shard()?.end_time_ms = Some(time_ms);
                for (name, count) in counters {
                    *self.bank_counters.entry(name).or_default() += count;
                }
            }
            Record::GeneratorLagged { second, lag_ms } => {
                let max_ms = self.generator_lags_ms.entry(second).or_default();
                *max_ms = lag_ms.max(*max_ms);
            }
            Record::Credited(completion) => self.credits.push(completion),
            Record::Changed(change) => self.changes.push(change),
            Record::AuditFailed(reason) => self.audit_failures.push(reason),
            Record::DiskMeasured {
                time_ms,
                byte_count,
            } => self.disk_samples.push((time_ms, byte_count)),
            Record::MemoryExceeded {
                validator,
                rss_bytes,
            } => {
                self.memory_excesses.insert(validator, rss_bytes);
            }
            Record::ScheduledFault {
                schedule_index,
                fault,
            } => self.merge_fault(schedule_index, fault),
            Record::Completed(completion) => self.get_last_shard()?.completions.push(completion),
            Record::Receipt { slot, block_hash } => {
                self.receipts.insert((slot, block_hash));
            }
            Record::LoadFinished(statistics) => {
                self.get_last_shard()?.statistics = Some(statistics)
            }
            Record::StreamOpened {
                validator,
                from_slot,
            } => {
                let stream = Stream {
                    from_slot,
                    finalizations: Vec::new(),
                };
                self.streams.entry(validator).or_default().push(stream);
            }
            Record::Finalized {
                validator,
                finalization,
            } => {
                let stream = self
                    .streams
                    .get_mut(&validator)
                    .and_then(|streams| streams.last_mut());
                stream
                    .context("a finalization precedes its stream")?
                    .finalizations
                    .push(finalization);
            }
            Record::Sampled(sample) => self
                .samples
                .entry(sample.validator)
                .or_default()
                .push(sample),
            Record::CountersIncreased(increments) => {
                for (series, increment) in increments {
                    *self.counters.entry(series).or_default() += increment;
                }
            }
            Record::Audited(mut block) => {
                let copies = self.blocks.entry(block.slot).or_default();
                if !copies.is_empty() {
                    block.inclusions = Vec::new();
                }
                copies.push(block);
            }
            Record::ExpiredIncluded { slot, byte_count } => {
                self.expired_bytes.insert(slot, byte_count);
            }
            Record::Fault(fault) => self.faults.push(fault),
            Record::FaultsRemoved { time_ms } => {
                self.faults_removed_ms = Some(
                    self.faults_removed_ms
                        .map_or(time_ms, |other_ms| other_ms.min(time_ms)),
                )
            }
            Record::UnexpectedExit {
                validator,
                description,
            } => {
                self.unexpected_exits.push((validator, description));
            }
            Record::LocalStatistics {
                peak_rss_bytes,
                proxy_late_percent,
            } => {
                self.peak_rss_bytes = peak_rss_bytes;
                self.proxy_late_percent = Some(proxy_late_percent);
            }
        }
        Ok(())
    }

    /// Each machine records the part of a fault that it injects.
    fn merge_fault(&mut self, schedule_index: usize, fault: FaultInterval) {
        let index = *self
            .fault_indexes
            .entry(schedule_index)
            .or_insert(self.faults.len());
        match self.faults.get_mut(index) {
            Some(merged) => {
                merged.validators.extend(fault.validators);
                merged.start_ms = merged.start_ms.min(fault.start_ms);
                merged.end_ms = merged.end_ms.min(fault.end_ms);
            }
            None => self.faults.push(fault),
        }
    }

    fn add_shard(&mut self, plan: LoadPlan) -> Result<()> {
        plan.validate_limits()?;
        let get_timing = |plan: &LoadPlan| (plan.start_time_ms, plan.warmup_ms, plan.duration_ms);
        for other in self.shards.iter().map(|shard| &shard.plan) {
            ensure!(
                get_timing(other) == get_timing(&plan)
                    && other.workload == plan.workload
                    && other.surges == plan.surges,
                "its load (start time {} ms) differs in timing or workload from an earlier file's \
                 (start time {} ms)",
                plan.start_time_ms,
                other.start_time_ms
            );
            let shared_bank = plan.banks.iter().find(|bank| other.banks.contains(bank));
            ensure!(
                shared_bank.is_none(),
                "bank {} is in two load shards",
                shared_bank.unwrap_or(&0)
            );
        }
        self.shards.push(LoadShard {
            plan,
            completions: Vec::new(),
            conflicting_completions: Vec::new(),
            end_time_ms: None,
            statistics: None,
        });
        Ok(())
    }

    fn get_last_shard(&mut self) -> Result<&mut LoadShard> {
        self.shards
            .last_mut()
            .context("a load record precedes its plan")
    }

    /// Returns the highest slot for which a client holds a receipt, or 0.
    pub fn get_highest_receipt_slot(&self) -> u64 {
        self.receipts.last().map_or(0, |(slot, _)| *slot)
    }

    /// Returns the first delivery of each slot by `validator`: Unix time by slot.
    pub fn get_finalization_times(&self, validator: usize) -> BTreeMap<u64, u64> {
        let mut times = BTreeMap::new();
        for stream in self.streams.get(&validator).into_iter().flatten() {
            for entry in &stream.finalizations {
                let time_ms = times.entry(entry.slot).or_insert(entry.time_ms);
                *time_ms = entry.time_ms.min(*time_ms);
            }
        }
        times
    }

    /// Returns the slots in which `validator` belongs to the validator set.
    pub fn get_active_slots(&self, validator: usize) -> Range<u64> {
        let mut slots = 0..u64::MAX;
        for ChangeOutcome {
            first_slot,
            replacements,
            ..
        } in &self.changes
        {
            let first_slot = *first_slot.as_ref().unwrap_or(&u64::MAX);
            if replacements.contains_key(&validator) {
                slots.start = first_slot;
            } else if replacements.values().any(|retiring| *retiring == validator) {
                slots.end = first_slot;
            }
        }
        slots
    }

    /// Returns the maximal intervals during which more than `f` validators were in an outage.
    pub fn list_quorum_losses(&self) -> Vec<Range<u64>> {
        let outages: Vec<_> = (0..self.network.validator_regions.len())
            .map(|validator| self.list_outages(validator))
            .collect();
        let mut boundaries: Vec<u64> = outages
            .iter()
            .flatten()
            .flat_map(|outage| [outage.start, outage.end])
            .collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        let mut losses: Vec<Range<u64>> = Vec::new();
        for pair in boundaries.windows(2) {
            let outage_count = outages
                .iter()
                .filter(|intervals| intervals.iter().any(|outage| outage.contains(&pair[0])))
                .count();
            if outage_count > self.network.max_faults {
                match losses.last_mut() {
                    Some(loss) if loss.end == pair[0] => loss.end = pair[1],
                    _ => losses.push(pair[0]..pair[1]),
                }
            }
        }
        losses
    }

    /// Returns the Unix times during which `validator` could not take part in agreement.
    pub fn list_outages(&self, validator: usize) -> Vec<Range<u64>> {
        self.faults
            .iter()
            .filter(|fault| fault.is_outage && fault.validators.contains(&validator))
            .map(|fault| {
                fault.start_ms..fault.end_ms.or(self.faults_removed_ms).unwrap_or(u64::MAX)
            })
            .collect()
    }
}

fn list_record_files(paths: &[PathBuf]) -> Result<BTreeSet<PathBuf>> {
    let has_extension = |path: &Path| {
        path.extension()
            .is_some_and(|name| name == RECORD_EXTENSION)
    };
    let mut files = BTreeSet::new();
    // A validator's permanent log has the same extension.
    let list_entries = |path| {
        let entries = walkdir::WalkDir::new(path).into_iter();
        entries.filter_entry(|entry| entry.file_name() != delmora_storage::PERMANENT_LOG_DIRECTORY)
    };
    for entry in paths.iter().flat_map(list_entries) {
        let entry = entry?;
        if entry.path().is_file() && (entry.depth() == 0 || has_extension(entry.path())) {
            files.insert(entry.path().canonicalize()?);
        }
    }
    Ok(files)
}
