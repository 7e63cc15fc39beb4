//! Reloads the TLS files, and reports certificates that are about to expire.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use delmora_types::clock::get_unix_time;
use x509_parser::time::ASN1Time;

use super::acceptor::Acceptor;
use crate::isolation::connection::Connection;
use crate::isolation::connection_table::ConnectionTable;
use crate::log_throttle::{KeyedLogThrottle, LogThrottle};
use crate::metrics::Metrics;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const DAY_SECONDS: i64 = 86_400;
const EXPIRY_WARNING_SECONDS: i64 = 30 * DAY_SECONDS;
/// Bounds the number of series: only the clients whose certificates expire first have one.
const MAX_REPORTED_CLIENTS: usize = 20;

/// Logs each warning once a day.
struct DailyLog(KeyedLogThrottle<String>);

impl DailyLog {
    fn new() -> Self {
        let interval = Duration::from_secs(DAY_SECONDS as u64);
        Self(KeyedLogThrottle::new(LogThrottle::with_interval(interval)))
    }

    fn log_warning(&mut self, message: String) {
        if self
            .0
            .admit_message(message.clone(), Instant::now())
            .is_some()
        {
            tracing::warn!("{message}");
        }
    }

    fn report_expiry(&mut self, owner: impl Display, expires_at_seconds: i64) {
        let verb = match expires_at_seconds - get_unix_time().as_secs() as i64 {
            ..0 => "expired",
            0..EXPIRY_WARNING_SECONDS => "expires",
            _ => return,
        };
        if let Ok(time) = ASN1Time::from_timestamp(expires_at_seconds) {
            self.log_warning(format!("a certificate of {owner} {verb} on {time}"));
        }
    }
}

/// Runs until the runtime shuts down.
pub(crate) async fn monitor_certificates(
    acceptor: &Acceptor,
    connections: &ConnectionTable<Arc<Connection>>,
    metrics: &Metrics,
) {
    let mut log = DailyLog::new();
    loop {
        for (setting, expiry) in acceptor.list_expiries() {
            let gauges = &metrics.certificate_expiry;
            let labels = [("setting", setting)];
            gauges.get_or_create(&labels).set(expiry);
            log.report_expiry(format_args!("api.tls.{setting}"), expiry);
        }
        report_client_expiries(connections, metrics, &mut log);
        tokio::time::sleep(RELOAD_INTERVAL).await;
        let acceptor = acceptor.clone();
        let Ok(errors) = tokio::task::spawn_blocking(move || acceptor.reload_files()).await else {
            return;
        };
        metrics.tls_reload_failing.set((!errors.is_empty()).into());
        for error in errors {
            log.log_warning(format!("{error}; the previous content stays in force, with any further revocations that are readable"));
        }
    }
}

fn report_client_expiries(
    connections: &ConnectionTable<Arc<Connection>>,
    metrics: &Metrics,
    log: &mut DailyLog,
) {
    let find_first_expiry = |connections: Vec<Arc<Connection>>| {
        let expiries = (connections.iter()).filter_map(|connection| connection.expires_at_seconds);
        Some((expiries.min()?, connections[0].client.clone()))
    };
    let clients = connections.list_by_client().into_iter();
    let mut expiries: Vec<_> = clients.filter_map(find_first_expiry).collect();
    expiries.sort_unstable_by(|left, right| (left.0, &left.1.id).cmp(&(right.0, &right.1.id)));
    let gauges = &metrics.client_certificate_expiry;
    gauges.clear();
    for (index, (expiry, client)) in expiries.into_iter().enumerate() {
        if index < MAX_REPORTED_CLIENTS {
            let labels = [("client", client.id.to_string())];
            gauges.get_or_create(&labels).set(expiry);
        }
        log.report_expiry(format_args!("the client {}", client.id), expiry);
    }
}
