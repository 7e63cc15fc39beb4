//! Connects the permanent log to the archive and to peers (I6).

use delmora_types::{ChainState, IndexUpdate, Slot};

use super::shared::Shared;
use crate::Result;
use crate::index::KeyListSource;

impl Shared {
    /// Derives the records that a crash has lost. They follow the last flush of the index.
    pub fn recover_log(&self, state: &ChainState) {
        let slots = self.index.get_flushed_slot().next()..=state.get_link().slot;
        if self.index.can_replay_through(*slots.end())
            && let Err(error) =
                (self.log).recover_records(slots, &|slot| self.read_index_updates(slot))
        {
            tracing::warn!(%error, "cannot replay the last blocks into the permanent log");
        }
    }

    /// Runs a step of the log's rebuild from the blocks, which can wait for the cold store.
    pub fn rebuild_log(&self) -> Result<bool> {
        let state = self.get_state();
        let Some(first_slot) = state.get_identity().map(|identity| identity.first_slot) else {
            return Ok(false);
        };
        let slots = first_slot..=state.get_link().slot;
        let is_due = (self.log).run_rebuild_step(slots, &|slot| self.read_index_updates(slot))?;
        // The step may have linked the records that execution waits for.
        Ok(is_due | self.index.refill_from_log(self)?.is_some())
    }

    fn read_index_updates(&self, slot: Slot) -> Result<Vec<IndexUpdate>> {
        Ok(self.read_key_list(slot)?.1)
    }
}
