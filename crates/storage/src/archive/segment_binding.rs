//! Binds each complete segment to its last chain hash, in [`super::segment_hashes`].

use delmora_types::{Hash, SlotSummary};

use super::Archive;
use super::layout::Tier;
use super::segment::Segment;
use crate::Result;

impl Archive {
    /// From now on, an object of the segment that ends with the slot of `summary` is read only if it
    /// has that chain hash. It has no effect for another slot.
    pub(super) fn bind_segment(&self, summary: &SlotSummary) -> Result<()> {
        let (layout, link) = (&self.reader.layout, summary.link);
        let number = layout.get_segment_number(link.slot);
        if self.reader.cold_store.is_none() || link.slot != layout.get_last_slot(number) {
            return Ok(());
        }
        self.store_segment_hash(number, link.chain_hash, Some(summary))
    }

    /// Binds the complete segment `number` to its last local block, or else to the parent of the next
    /// slot. Returns `false` if both are missing.
    pub(super) fn bind_stored_segment(&self, number: u64) -> Result<bool> {
        let last_slot = self.reader.layout.get_last_slot(number);
        let read_summary =
            |tier| (self.reader).read_any_copy(last_slot, tier, Segment::read_summary);
        if let Some(summary) = read_summary(Tier::Local)?.filter(|_| !self.is_in_gap(last_slot)) {
            return self.bind_segment(&summary).map(|()| true);
        }
        let Some(chain_hash) = self.find_hash_from_next_slot(last_slot)? else {
            return Ok(false);
        };
        let summary = read_summary(Tier::Cold).ok().flatten();
        self.store_segment_hash(number, chain_hash, summary.as_ref())?;
        Ok(true)
    }

    fn store_segment_hash(
        &self,
        number: u64,
        chain_hash: Hash,
        summary: Option<&SlotSummary>,
    ) -> Result<()> {
        if (self.reader.segment_hashes).store_hash(number, chain_hash, summary)? {
            self.reader.invalidate_cold_tables(number);
        }
        Ok(())
    }
}
