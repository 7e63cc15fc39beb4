//! When each change of the configuration came into force.

use std::fmt;

use serde::Serialize;

use super::chain::Timeline;
use crate::history::ChangeOutcome;

/// One change. Times count from the end of the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct ChangeFigures {
    /// What it did.
    pub name: String,
    /// Its submission.
    pub submitted_s: f64,
    /// Its proved first slot, unless it failed.
    pub first_slot: Option<u64>,
    /// The delivery of that slot at the median validator.
    pub in_force_s: Option<f64>,
}

impl ChangeFigures {
    pub(super) fn compute_figures(
        change: &ChangeOutcome,
        timeline: &Timeline,
        origin_ms: u64,
    ) -> Self {
        let convert_to_measured_s = |time_ms: &u64| (*time_ms as f64 - origin_ms as f64) / 1e3;
        let first_slot = change.first_slot.clone().ok();
        Self {
            name: change.name.clone(),
            submitted_s: convert_to_measured_s(&change.submitted_ms),
            first_slot,
            in_force_s: first_slot
                .and_then(|slot| timeline.median_times.get(&slot))
                .map(convert_to_measured_s),
        }
    }
}

impl fmt::Display for ChangeFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}, submitted at {:.1} s",
            self.name, self.submitted_s
        )?;
        match self.first_slot.zip(self.in_force_s) {
            Some((slot, time_s)) => write!(formatter, ", in force at {time_s:.1} s (slot {slot})"),
            None => write!(formatter, ", not in force"),
        }
    }
}
