//! The directory of public files that participants copy to each other.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use delmora_types::ValidatorIndex;
use delmora_types::file::{FileMode, create_json, load_json};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::roster::RosterFile;
use crate::signed::{Signable, Signed};
use crate::{Error, Result, Roster};

pub(crate) const VALIDATORS: &str = "validators";
pub(crate) const MEMBERS: &str = "members";
pub(crate) const GOVERNANCE_KEYS: &str = "governance-keys";
pub(crate) const DEALINGS: &str = "dealings";
pub(crate) const COMPLAINTS: &str = "complaints";
pub(crate) const CONFIRMATIONS: &str = "confirmations";

/// Limit on a file from another participant. A dealing for 1,024 validators has 410 kB.
const MAX_FILE_BYTES: u64 = 1 << 20;
/// Limit on the roster, which has about 330 bytes per member.
const MAX_ROSTER_BYTES: u64 = 64 << 20;

/// One participant's copy of the exchange directory. Nothing in it is secret or trusted.
#[derive(Clone, Debug)]
pub struct Exchange {
    root: PathBuf,
}

impl Exchange {
    /// Refers to the directory `root`, which is created when the first file is published.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub(crate) fn get_roster_path(&self) -> PathBuf {
        self.root.join("roster.json")
    }

    pub(crate) fn get_path(&self, directory: &str, name: impl std::fmt::Display) -> PathBuf {
        self.root.join(directory).join(format!("{name}.json"))
    }

    /// Reads and validates `roster.json`.
    pub fn load_roster(&self) -> Result<Roster> {
        let path = self.get_roster_path();
        let file: RosterFile = load_bounded(&path, MAX_ROSTER_BYTES)?;
        Roster::from_file(&file).map_err(|error| Error::reject_file(path, error))
    }

    /// Reads every `*.json` file of `directory` and passes it to `check`, in order of file name.
    pub(crate) fn load_all<T: DeserializeOwned, U>(
        &self,
        directory: &str,
        check: impl Fn(T) -> Result<U>,
    ) -> Result<Vec<U>> {
        let directory = self.root.join(directory);
        let listing = fs::read_dir(&directory)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let mut paths: Vec<PathBuf> = match listing {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.map_err(|error| Error::reject_file(&directory, error))?,
        };
        paths.retain(|path| {
            path.extension()
                .is_some_and(|extension| extension == "json")
        });
        paths.sort();
        paths
            .iter()
            .map(|path| load_checked(path, &check))
            .collect()
    }

    /// Reads one file per validator from `directory`, verifies its signature and passes its
    /// content to `check`.
    pub(crate) fn load_signed<T: Signable + DeserializeOwned>(
        &self,
        directory: &str,
        roster: &Roster,
        check: impl Fn(ValidatorIndex, &T) -> Result<()>,
    ) -> Result<Vec<Signed<T>>> {
        let indexes = roster.iter_validators().map(|(index, _)| index.0);
        let indexes: Vec<_> = indexes
            .filter(|index| !self.get_path(directory, index).exists())
            .collect();
        if !indexes.is_empty() {
            return Err(Error::MissingFiles {
                directory: self.root.join(directory),
                indexes,
            });
        }
        (roster.iter_validators())
            .map(|(index, entry)| {
                load_checked(&self.get_path(directory, index), |file: Signed<T>| {
                    file.verify(&entry.public_key)?;
                    check(index, &file.content)?;
                    Ok(file)
                })
            })
            .collect()
    }

    /// Creates the parent directory of a secret file, and requires that it is outside the exchange.
    pub(crate) fn prepare_secret_path(&self, path: &Path) -> Result<()> {
        let path = std::path::absolute(path).map_err(|error| Error::reject_file(path, error))?;
        let directory = create_directory(path.parent().unwrap_or(&path))?;
        if directory.starts_with(create_directory(&self.root)?) {
            let reason = "a key file must be outside the exchange directory, which is public";
            return Err(Error::reject_file(path, reason));
        }
        Ok(())
    }
}

/// Creates `directory` if it is missing and returns its canonical path.
fn create_directory(directory: &Path) -> Result<PathBuf> {
    fs::create_dir_all(directory)
        .and_then(|()| directory.canonicalize())
        .map_err(|error| Error::reject_file(directory, error))
}

/// Creates the file at `path`. Succeeds without writing if it already holds `value`, so that steps
/// can be repeated, and fails if it holds anything else.
pub(crate) fn write_once<T: Serialize + DeserializeOwned + PartialEq>(
    path: &Path,
    value: &T,
    mode: FileMode,
) -> Result<()> {
    if !path.exists() {
        create_directory(path.parent().unwrap_or(path))?;
        Ok(create_json(path, value, mode)?)
    } else if load_bounded::<T>(path, MAX_ROSTER_BYTES).is_ok_and(|existing| existing == *value) {
        Ok(())
    } else {
        Err(Error::reject_file(
            path,
            "the file exists with different content",
        ))
    }
}

fn load_checked<T: DeserializeOwned, U>(path: &Path, check: impl Fn(T) -> Result<U>) -> Result<U> {
    check(load_bounded(path, MAX_FILE_BYTES)?).map_err(|error| Error::reject_file(path, error))
}

fn load_bounded<T: DeserializeOwned>(path: &Path, max_bytes: u64) -> Result<T> {
    let metadata = path
        .metadata()
        .map_err(|error| Error::reject_file(path, error))?;
    if !metadata.is_file() || metadata.len() > max_bytes {
        let reason = format!("expected a regular file of at most {max_bytes} bytes");
        return Err(Error::reject_file(path, reason));
    }
    Ok(load_json(path)?)
}
