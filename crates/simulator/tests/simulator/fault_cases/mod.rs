//! One directed test per known kind of failure. Each runs under load, with every invariant checked,
//! and ends by requiring that all validators finalize every slot and every accepted transfer.

mod catch_up;
mod certificate_without_block;
pub mod clocks;
mod deduplication_window;
mod duplicates;
mod halt;
mod handoff;
pub mod history_holders;
mod identity;
pub mod index_repair;
mod legacy_versions;
mod links;
mod long_delays;
pub mod lost_quorum;
mod memory;
mod overrides;
pub mod rejoin;
mod resume;
mod routing;
mod settlement;
pub mod state_sync;
mod storage;
