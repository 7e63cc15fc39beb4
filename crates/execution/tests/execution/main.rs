//! The rules of protocol version 4, on a ledger with a tiny window and tiny quotas.

mod caps;
mod chain;
mod coverage;
mod model;
mod rules;
