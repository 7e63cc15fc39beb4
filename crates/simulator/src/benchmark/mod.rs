//! Measures latency and goodput in the reference setting, through the faults of the testbed's
//! scenarios, and compares them with the targets.

mod options;
mod placement;
mod report;
mod run;
mod schedule;
mod stages;
mod statistics;
mod targets;
mod timeline;

pub use options::{Benchmark, BenchmarkOptions};
pub use placement::Placement;
pub use report::BenchmarkReport;
pub use run::run_benchmark;
pub use stages::StageTimes;
pub use targets::{Figure, Limit, Measurement};
pub(crate) use timeline::TrafficClass;
