//! Direct reads through Linux's native asynchronous I/O. Unlike io_uring, it is allowed by the default
//! seccomp profiles of containers (`journal/transfer-index.md`).

#![allow(unsafe_code)]

use std::cell::Cell;
use std::io;
use std::os::fd::AsRawFd;

use bytes::{Bytes, BytesMut};
use libc::{c_long, c_ulong, syscall};

use super::disk_file::{BLOCK_BYTES, Request, find_aligned_start};

const QUEUE_DEPTH: usize = 64;

thread_local! {
    static QUEUE: Cell<Option<Queue>> = const { Cell::new(None) };
}

/// The kernel's `struct iocb`. With all other fields zero it is a plain read.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key_and_flags: [u32; 2],
    opcode_and_priority: [u16; 2],
    descriptor: u32,
    address: u64,
    length: u64,
    offset: u64,
    reserved: [u64; 2],
}

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Completion {
    data: u64,
    control_block: u64,
    result: i64,
    secondary_result: i64,
}

struct Queue {
    context: c_ulong,
    /// Reused once the caller has dropped the results.
    last_buffer: Bytes,
}

fn check_result(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// Fails if the thread has no usable queue. Yields `None` for each read that was not complete.
pub(super) fn read_ranges(requests: &[Request<'_>]) -> io::Result<Vec<Option<Bytes>>> {
    let mut queue = QUEUE.take().map_or_else(Queue::create, Ok)?;
    let mut results = Vec::with_capacity(requests.len());
    for requests in requests.chunks(QUEUE_DEPTH) {
        results.extend(queue.read_ranges(requests)?);
    }
    QUEUE.set(Some(queue));
    Ok(results)
}

impl Queue {
    fn create() -> io::Result<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: The call writes only `context`.
        check_result(unsafe { syscall(libc::SYS_io_setup, QUEUE_DEPTH, &raw mut context) })?;
        Ok(Self {
            context,
            last_buffer: Bytes::new(),
        })
    }

    /// After an error the queue must be dropped.
    fn read_ranges(&mut self, requests: &[Request<'_>]) -> io::Result<Vec<Option<Bytes>>> {
        let lengths = (requests.iter()).map(|request| request.length.next_multiple_of(BLOCK_BYTES));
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
        let (mut ranges, mut blocks) = (Vec::new(), Vec::new());
        for (request, padded_length) in requests.iter().zip(lengths) {
            blocks.push(ControlBlock {
                data: ranges.len() as u64,
                descriptor: request.file.file.as_raw_fd() as u32,
                address: address.wrapping_add(start).expose_provenance() as u64,
                length: request.length as u64,
                offset: request.offset,
                ..ControlBlock::default()
            });
            ranges.push(start..start + request.length);
            start += padded_length;
        }
        let pointers = Vec::from_iter(blocks.iter_mut().map(std::ptr::from_mut));
        // SAFETY: The reads target disjoint ranges within `buffer`. It is not accessed or freed until
        // all of them have completed, and it is leaked if that cannot be awaited.
        let result = unsafe {
            syscall(
                libc::SYS_io_submit,
                self.context,
                pointers.len(),
                pointers.as_ptr(),
            )
        };
        // The kernel stops at a request that it refuses, and the caller repeats the rest.
        let completions = match self.wait_for_completions(check_result(result).unwrap_or(0)) {
            Ok(completions) => completions,
            Err(error) => {
                std::mem::forget(buffer);
                return Err(error);
            }
        };
        self.last_buffer = buffer.freeze();
        let mut results = vec![None; requests.len()];
        for completion in completions {
            let index = completion.data as usize;
            if usize::try_from(completion.result) == Ok(ranges[index].len()) {
                results[index] = Some(self.last_buffer.slice(ranges[index].clone()));
            }
        }
        Ok(results)
    }

    fn wait_for_completions(&self, count: usize) -> io::Result<Vec<Completion>> {
        let (mut completions, mut filled_count) = (vec![Completion::default(); count], 0);
        while let rest @ [_, ..] = &mut completions[filled_count..] {
            let no_timeout = std::ptr::null::<libc::timespec>();
            // SAFETY: The call writes at most `rest.len()` completions to `rest`.
            let result = unsafe {
                syscall(
                    libc::SYS_io_getevents,
                    self.context,
                    rest.len(),
                    rest.len(),
                    rest.as_mut_ptr(),
                    no_timeout,
                )
            };
            match check_result(result) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => filled_count += result?,
            }
        }
        Ok(completions)
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        // SAFETY: The context is this queue's own, and the call waits for its reads.
        unsafe { syscall(libc::SYS_io_destroy, self.context) };
    }
}
