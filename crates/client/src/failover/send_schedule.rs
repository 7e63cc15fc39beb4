//! Times requests to arrive just before the validator seals a batch.

use std::collections::VecDeque;
use std::time::Duration;

use delmora_types::api::SealSchedule;

use super::message::Time;

const OFFSET_SAMPLE_COUNT: usize = 16;
/// The first request for a seal, which has most of the transfers, is sent this much earlier than
/// the slowest recent request would have needed.
const FIRST_REQUEST_MARGIN_MS: i128 = 30;
/// Bounds the time between the first and the last request for one seal.
const MAX_SPREAD_MS: i128 = 120;

/// The times at which to send to one validator: up to three for each announced seal.
pub(crate) struct SendSchedule {
    /// A send time further than this from a transfer's submission is ignored, which bounds the
    /// effect of a false or outdated schedule.
    max_delay: Duration,
    /// Admission time on the validator's clock minus send time, of recent requests.
    /// That is the clock difference plus the delay of the link and of both ends' queues.
    offsets_ms: VecDeque<i128>,
    /// For each seal, ascending.
    send_times: Vec<[Time; 3]>,
}

impl SendSchedule {
    pub fn new(slot_interval: Duration) -> Self {
        Self {
            max_delay: 2 * slot_interval,
            offsets_ms: VecDeque::new(),
            send_times: Vec::new(),
        }
    }

    /// Discards everything that was learned about the validator.
    pub fn clear_samples(&mut self) {
        self.offsets_ms.clear();
        self.send_times.clear();
    }

    /// Adopts `schedule` from the response to a request that was due at `due_at`.
    pub fn update_times(&mut self, due_at: Time, schedule: &SealSchedule) {
        let due_ms = due_at.as_millis() as i128;
        let offset_ms = i128::from(schedule.admitted_at_ms) - due_ms;
        self.offsets_ms.truncate(OFFSET_SAMPLE_COUNT - 1);
        self.offsets_ms.push_front(offset_ms);
        let offsets_ms = self.offsets_ms.iter().copied();
        let min_offset_ms = offsets_ms.clone().fold(offset_ms, i128::min);
        let max_offset_ms = offsets_ms.fold(offset_ms, i128::max);
        let spread_ms = MAX_SPREAD_MS.min(max_offset_ms - min_offset_ms + FIRST_REQUEST_MARGIN_MS);
        // The last request is as late as the fastest recent one could have been.
        let list_times_ms = |&seal_ms: &u64| {
            let last_ms = i128::from(seal_ms) - min_offset_ms - 1;
            [last_ms - spread_ms, last_ms - spread_ms / 4, last_ms]
                .map(|time_ms| Time::from_millis(u64::try_from(time_ms).unwrap_or(u64::MAX)))
        };
        self.send_times = schedule.seal_times_ms.iter().map(list_times_ms).collect();
    }

    /// Returns when to send a transfer of `submitted_at`, or `None` if the schedule does not cover it.
    pub fn find_send_time(&self, submitted_at: Time) -> Option<Time> {
        self.find_first_covered(self.send_times.iter().flatten().copied(), submitted_at)
    }

    /// Returns the last send time of the seal that a request of `sent_at` reaches.
    pub fn find_seal_time(&self, sent_at: Time) -> Option<Time> {
        self.find_first_covered(self.send_times.iter().map(|[.., last]| *last), sent_at)
    }

    fn find_first_covered(&self, times: impl Iterator<Item = Time>, from: Time) -> Option<Time> {
        times
            .filter(|time| (from..=from + self.max_delay).contains(time))
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The validator's clock at the origin of the client's time.
    const CLOCK_MS: u64 = 1_700_000_000_000;

    /// Returns the send time of each of `arrivals_ms`, after one request for each of `delays_ms`.
    fn compute_send_times<const N: usize>(
        delays_ms: &[u64],
        seal_times_ms: &[u64],
        arrivals_ms: [u64; N],
    ) -> [Option<u128>; N] {
        let mut schedule = SendSchedule::new(Duration::from_millis(250));
        for delay_ms in delays_ms {
            let announced = SealSchedule {
                admitted_at_ms: CLOCK_MS + delay_ms,
                seal_times_ms: seal_times_ms.to_vec(),
            };
            schedule.update_times(Time::ZERO, &announced);
        }
        arrivals_ms.map(|arrival_ms| {
            let time = schedule.find_send_time(Duration::from_millis(arrival_ms))?;
            Some(time.as_millis())
        })
    }

    #[test]
    fn a_transfer_is_sent_for_the_first_seal_that_it_can_reach() {
        let seal_times_ms = [CLOCK_MS + 500, CLOCK_MS + 750];
        assert_eq!(
            compute_send_times(&[100], &seal_times_ms, [200, 385, 397, 400, 650]),
            [Some(369), Some(392), Some(399), Some(619), None]
        );
    }

    #[test]
    fn a_slow_request_advances_only_the_first_send_times_and_only_temporarily() {
        let seal_times_ms = [CLOCK_MS + 500];
        assert_eq!(
            compute_send_times(&[140, 100], &seal_times_ms, [200, 398]),
            [Some(329), Some(399)]
        );
        let delays_ms = [&[140][..], &[100; OFFSET_SAMPLE_COUNT]].concat();
        assert_eq!(
            compute_send_times(&delays_ms, &seal_times_ms, [200]),
            [Some(369)]
        );
    }

    #[test]
    fn distant_seal_times_delay_nothing() {
        let seal_times_ms = [0, CLOCK_MS + 1000, u64::MAX];
        assert_eq!(compute_send_times(&[0], &seal_times_ms, [0]), [None]);
    }
}
