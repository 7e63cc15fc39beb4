//! Limits the CPU time of a process without privileges (`journal/testbed-scenarios.md`).
//!
//! Like a control group's quota, it suspends the process only once that has used up a quantum of CPU
//! time. Each suspension wakes every thread, so a process that uses no CPU is never suspended.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// The CPU time between two suspensions. It is large against the cost of one.
const QUANTUM: Duration = Duration::from_millis(10);
/// The CPU clock of a running process advances only at the scheduler's ticks.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Returns a function that reads the CPU time of all threads of `pid`, or `None` after its exit.
#[cfg(target_os = "linux")]
fn open_cpu_clock(pid: Pid) -> Result<impl Fn() -> Option<Duration>> {
    let clock = nix::time::clock_getcpuclockid(pid)?;
    Ok(move || clock.now().ok().map(Duration::from))
}

#[cfg(not(target_os = "linux"))]
fn open_cpu_clock(_pid: Pid) -> Result<fn() -> Option<Duration>> {
    anyhow::bail!("cpu_percent needs Linux")
}

/// Returns how long a process must be suspended that has used `cpu_time` within `elapsed`, so that
/// it runs for `share` of the time in which it has work. Threads that run at once are charged once.
fn compute_suspension(cpu_time: Duration, elapsed: Duration, share: f64) -> Duration {
    cpu_time.min(elapsed).mul_f64(1.0 / share - 1.0)
}

/// Dropping it ends its thread and leaves the process running.
pub(super) struct CpuQuota(Option<(Sender<()>, JoinHandle<()>)>);

impl CpuQuota {
    /// Gives the process `pid` at most `share` of each core of its affinity.
    pub fn start_thread(pid: u32, share: f64) -> Result<Self> {
        let (pid, (sender, receiver)) = (Pid::from_raw(pid.cast_signed()), channel());
        let read_cpu_time = open_cpu_clock(pid)?;
        let enforce_quota = move || -> Option<()> {
            let wait_for = |interval| {
                (receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)).then_some(())
            };
            let (mut charged_time, mut continued_at) = (read_cpu_time()?, Instant::now());
            loop {
                let cpu_time = read_cpu_time()? - charged_time;
                if cpu_time < QUANTUM {
                    wait_for(((QUANTUM - cpu_time) / 2).max(MIN_POLL_INTERVAL))?;
                    continue;
                }
                // The signals fail only if the process has exited, which its owner reports.
                let _ = kill(pid, Signal::SIGSTOP);
                let result = wait_for(compute_suspension(cpu_time, continued_at.elapsed(), share));
                (charged_time, continued_at) = (charged_time + cpu_time, Instant::now());
                let _ = kill(pid, Signal::SIGCONT);
                result?;
            }
        };
        let thread = std::thread::Builder::new()
            .name("cpu-quota".into())
            .spawn(move || _ = enforce_quota())?;
        Ok(Self(Some((sender, thread))))
    }
}

impl Drop for CpuQuota {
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
    use std::process::{Child, Command};

    use super::*;

    struct TestProcess(Child);

    impl TestProcess {
        fn read_status(&self, field: &str) -> String {
            let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
            let value = status.lines().find_map(|line| line.strip_prefix(field));
            value.unwrap().trim().to_owned()
        }

        fn wait_for_state(&self, state: char) {
            let deadline = Instant::now() + Duration::from_secs(50);
            while !self.read_status("State:").starts_with(state) {
                assert!(Instant::now() < deadline, "the state never became {state}");
                std::thread::sleep(MIN_POLL_INTERVAL);
            }
        }
    }

    impl Drop for TestProcess {
        fn drop(&mut self) {
            self.0.kill().unwrap();
            self.0.wait().unwrap();
        }
    }

    #[test]
    fn a_busy_process_is_suspended_repeatedly_and_runs_after_the_drop() {
        let mut command = Command::new("sh");
        let process = TestProcess(command.args(["-c", "while :; do :; done"]).spawn().unwrap());
        let quota = CpuQuota::start_thread(process.0.id(), 0.125).unwrap();
        "TRTRT"
            .chars()
            .for_each(|state| process.wait_for_state(state));
        drop(quota);
        assert!(process.read_status("State:").starts_with('R'));
    }

    #[test]
    fn an_idle_process_is_never_woken() {
        let process = TestProcess(Command::new("sleep").arg("60").spawn().unwrap());
        process.wait_for_state('S');
        let _quota = CpuQuota::start_thread(process.0.id(), 0.125).unwrap();
        let switch_count = process.read_status("voluntary_ctxt_switches:");
        std::thread::sleep(Duration::from_millis(200));
        assert_eq!(
            process.read_status("voluntary_ctxt_switches:"),
            switch_count
        );
    }

    #[test]
    fn the_suspension_follows_the_time_with_work() {
        // One busy thread, two busy threads, and a mostly idle process.
        let suspensions_ms = [10, 5, 100].map(|elapsed_ms| {
            compute_suspension(QUANTUM, Duration::from_millis(elapsed_ms), 0.125).as_millis()
        });
        assert_eq!(suspensions_ms, [70, 35, 70]);
    }
}
