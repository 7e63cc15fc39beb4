//! The configuration proofs that a client keeps between runs.

use std::path::{Path, PathBuf};

use delmora_types::file::{FileMode, FormatVersion, create_json, load_json, replace_json};
use delmora_types::governance::ConfigurationProof;
use delmora_types::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct ProofFile<P> {
    version: FormatVersion<1>,
    proof: P,
}

/// One file for each configuration number. None is removed, so concurrent processes can only extend it.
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

    /// Rewrites the files whose `stored` proof is not the `normalized` one, as releases through 0.5.0
    /// could write them. A failure is only logged, since such a file is valid.
    pub fn replace_padded_proofs(
        &self,
        stored: &[ConfigurationProof],
        normalized: &[ConfigurationProof],
    ) {
        for (path, (stored, proof)) in self.iter_paths().zip(stored.iter().zip(normalized)) {
            let file = ProofFile {
                version: FormatVersion,
                proof,
            };
            if stored != proof
                && stored.commitment == proof.commitment
                && let Err(error) = replace_json(&path, &file, FileMode::Public)
            {
                tracing::warn!("cannot replace a padded configuration proof: {error}");
            }
        }
    }

    pub fn build_error(&self, cause: impl ToString) -> Error {
        Error::File {
            path: self.directory.clone(),
            reason: cause.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use delmora_types::Parameters;
    use delmora_types::dealer::deal_network;

    use super::*;
    use crate::ProofVerifier;

    /// KB713. Releases through 0.5.0 stored a proof as they had received it.
    #[test]
    fn a_padded_proof_is_kept_without_its_padding() {
        let network = deal_network(1, Parameters::new(0), &[("eu", "host:1")], 2).unwrap();
        let proofs = network.prove_key_changes(2).unwrap();
        let mut padded = proofs.clone();
        (padded[1].amendment.members).splice(..0, network.genesis.get_members().to_vec());
        let verifier = ProofVerifier::new(network.genesis.clone());
        verifier.add_proofs(&padded).unwrap();
        assert_eq!(verifier.list_proofs(0), proofs);
        verifier.add_carried_proofs(&padded).unwrap();

        let directory = tempfile::tempdir().unwrap();
        let store = ProofStore::new(directory.path(), network.genesis.get_network_id());
        store.store_proofs(&padded).unwrap();
        let verifier = ProofVerifier::open(network.genesis, directory.path()).unwrap();
        assert_eq!(verifier.list_proofs(0), proofs);
        assert_eq!(store.load_proofs().unwrap(), proofs);
    }
}
