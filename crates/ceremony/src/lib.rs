//! The genesis ceremony (`docs/ceremony.md`): operators and members create a genesis by exchanging
//! public files, and no participant learns another's key or the coin's secret.
//!
//! The coin key is the sum of one Feldman sharing per validator. Every validator must accept every
//! dealing, so the ceremony stops at the first invalid one and names its dealer.
//!
//! Later changes of the configuration are agreed in the same way, with a [`Proposal`].

mod change;
mod dealing;
mod encryption;
mod entry;
mod error;
mod exchange;
mod roster;
mod signed;
mod steps;
#[cfg(test)]
mod tests;

pub use change::{Baseline, Proposal, describe_change, describe_location};
pub use entry::{CeremonyKey, check_address};
pub use error::{Error, Result};
pub use exchange::Exchange;
pub use roster::Roster;
pub use steps::{
    confirm_genesis, create_dealing, create_roster, finish_ceremony, register_governance_key,
    register_member, register_member_key, register_validator,
};
