//! A background thread that repeats one fallible task.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::Result;

/// Dropping it waits for the current run and stops the thread.
pub(crate) struct Worker {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// Runs `run_task` after every pause of 0.5 to 1.5 times `mean_interval`. The jitter keeps
    /// validators that share a disk from writing at the same time. Logs when failures begin and end.
    /// A run that returns `true` is repeated without a pause.
    pub fn spawn(
        name: &'static str,
        mean_interval: Duration,
        mut run_task: impl FnMut() -> Result<bool> + Send + 'static,
    ) -> std::io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || {
                let mut is_failing = false;
                let draw_pause = || mean_interval.mul_f64(rand::random_range(0.5..1.5));
                let mut pause = draw_pause();
                while stop_receiver.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                    let result = run_task();
                    match &result {
                        Err(error) if !is_failing => {
                            tracing::error!(task = name, %error, "storage task failed; retrying")
                        }
                        Ok(_) if is_failing => {
                            tracing::info!(task = name, "storage task recovered")
                        }
                        _ => {}
                    }
                    is_failing = result.is_err();
                    pause = if matches!(result, Ok(true)) {
                        Duration::ZERO
                    } else {
                        draw_pause()
                    };
                }
            })?;
        Ok(Self {
            stop_sender,
            thread: Some(thread),
        })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // Both calls fail only if the thread has panicked, which it has already reported.
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
