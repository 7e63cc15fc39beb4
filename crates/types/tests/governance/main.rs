//! Configuration changes, the key generation over the chain, and the proofs that clients follow.

mod amendments;
mod chain;
mod changes;
#[path = "../common/mod.rs"]
mod common;
mod directory;
mod governance_keys;
mod key_generation;
mod key_overlap;
mod privacy;
mod snapshots;
mod statement_limit;
mod trust;
mod version_4;

const PROTOCOL_VERSION: u32 = 4;
