//! A whole scenario, and the built-in ones.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_types::{Genesis, IdLimits};
use serde::Deserialize;

use super::fault::{Fault, Peers, ScheduledFault};
use super::{PlannedChange, PlannedSurge, selector};
use crate::deployment::{ChainParameters, validate_validator_count};
use crate::workload::{IdFormat, LoadPlan, Surge, Workload};

macro_rules! embed_scenarios {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*]
    };
}

/// Names and TOML text of the built-in scenarios.
const BUILT_IN_SCENARIOS: &[(&str, &str)] = embed_scenarios![
    "healthy",
    "uneven",
    "aged-chain",
    "large-transfers",
    "full-blocks",
    "many-banks",
    "capacity",
    "peak-day",
    "peak-burst",
    "peak-uneven",
    "peak-overload",
    "peak-shared-overload",
    "peak-halt",
    "peak-region-outage",
    "peak-deadlines",
    "ceiling",
    "region-outage",
    "max-faults",
    "gray-failure",
    "slow-disks",
    "region-return",
    "retry-storm",
    "single-halt",
    "repeated-halts",
    "saturation",
    "expiring-backlog",
    "packet-loss",
    "laggards",
    "fallback-storm",
    "asynchrony",
    "coin-views",
    "catch-up",
    "empty-disk",
    "overload",
    "reconfiguration",
    "reconfiguration-baseline",
    "soak",
    "one-hour",
    "scale",
];

const MAX_SECONDS: u64 = 12 * 3600;

/// Returns the names of the built-in scenarios, separated by commas.
pub fn list_built_in_names() -> String {
    let names: Vec<_> = BUILT_IN_SCENARIOS.iter().map(|(name, _)| *name).collect();
    names.join(", ")
}

/// A scenario file. The default is the reference setting without faults.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Number of validators.
    pub validators: usize,
    /// Load before the measurement starts.
    pub warmup_s: u64,
    /// Length of the measurement.
    pub duration_s: u64,
    /// Time after the last arrival or heal at which pending transfers count as unfinished.
    pub drain_timeout_s: u64,
    /// Limit on each validator's resident memory and the page cache of its data directory together.
    pub memory_limit_mib: Option<u32>,
    /// Each validator runs on this many cores of its own, if the machine has enough. 0 shares all cores.
    pub cores_per_validator: usize,
    /// Synthetic ids in each validator's transfer index at the start.
    pub prefilled_ids: u64,
    /// The region that [`Scenario::set_fault_region`] replaces.
    pub fault_region: Option<String>,
    /// The offered load.
    pub load: Workload,
    /// Genesis parameters.
    pub parameters: ChainParameters,
    /// Tables merged into every validator's config file.
    pub validator_config: toml::Table,
    /// Timed increases of the load, in order.
    pub surges: Vec<PlannedSurge>,
    /// Timed faults.
    pub faults: Vec<Fault>,
    /// Timed changes of the configuration.
    pub changes: Vec<PlannedChange>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            validators: 100,
            warmup_s: 3,
            duration_s: 60,
            drain_timeout_s: 30,
            memory_limit_mib: None,
            cores_per_validator: 0,
            prefilled_ids: 0,
            fault_region: None,
            load: Workload::default(),
            parameters: ChainParameters::default(),
            validator_config: toml::Table::new(),
            surges: Vec::new(),
            faults: Vec::new(),
            changes: Vec::new(),
        }
    }
}

impl Scenario {
    /// Returns the built-in scenario with this name, or else reads the file at this path.
    pub fn load_by_name(name_or_path: &str) -> Result<Self> {
        let text = match BUILT_IN_SCENARIOS
            .iter()
            .find(|(name, _)| *name == name_or_path)
        {
            Some((_, text)) => (*text).to_owned(),
            None => std::fs::read_to_string(Path::new(name_or_path)).with_context(|| {
                format!(
                    "scenario {name_or_path:?} is neither built in ({}) nor a readable file",
                    list_built_in_names()
                )
            })?,
        };
        toml::from_str(&text).with_context(|| format!("invalid scenario {name_or_path}"))
    }

    /// Exchanges `fault_region` and `region` in every selector.
    pub fn set_fault_region(&mut self, region: &str) -> Result<()> {
        selector::validate_region(region)?;
        let previous = self
            .fault_region
            .replace(region.to_owned())
            .context("the scenario has no fault_region to replace")?;
        for fault in &mut self.faults {
            fault.validators.swap_regions(&previous, region);
            if let Some(Peers::Selected(selector)) = &mut fault.peers {
                selector.swap_regions(&previous, region);
            }
        }
        Ok(())
    }

    /// Returns the plan of the load generator that runs `banks`.
    pub fn build_load_plan(
        &self,
        genesis: &Genesis,
        seed: u64,
        start_time_ms: u64,
        banks: Vec<u32>,
    ) -> LoadPlan {
        let (warmup_ms, duration_ms) = (self.warmup_s * 1000, self.duration_s * 1000);
        LoadPlan {
            workload: self.load.clone(),
            seed,
            start_time_ms,
            warmup_ms,
            duration_ms,
            validity_ms: (self.load.validity_ms).unwrap_or(
                (genesis.get_parameters().get_deduplication_window_ms() / 2).min(3_600_000),
            ),
            surges: self.list_surges(),
            banks,
        }
    }

    /// Returns `parameters`. Unless they state a quota, it is at least twice the expected number
    /// of permanent ids of the largest bank.
    pub fn get_chain_parameters(&self) -> ChainParameters {
        let surges = self.list_surges();
        let rates = self.load.list_bank_rates();
        let extra_ms: f64 = (surges.iter())
            .map(|surge| {
                surge
                    .restrict_to_bank(0, &rates[..rates.len() - 1])
                    .get_extra_load_ms()
            })
            .sum();
        let load_s = (self.warmup_s + self.duration_s) as f64 + extra_ms / 1e3;
        let max_rate = rates.into_iter().fold(0.0, f64::max);
        let quota = (2.0 * max_rate * load_s) as u64;
        let is_raised = self.load.id_format == IdFormat::Random && quota > IdLimits::DEFAULT.quota;
        ChainParameters {
            permanent_id_quota: (self.parameters.permanent_id_quota).or(is_raised.then_some(quota)),
            ..self.parameters
        }
    }

    /// Returns the surges with their times resolved.
    pub fn list_surges(&self) -> Vec<Surge> {
        self.surges
            .iter()
            .map(|surge| surge.resolve_times(self.warmup_s * 1000, self.duration_s * 1000))
            .collect()
    }

    /// Checks the load and its timing against their limits.
    pub fn validate_load(&self) -> Result<()> {
        self.load.validate_limits()?;
        for (name, value, min) in [
            ("duration_s", self.duration_s, 1),
            ("warmup_s", self.warmup_s, 0),
            ("drain_timeout_s", self.drain_timeout_s, 1),
        ] {
            ensure!(
                (min..=MAX_SECONDS).contains(&value),
                "{name} is {value}, expected {min} to {MAX_SECONDS}"
            );
        }
        let total_ms = (self.warmup_s + self.duration_s) * 1000;
        Surge::validate_sequence(&self.list_surges(), self.load.rate, total_ms)
    }

    /// Returns the time after the start at which pending transfers count as unfinished.
    pub fn get_drain_end_ms(&self, schedule: &[ScheduledFault]) -> u64 {
        let heal_times_ms = schedule.iter().filter_map(|fault| fault.end_ms);
        heal_times_ms.fold((self.warmup_s + self.duration_s) * 1000, u64::max)
            + self.drain_timeout_s * 1000
    }

    /// Validates the scenario and returns every occurrence of its faults.
    pub fn build_fault_schedule(&self) -> Result<Vec<ScheduledFault>> {
        validate_validator_count(self.validators)?;
        self.validate_load()?;
        self.load.validate_indexes(self.validators)?;
        let mut schedule = Vec::new();
        for (index, fault) in self.faults.iter().enumerate() {
            let occurrences = fault
                .build_schedule(
                    self.validators,
                    self.warmup_s * 1000,
                    self.duration_s * 1000,
                )
                .with_context(|| format!("invalid faults[{index}]"))?;
            schedule.extend(occurrences);
        }
        Ok(schedule)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::fault::Effect;
    use super::*;
    use crate::workload::Signing;

    #[test]
    fn built_in_scenarios_keep_a_quorum_at_every_size_except_during_their_halts() {
        for (name, _) in BUILT_IN_SCENARIOS {
            for validator_count in (4..=13).chain([100, 400]) {
                let mut scenario = Scenario::load_by_name(name).unwrap();
                scenario.validators = validator_count;
                let schedule = scenario.build_fault_schedule().unwrap();
                let count_outages = |time_ms: u64| {
                    let active = schedule.iter().filter(|fault| {
                        fault.is_outage
                            && (fault.start_ms..fault.end_ms.unwrap_or(u64::MAX)).contains(&time_ms)
                    });
                    active
                        .flat_map(|fault| &fault.validators)
                        .collect::<BTreeSet<_>>()
                        .len()
                };
                let max_faults = (validator_count - 1) / 3;
                let loses_quorum = schedule
                    .iter()
                    .any(|fault| count_outages(fault.start_ms) > max_faults);
                assert_eq!(
                    loses_quorum,
                    name.ends_with("-storm") || name.contains("-halt"),
                    "{name} at {validator_count}"
                );
                assert!(
                    count_outages(u64::MAX - 1) <= max_faults,
                    "{name} at {validator_count}"
                );
            }
        }
    }

    #[test]
    fn only_the_scenarios_of_throughput_have_bundles() {
        for (name, _) in BUILT_IN_SCENARIOS {
            let signing = Scenario::load_by_name(name).unwrap().load.signing;
            let expected = name.starts_with("peak-") || ["capacity", "ceiling"].contains(name);
            assert_eq!(signing == Signing::Bundle, expected, "{name}");
        }
    }

    #[test]
    fn built_in_scenarios_accept_a_short_duration() {
        for (name, _) in BUILT_IN_SCENARIOS {
            let mut scenario = Scenario::load_by_name(name).unwrap();
            scenario.duration_s = 2;
            assert!(scenario.build_fault_schedule().is_ok(), "{name}");
            assert!(scenario.parameters.build_parameters(0).is_ok(), "{name}");
        }
    }

    #[test]
    fn invalid_surges_name_the_cause() {
        for (second_surge, expected) in [
            (
                "at = '4s', duration = '2s', factor = 2",
                "surges[1] lasts from 7000 to 9000 ms",
            ),
            (
                "at = '59s', duration = '2s', factor = 2",
                "within 8000 to 63000 ms",
            ),
            (
                "at = '5s', duration = '2s', factor = 270",
                "surges[1].factor is 270, expected 1 to 266.7",
            ),
        ] {
            let text = format!(
                "surges = [{{ at = '0s', duration = '5s', factor = 2 }}, {{ {second_surge} }}]"
            );
            let scenario: Scenario = toml::from_str(&text).unwrap();
            let message = scenario.validate_load().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn slow_validators_are_neither_out_nor_avoided_by_banks() {
        let scenario = Scenario::load_by_name("uneven").unwrap();
        let schedule = scenario.build_fault_schedule().unwrap();
        assert_eq!(
            (schedule[0].validators.len(), schedule[0].is_outage),
            (10, false)
        );
        assert_eq!(scenario.list_fault_sets(&schedule), [BTreeSet::new()]);
    }

    #[test]
    fn fault_region_is_exchanged_in_all_selectors() {
        let mut scenario = Scenario::load_by_name("fallback-storm").unwrap();
        scenario.validators = 4;
        scenario.set_fault_region("us-west").unwrap();
        let schedule = scenario.build_fault_schedule().unwrap();
        assert_eq!(
            (schedule[0].effect, &schedule[0].validators),
            (Effect::Freeze, &vec![1])
        );
        assert_eq!(
            (schedule[1].effect, &schedule[1].validators),
            (Effect::Cut, &vec![0])
        );
    }

    #[test]
    fn the_quota_covers_a_load_of_random_ids() {
        let mut scenario = Scenario::default();
        let get_quota = |scenario: &Scenario| scenario.get_chain_parameters().permanent_id_quota;
        assert_eq!(get_quota(&scenario), None);
        (scenario.warmup_s, scenario.duration_s) = (0, 1000);
        scenario.load.bulk_rate = 80_000.0;
        assert_eq!(get_quota(&scenario), Some(160_000_000));
        scenario.load.id_format = IdFormat::UuidV7;
        assert_eq!(get_quota(&scenario), None);
        scenario.parameters.permanent_id_quota = Some(8);
        assert_eq!(get_quota(&scenario), Some(8));
    }
}
