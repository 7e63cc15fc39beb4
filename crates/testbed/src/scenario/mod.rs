//! Scenario files: a network, a load and timed faults.

mod definition;
mod fault;
mod selector;

pub use definition::{Scenario, list_built_in_names};
pub use fault::{Effect, Fault, Peers, ScheduledFault, TimeSpan};
pub use selector::{Count, Selector};
