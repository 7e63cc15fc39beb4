//! The `delmora_api_*` Prometheus metrics.

use std::fmt::Display;
use std::time::Instant;

use delmora_types::api::{TransferResult, TransferStatus};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::access::ClientId;
use crate::log_throttle::{KeyedLogThrottle, LogThrottle};

/// Label values that exist from the start, so that `increase` counts their first event.
const CLOSURE_REASONS: [&str; 7] = [
    "max_connections",
    "max_memory_bytes",
    "certificate_expired",
    "certificate_revoked",
    "certificate_invalid",
    "rejected_by_client",
    "handshake_failed",
];
/// Label values of the statuses, by discriminant.
const STATUS_LABELS: [&str; 12] = [
    "finalized",
    "conflict",
    "expired",
    "rejected",
    "pending",
    "overloaded",
    "unknown",
    "indeterminate",
    "cancelled",
    "over_quota",
    "unmigrated",
    "limit_exceeded",
];
const LATENCY_BUCKETS_SECONDS: [f64; 14] = [
    0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.75, 0.9, 1.2, 1.5, 2.5, 5.0, 10.0, 30.0,
];

type Label<Value = &'static str> = [(&'static str, Value); 1];

pub(crate) struct Metrics {
    pub finality_seconds: Histogram,
    pub connections: Gauge,
    pub refused_connections: Counter,
    pub memory_bytes: Gauge,
    pub certificate_expiry: Family<Label, Gauge>,
    pub client_certificate_expiry: Family<Label<String>, Gauge>,
    pub tls_reload_failing: Gauge,
    closed_connections: Family<Label, Counter>,
    closure_log: Mutex<KeyedLogThrottle<&'static str>>,
    result_family: Family<Label, Counter>,
    result_counters: [Counter; STATUS_LABELS.len()],
}

impl Metrics {
    pub fn new() -> Self {
        let result_family = Family::default();
        let closed_connections = Family::default();
        for reason in CLOSURE_REASONS {
            drop(closed_connections.get_or_create(&[("reason", reason)]));
        }
        Self {
            memory_bytes: Gauge::default(),
            certificate_expiry: Family::default(),
            client_certificate_expiry: Family::default(),
            tls_reload_failing: Gauge::default(),
            closed_connections,
            closure_log: Mutex::new(KeyedLogThrottle::new(LogThrottle::default())),
            finality_seconds: Histogram::new(LATENCY_BUCKETS_SECONDS),
            connections: Gauge::default(),
            refused_connections: Counter::default(),
            result_counters: STATUS_LABELS
                .map(|label| result_family.get_or_create_owned(&[("status", label)])),
            result_family,
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("delmora_api");
        registry.register(
            "transfer_results",
            "Results returned for submitted transfers",
            self.result_family.clone(),
        );
        registry.register(
            "finality_seconds",
            "Time from a transfer's first admission until a block decides it or its deadline passes",
            self.finality_seconds.clone(),
        );
        registry.register("connections", "Open connections", self.connections.clone());
        registry.register(
            "refused_connections",
            "Connections closed because max_connections was reached",
            self.refused_connections.clone(),
        );
        registry.register(
            "closed_connections",
            "Connections that ended because of a limit, a certificate or a failed TLS handshake",
            self.closed_connections.clone(),
        );
        registry.register(
            "memory_bytes",
            "Memory that is charged to clients, the kernel's socket queues included",
            self.memory_bytes.clone(),
        );
        registry.register(
            "certificate_expiry_timestamp_seconds",
            "When the first certificate in a file of api.tls expires",
            self.certificate_expiry.clone(),
        );
        registry.register(
            "client_certificate_expiry_timestamp_seconds",
            "When a connected client's certificate expires, for the clients that expire first",
            self.client_certificate_expiry.clone(),
        );
        registry.register(
            "tls_reload_failing",
            "1 while a file of api.tls is invalid, so that its previous content stays in force",
            self.tls_reload_failing.clone(),
        );
    }

    /// Counts a closed connection, and logs it unless `reason` was logged recently.
    pub fn report_closure(&self, reason: &'static str, client: &ClientId, cause: impl Display) {
        debug_assert!(CLOSURE_REASONS.contains(&reason));
        let total_count = 1 + self
            .closed_connections
            .get_or_create(&[("reason", reason)])
            .inc();
        if (self.closure_log.lock())
            .admit_message(reason, Instant::now())
            .is_some()
        {
            tracing::warn!(%client, reason, %cause, total_count, "closed an API connection");
        }
    }

    /// Counts the transfers of a submission that was refused as a whole for its window.
    pub fn count_refusals(&self, transfer_count: usize) {
        self.result_counters[TransferStatus::Overloaded as usize].inc_by(transfer_count as u64);
    }

    /// Counts the results of one submission.
    pub fn count_results(&self, results: &[TransferResult]) {
        for run in results.chunk_by(|left, right| left.status == right.status) {
            self.result_counters[run[0].status as usize].inc_by(run.len() as u64);
        }
    }
}
