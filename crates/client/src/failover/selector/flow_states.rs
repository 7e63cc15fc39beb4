//! What the validators state about themselves. No claim has a proof, so each delays a move for a
//! bounded time or causes a bounded number of moves.

use std::time::Duration;

use delmora_types::api::{FlowState, Impairment};

use super::{FailureKind, Selector};
use crate::failover::message::{EndpointIndex, Time};
use crate::failover::outbox::Outbox;
use crate::failover::timing::{MAX_BLOCKED_TIME, MAX_UNPROVED_PROGRESS, RECOVERY_PROBE_INTERVAL};
use crate::failover::window::get_window_bytes;

/// A validator whose window limits the bank is left for a standby whose window is this many times larger.
const WINDOW_RATIO: usize = 4;

impl Selector {
    pub fn record_flow_state(&mut self, now: Time, endpoint: EndpointIndex, flow_state: FlowState) {
        let state = &mut self.endpoints.states[endpoint];
        state.window_bytes = flow_state.window_bytes.or(state.window_bytes);
        state.is_isolated = flow_state.impairment == Some(Impairment::Isolated);
        if flow_state.impairment.is_some() {
            state.impaired_at = Some(now);
            state.slot =
                (flow_state.progress).map_or(state.slot, |progress| progress.finalized_slot);
        } else if state.impaired_at.take().is_some() {
            state.recovered_at = Some(now);
        }
        let Some(progress) = flow_state.progress else {
            return;
        };
        let previous_slot = std::mem::replace(&mut state.decided_slot, progress.decided_slot);
        // The slot after the baseline was proposed before the current wait began.
        let known_slot = previous_slot.max(self.route.baseline.0);
        if endpoint == self.route.endpoint && progress.decided_slot.saturating_sub(1) > known_slot {
            self.route.progress_claimed_at = now;
        }
    }

    pub fn get_stated_window_bytes(&self) -> Option<usize> {
        self.endpoints.states[self.route.endpoint].window_bytes
    }

    /// Returns the start of a wait that began at `wait_start`, if the validator's claims of progress restart it.
    pub(super) fn extend_wait_start(&self, wait_start: Time) -> Time {
        let claimed_at = (self.route.progress_claimed_at).saturating_sub(self.timing.slot_interval);
        claimed_at.clamp(wait_start, wait_start + MAX_UNPROVED_PROGRESS)
    }

    pub(super) fn detect_impairment(&mut self, now: Time) {
        let is_impaired = (self.endpoints.states[self.route.endpoint].impaired_at).is_some();
        self.update_search(now, FailureKind::Impaired, is_impaired);
    }

    /// Returns a standby with a far larger window, once the active validator's has blocked transfers
    /// for long. Its receipts do not show a validator that states too small a window.
    pub fn find_larger_window(
        &mut self,
        blocked_since: Option<Time>,
        outbox: &mut Outbox,
    ) -> Option<EndpointIndex> {
        let (now, timeout) = (outbox.now, self.timing.get_late_threshold());
        // A correct validator cuts the window only while the bank's transfers queue there.
        // The latency of a blocked transfer includes a slot in the client's own queue.
        let latency = self.latency.max(self.route.last_latency);
        let is_saturated = self.is_backlogged
            && latency >= timeout + self.timing.slot_interval
            && self.canary_latency > self.timing.get_saturated_latency();
        let blocked_time = match is_saturated {
            true => MAX_BLOCKED_TIME,
            false => 2 * timeout,
        };
        let due_at = (blocked_since? + blocked_time).max(self.move_backoff.ends_at);
        if !outbox.poll_timer(due_at - timeout) || self.is_chain_backlogged(now) {
            return None;
        }
        for &standby in &self.standbys {
            let probe_at = (self.endpoints).get_probe_time(standby, RECOVERY_PROBE_INTERVAL);
            self.endpoints.request_status_at(standby, probe_at, outbox);
        }
        let min_bytes =
            get_window_bytes(self.get_stated_window_bytes()).saturating_mul(WINDOW_RATIO);
        let is_larger = |standby: &EndpointIndex| {
            let state = &self.endpoints.states[*standby];
            get_window_bytes(state.window_bytes) >= min_bytes
                && state.impaired_at.is_none()
                && state.overload_pause.is_zero()
                && self.endpoints.get_penalty(now, *standby) == Duration::ZERO
        };
        let mut standbys = self.rank_standbys(Default::default()).into_iter();
        let standby = standbys
            .find(is_larger)
            .filter(|_| outbox.poll_timer(due_at))?;
        self.move_backoff.start_jittered_delay(outbox);
        Some(standby)
    }
}
