//! Recomputes the outcomes from slot 1 (R7), and checks every transfer's signature (S2).

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, bail, ensure};
use delmora_execution::execute_hashed_block;
use delmora_types::{
    BlockHashes, ChainState, FinalizedBlock, Genesis, GenesisVerifier, IndexEntry, IndexUpdate,
    Outcome, SwitchRules, TransferKey, Verifier,
};

use super::id_index::{IdIndex, IndexSizes};
use crate::ordered_tasks::OrderedTasks;

const UPDATES_PER_REQUEST: usize = 4096;
/// Up to 59 MB, which lets execution continue during a flush.
const MAX_QUEUED_REQUESTS: usize = 256;

/// What an audit checks beyond certificates, hashes and links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplayMode {
    /// Every outcome.
    Outcomes,
    /// Every outcome, and every transfer's signature.
    OutcomesAndSignatures,
}

type KeySet = HashSet<TransferKey, ahash::RandomState>;

/// The arguments of a call on the [`IdIndex`].
enum IndexRequest {
    Insert(Vec<IndexUpdate>, Option<u64>),
    Find(Vec<TransferKey>, SyncSender<Vec<(TransferKey, IndexEntry)>>),
}

fn serve_requests(mut index: IdIndex, requests: Receiver<IndexRequest>) -> Result<IdIndex> {
    for request in requests {
        match request {
            IndexRequest::Insert(updates, time_ms) => index.insert_updates(&updates, time_ms)?,
            IndexRequest::Find(keys, reply) => _ = reply.send(index.find_entries(&keys)?),
        }
    }
    Ok(index)
}

/// Returns the keys whose entries `block` needs, if its outcomes are true.
///
/// A key that is used has none, which [`IdIndex::insert_updates`] checks. An expired or early transfer
/// reads none. If an outcome is false, execution contradicts it or that check fails.
fn list_required_keys(block: &FinalizedBlock) -> KeySet {
    use Outcome::{Applied, Early, Expired, LimitExceeded};
    let reads_entries = |outcome| !matches!(outcome, Applied | LimitExceeded | Expired | Early);
    if !block.outcomes.iter().copied().any(reads_entries) {
        return KeySet::default();
    }
    let readers = (block.iter_outcomes()).filter(|(_, outcome)| reads_entries(*outcome));
    let mut keys: KeySet = (readers.flat_map(|(transfer, _)| transfer.iter_index_keys())).collect();
    for (transfer, outcome) in block.iter_outcomes() {
        if outcome.uses_id() {
            keys.remove(&transfer.get_key());
        }
    }
    keys
}

/// A block whose keys are looked up while the previous one executes.
struct PendingBlock {
    block: FinalizedBlock,
    hashes: BlockHashes,
    keys: KeySet,
    /// The entries of `keys` before the previous block. `None` without keys.
    lookup: Option<Receiver<Vec<(TransferKey, IndexEntry)>>>,
}

/// Executes blocks on the calling thread. The index and the signatures use other threads, and an
/// error can surface in a later call.
pub(super) struct Replay {
    state: Arc<ChainState>,
    /// Those of the last executed block.
    last_updates: Vec<IndexUpdate>,
    preparations: OrderedTasks<PendingBlock>,
    pending: Option<PendingBlock>,
    index_requests: SyncSender<IndexRequest>,
    index_thread: Option<JoinHandle<Result<IdIndex>>>,
    /// `None` with [`ReplayMode::Outcomes`].
    signature_checks: Option<OrderedTasks<Result<()>>>,
}

impl Replay {
    pub fn start(genesis: &Genesis, mode: ReplayMode) -> Result<Self> {
        // Unlike /tmp, /var/tmp is never held in memory.
        let directory = std::env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from);
        let index = IdIndex::new(IndexSizes::DEFAULT, directory);
        let (index_requests, receiver) = sync_channel(MAX_QUEUED_REQUESTS);
        let builder = thread::Builder::new().name("replay-index".into());
        Ok(Self {
            state: ChainState::from_genesis(genesis).into(),
            last_updates: Vec::new(),
            preparations: OrderedTasks::default(),
            pending: None,
            index_requests,
            index_thread: Some(builder.spawn(move || serve_requests(index, receiver))?),
            signature_checks: (mode == ReplayMode::OutcomesAndSignatures)
                .then(OrderedTasks::default),
        })
    }

    fn join_index(thread: Option<JoinHandle<Result<IdIndex>>>) -> Result<IdIndex> {
        let result = thread.context("the replay has failed")?.join();
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Returns the error with which the thread of the index has ended.
    fn take_index_error(&mut self) -> anyhow::Error {
        let result = Self::join_index(self.index_thread.take());
        result.err().expect("only an error ends the thread early")
    }

    fn send_request(&mut self, request: IndexRequest) -> Result<()> {
        (self.index_requests.send(request)).map_err(|_| self.take_index_error())
    }

    fn wait_for_entries(
        &mut self,
        pending: &PendingBlock,
    ) -> Result<HashMap<TransferKey, IndexEntry, ahash::RandomState>> {
        let Some(lookup) = &pending.lookup else {
            return Ok(HashMap::default());
        };
        let earlier = lookup.recv().map_err(|_| self.take_index_error())?;
        let later = (self.last_updates.iter())
            .filter(|update| pending.keys.contains(&update.key))
            .map(|update| (update.key, update.entry));
        Ok(earlier.into_iter().chain(later).collect())
    }

    fn start_signature_check(&mut self, block: &FinalizedBlock) -> Result<()> {
        let Some(checks) = &mut self.signature_checks else {
            return Ok(());
        };
        while checks.is_full() {
            checks.take_result().transpose()?;
        }
        let verifier = GenesisVerifier::new(self.state.get_configuration());
        let block = block.block.clone();
        checks.start_task(block.get_byte_size(), move || {
            ensure!(
                verifier.verify_batch(&[], &Vec::from_iter(block.iter_transfers())),
                "slot {}: a transfer has an invalid signature or an unknown member",
                block.get_header().slot
            );
            Ok(())
        });
        Ok(())
    }

    /// Prepares `block` on another thread, and executes earlier ones.
    pub fn add_block(&mut self, block: FinalizedBlock) -> Result<()> {
        while self.preparations.is_full() && self.advance_pipeline()? {}
        let state = self.state.clone();
        let byte_count = block.block.get_byte_size();
        self.preparations
            .start_task(byte_count, move || PendingBlock {
                hashes: BlockHashes::compute(&block, state.get_id_rules(), state.get_statements()),
                keys: list_required_keys(&block),
                lookup: None,
                block,
            });
        Ok(())
    }

    /// Starts the lookups of the next block, and executes the previous one. Returns whether there was a next one.
    fn advance_pipeline(&mut self) -> Result<bool> {
        let mut next = self.preparations.take_result();
        if let Some(next) = next.as_mut().filter(|next| !next.keys.is_empty()) {
            let (keys, (sender, receiver)) = (next.keys.iter().copied().collect(), sync_channel(1));
            self.send_request(IndexRequest::Find(keys, sender))?;
            next.lookup = Some(receiver);
        }
        if let Some(previous) = std::mem::replace(&mut self.pending, next) {
            self.check_block(&previous)?;
        }
        Ok(self.pending.is_some())
    }

    fn check_block(&mut self, pending: &PendingBlock) -> Result<()> {
        let block = &pending.block;
        let (slot, expected_slot) = (block.link.slot, self.state.get_link().slot.next());
        ensure!(
            slot == expected_slot,
            "slot {slot}: --replay needs the chain from slot 1, and slot {expected_slot} is missing"
        );
        self.start_signature_check(block)?;
        let entries = self.wait_for_entries(pending)?;
        let hashes = Some(&pending.hashes);
        let Ok(mut executed) = execute_hashed_block(&self.state, &block.block, hashes, &entries);
        let replayed = executed.to_finalized(block.certificate.clone());
        if replayed.link != block.link {
            // G9: the recomputed outcomes, under the rules of a quorum that ran release 0.4.0.
            executed = self.state.repeat_block(&replayed, SwitchRules::InForce);
        }
        if executed.state.get_link() != block.link {
            let mut pairs = block.outcomes.iter().zip(&replayed.outcomes).enumerate();
            match pairs.find(|(_, (stated, replayed))| stated != replayed) {
                Some((index, (stated, replayed))) => bail!(
                    "slot {slot}: the transfer at index {index} has the outcome {stated:?}, but the replay yields {replayed:?}"
                ),
                None => bail!(
                    "slot {slot}: the replay yields chain hash {}, not {}",
                    replayed.link.chain_hash,
                    block.link.chain_hash
                ),
            }
        }
        let extension_count = (replayed.execution).map_or(0, |record| record.extensions.len());
        let updates = &executed.index_updates;
        let (insertions, extensions) = updates.split_at(updates.len() - extension_count);
        let start_ms = self.state.get_next_start_ms();
        for (updates, absent_at_ms) in [(insertions, Some(start_ms)), (extensions, None)] {
            for chunk in updates.chunks(UPDATES_PER_REQUEST) {
                self.send_request(IndexRequest::Insert(chunk.to_vec(), absent_at_ms))?;
            }
        }
        (self.state, self.last_updates) = (executed.state.into(), executed.index_updates);
        Ok(())
    }

    /// Completes the checks of all blocks. Nothing is established before it succeeds.
    pub fn finish_checks(mut self) -> Result<()> {
        while self.advance_pipeline()? {}
        drop(self.index_requests);
        if let Some(mut checks) = self.signature_checks {
            std::iter::from_fn(|| checks.take_result()).collect::<Result<()>>()?;
        }
        Self::join_index(self.index_thread)?.finish_checks()
    }
}
