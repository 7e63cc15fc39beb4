//! The proof of each configuration after the genesis (G6), one file each, kept for ever.

use std::collections::BTreeMap;
use std::path::Path;

use delmora_types::governance::ConfigurationProof;
use delmora_types::{ChainState, Configuration};
use parking_lot::RwLock;

use crate::checksum::{decode_seeded, encode_seeded};
use crate::{Directory, DiskFileSystem, OpenMode, Result};

const DIRECTORY_NAME: &str = "configurations";
/// It names the format's version.
const FILE_PREFIX: &str = "v1-";
const FILE_SUFFIX: &str = ".proof";

/// The configuration proofs of a data directory.
pub struct ProofStore {
    directory: Directory,
    /// By configuration number.
    proofs: RwLock<BTreeMap<u64, ConfigurationProof>>,
}

impl ProofStore {
    /// Takes no lock. A validator that runs on `data_directory` reads new proofs at its next start.
    pub fn open(data_directory: &Path) -> Result<Self> {
        Ok(Self::load(&DiskFileSystem::get_directory(data_directory)?))
    }

    /// Skips each file that is damaged or unreadable. Peers supply its proof again.
    pub(super) fn load(root: &Directory) -> Self {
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

    /// Forgets the first proof that does not follow from `genesis`, as in a directory of another
    /// network, and all later ones. Peers supply them again. It normalizes the others, which
    /// releases through 0.5.0 stored as they had received them.
    pub(super) fn discard_foreign_proofs(mut self, genesis: &Configuration) -> Self {
        let (proofs, mut configuration) = (self.proofs.get_mut(), genesis.clone());
        while let number = configuration.get_number() + 1
            && let Some(proof) = proofs.get_mut(&number)
        {
            match proof.build_configuration(&configuration) {
                Ok(next) => {
                    *proof = proof.normalize_amendment(&configuration);
                    configuration = next;
                }
                Err(error) => {
                    tracing::warn!(number, %error, "a configuration proof is not of this chain");
                    proofs.split_off(&number);
                }
            }
        }
        self
    }

    /// Forgets the first proof that `state` contradicts, as after an override, and all later ones.
    pub(super) fn discard_contradicted_proofs(&self, state: &ChainState) {
        let mut proofs = self.proofs.write();
        let anchored_number = state.get_governance().get_configurations()[0].get_number();
        let mut candidates = proofs.range(anchored_number..);
        if let Some((&number, _)) =
            candidates.find(|(number, proof)| state.contradicts_proof(**number, proof))
        {
            tracing::warn!(
                number,
                "the finalized chain contradicts a stored configuration proof"
            );
            proofs.split_off(&number);
        }
    }

    /// Durably stores the verified proof of configuration `number`, unless one with the same
    /// configuration and amendment and as many signatures is stored. Returns whether it was missing,
    /// damaged, padded, short of a quorum or of another chain.
    pub fn store_proof(&self, number: u64, proof: &ConfigurationProof) -> Result<bool> {
        let get_hash = |proof: &ConfigurationProof| proof.commitment.summary.configuration_hash;
        let is_equivalent = |stored: &ConfigurationProof| {
            get_hash(stored) == get_hash(proof)
                && stored.amendment == proof.amendment
                && stored.certificate.signatures.len() >= proof.certificate.signatures.len()
        };
        if self.proofs.read().get(&number).is_some_and(is_equivalent) {
            return Ok(false);
        }
        self.directory.create_durably()?;
        let name = format!("{FILE_PREFIX}{number:010}{FILE_SUFFIX}");
        self.directory
            .replace_file(&name, &encode_seeded(proof, number))?;
        self.proofs.write().insert(number, proof.clone());
        Ok(true)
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
