//! TLS with required client certificates, whose files can change while the server runs.

pub(crate) mod acceptor;
mod authorities;
mod certificate;
mod files;
pub(crate) mod monitor;
mod revocations;
mod verifier;
