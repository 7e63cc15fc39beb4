//! A synthetic chain in which every transfer follows from its slot and position.

use delmora_storage::IndexTip;
use delmora_types::{ChainLink, Hash, IndexEntry, IndexUpdate, MemberId, Slot, TransferKey};
use xxhash_rust::xxh3::xxh3_128;

pub const TRANSFERS_PER_SLOT: u64 = 3_750;
const REPEATS_PER_SLOT: u64 = 8;
const SLOT_MS: u64 = 250;

fn get_time_ms(slot: u64) -> u64 {
    1_800_000_000_000 + slot * SLOT_MS
}

pub struct Chain {
    pub window_slot_count: u64,
    window_ms: u64,
    is_time_ordered: bool,
}

impl Chain {
    pub fn new(id_count: u64, is_time_ordered: bool) -> Self {
        let window_slot_count = id_count.div_ceil(TRANSFERS_PER_SLOT);
        Self {
            window_slot_count,
            window_ms: window_slot_count * SLOT_MS,
            is_time_ordered,
        }
    }

    pub fn build_tip(&self, slot: u64) -> IndexTip {
        let link = ChainLink {
            slot: Slot(slot),
            chain_hash: Hash([0; 32]),
            window_start_ms: get_time_ms(slot + 64),
        };
        IndexTip {
            link,
            next_start_ms: get_time_ms(slot + 1),
            window_ms: self.window_ms,
            first_logged_slot: None,
        }
    }

    pub fn build_key_list(&self, slot: u64) -> Vec<IndexUpdate> {
        (0..TRANSFERS_PER_SLOT)
            .map(|position| self.build_update(slot, position))
            .collect()
    }

    /// Returns the new keys of `slot` and some live ones, with the entries that precede `slot`.
    pub fn build_lookup(&self, slot: u64) -> (Vec<TransferKey>, Vec<Option<IndexEntry>>) {
        let live_slots = slot.saturating_sub(self.window_slot_count).max(1)..slot;
        let repeats = (0..REPEATS_PER_SLOT)
            .filter(|_| !live_slots.is_empty())
            .map(|position| {
                let update = self.build_update(rand::random_range(live_slots.clone()), position);
                (update.key, Some(update.entry))
            });
        let new_updates = self.build_key_list(slot).into_iter();
        new_updates
            .map(|update| (update.key, None))
            .chain(repeats)
            .unzip()
    }

    fn build_update(&self, slot: u64, position: u64) -> IndexUpdate {
        let fingerprint =
            xxh3_128(&(slot * TRANSFERS_PER_SLOT + position).to_le_bytes()).to_le_bytes();
        let mut id = fingerprint;
        (id[6], id[8]) = (0x40, 0x80);
        if self.is_time_ordered {
            id[..6].copy_from_slice(&(get_time_ms(slot) - position % 400).to_be_bytes()[2..]);
            id[6] = 0x70;
        }
        IndexUpdate {
            key: TransferKey {
                debtor_member: MemberId(position as u32 % 200),
                id,
            },
            entry: IndexEntry {
                slot: Slot(slot),
                fingerprint,
                retain_until_ms: get_time_ms(slot) + self.window_ms,
            },
        }
    }
}
