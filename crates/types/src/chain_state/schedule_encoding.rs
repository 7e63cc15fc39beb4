//! The preimage of a slot's `schedule_hash`.

use crate::governance::GovernanceSnapshot;
use crate::{ChainLink, Hash, LeaderSchedule, Slot, codec};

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
