//! The durations of recent leader views, an input of their deadlines (L3).

use std::collections::VecDeque;

const SAMPLE_COUNT: usize = 16;

/// Milliseconds from the beginning of a leader view.
#[derive(Clone, Copy)]
pub(crate) enum ViewSample {
    UntilProposal(u64),
    UntilCommit(u64),
}

/// Durations from the beginning of recent views. An expired deadline is a sample too, so deadlines
/// grow while most views miss them. The median keeps faulty leaders from inflating them.
#[derive(Default)]
struct Samples(VecDeque<u64>);

impl Samples {
    fn add_sample(&mut self, duration_ms: u64) {
        if self.0.len() == SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(duration_ms);
    }

    fn get_median_ms(&self) -> u64 {
        let mut samples = [0; SAMPLE_COUNT];
        samples
            .iter_mut()
            .zip(&self.0)
            .for_each(|(sample, duration_ms)| *sample = *duration_ms);
        *samples.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}

#[derive(Default)]
pub(crate) struct ViewDurations {
    until_proposal: Samples,
    until_commit: Samples,
}

impl ViewDurations {
    pub fn add_samples(&mut self, samples: impl IntoIterator<Item = ViewSample>) {
        for sample in samples {
            match sample {
                ViewSample::UntilProposal(duration_ms) => {
                    self.until_proposal.add_sample(duration_ms)
                }
                ViewSample::UntilCommit(duration_ms) => self.until_commit.add_sample(duration_ms),
            }
        }
    }

    pub fn get_proposal_ms(&self) -> u64 {
        self.until_proposal.get_median_ms()
    }

    pub fn get_commit_ms(&self) -> u64 {
        self.until_commit.get_median_ms()
    }
}
