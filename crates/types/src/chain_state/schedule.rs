//! The check of a received snapshot against its slot's `schedule_hash` (R11).

use super::schedule_encoding::encode_parts;
use super::{ChainSnapshot, ChainState};
use crate::error::ensure;
use crate::{Genesis, Hash, Header, Result, Slot, SlotCommitment};

impl ChainSnapshot {
    /// Requires that `commitment`, which is that of `slot`, covers all but the heads and the totals.
    pub(super) fn check_schedule(&self, slot: Slot, commitment: &SlotCommitment) -> Result<()> {
        let hashes = [
            (self.identity.as_ref()).map(|identity| identity.compute_hash(self.salt_seed)),
            (self.settlement.as_ref()).map(|settlement| settlement.compute_hash(self.salt_seed)),
        ];
        let schedule = encode_parts(slot, &self.links, &self.leaders, &self.governance, hashes);
        ensure!(
            Hash::compute(&[&schedule]) == commitment.summary.schedule_hash,
            "snapshot",
            "it does not have the schedule_hash of slot {slot}"
        );
        Ok(())
    }
}

impl ChainState {
    /// Restores the state after the slot with `header` and `commitment`, which must be proved already.
    /// A false `snapshot` costs time and memory in proportion to its length: the configurations, which
    /// can be `window` times larger, are built only once the `schedule_hash` has matched.
    pub fn from_received_snapshot(
        genesis: &Genesis,
        snapshot: &ChainSnapshot,
        header: &Header,
        commitment: &SlotCommitment,
    ) -> Result<Self> {
        snapshot.check_schedule(header.slot, commitment)?;
        let state = Self::from_snapshot(genesis, snapshot.clone())?;
        state.check_commitment(header, commitment).map(|()| state)
    }
}
