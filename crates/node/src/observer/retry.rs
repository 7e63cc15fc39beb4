//! The pause and the log line after a task has failed at every source.

use std::time::{Duration, Instant};

use crate::log_throttle::LogThrottle;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// `operation` completes "cannot".
pub(super) async fn pause_after_error(
    operation: &str,
    error: delmora_client::Error,
    throttle: &mut LogThrottle,
) {
    if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
        tracing::warn!(%error, suppressed_count, "cannot {operation}; retrying");
    }
    tokio::time::sleep(RETRY_DELAY).await;
}
