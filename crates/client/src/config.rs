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

/// Returns the endpoints of observers. Their indexes are below those of [`Endpoint::make_placeholder_index`].
pub(crate) fn list_observer_endpoints(urls: &[String]) -> Vec<Endpoint> {
    let build_endpoint = |(position, url): (usize, &String)| Endpoint {
        validator: ValidatorIndex(
            Endpoint::make_placeholder_index(position).0 - Configuration::MAX_VALIDATORS as u16,
        ),
        url: url.clone(),
    };
    urls.iter().enumerate().map(build_endpoint).collect()
}

/// Returns how a message names `validator`.
pub(crate) fn describe_validator(validator: ValidatorIndex) -> String {
    match usize::from(u16::MAX - validator.0) / Configuration::MAX_VALIDATORS {
        0 => "the validator".into(),
        1 => "the observer".into(),
        _ => format!("validator {validator}"),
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
    /// The base URLs of observers, nearest first. Blocks, statements, accounts and positions are read
    /// from them, and from `endpoints` if they fail or lag. Without `endpoints` they serve every read,
    /// and nothing can be submitted.
    pub observers: Vec<String>,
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
    /// States that the ids to cancel are those that were signed. Without it, nothing is cancelled for a member
    /// that [has a gateway](Configuration::has_gateway), whose ids can differ from the UETRs. Default: false.
    pub has_ledger_ids: bool,
    /// States that no id names two payments, as a reference without its period does. A receipt that fits this
    /// payment and an equal one of another date then gives `Finalized`, and not `Indeterminate`. Default: false.
    pub has_unique_ids: bool,
}

impl ClientConfig {
    /// Returns the default settings for `endpoints`.
    pub fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            endpoints,
            observers: Vec::new(),
            source_ip: None,
            tls: None,
            submit_timeout: Duration::from_secs(60),
            read_timeout: Duration::from_secs(30),
            max_pending_bytes: 64_000_000,
            max_history_transfer_count: 2_000_000,
            has_ledger_ids: false,
            has_unique_ids: false,
        }
    }
}
