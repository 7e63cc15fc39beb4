//! A validator's own transfers, from their admission to their block. The crate has no I/O, clock or thread.
//!
//! Its unit is the [`Run`]. The [`PendingTable`] admits runs within their members' windows and quotas, and reports
//! what blocks decide about them. The [`Backlog`] queues them by member and seals them into batches,
//! and the [`CopyIndex`] finds the transfers that several origins have sealed.

mod backlog;
mod body_id;
mod copies;
mod pending;
mod quota;
mod run;
mod run_list;
mod selection;
mod signers;
mod window;

pub use backlog::{
    Backlog, DeferralTimes, RestoredTransfers, Seal, SealRequest, compute_share, get_valid_range_ms,
};
pub use body_id::{BodyId, is_decisive, is_refusal, iter_batch_outcomes, to_body_id};
pub use copies::{CopyIndex, HolderId, is_repetitive};
pub use pending::{
    Decision, PendingRun, PendingTable, Placement, Resolution, Verdict, can_be_second_use,
};
pub use quota::{Overload, PendingLimits};
pub use run::Run;
pub use selection::Selection;
pub use window::WindowState;
