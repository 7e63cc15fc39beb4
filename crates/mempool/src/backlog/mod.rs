//! The runs that an origin has accepted, from their members' queues to their batches (D2, D10).

mod deferrals;
mod member_usage;
mod queued;
mod queues;
mod restored;
mod sealing;
mod state;

pub use self::deferrals::DeferralTimes;
pub use self::member_usage::compute_share;
pub use self::queued::get_valid_range_ms;
pub use self::restored::RestoredTransfers;
pub use self::sealing::{Seal, SealRequest};
pub use self::state::Backlog;
