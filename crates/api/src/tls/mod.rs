//! TLS with required client certificates, whose files can change while the server runs.

pub(crate) mod acceptor;
mod certificate;
mod files;
mod hierarchy;
pub(crate) mod monitor;
mod name;
mod revocations;
mod verifier;
