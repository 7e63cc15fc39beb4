//! Client settings.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use delmora_types::{Configuration, ValidatorIndex};
use serde::Deserialize;

/// The API address of one validator.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The validator's index, which determines its region.
    pub validator: ValidatorIndex,
    /// The base URL, such as `https://validator-7.example:8000`.
    pub url: String,
}

impl Endpoint {
    /// Returns an index for the endpoint at `position` of a list, whose validator is not known.
    /// Messages omit it, and it shares a region with no other.
    pub fn make_placeholder_index(position: usize) -> ValidatorIndex {
        ValidatorIndex(u16::MAX - (position % Configuration::MAX_VALIDATORS) as u16)
    }
}

/// Returns how a message names `validator`.
pub(crate) fn describe_validator(validator: ValidatorIndex) -> String {
    match usize::from(u16::MAX - validator.0) < Configuration::MAX_VALIDATORS {
        true => "the validator".into(),
        false => format!("validator {validator}"),
    }
}

/// PEM files for mutual TLS.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The authorities that issue the validators' API certificates.
    pub ca_file: PathBuf,
    /// The client's certificate chain.
    pub certificate_file: PathBuf,
    /// The private key of `certificate_file`.
    pub key_file: PathBuf,
}

/// Settings of a [`Client`](crate::Client).
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The validators to use, nearest first. One honest, connected validator among them suffices.
    pub endpoints: Vec<Endpoint>,
    /// The local address of outgoing connections.
    pub source_ip: Option<IpAddr>,
    /// Required by `https` endpoints.
    pub tls: Option<TlsConfig>,
    /// How long a submission is retried before it ends with [`Error::Timeout`]. Default: 60 s.
    pub submit_timeout: Duration,
    /// How long a lookup or block read is retried without progress before it fails. Default: 30 s.
    pub read_timeout: Duration,
    /// The bound on unresolved transfers, past which submissions end with [`Error::QueueFull`]. Default: 64 MB.
    pub max_pending_bytes: usize,
    /// The most transfers of one member's statement before protocol version 4 that are read into memory, at
    /// about 100 bytes each. Beyond it, that member needs dated ids until it has migrated. Default: 2,000,000.
    pub max_history_transfer_count: u64,
}

impl ClientConfig {
    /// Returns the default settings for `endpoints`.
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            endpoints,
            source_ip: None,
            tls: None,
            submit_timeout: Duration::from_secs(60),
            read_timeout: Duration::from_secs(30),
            max_pending_bytes: 64_000_000,
            max_history_transfer_count: 2_000_000,
        }
    }
}
