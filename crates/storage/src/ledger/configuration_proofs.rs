//! The proof of each configuration after the genesis (G6), one file each, kept for ever.

use std::collections::BTreeMap;
use std::path::Path;

use delmora_types::governance::ConfigurationProof;
use parking_lot::RwLock;

use crate::checksum::{decode_seeded, encode_seeded};
use crate::{Directory, DiskFileSystem, OpenMode, Result};

const DIRECTORY_NAME: &str = "configurations";
/// It names the format's version.
const FILE_PREFIX: &str = "v1-";
const FILE_SUFFIX: &str = ".proof";

/// Stores the verified proof of configuration `number`, and returns whether it was missing or damaged.
/// A validator that runs on `data_directory` reads it at its next start.
pub fn store_configuration_proof(
    data_directory: &Path,
    number: u64,
    proof: &ConfigurationProof,
) -> Result<bool> {
    let store = ProofStore::open(&DiskFileSystem::get_directory(data_directory)?);
    let is_missing = !store.proofs.read().contains_key(&number);
    store.store_proof(number, proof)?;
    Ok(is_missing)
}

pub(super) struct ProofStore {
    directory: Directory,
    /// By configuration number.
    proofs: RwLock<BTreeMap<u64, ConfigurationProof>>,
}

impl ProofStore {
    /// Skips each file that is damaged or unreadable. Peers supply its proof again.
    pub fn open(root: &Directory) -> Self {
        let directory = root.get_subdirectory(DIRECTORY_NAME);
        let read_proof = |name: &String| {
            let number = name
                .strip_prefix(FILE_PREFIX)?
                .strip_suffix(FILE_SUFFIX)?
                .parse()
                .ok()?;
            let bytes = directory
                .open_file(name, OpenMode::Read)
                .and_then(|file| file.read_all());
            let proof = bytes.ok().and_then(|bytes| decode_seeded(&bytes, number));
            if proof.is_none() {
                tracing::warn!(path = %directory.get_file_path(name).display(), "a configuration proof is damaged");
            }
            Some((number, proof?))
        };
        let proofs = directory
            .list_files()
            .unwrap_or_default()
            .iter()
            .filter_map(read_proof)
            .collect();
        Self {
            directory,
            proofs: RwLock::new(proofs),
        }
    }

    /// Durably stores the verified proof of configuration `number`, unless one is stored.
    pub fn store_proof(&self, number: u64, proof: &ConfigurationProof) -> Result<()> {
        if self.proofs.read().contains_key(&number) {
            return Ok(());
        }
        self.directory.create_durably()?;
        let name = format!("{FILE_PREFIX}{number:010}{FILE_SUFFIX}");
        self.directory
            .replace_file(&name, &encode_seeded(proof, number))?;
        self.proofs.write().insert(number, proof.clone());
        Ok(())
    }

    /// Returns consecutive proofs, from that of configuration `after + 1`.
    pub fn list_proofs(&self, after: u64, max_count: usize) -> Vec<ConfigurationProof> {
        let proofs = self.proofs.read();
        (after..u64::MAX)
            .map_while(|previous| proofs.get(&(previous + 1)).cloned())
            .take(max_count)
            .collect()
    }
}
