//! Which batches a fresh block takes (D3).

use std::collections::{BTreeMap, BTreeSet};

use delmora_types::{Hash, Header, Slot};

use super::DataStore;
use super::pool::OFFER_LIFETIME_SLOTS;
use crate::chain::iter_slots;
use crate::context::Context;
use crate::message::MAX_BLOCK_BATCHES;

/// A batch belongs to the first slot from its target on whose block is not yet known. Concurrent
/// proposers therefore take disjoint batches without talking to each other. Waiting for that slot
/// costs nothing, because no later slot is delivered before it.
pub(crate) fn select_batches(context: &Context, store: &DataStore, slot: Slot) -> Vec<Hash> {
    let mut taken: BTreeSet<&Hash> = BTreeSet::new();
    let mut unknown_slot = None;
    for other in iter_slots(context.chain.delivered.next()..=context.chain.get_window_end()) {
        match store.blocks.get_expected(other) {
            Some(manifest) if other != slot => taken.extend(manifest.get_digests()),
            None if other < slot => unknown_slot = Some(other),
            _ => {}
        }
    }
    // If some earlier slot is always unknown, a batch that missed its target belongs to no slot.
    let window = context.get_parameters().window;
    let is_overdue = |target: Slot| target + OFFER_LIFETIME_SLOTS <= context.chain.delivered;
    let mut batches: Vec<_> = (store.pool.iter_proposable())
        .filter(|batch| {
            batch.target <= slot
                && (Some(batch.target) > unknown_slot
                    || (is_overdue(batch.target) && is_assigned(&batch.digest, slot, window)))
                && !taken.contains(&batch.digest)
        })
        .collect();

    // Origins take turns by bytes, and each origin's oldest batch goes first.
    batches.sort_unstable_by_key(|batch| (batch.target, batch.arrival_index));
    let mut origin_bytes = BTreeMap::new();
    let mut turns: Vec<_> = (batches.iter().enumerate())
        .map(|(index, batch)| {
            let byte_count: &mut usize = origin_bytes.entry(batch.owner).or_default();
            *byte_count += batch.byte_size;
            (*byte_count, index)
        })
        .collect();
    turns.sort_unstable();

    let mut free_bytes = context.get_parameters().max_block_bytes - Header::BYTE_SIZE;
    let fitting = turns.into_iter().filter_map(|(_, index)| {
        free_bytes = free_bytes.checked_sub(batches[index].byte_size)?;
        Some(batches[index].digest)
    });
    fitting.take(MAX_BLOCK_BATCHES).collect()
}

/// Returns whether `slot` may take the overdue batch `digest`. Each batch has one slot in a window's
/// worth, so that a backlog spreads over concurrent slots. That slot is drawn anew each time, so
/// that the batch reaches every leader.
fn is_assigned(digest: &Hash, slot: Slot, window: u64) -> bool {
    let Hash(random) = Hash::compute(&[&digest.0, &(slot.0 / window).to_be_bytes()]);
    u64::from(u16::from_be_bytes([random[0], random[1]])) % window == slot.0 % window
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overdue_batch_has_one_slot_in_each_window_and_reaches_every_leader() {
        for (leader_count, window) in [(4, 64), (13, 64), (16, 4)] {
            let slots: Vec<_> = (0..256 * window)
                .filter(|slot| is_assigned(&Hash([1; 32]), Slot(*slot), window))
                .collect();
            assert!(slots.iter().map(|slot| slot / window).eq(0..256));
            let leaders: BTreeSet<_> = slots.iter().map(|slot| slot % leader_count).collect();
            assert_eq!(leaders.len() as u64, leader_count);
        }
    }
}
