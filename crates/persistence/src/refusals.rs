//! The transfers that recent blocks have refused for their quota or migration. Their origin drops them
//! (D10), which leaves no trace in its WAL or in the index.

use std::collections::HashMap;

use delmora_mempool::{BodyId, is_refusal, to_body_id};
use delmora_storage::LedgerReader;
use delmora_types::{ChainState, Hash, IdKind, Slot, TransferRef};

/// Their ids and slots take about 30 MB.
const MAX_BODY_COUNT: usize = 900_000;

/// Returns whether any block through that of `state` can have refused `transfer`.
pub(crate) fn is_refusable(state: &ChainState, transfer: TransferRef<'_>) -> bool {
    let key = transfer.get_key();
    state.get_identity().is_some()
        && (key.get_kind() != IdKind::Dated
            || transfer.is_marker()
            || (state.get_post_dated_times()).is_some_and(|times| times.covers_key(&key)))
}

/// Reads each block at most once, from the last one down, and only as far as a query needs.
pub(crate) struct Refusals {
    reader: LedgerReader,
    next_slot: Slot,
    /// The last slot that has refused each body.
    slots: HashMap<BodyId, Slot>,
}

impl Refusals {
    pub fn new(reader: LedgerReader) -> Self {
        Self {
            next_slot: reader.get_last_slot(),
            reader,
            slots: HashMap::new(),
        }
    }

    /// Returns whether a local, readable block after `logged_slot` has refused the body. An earlier
    /// refusal does not count, since the record can be that of a new submission.
    pub fn is_refused_after(&mut self, body_hash: &Hash, logged_slot: Slot) -> bool {
        while self.next_slot > logged_slot
            && self.reader.is_slot_local(self.next_slot)
            && self.slots.len() < MAX_BODY_COUNT
        {
            let has_refusal = |outcomes: Vec<_>| outcomes.into_iter().any(is_refusal);
            if self
                .reader
                .read_outcomes(self.next_slot)
                .is_ok_and(has_refusal)
                && let Ok(finalized) = self.reader.read_block(self.next_slot)
            {
                let outcomes = finalized.block.iter_body_hashes().zip(&finalized.outcomes);
                for (hash, _) in outcomes.filter(|(_, outcome)| is_refusal(**outcome)) {
                    self.slots.entry(to_body_id(hash)).or_insert(self.next_slot);
                }
            }
            self.next_slot = self.next_slot.saturating_sub(1);
        }
        (self.slots.get(&to_body_id(body_hash))).is_some_and(|slot| *slot > logged_slot)
    }
}
