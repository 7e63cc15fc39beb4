//! Where recent blocks have skipped bodies as repeats, so that a resubmission gets its
//! `repeat_receipt` without another block.

use std::mem;

use ahash::AHashMap;
use delmora_types::{FinalizedBlock, Hash, Slot};
use parking_lot::Mutex;

/// The bodies of one generation. They fill a table of 32,768 entries.
const GENERATION_BODY_COUNT: usize = 28_000;
/// The memory of both generations.
pub const SKIPPED_REPEAT_BYTES: usize = 2 * 32_768 * (size_of::<(BodyId, Location)>() + 1);

/// The first half of a body's hash.
type BodyId = [u8; 16];
/// A slot, and an index among the transfers of its block.
type Location = (Slot, usize);

fn to_body_id(body_hash: &Hash) -> BodyId {
    std::array::from_fn(|index| body_hash.0[index])
}

/// The current generation and the one before it.
#[derive(Default)]
pub(crate) struct SkippedRepeats(Mutex<[AHashMap<BodyId, Location>; 2]>);

impl SkippedRepeats {
    pub fn record_block(&self, finalized: &FinalizedBlock) {
        let [current, previous] = &mut *self.0.lock();
        let outcomes = finalized.block.iter_body_hashes().zip(&finalized.outcomes);
        for (index, (body_hash, outcome)) in outcomes.enumerate() {
            if outcome.is_repeat() {
                if current.len() == GENERATION_BODY_COUNT {
                    *previous = mem::take(current);
                }
                current.insert(to_body_id(body_hash), (finalized.link.slot, index));
            }
        }
    }

    pub(super) fn find_location(&self, body_hash: &Hash) -> Option<Location> {
        let (generations, id) = (self.0.lock(), to_body_id(body_hash));
        generations
            .iter()
            .find_map(|bodies| bodies.get(&id).copied())
    }
}
