//! A validator's own transfers, from their admission to their block. The crate has no I/O, clock or thread.
//!
//! Its unit is the [`Run`]. The [`PendingTable`] admits runs within their members' quotas, and reports
//! what blocks decide about them.

mod member_queue;
mod pending;
mod quota;
mod run;
mod selection;

pub use pending::{
    Decision, PendingRun, PendingTable, Placement, Resolution, Verdict, can_be_second_use,
};
pub use quota::{Overload, PendingLimits};
pub use run::Run;
pub use selection::Selection;
