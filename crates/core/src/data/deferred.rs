//! Own transfers whose turn has come, but which another origin has sealed, or which a block
//! stamped now would skip (D10).

use std::collections::BTreeMap;

use delmora_types::{Header, Slot};
use foldhash::HashMap;

use super::backlog::Queued;
use super::copies::BodyId;
use super::misses::{Misses, is_chain_timely};
use crate::context::Context;

/// Full blocks empty the pool within this many slots (D7).
const MAX_DEFERRAL_SLOTS: u64 = 48;

#[derive(Default)]
struct Group {
    ids: Vec<BodyId>,
    misses: Misses,
}

#[derive(Default)]
pub(super) struct Deferred {
    /// No output depends on its iteration order.
    transfers: HashMap<BodyId, Queued>,
    /// By the target that they would have been sealed for.
    groups: BTreeMap<Slot, Group>,
    pub byte_count: usize,
}

impl Deferred {
    pub fn insert_transfer(&mut self, target: Slot, queued: Queued) {
        if self.remove_transfer(&queued.id).is_none() {
            self.groups.entry(target).or_default().ids.push(queued.id);
        }
        self.byte_count += queued.transfer.as_ref().get_charged_size();
        self.transfers.insert(queued.id, queued);
    }

    pub fn remove_transfer(&mut self, id: &BodyId) -> Option<Queued> {
        let queued = self.transfers.remove(id)?;
        self.byte_count -= queued.transfer.as_ref().get_charged_size();
        Some(queued)
    }

    /// Removes the transfers whose wait a finalized block ends. The wait depends on nothing that
    /// the other origin controls.
    pub fn take_due_transfers(
        &mut self,
        context: &Context,
        header: &Header,
        has_room: bool,
    ) -> Vec<Queued> {
        let groups = self.groups.extract_if(..=header.slot, |target, group| {
            if has_room && is_chain_timely(context) {
                group.misses.count_block(context, header);
            }
            group.misses.is_exhausted() || *target + MAX_DEFERRAL_SLOTS <= header.slot
        });
        let ids: Vec<_> = groups.flat_map(|(_, group)| group.ids).collect();
        ids.iter()
            .filter_map(|id| self.remove_transfer(id))
            .collect()
    }

    /// Visits the transfers in order of deferral, and releases spare memory.
    pub fn visit_transfers(&mut self, mut visit: impl FnMut(&mut Queued)) {
        self.transfers.shrink_to(2 * self.transfers.len());
        for id in self.groups.values().flat_map(|group| &group.ids) {
            self.transfers.get_mut(id).into_iter().for_each(&mut visit);
        }
    }
}
