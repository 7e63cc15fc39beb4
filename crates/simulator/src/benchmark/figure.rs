//! The figures that a measurement yields, and their limits.

use std::fmt;

/// A number that a measurement yields. A time that is never reached is infinite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Figure {
    P50Ms,
    P99Ms,
    MaxLatencyMs,
    SettledP99Ms,
    SmallBankP99Ms,
    WorstBankP99Ms,
    UnfinishedCount,
    /// The transfers that arrive after the last outage or surge, and never take effect.
    UnfinishedAfterHealCount,
    MaxStallMs,
    FirstBlockMs,
    BacklogClearedMs,
    AtTipMs,
    NormalizationMs,
    /// The messages of the peak second, divided by those of a healthy second.
    PeakMessageRatio,
    CoresPerValidator,
    BackupSlotPercent,
    CoinSlotCount,
    RepeatedPercent,
    ExpiredPercent,
    GoodputPercent,
    /// The lowest goodput of the surges after the first, as a percentage of the highest of all.
    SurgeGoodputPercent,
    /// Of `bench-sync`: the copies that laggards receive of each block.
    CopyCount,
    /// Of `bench-sync`: the p99 while laggards catch up, divided by that before.
    P99Ratio,
}

/// A bound on a figure: a minimum for goodput, and otherwise a maximum.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit(pub Figure, pub f64);

/// A limit with the value that was measured.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measurement {
    pub limit: Limit,
    pub value: f64,
}

impl Figure {
    pub fn is_higher_better(self) -> bool {
        matches!(self, Self::GoodputPercent | Self::SurgeGoodputPercent)
    }
}

impl Measurement {
    /// Returns the value with two decimals.
    pub fn get_rounded_value(&self) -> f64 {
        (100.0 * self.value).round() / 100.0
    }

    pub fn is_met(&self) -> bool {
        let Limit(figure, bound) = self.limit;
        if figure.is_higher_better() {
            self.value >= bound
        } else {
            self.value <= bound
        }
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Limit(figure, bound) = self.limit;
        let relation = if figure.is_higher_better() {
            ">="
        } else {
            "<="
        };
        let verdict = if self.is_met() { "met" } else { "MISSED" };
        let value = self.get_rounded_value();
        write!(formatter, "{figure} {relation} {bound}: {value}, {verdict}")
    }
}
