//! The facts that load generators, observers, auditors and the fault injector record.
//!
//! Transfers are recorded as ranges of sequence numbers, and their arrival times are regenerated
//! from the [`LoadPlan`], so the size of a history grows with slots and banks, not with the rate.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use delmora_types::{Genesis, Hash};
use serde::{Deserialize, Serialize};

use crate::workload::{IdFormat, LoadPlan, Signing, TransferSizes, Workload};

/// The first 8 bytes of a SHA-256 hash: enough to detect a difference that nobody searched for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HashPrefix(pub [u8; 8]);

impl From<Hash> for HashPrefix {
    fn from(hash: Hash) -> Self {
        Self(std::array::from_fn(|index| hash.0[index]))
    }
}

impl std::fmt::Display for HashPrefix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// The part of the genesis that the checker and the report use. It opens every record file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkSummary {
    /// Identifies the network.
    pub network_id: HashPrefix,
    /// The region of each validator.
    pub validator_regions: Vec<String>,
    /// Number of tolerated faults, `f`.
    pub max_faults: usize,
    /// Time between slots.
    pub slot_interval_ms: u64,
    /// Size limit of a block.
    pub max_block_bytes: usize,
    /// Higher views are coin views. It follows the other fields from version 5 of a record file on.
    #[serde(skip)]
    pub backup_views: u32,
}

impl From<&Genesis> for NetworkSummary {
    fn from(genesis: &Genesis) -> Self {
        Self {
            network_id: genesis.get_network_id().into(),
            validator_regions: genesis
                .get_validators()
                .iter()
                .map(|info| info.region.clone())
                .collect(),
            max_faults: genesis.get_max_faults(),
            backup_views: genesis.get_parameters().backup_views,
            slot_interval_ms: genesis.get_parameters().slot_interval_ms,
            max_block_bytes: genesis.get_parameters().max_block_bytes,
        }
    }
}

/// One entry of a record file. The encoding depends on the order of variants and fields, so add
/// variants at the end and change none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// [`Record::LoadStarted`] in a file of format version 2.
    LoadStartedV2(LoadPlanV2),
    /// Transfers of one bank completed.
    Completed(Completion),
    /// A client verified a receipt for this block.
    Receipt {
        /// The block's slot.
        slot: u64,
        /// The block's hash.
        block_hash: HashPrefix,
    },
    /// A load generator finished.
    LoadFinished(GeneratorStatistics),
    /// An observer requested a validator's blocks.
    StreamOpened {
        /// The observed validator.
        validator: usize,
        /// The first requested slot.
        from_slot: u64,
    },
    /// A validator's latest stream delivered a slot.
    Finalized {
        /// The observed validator.
        validator: usize,
        /// What it delivered.
        finalization: Finalization,
    },
    /// An observer scraped a validator's metrics.
    Sampled(Sample),
    /// Increments of a validator's event counters and stage histograms, by Prometheus series.
    CountersIncreased(Vec<(String, f64)>),
    /// An auditor read a whole block.
    Audited(AuditedBlock),
    /// [`Record::ScheduledFault`] in a file of format version 2.
    Fault(FaultInterval),
    /// Every fault without an end was removed at this Unix time, after the measurement.
    FaultsRemoved {
        /// Unix time.
        time_ms: u64,
    },
    /// A validator's process exited although no fault ended it.
    UnexpectedExit {
        /// The validator.
        validator: usize,
        /// Exit status and the end of its log.
        description: String,
    },
    /// What only a local network can tell, at the end of the load.
    LocalStatistics {
        /// The kernel's high-water mark of resident memory, at the largest validator.
        peak_rss_bytes: u64,
        /// Percentage of the link proxy's deliveries that were late.
        proxy_late_percent: f64,
    },
    /// A load generator started. The file's later completions belong to this plan.
    LoadStarted(#[serde(with = "json_text")] Box<LoadPlan>),
    /// Bodies that reuse the ids of these transfers completed.
    ConflictingCompleted(Completion),
    /// A load generator's banks stopped retrying.
    BanksStopped {
        /// Unix time.
        time_ms: u64,
        /// Counts of their actions, by name.
        counters: BTreeMap<String, u64>,
    },
    /// A fault was injected on some or all of its validators.
    ScheduledFault {
        /// The index in the scenario's schedule.
        schedule_index: usize,
        /// What was injected.
        fault: FaultInterval,
    },
    /// A validator's data directory was measured.
    DiskMeasured {
        /// Unix time.
        time_ms: u64,
        /// The allocated size.
        byte_count: u64,
    },
    /// A validator's resident memory exceeded the scenario's limit.
    MemoryExceeded {
        /// The validator.
        validator: usize,
        /// Its high-water mark.
        rss_bytes: u64,
    },
    /// A validator did not serve blocks that it had finalized, for this reason.
    AuditFailed(String),
    /// The creditor's verified statement listed this transfer, whose debtor may be in any shard.
    Credited(Completion),
    /// A change of the configuration came into force, or failed.
    Changed(ChangeOutcome),
    /// An audited block holds expired transfers. Since format version 4.
    ExpiredIncluded {
        /// The block's slot.
        slot: u64,
        /// Their size, which is part of [`AuditedBlock::skipped_bytes`].
        byte_count: usize,
    },
    /// A load generator submitted transfers long after their scheduled arrival. Since format version 6.
    GeneratorLagged {
        /// The second of their arrival, from the start of the load.
        second: u64,
        /// The longest lag.
        lag_ms: u64,
    },
}

/// Stores a value as JSON, so that it can gain fields with defaults.
mod json_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: de::DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

/// The fields of a [`LoadPlan`] and its [`Workload`] in format version 2.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadPlanV2 {
    rate: f64,
    bank_count: u32,
    zipf_exponent: f64,
    transfer_bytes: TransferSizes,
    bulk_rate: f64,
    id_format: IdFormat,
    home_validator: Option<usize>,
    seed: u64,
    start_time_ms: u64,
    warmup_ms: u64,
    duration_ms: u64,
    banks: Vec<u32>,
}

impl From<LoadPlanV2> for LoadPlan {
    fn from(plan: LoadPlanV2) -> Self {
        Self {
            workload: Workload {
                rate: plan.rate,
                banks: plan.bank_count,
                zipf_exponent: plan.zipf_exponent,
                transfer_bytes: plan.transfer_bytes,
                bulk_rate: plan.bulk_rate,
                id_format: plan.id_format,
                signing: Signing::Single,
                home_validator: plan.home_validator,
                ..Workload::default()
            },
            seed: plan.seed,
            start_time_ms: plan.start_time_ms,
            warmup_ms: plan.warmup_ms,
            duration_ms: plan.duration_ms,
            validity_ms: u64::MAX,
            surges: Vec::new(),
            banks: plan.banks,
        }
    }
}

/// How a transfer's submission ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The client verified a receipt for this slot.
    Finalized(u64),
    /// The client's queue was full, so the transfer was never sent.
    Refused,
    /// The client has no definite answer. The transfer may still take effect.
    Unknown,
    /// The client found the transfer invalid or cancelled, which is wrong for generated load.
    Denied,
    /// The client verified that another body with its id took effect.
    Conflict,
    /// The client verified that its deadline passed without an effect.
    Expired,
    /// The client verified that no body with its dated id ever takes effect.
    IdExpired,
    /// Its member has no quota for the id, or has not migrated. The transfer may still take effect.
    IdRefused,
    /// The client verified that it was over its member's net debit cap.
    LimitExceeded,
}

/// Consecutive transfers of one bank that completed in the same millisecond with the same verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    /// The debtor.
    pub bank: u32,
    /// Sequence number of the first transfer.
    pub first_sequence: u64,
    /// Number of transfers.
    pub transfer_count: u32,
    /// How they ended.
    pub verdict: Verdict,
    /// Monotonic time since the start of the load, rounded up.
    pub elapsed_ms: u64,
}

impl Completion {
    /// Returns the completions of each bank.
    pub fn group_by_bank(completions: &[Self]) -> HashMap<u32, Vec<&Self>> {
        let mut groups: HashMap<_, Vec<_>> = HashMap::new();
        for completion in completions {
            groups.entry(completion.bank).or_default().push(completion);
        }
        groups
    }

    /// Returns the sequence numbers.
    pub fn get_sequences(&self) -> Range<u64> {
        self.first_sequence
            ..self
                .first_sequence
                .saturating_add(self.transfer_count.into())
    }
}

/// The health of a load generator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GeneratorStatistics {
    /// p99 of the time from a transfer's scheduled arrival to its submission. Latency includes it.
    pub scheduling_lag_p99_ms: f64,
    /// Maximum of that time.
    pub scheduling_lag_max_ms: f64,
    /// Transfers whose scheduled arrival preceded their signature.
    pub late_signature_count: u64,
    /// Times that a client changed its validator.
    pub failover_count: u64,
    /// Transfers that a client sent again.
    pub resubmitted_transfer_count: u64,
}

/// A slot as one validator reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    /// The slot.
    pub slot: u64,
    /// Commits to this block, all earlier blocks and all their outcomes.
    pub chain_hash: HashPrefix,
    /// Unix time of the delivery.
    pub time_ms: u64,
}

/// Gauges and cumulative counters of one validator. Counters restart with the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The validator.
    pub validator: usize,
    /// Unix time of the scrape.
    pub time_ms: u64,
    /// User and system time.
    pub cpu_ms: u64,
    /// Resident memory.
    pub rss_bytes: u64,
    /// Size of the WAL.
    pub wal_bytes: u64,
    /// Socket writes to peers.
    pub frames_sent: u64,
    /// Messages to peers.
    pub messages_sent: u64,
    /// Bytes to peers.
    pub bytes_sent: u64,
    /// Bytes to peers in other regions.
    pub cross_region_bytes_sent: u64,
}

/// A whole block, reduced to what the checker needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditedBlock {
    /// The validator that served it.
    pub validator: usize,
    /// The requested slot.
    pub slot: u64,
    /// Hash of the block, computed from its contents.
    pub block_hash: HashPrefix,
    /// Chain hash of the previous slot.
    pub parent_chain_hash: HashPrefix,
    /// Chain hash of this slot.
    pub chain_hash: HashPrefix,
    /// The proposer's timestamp.
    pub timestamp_ms: u64,
    /// The view of the commit certificate.
    pub view: u32,
    /// Why the block or its certificate failed verification, if it did.
    pub verification_error: Option<String>,
    /// Size of header and batches.
    pub byte_size: usize,
    /// Bytes of the transfers that did not take effect.
    pub skipped_bytes: usize,
    /// The generated transfers in the block.
    pub inclusions: Vec<Inclusion>,
}

/// Consecutive generated transfers of one bank in one block, with the same outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    /// [`LoadPlan::start_time_ms`] of the run that generated them.
    pub run_id: u64,
    /// The debtor.
    pub bank: u32,
    /// Whether they took effect in this block.
    pub is_applied: bool,
    /// Sequence number of the first transfer.
    pub first_sequence: u64,
    /// Number of transfers.
    pub transfer_count: u32,
}

/// A fault and the Unix times at which it was in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultInterval {
    /// The effect, for the report.
    pub name: String,
    /// The affected validators.
    pub validators: Vec<usize>,
    /// Whether they could not take part in agreement at all.
    pub is_outage: bool,
    /// Onset.
    pub start_ms: u64,
    /// Heal; `None` if the fault outlasted the measurement.
    pub end_ms: Option<u64>,
}

/// What became of one change of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeOutcome {
    /// What it does, for the report.
    pub name: String,
    /// The Unix time at which it was due.
    pub submitted_ms: u64,
    /// Its proved first slot, or why it failed.
    pub first_slot: Result<u64, String>,
    /// The index of each validator that it removes, by that of its successor.
    pub replacements: BTreeMap<usize, usize>,
}
