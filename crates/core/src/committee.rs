//! Roles that follow from genesis alone: coin winners and regional rotations.

use std::sync::Arc;

use delmora_types::{Coin, Genesis, Hash, ValidatorIndex, View};

/// The validator set, arranged by region.
#[derive(Clone, Debug)]
pub struct Committee {
    genesis: Arc<Genesis>,
    regions: Vec<Vec<ValidatorIndex>>,
    /// For each validator, its region and its index in that region.
    locations: Vec<(usize, usize)>,
}

impl Committee {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let regions = genesis.list_regions();
        let mut locations = vec![(0, 0); genesis.get_validator_count()];
        for (region, members) in regions.iter().enumerate() {
            for (index, validator) in members.iter().enumerate() {
                locations[validator.to_usize()] = (region, index);
            }
        }
        Self {
            genesis,
            regions,
            locations,
        }
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.genesis
            .get_validators()
            .iter()
            .map(|validator| validator.index)
    }

    /// Returns whether `view` is view 0 or a backup view.
    pub fn is_leader_view(&self, view: View) -> bool {
        view.0 <= self.genesis.get_parameters().backup_views
    }

    /// Returns the proposer that `coin` elects (C3). The modulo bias is below 2^-112.
    pub fn elect_winner(&self, coin: &Coin) -> ValidatorIndex {
        let Hash(digest) = Hash::compute(&[b"delmora/v1/winner", &coin.0]);
        let value = digest[..16]
            .iter()
            .fold(0, |value, byte| value << 8 | u128::from(*byte));
        ValidatorIndex((value % self.genesis.get_validator_count() as u128) as u16)
    }

    /// Returns the coin views from the first through `view`.
    pub fn iter_coin_views(&self, view: View) -> impl Iterator<Item = View> + use<> {
        (self.genesis.get_parameters().backup_views + 1..=view.0).map(View)
    }

    /// Returns the members of each region.
    pub fn get_regions(&self) -> &[Vec<ValidatorIndex>] {
        &self.regions
    }

    /// Returns the index of `validator`'s region, and its index in that region.
    pub fn get_location(&self, validator: ValidatorIndex) -> (usize, usize) {
        self.locations[validator.to_usize()]
    }

    /// Returns the members of `validator`'s region.
    pub fn get_region_members(&self, validator: ValidatorIndex) -> &[ValidatorIndex] {
        &self.regions[self.get_location(validator).0]
    }
}
