//! Where a key is, and why a call to its token has failed.

use std::path::PathBuf;

use cryptoki::error::Error as TokenError;
use serde::{Deserialize, Serialize};

/// Where a key is. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pkcs11Config {
    /// The vendor's shared library.
    pub module: PathBuf,
    /// The label of the token.
    pub token_label: String,
    /// The label of the key pair.
    pub key_label: String,
    /// A file with the user's PIN, which not every user may read. A byte order mark and a final line
    /// ending are ignored.
    pub pin_file: PathBuf,
}

/// The cause of a failure. No variant of it holds the PIN.
pub(super) type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(super) fn describe_failure(cause: &(dyn std::error::Error + 'static)) -> String {
    match cause.downcast_ref() {
        // The crate's own text for a return value is a paragraph of the standard.
        Some(TokenError::Pkcs11(value, function)) => format!("C_{function:?} returned {value:?}"),
        _ => cause.to_string(),
    }
}
