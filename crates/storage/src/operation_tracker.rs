//! The start times of running operations, which show a device or a service that hangs.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slab::Slab;

#[derive(Default)]
pub(crate) struct OperationTracker(Mutex<Slab<Instant>>);

impl OperationTracker {
    pub fn track_operation<T>(&self, run_operation: impl FnOnce() -> T) -> T {
        let key = self.0.lock().insert(Instant::now());
        let result = run_operation();
        self.0.lock().remove(key);
        result
    }

    /// Returns zero if no operation is running.
    pub fn get_oldest_age(&self) -> Duration {
        let oldest_start = self.0.lock().iter().map(|(_, start)| *start).min();
        oldest_start.map_or(Duration::ZERO, |start| start.elapsed())
    }
}
