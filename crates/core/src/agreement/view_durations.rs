//! By how much recent leader views overran their expected duration, an input of their deadlines (L3).

use std::collections::VecDeque;

use delmora_types::ValidatorIndex;

use crate::order_statistics::select_nth_highest;

/// The latest overrun of each of the last `2f + 1` leaders, so that `f` of them cannot move the
/// median. An expired deadline is a sample too, so deadlines double while most leaders miss them.
#[derive(Default)]
pub(crate) struct ViewDurations {
    overruns_ms: VecDeque<(ValidatorIndex, u64)>,
    median_ms: u64,
}

impl ViewDurations {
    pub fn add_sample(&mut self, (leader, overrun_ms): (ValidatorIndex, u64), max_faults: usize) {
        self.overruns_ms.retain(|(other, _)| *other != leader);
        self.overruns_ms.push_front((leader, overrun_ms));
        self.overruns_ms.truncate(2 * max_faults + 1);
        let overruns_ms = self.overruns_ms.iter().map(|(_, overrun_ms)| *overrun_ms);
        self.median_ms = select_nth_highest(overruns_ms, max_faults);
    }

    pub fn get_overrun_ms(&self) -> u64 {
        self.median_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_than_f_slow_leaders_raise_the_median() {
        let mut samples = ViewDurations::default();
        (2..5).for_each(|leader| samples.add_sample((ValidatorIndex(leader), 200), 2));
        (0..100).for_each(|view| samples.add_sample((ValidatorIndex(view % 2), 8_000), 2));
        assert_eq!(samples.get_overrun_ms(), 200);
        samples.add_sample((ValidatorIndex(6), 900), 2);
        assert_eq!(samples.get_overrun_ms(), 900);
    }
}
