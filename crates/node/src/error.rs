//! Reasons why a validator or an observer does not start.

use std::io;
use std::path::PathBuf;

/// Why a validator or an observer did not start. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration file is unreadable or invalid.
    #[error("config file {}: {reason}", path.display())]
    Config { path: PathBuf, reason: String },
    /// The configuration file holds a secret and every user can read it.
    #[error("config file {0}")]
    ConfigMode(delmora_types::Error),
    /// `genesis_file` is unreadable or invalid.
    #[error("cannot load genesis_file: {0}")]
    Genesis(delmora_types::Error),
    /// `key_file` is unreadable or invalid.
    #[error("cannot load key_file: {0}")]
    Keys(delmora_types::Error),
    /// The keys belong to no validator of the genesis.
    #[error("key_file {} does not match genesis_file {}: {cause}; a validator that joins later needs validator_index", key_file.display(), genesis_file.display())]
    KeyMismatch {
        key_file: PathBuf,
        genesis_file: PathBuf,
        cause: delmora_types::Error,
    },
    /// The data directory is locked, belongs to another network or key, or cannot be read.
    #[error(transparent)]
    Storage(#[from] delmora_storage::StorageError),
    /// The WAL cannot be recovered.
    #[error(transparent)]
    Recovery(#[from] delmora_persistence::RecoveryError),
    /// The WAL of a new data directory cannot be written.
    #[error("cannot create the WAL: {0}")]
    FirstStart(delmora_storage::WalError),
    /// `delmora init` was run for a key that has signed.
    #[error("this key has signed on this network, as {} records; after a lost disk, start without `delmora init`", .0.display())]
    KeyHasSigned(PathBuf),
    /// The peer listener cannot start.
    #[error(transparent)]
    Network(#[from] delmora_network::StartError),
    /// The chain has a configuration under which the validator cannot continue.
    #[error(transparent)]
    Stopped(#[from] delmora_core::StopReason),
    /// An observer's `sources`, `source_tls` or `trusted_configuration` is invalid.
    #[error("{setting}: {reason}")]
    Setting {
        setting: &'static str,
        reason: String,
    },
    /// The API listener cannot start.
    #[error(transparent)]
    Api(#[from] delmora_api::BindError),
    /// The operating system refused a thread, a file descriptor or a signal handler.
    #[error("cannot create {resource}: {cause}")]
    System {
        resource: &'static str,
        cause: io::Error,
    },
}

impl Error {
    /// Returns the conversion of a failure to create `resource`.
    pub(crate) fn for_resource(resource: &'static str) -> impl Fn(io::Error) -> Self {
        move |cause| Self::System { resource, cause }
    }
}
