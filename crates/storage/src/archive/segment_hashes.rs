//! The chain hash at the end of each segment that is due for the cold store. An object's checksums
//! cover only the network, so these hashes distinguish it from one of a fork with the same genesis.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use delmora_types::{Hash, SlotSummary};
use parking_lot::Mutex;

use super::extent::Extent;
use super::layout::Layout;
use super::segment::Segment;
use crate::checksum::{decode_seeded, encode_seeded};
use crate::{Directory, OpenMode, Result};

const DIRECTORY_NAME: &str = "segment-hashes";
const SEGMENTS_PER_FILE: u64 = 1024;

/// The last slot of a segment.
#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentEnd {
    chain_hash: Hash,
    /// Of that slot's summary, which differs with its certificate. A slot table has the checksum
    /// too, so it identifies an object whose end is damaged.
    summary_checksums: BTreeSet<u64>,
}

pub(super) struct SegmentHashes {
    directory: Directory,
    layout: Layout,
    write_lock: Mutex<()>,
}

impl SegmentHashes {
    pub fn new(root: &Directory, layout: Layout) -> Self {
        Self {
            directory: root.get_subdirectory(DIRECTORY_NAME),
            layout,
            write_lock: Mutex::default(),
        }
    }

    pub fn has_hash(&self, number: u64) -> Result<bool> {
        Ok(self
            .read_file(&self.format_name(number))?
            .contains_key(&number))
    }

    /// Returns whether `object` of segment `number` ends with the stored hash, or no hash is stored.
    pub fn accepts_object(&self, number: u64, object: &Segment) -> Result<bool> {
        let Some(end) = self.read_file(&self.format_name(number))?.remove(&number) else {
            return Ok(true);
        };
        let last_slot = self.layout.get_last_slot(number);
        let entry = object.get_table().entries.get(&last_slot);
        Ok(
            entry.is_some_and(|entry| end.summary_checksums.contains(&entry.summary.checksum))
                || (object.read_summary(last_slot)?)
                    .is_some_and(|last| last.link.chain_hash == end.chain_hash),
        )
    }

    /// Durably stores the last `chain_hash` of segment `number`, and returns whether that is a change.
    pub fn store_hash(
        &self,
        number: u64,
        chain_hash: Hash,
        summary: Option<&SlotSummary>,
    ) -> Result<bool> {
        let (_guard, name) = (self.write_lock.lock(), self.format_name(number));
        let mut hashes = self.read_file(&name)?;
        let stored = hashes
            .remove(&number)
            .filter(|end| end.chain_hash == chain_hash);
        let mut is_changed = stored.is_none();
        let mut summary_checksums = stored.map(|end| end.summary_checksums).unwrap_or_default();
        if let Some(summary) = summary.filter(|summary| summary.link.chain_hash == chain_hash) {
            is_changed |=
                summary_checksums.insert(Extent::append_value(&mut Vec::new(), summary).checksum);
        }
        if !is_changed {
            return Ok(false);
        }
        hashes.insert(
            number,
            SegmentEnd {
                chain_hash,
                summary_checksums,
            },
        );
        self.directory.create_durably()?;
        let content = encode_seeded(&hashes, self.layout.compute_seed(&name));
        self.directory.replace_file(&name, &content).map(|()| true)
    }

    fn format_name(&self, number: u64) -> String {
        let first_slot = (self.layout).get_first_slot(number - number % SEGMENTS_PER_FILE);
        format!("v1-{:012}.hashes", first_slot.0)
    }

    /// A damaged or missing file has no hashes. The scrub derives them again.
    fn read_file(&self, name: &str) -> Result<BTreeMap<u64, SegmentEnd>> {
        let Some(file) = self.directory.find_file(name, OpenMode::Read)? else {
            return Ok(BTreeMap::new());
        };
        let bytes = file.read_confirmed(0, file.read_length()? as usize)?;
        Ok(decode_seeded(&bytes, self.layout.compute_seed(name)).unwrap_or_default())
    }
}
