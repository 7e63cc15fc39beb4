//! Detects a chain whose recent blocks could all come from Byzantine proposers (L5).

use std::collections::BTreeSet;

use delmora_types::{Configuration, ValidatorIndex};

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
    /// Any `f + 1` consecutive slots have distinct leaders (S6), so `n` blocks leave `2f` for failed views.
    pub fn is_censorship_possible(&self, configuration: &Configuration) -> bool {
        self.block_count > configuration.get_validator_count()
    }
}
