//! The human-readable form of the figures.

use std::fmt::{Display, Formatter, Result};

use super::cpu::CpuFigures;
use super::recovery::FaultFigures;
use super::resources::{Rate, ResourceFigures};
use super::summary::{LoadFigures, Period, Report};
use super::surges::SurgeFigures;

fn write_row(formatter: &mut Formatter<'_>, label: &str, value: impl Display) -> Result {
    writeln!(formatter, "{label:<24}{value}")
}

fn join_rounded(values: impl IntoIterator<Item = f64>) -> String {
    let format_value = |value: f64| {
        if value.is_nan() {
            "-".to_owned()
        } else {
            format!("{value:.0}")
        }
    };
    values
        .into_iter()
        .map(format_value)
        .collect::<Vec<_>>()
        .join(" ")
}

impl Display for LoadFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self {
            rate,
            duration_s,
            seed,
            latency_p50_ms,
            latency_p99_ms,
            latency_max_ms,
            ..
        } = self;
        let Self {
            finalized_per_second,
            offered_transfers,
            unfinished_transfers,
            generator,
            ..
        } = self;
        write_row(
            formatter,
            "load",
            format!("{rate} transfers/s for {duration_s} s, seed {seed}"),
        )?;
        let latency =
            format!("p50 {latency_p50_ms:.0}, p99 {latency_p99_ms:.0}, max {latency_max_ms:.0}");
        write_row(formatter, "latency (ms)", latency)?;
        let windows = self
            .latency_windows
            .iter()
            .map(|point| point.percentiles.p99_ms);
        write_row(formatter, "p99 per 5 s (ms)", join_rounded(windows))?;
        let finalized = format!(
            "{finalized_per_second:.0}/s, {unfinished_transfers} of {offered_transfers} unfinished"
        );
        write_row(formatter, "finalized", finalized)?;
        if self.expired_transfers > 0 {
            write_row(formatter, "expired", self.expired_transfers)?;
        }
        if self.refused_transfers > 0 {
            write_row(formatter, "refused by a full queue", self.refused_transfers)?;
        }
        if self.limit_exceeded_transfers > 0 {
            write_row(formatter, "limit_exceeded", self.limit_exceeded_transfers)?;
        }
        if let Some(delay_ms) = self.latest_result_after_deadline_ms {
            let value = format!("{delay_ms:.0} ms after its deadline");
            write_row(formatter, "latest proved result", value)?;
        }
        if let Some(p99_ms) = self.shared_home_p99_ms {
            write_row(
                formatter,
                "p99 at the shared home",
                format!("{p99_ms:.0} ms"),
            )?;
        }
        if let Some(latency) = self.creditor_latency {
            let value = format!(
                "p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms",
                latency.p50_ms, latency.p99_ms, latency.max_ms
            );
            write_row(formatter, "creditor latency", value)?;
        }
        self.surges
            .iter()
            .try_for_each(|surge| surge.fmt(formatter))?;
        if let Some(bulk) = &self.bulk_bank {
            let value = format!(
                "{} of {} unfinished, {} of them refused by its client",
                bulk.unfinished_transfers, bulk.offered_transfers, bulk.refused_transfers
            );
            write_row(formatter, "bulk bank", value)?;
        }
        let value = format!(
            "lag p99 {:.1} ms, max {:.1} ms; {} signed late; {} failovers, {} transfers resubmitted",
            generator.scheduling_lag_p99_ms,
            generator.scheduling_lag_max_ms,
            generator.late_signature_count,
            generator.failover_count,
            generator.resubmitted_transfer_count
        );
        write_row(formatter, "generator", value)?;
        if let (Some(first), Some(last)) = (self.generator_lags.first(), self.generator_lags.last())
        {
            let value = format!(
                "by over 50 ms in {} seconds between {} and {} s; latency includes that",
                self.generator_lags.len(),
                first.0,
                last.0 + 1.0
            );
            write_row(formatter, "GENERATOR LAGGED", value)?;
        }
        let counters = self.bank_counters.iter().filter(|(_, count)| **count > 0);
        let counters: Vec<_> = counters
            .map(|(name, count)| format!("{name} {count}"))
            .collect();
        write_row(formatter, "banks", counters.join(", "))
    }
}

impl Display for SurgeFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let value = format!(
            "{:.0}/s offered, goodput {:.0}/s, p99 {:.0} ms, small banks' p99 {:.0} ms",
            self.offered_per_second, self.goodput_per_second, self.p99_ms, self.small_banks_p99_ms
        );
        write_row(formatter, &format!("surge at {:.1} s", self.start_s), value)?;
        if let Some(p99_ms) = self.other_banks_p99_ms {
            write_row(formatter, "  other banks' p99", format!("{p99_ms:.0} ms"))?;
        }
        let value = match self.last_expiry_ms {
            Some(expiry_ms) => format!("last expiry {expiry_ms:.0} ms"),
            None => format!(
                "backlog cleared {:.0} ms, normal latency {:.0} ms later",
                self.backlog_cleared_ms, self.normal_latency_ms
            ),
        };
        write_row(formatter, "  after its end", value)
    }
}

impl Display for FaultFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self {
            name,
            validator_count,
            start_s,
            p99_during_fault_ms,
            ..
        } = self;
        let value = format!(
            "{name} of {validator_count} validators, p99 {p99_during_fault_ms:.0} ms while in force"
        );
        write_row(formatter, &format!("fault at {start_s:.1} s"), value)?;
        let Some(recovery) = &self.recovery else {
            return Ok(());
        };
        let value = format!(
            "first block {:.0} ms, backlog cleared {:.0} ms, at the tip {:.0} ms ({:.1}x real time, p99 {:.0} ms)",
            recovery.first_block_ms,
            recovery.backlog_cleared_ms,
            recovery.at_tip_ms,
            recovery.catch_up_speed,
            recovery.p99_during_catch_up_ms
        );
        write_row(
            formatter,
            &format!("  heal at {:.1} s", recovery.heal_s),
            value,
        )?;
        let value = format!(
            "{} transfers; full blocks need {:.0} ms; {:.1}% of bytes repeated",
            recovery.backlog_transfers,
            recovery.full_blocks_cleared_ms,
            recovery.repeated_bytes_percent
        );
        write_row(formatter, "  backlog", value)
    }
}

impl Display for CpuFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        for (label, cpu) in [
            ("busiest origin's CPU", self.busiest_origin),
            ("median validator's CPU", self.median_validator),
        ] {
            let value = format!(
                "{:.2} us a finalized transfer, {:.2} cores (validator {}, home of {:.0}% of the load)",
                cpu.us_per_transfer, cpu.cores, cpu.validator, cpu.load_percent
            );
            write_row(formatter, label, value)?;
        }
        if let Some(time_us) = self.origin_us_per_own_transfer {
            let value = format!("{time_us:.2} us an own transfer");
            write_row(formatter, "origin's additional CPU", value)?;
        }
        Ok(())
    }
}

impl Display for ResourceFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write_row(
            formatter,
            "validator CPU",
            format!("{:.2} cores in total", self.validator_cpu_cores),
        )?;
        write_row(
            formatter,
            "largest RSS (MB)",
            format!("{:.0}", self.validator_max_rss_mb),
        )?;
        write_row(
            formatter,
            "mean RSS by tenth (MB)",
            join_rounded(self.mean_rss_mb_by_tenth.clone()),
        )?;
        write_row(
            formatter,
            "max WAL by tenth (MB)",
            join_rounded(self.max_wal_mb_by_tenth.clone()),
        )?;
        write_row(
            formatter,
            "max disk by tenth (MB)",
            join_rounded(self.max_disk_mb_by_tenth.clone()),
        )?;
        for (label, rate, unit) in [
            ("frames/s", self.frames_per_second, 1.0),
            ("messages/s", self.messages_per_second, 1.0),
            ("kB/s", self.bytes_per_second, 1e3),
            ("cross-region kB/s", self.cross_region_bytes_per_second, 1e3),
        ] {
            let Rate {
                healthy,
                mean,
                peak,
            } = rate;
            let [healthy, mean, peak] =
                [healthy, mean, peak].map(|value| join_rounded([value / unit]));
            write_row(
                formatter,
                label,
                format!("healthy {healthy}, mean {mean}, peak {peak}"),
            )?;
        }
        for (name, stage) in &self.stages {
            let value = format!(
                "{name}: mean {:.1} ms, p99 <= {:.1} ms",
                stage.mean_ms, stage.p99_bound_ms
            );
            write_row(formatter, "stage", value)?;
        }
        let events: Vec<_> = self
            .core_events
            .iter()
            .map(|(event, count)| format!("{event} {count}"))
            .collect();
        events
            .chunks(4)
            .try_for_each(|events| write_row(formatter, "core events", events.join(", ")))
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write_row(
            formatter,
            "validators",
            format!(
                "{} ({} observed)",
                self.validators, self.observed_validators
            ),
        )?;
        self.load.fmt(formatter)?;
        if let Some(p99_ms) = self.latency_p99_after_onset_ms {
            write_row(formatter, "p99 from onset + 2 s", format!("{p99_ms:.0} ms"))?;
        }
        if let Some((bank, p99_ms)) = self.worst_bank_p99_ms {
            let value = format!("bank {bank}, p99 {p99_ms:.0} ms from onset + 5 s");
            write_row(formatter, "worst bank", value)?;
        }
        if let Some(stall_ms) = self.longest_stall_ms {
            write_row(formatter, "longest stall", format!("{stall_ms} ms"))?;
            if let Some(part_ms) = self
                .longest_stall_with_quorum_ms
                .filter(|&part_ms| part_ms < stall_ms)
            {
                write_row(formatter, "  with a quorum", format!("{part_ms} ms"))?;
            }
        }
        let (chain, paths) = (&self.chain, self.chain.slots_by_path);
        let slots = format!(
            "{:.2}/s; {} fast, {} backup, {} coin",
            chain.slots_per_second, paths.fast, paths.backup, paths.coin
        );
        write_row(formatter, "slots", slots)?;
        let blocks = format!(
            "{:.1}% full, {:.1}% of bytes repeated, {:.1}% expired",
            chain.block_fullness_percent, chain.repeated_bytes_percent, chain.expired_bytes_percent
        );
        write_row(formatter, "blocks", blocks)?;
        self.faults
            .iter()
            .try_for_each(|fault| fault.fmt(formatter))?;
        for change in &self.changes {
            write_row(formatter, "change", change.to_string())?;
        }
        if let Some(copy_count) = self.block_copies_fetched {
            write_row(
                formatter,
                "block copies fetched",
                format!("{copy_count:.2}"),
            )?;
        }
        if self.periods.len() > 1 {
            let join_periods =
                |get_value: fn(&Period) -> f64| join_rounded(self.periods.iter().map(get_value));
            write_row(
                formatter,
                "p99 by period (ms)",
                join_periods(|period| period.latency.percentiles.p99_ms),
            )?;
            write_row(
                formatter,
                "max RSS by period (MB)",
                join_periods(|period| period.footprint.max_rss_mb),
            )?;
        }
        self.cpu.iter().try_for_each(|cpu| cpu.fmt(formatter))?;
        self.resources.fmt(formatter)?;
        if let Some(percent) = self.proxy_late_percent {
            write_row(
                formatter,
                "link proxy",
                format!("{percent:.2}% of deliveries late"),
            )?;
        }
        write_row(formatter, "violations", self.violations)?;
        for violation in &self.violation_details {
            write_row(
                formatter,
                &format!("  {}", violation.promise),
                &violation.description,
            )?;
        }
        Ok(())
    }
}
