//! One slot's writes to the index, with the preimage of its chain hash.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::salt::{read_salt_prefix, write_salt_prefix};
use delmora_types::{Hash, IndexEntry, IndexUpdate, Slot, SlotCommitment, TransferKey};

/// What state sync needs of one version 2 slot (R11).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyList {
    pub block_hash: Hash,
    pub commitment: SlotCommitment,
    /// The preimage of `index_hash`, or empty if no update is live.
    pub updates: Vec<IndexUpdate>,
    /// The rest of that preimage, from protocol version 3 on.
    pub salt: Option<Hash>,
}

impl BorshSerialize for KeyList {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.block_hash, self.commitment).serialize(writer)?;
        write_salt_prefix(self.salt, writer)?;
        write_runs(&self.updates, writer)
    }
}

impl BorshDeserialize for KeyList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (block_hash, commitment) = BorshDeserialize::deserialize_reader(reader)?;
        let (salt, mut reader) = read_salt_prefix(reader)?;
        Ok(Self {
            block_hash,
            commitment,
            updates: read_runs(&mut reader)?,
            salt,
        })
    }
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
