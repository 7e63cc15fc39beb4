//! Opens the congestion windows of the connections to distant standbys. Probes leave them at 14 kB, so
//! TCP's slow start would add five to nine round trips to a large bank's failover.

use std::time::Duration;

use delmora_types::api::MAX_PADDING_BYTES;

use super::endpoints::Endpoints;
use super::message::{Action, EndpointIndex, Time};
use super::outbox::Outbox;

/// A failover resends about the bytes of this time.
const PERIOD: Duration = Duration::from_secs(1);
/// A new connection sends fewer bytes within two round trips.
const MIN_PADDING_BYTES: usize = 40_000;
/// Slow start takes under 100 ms at a lower response time.
const MIN_RESPONSE_TIME: Duration = Duration::from_millis(10);
/// The least time between two paddings for one standby, which can fail at will.
const REPEAT_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct WarmUp {
    period_start: Time,
    /// The bytes that were resolved in this period and in the one before.
    resolved_bytes: usize,
    previous_bytes: usize,
}

impl WarmUp {
    pub fn record_resolution(&mut self, byte_count: usize) {
        self.resolved_bytes += byte_count;
    }

    /// At the end of a period, pads one of `standbys`. The size is what the bank's link has carried in each
    /// of two periods with no transfer late since `late_at`, so that a slow link gets none.
    pub fn send_due_padding(
        &mut self,
        late_at: Time,
        standbys: &[EndpointIndex],
        endpoints: &mut Endpoints,
        outbox: &mut Outbox,
    ) {
        let now = outbox.now;
        if now < self.period_start + PERIOD {
            return;
        }
        let is_timely = late_at < std::mem::replace(&mut self.period_start, now);
        let last_bytes = std::mem::take(&mut self.resolved_bytes) * usize::from(is_timely);
        let byte_count = (std::mem::replace(&mut self.previous_bytes, last_bytes))
            .min(last_bytes)
            .min(MAX_PADDING_BYTES);
        let is_cold = |standby: &&EndpointIndex| {
            let state = &endpoints.states[**standby];
            state.answered_at.is_some()
                && state.response_time >= Some(MIN_RESPONSE_TIME)
                && byte_count >= MIN_PADDING_BYTES.max(state.padding_bytes * 3 / 2)
                && state
                    .padded_at
                    .is_none_or(|time| time + REPEAT_DELAY <= now)
        };
        if let Some(&endpoint) = standbys.iter().find(is_cold) {
            let state = &mut endpoints.states[endpoint];
            (state.padding_bytes, state.padded_at) = (byte_count, Some(now));
            outbox
                .actions
                .push(Action::SendPadding(endpoint, byte_count));
        }
    }
}
