//! Where the wait of a transfer goes: the mean of each of the core's stages, in each region.

use std::collections::BTreeMap;
use std::fmt;

use delmora_core::Stage;
use strum::IntoEnumIterator;

/// The sum and the count of the observations of each stage and region.
#[derive(Clone, Debug, Default)]
pub struct StageTimes(BTreeMap<(usize, usize), (u64, u64)>);

impl StageTimes {
    pub(crate) fn record_duration(&mut self, stage: Stage, region: usize, duration_ms: u64) {
        let (sum_ms, count) = self.0.entry((stage as usize, region)).or_default();
        (*sum_ms, *count) = (*sum_ms + duration_ms, *count + 1);
    }
}

impl fmt::Display for StageTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Mean of each stage by region, ms:")?;
        for stage in Stage::iter() {
            write!(formatter, "\n  {:<28}", <&str>::from(stage))?;
            let index = stage as usize;
            for (_, (sum_ms, count)) in self.0.range((index, 0)..(index + 1, 0)) {
                write!(formatter, "{:>7.1}", *sum_ms as f64 / *count as f64)?;
            }
        }
        Ok(())
    }
}
