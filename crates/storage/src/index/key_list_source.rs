//! The source from which the index fills its gaps.

use delmora_types::{ChainLink, IndexUpdate, Slot};

use crate::Result;

/// The key lists that this validator can derive from its own blocks.
pub trait KeyListSource {
    /// Returns the link and the key list of `slot`. Fails with `Corrupt` until its block is restored.
    fn read_key_list(&self, slot: Slot) -> Result<(ChainLink, Vec<IndexUpdate>)>;

    /// Returns the last slot of protocol version 1 that is at most `slot`, or 0. It may return a
    /// later slot, up to `slot`.
    fn find_last_permanent_slot(&self, slot: Slot) -> Slot;

    /// Returns a slot up to `last_slot`, and the updates of the permanent log from it through
    /// `last_slot`. Returns `None` until they are restored.
    fn read_logged_updates(&self, last_slot: Slot) -> Result<Option<(Slot, Vec<IndexUpdate>)>>;
}
