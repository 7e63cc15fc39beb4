//! Configuration and start-up errors.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};

use delmora_types::ValidatorIndex;
use serde::{Deserialize, Serialize};

/// The `[network]` table of the validator configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The address on which peer connections are accepted.
    pub listen: SocketAddr,
    /// Has no effect. Existing configuration files set it.
    #[serde(default)]
    pub transport: Transport,
    /// The local address of outgoing connections. By default the kernel selects it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_ip: Option<IpAddr>,
    /// `host:port` overrides of the configuration's addresses, keyed by decimal validator index.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<String, String>,
    /// After sockets were ready, they wake the network thread no sooner than this, so that their
    /// messages share one turn. The validator also gathers small verification jobs.
    ///
    /// At 10 ms that saves about a fifth of a validator's CPU time at the
    /// reference load. It is off because it adds about 20 ms to finality; set it where many
    /// validators share a machine (`journal/wake-ups.md`).
    #[serde(default)]
    pub coalescing_interval_ms: u8,
}

/// The value of `network.transport`. Links between validators always use TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", try_from = "String")]
pub enum Transport {
    #[default]
    Tcp,
}

impl TryFrom<String> for Transport {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let cause = match name.as_str() {
            "tcp" => return Ok(Self::Tcp),
            "quic" => "was removed, because it did not clear the backlog of a halt on narrow links",
            _ => "is unknown",
        };
        Err(format!(
            "network.transport {name:?} {cause}; delete the setting, and let peers reach network.listen over TCP"
        ))
    }
}

impl Config {
    /// Validates `peer_addresses`. An index may be that of a validator that joins later.
    pub(crate) fn parse_overrides(&self) -> Result<BTreeMap<ValidatorIndex, String>, StartError> {
        let parse_entry = |(key, address): (String, String)| {
            let index = ValidatorIndex(key.parse().map_err(|_| StartError::InvalidPeerIndex(key))?);
            match address.rsplit_once(':') {
                Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
                    Ok((index, address))
                }
                _ => Err(StartError::InvalidAddress { index, address }),
            }
        };
        self.peer_addresses
            .clone()
            .into_iter()
            .map(parse_entry)
            .collect()
    }
}

/// The reason why a [`Network`](crate::Network) did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A key of `peer_addresses` is not a validator index.
    #[error("network.peer_addresses key {0:?} is not a validator index")]
    InvalidPeerIndex(String),
    /// A validator address is malformed.
    #[error("address {address:?} of validator {index} is not in host:port format")]
    InvalidAddress {
        index: ValidatorIndex,
        address: String,
    },
    /// `listen` or `source_ip` cannot be bound.
    #[error("cannot bind network.{parameter} {address}: {cause}")]
    Bind {
        parameter: &'static str,
        address: String,
        cause: io::Error,
    },
    /// The TLS library rejected the key or the protocol settings.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// The operating system refused a thread or a file descriptor.
    #[error("cannot start the network thread: {0}")]
    Io(#[from] io::Error),
}
