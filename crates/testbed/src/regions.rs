//! The four reference regions and the delays between them.

use std::time::Duration;

/// Region names. Validator `i` of a local network and bank `i` are in region `i % 4`.
pub const REGIONS: [&str; 4] = ["us-east", "us-west", "eu-west", "ap-northeast"];

const ROUND_TRIP_MS: [[u64; 4]; 4] = [
    [1, 64, 70, 146],
    [64, 1, 120, 98],
    [70, 120, 1, 200],
    [146, 98, 200, 1],
];

/// Returns the region of a validator in a local network.
pub fn get_local_region(validator: usize) -> &'static str {
    REGIONS[validator % REGIONS.len()]
}

/// Returns half the reference round trip between two indexes of [`REGIONS`].
pub fn get_one_way_delay(from_region: usize, to_region: usize) -> Duration {
    Duration::from_millis(ROUND_TRIP_MS[from_region][to_region]) / 2
}

/// Returns the distinct names in `validator_regions`, in order of first occurrence.
pub fn list_distinct_regions(validator_regions: &[String]) -> Vec<&str> {
    let mut regions = Vec::new();
    for region in validator_regions {
        if !regions.contains(&region.as_str()) {
            regions.push(region.as_str());
        }
    }
    regions
}

/// Returns the indexes of the validators in `region`.
pub fn list_region_validators(validator_regions: &[String], region: &str) -> Vec<usize> {
    (0..validator_regions.len())
        .filter(|&index| validator_regions[index] == region)
        .collect()
}

/// Returns the reference round trip between two regions, or `None` unless both are reference regions.
pub fn get_round_trip_ms(first: &str, second: &str) -> Option<u64> {
    let find_index = |name| REGIONS.iter().position(|region| *region == name);
    Some(ROUND_TRIP_MS[find_index(first)?][find_index(second)?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_are_symmetric() {
        for from in 0..4 {
            for to in 0..4 {
                assert_eq!(get_one_way_delay(from, to), get_one_way_delay(to, from));
            }
        }
    }
}
