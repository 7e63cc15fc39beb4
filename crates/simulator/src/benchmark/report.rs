//! The result of a measurement, and its text.

use std::fmt;

use delmora_client::failover::Counters;

use super::{Limit, StageTimes};
use crate::{Latency, Summary};

/// The result of [`crate::run_benchmark`]. Latencies cover all banks but the bulk bank of `overload`.
#[derive(Clone, Debug)]
pub struct BenchmarkReport {
    /// The scenario's targets.
    pub limits: Vec<Limit>,
    /// All transfers from the end of the warm-up, or from the start if validators misbehave.
    pub overall: Latency,
    /// Transfers from 2 s after the onset of faults, 5 s after that of slow disks, or 10 s after that of misbehaviors.
    pub settled: Latency,
    /// The highest p99 of any one bank in the same interval.
    pub worst_bank_p99_ms: u64,
    /// The same for the banks whose home validator is honest.
    pub honest_home: Latency,
    /// As `overall`, for the smaller half of the banks.
    pub small_banks: Latency,
    /// Transfers from the end of the last outage or surge.
    pub after_heal: Option<Latency>,
    /// The longest time with a quorum and without a block, at a validator that is never faulty.
    pub max_stall_ms: u64,
    /// The times from the end of the last outage or surge to the first new block, to the end of the
    /// backlog and until the returning validators are within one slot of the tip. `None` if that
    /// never happens.
    pub first_block_ms: Option<u64>,
    pub backlog_cleared_ms: Option<u64>,
    pub at_tip_ms: Option<u64>,
    /// From the end of the backlog until every second's p99 is within 1.5 times that before the onset.
    pub normalization_ms: Option<u64>,
    /// The honest validators' messages in the second before the onset, and in the peak second.
    pub healthy_message_rate: u64,
    pub peak_message_rate: u64,
    /// The mean CPU use of an honest validator.
    pub cores_per_validator: f64,
    /// The largest pool of an honest validator.
    pub peak_pool_bytes: usize,
    /// The counters of each bank's client.
    pub bank_counters: Vec<Counters>,
    /// The slots that were decided in view 0, in a backup view and in a coin view.
    pub slot_counts: [usize; 3],
    /// The shares of the blocks' transfers that were skipped as repeats, and as expired.
    pub repeated_share: f64,
    pub expired_share: f64,
    /// The applied transfers as a share of the chain's capacity: while the backlog of a halt
    /// clears, or else from the onset.
    pub goodput_share: f64,
    /// The offered and the applied transfers a second in each surge.
    pub surge_goodputs: Vec<(u64, u64)>,
    /// Of the honest validators, from the end of the warm-up.
    pub stage_times: StageTimes,
    pub summary: Summary,
}

impl BenchmarkReport {
    fn format_recovery(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (offered_rate, applied_rate) in &self.surge_goodputs {
            writeln!(
                formatter,
                "Surge: {offered_rate} offered and {applied_rate} applied a second"
            )?;
        }
        let Some(after_heal) = self.after_heal else {
            return Ok(());
        };
        let [first_block, cleared, at_tip, normal] = [
            self.first_block_ms,
            self.backlog_cleared_ms,
            self.at_tip_ms,
            self.normalization_ms,
        ]
        .map(|time_ms| time_ms.map_or("-".to_owned(), |time_ms| format!("{time_ms} ms")));
        writeln!(
            formatter,
            "After the heal: {after_heal}\n\
             Recovery: first block {first_block}, at the tip {at_tip}, backlog cleared {cleared}, \
             normal latency {normal} after that"
        )
    }
}

impl fmt::Display for BenchmarkReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Overall: {}\nSettled: {}\nHonest home: {}\nSmall banks: {}",
            self.overall, self.settled, self.honest_home, self.small_banks
        )?;
        self.format_recovery(formatter)?;
        writeln!(formatter, "{}", self.stage_times)?;
        let sum_counter =
            |get_count: fn(&Counters) -> u64| self.bank_counters.iter().map(get_count).sum::<u64>();
        writeln!(
            formatter,
            "Banks: {} transfers resubmitted, {} refused as overloaded, {} probes",
            sum_counter(|counters| counters.resubmitted_transfer_count),
            sum_counter(|counters| counters.overloaded_transfer_count),
            sum_counter(|counters| counters.probe_count)
        )?;
        writeln!(
            formatter,
            "Messages a second: {} before the onset, {} at the peak",
            self.healthy_message_rate, self.peak_message_rate
        )?;
        let [fast_count, backup_count, coin_count] = self.slot_counts;
        writeln!(
            formatter,
            "Slots: {fast_count} fast, {backup_count} backup, {coin_count} coin; longest stall with a quorum {} ms",
            self.max_stall_ms
        )?;
        writeln!(
            formatter,
            "Each validator: {:.2} cores, a pool of at most {} MB",
            self.cores_per_validator,
            self.peak_pool_bytes / 1_000_000
        )?;
        write!(
            formatter,
            "Blocks: {:.1}% repeated, {:.1}% expired; goodput {:.1}% of capacity",
            100.0 * self.repeated_share,
            100.0 * self.expired_share,
            100.0 * self.goodput_share
        )?;
        (self.limits.iter())
            .try_for_each(|limit| write!(formatter, "\nTarget: {}", self.measure_limit(*limit)))
    }
}
