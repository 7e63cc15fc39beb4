//! Intervals in which the offered rate is multiplied.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The limit on the transfers per second, also during a surge.
pub(super) const MAX_RATE: f64 = 4_000_000.0;

/// An interval with a higher rate. Times count from the start of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surge {
    /// Onset.
    pub start_ms: u64,
    /// End.
    pub end_ms: u64,
    /// Multiplies the rate.
    pub factor: f64,
    /// This many of the largest banks send all additional transfers; by default every bank sends its share.
    #[serde(default)]
    pub banks: Option<u32>,
}

impl Surge {
    /// Checks that `surges` are in order, within `total_ms`, and keep `rate` within its limit.
    pub(crate) fn validate_sequence(surges: &[Self], rate: f64, total_ms: u64) -> Result<()> {
        let (mut previous_end_ms, max_factor) = (0, MAX_RATE / rate);
        for (
            index,
            &Self {
                start_ms,
                end_ms,
                factor,
                banks,
            },
        ) in surges.iter().enumerate()
        {
            ensure!(
                previous_end_ms <= start_ms && start_ms < end_ms && end_ms <= total_ms,
                "surges[{index}] lasts from {start_ms} to {end_ms} ms, warm-up included, \
                 expected an interval within {previous_end_ms} to {total_ms} ms"
            );
            ensure!(
                (1.0..=max_factor).contains(&factor),
                "surges[{index}].factor is {factor}, expected 1 to {max_factor:.1}"
            );
            ensure!(
                banks != Some(0),
                "surges[{index}].banks is 0, expected at least 1"
            );
            previous_end_ms = end_ms;
        }
        Ok(())
    }

    /// Returns the highest factor of `surges`, or 1.
    pub(crate) fn find_max_factor(surges: &[Self]) -> f64 {
        surges.iter().map(|surge| surge.factor).fold(1.0, f64::max)
    }

    /// Returns this surge with the factor of `bank` alone. `rates` are those of the regular banks.
    pub(crate) fn restrict_to_bank(&self, bank: u32, rates: &[f64]) -> Self {
        let factor = match self.banks.map(|count| rates.len().min(count as usize)) {
            None => self.factor,
            Some(count) if bank as usize >= count => 1.0,
            Some(count) => {
                let share = rates[..count].iter().sum::<f64>() / rates.iter().sum::<f64>();
                1.0 + (self.factor - 1.0) / share
            }
        };
        Self { factor, ..*self }
    }

    /// Maps an arrival time at the base rate to its time with this surge, which must be applied after all earlier ones.
    pub(super) fn compress_time_us(&self, time_us: f64) -> f64 {
        let length_us = (self.end_ms - self.start_ms) as f64 * 1e3;
        let covered_us = (time_us - self.start_ms as f64 * 1e3).clamp(0.0, length_us * self.factor);
        time_us - covered_us * (1.0 - 1.0 / self.factor)
    }

    /// Returns the time that the base rate needs for the additional arrivals.
    pub(crate) fn get_extra_load_ms(&self) -> f64 {
        (self.end_ms - self.start_ms) as f64 * (self.factor - 1.0)
    }
}
