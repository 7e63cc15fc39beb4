//! Congestion control for provisioned links that carry one burst per slot.
//!
//! CUBIC and BBR infer capacity from past traffic, so they spread the burst of a mostly idle link
//! over round trips. This controller assumes the provisioned rate until the path signals
//! congestion (`journal/peer-transport.md`).

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use super::config::{ACK_THRESHOLD, INITIAL_ROUND_TRIP, MAX_ACK_DELAY, MAX_DATAGRAM_BYTES};

const PACKET_BYTES: u64 = MAX_DATAGRAM_BYTES as u64;
/// 1 Gbit/s.
const MAX_BYTES_PER_SECOND: f64 = 125e6;
/// A smaller window would always wait for a delayed acknowledgement.
const MIN_WINDOW_BYTES: u64 = (ACK_THRESHOLD as u64 + 1) * PACKET_BYTES;
/// A sample of the loss rate covers at least this much data, and at least one round trip.
const MIN_SAMPLE_BYTES: u64 = 160 * PACKET_BYTES;
/// Loss up to this share of a sample is not attributed to congestion.
const TOLERATED_LOSS_PERCENT: u64 = 5;

/// Halves its rate on congestion, at most once per round trip, and adds a quarter after a sample
/// without congestion. The window follows the lowest round trip, so queueing also slows the sender.
#[derive(Clone)]
pub(super) struct ProvisionedRate {
    bytes_per_second: f64,
    min_round_trip: Duration,
    reduced_at: Option<Instant>,
    sample: Sample,
}

#[derive(Clone, Default)]
struct Sample {
    started_at: Option<Instant>,
    updated_at: Option<Instant>,
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

impl Default for ProvisionedRate {
    fn default() -> Self {
        Self {
            bytes_per_second: MAX_BYTES_PER_SECOND,
            min_round_trip: INITIAL_ROUND_TRIP,
            reduced_at: None,
            sample: Sample::default(),
        }
    }
}

impl ProvisionedRate {
    fn get_feedback_seconds(&self) -> f64 {
        (self.min_round_trip + MAX_ACK_DELAY).as_secs_f64()
    }

    fn scale_rate(&mut self, factor: f64) {
        let min_rate = MIN_WINDOW_BYTES as f64 / self.get_feedback_seconds();
        self.bytes_per_second =
            (self.bytes_per_second * factor).clamp(min_rate, MAX_BYTES_PER_SECOND);
        self.sample = Sample::default();
    }

    fn record_acknowledgement(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        if Some(sent_at) <= self.reduced_at {
            return;
        }
        // An acknowledgement reports its losses last, and they belong to the same sample.
        let is_complete = self.sample.acknowledged_bytes >= MIN_SAMPLE_BYTES
            && self.sample.started_at <= Some(sent_at)
            && self.sample.updated_at < Some(now);
        if is_complete {
            self.scale_rate(1.25);
        }
        self.sample.acknowledged_bytes += byte_count;
        self.sample.started_at.get_or_insert(now);
        self.sample.updated_at = Some(now);
    }
}

impl Controller for ProvisionedRate {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.min_round_trip = rtt.min();
        self.record_acknowledgement(now, sent, bytes);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        if Some(sent_at) <= self.reduced_at {
            return;
        }
        self.sample.lost_bytes += lost_bytes;
        let sample_bytes = self.sample.acknowledged_bytes + self.sample.lost_bytes;
        let tolerated_bytes = sample_bytes.max(MIN_SAMPLE_BYTES) * TOLERATED_LOSS_PERCENT / 100;
        let is_ecn_mark = lost_bytes == 0;
        if is_persistent || is_ecn_mark || self.sample.lost_bytes > tolerated_bytes {
            self.reduced_at = Some(now);
            self.scale_rate(0.5);
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        ((self.bytes_per_second * self.get_feedback_seconds()) as u64).max(MIN_WINDOW_BYTES)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        Self::default().window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for ProvisionedRate {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a full window in each of `round_count` round trips, of which the path delivers
    /// `deliver_bytes(window)`. Returns the sent and the delivered bytes.
    fn run_rounds(
        controller: &mut ProvisionedRate,
        now: &mut Instant,
        round_count: u64,
        deliver_bytes: impl Fn(u64) -> u64,
    ) -> (u64, u64) {
        (0..round_count).fold((0, 0), |(sent_bytes, delivered_bytes), _| {
            let (sent_at, window) = (*now + Duration::from_millis(1), controller.window());
            let acknowledged_bytes = deliver_bytes(window);
            *now += INITIAL_ROUND_TRIP;
            controller.record_acknowledgement(*now, sent_at, acknowledged_bytes);
            if acknowledged_bytes < window {
                controller.on_congestion_event(*now, sent_at, false, window - acknowledged_bytes);
            }
            (sent_bytes + window, delivered_bytes + acknowledged_bytes)
        })
    }

    #[test]
    fn light_loss_keeps_the_window() {
        let (mut controller, mut now) = (ProvisionedRate::default(), Instant::now());
        run_rounds(&mut controller, &mut now, 50, |window| window * 97 / 100);
        assert_eq!(controller.window(), controller.initial_window());
    }

    #[test]
    fn rate_converges_on_a_bottleneck_and_recovers_without_it() {
        const CAPACITY_BYTES: u64 = 250_000;
        let (mut controller, mut now) = (ProvisionedRate::default(), Instant::now());
        let limit_bytes = |window: u64| window.min(CAPACITY_BYTES);
        run_rounds(&mut controller, &mut now, 7, limit_bytes);
        assert!(controller.window() < CAPACITY_BYTES);
        let (sent_bytes, delivered_bytes) = run_rounds(&mut controller, &mut now, 200, limit_bytes);
        assert!(delivered_bytes * 100 > sent_bytes * (100 - TOLERATED_LOSS_PERCENT));
        assert!(delivered_bytes > 200 * CAPACITY_BYTES * 7 / 10);
        run_rounds(&mut controller, &mut now, 50, |window| window);
        assert_eq!(controller.window(), controller.initial_window());
    }

    #[test]
    fn ecn_marks_of_one_round_trip_halve_the_window_once() {
        let (mut controller, sent_at) = (ProvisionedRate::default(), Instant::now());
        for _ in 0..3 {
            controller.on_congestion_event(sent_at + INITIAL_ROUND_TRIP, sent_at, false, 0);
        }
        assert_eq!(controller.window(), controller.initial_window() / 2);
    }
}
