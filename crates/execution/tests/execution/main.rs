//! The rules of protocol version 4, on a ledger with a tiny window and tiny quotas.

mod caps;
mod chain;
mod coverage;
mod large_block;
mod model;
mod rules;
