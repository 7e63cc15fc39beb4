//! Tests of the mempool through its public interface.

mod pending;
mod runs;
mod support;
