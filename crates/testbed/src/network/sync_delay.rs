//! Delays the `fsync` and `fdatasync` calls of a child process, by a seccomp filter that passes them
//! to a thread of this one. It needs Linux 5.5, no privileges, and no support in the child's binary.

use std::io;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The delay of one process. Dropping it ends the thread that started the process.
pub(super) struct SyncDelay(Arc<AtomicU64>);

impl SyncDelay {
    /// Starts `command`, at first without a delay.
    #[cfg(target_os = "linux")]
    pub fn spawn_process(mut command: Command) -> io::Result<(Child, Self)> {
        let delay_ms = Arc::new(AtomicU64::new(0));
        let (sender, receiver) = std::sync::mpsc::channel();
        let shared_delay_ms = Arc::downgrade(&delay_ms);
        // A filter applies to the thread that installs it and to that thread's children.
        let run_thread = move || match seccomp::Listener::install_filter() {
            Ok(listener) => {
                let _ = sender.send(command.spawn());
                listener.delay_calls(|| Some(shared_delay_ms.upgrade()?.load(Relaxed)));
            }
            Err(error) => {
                let message = format!("sync_delay_ms needs a seccomp filter: {error}");
                let _ = sender.send(Err(io::Error::other(message)));
            }
        };
        std::thread::Builder::new()
            .name("sync-delay".into())
            .spawn(run_thread)?;
        Ok((receiver.recv().map_err(io::Error::other)??, Self(delay_ms)))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn spawn_process(_command: Command) -> io::Result<(Child, Self)> {
        Err(io::Error::other("sync_delay_ms needs Linux"))
    }

    /// Sets the delay of the calls that begin from now on.
    pub fn set_delay_ms(&self, delay_ms: u64) {
        self.0.store(delay_ms, Relaxed);
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "only a C library wraps seccomp notifications")]
mod seccomp {
    use std::collections::BTreeSet;
    use std::io;
    use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
    use std::time::{Duration, Instant};

    use nix::errno::Errno;
    use nix::poll::{PollFd, PollFlags, poll};

    const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

    nix::ioctl_readwrite!(receive_notification, b'!', 0, libc::seccomp_notif);
    nix::ioctl_readwrite!(send_response, b'!', 1, libc::seccomp_notif_resp);

    pub(super) struct Listener(OwnedFd);

    impl Listener {
        pub fn install_filter() -> io::Result<Self> {
            let build_instruction = |code: u32, jt, k| libc::sock_filter {
                code: code as u16,
                jt,
                jf: 0,
                k,
            };
            let jump_if_equal = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
            let mut instructions = [
                // Loads `seccomp_data.nr`.
                build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
                build_instruction(jump_if_equal, 2, libc::SYS_fsync as u32),
                build_instruction(jump_if_equal, 1, libc::SYS_fdatasync as u32),
                build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
                build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF),
            ];
            let program = libc::sock_fprog {
                len: instructions.len() as u16,
                filter: instructions.as_mut_ptr(),
            };
            nix::sys::prctl::set_no_new_privs()?;
            // SAFETY: `program` and its instructions outlive the call.
            let descriptor = Errno::result(unsafe {
                libc::syscall(
                    libc::SYS_seccomp,
                    libc::SECCOMP_SET_MODE_FILTER,
                    libc::SECCOMP_FILTER_FLAG_NEW_LISTENER,
                    &raw const program,
                )
            })?;
            // SAFETY: the call returned a new descriptor, which nothing else owns.
            Ok(Self(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }))
        }

        /// Lets each call proceed after the delay at its start, until `get_delay_ms` returns `None`.
        pub fn delay_calls(&self, get_delay_ms: impl Fn() -> Option<u64>) {
            let mut waiting: BTreeSet<(Instant, u64)> = BTreeSet::new();
            loop {
                let timeout = waiting.first().map_or(IDLE_POLL_INTERVAL, |(due, _)| {
                    (due.saturating_duration_since(Instant::now())).min(IDLE_POLL_INTERVAL)
                });
                let id = self.wait_for_call(timeout);
                let Some(delay_ms) = get_delay_ms() else {
                    return;
                };
                waiting.extend(id.map(|id| (Instant::now() + Duration::from_millis(delay_ms), id)));
                while let Some(&(due, id)) = waiting.first()
                    && due <= Instant::now()
                {
                    waiting.pop_first();
                    self.continue_call(id);
                }
            }
        }

        fn wait_for_call(&self, timeout: Duration) -> Option<u64> {
            let mut descriptors = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
            let timeout_ms = timeout.as_micros().div_ceil(1000) as u16;
            poll(&mut descriptors, timeout_ms)
                .ok()
                .filter(|&count| count > 0)?;
            // SAFETY: the structure has only integers, the kernel requires it zeroed, and it outlives the call.
            unsafe {
                let mut notification: libc::seccomp_notif = std::mem::zeroed();
                receive_notification(self.0.as_raw_fd(), &raw mut notification).ok()?;
                Some(notification.id)
            }
        }

        fn continue_call(&self, id: u64) {
            let mut response = libc::seccomp_notif_resp {
                id,
                val: 0,
                error: 0,
                flags: libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            };
            // It fails only if a signal interrupted the call, which then starts again or has ended.
            // SAFETY: `response` outlives the call.
            let _ = unsafe { send_response(self.0.as_raw_fd(), &raw mut response) };
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Stdio;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_sync_succeeds_after_the_delay() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut command = Command::new("sh");
        command
            .args(["-c", "read line; sync -d $0 && sync $0"])
            .arg(file.path())
            .stdin(Stdio::piped());
        let (mut child, delay) = SyncDelay::spawn_process(command).unwrap();
        delay.set_delay_ms(300);
        let start = Instant::now();
        // `wait` closes the standard input, which ends `read`.
        assert!(child.wait().unwrap().success());
        assert!(start.elapsed() >= Duration::from_millis(600));
    }
}
