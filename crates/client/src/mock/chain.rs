//! The one chain of a mock network.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use delmora_execution::MemoryLedger;
use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::dealer::DealtNetwork;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, Assertion, Batch, Block, CertifiedBlock, ChainLink,
    ChainProof, ChainStep, Checkpoint, CommitCertificate, Configuration, ExecutionProof,
    FinalizedBlock, Hash, Manifest, Outcome, ReceiptBuilder, Slot, SlotProof, StatementTree,
    Transfer, TransferKey, ValidatorIndex, View, build_attestation_message,
    build_checkpoint_message, build_commit_message, build_execution_message,
};
use parking_lot::Mutex;

/// A block of this age has the execution votes of a quorum.
const QUORUM_AGE_MS: u64 = 50_000;

pub(super) struct State {
    pub is_halted: bool,
    blocks: Vec<FinalizedBlock>,
    /// The heads after each of `blocks`.
    pub statement_trees: Vec<StatementTree>,
    pub proofs: Vec<ConfigurationProof>,
    pending: Vec<Transfer>,
    pub pending_records: Vec<Batch>,
    pub change_count: u64,
    /// How many more submitted transfers reach a block. `None` admits all.
    pub admission_limit: Option<usize>,
    pub ledger: MemoryLedger,
    /// The results of each key in chain order, by whether those occurrences used the id.
    pub results: HashMap<(TransferKey, bool), Vec<TransferResult>>,
    /// The latest outcome of each body, by its hash.
    pub outcomes: HashMap<Hash, (Slot, Outcome)>,
}

pub(super) struct Chain {
    pub keys: DealtNetwork,
    pub state: Mutex<State>,
    /// How far block timestamps are behind the clock.
    pub lag_ms: AtomicU64,
    /// How far they are ahead of it.
    pub lead_ms: AtomicU64,
    /// Whether the receipts of blocks that are stamped in the past lack the votes of a quorum, as fresh ones do.
    pub withholds_quorum: AtomicBool,
}

impl Chain {
    pub fn new(keys: DealtNetwork) -> Self {
        let state = State {
            is_halted: false,
            blocks: Vec::new(),
            statement_trees: Vec::new(),
            proofs: Vec::new(),
            pending: Vec::new(),
            pending_records: Vec::new(),
            change_count: 0,
            admission_limit: None,
            ledger: MemoryLedger::new(&keys.genesis),
            results: HashMap::new(),
            outcomes: HashMap::new(),
        };
        Self {
            keys,
            state: Mutex::new(state),
            lag_ms: AtomicU64::default(),
            lead_ms: AtomicU64::default(),
            withholds_quorum: AtomicBool::default(),
        }
    }

    pub async fn produce_blocks(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_millis(
                self.keys.genesis.get_parameters().slot_interval_ms,
            ))
            .await;
            let state = &mut *self.state.lock();
            if !state.is_halted {
                self.append_block(state);
            }
        }
    }

    pub fn append_lagging_blocks(&self, lags_ms: &[u64]) -> Vec<Slot> {
        let state = &mut *self.state.lock();
        let append_block = |lag_ms: &u64| {
            let previous_lag_ms = self.lag_ms.swap(*lag_ms, Ordering::Relaxed);
            self.append_block(state);
            self.lag_ms.store(previous_lag_ms, Ordering::Relaxed);
            Slot(state.blocks.len() as u64)
        };
        lags_ms.iter().map(append_block).collect()
    }

    fn append_block(&self, state: &mut State) {
        let genesis = &self.keys.genesis;
        let parent = state
            .blocks
            .last()
            .map_or(ChainLink::from_genesis(genesis), |block| block.link);
        let anchor_index = state
            .blocks
            .len()
            .checked_sub(genesis.get_parameters().window as usize);
        let anchor = anchor_index.map_or(genesis.get_network_id(), |index| {
            state.blocks[index].link.chain_hash
        });
        let mut batches = std::mem::take(&mut state.pending_records);
        batches.extend(Batch::from_transfers(&std::mem::take(&mut state.pending)));
        let certified =
            self.certify_block(parent.slot.next(), anchor, batches, genesis.get_quorum());
        let governance = state.ledger.state.get_governance();
        (state.proofs)
            .extend(governance.build_proof(certified.block.get_header(), &certified.certificate));
        let finalized = state.ledger.append_block(certified);
        state
            .statement_trees
            .push(state.ledger.state.get_statements().clone());
        let results = build_results(&finalized, self.prove_slot(&finalized));
        for ((transfer, outcome), result) in finalized.iter_outcomes().zip(results) {
            let is_used = outcome.uses_id();
            state
                .results
                .entry((transfer.get_key(), is_used))
                .or_default()
                .push(result);
            state
                .outcomes
                .insert(transfer.compute_body_hash(), (finalized.link.slot, outcome));
        }
        state.blocks.push(finalized);
    }

    pub fn certify_block(
        &self,
        slot: Slot,
        anchor: Hash,
        batches: Vec<Batch>,
        signer_count: usize,
    ) -> CertifiedBlock {
        let digests = batches.iter().map(Batch::get_digest).collect();
        let timestamp_ms = get_unix_time_ms() + self.lead_ms.load(Ordering::Relaxed)
            - self.lag_ms.load(Ordering::Relaxed);
        let manifest = Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, digests)
            .expect("there are few batches");
        let (view, block_hash) = (View(0), manifest.get_block_hash());
        let signatures = self.keys.sign_message(
            &build_commit_message(&self.keys.genesis.get_network_id(), slot, view, &block_hash),
            signer_count,
        );
        CertifiedBlock {
            block: Block::new(manifest, batches).expect("the digests match"),
            certificate: CommitCertificate {
                slot,
                view,
                block_hash,
                signatures,
            },
        }
    }

    /// Returns the execution votes of `f + 1`, or those of a quorum for a block that is stamped in the past.
    pub fn prove_slot(&self, finalized: &FinalizedBlock) -> Arc<SlotProof> {
        let age_ms = get_unix_time_ms().saturating_sub(finalized.block.get_header().timestamp_ms);
        let has_quorum = (self.lag_ms.load(Ordering::Relaxed) > 0 || age_ms > QUORUM_AGE_MS)
            && !self.withholds_quorum.load(Ordering::Relaxed);
        self.sign_slot_proof(finalized, has_quorum)
    }

    /// Returns the execution votes of a quorum or of `f + 1`.
    pub fn sign_slot_proof(&self, finalized: &FinalizedBlock, has_quorum: bool) -> Arc<SlotProof> {
        let (keys, mut slot_proof) = (&self.keys, self.keys.prove_slot(finalized));
        if let ExecutionProof::Votes { signatures, .. } =
            &mut Arc::make_mut(&mut slot_proof).execution
            && has_quorum
        {
            let (link, block_hash) = (finalized.link, finalized.block.get_block_hash());
            let network_id = keys.genesis.get_network_id();
            let message =
                build_execution_message(&network_id, link.slot, &block_hash, &link.chain_hash);
            *signatures = keys.sign_message(&message, keys.genesis.get_quorum());
        }
        slot_proof
    }

    /// Replaces the execution votes of `proof` by the steps to a checkpoint of the latest slot.
    pub fn pad_slot_proof(&self, proof: &mut SlotProof) {
        let blocks = &self.state.lock().blocks;
        let later_blocks = &blocks[proof.header.slot.0 as usize..];
        let signer_count = self.keys.genesis.get_quorum();
        proof.execution = ExecutionProof::Chain {
            commitment: *proof.get_commitment().expect("the slot has a commitment"),
            steps: later_blocks.iter().map(ChainStep::from).collect(),
            proof: Box::new(self.build_checkpoint(blocks[blocks.len() - 1].link, signer_count)),
        };
    }

    pub fn build_checkpoint(&self, link: ChainLink, signer_count: usize) -> ChainProof {
        let ChainLink {
            slot, chain_hash, ..
        } = link;
        let signatures = self.keys.sign_message(
            &build_checkpoint_message(&self.keys.genesis.get_network_id(), slot, &chain_hash),
            signer_count,
        );
        ChainProof::Checkpoint(Checkpoint {
            slot,
            chain_hash,
            signatures,
        })
    }

    /// Returns the slot that will hold `transfers`.
    pub fn add_transfers(&self, transfers: &[Transfer]) -> Slot {
        let mut state = self.state.lock();
        state.pending.extend_from_slice(transfers);
        Slot(state.blocks.len() as u64).next()
    }

    pub fn get_finalized_slot(&self) -> Slot {
        Slot(self.state.lock().blocks.len() as u64)
    }

    pub fn get_block(&self, slot: Slot) -> Option<FinalizedBlock> {
        self.state
            .lock()
            .blocks
            .get(slot.0.checked_sub(1)? as usize)
            .cloned()
    }

    /// Like [`Self::add_transfers`], within `admission_limit`.
    pub fn admit_transfers(&self, transfers: impl Iterator<Item = Transfer>) {
        let state = &mut *self.state.lock();
        let admitted = Vec::from_iter(transfers.take(state.admission_limit.unwrap_or(usize::MAX)));
        state.admission_limit = state.admission_limit.map(|count| count - admitted.len());
        state.pending.extend(admitted);
    }

    /// Returns the configuration of the next slot.
    pub fn get_configuration(&self) -> Configuration {
        self.state.lock().ledger.state.get_configuration().clone()
    }

    /// Returns an `expired` result that `signer_count` validators attest.
    pub fn attest_absence(&self, claim: AbsenceClaim, signer_count: usize) -> TransferResult {
        let digest = Assertion::Absences(vec![claim]).compute_digest();
        let message = build_attestation_message(&self.keys.genesis.get_network_id(), &digest);
        let signatures = self.keys.sign_message(&message, signer_count);
        TransferResult {
            absence: AbsenceCertificate::build_all(&[claim], &signatures).pop(),
            ..TransferResult::new(claim.key, TransferStatus::Expired)
        }
    }
}

/// Returns a `finalized` result for every transfer of `finalized`.
pub(super) fn build_results(
    finalized: &FinalizedBlock,
    slot_proof: Arc<SlotProof>,
) -> Vec<TransferResult> {
    let builder = ReceiptBuilder::new(finalized);
    let results = finalized
        .block
        .iter_transfers()
        .enumerate()
        .map(|(index, transfer)| TransferResult {
            slot: Some(finalized.link.slot),
            receipt: (builder.build_paths(index))
                .map(|paths| paths.into_receipt(slot_proof.clone())),
            transfer: Some(transfer.to_transfer()),
            ..TransferResult::new(transfer.get_key(), TransferStatus::Finalized)
        });
    results.collect()
}
