//! Retries the failed operations of a store, and records the failure for `/readyz`.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::log_throttle::LogThrottle;
use crate::watchdog::TaskTimer;

const DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The current failure of one store, if any.
pub(crate) struct DiskHealth {
    store_name: &'static str,
    failure: Mutex<Option<String>>,
    is_cancelled: AtomicBool,
    operation_timer: Arc<TaskTimer>,
}

/// The validator began to stop while its disk was failing.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Stopped;

impl DiskHealth {
    pub fn new(store_name: &'static str) -> Self {
        Self {
            store_name,
            failure: Mutex::default(),
            is_cancelled: AtomicBool::new(false),
            operation_timer: Arc::default(),
        }
    }

    /// Makes each operation a task of `operation_timer`.
    pub fn with_timer(self, operation_timer: Arc<TaskTimer>) -> Self {
        Self {
            operation_timer,
            ..self
        }
    }

    pub fn get_failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// Returns how long the running operation has taken, or zero.
    pub fn get_operation_duration(&self) -> Duration {
        self.operation_timer.get_duration()
    }

    /// Makes every failure from now on final.
    pub fn cancel_retries(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Repeats `operation` until it succeeds, and reports the failure in the meantime.
    pub fn retry_operation<T, E: Display>(
        &self,
        mut operation: impl FnMut() -> Result<T, E>,
    ) -> Result<T, Stopped> {
        let (store, mut throttle) = (self.store_name, LogThrottle::default());
        loop {
            let _task = self.operation_timer.begin_task();
            let error = match operation() {
                Ok(value) => {
                    if self.failure.lock().take().is_some() {
                        tracing::info!(store, "disk operation succeeded again");
                    }
                    return Ok(value);
                }
                Err(error) => error,
            };
            if let Some(suppressed_count) = throttle.admit_message(Instant::now()) {
                tracing::error!(store, %error, suppressed_count, "disk operation failed; retrying");
            }
            *self.failure.lock() = Some(error.to_string());
            if self.is_cancelled.load(Ordering::Relaxed) {
                return Err(Stopped);
            }
            thread::sleep(DISK_RETRY_INTERVAL);
        }
    }
}
