//! The durations of recent leader views, an input of their deadlines (L3).

use std::collections::VecDeque;

use delmora_types::ValidatorIndex;

use crate::order_statistics::select_nth_highest;

/// Milliseconds from the beginning of one leader's view.
#[derive(Clone, Copy)]
pub(crate) enum ViewSample {
    UntilProposal(ValidatorIndex, u64),
    UntilCommit(ValidatorIndex, u64),
}

/// The latest duration of each of the last `2f + 1` leaders, so that `f` of them cannot move the
/// median. An expired deadline is a sample too, so deadlines grow while most leaders miss them.
#[derive(Default)]
struct Samples {
    durations_ms: VecDeque<(ValidatorIndex, u64)>,
    median_ms: u64,
}

impl Samples {
    fn add_sample(&mut self, leader: ValidatorIndex, duration_ms: u64, max_faults: usize) {
        self.durations_ms.retain(|(other, _)| *other != leader);
        self.durations_ms.push_front((leader, duration_ms));
        self.durations_ms.truncate(2 * max_faults + 1);
        let durations_ms = self
            .durations_ms
            .iter()
            .map(|(_, duration_ms)| *duration_ms);
        self.median_ms = select_nth_highest(durations_ms, max_faults);
    }
}

#[derive(Default)]
pub(crate) struct ViewDurations {
    until_proposal: Samples,
    until_commit: Samples,
}

impl ViewDurations {
    pub fn add_samples(
        &mut self,
        samples: impl IntoIterator<Item = ViewSample>,
        max_faults: usize,
    ) {
        for sample in samples {
            match sample {
                ViewSample::UntilProposal(leader, duration_ms) => {
                    self.until_proposal
                        .add_sample(leader, duration_ms, max_faults)
                }
                ViewSample::UntilCommit(leader, duration_ms) => {
                    self.until_commit
                        .add_sample(leader, duration_ms, max_faults)
                }
            }
        }
    }

    pub fn get_proposal_ms(&self) -> u64 {
        self.until_proposal.median_ms
    }

    pub fn get_commit_ms(&self) -> u64 {
        self.until_commit.median_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_than_f_slow_leaders_raise_the_median() {
        let mut samples = Samples::default();
        (2..5).for_each(|leader| samples.add_sample(ValidatorIndex(leader), 200, 2));
        (0..100).for_each(|view| samples.add_sample(ValidatorIndex(view % 2), 8_000, 2));
        assert_eq!(samples.median_ms, 200);
        samples.add_sample(ValidatorIndex(6), 900, 2);
        assert_eq!(samples.median_ms, 900);
    }
}
