//! Detects threads that are stuck in one task, which makes `/livez` fail.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Measures how long one thread has been in its current task.
#[derive(Default)]
pub(crate) struct TaskTimer(Mutex<Option<Instant>>);

/// Ends the task when it is dropped.
pub(crate) struct RunningTask<'a>(&'a TaskTimer);

impl TaskTimer {
    pub fn begin_task(&self) -> RunningTask<'_> {
        self.restart_task();
        RunningTask(self)
    }

    /// Begins a task that lasts until the next one.
    pub fn restart_task(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Returns zero between tasks.
    pub fn get_duration(&self) -> Duration {
        (self.0.lock()).map_or(Duration::ZERO, |started_at| started_at.elapsed())
    }
}

impl Drop for RunningTask<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}

/// The timers of the threads without which the validator finalizes nothing.
#[derive(Default)]
pub(crate) struct Watchdog(Mutex<Vec<(&'static str, Arc<TaskTimer>)>>);

impl Watchdog {
    pub fn register_thread(&self, thread_name: &'static str) -> Arc<TaskTimer> {
        let timer = Arc::default();
        self.0.lock().push((thread_name, Arc::clone(&timer)));
        timer
    }

    /// Returns the name and task duration of each thread whose task has exceeded `timeout`.
    pub fn list_stuck_threads(&self, timeout: Duration) -> Vec<(&'static str, Duration)> {
        (self.0.lock().iter())
            .map(|(thread_name, timer)| (*thread_name, timer.get_duration()))
            .filter(|(_, duration)| *duration > timeout)
            .collect()
    }
}
