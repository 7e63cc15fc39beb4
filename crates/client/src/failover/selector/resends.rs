//! When the open transfers follow a move. A validator that is only slow still seals them, and repeats slow
//! every validator down, which would cause further moves. So a large bank resends as late as it can afford.

use std::time::Duration;

use super::{FailureKind, Selector};
use crate::failover::message::{EndpointIndex, Time};
use crate::failover::timing::{
    DEFERRED_RESEND_DELAY, FIRST_DEFERRED_RESEND_DELAY, PAUSE_RESEND_DELAY,
    REPEATED_PAUSE_RESEND_DELAY,
};

/// With fewer open bytes, a resend adds little load.
const MIN_DEFERRED_BYTES: usize = 64 << 10;
/// From this many on, even one resend after a mere pause is worth avoiding.
const MIN_PAUSE_BYTES: usize = 1 << 20;

impl Selector {
    /// Returns how long `open_bytes` stay with the active validator after a move for `kind`. Its receipts extend that.
    pub(super) fn get_resend_delay(
        &self,
        now: Time,
        kind: FailureKind,
        open_bytes: usize,
    ) -> Duration {
        let is_damped = !self.route.is_failed && now < self.resend_backoff.ends_at;
        // An isolated validator gives no receipts, even for the transfers that it has sealed.
        if kind == FailureKind::Impaired && self.endpoints.states[self.route.endpoint].is_isolated {
            return Duration::ZERO;
        }
        if self.route.is_failed || open_bytes < MIN_DEFERRED_BYTES {
            return REPEATED_PAUSE_RESEND_DELAY * is_damped.into();
        }
        let is_working = match kind {
            FailureKind::Unresponsive if is_damped => return REPEATED_PAUSE_RESEND_DELAY,
            FailureKind::Unresponsive if open_bytes >= MIN_PAUSE_BYTES => {
                return PAUSE_RESEND_DELAY;
            }
            FailureKind::Unresponsive => false,
            FailureKind::Impaired | FailureKind::Lagging => true,
            // One that is at the tip and finalizes nothing does not get the transfers into blocks.
            FailureKind::Stalled => {
                self.endpoints.proved_slot >= self.get_leading_slot()
                    && (is_damped || self.is_chain_late(now))
            }
        };
        let delay = match is_damped || self.is_chain_late(now) {
            true => DEFERRED_RESEND_DELAY,
            false => FIRST_DEFERRED_RESEND_DELAY,
        };
        delay * is_working.into()
    }

    /// Returns whether `holder` has not failed, and the active validator is late too. A resend then gains
    /// little, and adds to the load that makes the chain late.
    pub fn are_resends_limited(&self, holder: EndpointIndex) -> bool {
        let active = &self.endpoints.states[self.route.endpoint];
        holder != self.route.endpoint
            && self.endpoints.states[holder].answered_at.is_some()
            && self.is_slot_late(active.slot, active.slot_at)
    }

    /// Records that a validator that was left has finalized a request that was resent.
    pub fn record_needless_resend(&mut self, now: Time) {
        self.resend_backoff.start_delay(now);
    }
}
