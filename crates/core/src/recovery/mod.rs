//! Recovery (R3-R6, R10-R12): pulling and serving data, exchanging statuses and state, rejoining
//! and syncing.

mod fetcher;
mod proof_chain;
mod rejoin;
mod reply_delays;
mod request_window;
mod send_times;
mod server;
mod state_exchange;
mod status;
mod sync;

pub(crate) use self::fetcher::Fetcher;
pub(crate) use self::fetcher::requests::{
    fetch_certificates, get_fetch_start_ms, send_due_requests,
};
pub(crate) use self::proof_chain::ProofChain;
pub(crate) use self::rejoin::{PeerWatermarks, Rejoin, RestoredRejoin};
pub(crate) use self::request_window::Arrival;
pub(crate) use self::server::Server;
pub(crate) use self::state_exchange::StateExchange;
pub(crate) use self::status::StatusSchedule;
pub(crate) use self::sync::Synchronizer;
pub use self::sync::{
    GapRules, GapVerifier, History, StateRefusal, build_sync_reply, get_anchored_state_slot,
    get_default_serving_rate, get_max_block_restoration_bytes, get_max_key_list_bytes,
    get_max_range_sync_bytes, get_max_replayed_lag, get_restoration_pause_ms, restore_state,
    start_partial_snapshot,
};
