//! From submitted transfers and looked-up keys to proved results (R7).

mod absences;
pub(crate) mod admission;
mod answer;
pub(crate) mod block_receipts;
pub(crate) mod candidate;
mod copies;
mod copy_search;
pub(crate) mod current_lookup;
pub(crate) mod decoding;
mod id_state;
pub(crate) mod lookup;
pub(crate) mod path_cache;
pub(crate) mod path_search;
pub(crate) mod pending;
mod receipts;
mod screening;
mod search;
pub(crate) mod skipped_repeats;
pub(crate) mod submission;
mod validity;
mod version_3;
mod waiter;
