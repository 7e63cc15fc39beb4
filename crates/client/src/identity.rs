//! Payment identity. Under protocol version 4 the ledger decides every id, so one submission or one lookup
//! suffices. These modules add what it cannot know: the ids that versions 2 and 3 paid and then forgot.

mod context;
mod debits;
mod decision;
mod history;
mod markers;
mod migration;
mod post_dated;
mod submission;

pub(crate) use context::Identity;
pub use context::MigrationProgress;
pub(crate) use decision::Selection;
pub(crate) use markers::encode_marker;
pub(crate) use submission::{Caller, Submissions};
