//! A background thread that repeats one fallible task.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::Result;

/// An error's text can differ at every run, so a change is logged at most this often.
const MIN_ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

/// The last logged error of a failing task, and the time of that line.
#[derive(Default)]
struct LoggedError(Option<(String, Instant)>);

impl LoggedError {
    /// Returns whether to log `message`.
    fn record_error(&mut self, message: String, now: Instant) -> bool {
        let is_due = self.0.as_ref().is_none_or(|(logged, logged_at)| {
            *logged != message && now >= *logged_at + MIN_ERROR_LOG_INTERVAL
        });
        if is_due {
            self.0 = Some((message, now));
        }
        is_due
    }
}

/// Dropping it waits for the current run and stops the thread.
pub(crate) struct Worker {
    /// A message ends the current pause, and the sender's drop ends the thread.
    wake_sender: Option<mpsc::SyncSender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// Runs `run_task` after every pause of 0.5 to 1.5 times `mean_interval`. The jitter keeps
    /// validators that share a disk from writing at the same time. Logs when failures begin, change and end.
    /// A run that returns `true` is repeated without a pause.
    pub fn spawn(
        name: &'static str,
        mean_interval: Duration,
        mut run_task: impl FnMut() -> Result<bool> + Send + 'static,
    ) -> std::io::Result<Self> {
        let (wake_sender, wake_receiver) = mpsc::sync_channel(1);
        let thread = thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || {
                let mut logged_error = LoggedError::default();
                let draw_pause = || mean_interval.mul_f64(rand::random_range(0.5..1.5));
                let mut pause = draw_pause();
                while wake_receiver.recv_timeout(pause) != Err(RecvTimeoutError::Disconnected) {
                    let result = run_task();
                    match &result {
                        Err(error)
                            if logged_error.record_error(error.to_string(), Instant::now()) =>
                        {
                            tracing::error!(task = name, %error, "storage task failed; retrying")
                        }
                        Ok(_) if logged_error.0.take().is_some() => {
                            tracing::info!(task = name, "storage task recovered")
                        }
                        _ => {}
                    }
                    pause = if matches!(result, Ok(true)) {
                        Duration::ZERO
                    } else {
                        draw_pause()
                    };
                }
            })?;
        Ok(Self {
            wake_sender: Some(wake_sender),
            thread: Some(thread),
        })
    }

    /// Starts a run now, or right after the current one. It never blocks.
    pub fn request_run(&self) {
        // A full channel already holds a request.
        let _ = self.wake_sender.as_ref().map(|sender| sender.try_send(()));
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.wake_sender = None;
        // It fails only if the thread has panicked, which it has already reported.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_error_is_logged_at_a_limited_rate() {
        let (mut logged_error, start) = (LoggedError::default(), Instant::now());
        let results = [("a", 0), ("b", 29), ("b", 30), ("b", 90)].map(|(message, elapsed_s)| {
            logged_error.record_error(message.into(), start + Duration::from_secs(elapsed_s))
        });
        assert_eq!(results, [true, false, true, false]);
    }
}
