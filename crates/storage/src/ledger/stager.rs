//! The WAL's access to the archive, for batches that a block will probably hold.

use std::sync::Arc;

use delmora_types::{Batch, Slot};

use super::shared::Shared;
use crate::{Result, StagedBatch};

/// A batch is expected in the block this far after the last executed one. The records of another
/// segment cannot refer to it, and hold a copy.
const HORIZON_SLOTS: u64 = 2;

/// Returns the limit on the bytes of a segment that no executed block uses, whatever batches the peers send.
fn get_max_unused_bytes(max_block_bytes: usize) -> usize {
    (4 * max_block_bytes).max(16 << 20)
}

/// Stores batches in the archive ahead of their block, so that they are written only once.
pub struct BatchStager {
    pub(super) shared: Arc<Shared>,
    pub(super) buffer: Vec<u8>,
}

impl BatchStager {
    /// Makes `batches` durable and returns their locations, in order. If it returns `None`, the
    /// caller must log the batches themselves. They stay readable until `retain_through` is archived.
    pub fn stage_batches(
        &mut self,
        batches: &[&Batch],
        retain_through: Slot,
    ) -> Option<Vec<StagedBatch>> {
        let byte_count: usize = batches.iter().map(|batch| batch.get_byte_size()).sum();
        let layout = &self.shared.archive.reader.layout;
        let last_slot = self.shared.get_last_link().slot;
        // The segment can move to the cold store once the next one is complete.
        if byte_count < self.shared.options.min_staged_bytes
            || retain_through > last_slot + layout.slots_per_segment
        {
            return None;
        }
        let number = layout.get_segment_number(last_slot + HORIZON_SLOTS);
        let state = self.shared.get_state();
        let max_block_bytes = state.get_configuration().get_parameters().max_block_bytes;
        // Executed blocks take their batches only when they are committed.
        let uncommitted_bytes = self.shared.tail.read().get_unsynced_bytes();
        let result = self.shared.archive.staging.stage_batches(
            number,
            get_max_unused_bytes(max_block_bytes) + uncommitted_bytes,
            batches,
            &mut self.buffer,
        );
        result.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot stage batches; the WAL holds them until the next segment");
            None
        })
    }

    /// Returns a batch that this or an earlier process staged, or `None` if it is damaged or missing.
    pub fn read_batch(&self, staged: &StagedBatch) -> Result<Option<Batch>> {
        self.shared.archive.reader.read_staged_batch(staged)
    }
}
