//! The work behind `delmora transfer`, `blocks`, `reconcile`, `positions`, `settlement` and `verify`.

// These macros panic if the stream fails; see `delmora_types::console`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod aliases;
pub mod amount;
pub mod anchors;
mod batch;
mod carried_proofs;
mod comparison;
pub mod error;
pub mod export;
pub mod input;
mod json_fields;
pub mod network;
mod ordered_tasks;
pub mod output;
pub mod positions;
pub mod range;
pub mod receipt_file;
pub mod reconcile;
pub mod reference;
pub mod results;
pub mod row_result;
pub mod settlement;
pub mod spool;
pub mod statement;
pub mod status;
pub mod submit;
pub mod text;
pub mod time;
mod totals;
pub mod verify;
