//! Tests of the mempool through its public interface.

mod backlog;
mod copies;
mod key_changes;
mod pending;
mod runs;
mod support;
