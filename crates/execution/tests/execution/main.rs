//! The rules of protocol version 4, on a ledger with a tiny window and tiny quotas.

mod chain;
mod model;
mod rules;
