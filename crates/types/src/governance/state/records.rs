//! The admission of changes and records, and the execution of a block's records (G2).

use super::Governance;
use super::executor::Executor;
use crate::governance::{Change, GovernanceRecord, Operation};
use crate::memoization::memoize_result;
use crate::size_limits::has_room_for_amendments;
use crate::{Batch, Block, ChainLink, Configuration, Result, Slot, SwitchRules, codec};

/// A change with operations of this size never waits, so that no urgent one does. It holds 25 new member keys.
const SMALL_CHANGE_BYTES: usize = 1 << 10;

impl Governance {
    /// See [`crate::ChainState::check_change`].
    pub(crate) fn check_change(&self, slot: Slot, start_ms: u64, change: &Change) -> Result<()> {
        self.create_executor(slot, start_ms)
            .execute_change(change)?;
        self.check_admission(change)
    }

    /// See [`crate::ChainState::check_record`].
    pub(crate) fn check_record(
        &self,
        slot: Slot,
        start_ms: u64,
        record: &GovernanceRecord,
    ) -> Result<()> {
        self.create_executor(slot, start_ms)
            .execute_record(record.clone())?;
        match record {
            GovernanceRecord::Change { change, .. } => self.check_admission(change),
            _ => Ok(()),
        }
    }

    /// See [`crate::ChainState::has_room_for`].
    pub(crate) fn has_room_for(&self, slot: Slot, start_ms: u64, change: &Change) -> bool {
        let mut executor = self.create_executor(slot, start_ms);
        if self.state.scheduled.is_empty()
            || codec::encode_value(&change.operations).len() <= SMALL_CHANGE_BYTES
            || executor.execute_change(change).is_err()
        {
            return true;
        }
        executor.finish_slot().is_none_or(|next| {
            let count_members = |configuration: &Configuration| configuration.get_members().len();
            let added_count =
                count_members(next.get_latest()) - count_members(&self.configurations[0]);
            has_room_for_amendments(
                codec::encode_value(&next.state.scheduled).len(),
                added_count,
            )
        })
    }

    fn create_executor(&self, slot: Slot, start_ms: u64) -> Executor<'_> {
        let version = self.get_configuration(slot).get_protocol_version();
        Executor::new(self, slot, start_ms, (version, SwitchRules::Scheduled))
    }

    /// Refuses the changes that are wrong, although execution accepts them in some protocol version.
    fn check_admission(&self, change: &Change) -> Result<()> {
        if let Some(validator_change) = self.get_validator_change() {
            change.check_new_keys(validator_change.get_participants())?;
        }
        self.state.check_cancellation(change)
    }

    /// Executes the records of `block`, which follows `parent`, and returns their operations that change no configuration.
    pub(crate) fn execute_block(
        &mut self,
        parent: &ChainLink,
        block: &Block,
        switch_rules: SwitchRules,
    ) -> Vec<Operation> {
        let slot = parent.slot.next();
        // A configuration is removed in its last slot, so this comes first.
        let rules = (
            self.get_configuration(slot).get_protocol_version(),
            switch_rules,
        );
        if self
            .state
            .scheduled
            .first()
            .is_some_and(|scheduled| self.is_anchored(scheduled, slot))
        {
            self.remove_oldest_configuration();
        }
        let mut records = block
            .get_batches()
            .iter()
            .filter_map(Batch::get_record)
            .peekable();
        if records.peek().is_none() {
            return Vec::new();
        }
        let execute_records = || {
            let mut executor = Executor::new(self, slot, block.get_header().timestamp_ms, rules);
            for record in records.flat_map(GovernanceRecord::decode) {
                // G2: a record that fails is skipped.
                let _ = executor.execute_record(record);
            }
            (
                std::mem::take(&mut executor.state_operations),
                executor.finish_slot(),
            )
        };
        let input = (self.clone(), slot, rules);
        let (state_operations, governance) =
            memoize_result(block.get_block_hash(), &input, execute_records);
        if let Some(governance) = governance {
            *self = governance;
        }
        state_operations
    }
}
