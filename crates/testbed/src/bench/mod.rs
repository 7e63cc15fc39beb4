//! Runs a scenario: `delmora bench` on this machine, or `delmora testbed run` on each of many.

mod confinement;
mod host;
mod injector;
mod local;
mod operator;
mod prefill;
mod resource_monitor;
mod supervisor;
mod work_directory;

pub use host::{HostOptions, run_host};
pub use local::{BenchOptions, run_bench};
pub use prefill::prefill_index;
