//! Detects that a validator is behind the chain. It still answers and resolves transfers then, but
//! each receipt is late by its lag, and any standby already has those receipts.

use delmora_types::Slot;

use super::{FailureKind, Selector};
use crate::failover::endpoints::EndpointState;
use crate::failover::message::HOME;
use crate::failover::outbox::Outbox;
use crate::failover::timing::{
    BACKLOGGED_LAG_SLOT_COUNT, LAG_SLOT_COUNT, SLOT_TOLERANCE, WITNESS_PROBE_INTERVAL,
    get_lag_probe_interval,
};

impl Selector {
    /// Returns the slot from which on a standby is ahead of the active validator.
    pub(super) fn get_leading_slot(&self) -> Slot {
        let slot_count = match self.is_backlogged {
            true => BACKLOGGED_LAG_SLOT_COUNT,
            false => LAG_SLOT_COUNT,
        };
        let active_slot = self.endpoints.states[self.route.endpoint].slot;
        Slot(active_slot.0.saturating_add(slot_count))
    }

    /// Compares the standbys' slots with the active validator's, while a transfer `is_late`.
    pub(super) fn detect_lag(&mut self, is_late: bool, outbox: &mut Outbox) {
        let (now, kind) = (outbox.now, FailureKind::Lagging);
        // Validators pass the backlog of a halt at different speeds.
        if !is_late || self.is_chain_backlogged(now) || now < self.move_backoff.ends_at {
            return self.update_search(now, kind, false);
        }
        let interval = get_lag_probe_interval(now - *self.late_since.get_or_insert(now));
        for &standby in &self.standbys {
            let due_at = self.endpoints.get_probe_time(standby, interval);
            self.endpoints.request_status_at(standby, due_at, outbox);
        }
        let (active, leading_slot) = (self.route.endpoint, self.get_leading_slot());
        let mut slots = (self.standbys.iter()).map(|standby| self.endpoints.states[*standby].slot);
        let is_lagging = slots.any(|slot| slot >= leading_slot);
        self.update_search(now, kind, is_lagging);
        if (self.route.searches.get(&kind)).is_some_and(|search| search.replacement.is_some()) {
            let due_at = self
                .endpoints
                .get_probe_time(active, WITNESS_PROBE_INTERVAL);
            self.endpoints.request_status_at(active, due_at, outbox);
        }
    }

    /// Returns whether the home validator's last claim was behind the active one's, at one slot an
    /// interval between the two. The last receipt of a small bank is too old to show that.
    pub(super) fn is_home_behind(&self) -> bool {
        let get_position = |state: &EndpointState| {
            state.slot.0 as f64 - state.slot_at.div_duration_f64(self.timing.slot_interval)
        };
        let [home, active] = [HOME, self.route.endpoint].map(|index| &self.endpoints.states[index]);
        get_position(home) + (SLOT_TOLERANCE as f64) < get_position(active)
    }
}
