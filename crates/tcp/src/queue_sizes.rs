//! The result of measuring a socket's queues, on every platform.

/// The kernel memory of a socket's queues, packet overhead included.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueSizes {
    /// Data that was received and not read.
    pub receive_bytes: usize,
    /// Data that was written and not acknowledged.
    pub send_bytes: usize,
}
