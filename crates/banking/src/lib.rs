//! The work behind `delmora transfer`, `blocks`, `reconcile` and `verify`.

pub mod amount;
pub mod batch_record;
mod carried_proofs;
mod comparison;
pub mod export;
pub mod input;
pub mod network;
pub mod output;
pub mod range;
pub mod receipt_file;
pub mod reconcile;
pub mod results;
pub mod statement;
pub mod status;
pub mod submit;
pub mod verify;
