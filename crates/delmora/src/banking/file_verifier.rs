//! What the commands that read saved files share.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use delmora_banking::error::Inconclusive;
use delmora_banking::network::Network;
use delmora_banking::verify::{
    SavedSlot, confirm_chain_hashes, confirm_outcomes_roots, confirm_saved_slots,
};
use delmora_client::ProofVerifier;
use delmora_types::MemberId;

use super::{OfflineArguments, run_until_interrupt, update_configuration};

/// Verifies saved files offline, and asks validators about what their signatures do not prove.
pub struct FileVerifier {
    pub verifier: Arc<ProofVerifier>,
    pub offline: OfflineArguments,
    /// The config file is read once, so that it may be a pipe.
    network: OnceCell<Network>,
}

impl FileVerifier {
    /// Nothing verifies until proofs lead to `trusted_configuration`, and a file may precede it. So those
    /// proofs are fetched first, unless the caller `has_own_proofs`.
    pub fn new(offline: OfflineArguments, has_own_proofs: bool) -> Result<Self> {
        let network = OnceCell::new();
        let verifier = match offline.network.config {
            Some(_) => {
                let loaded = offline.network.load_network()?;
                let trusted_number = loaded.verifier.get_history().get_trusted().number;
                if !has_own_proofs && loaded.get_configuration().get_number() < trusted_number {
                    update_configuration(&loaded)
                        .context("the proof of trusted_configuration is not stored")?;
                }
                network.get_or_init(|| loaded).verifier.clone()
            }
            None => offline.load_verifier()?,
        };
        Ok(Self {
            verifier: verifier.create_file_verifier().into(),
            offline,
            network,
        })
    }

    pub fn load_network(&self) -> Result<&Network> {
        if let Some(network) = self.network.get() {
            return Ok(network);
        }
        let loaded = self.offline.network.load_network()?;
        Ok(self.network.get_or_init(|| loaded))
    }

    /// Requires that the file at `path` belongs to the validators' chain.
    pub fn confirm_chain(&self, path: &Path, saved_slots: &[SavedSlot]) -> Result<()> {
        let network = self.load_network()?;
        run_until_interrupt(confirm_saved_slots(network, saved_slots), "interrupted")
            .with_context(|| path.display().to_string())
    }

    /// Call it before a result is reported.
    pub fn confirm_ended_sets(&self) -> Result<()> {
        let hashes = self.verifier.take_unconfirmed_hashes();
        let roots = self.verifier.take_unconfirmed_roots();
        let Some((slot, _)) = hashes.first().or(roots.first()) else {
            return Ok(());
        };
        let cause = format!(
            "the proof of slot {slot} has only f + 1 signatures of a validator set that has ended"
        );
        ensure!(
            self.offline.genesis.is_none(),
            Inconclusive(format!(
                "{cause}; pass --config instead of --genesis, so that validators confirm it. `delmora transfer status FILE --receipts FILE` adds the proofs with which such receipts verify offline"
            ))
        );
        let confirm_hashes = || {
            let network = self.load_network()?;
            let work = async {
                confirm_chain_hashes(network, hashes).await?;
                confirm_outcomes_roots(network, roots).await
            };
            run_until_interrupt(work, "interrupted")
        };
        confirm_hashes().with_context(|| format!("{cause}, and validators did not confirm it"))
    }

    /// Returns the member of the configured key, or a devnet's first.
    pub fn find_default_member(&self) -> Option<MemberId> {
        let network = (!self.offline.is_offline()).then(|| self.load_network().ok());
        network??.get_default_member()
    }

    /// Returns the directory of the stored configurations.
    pub fn get_state_directory(&self) -> PathBuf {
        (self.network.get()).map_or_else(
            || self.offline.get_state_directory(),
            |network| network.state_directory.clone(),
        )
    }
}
