//! Many reads of a real disk at once, from one thread.

use std::io;

use bytes::Bytes;

use super::ReadRequest;
use super::disk::DiskFile;

/// Queues the reads of all cached files in the device, and then collects the results in order.
pub(super) fn read_ranges(requests: &[ReadRequest<'_, DiskFile>]) -> Vec<io::Result<Bytes>> {
    #[cfg(target_os = "linux")]
    for request in requests.iter().filter(|request| request.file.is_cached) {
        use rustix::fs::{Advice, fadvise};
        if let Some(length) = std::num::NonZero::new(request.length as u64) {
            // After a failure, the read below is synchronous.
            let _ = fadvise(
                &request.file.file,
                request.offset,
                Some(length),
                Advice::WillNeed,
            );
        }
    }
    (requests.iter())
        .map(|request| request.file.read_range(request.offset, request.length))
        .collect()
}
