//! Measures latency and goodput in the reference setting, through the faults of the testbed's
//! scenarios, and compares them with the targets.

mod block_totals;
mod figure;
mod options;
mod placement;
mod report;
mod run;
mod schedule;
mod setup;
mod stages;
mod statistics;
mod targets;
mod timeline;

pub use figure::{Figure, Limit, Measurement};
pub use options::{Benchmark, BenchmarkOptions};
pub use placement::Placement;
pub use report::BenchmarkReport;
pub use run::run_benchmark;
pub use stages::StageTimes;
