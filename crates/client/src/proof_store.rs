//! The configuration proofs that a client keeps between runs.

use std::path::{Path, PathBuf};

use delmora_types::file::{FileMode, FormatVersion, create_json, load_json};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct ProofFile<P> {
    version: FormatVersion<1>,
    proof: P,
}

/// One immutable file for each configuration number, so concurrent processes can only extend it.
pub(crate) struct ProofStore {
    directory: PathBuf,
}

impl ProofStore {
    pub fn new(state_directory: &Path, network_id: Hash) -> Self {
        Self {
            directory: state_directory.join(format!("configurations/{network_id}")),
        }
    }

    fn iter_paths(&self) -> impl Iterator<Item = PathBuf> {
        (1u64..).map(|number| self.directory.join(format!("{number}.json")))
    }

    pub fn load_proofs(&self) -> Result<Vec<ConfigurationProof>> {
        let paths = self.iter_paths().take_while(|path| path.exists());
        let load_proof = |path: PathBuf| match load_json::<ProofFile<_>>(&path) {
            Ok(file) => Ok(file.proof),
            Err(Error::File { path, reason }) => Err(Error::File {
                path,
                reason: format!("{reason}; delete the file to fetch it again"),
            }),
            Err(error) => Err(error),
        };
        paths.map(load_proof).collect()
    }

    /// Writes the missing ones of `proofs`, which start at configuration 1.
    pub fn store_proofs(&self, proofs: &[ConfigurationProof]) -> Result<()> {
        for (path, proof) in self
            .iter_paths()
            .zip(proofs)
            .filter(|(path, _)| !path.exists())
        {
            std::fs::create_dir_all(&self.directory).map_err(|error| self.build_error(error))?;
            let result = create_json(
                &path,
                &ProofFile {
                    version: FormatVersion,
                    proof,
                },
                FileMode::Public,
            );
            // Another process may have stored the same proof first.
            if !path.exists() {
                return result;
            }
        }
        Ok(())
    }

    pub fn build_error(&self, cause: impl ToString) -> Error {
        Error::File {
            path: self.directory.clone(),
            reason: cause.to_string(),
        }
    }
}
