//! The configurations that follow from a genesis and a chain of proofs (G6).

use super::ConfigurationProof;
use crate::api::EvidenceVerifier;
use crate::error::ensure;
use crate::{
    AbsenceCertificate, AbsenceClaim, ChainProof, Configuration, FinalizedBlock, Genesis,
    GenesisVerifier, Hash, Parameters, Result, Slot, SlotProof, Verifier,
};

#[derive(Clone, Debug)]
struct Entry {
    verifier: GenesisVerifier,
    /// The start of the last slot before this configuration.
    previous_start_ms: u64,
}

/// Every validator set since the genesis, and the latest configuration.
#[derive(Clone, Debug)]
pub struct ConfigurationHistory {
    entries: Vec<Entry>,
}

impl ConfigurationHistory {
    /// Returns the history that trusts `genesis` and nothing else.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            entries: vec![Entry {
                verifier: GenesisVerifier::new(genesis),
                previous_start_ms: 0,
            }],
        }
    }

    /// The configuration with the highest number.
    pub fn get_latest(&self) -> &Configuration {
        self.get_verifier(Slot(u64::MAX)).get_configuration()
    }

    /// Verifies and adds the proof of the configuration after [`Self::get_latest`].
    pub fn append_proof(&mut self, proof: &ConfigurationProof) -> Result<()> {
        let latest = self.get_verifier(Slot(u64::MAX));
        let configuration = proof.verify(latest.get_configuration(), latest)?;
        (self.entries)
            .dedup_by_key(|entry| entry.verifier.get_configuration().get_coin_public_key());
        self.entries.push(Entry {
            verifier: GenesisVerifier::new(&configuration),
            previous_start_ms: proof.commitment.window_start_ms,
        });
        Ok(())
    }

    /// Returns a verifier with the validators of `slot`, as far as the proofs so far show. Its
    /// members and parameters are those of `slot` only from the latest configuration on.
    pub fn get_verifier(&self, slot: Slot) -> &GenesisVerifier {
        let count = self
            .entries
            .partition_point(|entry| entry.verifier.get_configuration().get_first_slot() <= slot);
        &self.entries[count.saturating_sub(1)].verifier
    }

    /// Like [`Self::get_verifier`], in the form that the `verify` functions take.
    pub fn get_signers(&self, slot: Slot) -> (&Configuration, &dyn Verifier) {
        let verifier = self.get_verifier(slot);
        (verifier.get_configuration(), verifier)
    }

    /// See [`ChainProof::verify`].
    pub fn verify_chain_proof(&self, proof: &ChainProof) -> Result<(Slot, Hash)> {
        let (configuration, verifier) = self.get_signers(proof.get_signed_slot());
        proof.verify(configuration, verifier)
    }

    /// See [`FinalizedBlock::verify`].
    pub fn verify_block(&self, block: &FinalizedBlock) -> Result<()> {
        block.check_consistency()?;
        // The upgrade sets the window, and its proof follows its first blocks. No outcome depends on this check.
        let parameters = self.get_latest().get_parameters();
        if parameters.deduplication_window_ms.is_some() {
            block.check_index_updates(parameters)?;
        }
        let (configuration, verifier) = self.get_signers(block.link.slot);
        block.certificate.verify(configuration, verifier)
    }

    /// An attestation does not name its signers' set. This tries, newest first, each set that had a
    /// slot which started after `time_ms`.
    fn verify_attestation(
        &self,
        time_ms: u64,
        verify: impl Fn(&Configuration, &dyn Verifier) -> Result<()>,
    ) -> Result<()> {
        let first = self
            .entries
            .partition_point(|entry| entry.previous_start_ms <= time_ms)
            - 1;
        let mut results = (self.entries[first..].iter().rev())
            .map(|entry| verify(entry.verifier.get_configuration(), &entry.verifier));
        let newest = results.next().expect("the latest set is always tried");
        newest.or_else(|error| results.find(Result::is_ok).unwrap_or(Err(error)))
    }
}

impl EvidenceVerifier for ConfigurationHistory {
    fn get_parameters(&self) -> Parameters {
        self.get_latest().get_parameters().clone()
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        match proof.get_commitment() {
            Some(_) => proof.verify_with_signers(|slot| self.get_signers(slot)),
            None => {
                // Otherwise a retired set could attest the outcomes of a later slot.
                ensure!(
                    proof.header.slot <= self.get_latest().get_last_version_1_slot(),
                    "execution",
                    "slot {} did not run protocol version 1",
                    proof.header.slot
                );
                let (configuration, verifier) = self.get_signers(proof.header.slot);
                proof.verify_certificate(configuration, verifier)?;
                self.verify_attestation(0, |configuration, verifier| {
                    proof.verify_execution(|_| (configuration, verifier))
                })
            }
        }
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        let window_ms = self.get_parameters().get_deduplication_window_ms();
        let deadline_ms = claim.key.get_deadline_ms(claim.expires_at_ms, window_ms);
        self.verify_attestation(
            deadline_ms.unwrap_or(u64::MAX),
            |configuration, verifier| certificate.verify(claim, configuration, verifier),
        )
    }
}
