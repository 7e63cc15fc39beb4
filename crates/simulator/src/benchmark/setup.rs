//! Derives a measurement's scenario from its options.

use super::options::{Benchmark, BenchmarkOptions, SHORT_LIFETIME_MS};
use super::schedule::Schedule;
use crate::{BankLoad, Scenario, ValidatorSet};

const RESEND_AFTER_MS: u64 = 2_000;

impl BenchmarkOptions {
    pub(super) fn create_scenario(&self) -> (Scenario, Schedule) {
        let mut scenario = Scenario::new_reference(self.seed, self.validators.into());
        scenario.protocol_version = self.protocol_version;
        scenario.genesis_seed = self.genesis_seed.unwrap_or(self.seed.wrapping_sub(1));
        scenario.parameters.max_block_bytes = self.max_block_bytes;
        if self.benchmark == Benchmark::Reconfiguration {
            let unused_count = ValidatorSet::CAPACITY - scenario.validator_count;
            let joining_count = scenario.validator_count.div_ceil(10).min(unused_count);
            scenario = scenario.with_changes(joining_count);
        }
        scenario.cpu_cost_factor = self.cpu_cost_factor;
        scenario.link_mbit_s = self.link_mbit_s;
        scenario.separates_batch_lane = self.separate_batch_lane;
        scenario.is_traced = self.trace;
        if self.uneven || self.benchmark == Benchmark::Uneven {
            scenario.slow_validators =
                (scenario.get_validators().iter().skip(7).step_by(10)).collect();
        }
        for config in &mut scenario.configs {
            config.seal_margin_ms = self.seal_margin_ms;
            config.central_leaders = !self.even_leaders;
            if self.benchmark == Benchmark::Asynchrony {
                scenario.parameters.backup_views = 0;
                config.max_leader_timeout_ms = 0;
            }
        }
        let count = (scenario.get_max_faults()).min(self.byzantine_count.unwrap_or(usize::MAX));
        let byzantine = self.placement.select_validators(&scenario, count);
        for misbehavior in &self.misbehaviors {
            (scenario.misbehaviors)
                .extend(byzantine.iter().map(|validator| (validator, *misbehavior)));
        }
        let schedule = Schedule::new(self, &scenario);
        scenario.attack_start_ms = u64::from(self.late_attack) * schedule.start_ms;
        scenario.bank_load = Some(self.create_load(&scenario, &schedule));
        (scenario, schedule)
    }

    fn create_load(&self, scenario: &Scenario, schedule: &Schedule) -> BankLoad {
        let has_bulk_bank = self.benchmark == Benchmark::Overload;
        BankLoad {
            bank_count: BankLoad::default().bank_count + usize::from(has_bulk_bank),
            bulk_transfers_per_second: u64::from(has_bulk_bank)
                * 2
                * self.compute_capacity(scenario),
            resend_after_ms: (self.benchmark == Benchmark::RetryStorm).then_some(RESEND_AFTER_MS),
            transfers_per_second: schedule.get_rate(0) as f64,
            transfer_sizes: self.get_transfer_sizes(),
            lifetime_ms: (self.benchmark == Benchmark::ExpiringBacklog)
                .then_some(SHORT_LIFETIME_MS),
            has_bundles: self.bundles,
            failing_validators: schedule.frozen | schedule.returning | schedule.slow_disks,
            ..BankLoad::default()
        }
    }
}
