//! Selects the validator of a stream's next hedge: the nearest of those with the fewest races.

use std::time::Duration;

use futures_util::future::join_all;

use super::link::{Link, measure_round_trip};
use crate::failover::EndpointIndex;
use crate::pool::Pool;

/// An observer that delivers this much, and gains on the chain, gets no hedge at a validator. Observers
/// exist to spare the validators such reads.
const SUFFICIENT_BYTES_PER_S: f64 = 2e6;

pub(super) struct Rotation {
    race_counts: Vec<u32>,
    /// The active stream's measurements at the last selection, and now.
    selected: Option<Sample>,
    latest: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    endpoint: EndpointIndex,
    total_wait: Duration,
    byte_count: u64,
    /// The age of the last proved slot.
    age: Duration,
}

impl Rotation {
    pub fn new(pool: &Pool) -> Self {
        Self {
            race_counts: vec![0; pool.connections.len()],
            selected: None,
            latest: Sample::default(),
        }
    }

    pub fn record_wait(&mut self, wait: Duration, link: &Link, age: Duration) {
        self.latest = Sample {
            endpoint: link.endpoint,
            total_wait: self.latest.total_wait + wait,
            byte_count: link.get_byte_count(),
            age,
        };
    }

    pub fn record_race(&mut self, endpoint: EndpointIndex) {
        self.race_counts[endpoint] += 1;
    }

    /// Returns the endpoint to compare with that of `link`, if there is one.
    pub fn select_endpoint(&mut self, link: &Link) -> Option<EndpointIndex> {
        let (pool, previous) = (&link.pool, self.selected.replace(self.latest));
        let mut endpoints = pool.list_alternatives(link.endpoint);
        if link.endpoint < pool.observer_count && self.is_sufficient(previous) {
            endpoints.retain(|endpoint| *endpoint < pool.observer_count);
        }
        let round_trips = pool.round_trips.get();
        // Most reads end before their second race.
        if previous.is_some() && round_trips.is_none() && endpoints.len() > 1 {
            let pool = pool.clone();
            tokio::spawn(async move {
                (pool.round_trips.get_or_init(|| measure_round_trips(&pool))).await;
            });
        }
        let endpoint = endpoints.into_iter().min_by_key(|&endpoint| {
            let round_trip = round_trips.map(|round_trips| round_trips[endpoint]);
            let is_validator = endpoint >= pool.observer_count;
            (self.race_counts[endpoint], is_validator, round_trip)
        })?;
        self.record_race(endpoint);
        Some(endpoint)
    }

    /// Returns whether the active stream has been fast since the sample `previous`.
    fn is_sufficient(&self, previous: Option<Sample>) -> bool {
        let latest = self.latest;
        let previous = (previous.filter(|previous| previous.endpoint == latest.endpoint))
            .unwrap_or(Sample {
                age: Duration::MAX,
                ..Sample::default()
            });
        let wait = latest.total_wait - previous.total_wait;
        latest.age < previous.age
            && latest.byte_count.saturating_sub(previous.byte_count) as f64
                >= SUFFICIENT_BYTES_PER_S * wait.as_secs_f64()
    }
}

async fn measure_round_trips(pool: &Pool) -> Vec<Duration> {
    let results = join_all(pool.connections.iter().map(measure_round_trip)).await;
    Vec::from_iter((results.into_iter()).map(|result| result.unwrap_or(Duration::MAX)))
}
