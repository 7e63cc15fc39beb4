//! Offline verification of receipts against genesis.

use std::sync::Arc;

use delmora_types::api::{EvidenceVerifier, TransferResult, Verdict};
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, Genesis, GenesisVerifier, Hash, Parameters, Receipt, Result,
    SlotProof, Transfer, Verifier,
};
use parking_lot::{Mutex, MutexGuard};

const CACHED_SLOT_COUNT: u64 = 1024;

/// Verifies proofs against one genesis. Clients that share it check each slot's signatures once.
pub struct ProofVerifier {
    genesis: Genesis,
    pub(crate) signatures: GenesisVerifier,
    /// Verified proofs by slot modulo the length. An entry stays locked during its verification,
    /// so concurrent responses for one slot wait for one check.
    slot_proofs: Vec<Mutex<Option<Arc<SlotProof>>>>,
    /// The last verified digest of absence claims. The transfers of one response share it.
    absence_digest: Mutex<Option<Hash>>,
}

impl ProofVerifier {
    /// Returns a verifier that trusts `genesis` and nothing else.
    pub fn new(genesis: Genesis) -> Self {
        Self {
            signatures: GenesisVerifier::new(&genesis),
            genesis,
            slot_proofs: (0..CACHED_SLOT_COUNT).map(|_| Mutex::default()).collect(),
            absence_digest: Mutex::default(),
        }
    }

    /// Returns the trusted genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Requires that `receipt` proves that the body of `transfer` took effect in its slot (R7).
    pub fn verify_receipt(&self, transfer: &Transfer, receipt: &Receipt) -> Result<()> {
        receipt.verify_inclusion(transfer.as_ref())?;
        self.verify_slot_proof(receipt)
    }

    /// Leaves `receipt` with a verified slot proof. If one of the same results is cached, it replaces
    /// the receipt's, whose signatures are then neither checked nor kept.
    pub(crate) fn accept_slot_proof(&self, receipt: &mut Receipt) -> Result<()> {
        let mut cached = self.lock_cache_entry(receipt);
        match &*cached {
            Some(proof)
                if proof.header == receipt.header
                    && proof.get_outcomes_root() == receipt.get_outcomes_root() =>
            {
                receipt.slot_proof = proof.clone();
            }
            _ => {
                receipt.slot_proof.verify(&self.genesis, &self.signatures)?;
                *cached = Some(receipt.slot_proof.clone());
            }
        }
        Ok(())
    }

    /// Returns what `result` proves about `submitted`. See [`Self::accept_slot_proof`].
    pub(crate) fn accept_result(
        &self,
        submitted: &Transfer,
        result: &mut TransferResult,
    ) -> Result<Option<Verdict>> {
        if let Some(receipt) = &mut result.receipt {
            self.accept_slot_proof(receipt)?;
        }
        result.verify(submitted.as_ref(), self)
    }

    fn lock_cache_entry(&self, proof: &SlotProof) -> MutexGuard<'_, Option<Arc<SlotProof>>> {
        self.slot_proofs[(proof.header.slot.0 % CACHED_SLOT_COUNT) as usize].lock()
    }

    /// Returns why no valid block can hold `transfer` (S2), or `None` if one can.
    pub(crate) fn find_rejection_reason(&self, transfer: &Transfer) -> Option<String> {
        let transfer = transfer.as_ref();
        for (field, member) in [
            ("debtor_member", transfer.get_debtor_member()),
            ("creditor_member", transfer.get_creditor_member()),
        ] {
            if self.genesis.find_member_index(member).is_none() {
                return Some(format!("{field} {member} is not in genesis"));
            }
        }
        let is_signed = self.signatures.verify_batch(&[], &[transfer]);
        (!is_signed).then(|| {
            format!(
                "signature is not valid for debtor_member {} on network {}",
                transfer.get_debtor_member(),
                self.genesis.get_network_id()
            )
        })
    }
}

impl EvidenceVerifier for ProofVerifier {
    fn get_parameters(&self) -> &Parameters {
        self.genesis.get_parameters()
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        let mut cached = self.lock_cache_entry(proof);
        if !cached
            .as_deref()
            .is_some_and(|cached| std::ptr::eq(cached, proof) || cached == proof)
        {
            proof.verify(&self.genesis, &self.signatures)?;
            *cached = Some(Arc::new(proof.clone()));
        }
        Ok(())
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        let digest = Some(certificate.compute_digest(claim));
        if *self.absence_digest.lock() != digest {
            certificate.verify(claim, &self.genesis, &self.signatures)?;
            *self.absence_digest.lock() = digest;
        }
        Ok(())
    }
}
