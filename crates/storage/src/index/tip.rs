//! The position of an index in the chain.

use delmora_types::{ChainLink, ChainState};

/// The last slot that an index reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct IndexTip {
    /// The link of that slot.
    pub link: ChainLink,
    /// The start of the next slot, or a lower bound. Entries that are retained for less are dead.
    pub next_start_ms: u64,
    /// The deduplication window. It changes only at the upgrade to protocol version 2.
    pub window_ms: u64,
}

impl From<&ChainState> for IndexTip {
    fn from(state: &ChainState) -> Self {
        Self {
            link: state.get_link(),
            next_start_ms: state.get_next_start_ms(),
            window_ms: state
                .get_configuration()
                .get_parameters()
                .get_deduplication_window_ms(),
        }
    }
}
