//! A bounded queue in front of standard error, so that a stalled reader blocks no other thread.

use std::io::{self, Write};
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex};

use crate::Error;

/// Lines beyond this size are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// The longest that an exit waits for the queued lines.
pub(crate) const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

struct Queue {
    lines: Vec<u8>,
    is_writing: bool,
    dropped_line_count: u64,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    lines: Vec::new(),
    is_writing: false,
    dropped_line_count: 0,
});
static QUEUE_CHANGED: Condvar = Condvar::new();

/// A log writer that never blocks. Each write must be one whole line.
#[derive(Clone, Copy)]
pub struct QueuedStderr(());

impl QueuedStderr {
    /// Starts the thread that writes the queue to standard error. Call it once per process.
    pub fn start() -> Result<Self, Error> {
        let builder = thread::Builder::new().name("log".to_owned());
        (builder.spawn(write_queued_lines)).map_err(Error::for_resource("a thread"))?;
        Ok(Self(()))
    }
}

impl Write for QueuedStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.lines.len() + line.len() > MAX_QUEUED_BYTES {
            queue.dropped_line_count += 1;
        } else {
            queue.lines.extend_from_slice(line);
            QUEUE_CHANGED.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_queued_lines() {
    let mut reported_count = 0;
    loop {
        let mut queue = QUEUE.lock();
        queue.is_writing = false;
        QUEUE_CHANGED.notify_all();
        QUEUE_CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        queue.is_writing = true;
        let lines = mem::take(&mut queue.lines);
        drop(queue);
        // A full disk under the log file must not end the process.
        if io::stderr().write_all(&lines).is_err() {
            let line_count = lines.iter().filter(|byte| **byte == b'\n').count();
            QUEUE.lock().dropped_line_count += line_count as u64;
            continue;
        }
        let dropped_line_count = get_dropped_line_count() - reported_count;
        if dropped_line_count > 0 {
            reported_count += dropped_line_count;
            tracing::warn!(
                dropped_line_count,
                "standard error did not accept all lines"
            );
        }
    }
}

pub(crate) fn get_dropped_line_count() -> u64 {
    QUEUE.lock().dropped_line_count
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub(crate) fn flush_log() {
    let is_pending = |queue: &mut Queue| queue.is_writing || !queue.lines.is_empty();
    QUEUE_CHANGED.wait_while_for(&mut QUEUE.lock(), is_pending, FLUSH_TIMEOUT);
}
