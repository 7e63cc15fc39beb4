//! Selects the transfers of the WAL that still need a block.

use std::collections::HashSet;
use std::mem;

use delmora_core::RETENTION_SLOTS;
use delmora_storage::LedgerReader;
use delmora_types::{Hash, Slot, Transfer};

/// The index reads the entries of this many keys in parallel.
const LOOKUP_GROUP_KEY_COUNT: usize = 4_096;
/// About 70 full blocks, whose ids take 70 MB until the WAL is read.
const MAX_DECIDED_BODY_COUNT: usize = 3_000_000;

/// The first half of the hash of a transfer's body.
type BodyId = [u8; 16];

fn to_body_id(body_hash: &Hash) -> BodyId {
    std::array::from_fn(|index| body_hash.0[index])
}

/// Drops a transfer only if the index or a block of the archive shows that it is decided.
pub(crate) struct UndecidedFilter {
    reader: LedgerReader,
    unchecked: Vec<Transfer>,
    /// The last slot that was finalized when the oldest of the added transfers was logged.
    logged_slot: Slot,
    /// The bodies that later blocks decided. They are read when a lookup in the index first fails.
    decided_bodies: Option<HashSet<BodyId>>,
}

impl UndecidedFilter {
    pub fn new(reader: LedgerReader) -> Self {
        Self {
            logged_slot: reader.get_last_slot(),
            reader,
            unchecked: Vec::new(),
            decided_bodies: None,
        }
    }

    /// Adds the `transfers` of the next record.
    pub fn add_transfers(&mut self, transfers: Vec<Transfer>, retain_through: Slot) {
        self.logged_slot = (self.logged_slot).min(retain_through.saturating_sub(RETENTION_SLOTS));
        self.unchecked.extend(transfers);
    }

    pub fn is_group_full(&self) -> bool {
        self.unchecked.len() >= LOOKUP_GROUP_KEY_COUNT
    }

    /// Returns the added transfers that still need a block. A body that outlives its key's entry
    /// does, since a block extends or replaces the entry.
    pub fn take_undecided(&mut self) -> Vec<Transfer> {
        let (state, mut undecided) = (self.reader.get_state(), Vec::new());
        for group in mem::take(&mut self.unchecked).chunks(LOOKUP_GROUP_KEY_COUNT) {
            let keys = Vec::from_iter(group.iter().map(|item| item.as_ref().get_key()));
            let entries = self.reader.look_up_transfers(&keys);
            for (index, transfer) in group.iter().enumerate() {
                let is_decided = match &entries {
                    Ok(entries) => entries[index].is_some_and(|entry| {
                        Some(entry.retain_until_ms) >= state.find_end_ms(&transfer.as_ref().into())
                    }),
                    Err(_) => (self.decided_bodies)
                        .get_or_insert_with(|| read_decided_bodies(&self.reader, self.logged_slot))
                        .contains(&to_body_id(&transfer.as_ref().compute_body_hash())),
                };
                if !is_decided {
                    undecided.push(transfer.clone());
                }
            }
        }
        undecided
    }
}

/// Returns the bodies that the latest local blocks after `logged_slot` applied or skipped as repeats.
/// Those of an unreadable block are sealed again, and R7 skips them.
fn read_decided_bodies(reader: &LedgerReader, logged_slot: Slot) -> HashSet<BodyId> {
    let mut bodies = HashSet::new();
    let slots = (logged_slot.next().0..=reader.get_last_slot().0)
        .rev()
        .map(Slot);
    for slot in slots.take_while(|slot| reader.is_slot_local(*slot)) {
        if bodies.len() >= MAX_DECIDED_BODY_COUNT {
            break;
        }
        if let Ok(finalized) = reader.read_block(slot) {
            let outcomes = finalized.block.iter_body_hashes().zip(&finalized.outcomes);
            let decided = outcomes.filter(|(_, outcome)| outcome.uses_id() || outcome.is_repeat());
            bodies.extend(decided.map(|(body_hash, _)| to_body_id(body_hash)));
        }
    }
    bodies
}
