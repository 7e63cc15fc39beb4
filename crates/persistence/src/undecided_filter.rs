//! Selects the transfers of the WAL that still need a block.

use std::collections::HashSet;
use std::mem;

use delmora_core::RETENTION_SLOTS;
use delmora_mempool::{BodyId, Run, Selection, is_decisive, to_body_id};
use delmora_storage::LedgerReader;
use delmora_types::{Slot, TransferKey, TransferRef};

use crate::refusals::{Refusals, is_refusable};

/// The memory of the runs that are looked up together, so that the index reads each page once for
/// all of them. At the peak the WAL holds several hundred thousand transfers that are decided.
const LOOKUP_GROUP_BYTES: usize = 128 << 20;
/// About 70 full blocks, whose ids take 70 MB until the WAL is read.
const MAX_DECIDED_BODY_COUNT: usize = 3_000_000;

/// Drops a transfer only if the index or a block of the archive shows that it is decided or refused.
pub(crate) struct UndecidedFilter {
    reader: LedgerReader,
    /// Each with the last slot that was finalized when it was logged.
    unchecked: Vec<(Run, Slot)>,
    unchecked_bytes: usize,
    /// The keys of their transfers.
    keys: Vec<TransferKey>,
    /// The last slot that was finalized when the oldest of the added transfers was logged.
    logged_slot: Slot,
    /// The bodies that later blocks decided. They are read when a lookup in the index first fails.
    decided_bodies: Option<HashSet<BodyId>>,
    refusals: Refusals,
}

impl UndecidedFilter {
    pub fn new(reader: LedgerReader) -> Self {
        Self {
            logged_slot: reader.get_last_slot(),
            refusals: Refusals::new(reader.clone()),
            reader,
            unchecked: Vec::new(),
            unchecked_bytes: 0,
            keys: Vec::new(),
            decided_bodies: None,
        }
    }

    /// Adds the `runs` of the next record.
    pub fn add_runs(&mut self, runs: Vec<Run>, retain_through: Slot) {
        let logged_slot = retain_through.saturating_sub(RETENTION_SLOTS);
        self.logged_slot = self.logged_slot.min(logged_slot);
        (self.keys).extend(runs.iter().flat_map(Run::iter).map(TransferRef::get_key));
        self.unchecked_bytes += runs.iter().map(Run::get_pending_size).sum::<usize>();
        (self.unchecked).extend(runs.into_iter().map(|run| (run, logged_slot)));
    }

    pub fn is_group_full(&self) -> bool {
        self.unchecked_bytes >= LOOKUP_GROUP_BYTES
    }

    /// Passes each added run to `restore`, with its transfers that still need a block. A body that outlives
    /// its key's entry does, since a block extends or replaces the entry.
    pub fn flush_runs(&mut self, mut restore: impl FnMut(&Run, Selection)) {
        let state = self.reader.get_state();
        self.unchecked_bytes = 0;
        let mut entries =
            (self.reader.look_up_transfers(&mem::take(&mut self.keys))).map(Vec::into_iter);
        for (run, logged_slot) in mem::take(&mut self.unchecked) {
            let undecided = run.select_all().filter(|index| match &mut entries {
                Ok(entries) => entries.next().flatten().is_none_or(|entry| {
                    Some(entry.retain_until_ms) < state.find_end_ms(&run.get_transfer(index).into())
                }),
                Err(_) => !(self.decided_bodies)
                    .get_or_insert_with(|| read_decided_bodies(&self.reader, self.logged_slot))
                    .contains(&to_body_id(&run.get_body_hashes()[index])),
            });
            let unrefused = undecided.filter(|index| {
                !is_refusable(&state, run.get_transfer(index))
                    || !(self.refusals).is_refused_after(&run.get_body_hashes()[index], logged_slot)
            });
            restore(&run, unrefused);
        }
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
            let decided = outcomes.filter(|(_, outcome)| is_decisive(**outcome));
            bodies.extend(decided.map(|(body_hash, _)| to_body_id(body_hash)));
        }
    }
    bodies
}
