//! The settlement agent's key file, which [`SecretKey::load`] reads.

use std::path::Path;

use serde::Serialize;

use crate::file::{FileMode, FormatVersion, create_json};
use crate::{Result, SecretKey};

/// Its default name, and its name in a devnet's directory.
pub const AGENT_KEY_FILE: &str = "agent-key.json";

/// Creates a key file with mode 0600, and returns its new key. Fails if `path` exists.
pub fn create_agent_key(path: &Path) -> Result<SecretKey> {
    #[derive(Serialize)]
    struct KeyFile {
        version: FormatVersion<1>,
        secret_key: SecretKey,
    }
    let file = KeyFile {
        version: FormatVersion,
        secret_key: SecretKey::generate(),
    };
    create_json(path, &file, FileMode::Secret)?;
    Ok(file.secret_key)
}
