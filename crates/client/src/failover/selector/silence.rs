//! Detects that the active validator does not answer a probe.

use super::{FailureKind, Search, Selector, Silence};
use crate::failover::message::{EndpointIndex, Time};
use crate::failover::outbox::Outbox;
use crate::failover::timing::{
    WITNESS_DELAY, WITNESS_PROBE_INTERVAL, get_silence_timeout, get_transmission_time,
};

impl Selector {
    /// Returns the active validator while probes should ask the standbys whether they hear it.
    pub fn find_silent_endpoint(&self) -> Option<EndpointIndex> {
        let silence = self.route.silence?;
        silence.needs_witness.then_some(self.route.endpoint)
    }

    /// Records that `witness`, in its answer to a probe of `sent_at`, does not hear `endpoint`.
    pub fn record_unheard_peer(
        &mut self,
        witness: EndpointIndex,
        sent_at: Time,
        endpoint: EndpointIndex,
    ) {
        if let Some(silence) = &mut self.route.silence
            && endpoint == self.route.endpoint
            && silence.since <= sent_at
            && self.endpoints.states[witness].impaired_at.is_none()
        {
            silence.confirmed_at.get_or_insert(sent_at);
        }
    }

    /// A large bank's probe queues behind its requests, and a false alarm would resend those. So it
    /// waits longer, unless a standby confirms the failure: validators watch each other by heartbeats,
    /// which a busy API does not delay.
    pub(super) fn detect_silence(&mut self, open_bytes: usize, outbox: &mut Outbox) {
        let (now, kind, route) = (outbox.now, FailureKind::Unresponsive, &mut self.route);
        if self.endpoints.has_open_status_request(route.endpoint) {
            route.silence.get_or_insert(Silence {
                since: now,
                open_bytes,
                needs_witness: false,
                confirmed_at: None,
            });
        }
        let Some(silence) = &mut route.silence else {
            let is_failed = route.is_failed;
            return self.update_search(now, kind, is_failed);
        };
        let active = &self.endpoints.states[route.endpoint];
        let queueing_delay = get_transmission_time(silence.open_bytes)
            + self.timing.get_backlog_silence() * self.is_backlogged.into();
        let timeout = get_silence_timeout(active.get_response_time()) + queueing_delay;
        let is_silent =
            silence.confirmed_at.is_some() || outbox.poll_timer(silence.since + timeout);
        silence.needs_witness = !is_silent
            && queueing_delay > WITNESS_DELAY
            && outbox.poll_timer(silence.since + WITNESS_DELAY);
        if is_silent && !route.searches.contains_key(&kind) {
            let search = Search {
                started_at: silence.confirmed_at.unwrap_or(now),
                slot: active.slot,
                replacement: None,
            };
            route.searches.insert(kind, search);
            self.endpoints.repeat_status_request(route.endpoint, outbox);
        }
        for &standby in self.standbys.iter().filter(|_| silence.needs_witness) {
            let due_at = (self.endpoints).get_probe_time(standby, WITNESS_PROBE_INTERVAL);
            self.endpoints.request_status_at(standby, due_at, outbox);
        }
        let is_present = is_silent || route.is_failed;
        self.update_search(now, kind, is_present);
    }
}
