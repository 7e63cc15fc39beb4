//! The ISO 20022 gateway of one member, on the Rust client. `docs/gateway.md` is its manual.
//!
//! It stores nothing. A payment's id follows from its message, the ledger uses an id at most once, and every
//! final status rests on a verified proof. So gateways may run side by side, and any may be killed.

mod check;
mod config;
mod date_markers;
mod details;
mod directory;
mod feed;
mod gateway;
mod http_error;
mod id_kinds;
mod instruction;
mod json;
mod local_user;
mod open_bytes;
mod payments;
mod reports;
mod routes;
mod server;
mod source;
mod statement_index;
mod statement_reader;
mod status_requests;
mod statuses;
mod work;

pub use check::check_message;
pub use config::{GatewayConfig, TlsFiles};
pub use directory::Directory;
pub use gateway::Gateway;
pub use server::Server;
