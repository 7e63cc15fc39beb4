//! The execution certificates and slot proofs of the highest slots.

use std::collections::BTreeMap;
use std::sync::Arc;

use delmora_types::{ExecutionCertificate, Slot, SlotProof};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// Covers a window on each side of the tip. Older slots have an anchor.
const CACHED_SLOT_COUNT: usize = 128;

#[derive(Clone)]
pub(crate) struct SharedProof {
    pub value: Arc<SlotProof>,
    pub byte_size: usize,
}

#[derive(Default)]
pub(crate) struct ProofEntry {
    pub certificate: SetOnce<ExecutionCertificate>,
    pub proof: SetOnce<SharedProof>,
}

#[derive(Default)]
pub(crate) struct ProofCache(Mutex<BTreeMap<Slot, Arc<ProofEntry>>>);

impl ProofCache {
    pub fn get_entry(&self, slot: Slot) -> Arc<ProofEntry> {
        let mut entries = self.0.lock();
        let entry = entries.entry(slot).or_default().clone();
        if entries.len() > CACHED_SLOT_COUNT {
            entries.pop_first();
        }
        entry
    }

    /// Replaces the entry of `slot` with an empty one.
    pub fn reset_entry(&self, slot: Slot) -> Arc<ProofEntry> {
        self.0.lock().remove(&slot);
        self.get_entry(slot)
    }

    /// A certificate replaces an entry that has fewer signatures, so later proofs have its own.
    pub fn insert_certificate(&self, certificate: ExecutionCertificate) {
        let (slot, mut entry) = (certificate.slot, self.get_entry(certificate.slot));
        let known = (entry.certificate.get().map(|known| &known.signatures))
            .or_else(|| entry.proof.get()?.value.get_minority_signatures());
        if known.is_some_and(|known| known.len() < certificate.signatures.len()) {
            entry = self.reset_entry(slot);
        }
        // An error means that the slot already has one.
        let _ = entry.certificate.set(certificate);
    }
}
