//! Selection of the validators that a fault affects, in terms that scale with the network's size.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::regions::{REGIONS, get_local_region};

/// A number of validators.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum Count {
    /// An integer.
    Absolute(usize),
    /// `"10%"` of all validators, rounded up.
    Percent(f64),
    /// `"f"`: the most faults that the network tolerates.
    MaxFaults,
    /// `"f+1"`: the fewest faults that remove the quorum.
    MaxFaultsPlusOne,
}

impl TryFrom<toml::Value> for Count {
    type Error = anyhow::Error;

    fn try_from(value: toml::Value) -> Result<Self> {
        let count = match &value {
            toml::Value::Integer(count) => usize::try_from(*count).ok().map(Self::Absolute),
            toml::Value::String(text) if text == "f" => Some(Self::MaxFaults),
            toml::Value::String(text) if text == "f+1" => Some(Self::MaxFaultsPlusOne),
            toml::Value::String(text) => parse_percent(text).map(Self::Percent),
            _ => None,
        };
        count.with_context(|| {
            format!(r#"count is {value}, expected an integer, "0%" to "100%", "f" or "f+1""#)
        })
    }
}

/// Parses `"0%"` to `"100%"`.
pub fn parse_percent(text: &str) -> Option<f64> {
    let percent = text.strip_suffix('%')?.parse().ok()?;
    (0.0..=100.0).contains(&percent).then_some(percent)
}

impl Count {
    pub(super) fn resolve_count(self, validator_count: usize) -> usize {
        let max_faults = (validator_count - 1) / 3;
        match self {
            Self::Absolute(count) => count,
            Self::Percent(percent) => (validator_count as f64 * percent / 100.0).ceil() as usize,
            Self::MaxFaults => max_faults,
            Self::MaxFaultsPlusOne => max_faults + 1,
        }
    }
}

/// A set of validators. The empty table selects all of them.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selector {
    /// Restricts the candidates to these indexes.
    pub indexes: Option<Vec<usize>>,
    /// Restricts the candidates to this region.
    pub region: Option<String>,
    /// Takes this region's candidates before the others.
    pub first_region: Option<String>,
    /// Takes at most this many candidates, spread evenly over the indexes and regions.
    pub count: Option<Count>,
}

/// Checks that `region` is a reference region.
pub fn validate_region(region: &str) -> Result<()> {
    ensure!(
        REGIONS.contains(&region),
        "region is {region:?}, expected one of {}",
        REGIONS.join(", ")
    );
    Ok(())
}

/// Returns every index once, in an order whose prefixes are evenly spread. Leaders rotate by index,
/// so a contiguous range of validators could lead no slot at all in a short run.
pub(super) fn iter_spread_indexes(validator_count: usize) -> impl Iterator<Item = usize> {
    const GOLDEN_SECTION: f64 = 0.382;
    let is_coprime = |&stride: &usize| {
        (1..validator_count).all(|step| !(step * stride).is_multiple_of(validator_count))
    };
    let ideal_stride = (validator_count as f64 * GOLDEN_SECTION).round() as usize;
    let stride = (ideal_stride..validator_count)
        .find(is_coprime)
        .unwrap_or(1);
    (0..validator_count).map(move |step| validator_count - 1 - step * stride % validator_count)
}

impl Selector {
    /// Returns the selected indexes in ascending order, after skipping `rotation` whole selections.
    pub fn select_validators(&self, validator_count: usize, rotation: usize) -> Result<Vec<usize>> {
        for region in self.region.iter().chain(&self.first_region) {
            validate_region(region)?;
        }
        if let Some(index) = self
            .indexes
            .iter()
            .flatten()
            .find(|&&index| index >= validator_count)
        {
            bail!("indexes contains {index}, but the network has {validator_count} validators");
        }
        let mut candidates: Vec<usize> = iter_spread_indexes(validator_count)
            .filter(|index| {
                self.indexes
                    .as_ref()
                    .is_none_or(|indexes| indexes.contains(index))
            })
            .filter(|&index| {
                self.region
                    .as_ref()
                    .is_none_or(|region| region == get_local_region(index))
            })
            .collect();
        candidates
            .sort_by_key(|&index| self.first_region.as_deref() != Some(get_local_region(index)));

        let count = self
            .count
            .map_or(usize::MAX, |count| count.resolve_count(validator_count))
            .min(candidates.len());
        ensure!(
            count > 0,
            "the selector matches none of the {validator_count} validators"
        );
        let offset = rotation * count % candidates.len();
        candidates.rotate_left(offset);
        candidates.truncate(count);
        candidates.sort_unstable();
        Ok(candidates)
    }

    /// Exchanges the region names `first` and `second`.
    pub fn swap_regions(&mut self, first: &str, second: &str) {
        for region in self.region.iter_mut().chain(&mut self.first_region) {
            if region == first {
                second.clone_into(region);
            } else if region == second {
                first.clone_into(region);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_from_toml(text: &str, validator_count: usize, rotation: usize) -> Result<Vec<usize>> {
        toml::from_str::<Selector>(text)?.select_validators(validator_count, rotation)
    }

    #[test]
    fn first_region_is_exhausted_before_other_regions() {
        let selected = select_from_toml("first_region = 'us-east'\ncount = 'f'", 100, 0).unwrap();
        assert_eq!(selected.len(), 33);
        assert_eq!(selected.iter().filter(|&index| index % 4 == 0).count(), 25);
    }

    #[test]
    fn count_caps_a_region_and_percentages_round_up() {
        assert_eq!(
            select_from_toml("region = 'us-east'\ncount = 'f'", 9, 0).unwrap(),
            [4, 8]
        );
        assert_eq!(select_from_toml("count = '10%'", 4, 0).unwrap(), [3]);
        assert_eq!(select_from_toml("count = 'f+1'", 4, 0).unwrap(), [0, 3]);
    }

    #[test]
    fn selection_covers_every_region_and_every_ten_consecutive_indexes() {
        let selected = select_from_toml("count = 'f'", 100, 0).unwrap();
        for region in 0..4 {
            assert!(selected.iter().filter(|&index| index % 4 == region).count() >= 8);
        }
        for first in 0..=90 {
            assert!(
                selected
                    .iter()
                    .any(|index| (first..first + 10).contains(index))
            );
        }
    }

    #[test]
    fn rotation_advances_by_whole_selections() {
        assert_eq!(select_from_toml("count = 2", 5, 1).unwrap(), [0, 3]);
        assert_eq!(select_from_toml("count = 2", 5, 2).unwrap(), [1, 4]);
    }

    #[test]
    fn invalid_selectors_name_the_cause() {
        for (text, expected) in [
            ("region = 'mars'", "region is \"mars\""),
            ("indexes = [4]", "indexes contains 4"),
            ("count = '120%'", "count is \"120%\""),
            ("count = 0", "matches none"),
        ] {
            let message = select_from_toml(text, 4, 0).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
