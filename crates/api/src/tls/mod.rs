//! TLS with required client certificates, whose files can change while the server runs.

pub(crate) mod acceptor;
mod ancestors;
mod certificate;
mod files;
pub(crate) mod monitor;
mod name;
mod revocations;
mod verifier;
