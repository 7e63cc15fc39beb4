//! A long run under rolling faults, which shows that memory and the WAL do not grow (R8).

use std::fmt;

use delmora_types::{Slot, ValidatorIndex};
use rand::Rng;

use crate::random::sample_choice;
use crate::violation::require;
use crate::{Crash, Fault, LinkEffect, Scenario, Simulation, Summary, ValidatorSet, Verdict};

const PERIOD_COUNT: u64 = 10;
/// These validators never crash before their heap is measured, at the end of the given period.
const PROBES: [(u64, ValidatorIndex); 2] =
    [(2, ValidatorIndex(0)), (PERIOD_COUNT, ValidatorIndex(1))];
const MAX_FAULT_MS: u64 = 10_000;
const FAULT_GAP_MS: u64 = 10_000;
/// Time without faults before a heap is measured, so that both probes are in the same state.
const SETTLING_MS: u64 = 30_000;

/// The largest values of any validator in one tenth of the run, sampled around each fault.
#[derive(Clone, Copy, Debug, Default)]
pub struct SoakPeriod {
    pub last_slot: Slot,
    pub max_wal_bytes: u64,
    pub max_pool_bytes: usize,
    pub max_pool_entry_count: usize,
    /// What dropping a replica freed that had run since slot 1.
    pub replica_heap_bytes: Option<u64>,
}

/// The result of [`run_soak`].
#[derive(Clone, Debug)]
pub struct SoakReport {
    pub periods: Vec<SoakPeriod>,
    pub summary: Summary,
}

impl Simulation {
    fn sample_rolling_fault(&mut self) -> Fault {
        let (validators, max_faults) = (
            self.scenario.get_validators(),
            self.scenario.get_max_faults(),
        );
        let faulty = validators.sample_members(max_faults, &mut self.random);
        let probes: ValidatorSet = PROBES.iter().map(|(_, validator)| *validator).collect();
        match self.random.random_range(0..20) {
            0 => Fault::Partition(
                validators.sample_members(max_faults + 1, &mut self.random),
                LinkEffect::Hold,
            ),
            1 => Fault::Adversary,
            2..8 => Fault::Partition(faulty, LinkEffect::Disconnect),
            8..12 => Fault::Pause(faulty),
            _ => Fault::Crash(
                faulty - probes,
                sample_choice(&mut self.random, &[Crash::Kill, Crash::PowerLoss]),
            ),
        }
    }

    fn sample_sizes(&self, period: &mut SoakPeriod) {
        for process in self.nodes.iter().filter_map(|node| node.process.as_ref()) {
            let footprint = process.replica.get_footprint();
            period.max_wal_bytes = period.max_wal_bytes.max(process.get_wal_bytes());
            period.max_pool_bytes = period.max_pool_bytes.max(footprint.pool_bytes);
            period.max_pool_entry_count =
                period.max_pool_entry_count.max(footprint.pool_entry_count);
        }
    }

    /// Restarts `validator` and returns the heap bytes that its replica owned alone.
    fn measure_replica_heap(&mut self, validator: ValidatorIndex) -> Verdict<u64> {
        self.run_for(SETTLING_MS)?;
        let replica = self.crash_process(validator.to_usize(), Crash::Kill);
        let freed_bytes = allocation_counter::measure(|| drop(replica))
            .bytes_current
            .unsigned_abs();
        self.apply_faults().map(|()| freed_bytes)
    }
}

/// Finalizes `slot_count` slots under load and rolling faults. `scenario` has at least 4 validators.
pub fn run_soak(scenario: Scenario, slot_count: u64) -> Verdict<SoakReport> {
    let mut simulation = Simulation::start(scenario)?;
    let mut periods = Vec::new();
    for number in 1..=PERIOD_COUNT {
        let mut period = SoakPeriod::default();
        while simulation.get_tip().0 < slot_count * number / PERIOD_COUNT {
            let (fault, duration_ms) = (
                simulation.sample_rolling_fault(),
                simulation.random.random_range(0..MAX_FAULT_MS),
            );
            simulation.run_with_fault(fault, duration_ms)?;
            simulation.sample_sizes(&mut period);
            simulation.require_full_recovery()?;
            simulation.run_for(FAULT_GAP_MS)?;
            simulation.sample_sizes(&mut period);
        }
        if let Some((_, validator)) = PROBES
            .iter()
            .find(|(probe_number, _)| *probe_number == number)
        {
            period.replica_heap_bytes = Some(simulation.measure_replica_heap(*validator)?);
        }
        periods.push(SoakPeriod {
            last_slot: simulation.get_tip(),
            ..period
        });
    }
    Ok(SoakReport {
        periods,
        summary: simulation.get_summary(),
    })
}

impl SoakReport {
    /// Requires that the heap after the last tenth is at most 1.1 times that after the second, and
    /// that the WAL's peak in the second half is at most twice that in the first.
    pub fn check_growth(&self) -> Verdict {
        let heaps_bytes: Vec<_> = self
            .periods
            .iter()
            .filter_map(|period| period.replica_heap_bytes)
            .collect();
        require!(
            heaps_bytes[1] * 10 <= heaps_bytes[0] * 11,
            BoundedState,
            "the replica's heap grew: {heaps_bytes:?} bytes"
        );
        let halves = self.periods.chunks(self.periods.len() / 2);
        let peaks_bytes: Vec<_> = halves
            .filter_map(|half| half.iter().map(|period| period.max_wal_bytes).max())
            .collect();
        require!(
            peaks_bytes[1] <= 2 * peaks_bytes[0],
            BoundedState,
            "the WAL's peak grew: {peaks_bytes:?} bytes"
        );
        Ok(())
    }
}

/// Markdown.
impl fmt::Display for SoakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| Through slot | Peak WAL bytes | Peak pool bytes | Peak pool entries | Replica heap bytes |\n|---|---|---|---|---|"
        )?;
        for period in &self.periods {
            let SoakPeriod {
                last_slot,
                max_wal_bytes,
                max_pool_bytes,
                max_pool_entry_count,
                ..
            } = period;
            let heap = period
                .replica_heap_bytes
                .map(|bytes| bytes.to_string())
                .unwrap_or_default();
            writeln!(
                formatter,
                "| {last_slot} | {max_wal_bytes} | {max_pool_bytes} | {max_pool_entry_count} | {heap} |"
            )?;
        }
        Ok(())
    }
}
