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
//! Under a light load the network thread also does the work of ingress and consensus.
//! An [`Observer`] runs the ledger, the repair and the API alone.
//!
//! `deploy/validator.toml` describes the configuration, and `docs/operations.md` is the runbook.

mod attester;
mod backend;
mod clock;
mod config;
mod consensus;
mod copy_detection;
mod diagnostics;
mod disk_health;
mod error;
mod health;
mod history;
mod inbox;
mod ingress;
mod jobs;
mod ledger;
mod log_queue;
mod memory;
mod metrics;
mod node_state;
mod observer;
mod operator_request;
mod outgoing;
mod prefetcher;
mod process;
mod recent_checkpoints;
mod recorded_metrics;
mod repair;
mod runtime_record;
mod scheduler;
mod signing_status;
mod state;
mod thread_load;
mod threads;
mod validator;
mod wal;
mod watchdog;
mod witnesses;

use delmora_api::log_throttle;

pub use config::{Config, HistoryConfig};
pub use delmora_core::Resume;
pub use error::Error;
pub use log_queue::QueuedStderr;
pub use observer::{Observer, ObserverConfig};
pub use operator_request::{OperatorRequest, RequestError, send_operator_request};
pub use outgoing::convert_lane;
pub use process::{ignore_auxiliary_signals, run_observer, run_validator};
pub use runtime_record::list_runtime_record_paths;
pub use validator::{Validator, initialize_data_directory};
