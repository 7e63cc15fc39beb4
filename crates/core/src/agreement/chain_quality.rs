//! Detects a chain whose recent blocks could all come from Byzantine proposers (L5).

use std::collections::BTreeSet;

use delmora_types::{Configuration, ValidatorIndex};

/// Live leaders propose `f + 1` blocks within one rotation, so this leaves a whole one in reserve.
const MAX_ROTATION_COUNT: usize = 2;

/// Covers the blocks since the last time that `f + 1` proposers had been seen.
#[derive(Default)]
pub(crate) struct ChainQuality {
    proposers: BTreeSet<ValidatorIndex>,
    block_count: usize,
}

impl ChainQuality {
    pub fn record_block(&mut self, configuration: &Configuration, proposer: ValidatorIndex) {
        self.proposers.insert(proposer);
        self.block_count += 1;
        if self.proposers.len() > configuration.get_max_faults() {
            *self = Self::default();
        }
    }

    /// Returns whether Byzantine leaders may be winning every slot, and leaving transfers out.
    pub fn is_censorship_possible(&self, configuration: &Configuration) -> bool {
        self.block_count > MAX_ROTATION_COUNT * configuration.get_validator_count()
    }
}
