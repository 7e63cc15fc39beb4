//! The runtime as the HTTP API sees it.

use std::sync::Arc;

use delmora_api::{
    Attester, Backend, BackendError, ChainReader, HealthReporter, ReceiptSource, Submitter,
};
use delmora_core::Input;
use delmora_core::message::{SyncContent, SyncRequest};
use delmora_mempool::Run;
use delmora_persistence::find_check_scope;
use delmora_storage::{IoPriority, LedgerReader, Locator};
use delmora_types::api::{
    BlockSummary, Health, PeerStatus, SlotTrace, StatementPage, Status, ValidatorState,
};
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::parallel::run_serially;
use delmora_types::{
    Assertion, BodyHashes, ChainState, Checkpoint, Configuration, FinalizedBlock, HistoryAnswer,
    HistoryQuery, IndexEntry, LocalPostDatedTimes, MemberId, ReceiptPaths, Sibling, SignatureSet,
    Slot, SlotSummary, StatementHead, Transfer, TransferKey,
};
use parking_lot::RwLock;
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use tokio::sync::oneshot;

use crate::diagnostics::TraceFile;
use crate::health;
use crate::history::{encode_sync_reply, needs_cold_store};
use crate::inbox::{Command, Inbox};
use crate::node_state::NodeState;
use crate::state::SharedState;

pub(crate) struct RuntimeBackend {
    pub state: Arc<SharedState>,
    pub inbox: Inbox,
    pub trace_file: TraceFile,
    /// The API adds its own metrics after it is constructed with this backend.
    pub registry: RwLock<Registry>,
}

/// Runs a client's read of blocks so that it yields the disk and the cores to the chain.
fn read_for_client<T>(read: impl FnOnce() -> T) -> T {
    IoPriority::Background.run_task(|| run_serially(read))
}

/// Runs an observer's read of `content`. Its execution waits for all but old blocks, and the
/// background's share of a busy disk is less than the chain's growth.
fn read_for_observer<T>(content: SyncContent, read: impl FnOnce() -> T) -> T {
    match content {
        SyncContent::FinalizedBlocks => read_for_client(read),
        _ => run_serially(read),
    }
}

struct ArchivedReceipts {
    reader: LedgerReader,
    slot: Slot,
    locator: Locator,
}

impl ReceiptSource for ArchivedReceipts {
    fn read_uses(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<(ReceiptPaths, Transfer)>, BackendError> {
        Ok(read_for_client(|| {
            self.reader.read_uses(self.slot, &self.locator, keys)
        })?)
    }

    fn read_copies(
        &self,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>, BackendError> {
        Ok(read_for_client(|| {
            self.reader.read_copies(self.slot, &self.locator, bodies)
        })?)
    }

    fn get_memory_bytes(&self) -> usize {
        self.locator.get_memory_bytes()
    }
}

/// The chain of a validator or an observer.
pub(crate) struct LedgerBackend {
    pub state: Arc<NodeState>,
    /// See [`ChainReader::has_quorum`].
    pub has_quorum: Box<dyn Fn(&Checkpoint) -> bool + Send + Sync>,
}

impl RuntimeBackend {
    pub fn build_backend(self: &Arc<Self>) -> Backend {
        let state = Arc::clone(&self.state);
        Backend {
            reader: Arc::new(LedgerBackend {
                state: Arc::clone(&state.node),
                has_quorum: Box::new(move |checkpoint| {
                    state.membership.lock().has_quorum(checkpoint)
                }),
            }),
            health: self.clone(),
            submitter: Some(self.clone()),
            attester: Some(self.clone()),
        }
    }
}

impl ChainReader for LedgerBackend {
    fn list_configuration_proofs(&self, after: u64, max_count: usize) -> Vec<ConfigurationProof> {
        self.state
            .reader
            .list_configuration_proofs(after, max_count)
    }

    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError> {
        Ok(self.state.reader.look_up_transfers(keys)?)
    }

    fn find_cached_entries(&self, keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        self.state.reader.find_cached_entries(keys)
    }

    fn get_post_dated_times(&self) -> LocalPostDatedTimes {
        self.state.reader.get_post_dated_times()
    }

    fn look_up_history(
        &self,
        queries: &[HistoryQuery],
    ) -> Result<Vec<HistoryAnswer>, BackendError> {
        Ok(self.state.reader.look_up_history(queries)?)
    }

    fn can_answer_from_live_tables(&self, queries: &[HistoryQuery]) -> bool {
        self.state.reader.can_answer_from_live_tables(queries)
    }

    fn get_chain_state(&self) -> Arc<ChainState> {
        self.state.reader.get_state()
    }

    fn read_summary(&self, slot: Slot) -> Result<SlotSummary, BackendError> {
        Ok(self.state.reader.read_summary(slot)?)
    }

    fn read_block_summary(&self, slot: Slot) -> Result<BlockSummary, BackendError> {
        Ok(self.state.reader.read_block_summary(slot)?)
    }

    fn is_slot_local(&self, slot: Slot) -> bool {
        self.state.reader.is_slot_local(slot)
    }

    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError> {
        Ok(read_for_client(|| self.state.reader.read_block(slot))?)
    }

    fn read_receipt_source(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<dyn ReceiptSource>>, BackendError> {
        let reader = self.state.reader.clone();
        let locator = read_for_client(|| reader.read_locator(slot))?;
        Ok(locator.map(|locator| {
            Arc::new(ArchivedReceipts {
                reader,
                slot,
                locator,
            }) as _
        }))
    }

    fn get_recent_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        self.state.reader.get_recent_state(slot)
    }

    fn get_statement_period(&self) -> u64 {
        self.state.reader.get_statement_period()
    }

    fn read_period_state(&self, slot: Slot) -> Result<Arc<ChainState>, BackendError> {
        Ok(self.state.reader.read_period_state(slot)?)
    }

    fn read_statement_head(
        &self,
        member: MemberId,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>, BackendError> {
        Ok(self.state.reader.read_statement_head(member, slot)?)
    }

    fn read_statement_page(
        &self,
        member: MemberId,
        first: Slot,
        last: Slot,
    ) -> Result<StatementPage, BackendError> {
        Ok(self.state.reader.read_statement_page(member, first, last)?)
    }

    fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        let finalized = self.state.get_finalized_slot();
        self.state.checkpoint.lock().find_latest(finalized).cloned()
    }

    fn has_quorum(&self, checkpoint: &Checkpoint) -> bool {
        (self.has_quorum)(checkpoint)
    }

    fn read_sync_reply(
        &self,
        request: &[u8],
        is_local_only: bool,
    ) -> Result<Option<Vec<u8>>, BackendError> {
        let (reader, request) = (
            &self.state.reader,
            borsh::from_slice::<SyncRequest>(request)?,
        );
        let (count, limit) = (request.slot_count, SyncRequest::MAX_SLOT_COUNT);
        if !(1..=limit).contains(&count) {
            return Err(format!("slot_count is {count}, expected 1 to {limit}").into());
        }
        let is_readable = !is_local_only || !needs_cold_store(reader, &request);
        let encode_reply = || encode_sync_reply(reader, &request, is_local_only).bytes;
        Ok(is_readable.then(|| read_for_observer(request.content, encode_reply)))
    }

    fn needs_history(&self, assertion: &Assertion) -> bool {
        self.state.reader.needs_history(assertion)
    }

    fn read_assertion_verdict(&self, assertion: &Assertion) -> Result<bool, BackendError> {
        Ok(self.state.reader.check_assertion(assertion)?)
    }
}

impl HealthReporter for RuntimeBackend {
    fn read_slot_trace(&self, slot: Slot) -> Option<SlotTrace> {
        self.trace_file.read_trace(slot)
    }

    fn get_status(&self) -> Status {
        let state = &self.state;
        let status = self.get_status_without_peers();
        let connections = state.connections.lock().clone();
        let report = &state.core.lock().report;
        let peers = report
            .peers
            .iter()
            .filter(|peer| peer.validator != state.own_index)
            .map(|peer| PeerStatus {
                validator: peer.validator,
                finalized_slot: peer.status_age_ms.map(|_| peer.finalized),
                connected: connections.contains(&peer.validator),
                supported_protocol_version: report.supported_versions.get(&peer.validator).copied(),
            });
        Status {
            peers: peers.collect(),
            ..status
        }
    }

    fn get_status_without_peers(&self) -> Status {
        let state = &self.state;
        let link = state.tip.lock().link;
        let report = &state.core.lock().report;
        Status {
            observer: None,
            health: None,
            state: if report.is_ready {
                ValidatorState::Ready
            } else {
                ValidatorState::CatchingUp
            },
            validator: state.own_index,
            finalized_slot: link.slot,
            chain_hash: link.chain_hash,
            signing_floor: report.signing_floor,
            peers: Vec::new(),
        }
    }

    fn get_unready_reason(&self) -> Option<String> {
        health::get_unready_reason(&self.state)
    }

    fn get_liveness_failure(&self) -> Option<String> {
        health::get_liveness_failure(&self.state)
    }

    fn get_health(&self) -> Health {
        health::get_health(&self.state)
    }

    fn render_metrics(&self) -> String {
        let mut body = String::new();
        text::encode(&mut body, &self.registry.read()).expect("writing to a String succeeds");
        body
    }
}

impl Submitter for RuntimeBackend {
    fn submit_transfers(
        &self,
        runs: Vec<Run>,
        configuration: &Configuration,
        persisted: oneshot::Sender<()>,
    ) {
        let _order = self.state.submission_order.lock();
        self.inbox.send_command(Command::Submit {
            configuration: configuration.clone(),
            runs,
            persisted,
        });
    }

    fn submit_record(&self, record: GovernanceRecord) {
        self.inbox.send_input(Input::SubmitRecord(record));
    }

    fn get_clock_ms(&self) -> u64 {
        self.state.core.lock().get_clock_ms()
    }

    fn get_seal_times_ms(&self) -> Vec<u64> {
        self.state.core.lock().seal_times_ms.clone()
    }
}

impl Attester for RuntimeBackend {
    fn request_attestations(&self, assertion: Assertion) -> oneshot::Receiver<SignatureSet> {
        let (attested, receiver) = oneshot::channel();
        self.inbox.send_command(Command::RequestAttestations {
            scope: find_check_scope(&self.state.reader, &assertion),
            assertion,
            attested,
        });
        receiver
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// KB440.
    #[test]
    fn only_the_old_blocks_of_an_observer_are_read_in_the_background() {
        for (content, expected) in [
            (SyncContent::CertifiedBlocks, IoPriority::Foreground),
            (
                SyncContent::KeyLists { live_from_ms: 0 },
                IoPriority::Foreground,
            ),
            (SyncContent::State, IoPriority::Foreground),
            (SyncContent::FinalizedBlocks, IoPriority::Background),
        ] {
            let priority = read_for_observer(content, IoPriority::get_current);
            assert_eq!(priority, expected, "{content:?}");
        }
    }
}
