//! Measures the validators' data directories and enforces their memory limit (`journal/testbed-scenarios.md`).

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use walkdir::{DirEntry, WalkDir};

use crate::clock::get_unix_time_ms;
use crate::history::{Record, Recorder};
use crate::network::ResourceHandle;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it ends its thread.
pub(super) struct ResourceMonitor(Option<(Sender<()>, JoinHandle<()>)>);

impl ResourceMonitor {
    pub fn start_thread(
        validators: BTreeMap<usize, ResourceHandle>,
        limit_bytes: Option<u64>,
        disk_interval: Duration,
        recorder: Recorder,
    ) -> Result<Self> {
        let (sender, receiver) = channel();
        let monitor_resources = move || {
            let (mut disk_due_at, mut peaks) = (Instant::now(), BTreeMap::new());
            while receiver.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                for (&validator, handle) in &validators {
                    let Some(limit_bytes) = limit_bytes else {
                        break;
                    };
                    let Some((rss_bytes, peak_bytes)) = handle.read_rss_bytes() else {
                        continue;
                    };
                    limit_page_cache(
                        &handle.data_directory,
                        limit_bytes.saturating_sub(rss_bytes),
                    );
                    let recorded_bytes = peaks.entry(validator).or_insert(limit_bytes);
                    if peak_bytes > *recorded_bytes {
                        *recorded_bytes = peak_bytes;
                        recorder.append_record(Record::MemoryExceeded {
                            validator,
                            rss_bytes: peak_bytes,
                        });
                    }
                }
                if disk_due_at <= Instant::now() {
                    disk_due_at = Instant::now() + disk_interval;
                    for handle in validators.values() {
                        let sizes = iter_files(&handle.data_directory)
                            .filter_map(|entry| Some(entry.metadata().ok()?.blocks() * 512));
                        recorder.append_record(Record::DiskMeasured {
                            time_ms: get_unix_time_ms(),
                            byte_count: sizes.sum(),
                        });
                    }
                }
            }
        };
        let thread = std::thread::Builder::new()
            .name("resource-monitor".into())
            .spawn(monitor_resources)?;
        Ok(Self(Some((sender, thread))))
    }
}

impl Drop for ResourceMonitor {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            // A panic of the thread has already been printed.
            let _ = thread.join();
        }
    }
}

/// Skips the files that the validator removes meanwhile.
fn iter_files(directory: &Path) -> impl Iterator<Item = DirEntry> {
    WalkDir::new(directory)
        .into_iter()
        .flatten()
        .filter(|entry| entry.file_type().is_file())
}

/// Evicts pages of the files in `directory` until about `limit_bytes` remain cached. The pages are
/// chosen at random. Dirty ones are written now and evicted by a later call.
#[cfg(target_os = "linux")]
fn limit_page_cache(directory: &Path, limit_bytes: u64) {
    use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
    /// The kernel evicts only whole folios, which are at most this large.
    const CHUNK_BYTES: u64 = 2 << 20;
    const MAX_PASS_COUNT: usize = 8;

    let open_files = || iter_files(directory).filter_map(|entry| File::open(entry.path()).ok());
    for _ in 0..MAX_PASS_COUNT {
        let cached_bytes: u64 = open_files().map(|file| count_cached_bytes(&file)).sum();
        if cached_bytes <= limit_bytes {
            return;
        }
        let fraction = 1.0 - 0.98 * limit_bytes as f64 / cached_bytes as f64;
        for file in open_files() {
            let offsets = (0..file.metadata().map_or(0, |metadata| metadata.len()))
                .step_by(CHUNK_BYTES as usize);
            for offset in offsets.filter(|_| rand::random_bool(fraction)) {
                // It fails only for a descriptor that is not a regular file's.
                let _ = posix_fadvise(&file, offset as _, CHUNK_BYTES as _, POSIX_FADV_DONTNEED);
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn limit_page_cache(_directory: &Path, _limit_bytes: u64) {}

/// Before Linux 6.5, which added `cachestat`, the whole file counts as cached.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this system call")]
fn count_cached_bytes(file: &File) -> u64 {
    const SYS_CACHESTAT: libc::c_long = 451;
    // `struct cachestat_range`, where a length of 0 is the whole file, and `struct cachestat`, which starts with `nr_cache`.
    let (range, mut statistics) = ([0u64; 2], [0u64; 5]);
    // SAFETY: both pointers are valid for the structures that the call reads and writes.
    let (result, page_bytes) = unsafe {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
        (
            libc::syscall(
                SYS_CACHESTAT,
                descriptor,
                range.as_ptr(),
                statistics.as_mut_ptr(),
                0,
            ),
            libc::sysconf(libc::_SC_PAGESIZE),
        )
    };
    match result {
        0 => statistics[0] * page_bytes as u64,
        _ => file.metadata().map_or(0, |metadata| metadata.len()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use super::*;

    /// Returns the bytes that this thread has read from a disk.
    fn count_disk_bytes() -> u64 {
        let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
            .unwrap()
    }

    #[test]
    fn pages_beyond_the_limit_are_read_from_the_disk_again() {
        let directory =
            super::super::work_directory::WorkDirectory::create_directory(None, 0).unwrap();
        let path = directory.get_path().join("file");
        let mut file = File::create(&path).unwrap();
        file.write_all(&vec![1; 32 << 20]).unwrap();
        file.sync_all().unwrap();
        limit_page_cache(directory.get_path(), 8 << 20);
        let initial_bytes = count_disk_bytes();
        std::fs::read(&path).unwrap();
        assert!(count_disk_bytes() - initial_bytes >= 20 << 20);
    }
}
