//! Which validators are Byzantine or fail.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::{Scenario, ValidatorSet};

/// Which validators are Byzantine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Placement {
    /// Consecutive indexes from 1, so that all regions have equally many.
    Spread,
    /// us-east, then us-west.
    Regional,
    /// In us-east and eu-west, pairs that collect together, or are a relay and its standby.
    Paired,
    Random,
}

impl Placement {
    pub(super) fn select_validators(self, scenario: &Scenario, count: usize) -> ValidatorSet {
        match self {
            Self::Spread => (1..count + 1).into(),
            Self::Regional => select_by_region(scenario, count),
            Self::Paired => select_pairs(scenario, count),
            Self::Random => scenario
                .get_validators()
                .sample_members(count, &mut SmallRng::seed_from_u64(scenario.seed)),
        }
    }
}

/// Returns `count` validators, filling one region after the other.
pub(super) fn select_by_region(scenario: &Scenario, count: usize) -> ValidatorSet {
    let regions = 0..scenario.region_count;
    regions
        .flat_map(|region| scenario.get_region_validators(region).iter())
        .take(count)
        .collect()
}

/// Returns `count` validators of us-east and eu-west, each half a region's cycle from its partner.
fn select_pairs(scenario: &Scenario, count: usize) -> ValidatorSet {
    let regions =
        [0, 2].map(|region| Vec::from_iter(scenario.get_region_validators(region).iter()));
    let select_validator = |index: usize| {
        let members = &regions[index / 2 % 2];
        members[(1 + index / 4 + index % 2 * members.len() / 2) % members.len()]
    };
    (0..count).map(select_validator).collect()
}
