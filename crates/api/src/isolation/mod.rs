//! Isolation between clients: each gets a share of the connections, the memory, the I/O thread
//! and the blocking threads, and divides it among its connections (`journal/api-isolation.md`).

pub(crate) mod admission_window;
pub(crate) mod batcher;
pub(crate) mod charged;
pub(crate) mod client;
pub(crate) mod connection;
pub(crate) mod connection_table;
mod fair_queue;
pub(crate) mod memory;
pub(crate) mod scheduler;
pub(crate) mod socket;
pub(crate) mod task_group;
