//! Offline verification against the genesis and the configurations that follow from it (G6).

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use delmora_types::api::EvidenceVerifier;
use delmora_types::governance::{ConfigurationHistory, ConfigurationProof, TrustedConfiguration};
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, ChainProof, Configuration, Error, ExecutionProof,
    FinalizedBlock, Genesis, GenesisVerifier, Hash, MemberId, Parameters, Receipt, Result,
    SignatureSet, Slot, SlotCommitment, SlotProof, Transfer, Verifier,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::proof_store::ProofStore;

const CACHED_SLOT_COUNT: u64 = 1024;
/// A correct validator sends fewer steps than a window has slots, since an older slot has an anchor.
const MAX_RECEIVED_STEP_COUNT: usize = 256;

/// Refuses a validator's `proof` that is padded with the steps of later slots. They verify, but a file that
/// holds them can exceed its limit on a line.
pub(crate) fn check_step_count(proof: &SlotProof) -> Result<()> {
    match &proof.execution {
        ExecutionProof::Chain { steps, .. } if steps.len() > MAX_RECEIVED_STEP_COUNT => {
            let count = steps.len();
            let reason = format!("expected at most {MAX_RECEIVED_STEP_COUNT}, found {count}");
            Err(Error::reject_field("steps", reason))
        }
        _ => Ok(()),
    }
}

/// Verifies proofs of one network. Clients that share it check each slot's signatures once, and
/// add the configurations that they learn.
pub struct ProofVerifier {
    genesis: Genesis,
    /// Every submission and result reads it, so a lock would be contended.
    history: ArcSwap<ConfigurationHistory>,
    /// The proofs of `history`. It stays locked while one is added.
    proofs: Mutex<Vec<ConfigurationProof>>,
    store: Option<ProofStore>,
    /// The lowest and highest verified slot that commit to a configuration after the latest known.
    outdated_slots: Mutex<Option<(Slot, Slot)>>,
    /// Verified proofs by slot modulo the length. An entry stays locked during its verification,
    /// so concurrent responses for one slot wait for one check.
    slot_proofs: Vec<Mutex<Option<Arc<SlotProof>>>>,
    /// Signals that an entry of `slot_proofs` is about to change.
    slot_proof_verified: Notify,
    /// The last verified digest of absence claims, with its signatures. The transfers of one response share them.
    verified_absences: Mutex<Option<(Hash, SignatureSet)>>,
    /// See [`Self::take_unconfirmed_hashes`]. `None` unless this verifies saved files.
    unconfirmed_hashes: Option<Mutex<BTreeSet<(Slot, Hash)>>>,
    /// Whether a set that has not ended attests each outcomes root of a protocol version 1 slot in the saved files.
    attested_roots: Mutex<BTreeMap<(Slot, Hash), bool>>,
    /// When a client last asked all its endpoints for configurations. It stays locked while one does.
    pub(crate) synchronized_at: tokio::sync::Mutex<Option<tokio::time::Instant>>,
    /// The first slot of protocol version 4, and the last configuration before it, if there is one.
    switch: OnceLock<(Slot, Option<Configuration>)>,
}

impl ProofVerifier {
    /// Returns a verifier that trusts `genesis` and nothing else, and stores nothing. See [`Self::open`].
    pub fn new(genesis: Genesis) -> Self {
        let switch = match genesis.get_rules().has_permanent_ids() {
            true => OnceLock::from((Slot(1), None)),
            false => OnceLock::new(),
        };
        Self {
            history: ArcSwap::from_pointee(ConfigurationHistory::new(&genesis)),
            proofs: Mutex::default(),
            store: None,
            outdated_slots: Mutex::default(),
            genesis,
            slot_proofs: (0..CACHED_SLOT_COUNT).map(|_| Mutex::default()).collect(),
            slot_proof_verified: Notify::new(),
            verified_absences: Mutex::default(),
            unconfirmed_hashes: None,
            attested_roots: Mutex::default(),
            synchronized_at: Default::default(),
            switch,
        }
    }

    /// Like [`Self::new`], but continues from the configurations in `state_directory`, where clients
    /// store later ones. After a restart, retired validators then cannot pose as the current ones.
    pub fn open(genesis: Genesis, state_directory: &Path) -> Result<Self> {
        let store = ProofStore::new(state_directory, genesis.get_network_id());
        let verifier = Self::new(genesis);
        let stored = store.load_proofs()?;
        verifier
            .add_proofs(&stored)
            .map_err(|error| store.build_error(error))?;
        store.replace_padded_proofs(&stored, &verifier.proofs.lock());
        Ok(Self {
            store: Some(store),
            ..verifier
        })
    }

    /// Makes nothing verify until proofs lead to `trusted`, which clients fetch by themselves. A
    /// quorum of an earlier set then cannot pose as the current validators to a client without state.
    pub fn with_trusted_configuration(self, trusted: TrustedConfiguration) -> Result<Self> {
        let mut history = ConfigurationHistory::with_trusted(&self.genesis, trusted)?;
        for proof in self.proofs.lock().iter() {
            history.append_proof(proof)?;
        }
        self.set_history(history.into());
        Ok(self)
    }

    /// Returns a verifier of saved files that knows what this one does. It also accepts the `f + 1`
    /// signatures of a set that has ended, so nothing is proved until the caller has confirmed
    /// [`Self::take_unconfirmed_hashes`] and [`Self::take_unconfirmed_roots`].
    pub fn create_file_verifier(&self) -> Self {
        let proofs = self.proofs.lock();
        Self {
            history: ArcSwap::new(self.history.load().pin_validator_set().into()),
            proofs: Mutex::new(proofs.clone()),
            unconfirmed_hashes: Some(Mutex::default()),
            switch: self.switch.clone(),
            ..Self::new(self.genesis.clone())
        }
    }

    /// Returns the chain hashes that only `f + 1` signatures of an ended set have stated since the
    /// last call. See [`crate::Client::fetch_chain_hash`].
    pub fn take_unconfirmed_hashes(&self) -> BTreeSet<(Slot, Hash)> {
        let hashes = self.unconfirmed_hashes.as_ref();
        hashes.map_or_else(BTreeSet::new, |hashes| std::mem::take(&mut hashes.lock()))
    }

    /// Like [`Self::take_unconfirmed_hashes`], for the outcomes roots of protocol version 1 slots. See
    /// [`crate::Client::fetch_outcomes_root`].
    pub fn take_unconfirmed_roots(&self) -> BTreeSet<(Slot, Hash)> {
        let roots = std::mem::take(&mut *self.attested_roots.lock()).into_iter();
        (roots.filter_map(|(root, is_confirmed)| (!is_confirmed).then_some(root))).collect()
    }

    /// Confirms the unconfirmed chain hashes that are among `anchored_hashes`, which a quorum has certified.
    pub fn confirm_hashes(&self, anchored_hashes: &BTreeSet<(Slot, Hash)>) {
        if let Some(hashes) = &self.unconfirmed_hashes {
            hashes.lock().retain(|hash| !anchored_hashes.contains(hash));
        }
    }

    /// Replaces [`Error::EndedSet`] by the record of the stated chain hash, in a verifier of files.
    fn defer_confirmation(
        &self,
        error: Error,
        stated: Option<(Slot, Hash)>,
    ) -> Result<(Slot, Hash)> {
        match (&error, &self.unconfirmed_hashes, stated) {
            (Error::EndedSet { .. }, Some(hashes), Some(stated)) => {
                hashes.lock().insert(stated);
                Ok(stated)
            }
            _ => Err(error),
        }
    }

    /// Verifies and adds all consecutive `proofs` or none. Those that are not later than the known
    /// ones are skipped.
    pub fn add_proofs(&self, proofs: &[ConfigurationProof]) -> Result<()> {
        let mut known = self.proofs.lock();
        // Unlike the header's slot, `first_slot` is the same in every proof of a configuration.
        let last_slot = known.last().map(|last| last.amendment.first_slot);
        let new_proofs =
            (proofs.iter()).skip_while(|proof| Some(proof.amendment.first_slot) <= last_slot);
        let (mut history, mut switch, mut verified) = (self.get_history(), None, Vec::new());
        for proof in new_proofs {
            let previous = history.get_latest().clone();
            verified.push(Arc::make_mut(&mut history).append_proof(proof)?);
            let latest = history.get_latest();
            if !previous.get_rules().has_permanent_ids() && latest.get_rules().has_permanent_ids() {
                switch = Some((latest.get_first_slot(), Some(previous)));
            }
        }
        history.check_trusted_number()?;
        if let Some(switch) = switch {
            self.switch.get_or_init(|| switch);
        }
        if !verified.is_empty() {
            known.extend(verified);
            self.set_history(history);
        }
        Ok(())
    }

    /// Like [`Self::add_proofs`], and also verifies the skipped ones, since other readers of their file
    /// trust them. Validators can send different headers and signatures for one configuration.
    pub fn add_carried_proofs(&self, proofs: &[ConfigurationProof]) -> Result<()> {
        self.add_proofs(proofs)?;
        let known = self.proofs.lock();
        let mut differing = proofs
            .iter()
            .filter(|proof| !known.contains(proof))
            .peekable();
        let mut previous = Configuration::clone(&self.genesis);
        for known_proof in known.iter() {
            if differing.peek().is_none() {
                break;
            }
            let next = known_proof.build_configuration(&previous)?;
            let is_match = |proof: &&ConfigurationProof| {
                (proof.build_configuration(&previous))
                    .is_ok_and(|built| built.get_hash() == next.get_hash())
            };
            if let Some(proof) = differing.next_if(is_match) {
                proof.verify(&previous, &GenesisVerifier::new(&previous))?;
            }
            previous = next;
        }
        differing.next().map_or(Ok(()), |proof| {
            let slot = proof.amendment.first_slot;
            Err(Error::reject_field(
                "amendment",
                format!("it does not yield the known configuration of slot {slot}"),
            ))
        })
    }

    fn set_history(&self, history: Arc<ConfigurationHistory>) {
        self.history.store(history.clone());
        *self.outdated_slots.lock() = None;
        // The signers of a cached proof may belong to a set that has ended.
        for entry in &self.slot_proofs {
            (entry.lock()).take_if(|proof| {
                history
                    .check_signers(history.find_minority_signatures(proof))
                    .is_err()
            });
        }
        *self.verified_absences.lock() = None;
    }

    /// Returns the proofs of the configurations after number `after`. Keep them with saved receipts.
    pub fn list_proofs(&self, after: u64) -> Vec<ConfigurationProof> {
        self.proofs
            .lock()
            .get(after as usize..)
            .unwrap_or_default()
            .to_vec()
    }

    pub(crate) fn store_proofs(&self) -> Result<()> {
        self.store
            .iter()
            .try_for_each(|store| store.store_proofs(&self.list_proofs(0)))
    }

    /// Returns the validator sets that are proved so far.
    pub fn get_history(&self) -> Arc<ConfigurationHistory> {
        self.history.load_full()
    }

    /// Returns the latest proved configuration.
    pub fn get_configuration(&self) -> Configuration {
        self.history.load().get_latest().clone()
    }

    /// Like [`Self::get_configuration`], without writing to memory that other threads use.
    pub(crate) fn with_configuration<T>(&self, read: impl FnOnce(&Configuration) -> T) -> T {
        read(self.history.load().get_latest())
    }

    /// Returns whether `member` provably joined under protocol version 4, so that it has no older history.
    pub(crate) fn has_joined_after_switch(&self, member: MemberId) -> bool {
        (self.switch.get()).is_some_and(|(_, previous)| {
            (previous.iter()).all(|previous| previous.find_member(member).is_none())
        })
    }

    /// Returns whether verified slots show that a later configuration has its proof by now.
    pub(crate) fn is_outdated(&self) -> bool {
        let window = self.genesis.get_parameters().window;
        self.outdated_slots
            .lock()
            .is_some_and(|(first, last)| first + window <= last)
    }

    /// Returns whether verified slots show that `slot` is of a configuration after the latest known (G3).
    pub(crate) fn lacks_configuration(&self, slot: Slot) -> bool {
        let window = self.genesis.get_parameters().window;
        (self.outdated_slots.lock()).is_some_and(|(first, _)| first + window < slot)
    }

    /// `commitment` must be proved, which a block's certificate does not do.
    pub(crate) fn record_commitment(&self, slot: Slot, commitment: Option<&SlotCommitment>) {
        let history = self.history.load();
        let latest = history.get_latest();
        if slot >= latest.get_first_slot()
            && commitment.is_some_and(|commitment| {
                commitment.summary.configuration_hash != latest.get_hash()
            })
        {
            let mut slots = self.outdated_slots.lock();
            let (first, last) = slots.unwrap_or((slot, slot));
            *slots = Some((first.min(slot), last.max(slot)));
        }
    }

    /// See [`FinalizedBlock::verify`].
    pub fn verify_block(&self, block: &FinalizedBlock) -> Result<()> {
        self.get_history().verify_block(block)
    }

    /// See [`ChainProof::verify`].
    pub fn verify_chain_proof(&self, proof: &ChainProof) -> Result<(Slot, Hash)> {
        let stated = match proof {
            ChainProof::Checkpoint(checkpoint) => Some((checkpoint.slot, checkpoint.chain_hash)),
            ChainProof::Anchor { .. } => None,
        };
        (self.get_history().verify_chain_proof(proof))
            .or_else(|error| self.defer_confirmation(error, stated))
    }

    fn verify_signatures(&self, proof: &SlotProof) -> Result<()> {
        let (slot, result) = (
            proof.header.slot,
            self.get_history().verify_slot_proof(proof),
        );
        match (proof.get_commitment(), result) {
            (None, result @ (Ok(()) | Err(Error::EndedSet { .. })))
                if self.unconfirmed_hashes.is_some() =>
            {
                let root = (slot, *proof.get_outcomes_root());
                *self.attested_roots.lock().entry(root).or_default() |= result.is_ok();
            }
            (Some(commitment), Err(error)) => {
                let chain_hash = commitment.compute_chain_hash(proof.certificate.block_hash);
                self.defer_confirmation(error, Some((slot, chain_hash)))?;
            }
            (_, result) => result?,
        }
        self.record_commitment(proof.header.slot, proof.get_commitment());
        self.slot_proof_verified.notify_waiters();
        Ok(())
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

    /// Returns whether a quorum has signed the valid `proof`, so that it outlasts its validator set (G7).
    pub fn is_permanent(&self, proof: &SlotProof) -> bool {
        self.history
            .load()
            .find_minority_signatures(proof)
            .is_none()
    }

    /// Leaves `proof` verified. If one with the same header and commitment is cached, it replaces `proof`, whose
    /// signatures are then neither checked nor kept. Each validator sends other signatures.
    /// Only a permanent proof replaces a cached one.
    pub(crate) fn accept_slot_proof(&self, proof: &mut Arc<SlotProof>) -> Result<()> {
        check_step_count(proof)?;
        let mut cached = self.lock_cache_entry(proof.header.slot);
        match &*cached {
            Some(cached)
                if cached.header == proof.header
                    && cached.get_commitment() == proof.get_commitment()
                    && cached.get_outcomes_root() == proof.get_outcomes_root()
                    && (self.is_permanent(cached) || !self.is_permanent(proof)) =>
            {
                *proof = cached.clone();
            }
            _ => {
                self.verify_signatures(proof)?;
                *cached = Some(proof.clone());
            }
        }
        Ok(())
    }

    /// Returns a verified proof of `slot`, once the cache has one.
    pub(crate) async fn wait_for_slot_proof(&self, slot: Slot) -> Arc<SlotProof> {
        loop {
            let verified = self.slot_proof_verified.notified();
            let cached = self.lock_cache_entry(slot).clone();
            match cached.filter(|proof| proof.header.slot == slot) {
                Some(proof) => return proof,
                None => verified.await,
            }
        }
    }

    fn lock_cache_entry(&self, slot: Slot) -> MutexGuard<'_, Option<Arc<SlotProof>>> {
        self.slot_proofs[(slot.0 % CACHED_SLOT_COUNT) as usize].lock()
    }

    /// Returns why the latest proved configuration does not admit `transfer` (S2), or `None` if it does.
    /// Its signature is checked only if `is_signed`.
    pub(crate) fn find_rejection_reason(
        &self,
        transfer: &Transfer,
        is_signed: bool,
    ) -> Option<String> {
        let (transfer, history) = (transfer.as_ref(), self.get_history());
        let verifier = history.get_verifier(Slot(u64::MAX));
        let configuration = verifier.get_configuration();
        let (debtor, creditor) = (transfer.get_debtor_member(), transfer.get_creditor_member());
        let cause = match (
            configuration.find_member(debtor),
            configuration.find_member(creditor),
        ) {
            (None, _) => format!("debtor_member {debtor} does not exist"),
            (_, None) => format!("creditor_member {creditor} does not exist"),
            (Some(info), _) if info.is_suspended => format!("debtor_member {debtor} is suspended"),
            _ if !is_signed || verifier.verify_batch(&[], &[transfer]) => return None,
            _ => format!("the signature is not by the key of debtor_member {debtor}"),
        };
        Some(format!(
            "{cause} in configuration {} of network {}",
            configuration.get_number(),
            configuration.get_network_id()
        ))
    }
}

impl EvidenceVerifier for ProofVerifier {
    fn get_parameters(&self) -> Parameters {
        self.history.load().get_parameters()
    }

    fn get_switch_slot(&self) -> Option<Slot> {
        self.switch.get().map(|(slot, _)| *slot)
    }

    fn get_highest_max_block_bytes(&self) -> usize {
        self.history.load().get_highest_max_block_bytes()
    }

    fn verify_slot_proof(&self, proof: &SlotProof) -> Result<()> {
        let mut cached = self.lock_cache_entry(proof.header.slot);
        if !cached
            .as_deref()
            .is_some_and(|cached| std::ptr::eq(cached, proof) || cached == proof)
        {
            self.verify_signatures(proof)?;
            *cached = Some(Arc::new(proof.clone()));
        }
        Ok(())
    }

    fn verify_absence(&self, claim: &AbsenceClaim, certificate: &AbsenceCertificate) -> Result<()> {
        let attested = Some((
            certificate.compute_digest(claim),
            certificate.signatures.clone(),
        ));
        if *self.verified_absences.lock() != attested {
            self.get_history().verify_absence(claim, certificate)?;
            *self.verified_absences.lock() = attested;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
