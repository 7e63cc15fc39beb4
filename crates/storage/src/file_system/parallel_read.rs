//! Many reads of a real disk at once, from one thread.

use std::io;
use std::sync::OnceLock;

use bytes::Bytes;

use super::disk_file::Request;
use crate::parallel::run_in_threads;

static QUEUE_ERROR: OnceLock<String> = OnceLock::new();

/// Returns why some thread of this process has had no queue for asynchronous reads. It then reads
/// with further threads, at several times the CPU time.
pub fn get_async_read_error() -> Option<&'static str> {
    QUEUE_ERROR.get().map(String::as_str)
}

/// Creates the calling thread's queue, so that [`get_async_read_error`] is known before any load.
pub(crate) fn probe_async_reads() {
    read_asynchronously(&[]);
}

#[cfg(target_os = "linux")]
fn read_asynchronously(requests: &[Request<'_>]) -> Option<Vec<Option<Bytes>>> {
    let report_error = |error: &io::Error| {
        if QUEUE_ERROR.set(error.to_string()).is_ok() {
            tracing::warn!(%error, "asynchronous I/O is unavailable, so the transfer index reads with threads and may fall behind; allow io_setup, or raise fs.aio-max-nr");
        }
    };
    super::aio::read_ranges(requests)
        .inspect_err(report_error)
        .ok()
}

#[cfg(not(target_os = "linux"))]
fn read_asynchronously(_: &[Request<'_>]) -> Option<Vec<Option<Bytes>>> {
    None
}

fn read_range(request: &Request<'_>) -> io::Result<Bytes> {
    request.file.read_range(request.offset, request.length)
}

pub(super) fn read_ranges(requests: &[Request<'_>]) -> Vec<io::Result<Bytes>> {
    if requests.len() > 1
        && let Some(results) = read_asynchronously(requests)
    {
        // The ordinary read handles errors, unaligned ranges and the end of the file.
        let results = results.into_iter().zip(requests);
        return results
            .map(|(bytes, request)| bytes.map_or_else(|| read_range(request), Ok))
            .collect();
    }
    run_in_threads(requests, read_range)
}
