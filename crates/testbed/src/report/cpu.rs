//! The CPU time that a finalized transfer costs at its origin and at the other validators.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::History;
use crate::workload::{BankPlacement, Workload};

/// Below this difference between two validators' shares of the load, noise dominates their CPU difference.
const MIN_SHARE_DIFFERENCE: f64 = 0.05;

/// The CPU use of one validator during the measurement.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ValidatorCpu {
    /// Its index.
    pub validator: usize,
    /// Percentage of the offered rate, without surges, whose banks start on it.
    pub load_percent: f64,
    /// Mean CPU use.
    pub cores: f64,
    /// Its CPU time, the cost of slots included, divided by all of the network's finalized transfers.
    pub us_per_transfer: f64,
}

/// The CPU use of selected validators.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CpuFigures {
    /// The validator on which the largest share of the load starts.
    pub busiest_origin: ValidatorCpu,
    /// The validator with the median CPU use; the lower one of two.
    pub median_validator: ValidatorCpu,
    /// The CPU difference of the two, divided by the difference of their own banks' finalized transfers.
    pub origin_us_per_own_transfer: Option<f64>,
    /// The highest mean CPU use of any validator.
    pub max_cores: f64,
}

impl CpuFigures {
    /// Returns `None` without a sampled validator. `cores` is the mean CPU use by validator.
    pub(super) fn compute_figures(
        history: &History,
        workload: &Workload,
        cores: &BTreeMap<usize, f64>,
        finalized_per_second: f64,
    ) -> Option<Self> {
        let regions = &history.network.validator_regions;
        workload.validate_indexes(regions.len()).ok()?;
        let placement = BankPlacement::new(workload, regions);
        let mut shares: BTreeMap<usize, f64> = BTreeMap::new();
        for (bank, rate) in (0..).zip(workload.list_bank_rates()) {
            *shares
                .entry(placement.get_home_validator(bank))
                .or_default() += rate / (workload.rate + workload.bulk_rate);
        }
        let build_figures = |(&validator, &cores): (&usize, &f64)| ValidatorCpu {
            validator,
            load_percent: 100.0 * shares.get(&validator).unwrap_or(&0.0),
            cores,
            us_per_transfer: cores * 1e6 / finalized_per_second,
        };
        let mut validators: Vec<_> = cores.iter().map(build_figures).collect();
        validators.sort_by(|first, second| first.cores.total_cmp(&second.cores));
        let origin = *(validators.iter())
            .max_by(|first, second| first.load_percent.total_cmp(&second.load_percent))?;
        let median = validators[(validators.len() - 1) / 2];
        let share_difference = (origin.load_percent - median.load_percent) / 100.0;
        Some(Self {
            busiest_origin: origin,
            median_validator: median,
            origin_us_per_own_transfer: (share_difference >= MIN_SHARE_DIFFERENCE
                && origin.cores > median.cores)
                .then(|| (origin.us_per_transfer - median.us_per_transfer) / share_difference),
            max_cores: validators.last()?.cores,
        })
    }
}
