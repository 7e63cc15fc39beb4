//! Which slots are active (D1). A validator proposes fresh blocks and runs deadlines only in active
//! slots, so its work does not depend on the number of overdue slots. See `journal/bounded-pipeline.md`.

mod activation;

use delmora_types::Slot;

/// At most this many slots after the certified prefix are active.
pub(crate) const MAX_ACTIVE_SLOTS: u64 = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct Pipeline {
    pub last_active: Slot,
    /// The monotonic time at which `last_active` became active.
    activated_ms: u64,
    /// The last slot that had started and was not active. The validator is *behind* until it has
    /// delivered that slot.
    pub last_delayed: Slot,
}

impl Pipeline {
    /// Returns whether the slot after the active ones has started.
    fn is_full(self) -> bool {
        self.last_delayed > self.last_active
    }

    /// Returns the last slot whose views may be timed out early (L4, L6).
    pub fn get_last_imminent(self) -> Slot {
        self.last_active + MAX_ACTIVE_SLOTS
    }
}
