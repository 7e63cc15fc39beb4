//! Distinguishes a bad sector from an outage of the device. Both fail with the same errors, so only
//! their duration differs. A thread repeats each failed read, because its caller may not do so
//! before the next outage.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use super::{FileHandle, FileSystem, OpenMode};

/// After the timeout, a read is repeated only once a timeout, since a bad sector can stall a device.
const BACKGROUND_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Beyond this count, the range of a file that a caller read least recently is forgotten.
const MAX_RANGE_COUNT: usize = 64;

/// The offset and the length of a read.
pub(super) type ReadRange = (u64, usize);

/// The file of a failed read.
#[derive(Clone)]
pub(super) struct ReadSource {
    /// It still reaches a file that was renamed.
    pub handle: Weak<dyn FileHandle>,
    /// For opening the path again once `handle` is closed. The mode decides whether reads are cached.
    pub mode: OpenMode,
}

struct Failure {
    range: ReadRange,
    source: ReadSource,
    first_failed_at: Instant,
    /// The last read by a caller.
    last_failed_at: Instant,
    /// The last read by a caller or by the thread.
    last_retried_at: Instant,
}

#[derive(Default)]
struct State {
    files: HashMap<PathBuf, Vec<Failure>>,
    has_retry_thread: bool,
}

/// The reads of each file that have not succeeded since they failed.
pub(super) struct ReadFailures {
    file_system: Arc<dyn FileSystem>,
    state: RwLock<State>,
}

impl ReadFailures {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            state: RwLock::default(),
        }
    }

    /// See [`FileSystem::get_read_retry_timeout`].
    pub fn get_timeout(&self) -> Option<Duration> {
        self.file_system.get_read_retry_timeout()
    }

    /// Returns whether `range` has failed for the whole timeout. Another range of the file for which
    /// this has just been returned counts too, so that a large bad region costs one timeout.
    pub fn record_failure(
        self: &Arc<Self>,
        path: &Path,
        source: ReadSource,
        range: ReadRange,
        now: Instant,
    ) -> bool {
        let timeout = match self.get_timeout() {
            None => return false,
            Some(Duration::ZERO) => return true,
            Some(timeout) => timeout,
        };
        let mut state = self.state.write();
        // Without the thread, nothing would show that the read succeeds in between.
        if !state.has_retry_thread && self.spawn_retry_thread(timeout).is_err() {
            return false;
        }
        state.has_retry_thread = true;
        let failures = state.files.entry(path.to_owned()).or_default();
        let previous = (failures.extract_if(.., |failure| failure.range == range)).next();
        failures.push(Failure {
            range,
            source,
            first_failed_at: previous.map_or(now, |failure| failure.first_failed_at),
            last_failed_at: now,
            last_retried_at: now,
        });
        let is_permanent = failures.iter().any(|failure| {
            failure.last_failed_at - failure.first_failed_at >= timeout
                && now - failure.last_failed_at <= timeout
        });
        failures.drain(..failures.len().saturating_sub(MAX_RANGE_COUNT));
        is_permanent
    }

    pub fn record_success(&self, path: &Path, range: ReadRange) {
        if self.state.read().files.contains_key(path) {
            self.state.write().files.retain(|other_path, failures| {
                failures.retain(|failure| other_path != path || failure.range != range);
                !failures.is_empty()
            });
        }
    }

    /// The thread exits when no failure is left, or `self` is dropped.
    fn spawn_retry_thread(self: &Arc<Self>, timeout: Duration) -> io::Result<()> {
        let weak_self = Arc::downgrade(self);
        let run_loop = move || {
            loop {
                thread::sleep(BACKGROUND_RETRY_INTERVAL);
                let Some(failures) = weak_self.upgrade() else {
                    return;
                };
                failures.retry_due_reads(timeout, Instant::now());
                let mut state = failures.state.write();
                if state.files.is_empty() {
                    state.has_retry_thread = false;
                    return;
                }
            }
        };
        let builder = thread::Builder::new().name("read-retry".to_owned());
        builder.spawn(run_loop).map(drop)
    }

    /// Forgets each failure whose read succeeds, or whose file no longer exists.
    fn retry_due_reads(&self, timeout: Duration, now: Instant) {
        let mut due_reads = Vec::new();
        for (path, failures) in &mut self.state.write().files {
            for failure in failures {
                if failure.last_retried_at - failure.first_failed_at < timeout
                    || now - failure.last_retried_at >= timeout
                {
                    failure.last_retried_at = now;
                    due_reads.push((path.clone(), failure.source.clone(), failure.range));
                }
            }
        }
        for (path, source, (offset, length)) in due_reads {
            let result = match source.handle.upgrade() {
                Some(handle) => handle.read_at(offset, length),
                None => (self.file_system.open_file(&path, source.mode))
                    .and_then(|handle| handle.read_at(offset, length)),
            };
            if (result.err()).is_none_or(|error| error.kind() == io::ErrorKind::NotFound) {
                self.record_success(&path, (offset, length));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

    use bytes::Bytes;
    use rustix::io::Errno;

    use super::*;
    use crate::DiskFileSystem;
    use crate::file_system::SyncSite;
    use crate::file_system::interface::READ_RETRY_TIMEOUT;

    #[derive(Default)]
    struct FailingHandle {
        is_readable: AtomicBool,
        read_count: AtomicU64,
    }

    impl FileHandle for FailingHandle {
        fn read_at(&self, _: u64, _: usize) -> io::Result<Bytes> {
            let is_readable = self.is_readable.load(Ordering::SeqCst);
            self.read_count.fetch_add(1, Ordering::SeqCst);
            is_readable.then(Bytes::new).ok_or(Errno::IO.into())
        }

        fn read_length(&self) -> io::Result<u64> {
            unreachable!()
        }

        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            unreachable!()
        }

        fn set_length(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }

        fn sync_file(&self, _: SyncSite) -> io::Result<()> {
            unreachable!()
        }
    }

    struct Fixture {
        failures: Arc<ReadFailures>,
        handle: Arc<FailingHandle>,
        started_at: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                failures: Arc::new(ReadFailures::new(Arc::new(DiskFileSystem::default()))),
                handle: Arc::default(),
                started_at: Instant::now(),
            }
        }

        fn record_failure(&self, path: impl AsRef<Path>, offset: u64, seconds: u64) -> bool {
            let source = ReadSource {
                handle: Arc::<FailingHandle>::downgrade(&self.handle),
                mode: OpenMode::Read,
            };
            let now = self.started_at + Duration::from_secs(seconds);
            (self.failures).record_failure(path.as_ref(), source, (offset, 1), now)
        }

        fn wait_until(&self, is_done: impl Fn() -> bool) {
            while !is_done() {
                assert!(self.started_at.elapsed() < READ_RETRY_TIMEOUT / 2);
                thread::sleep(Duration::from_millis(10));
            }
        }

        fn wait_for_thread_exit(&self) {
            self.wait_until(|| !self.failures.state.read().has_retry_thread);
        }
    }

    #[test]
    fn failure_is_permanent_only_after_the_timeout_without_a_success() {
        let fixture = Fixture::new();
        let record_failure = |path, offset, seconds| fixture.record_failure(path, offset, seconds);
        assert!(!record_failure("a", 0, 0) && !record_failure("a", 0, 59));
        fixture.failures.record_success(Path::new("a"), (0, 1));
        assert!(!record_failure("a", 0, 60));
        // A success elsewhere in the file says nothing about this range.
        fixture.failures.record_success(Path::new("a"), (1, 1));
        assert!(!record_failure("a", 0, 119) && record_failure("a", 0, 120));
        assert!(record_failure("a", 5, 121) && !record_failure("b", 0, 121));
        assert!(!record_failure("a", 6, 1_000));
    }

    #[test]
    fn short_outages_are_not_permanent_although_no_caller_reads_between_them() {
        let fixture = Fixture::new();
        fixture.handle.is_readable.store(true, Ordering::SeqCst);
        for seconds in [0, 62] {
            assert!(!fixture.record_failure("a", 0, seconds));
            fixture.wait_for_thread_exit();
        }
    }

    #[test]
    fn bad_sector_is_permanent_at_a_second_read_however_late() {
        let fixture = Fixture::new();
        assert!(!fixture.record_failure("a", 0, 0));
        fixture.wait_until(|| fixture.handle.read_count.load(Ordering::SeqCst) >= 2);
        assert!(fixture.record_failure("a", 0, 100_000));
    }

    #[test]
    fn closed_file_is_opened_again_and_a_removed_one_is_forgotten() {
        let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
        let paths = ["readable", "removed"].map(|name| directory.path().join(name));
        std::fs::write(&paths[0], "content").unwrap();
        for seconds in [0, 62] {
            assert!(!(paths.iter()).any(|path| fixture.record_failure(path, 0, seconds)));
            fixture.handle = Arc::default();
            fixture.wait_for_thread_exit();
        }
    }
}
