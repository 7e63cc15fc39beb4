//! The order in which submissions, reads and streams try the endpoints.

use std::collections::BTreeMap;

use super::backoff::Backoff;
use super::message::{EndpointIndex, Time};
use super::timing::AVOIDANCE_BACKOFF;

/// A bit set. Endpoints 64 apart share a bit, which affects only the order in which they are tried.
#[derive(Clone, Copy, Default)]
pub(super) struct EndpointSet(u64);

impl EndpointSet {
    pub fn insert(&mut self, endpoint: EndpointIndex) {
        self.0 |= 1 << (endpoint % 64);
    }

    pub fn contains(self, endpoint: EndpointIndex) -> bool {
        self.0 >> (endpoint % 64) & 1 == 1
    }
}

pub(crate) struct Ranking {
    pub regions: Vec<String>,
    /// Per endpoint, the time of its last failure.
    pub failure_times: Vec<Option<Time>>,
    /// Per endpoint, the period in which others are preferred.
    pub avoidances: Vec<Backoff>,
}

impl Ranking {
    pub fn new(regions: Vec<String>) -> Self {
        Self {
            failure_times: vec![None; regions.len()],
            avoidances: vec![AVOIDANCE_BACKOFF; regions.len()],
            regions,
        }
    }

    /// Prefers other endpoints, for twice as long as the last time if that was recent.
    pub fn avoid_endpoint(&mut self, now: Time, endpoint: EndpointIndex) {
        self.failure_times[endpoint] = Some(now);
        self.avoidances[endpoint].start_delay(now);
    }

    pub fn is_avoided(&self, now: Time, endpoint: EndpointIndex) -> bool {
        self.avoidances[endpoint].ends_at > now
    }

    /// Returns whether any endpoint in the region of `endpoint` is avoided.
    pub fn is_region_avoided(&self, now: Time, endpoint: EndpointIndex) -> bool {
        (0..self.regions.len()).any(|other| {
            self.regions[other] == self.regions[endpoint] && self.is_avoided(now, other)
        })
    }

    /// Returns every endpoint but `excluded`, the least recently failed first. Those that never
    /// failed are in their listed order, with the regions interleaved.
    pub fn list_alternatives(&self, excluded: EndpointIndex) -> Vec<EndpointIndex> {
        let mut endpoints: Vec<_> = (0..self.regions.len())
            .filter(|&endpoint| endpoint != excluded)
            .collect();
        let mut region_counts = BTreeMap::new();
        endpoints.sort_by_cached_key(|&endpoint| {
            let rank_in_region = region_counts.entry(&self.regions[endpoint]).or_insert(0);
            *rank_in_region += 1;
            (self.failure_times[endpoint], *rank_in_region)
        });
        endpoints
    }
}
