//! Many reads of a real disk at once, from one thread.

use std::io;

use bytes::Bytes;

use super::ReadRequest;
use super::disk::DiskFile;
use crate::parallel::run_in_threads;

type Request<'a> = ReadRequest<'a, DiskFile>;

fn read_range(request: &Request<'_>) -> io::Result<Bytes> {
    request.file.read_range(request.offset, request.length)
}

/// Uses io_uring where the system allows it, which takes an eighth of the CPU time of threads.
pub(super) fn read_ranges(requests: &[Request<'_>]) -> Vec<io::Result<Bytes>> {
    #[cfg(target_os = "linux")]
    if requests.len() > 1
        && let Some(results) = ring::read_ranges(requests)
    {
        // The ordinary read handles errors, unaligned ranges and the end of the file.
        let results = results.into_iter().zip(requests);
        return results
            .map(|(bytes, request)| bytes.map_or_else(|| read_range(request), Ok))
            .collect();
    }
    run_in_threads(requests, read_range)
}

#[cfg(target_os = "linux")]
mod ring {
    use std::cell::Cell;
    use std::os::fd::AsRawFd;
    use std::sync::Once;

    use bytes::{Bytes, BytesMut};
    use io_uring::{IoUring, opcode, types};

    use super::Request;
    use crate::file_system::disk::{BLOCK_BYTES, find_aligned_start};

    const QUEUE_DEPTH: usize = 64;

    thread_local! {
        static RING: Cell<Option<Ring>> = const { Cell::new(None) };
    }

    struct Ring {
        queue: IoUring,
        /// Reused once the caller has dropped the results.
        last_buffer: Bytes,
    }

    /// Returns `None` if io_uring is unusable, and `None` for each read that was not complete.
    pub fn read_ranges(requests: &[Request<'_>]) -> Option<Vec<Option<Bytes>>> {
        let mut ring = RING.take().or_else(Ring::create)?;
        let mut results = Vec::with_capacity(requests.len());
        for requests in requests.chunks(QUEUE_DEPTH) {
            results.extend(ring.read_ranges(requests)?);
        }
        RING.set(Some(ring));
        Some(results)
    }

    impl Ring {
        fn create() -> Option<Self> {
            static WARNING: Once = Once::new();
            // From Linux 6.1 on, the thread is woken once instead of at every completion.
            let queue = IoUring::builder()
                .setup_single_issuer()
                .setup_defer_taskrun()
                .build(QUEUE_DEPTH as u32);
            let queue = queue.or_else(|_| IoUring::new(QUEUE_DEPTH as u32)).inspect_err(|error| {
                WARNING.call_once(|| tracing::warn!(%error, "io_uring is unavailable; reads of the transfer index use threads and more CPU time"));
            });
            Some(Self {
                queue: queue.ok()?,
                last_buffer: Bytes::new(),
            })
        }

        /// After `None` the ring must be dropped.
        #[allow(unsafe_code)]
        fn read_ranges(&mut self, requests: &[Request<'_>]) -> Option<Vec<Option<Bytes>>> {
            let lengths = requests
                .iter()
                .map(|request| request.length.next_multiple_of(BLOCK_BYTES));
            let mut buffer = std::mem::take(&mut self.last_buffer)
                .try_into_mut()
                .unwrap_or_default();
            let buffer_bytes = lengths.clone().sum::<usize>() + BLOCK_BYTES;
            if buffer.len() < buffer_bytes {
                buffer = BytesMut::zeroed(buffer_bytes);
            }
            let (mut start, address) = (
                find_aligned_start(&buffer, BLOCK_BYTES),
                buffer.as_mut_ptr(),
            );
            let (mut ranges, mut entries) = (Vec::new(), Vec::new());
            for (request, padded_length) in requests.iter().zip(lengths) {
                let descriptor = types::Fd(request.file.file.as_raw_fd());
                let read = opcode::Read::new(
                    descriptor,
                    address.wrapping_add(start),
                    request.length.try_into().ok()?,
                );
                entries.push(
                    read.offset(request.offset)
                        .build()
                        .user_data(ranges.len() as u64),
                );
                ranges.push(start..start + request.length);
                start += padded_length;
            }
            // SAFETY: The reads target disjoint ranges within `buffer`. It is not accessed or freed
            // until all of them have completed, and it is leaked if that cannot be awaited.
            unsafe { self.queue.submission().push_multiple(&entries) }.ok()?;
            while self.queue.completion().len() < requests.len() {
                let result = self.queue.submit_and_wait(requests.len());
                if result.is_err_and(|error| error.kind() != std::io::ErrorKind::Interrupted) {
                    std::mem::forget(buffer);
                    return None;
                }
            }
            self.last_buffer = buffer.freeze();
            let mut results = vec![None; requests.len()];
            for completion in self.queue.completion() {
                let index = completion.user_data() as usize;
                if usize::try_from(completion.result()) == Ok(ranges[index].len()) {
                    results[index] = Some(self.last_buffer.slice(ranges[index].clone()));
                }
            }
            Some(results)
        }
    }
}
