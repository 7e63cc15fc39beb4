//! The region of each bank, and the validators that it knows.

use std::collections::BTreeSet;

use super::plan::Workload;
use crate::regions::{get_round_trip_ms, list_distinct_regions, list_region_validators};

pub(crate) struct BankPlacement<'a> {
    workload: &'a Workload,
    validator_regions: &'a [String],
    /// Each region with its validators.
    regions: Vec<(&'a str, Vec<usize>)>,
}

impl<'a> BankPlacement<'a> {
    /// The validator indexes in `workload` must be valid.
    pub fn new(workload: &'a Workload, validator_regions: &'a [String]) -> Self {
        let regions = list_distinct_regions(validator_regions).into_iter();
        let regions =
            regions.map(|region| (region, list_region_validators(validator_regions, region)));
        Self {
            workload,
            validator_regions,
            regions: regions.collect(),
        }
    }

    /// Returns the validator beside which `bank` runs. Banks rotate over the regions, and over the
    /// validators inside each region.
    pub fn get_nearest_validator(&self, bank: u32) -> usize {
        let (bank_index, region_count) = (bank as usize, self.regions.len());
        let validators = &self.regions[bank_index % region_count].1;
        self.workload
            .find_shared_home(bank)
            .unwrap_or(validators[bank_index / region_count % validators.len()])
    }

    /// Returns the first choice of `bank`.
    pub fn get_home_validator(&self, bank: u32) -> usize {
        (self.workload.home_validator).unwrap_or_else(|| self.get_nearest_validator(bank))
    }

    pub fn get_region(&self, bank: u32) -> &'a str {
        &self.validator_regions[self.get_nearest_validator(bank)]
    }

    /// Returns the endpoints of `bank`: its home, another of its region, then one of each other
    /// region by distance. The last is chosen so that no set in `fault_sets` contains all of them.
    pub fn list_known_validators(&self, bank: u32, fault_sets: &[BTreeSet<usize>]) -> Vec<usize> {
        let (home, own_region) = (self.get_home_validator(bank), self.get_region(bank));
        let has_same_standbys = self.workload.find_shared_home(bank).is_some()
            && (self.workload.shared_home).is_some_and(|shared| shared.same_standbys);
        let rotation = if has_same_standbys { 0 } else { bank as usize };
        let mut ranked = Vec::new();
        for (region, validators) in &self.regions {
            // Half a region away, so that the largest banks do not fail over to each other's homes.
            let first = rotation / self.regions.len() + validators.len() / 2;
            let rotated = validators
                .iter()
                .cycle()
                .skip(first % validators.len())
                .take(validators.len());
            let distance = (*region != own_region, get_round_trip_ms(own_region, region));
            ranked.extend(
                rotated
                    .filter(|&&validator| validator != home)
                    .enumerate()
                    .map(|(rank, &validator)| (rank, distance, validator)),
            );
        }
        ranked.sort_unstable();
        let mut known = vec![home];
        let other_count = self
            .workload
            .known_validators
            .min(self.validator_regions.len())
            - 1;
        if other_count > 0 {
            known.extend(
                ranked
                    .drain(..other_count - 1)
                    .map(|(.., validator)| validator),
            );
            ranked.sort_by_key(|&(rank, distance, _)| {
                (other_count > 1 && !distance.0, distance, rank)
            });
            let is_sufficient = |last: &usize| {
                !fault_sets.iter().any(|set| {
                    known
                        .iter()
                        .chain([last])
                        .all(|validator| set.contains(validator))
                })
            };
            let last = ranked
                .iter()
                .map(|(.., validator)| *validator)
                .find(is_sufficient);
            known.push(last.unwrap_or(ranked[0].2));
        }
        known
    }
}

#[cfg(test)]
mod tests {
    use super::super::plan::SharedHome;
    use super::*;
    use crate::regions::get_local_region;

    fn list_regions(validator_count: usize) -> Vec<String> {
        (0..validator_count)
            .map(|index| get_local_region(index).to_owned())
            .collect()
    }

    #[test]
    fn banks_rotate_over_regions_in_any_validator_order() {
        let (workload, regions) = (Workload::default(), ["a", "a", "b", "b"].map(String::from));
        let placement = BankPlacement::new(&workload, &regions);
        assert_eq!(
            [0, 1, 2, 3, 4].map(|bank| placement.get_nearest_validator(bank)),
            [0, 2, 1, 3, 0]
        );
    }

    #[test]
    fn a_bank_knows_two_local_validators_and_a_live_one_in_the_nearest_region() {
        let (workload, regions) = (Workload::default(), list_regions(100));
        let placement = BankPlacement::new(&workload, &regions);
        let fault_sets: [BTreeSet<_>; 1] = [(0..100)
            .filter(|index| index % 4 == 0 || (index % 4 == 1 && *index < 32))
            .collect()];
        for bank in 0..200 {
            let known = placement.list_known_validators(bank, &fault_sets);
            let region = bank as usize % 4;
            assert!(
                known
                    .iter()
                    .map(|index| index % 4)
                    .eq([region, region, [1, 0, 0, 1][region]])
            );
            assert!(
                known[0] != known[1] && !fault_sets[0].is_superset(&known.into_iter().collect())
            );
        }
        let regions = list_regions(4);
        assert_eq!(
            BankPlacement::new(&workload, &regions).list_known_validators(3, &[]),
            [3, 1, 0]
        );
    }

    #[test]
    fn a_shared_home_has_its_banks_and_its_usual_ones() {
        let shared_home = Some(SharedHome {
            validator: 1,
            banks: 1000,
            bank_share_percent: None,
            same_standbys: true,
        });
        let (workload, regions) = (
            Workload {
                banks: 10_000,
                shared_home,
                ..Workload::default()
            },
            list_regions(100),
        );
        let placement = BankPlacement::new(&workload, &regions);
        assert_eq!(
            (0..10_000)
                .filter(|&bank| placement.get_nearest_validator(bank) == 1)
                .count(),
            1100
        );
        let endpoint_lists: BTreeSet<_> = (0..10_000)
            .filter(|&bank| workload.find_shared_home(bank).is_some())
            .map(|bank| placement.list_known_validators(bank, &[]))
            .collect();
        assert_eq!(endpoint_lists, [vec![1, 49, 48]].into());
    }
}
