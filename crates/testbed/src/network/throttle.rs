//! Slows a process down by stopping it for a fraction of every few milliseconds.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// A shorter interval adds less delay to a timer or message, but each stop wakes every thread of the process.
const RUN_INTERVAL: Duration = Duration::from_millis(2);

/// Dropping it ends its thread and leaves the process running.
pub(super) struct Throttle(Option<(Sender<()>, JoinHandle<()>)>);

impl Throttle {
    /// Lets the process `pid` run for `1 / factor` of the time.
    pub fn start_thread(pid: u32, factor: f64) -> std::io::Result<Self> {
        let (sender, receiver) = channel();
        let throttle_process = move || {
            let pid = Pid::from_raw(pid.cast_signed());
            let wait_for =
                |interval| receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout);
            let mut continued_at = Instant::now();
            // The signals fail only if the process has exited, which its owner reports.
            while wait_for(RUN_INTERVAL) {
                let _ = kill(pid, Signal::SIGSTOP);
                // The measured interval keeps the ratio when this thread wakes late.
                wait_for(continued_at.elapsed().mul_f64(factor - 1.0));
                continued_at = Instant::now();
                let _ = kill(pid, Signal::SIGCONT);
            }
        };
        let thread = std::thread::Builder::new()
            .name("throttle".into())
            .spawn(throttle_process)?;
        Ok(Self(Some((sender, thread))))
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            // A panic of the thread has already been printed.
            let _ = thread.join();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn is_stopped(pid: u32) -> bool {
        std::fs::read_to_string(format!("/proc/{pid}/status"))
            .unwrap()
            .contains("State:\tT")
    }

    #[test]
    fn process_is_stopped_repeatedly_and_runs_after_the_drop() {
        let mut child = std::process::Command::new("sleep")
            .arg("60")
            .spawn()
            .unwrap();
        let throttle = Throttle::start_thread(child.id(), 3.0).unwrap();
        let deadline = Instant::now() + Duration::from_secs(50);
        for expected in [true, false, true] {
            while is_stopped(child.id()) != expected {
                assert!(
                    Instant::now() < deadline,
                    "is_stopped never became {expected}"
                );
            }
        }
        drop(throttle);
        assert!(!is_stopped(child.id()));
        child.kill().unwrap();
        child.wait().unwrap();
    }
}
