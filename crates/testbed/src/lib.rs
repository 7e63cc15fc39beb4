//! Runs Delmora networks, loads them, injects faults and checks the promises from outside.
//!
//! [`load`] generators, [`observer`]s and auditors append to record files. A [`history`] merges
//! those files and checks P1-P6, and a [`report`] computes the figures. [`mod@bench`] runs all of
//! them in one process around a local network; on real machines each is its own command, and a
//! [`deployment`] directory connects them. `docs/testbed.md` is the manual.

// These macros panic if the stream fails; see `delmora_types::console`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod bench;
mod clock;
pub mod deployment;
pub mod devnet;
pub mod history;
pub mod load;
mod network;
pub mod observer;
mod regions;
pub mod report;
mod runtime;
pub mod scenario;
mod shard;
pub mod workload;

pub use runtime::{StopSignal, run_until_signal};
pub use shard::Shard;
