//! The metrics that threads update as they work.

use std::time::Duration;

use delmora_core::{Message, Rejection};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const LATENCY_BUCKETS_SECONDS: [f64; 24] = [
    0.001, 0.002, 0.004, 0.007, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.25,
    0.3, 0.35, 0.4, 0.5, 0.75, 1.0, 2.0, 5.0, 15.0,
];

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    pub wal_bytes: Gauge,
    pub finality_seconds: Histogram,
    stage_seconds: Family<Label, Histogram>,
    sent_messages: Family<Label, Counter>,
    rejected_messages: Family<Label, Counter>,
    history_requests: Family<Label, Counter>,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(LATENCY_BUCKETS_SECONDS);
        Self {
            wal_bytes: Gauge::default(),
            finality_seconds: create_histogram(),
            stage_seconds: Family::new_with_constructor(create_histogram),
            sent_messages: Family::default(),
            rejected_messages: Family::default(),
            history_requests: Family::default(),
        }
    }

    pub fn observe_stage(&self, stage: &'static str, duration: Duration) {
        self.stage_seconds
            .get_or_create(&[("stage", stage)])
            .observe(duration.as_secs_f64());
    }

    pub fn count_sent_messages(&self, message: &Message, recipient_count: usize) {
        self.sent_messages
            .get_or_create(&[("kind", message.into())])
            .inc_by(recipient_count as u64);
    }

    pub fn count_rejection(&self, rejection: Rejection) {
        self.rejected_messages
            .get_or_create(&[("reason", rejection.into())])
            .inc();
    }

    pub fn count_history_request(&self, result: &'static str) {
        self.history_requests
            .get_or_create(&[("result", result)])
            .inc();
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "delmora_wal_bytes",
            "Size of the WAL's files",
            self.wal_bytes.clone(),
        );
        registry.register(
            "delmora_finality_seconds",
            "Time from a block's timestamp to its publication by this validator",
            self.finality_seconds.clone(),
        );
        registry.register(
            "delmora_stage_seconds",
            "Duration of each stage",
            self.stage_seconds.clone(),
        );
        let counters = [
            (
                "delmora_core_messages_sent",
                "Messages of the core, once per recipient",
                &self.sent_messages,
            ),
            (
                "delmora_ingress_rejections",
                "Peer messages that were refused",
                &self.rejected_messages,
            ),
            (
                "delmora_history_requests",
                "Peers' requests for finalized blocks",
                &self.history_requests,
            ),
        ];
        for (name, help, family) in counters {
            registry.register(name, help, family.clone());
        }
    }
}
