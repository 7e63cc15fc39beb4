//! The recorded history of a run, and the check of promises P1-P6 against it.

mod check;
mod check_chain;
mod check_transfers;
mod delta;
mod fault_argument;
mod file;
mod merged;
mod record;

pub use file::{RECORD_EXTENSION, Recorder};
pub use merged::{History, LoadShard, Stream, Violation};
pub use record::*;
