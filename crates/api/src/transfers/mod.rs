//! From submitted transfers and looked-up keys to proved results (R7).

mod absences;
pub(crate) mod admission;
mod answer;
pub(crate) mod candidate;
mod id_state;
pub(crate) mod lookup;
mod member_queue;
pub(crate) mod path_cache;
pub(crate) mod path_search;
pub(crate) mod pending;
mod pending_entries;
mod pending_transfer;
pub(crate) mod quota;
mod receipts;
mod search;
pub(crate) mod skipped_repeats;
pub(crate) mod submission;
mod validity;
mod version_3;
