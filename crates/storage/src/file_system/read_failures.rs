//! Distinguishes a bad sector from an outage of the device. Both fail with the same errors, so only
//! their duration differs.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use super::FileSystem;

/// A read must fail for this long before its data counts as lost. It exceeds the timeout of a
/// shutdown, during which a volume may disappear.
pub(super) const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// Beyond this count, the range of a file that failed least recently is forgotten.
const MAX_RANGE_COUNT: usize = 64;

/// The offset and the length of a read.
pub(super) type ReadRange = (u64, usize);

struct Failure {
    range: ReadRange,
    first_failed_at: Instant,
    last_failed_at: Instant,
}

/// The reads of each file that have not succeeded since they failed.
pub(super) struct ReadFailures {
    file_system: Arc<dyn FileSystem>,
    files: RwLock<HashMap<PathBuf, Vec<Failure>>>,
}

impl ReadFailures {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            files: RwLock::default(),
        }
    }

    /// See [`FileSystem::get_read_retry_timeout`].
    pub fn get_timeout(&self) -> Option<Duration> {
        self.file_system.get_read_retry_timeout()
    }

    /// Returns whether `range` has failed for the whole timeout. Another range of the file that has
    /// just done so counts too, so that a large bad region costs one timeout.
    pub fn record_failure(&self, path: &Path, range: ReadRange, now: Instant) -> bool {
        let Some(timeout) = self.get_timeout() else {
            return false;
        };
        let mut files = self.files.write();
        let failures = files.entry(path.to_owned()).or_default();
        let previous = (failures.extract_if(.., |failure| failure.range == range)).next();
        failures.push(Failure {
            range,
            first_failed_at: previous.map_or(now, |failure| failure.first_failed_at),
            last_failed_at: now,
        });
        let is_permanent = failures.iter().any(|failure| {
            failure.last_failed_at - failure.first_failed_at >= timeout
                && now - failure.last_failed_at <= timeout
        });
        failures.drain(..failures.len().saturating_sub(MAX_RANGE_COUNT));
        is_permanent
    }

    pub fn record_success(&self, path: &Path, range: ReadRange) {
        if self.files.read().contains_key(path) {
            self.files.write().retain(|other_path, failures| {
                failures.retain(|failure| other_path != path || failure.range != range);
                !failures.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskFileSystem;

    #[test]
    fn failure_is_permanent_only_after_the_timeout_without_a_success() {
        let failures = ReadFailures::new(Arc::new(DiskFileSystem::default()));
        let started_at = Instant::now();
        let record_failure = |path, offset, seconds| {
            let now = started_at + Duration::from_secs(seconds);
            failures.record_failure(Path::new(path), (offset, 1), now)
        };
        assert!(!record_failure("a", 0, 0) && !record_failure("a", 0, 59));
        failures.record_success(Path::new("a"), (0, 1));
        assert!(!record_failure("a", 0, 60));
        // A success elsewhere in the file says nothing about this range.
        failures.record_success(Path::new("a"), (1, 1));
        assert!(!record_failure("a", 0, 119) && record_failure("a", 0, 120));
        assert!(record_failure("a", 5, 121) && !record_failure("b", 0, 121));
        assert!(!record_failure("a", 6, 1_000));
    }
}
