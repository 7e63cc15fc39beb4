//! The configurations that follow from a genesis and a chain of proofs (G6).

use serde::{Deserialize, Serialize};

use super::{ConfigurationProof, ProvedConfiguration};
use crate::api::EvidenceVerifier;
use crate::attestation::{check_quorum, verify_attestations};
use crate::error::ensure;
use crate::size_limits::MessageLimits;
use crate::{
    AbsenceCertificate, AbsenceClaim, Assertion, ChainProof, Configuration, CoverageCertificate,
    Error, ExecutionProof, FinalizedBlock, Genesis, GenesisVerifier, Hash, Parameters, Result,
    SignatureSet, Slot, SlotProof, Verifier,
};

/// A configuration whose hash is known from another source than the chain (G7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedConfiguration {
    /// See [`Configuration::get_number`].
    pub number: u64,
    /// See [`Configuration::get_hash`].
    pub hash: Hash,
}

impl TrustedConfiguration {
    /// Returns whether `configuration` has this number and another hash.
    pub fn is_contradicted_by(&self, configuration: &Configuration) -> bool {
        configuration.get_number() == self.number && configuration.get_hash() != self.hash
    }
}

impl From<&Configuration> for TrustedConfiguration {
    fn from(configuration: &Configuration) -> Self {
        Self {
            number: configuration.get_number(),
            hash: configuration.get_hash(),
        }
    }
}

/// Every validator set since the genesis, and the latest configuration.
#[derive(Clone, Debug)]
pub struct ConfigurationHistory {
    verifiers: Vec<GenesisVerifier>,
    trusted: TrustedConfiguration,
    /// `f + 1` signatures count in the sets from that of this configuration on. `None` is the latest.
    pinned_number: Option<u64>,
    highest_max_block_bytes: usize,
    message_limits: MessageLimits,
}

impl ConfigurationHistory {
    /// Returns the history that trusts `genesis` and nothing else.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            verifiers: vec![GenesisVerifier::new(genesis)],
            trusted: TrustedConfiguration::from(&**genesis),
            pinned_number: None,
            highest_max_block_bytes: genesis.get_parameters().max_block_bytes,
            message_limits: MessageLimits::from_configuration(genesis),
        }
    }

    /// Like [`Self::new`], but nothing verifies until proofs lead to `trusted`.
    pub fn with_trusted(genesis: &Genesis, trusted: TrustedConfiguration) -> Result<Self> {
        let history = Self {
            trusted,
            ..Self::new(genesis)
        };
        history.check_trusted_hash(genesis).map(|()| history)
    }

    /// Returns the history with which a saved file is verified. The proofs that the file adds do not
    /// void the `f + 1` signatures in it, since its author could as well omit those proofs.
    pub fn pin_validator_set(&self) -> Self {
        Self {
            pinned_number: Some(self.get_latest().get_number().max(self.trusted.number)),
            ..self.clone()
        }
    }

    /// The configuration with the highest number.
    pub fn get_latest(&self) -> &Configuration {
        self.get_verifier(Slot(u64::MAX)).get_configuration()
    }

    /// The highest limits on a peer message of any proved configuration.
    pub fn get_message_limits(&self) -> MessageLimits {
        self.message_limits
    }

    /// The genesis, unless [`Self::with_trusted`] named a later configuration.
    pub fn get_trusted(&self) -> TrustedConfiguration {
        self.trusted
    }

    /// Requires that the proofs so far lead to [`Self::get_trusted`].
    pub fn check_trusted_number(&self) -> Result<()> {
        let (expected, found) = (self.trusted.number, self.get_latest().get_number());
        ensure!(
            found >= expected,
            "trusted_configuration",
            "its number is {expected}, but the proofs end at configuration {found}"
        );
        Ok(())
    }

    fn check_trusted_hash(&self, configuration: &Configuration) -> Result<()> {
        let TrustedConfiguration { number, hash } = self.trusted;
        ensure!(
            !self.trusted.is_contradicted_by(configuration),
            "trusted_configuration",
            "its hash is {hash}, but the proofs give configuration {number} the hash {}",
            configuration.get_hash()
        );
        Ok(())
    }

    /// Verifies and adds the proof of the configuration after [`Self::get_latest`]. Returns the form
    /// of `proof` to keep.
    pub fn append_proof(&mut self, proof: &ConfigurationProof) -> Result<ConfigurationProof> {
        let latest = self.get_verifier(Slot(u64::MAX));
        let ProvedConfiguration {
            proof,
            configuration,
        } = proof.verify(latest.get_configuration(), latest)?;
        self.check_trusted_hash(&configuration)?;
        (self.verifiers)
            .dedup_by_key(|verifier| verifier.get_configuration().get_coin_public_key());
        let max_block_bytes = configuration.get_parameters().max_block_bytes;
        self.highest_max_block_bytes = self.highest_max_block_bytes.max(max_block_bytes);
        self.message_limits =
            (self.message_limits).raise_to(MessageLimits::from_configuration(&configuration));
        self.verifiers.push(GenesisVerifier::new(&configuration));
        Ok(proof)
    }

    /// Returns a verifier with the validators of `slot`, as far as the proofs so far show. Its
    /// members and parameters are those of `slot` only from the latest configuration on.
    pub fn get_verifier(&self, slot: Slot) -> &GenesisVerifier {
        let count = (self.verifiers)
            .partition_point(|verifier| verifier.get_configuration().get_first_slot() <= slot);
        &self.verifiers[count.saturating_sub(1)]
    }

    /// Like [`Self::get_verifier`], in the form that the `verify` functions take.
    pub fn get_signers(&self, slot: Slot) -> (&Configuration, &dyn Verifier) {
        let verifier = self.get_verifier(slot);
        (verifier.get_configuration(), verifier)
    }

    /// Returns a configuration with the validators of `slot`, if no later proof can change them.
    pub fn find_proved_signers(&self, slot: Slot) -> Option<&Configuration> {
        (slot <= self.get_latest().get_first_slot()).then(|| self.get_signers(slot).0)
    }

    /// See [`ChainProof::verify`].
    pub fn verify_chain_proof(&self, proof: &ChainProof) -> Result<(Slot, Hash)> {
        let (configuration, verifier) = self.get_signers(proof.get_signed_slot());
        let link = proof.verify(configuration, verifier)?;
        self.check_chain_signers(proof)?;
        Ok(link)
    }

    /// Like [`Self::check_signers`], and also accepts a checkpoint from a quorum of its own set.
    fn check_chain_signers(&self, proof: &ChainProof) -> Result<()> {
        let (configuration, _) = self.get_signers(proof.get_signed_slot());
        self.check_signers(match proof {
            ChainProof::Checkpoint(checkpoint) if checkpoint.has_quorum(configuration) => None,
            _ => proof.get_minority_signatures(),
        })
    }

    /// Returns the signatures of `proof` that are void once their set has ended (G7), or `None` if a
    /// quorum has signed its outcomes, so that it verifies for ever.
    pub fn find_minority_signatures<'a>(&self, proof: &'a SlotProof) -> Option<&'a SignatureSet> {
        let signed_slot = match &proof.execution {
            ExecutionProof::Votes { .. } => proof.header.slot,
            ExecutionProof::Chain { proof, .. } => proof.get_signed_slot(),
            ExecutionProof::Attestation { signatures, .. } => return Some(signatures),
        };
        let quorum = self.get_signers(signed_slot).0.get_quorum();
        (proof.get_minority_signatures()).filter(|signatures| signatures.len() < quorum)
    }

    /// G7, for a proof whose signatures are valid. `minority_signatures` is `None` if it has a quorum.
    pub fn check_signers(&self, minority_signatures: Option<&SignatureSet>) -> Result<()> {
        self.check_trusted_number()?;
        let number = (self.pinned_number).unwrap_or(self.get_latest().get_number());
        let mut sets = self.iter_trusted_sets();
        minority_signatures
            .is_none_or(|signatures| {
                sets.any(|configuration| configuration.has_honest_signer(signatures))
            })
            .then_some(())
            .ok_or(Error::EndedSet { number })
    }

    /// Requires that a quorum attests the claim of `certificate`, as for an absence (G7).
    pub fn verify_coverage(&self, certificate: &CoverageCertificate) -> Result<()> {
        self.verify_quorum_attestations(
            &certificate.claim.compute_digest(),
            &certificate.signatures,
        )
    }

    /// Requires that `signatures` prove `assertion` (R9, G7).
    pub fn verify_assertion(&self, assertion: &Assertion, signatures: &SignatureSet) -> Result<()> {
        let digest = assertion.compute_digest();
        if !matches!(assertion, Assertion::Outcomes { .. }) {
            return self.verify_quorum_attestations(&digest, signatures);
        }
        let (configuration, verifier) = self.find_attesters(signatures);
        verify_attestations(&digest, signatures, configuration, verifier)?;
        self.check_signers(Some(signatures))
    }

    fn verify_quorum_attestations(&self, digest: &Hash, signatures: &SignatureSet) -> Result<()> {
        let (configuration, verifier) = self.find_attesters(signatures);
        verify_attestations(digest, signatures, configuration, verifier)?;
        self.check_signers(Some(signatures))?;
        let has_quorum = |set| check_quorum(signatures, set).is_ok();
        let set = self.iter_trusted_sets().find(|set| has_quorum(set));
        check_quorum(signatures, set.unwrap_or(self.get_latest()))
    }

    /// Iterates over the pinned configuration and the later ones, or else over the latest.
    fn iter_trusted_sets(&self) -> impl Iterator<Item = &Configuration> {
        let number = (self.pinned_number).unwrap_or(self.get_latest().get_number());
        let count = (self.verifiers)
            .partition_point(|verifier| verifier.get_configuration().get_number() <= number);
        (self.verifiers[count - 1..].iter()).map(GenesisVerifier::get_configuration)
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
        block.certificate.verify(configuration, verifier)?;
        self.check_signers(None)
    }

    /// An attestation does not name its set, so this returns the latest that has all its signers.
    fn find_attesters(&self, signatures: &SignatureSet) -> (&Configuration, &dyn Verifier) {
        let has_signers = |verifier: &&GenesisVerifier| {
            (signatures.iter())
                .all(|(signer, _)| verifier.get_configuration().has_validator(signer))
        };
        let found = self.verifiers.iter().rfind(has_signers);
        let verifier = found.unwrap_or(self.get_verifier(Slot(u64::MAX)));
        (verifier.get_configuration(), verifier)
    }
}

impl EvidenceVerifier for ConfigurationHistory {
    fn get_parameters(&self) -> Parameters {
        self.get_latest().get_parameters().clone()
    }

    fn get_highest_max_block_bytes(&self) -> usize {
        self.highest_max_block_bytes
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        if let ExecutionProof::Attestation { signatures, .. } = &proof.execution {
            ensure!(
                proof.header.slot <= self.get_latest().get_last_version_1_slot(),
                "execution",
                "slot {} did not run protocol version 1",
                proof.header.slot
            );
            let (configuration, verifier) = self.get_signers(proof.header.slot);
            proof.verify_certificate(configuration, verifier)?;
            proof.verify_execution(|_| self.find_attesters(signatures))?;
        } else {
            proof.verify_with_signers(|slot| self.get_signers(slot))?;
        }
        self.check_signers(self.find_minority_signatures(proof))
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        self.verify_quorum_attestations(&certificate.compute_digest(claim), &certificate.signatures)
    }
}
