//! Performs the core's storage requests, and rebuilds the core from storage.
//!
//! Nothing here has a thread or a clock. Each operation is a step that can be repeated after a
//! failure: the node runs the steps on its threads, and the simulator calls them in a drawn order.

mod finalizer;
mod first_start;
mod group_commit;
mod history;
mod refusals;
mod restart;
mod undecided_filter;
mod wal_payload;

pub use finalizer::{BlockStore, Finalizer, LedgerProgress, LedgerTask};
pub use first_start::log_first_start;
pub use group_commit::{GroupWriter, MAX_GROUP_BYTES, WalGroup};
pub use history::{
    EncodedReply, LedgerHistory, build_gap_report, find_check_scope, store_restoration,
};
pub use restart::{Recovered, RecoveryError, recover_replica, recover_wal};
