//! The one chain of a mock network.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use delmora_execution::MemoryLedger;
use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::dealer::DealtNetwork;
use delmora_types::{
    AbsenceCertificate, AbsenceClaim, Assertion, Batch, Block, CertifiedBlock, ChainLink,
    ChainProof, Checkpoint, CommitCertificate, FinalizedBlock, Manifest, Outcome, ReceiptBuilder,
    Slot, StatementTree, Transfer, TransferKey, ValidatorIndex, View, build_attestation_message,
    build_checkpoint_message, build_commit_message,
};
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct State {
    pub is_halted: bool,
    blocks: Vec<FinalizedBlock>,
    /// The heads after each of `blocks`.
    pub statement_trees: Vec<StatementTree>,
    pending: Vec<Transfer>,
    ledger: Option<MemoryLedger>,
    /// The results of each key in chain order, by whether those occurrences were applied.
    results: HashMap<(TransferKey, bool), Vec<TransferResult>>,
}

pub(super) struct Chain {
    pub keys: DealtNetwork,
    pub state: Mutex<State>,
    /// How far block timestamps are behind the clock.
    pub lag_ms: AtomicU64,
}

impl Chain {
    pub fn new(keys: DealtNetwork) -> Self {
        Self {
            keys,
            state: Mutex::default(),
            lag_ms: AtomicU64::default(),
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
        let batches: Vec<_> = Batch::from_transfers(&std::mem::take(&mut state.pending))
            .into_iter()
            .collect();
        let certified =
            self.certify_block(parent.slot.next(), anchor, batches, genesis.get_quorum());
        let ledger = state
            .ledger
            .get_or_insert_with(|| MemoryLedger::new(genesis));
        let finalized = ledger.append_block(certified);
        state
            .statement_trees
            .push(ledger.state.get_statements().clone());
        for (result, outcome) in build_results(&self.keys, &finalized)
            .into_iter()
            .zip(&finalized.outcomes)
        {
            let key = result
                .transfer
                .as_ref()
                .expect("results hold their transfer")
                .as_ref()
                .get_key();
            state
                .results
                .entry((key, *outcome == Outcome::Applied))
                .or_default()
                .push(result);
        }
        state.blocks.push(finalized);
    }

    pub fn certify_block(
        &self,
        slot: Slot,
        anchor: delmora_types::Hash,
        batches: Vec<Batch>,
        signer_count: usize,
    ) -> CertifiedBlock {
        let digests = batches.iter().map(Batch::get_digest).collect();
        let timestamp_ms = get_unix_time_ms() - self.lag_ms.load(Ordering::Relaxed);
        let manifest = Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, digests)
            .expect("there is at most one batch");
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

    pub fn find_result(&self, key: TransferKey, is_applied: bool) -> Option<TransferResult> {
        self.state
            .lock()
            .results
            .get(&(key, is_applied))?
            .first()
            .cloned()
    }

    /// Returns the use of an id that a validator reports for `claim`: the first that is retained
    /// through the deadline, or else the last of the window before. Of the uses after the deadline,
    /// it finds those of the next window and of the current one, if `has_later_uses`.
    pub fn find_applied_result(
        &self,
        claim: AbsenceClaim,
        has_later_uses: bool,
    ) -> Option<TransferResult> {
        let (state, parameters) = (self.state.lock(), self.keys.genesis.get_parameters());
        let results = state.results.get(&(claim.key, true))?;
        let Some(deadline_ms) = (claim.get_deadline_ms(parameters))
            .filter(|time_ms| *time_ms != AbsenceClaim::UNKNOWN_EXPIRY)
        else {
            return results.last().cloned();
        };
        let (window_ms, now_ms) = (parameters.get_deduplication_window_ms(), get_unix_time_ms());
        let is_searched = move |time_ms: u64| {
            time_ms <= deadline_ms
                || has_later_uses
                    && (time_ms <= deadline_ms + window_ms || time_ms + window_ms >= now_ms)
        };
        let is_within = |window_count: u64| {
            let start_ms = deadline_ms.saturating_sub(window_count * window_ms);
            move |result: &&TransferResult| {
                (result
                    .receipt
                    .iter()
                    .map(|receipt| receipt.header.timestamp_ms))
                .any(|time_ms| time_ms >= start_ms && is_searched(time_ms))
            }
        };
        (results
            .iter()
            .find(is_within(1))
            .or(results.iter().rfind(is_within(2))))
        .cloned()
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
    keys: &DealtNetwork,
    finalized: &FinalizedBlock,
) -> Vec<TransferResult> {
    let (builder, slot_proof) = (ReceiptBuilder::new(finalized), keys.prove_slot(finalized));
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
