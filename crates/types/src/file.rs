//! Versioned JSON files.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, PersistError};

use crate::error::ensure;
use crate::{Error, Result};

/// The `version` field of a stored format. Deserialization accepts only `SUPPORTED`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion<const SUPPORTED: u32>;

impl<const SUPPORTED: u32> TryFrom<u32> for FormatVersion<SUPPORTED> {
    type Error = Error;

    fn try_from(version: u32) -> Result<Self> {
        ensure!(
            version == SUPPORTED,
            "version",
            "expected {SUPPORTED}, found {version}"
        );
        Ok(Self)
    }
}

impl<const SUPPORTED: u32> From<FormatVersion<SUPPORTED>> for u32 {
    fn from(_: FormatVersion<SUPPORTED>) -> Self {
        SUPPORTED
    }
}

/// Unix permissions of a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileMode {
    /// Readable by every user.
    Public = 0o644,
    /// Readable by the owner only.
    Secret = 0o600,
}

/// Reads and parses the JSON file at `path`.
pub fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parse_file = || {
        Ok(serde_json::from_reader(io::BufReader::new(File::open(
            path,
        )?))?)
    };
    parse_file().map_err(|error| attach_path(path, error))
}

/// Fails if users outside the owner's group may read `path`.
pub fn check_secret_mode(path: &Path) -> Result<()> {
    let check_mode = || match path.metadata()?.permissions().mode() & 0o777 {
        mode if mode & 0o004 == 0 => Ok(()),
        mode => Err(io::Error::other(format!(
            "mode {mode:04o} lets every user read a secret key; expected 0600"
        ))),
    };
    check_mode().map_err(|error| attach_path(path, error))
}

/// Creates the JSON file at `path` atomically and durably. Fails if `path` exists.
pub fn create_json(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<()> {
    write_json(path, value, mode, NamedTempFile::persist_noclobber)
}

/// Like [`create_json`], but replaces an existing file.
pub fn replace_json(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<()> {
    write_json(path, value, mode, NamedTempFile::persist)
}

fn write_json(
    path: &Path,
    value: &impl Serialize,
    mode: FileMode,
    persist: fn(NamedTempFile, PathBuf) -> Result<File, PersistError>,
) -> Result<()> {
    let create_file = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode as u32))
            .tempfile_in(directory)?;
        file.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())?;
        file.as_file().sync_all()?;
        persist(file, path.clone())?;
        File::open(directory)?.sync_all()
    };
    create_file().map_err(|error| attach_path(path, error))
}

fn attach_path(path: &Path, error: io::Error) -> Error {
    Error::File {
        path: path.to_owned(),
        // A parse error quotes field names of the file, which must not control a terminal.
        reason: error.to_string().replace(char::is_control, "\u{fffd}"),
    }
}
