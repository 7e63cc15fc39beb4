//! Tests of the mempool through its public interface.

mod backlog;
mod copies;
mod pending;
mod runs;
mod support;
