//! The position of an index in the chain.

use delmora_types::{ChainLink, ChainState, Slot};

/// The last slot that an index reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct IndexTip {
    /// The link of that slot.
    pub link: ChainLink,
    /// The start of the next slot, or a lower bound. Entries that are retained for less are dead.
    pub next_start_ms: u64,
    /// The deduplication window. It changes only at the upgrade to protocol version 2.
    pub window_ms: u64,
    /// The permanent log has every permanent update from this slot on. `None` while it is empty.
    /// It is not stored: a start takes it from the chain state.
    #[borsh(skip)]
    pub first_logged_slot: Option<Slot>,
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
            first_logged_slot: (state.get_permanent_log().record_count > 0)
                .then(|| state.get_configuration().get_last_version_1_slot().next()),
        }
    }
}
