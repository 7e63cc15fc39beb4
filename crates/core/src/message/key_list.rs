//! One slot's writes to the index, with the preimage of its chain hash.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Hash, IndexEntry, IndexUpdate, Slot, SlotCommitment, TransferKey};

/// What state sync needs of one version 2 slot (R11).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyList {
    pub block_hash: Hash,
    pub commitment: SlotCommitment,
    /// The preimage of `index_hash`, or empty if no update is live.
    #[borsh(serialize_with = "write_runs", deserialize_with = "read_runs")]
    pub updates: Vec<IndexUpdate>,
}

impl KeyList {
    /// Returns whether the slot wrote an entry that is retained until `live_from_ms` or later.
    pub fn has_live_updates(&self, live_from_ms: u64) -> bool {
        self.commitment.summary.index_retain_until_ms >= live_from_ms.max(1)
    }
}

/// Consecutive updates that share their slot and retention: 36 bytes an update instead of 52.
type Run = (Slot, u64, Vec<(TransferKey, [u8; 16])>);

fn write_runs<W: Write>(updates: &[IndexUpdate], writer: &mut W) -> io::Result<()> {
    let get_shared = |update: &IndexUpdate| (update.entry.slot, update.entry.retain_until_ms);
    let build_run = |run: &[IndexUpdate]| {
        let (slot, retain_until_ms) = get_shared(&run[0]);
        let keys = (run.iter()).map(|update| (update.key, update.entry.fingerprint));
        (slot, retain_until_ms, keys.collect())
    };
    let runs = updates.chunk_by(|left, right| get_shared(left) == get_shared(right));
    runs.map(build_run).collect::<Vec<Run>>().serialize(writer)
}

fn read_runs<R: Read>(reader: &mut R) -> io::Result<Vec<IndexUpdate>> {
    let runs = Vec::<Run>::deserialize_reader(reader)?;
    let mut updates = Vec::with_capacity(runs.iter().map(|(.., keys)| keys.len()).sum());
    for (slot, retain_until_ms, keys) in runs {
        updates.extend(keys.into_iter().map(|(key, fingerprint)| {
            let entry = IndexEntry {
                slot,
                fingerprint,
                retain_until_ms,
            };
            IndexUpdate { key, entry }
        }));
    }
    Ok(updates)
}
