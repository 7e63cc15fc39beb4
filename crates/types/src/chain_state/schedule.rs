//! The preimage of a slot's `schedule_hash`, and the check of a received snapshot against it (R11).

use super::{ChainSnapshot, ChainState};
use crate::error::ensure;
use crate::governance::GovernanceSnapshot;
use crate::{
    ChainLink, Genesis, Hash, Header, LeaderSchedule, Result, Slot, SlotCommitment, codec,
};

/// `hashes` are those of the identity state and of the settlement state.
pub(super) fn encode_parts(
    slot: Slot,
    mut links: &[ChainLink],
    leaders: &LeaderSchedule,
    governance: &GovernanceSnapshot,
    hashes: [Option<Hash>; 2],
) -> Vec<u8> {
    if let [earlier_links @ .., last] = links
        && last.slot == slot
    {
        links = earlier_links;
    }
    let mut bytes = Vec::new();
    codec::write_list(links, &mut bytes).expect("sequence lengths fit in u32");
    bytes.extend(codec::encode_value(leaders));
    bytes.extend(governance.encode_state(slot));
    bytes.extend(hashes.into_iter().flatten().flat_map(|hash| hash.0));
    bytes
}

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
