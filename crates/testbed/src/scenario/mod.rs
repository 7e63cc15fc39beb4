//! Scenario files: a network, a load and timed faults.

mod change;
mod definition;
mod fault;
mod membership;
mod plan;
mod selector;
mod surge;

pub use change::{PlannedChange, PlannedOperation};
pub use definition::{Scenario, list_built_in_names};
pub use fault::{Effect, Fault, Peers, ScheduledFault, TimeSpan};
pub use membership::Replacements;
pub use selector::{Count, Selector};
pub use surge::PlannedSurge;
