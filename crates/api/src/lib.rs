//! The HTTP API of a validator: admission of transfers, receipts, block streams and health.
//!
//! The runtime provides a [`Backend`], creates an [`Api`], passes it every finalized block and
//! serves it with a [`Server`]. `docs/api.md` describes the endpoints.

mod access;
mod attestations;
mod backend;
mod block_source;
mod block_stream;
mod body_writer;
mod chain;
mod config;
mod error;
mod finality_maximum;
mod follower_queue;
mod format;
mod handle;
mod isolation;
mod limits;
mod listener;
pub mod log_throttle;
mod metrics;
mod proof_cache;
mod proof_watch;
mod proofs;
mod record_throttle;
mod records;
mod routes;
mod shared_absences;
mod slot_proofs;
mod state;
mod statement_stream;
mod tls;
mod transfers;
mod usage;

pub use backend::{
    Attester, Backend, BackendError, ChainReader, HealthReporter, ReceiptSource, Submitter,
};
pub use config::{BindError, Config, TlsConfig};
pub use handle::Api;
pub use limits::Limits;
pub use listener::server::Server;
pub use tls::acceptor::{Acceptor, ClientChain};
pub use transfers::skipped_repeats::SKIPPED_REPEAT_BYTES;
