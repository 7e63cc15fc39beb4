//! Collects an origin's pending transfers from the WAL, which has a copy from each renewal.

use ahash::HashMap;
use delmora_types::Transfer;

use crate::context::Context;
use crate::data::backlog::get_valid_range_ms;
use crate::data::copies::{BodyId, to_body_id};

/// One copy of each body that a later block can still apply.
#[derive(Default)]
pub(crate) struct RestoredTransfers {
    /// With their deadlines, in the order of their first records.
    transfers: Vec<(u64, Transfer)>,
    indexes: HashMap<BodyId, usize>,
}

impl RestoredTransfers {
    /// Adds the transfers of the next records.
    pub fn add_transfers(&mut self, context: &Context, transfers: Vec<Transfer>) {
        let tip = &context.chain.state;
        let configuration = tip.get_configuration();
        for transfer in transfers {
            let deadline_ms = *get_valid_range_ms(transfer.as_ref(), configuration).end();
            if deadline_ms < tip.get_next_start_ms() {
                continue;
            }
            let id = to_body_id(&transfer.as_ref().compute_body_hash());
            let index = *self.indexes.entry(id).or_insert(self.transfers.len());
            match self.transfers.get_mut(index) {
                // The earlier copy may have the signature of a replaced key.
                Some((_, earlier)) => *earlier = transfer,
                None => self.transfers.push((deadline_ms, transfer)),
            }
        }
    }

    /// Returns the transfers by deadline, since renewals have lost the order of their submission.
    pub(super) fn into_sorted(mut self) -> Vec<Transfer> {
        self.transfers.sort_by_key(|(deadline_ms, _)| *deadline_ms);
        Vec::from_iter(self.transfers.into_iter().map(|(_, transfer)| transfer))
    }
}
