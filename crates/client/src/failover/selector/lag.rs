//! Detects that a validator is behind the chain. It still answers and resolves transfers then, but
//! each receipt is late by its lag.

use delmora_types::Slot;

use super::{FailureKind, Selector};
use crate::failover::endpoints::EndpointState;
use crate::failover::message::{HOME, Time};
use crate::failover::outbox::Outbox;
use crate::failover::timing::{
    BACKLOGGED_LAG_SLOT_COUNT, LAG_SLOT_COUNT, LATE_SLOT_COUNT, POSITION_DECAY_TIME,
    SLOT_TOLERANCE, WITNESS_PROBE_INTERVAL, get_lag_probe_interval,
};

impl Selector {
    /// Returns by how many slots `slot` was ahead of a chain that started with the client and is never late.
    fn get_position(&self, slot: Slot, observed_at: Time) -> f64 {
        slot.0 as f64 - observed_at.div_duration_f64(self.timing.slot_interval)
    }

    pub(super) fn update_timely_position(&mut self, now: Time) {
        let (position, lowered_at) = self.timely_position;
        let decayed = position - (now - lowered_at).div_duration_f64(POSITION_DECAY_TIME);
        let current = self.get_position(self.endpoints.proved_slot, now);
        self.timely_position = (decayed.max(current), now);
    }

    pub(super) fn is_slot_late(&self, slot: Slot, observed_at: Time) -> bool {
        self.get_position(slot, observed_at) + LATE_SLOT_COUNT < self.timely_position.0
    }

    /// Returns whether no validator has shown a slot that is on time.
    pub(super) fn is_chain_late(&self, now: Time) -> bool {
        self.is_slot_late(self.endpoints.proved_slot, now)
    }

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
        // If all validators are late, their order changes from slot to slot, and a move gains nothing.
        let is_lagging = self.standbys.iter().any(|standby| {
            let state = &self.endpoints.states[*standby];
            state.slot >= leading_slot && !self.is_slot_late(state.slot, state.slot_at)
        });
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
        let get_position = |state: &EndpointState| self.get_position(state.slot, state.slot_at);
        let [home, active] = [HOME, self.route.endpoint].map(|index| &self.endpoints.states[index]);
        get_position(home) + (SLOT_TOLERANCE as f64) < get_position(active)
    }
}
