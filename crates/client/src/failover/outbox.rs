//! Collects the effects of one poll.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::message::{Action, Counters, EndpointIndex, Request, RequestId, Time};

pub(super) struct Outbox {
    pub now: Time,
    /// The earliest future time that [`Self::poll_timer`] was given in this poll.
    pub wake_at: Time,
    pub actions: Vec<Action>,
    pub counters: Counters,
    request_count: u64,
    pub random: SmallRng,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            now: Time::ZERO,
            wake_at: Time::ZERO,
            actions: Vec::new(),
            counters: Counters::default(),
            request_count: 0,
            random: SmallRng::seed_from_u64(0),
        }
    }

    /// Returns 100 to 150% of `delay`, so that banks that were delayed together do not act together.
    pub fn apply_jitter(&mut self, delay: Duration) -> Duration {
        match delay.is_zero() {
            true => delay,
            false => delay.mul_f64(self.random.random_range(1.0..1.5)),
        }
    }

    /// Returns whether `due_at` has passed, and otherwise schedules a poll for it.
    pub fn poll_timer(&mut self, due_at: Time) -> bool {
        if due_at > self.now {
            self.wake_at = self.wake_at.min(due_at);
        }
        due_at <= self.now
    }

    pub fn send_request(&mut self, endpoint: EndpointIndex, request: Request) -> RequestId {
        self.request_count += 1;
        let id = RequestId(self.request_count);
        self.actions.push(Action::Send {
            id,
            endpoint,
            request,
        });
        id
    }
}
