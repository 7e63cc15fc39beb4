//! Reads the blocks of a validator's data directory, for audits and repairs.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use delmora_banking::verify::ChainSource;
use delmora_client::ProofVerifier;
use delmora_storage::{ArchiveReader, ColdStoreConfig, ProofStore};
use delmora_types::{Genesis, Slot};
use url::Url;

/// Opens the archive of `data_directory`, which must belong to the network of `genesis`.
pub fn open_archive(
    genesis: &Genesis,
    data_directory: &Path,
    cold_store_url: Option<&Url>,
) -> Result<ChainSource> {
    ensure!(data_directory.is_dir(), "it is not a data directory");
    let cold_store = cold_store_url.map(build_cold_store_config);
    let reader = ArchiveReader::open(data_directory, cold_store.as_ref())?;
    let (stored, expected) = (reader.get_network_id(), genesis.get_network_id());
    ensure!(
        stored == expected,
        "it belongs to network_id {stored}, but the genesis has network_id {expected}"
    );
    let first_slot = reader.read_first_local_slot()?;
    ensure!(
        cold_store.is_some() || first_slot == Slot(1),
        "the blocks before slot {first_slot} are not in this directory; pass the validator's cold store with --cold-store URL"
    );
    let last_slot = reader.read_last_slot()?;
    let read_block = move |slot| Ok(reader.read_block(slot)?);
    Ok(ChainSource::from_archive(
        data_directory,
        last_slot,
        read_block,
    ))
}

/// Verifies the configuration proofs of `data_directory`, and adds them to `verifier`.
pub fn add_stored_proofs(verifier: &ProofVerifier, data_directory: &Path) -> Result<()> {
    let proofs = ProofStore::open(data_directory)?.list_proofs(0, usize::MAX);
    verifier.add_proofs(&proofs).context("configurations/")
}

/// The data that [`verify_derived_data`] could not check, because it is absent.
pub struct MissingData {
    pub lacks_permanent_log: bool,
    pub statement_object_count: u64,
}

/// Requires an intact permanent log in `data_directory`, and intact history and statement objects in its
/// cold store. It trusts the blocks, which the caller must verify.
pub fn verify_derived_data(
    genesis: &Genesis,
    data_directory: &Path,
    cold_store_url: Option<&Url>,
) -> Result<MissingData> {
    let cold_store = cold_store_url.map(build_cold_store_config);
    let reader = ArchiveReader::open(data_directory, cold_store.as_ref())?;
    Ok(MissingData {
        lacks_permanent_log: !reader.verify_permanent_log(genesis)?,
        statement_object_count: reader.verify_cold_indexes(genesis)?,
    })
}

fn build_cold_store_config(url: &Url) -> ColdStoreConfig {
    ColdStoreConfig {
        url: url.clone(),
        local_budget_bytes: u64::MAX,
        options: Default::default(),
    }
}
