//! The `[api]` table of a validator's configuration file.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where and how the API listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The listen address. An address other than loopback requires `tls`.
    pub listen: SocketAddr,
    /// TLS with required client certificates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
}

/// The PEM files of a TLS listener. A running server applies changes to their content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The server's certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// The server's private key.
    pub key_file: PathBuf,
    /// The certificate authorities that issue client certificates.
    pub client_ca_file: PathBuf,
    /// Their revocation lists, at most one for each authority.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_crl_file: Option<PathBuf>,
}

/// Why the listener could not start.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// The address is reachable from other hosts and TLS is not configured.
    #[error(
        "api.listen = \"{0}\" is not a loopback address, so api.tls is required: blocks contain account data"
    )]
    TlsRequired(SocketAddr),
    /// A certificate or key file is unreadable or invalid.
    #[error("api.tls.{setting} = {path:?}: {cause}")]
    TlsFile {
        /// The key in `[api.tls]`.
        setting: &'static str,
        /// Its value.
        path: PathBuf,
        /// What is wrong with the file.
        cause: String,
    },
    /// The operating system refused the socket.
    #[error("cannot listen on api.listen = \"{0}\": {1}")]
    Socket(SocketAddr, io::Error),
}
