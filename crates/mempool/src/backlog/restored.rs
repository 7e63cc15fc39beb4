//! Collects an origin's pending transfers from the WAL, which has a copy from each renewal.

use ahash::HashSet;
use delmora_types::{ChainState, Transfer};

use super::queued::get_valid_range_ms;
use crate::body_id::{BodyId, to_body_id};
use crate::{Run, Selection};

/// Each body that a later block can still apply, once for each of its signatures. Which key stays
/// valid is not known yet.
#[derive(Default)]
pub struct RestoredTransfers {
    /// With their deadlines, in the order of their first records.
    transfers: Vec<(u64, Transfer)>,
    copies: HashSet<(BodyId, [u8; 64])>,
}

impl RestoredTransfers {
    /// Adds the `undecided` transfers of the next logged run.
    pub fn add_run(&mut self, tip: &ChainState, run: &Run, undecided: Selection) {
        for index in undecided.iter() {
            let transfer = run.get_transfer(index);
            let deadline_ms = *get_valid_range_ms(transfer, tip.get_id_rules()).end();
            if deadline_ms < tip.get_next_start_ms() {
                continue;
            }
            let id = to_body_id(&run.get_body_hashes()[index]);
            let signature = (transfer.get_bundle())
                .map_or_else(|| transfer.get_signature(), |bundle| bundle.signature);
            if self.copies.insert((id, signature.0)) {
                self.transfers.push((deadline_ms, transfer.to_transfer()));
            }
        }
    }

    /// Returns each member's transfers by deadline, since renewals have lost the order of their
    /// submission. A bundle stays whole, and has its earliest deadline.
    pub fn into_runs(mut self) -> Vec<Run> {
        let bundles = (self.transfers).chunk_by_mut(|(_, previous), (_, next)| {
            next.as_ref().is_continuation_of(previous.as_ref())
        });
        for bundle in bundles {
            let earliest_ms = bundle.iter().map(|(deadline_ms, _)| *deadline_ms).min();
            (bundle.iter_mut())
                .for_each(|(deadline_ms, _)| *deadline_ms = earliest_ms.unwrap_or(0));
        }
        (self.transfers).sort_by_key(|(deadline_ms, transfer)| {
            (transfer.as_ref().get_debtor_member(), *deadline_ms)
        });
        Run::from_transfers(&Vec::from_iter(
            self.transfers.into_iter().map(|(_, transfer)| transfer),
        ))
    }
}
