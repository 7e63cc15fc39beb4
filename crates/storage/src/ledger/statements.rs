//! Reads of a member's statement, whose cost follows that member's traffic.

use std::sync::Arc;

use delmora_types::api::{StatementPage, StatementSlot};
use delmora_types::{BodyLocation, ChainState, MemberId, Sibling, Slot, StatementHead};

use crate::{LedgerReader, Result};

impl LedgerReader {
    /// The heads after each multiple of this slot count are stored.
    pub fn get_statement_period(&self) -> u64 {
        self.0.statements.slots_per_period
    }

    /// Returns the state after `slot` if that is one of the last few.
    pub fn get_recent_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        self.0.statements.get_recent_state(slot)
    }

    /// Returns the state at the end of the statement period of `slot`, which must be complete.
    pub fn read_period_state(&self, slot: Slot) -> Result<Arc<ChainState>> {
        self.0.statements.read_period_state(slot, &self.0.genesis)
    }

    /// Returns the head of `member` and its path, or `None` if it joined later. `slot` ran protocol
    /// version 2 and is a multiple of [`Self::get_statement_period`].
    pub fn read_statement_head(
        &self,
        member: MemberId,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>> {
        self.0.statements.read_head(member, slot)
    }

    /// Reads the transfers of `member` in a prefix of `first..=last`, which ran protocol version 2.
    /// The page does not continue past a slot with a stored head of that member.
    pub fn read_statement_page(
        &self,
        member: MemberId,
        first: Slot,
        last: Slot,
    ) -> Result<StatementPage> {
        let Some(finalized) = self.0.get_unsynced_block(first)? else {
            return self
                .0
                .statements
                .read_page(member, first, last.min(self.get_durable_slot()));
        };
        let slot =
            StatementSlot::from_block(&finalized, &BodyLocation::list_all(&finalized), member);
        Ok(StatementPage {
            slots: Vec::from_iter(slot),
            last_slot: first,
        })
    }
}
