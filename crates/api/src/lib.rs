//! The HTTP API of a validator: admission of transfers, receipts, block streams and health.
//!
//! The runtime implements [`Backend`], creates an [`Api`], passes it every finalized block and
//! serves it with a [`Server`]. `docs/api.md` describes the endpoints.

mod admission;
mod backend;
mod block_stream;
mod chain;
mod config;
mod error;
mod format;
mod limits;
mod metrics;
mod pending;
mod proofs;
mod quota;
mod receipts;
mod routes;
mod scheduler;
mod server;
mod slot_proofs;
mod state;
mod tls;

pub use backend::{Backend, BackendError};
pub use config::{Config, TlsConfig};
pub use limits::Limits;
pub use server::{BindError, Server};
pub use state::Api;
