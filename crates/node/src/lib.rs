//! The validator runtime: it drives `delmora-core` with real clocks, sockets, disks and threads.
//!
//! ```text
//! network -> ingress (one thread per lane) -> consensus <-> job workers
//!                                 API -> consensus <-> WAL
//!                                        consensus <-> ledger -> API
//!                                        consensus <-> repair
//!                                        consensus -> history -> network
//! ```
//!
//! `docs/operations.md` describes the configuration, and `docs/monitoring.md` the metrics.

mod attester;
mod backend;
mod clock;
mod clock_record;
mod config;
mod consensus;
mod copy_detection;
mod disk_health;
mod error;
mod floor_override;
mod health;
mod history;
mod inbox;
mod ingress;
mod jobs;
mod ledger;
mod log_queue;
mod memory;
mod metrics;
mod outgoing;
mod prefetcher;
mod process;
mod recent_checkpoints;
mod recorded_metrics;
mod repair;
mod state;
mod threads;
mod validator;
mod wal;
mod watchdog;

use delmora_api::log_throttle;

pub use config::{Config, HistoryConfig};
pub use error::Error;
pub use floor_override::request_floor_override;
pub use log_queue::QueuedStderr;
pub use outgoing::convert_lane;
pub use process::run_validator;
pub use validator::{Validator, initialize_data_directory};
