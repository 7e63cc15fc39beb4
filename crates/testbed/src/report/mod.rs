//! The figures of a run, computed from its history.

mod chain;
mod changes;
mod cpu;
mod latency;
mod recovery;
mod resources;
mod summary;
mod surges;
mod text;

pub use chain::{ChainFigures, SlotPoint, SlotsByPath};
pub use changes::ChangeFigures;
pub use cpu::{CpuFigures, ValidatorCpu};
pub use latency::Percentiles;
pub use recovery::{FaultFigures, Recovery};
pub use resources::{Footprint, Rate, ResourceFigures, StageLatency};
pub use summary::{BulkFigures, LoadFigures, Period, Report, SeriesPoint, print_figures};
pub use surges::SurgeFigures;
