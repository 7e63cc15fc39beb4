//! Rebuilds the configuration proofs of a data directory from its blocks (G6).

use std::path::Path;

use anyhow::{Result, ensure};
use delmora_client::ProofVerifier;
use delmora_storage::ProofStore;
use delmora_types::Genesis;
use url::Url;

use super::source::{Source, build_cold_store_config};
use crate::output::create_progress_bar;

/// Verifies each proof from `genesis` and stores it at once, unless `data_directory` has it.
/// Returns the configuration numbers of the stored proofs.
pub fn rebuild_proofs(
    genesis: &Genesis,
    data_directory: &Path,
    cold_store_url: Option<Url>,
) -> Result<Vec<u64>> {
    ensure!(data_directory.is_dir(), "it is not a data directory");
    let cold_store = cold_store_url.as_ref().map(build_cold_store_config);
    let mut source = Source::open(data_directory, genesis, cold_store.as_ref())?;
    // Another network's genesis would accept no change in these blocks, and so miss no proof.
    if let Source::Archive { reader, .. } = &source {
        let (stored, expected) = (reader.get_network_id(), genesis.get_network_id());
        ensure!(
            stored == expected,
            "it belongs to network_id {stored}, but the genesis has network_id {expected}"
        );
    }
    let store = ProofStore::open(data_directory)?;
    let verifier = ProofVerifier::new(genesis.clone());
    let progress_bar = create_progress_bar(source.estimate_slot_count(), "slots");
    let (mut number, mut stored_numbers) = (0, Vec::new());
    while source.read_item(&verifier)?.is_some() {
        for proof in verifier.list_proofs(number) {
            number += 1;
            if store.store_proof(number, &proof)? {
                stored_numbers.push(number);
            }
        }
        progress_bar.inc(1);
    }
    Ok(stored_numbers)
}
