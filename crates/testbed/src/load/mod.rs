//! The open-loop load generator, and `delmora load`.

mod bank;
mod command;
mod completions;
mod dispatcher;
mod generator;
mod signer;

pub use command::{LoadOptions, run_load};
pub(crate) use generator::{LoadGenerator, SIGNING_LEAD_MS};
