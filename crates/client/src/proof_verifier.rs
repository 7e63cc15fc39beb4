//! Offline verification of receipts against genesis.

use std::sync::Arc;

use delmora_types::{Genesis, GenesisVerifier, Receipt, Result, SlotProof, Transfer, Verifier};
use parking_lot::Mutex;

const CACHED_SLOT_COUNT: u64 = 1024;

/// Verifies proofs against one genesis. Clients that share it check each slot's certificate once.
pub struct ProofVerifier {
    genesis: Genesis,
    pub(crate) signatures: GenesisVerifier,
    /// Verified certificates by slot modulo the length. An entry stays locked during its
    /// verification, so concurrent responses for one slot wait for one check.
    certificates: Vec<Mutex<Option<Arc<SlotProof>>>>,
}

impl ProofVerifier {
    /// Returns a verifier that trusts `genesis` and nothing else.
    pub fn new(genesis: Genesis) -> Self {
        let certificates = (0..CACHED_SLOT_COUNT).map(|_| Mutex::default()).collect();
        Self {
            signatures: GenesisVerifier::new(&genesis),
            genesis,
            certificates,
        }
    }

    /// Returns the trusted genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Requires that `receipt` proves the inclusion of `transfer`'s body in a finalized block (R7).
    pub fn verify_receipt(&self, transfer: &Transfer, receipt: &Receipt) -> Result<()> {
        if self.accept_receipt(transfer, receipt.clone())?.slot_proof == receipt.slot_proof {
            return Ok(());
        }
        receipt.slot_proof.verify(&self.genesis, &self.signatures)
    }

    /// Returns `receipt` with a verified certificate. If the block's certificate is cached, that one
    /// replaces the receipt's, whose signatures are then neither checked nor kept.
    pub(crate) fn accept_receipt(
        &self,
        transfer: &Transfer,
        mut receipt: Receipt,
    ) -> Result<Receipt> {
        receipt.verify_inclusion(transfer.as_ref())?;
        let mut cached =
            self.certificates[(receipt.header.slot.0 % CACHED_SLOT_COUNT) as usize].lock();
        match &*cached {
            Some(proof)
                if proof.header == receipt.header
                    && proof.get_outcomes_root() == receipt.get_outcomes_root() =>
            {
                receipt.slot_proof = proof.clone()
            }
            _ => {
                receipt.slot_proof.verify(&self.genesis, &self.signatures)?;
                *cached = Some(receipt.slot_proof.clone());
            }
        }
        Ok(receipt)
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
