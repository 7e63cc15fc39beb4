//! Detects a chain whose recent blocks could all come from Byzantine proposers (L5).

use std::collections::BTreeSet;

use delmora_types::{Configuration, ValidatorIndex};

/// The block limit is this many times as high while only skipped leaders lose their views. With `f` of
/// those and `f` failed ones (S6), the count needs a block of every remaining validator.
const SKIPPED_LEADERS_FACTOR: usize = 4;

/// Covers the blocks since the last time that `f + 1` proposers had been seen.
#[derive(Default)]
pub(crate) struct ChainQuality {
    proposers: BTreeSet<ValidatorIndex>,
    block_count: usize,
    /// The leaders that lost a view while they were not in `proposers`, and that this validator skips (L4, L6).
    skipped_leaders: BTreeSet<ValidatorIndex>,
    /// Another leader lost a view while it was not in `proposers`.
    has_failed_leader: bool,
}

impl ChainQuality {
    /// Records a block of `proposer`. `preceding_leaders` led the views before the one that decided it.
    pub fn record_block(
        &mut self,
        configuration: &Configuration,
        proposer: ValidatorIndex,
        preceding_leaders: &[ValidatorIndex],
        is_skipped: impl Fn(ValidatorIndex) -> bool,
    ) {
        self.proposers.insert(proposer);
        self.block_count += 1;
        for &leader in preceding_leaders {
            if self.proposers.contains(&leader) {
                continue;
            }
            match is_skipped(leader) {
                true => _ = self.skipped_leaders.insert(leader),
                false => self.has_failed_leader = true,
            }
        }
        if self.proposers.len() > configuration.get_max_faults() {
            *self = Self::default();
        }
    }

    /// Returns whether Byzantine leaders may be winning every slot, and leaving transfers out.
    /// Any `f + 1` consecutive slots have distinct leaders (S6), so `n` blocks leave `2f` for failed views.
    pub fn is_censorship_possible(&self, configuration: &Configuration) -> bool {
        let is_explained = !self.has_failed_leader
            && (1..=configuration.get_max_faults()).contains(&self.skipped_leaders.len());
        let factor = if is_explained {
            SKIPPED_LEADERS_FACTOR
        } else {
            1
        };
        self.block_count > factor * configuration.get_validator_count()
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::dealer::deal_network;
    use delmora_types::{GenesisVerifier, Parameters};

    use super::*;
    use crate::committee::Committee;

    /// Of seven validators, 0 and 1 propose all blocks, and 2 to 4 are skipped.
    #[test]
    fn the_limit_is_4n_blocks_only_while_up_to_f_skipped_leaders_lose_views() {
        let locations = Vec::from_iter((1..=7).map(|port| ("eu", format!("host:{port}"))));
        let genesis = deal_network(1, Parameters::new(0), &locations, 1)
            .unwrap()
            .genesis;
        let committee = Committee::new(&genesis, &GenesisVerifier::new(&genesis));
        let cases: [(&[_], _); 5] = [
            (&[], 7),
            (&[2], 28),
            (&[2, 3], 28),
            (&[2, 3, 4], 7),
            (&[2, 5], 7),
        ];
        for (losers, expected_limit) in cases {
            let leaders = Vec::from_iter(losers.iter().copied().map(ValidatorIndex));
            let mut quality = ChainQuality::default();
            let limit = (0..100).find(|index| {
                let proposer = ValidatorIndex(index % 2);
                quality.record_block(&committee, proposer, &leaders, |leader| {
                    (2..=4).contains(&leader.0)
                });
                quality.is_censorship_possible(&committee)
            });
            assert_eq!(limit, Some(expected_limit), "losers {losers:?}");
        }
    }
}
