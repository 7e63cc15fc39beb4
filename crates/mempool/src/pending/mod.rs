//! The table of admitted transfers that are not final yet, and their resolution (R7).

mod admission;
mod resolution;
mod rules;
mod run;
mod shard;
mod table;

pub use self::rules::can_be_second_use;
pub use self::run::{Decision, PendingRun, Placement, Resolution, Verdict};
pub use self::table::PendingTable;
