//! Validator processes.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::affinity::pin_thread;
use super::cpu_quota::CpuQuota;
use super::sync_delay::SyncDelay;
use crate::deployment::{get_config_file, get_validator_directory, read_data_directory};

const LOG_TAIL_LINE_COUNT: usize = 4;
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(25);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Gives another thread access to a validator's resource use, across restarts.
#[derive(Clone)]
pub(crate) struct ResourceHandle {
    pub data_directory: PathBuf,
    /// 0 while the validator is not running.
    pid: Arc<AtomicU32>,
}

impl ResourceHandle {
    /// Returns the resident memory of the running process, and the kernel's high-water mark of it.
    pub fn read_rss_bytes(&self) -> Option<(u64, u64)> {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.pid.load(Relaxed))).ok()?;
        let parse_field = |name| {
            let value = status.lines().find_map(|line| line.strip_prefix(name))?;
            Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
        };
        parse_field("VmRSS:").zip(parse_field("VmHWM:"))
    }
}

/// What a validator's process is subject to from each start on.
#[derive(Clone, Debug, Default)]
pub(crate) struct Confinement {
    /// Its affinity, if it does not inherit this process's.
    pub cores: Option<Vec<usize>>,
    /// Whether [`ValidatorProcess::set_sync_delay_ms`] has an effect.
    pub has_sync_delay: bool,
}

/// By validator index.
pub(crate) type Confinements = BTreeMap<usize, Confinement>;

/// A validator that may be running. Dropping it kills the process.
pub(crate) struct ValidatorProcess {
    /// The argument vector that starts it.
    pub command: Vec<PathBuf>,
    pub resources: ResourceHandle,
    pub log_file: PathBuf,
    confinement: Confinement,
    child: Option<Child>,
    sync_delay: Option<SyncDelay>,
    cpu_quota: Option<CpuQuota>,
}

/// Has the kernel kill the child when the spawning thread ends, which covers SIGKILL of the parent.
#[cfg(target_os = "linux")]
#[expect(
    unsafe_code,
    reason = "the parent-death signal can only be set between fork and exec"
)]
fn bind_to_parent(command: &mut Command) {
    let parent = nix::unistd::getpid();
    let set_death_signal = move || {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        if nix::unistd::getppid() == parent {
            Ok(())
        } else {
            Err(nix::Error::ESRCH.into())
        }
    };
    // SAFETY: the closure makes two async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(set_death_signal) };
}

/// Sets the child's affinity before it sizes its thread pools.
#[expect(unsafe_code, reason = "the affinity is set between fork and exec")]
fn pin_child(command: &mut Command, cores: Vec<usize>) {
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe { command.pre_exec(move || Ok(pin_thread(0, &cores)?)) };
}

impl ValidatorProcess {
    fn load_config(
        executable: &Path,
        directory: &Path,
        index: usize,
        confinement: Confinement,
    ) -> Result<Self> {
        let config_file = get_config_file(directory, index);
        let command = [
            executable,
            "validator".as_ref(),
            "--config".as_ref(),
            &config_file,
        ];
        let mut process = Self::from_command(
            command.map(PathBuf::from).into(),
            read_data_directory(directory, index)?,
            get_validator_directory(directory, index).join("validator.log"),
        );
        process.confinement = confinement;
        Ok(process)
    }

    /// Returns a process without confinement that is not started. `command` may run any server.
    pub fn from_command(command: Vec<PathBuf>, data_directory: PathBuf, log_file: PathBuf) -> Self {
        Self {
            command,
            resources: ResourceHandle {
                data_directory,
                pid: Arc::default(),
            },
            log_file,
            confinement: Confinement::default(),
            child: None,
            sync_delay: None,
            cpu_quota: None,
        }
    }

    /// Starts the process unless it is running. The calling thread must outlive it.
    pub fn start_process(&mut self) -> Result<()> {
        if self.child.is_some() {
            return Ok(());
        }
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&self.log_file)?;
        let mut command = Command::new(&self.command[0]);
        command
            .args(&self.command[1..])
            .env("DELMORA_SKIP_BOOT_WAIT", "1")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // Outside the terminal's process group, Ctrl-C reaches only the parent, which then stops it.
        command.process_group(0);
        #[cfg(target_os = "linux")]
        bind_to_parent(&mut command);
        if let Some(cores) = &self.confinement.cores {
            pin_child(&mut command, cores.clone());
        }
        let result = if self.confinement.has_sync_delay {
            SyncDelay::spawn_process(command).map(|(child, delay)| (Some(child), Some(delay)))
        } else {
            command.spawn().map(|child| (Some(child), None))
        };
        (self.child, self.sync_delay) =
            result.with_context(|| format!("cannot start {:?}", self.command))?;
        self.resources
            .pid
            .store(self.get_pid().unwrap_or(0), Relaxed);
        Ok(())
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Signals the process if it is running. The pid cannot be reused before the child is reaped.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match self.get_pid() {
            Some(pid) => Ok(kill(Pid::from_raw(pid.cast_signed()), signal)?),
            None => Ok(()),
        }
    }

    /// Gives the running process `share` of each of its cores: 1 is no limit, and 0 freezes it.
    pub fn set_cpu_share(&mut self, share: f64) -> Result<()> {
        self.cpu_quota = None;
        if share == 0.0 {
            return self.send_signal(Signal::SIGSTOP);
        }
        self.send_signal(Signal::SIGCONT)?;
        if let Some(pid) = self.get_pid().filter(|_| share < 1.0) {
            self.cpu_quota = Some(CpuQuota::start_thread(pid, share)?);
        }
        Ok(())
    }

    /// Makes each sync of the running process take `delay_ms` longer.
    pub fn set_sync_delay_ms(&self, delay_ms: u64) {
        if let Some(delay) = &self.sync_delay {
            delay.set_delay_ms(delay_ms);
        }
    }

    /// Reaps the process if it has exited, and returns its exit status and the end of its log.
    fn poll_exit(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.kill_process();
        let log = std::fs::read(&self.log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().filter(|line| !line.is_empty()).collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n    ");
        Some(format!(
            "ended with {status}; {} ends with:\n    {tail}",
            self.log_file.display()
        ))
    }

    /// Kills and reaps the process.
    fn kill_process(&mut self) {
        self.cpu_quota = None;
        self.resources.pid.store(0, Relaxed);
        if let Some(mut child) = self.child.take() {
            // Both fail only if the child is already reaped.
            let _ = child.kill();
            let _ = child.wait();
        }
        self.sync_delay = None;
    }
}

impl Drop for ValidatorProcess {
    fn drop(&mut self) {
        self.kill_process();
    }
}

/// The validators that this process runs, by index. Dropping it kills them.
pub(crate) struct ProcessSet(pub BTreeMap<usize, ValidatorProcess>);

impl ProcessSet {
    /// Starts `validators` of the deployment in `directory`. They end with the calling thread.
    pub fn start_validators(
        executable: &Path,
        directory: &Path,
        validators: impl IntoIterator<Item = usize>,
        confinements: &Confinements,
    ) -> Result<Self> {
        let start_validator = |index| {
            let confinement = confinements.get(&index).cloned().unwrap_or_default();
            let mut process =
                ValidatorProcess::load_config(executable, directory, index, confinement)?;
            process.start_process()?;
            Ok((index, process))
        };
        validators
            .into_iter()
            .map(start_validator)
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Returns those of `validators`, which must be ascending, that are in this set.
    pub fn iter_selected(
        &mut self,
        validators: &[usize],
    ) -> impl Iterator<Item = (&usize, &mut ValidatorProcess)> {
        self.0
            .iter_mut()
            .filter(|(index, _)| validators.binary_search(index).is_ok())
    }

    /// Reaps the validators that have exited, and returns each with a description.
    pub fn poll_exits(&mut self) -> Vec<(usize, String)> {
        self.0
            .iter_mut()
            .filter_map(|(&index, process)| Some((index, process.poll_exit()?)))
            .collect()
    }

    /// Sends `signal` to `validators`, waits for their exit, and kills those that exceed the timeout.
    pub async fn stop_validators(&mut self, validators: &[usize], signal: Signal) -> Result<()> {
        for (_, process) in self.iter_selected(validators) {
            process.send_signal(signal)?;
            // A frozen process handles the signal only once it continues.
            process.set_cpu_share(1.0)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for (_, process) in self.iter_selected(validators) {
            while process.get_pid().is_some()
                && process.poll_exit().is_none()
                && Instant::now() < deadline
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            process.kill_process();
        }
        Ok(())
    }

    /// Stops every validator with `signal`.
    pub async fn stop_all(&mut self, signal: Signal) -> Result<()> {
        self.stop_validators(&Vec::from_iter(self.0.keys().copied()), signal)
            .await
    }
}
