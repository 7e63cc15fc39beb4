//! The `[[surges]]` tables of a scenario.

use serde::Deserialize;

use super::fault::TimeSpan;
use crate::workload::Surge;

/// One `[[surges]]` table.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedSurge {
    /// Onset, after the warm-up.
    pub at: TimeSpan,
    /// Length.
    pub duration: TimeSpan,
    /// Multiplies the rate.
    pub factor: f64,
    /// This many of the largest banks send all additional transfers; by default every bank sends its share.
    pub banks: Option<u32>,
}

impl PlannedSurge {
    pub(super) fn resolve_times(&self, warmup_ms: u64, duration_ms: u64) -> Surge {
        let start_ms = warmup_ms + self.at.resolve_ms(duration_ms);
        Surge {
            start_ms,
            end_ms: start_ms + self.duration.resolve_ms(duration_ms),
            factor: self.factor,
            banks: self.banks,
        }
    }
}
