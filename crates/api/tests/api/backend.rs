//! An in-memory ledger with injectable storage faults.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use delmora_api::{Attester, BackendError, ChainReader, HealthReporter, ReceiptSource, Submitter};
use delmora_execution::MemoryLedger;
use delmora_mempool::Run;
use delmora_types::api::{
    Health, PeerStatus, SlotTrace, StatementPage, StatementSlot, Status, ValidatorState,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::{ConfigurationProof, Governance, GovernanceRecord};
use delmora_types::{
    Assertion, BlockOutline, BodyHashes, BodyLocation, ChainState, Checkpoint, Claim, Coin,
    CoinShare, Configuration, FinalizedBlock, GenesisVerifier, Hash, HistoryAnswer, HistoryQuery,
    IndexEntry, LocalPostDatedTimes, MemberId, Parameters, PostDatedTimes, ReceiptPaths, Sibling,
    SignatureSet, Slot, StatementHead, Transfer, TransferKey, TransferRef, ValidatorIndex,
    Verifier,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{RwLock, oneshot};

pub const GENESIS_TIME_MS: u64 = 1_000_000;
pub const SLOT_INTERVAL_MS: u64 = 250;
pub const WINDOW: u64 = 4;
pub const STATEMENT_PERIOD: u64 = 8;
pub const REGIONS: [&str; 4] = ["us-east", "us-east", "eu-west", "<i>ap</i>"];
pub const DEDUPLICATION_WINDOW_MS: u64 = 4_000_000;

#[derive(Default)]
pub struct Ledger {
    pub blocks: Vec<Arc<FinalizedBlock>>,
    /// The state after each of `blocks`.
    pub states: Vec<Arc<ChainState>>,
    /// Whether each read of a block or state allocates its own, as for distinct ones on a disk.
    pub are_reads_copied: bool,
    pub is_history_missing: bool,
    pub index_query_count: usize,
    pub checkpoint_read_count: usize,
    /// The first assertions, which stay open.
    pub hung_assertion_count: usize,
    pub hung_assertions: Vec<oneshot::Sender<SignatureSet>>,
    pub history_query_count: usize,
    pub are_peers_silent: bool,
    pub are_execution_votes_lost: bool,
    pub assertions: Vec<Assertion>,
    pub checkpoint: Option<Checkpoint>,
    pub submitted: Vec<Transfer>,
    /// The undecided transfers, each with its run, whose quota lasts until it is dropped.
    pub held: Vec<(Transfer, Run)>,
    /// Whether the index answers `find_cached_entries`.
    pub is_index_cached: bool,
    /// The calibrated clock minus the wall clock.
    pub clock_offset_ms: i64,
    pub records: Vec<GovernanceRecord>,
    /// `Some` defers the persistence signals and collects them.
    pub deferred_writes: Option<Vec<oneshot::Sender<()>>>,
    pub corrupt_slots: HashSet<Slot>,
    pub cold_slots: HashSet<Slot>,
    /// Queries about these keys need no history.
    pub live_keys: HashSet<TransferKey>,
    pub is_index_corrupt: bool,
    /// Whether receipts can be built without a read of their block.
    pub has_receipt_sources: bool,
    pub receipt_source_read_count: usize,
    /// Runs once, between reading the index and returning the result.
    pub lookup_hook: Option<Box<dyn FnOnce() + Send>>,
    pub unready_reason: Option<String>,
    pub stall_ms: u64,
    pub peers: Vec<PeerStatus>,
    pub seal_times_ms: Vec<u64>,
    pub registry: Registry,
}

impl Ledger {
    pub fn hold_runs(&mut self, runs: &[Run]) {
        for run in runs {
            (self.held).extend(run.iter().map(|item| (item.to_transfer(), run.clone())));
        }
    }
}

pub struct MemoryBackend {
    pub network: Arc<DealtNetwork>,
    pub executor: Mutex<MemoryLedger>,
    /// Attestations wait while a test holds the write lock.
    pub attestation_lock: Arc<RwLock<()>>,
    pub ledger: Mutex<Ledger>,
    /// Block reads wait while a test holds the write lock.
    pub archive_lock: RwLock<()>,
    /// Reads of `cold_slots` and of the history wait while a test holds the write lock.
    pub cold_store_lock: RwLock<()>,
    pub block_read_count: AtomicUsize,
    /// As after a state sync, which transfers no record of post-dated ids. Metrics read it under the lock of `ledger`.
    pub has_skipped_version_3: Mutex<bool>,
}

impl MemoryBackend {
    pub fn new(deduplication_window_ms: Option<u64>) -> Self {
        Self::with_validator_count(REGIONS.len(), deduplication_window_ms)
    }

    pub fn with_validator_count(count: usize, deduplication_window_ms: Option<u64>) -> Self {
        let parameters = Parameters {
            window: WINDOW,
            deduplication_window_ms,
            ..Parameters::new(GENESIS_TIME_MS)
        };
        let regions = REGIONS.into_iter().cycle().take(count);
        let locations = Vec::from_iter(regions.map(|region| (region, "127.0.0.1:0")));
        Self::from_network(deal_network(1, parameters, &locations, 4).unwrap())
    }

    pub fn from_network(network: DealtNetwork) -> Self {
        Self {
            executor: Mutex::new(MemoryLedger::new(&network.genesis)),
            network: Arc::new(network),
            attestation_lock: Arc::default(),
            ledger: Mutex::default(),
            archive_lock: RwLock::default(),
            cold_store_lock: RwLock::default(),
            block_read_count: AtomicUsize::new(0),
            has_skipped_version_3: Mutex::new(false),
        }
    }
}

impl Default for MemoryBackend {
    fn default() -> Self {
        Self::new(Some(DEDUPLICATION_WINDOW_MS))
    }
}

struct BatchSearch {
    finalized: Arc<FinalizedBlock>,
    is_corrupt: bool,
}

impl ReceiptSource for BatchSearch {
    fn read_uses(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<(ReceiptPaths, Transfer)>, BackendError> {
        if self.is_corrupt {
            return Err("injected checksum mismatch".into());
        }
        let outline = BlockOutline::new(&self.finalized);
        let batches = self.finalized.block.get_batches().iter().enumerate();
        let search = |(index, batch)| outline.find_uses(index, batch, |key| keys.contains(key));
        Ok(batches.flat_map(search).collect())
    }

    fn read_copies(
        &self,
        bodies: &BodyHashes,
    ) -> Result<Vec<(ReceiptPaths, TransferKey)>, BackendError> {
        let outline = BlockOutline::new(&self.finalized);
        let batches = self.finalized.block.get_batches().iter().enumerate();
        Ok(batches
            .flat_map(|(index, batch)| outline.find_copies(index, batch, bodies))
            .collect())
    }

    fn get_memory_bytes(&self) -> usize {
        0
    }
}

impl ChainReader for MemoryBackend {
    fn look_up_transfers(
        &self,
        keys: &[TransferKey],
    ) -> Result<Vec<Option<IndexEntry>>, BackendError> {
        let mut ledger = self.ledger.lock();
        if ledger.is_index_corrupt {
            return Err("injected index failure".into());
        }
        ledger.index_query_count += keys.len();
        let start_ms = self.get_chain_state().get_next_start_ms();
        let find_live_entry = |key| {
            let entry = self.executor.lock().index.get(key).copied();
            entry.filter(|entry| entry.retain_until_ms >= start_ms)
        };
        let entries = keys.iter().map(find_live_entry).collect();
        let hook = ledger.lookup_hook.take();
        drop(ledger);
        hook.into_iter().for_each(|hook| hook());
        Ok(entries)
    }

    fn get_post_dated_times(&self) -> LocalPostDatedTimes {
        match *self.has_skipped_version_3.lock() {
            true => LocalPostDatedTimes {
                times: PostDatedTimes::default(),
                unknown_through_ms: Some(PostDatedTimes::MAX_TIME_MS),
            },
            false => self.executor.lock().get_post_dated_times(),
        }
    }

    fn find_cached_entries(&self, keys: &[TransferKey]) -> Option<Vec<Option<IndexEntry>>> {
        let is_index_cached = self.ledger.lock().is_index_cached;
        is_index_cached.then(|| self.look_up_transfers(keys).ok())?
    }

    fn can_answer_from_live_tables(&self, queries: &[HistoryQuery]) -> bool {
        let ledger = self.ledger.lock();
        (queries.iter()).all(|query| ledger.live_keys.contains(&query.key))
    }

    fn look_up_history(
        &self,
        queries: &[HistoryQuery],
    ) -> Result<Vec<HistoryAnswer>, BackendError> {
        if !self.can_answer_from_live_tables(queries) {
            drop(self.cold_store_lock.blocking_read());
        }
        let (mut ledger, parameters) = (self.ledger.lock(), self.network.genesis.get_parameters());
        ledger.history_query_count += queries.len();
        let start_ms = self.get_chain_state().get_next_start_ms();
        let answer_query = |query: &HistoryQuery| {
            let updates = ledger
                .blocks
                .iter()
                .flat_map(|block| block.list_index_updates(parameters));
            let mut entries = updates
                .filter(|update| update.key == query.key)
                .map(|update| update.entry);
            let time_ms = query.deadline_ms.unwrap_or(start_ms);
            let covering = entries
                .clone()
                .find(|entry| entry.retain_until_ms >= time_ms);
            let is_near =
                |entry: &IndexEntry| entry.retain_until_ms + DEDUPLICATION_WINDOW_MS >= time_ms;
            match covering.or_else(|| entries.rfind(is_near)) {
                _ if ledger.is_history_missing => HistoryAnswer::Indeterminate,
                Some(entry) => HistoryAnswer::Applied(entry),
                None if query.deadline_ms.is_some() => HistoryAnswer::Absent,
                None => HistoryAnswer::Indeterminate,
            }
        };
        Ok(queries.iter().map(answer_query).collect())
    }

    fn get_chain_state(&self) -> Arc<ChainState> {
        Arc::new(self.executor.lock().state.clone())
    }

    fn is_slot_local(&self, slot: Slot) -> bool {
        !self.ledger.lock().cold_slots.contains(&slot)
    }

    fn read_block(&self, slot: Slot) -> Result<Arc<FinalizedBlock>, BackendError> {
        self.block_read_count.fetch_add(1, Ordering::Relaxed);
        drop(self.archive_lock.blocking_read());
        if !self.is_slot_local(slot) {
            drop(self.cold_store_lock.blocking_read());
        }
        let ledger = self.ledger.lock();
        if ledger.corrupt_slots.contains(&slot) {
            return Err("injected checksum mismatch".into());
        }
        let block = ledger.blocks[slot.0 as usize - 1].clone();
        Ok(match ledger.are_reads_copied {
            true => FinalizedBlock::decode(&block.encode())?.into(),
            false => block,
        })
    }

    fn read_receipt_source(
        &self,
        slot: Slot,
    ) -> Result<Option<Arc<dyn ReceiptSource>>, BackendError> {
        let mut ledger = self.ledger.lock();
        ledger.receipt_source_read_count += 1;
        let source = BatchSearch {
            finalized: ledger.blocks[slot.0 as usize - 1].clone(),
            is_corrupt: ledger.corrupt_slots.contains(&slot),
        };
        Ok(ledger.has_receipt_sources.then(|| Arc::new(source) as _))
    }

    fn get_recent_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        let ledger = self.ledger.lock();
        let mut states = ledger.states.iter().rev().take(2);
        let state = states.find(|state| state.get_link().slot == slot)?;
        Some(match ledger.are_reads_copied {
            true => ChainState::clone(state).into(),
            false => state.clone(),
        })
    }

    fn read_period_state(&self, slot: Slot) -> Result<Arc<ChainState>, BackendError> {
        assert!(slot.0.is_multiple_of(STATEMENT_PERIOD));
        let snapshot = self.ledger.lock().states[slot.0 as usize - 1].to_snapshot();
        let snapshot = borsh::from_slice(&borsh::to_vec(&snapshot)?)?;
        Ok(ChainState::from_snapshot(&self.network.genesis, snapshot)?.into())
    }

    fn get_statement_period(&self) -> u64 {
        STATEMENT_PERIOD
    }

    fn read_statement_head(
        &self,
        member: MemberId,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>, BackendError> {
        assert!(slot.0.is_multiple_of(STATEMENT_PERIOD));
        Ok(self.ledger.lock().states[slot.0 as usize - 1]
            .get_statements()
            .build_proof(member))
    }

    fn read_statement_page(
        &self,
        member: MemberId,
        first: Slot,
        last: Slot,
    ) -> Result<StatementPage, BackendError> {
        let last_slot = last
            .min(first + 2)
            .min(Slot(first.0.next_multiple_of(STATEMENT_PERIOD)));
        let mut slots = Vec::new();
        for slot in first.0..=last_slot.0 {
            let block = self.read_block(Slot(slot))?;
            slots.extend(StatementSlot::from_block(
                &block,
                &BodyLocation::list_all(&block),
                member,
            ));
        }
        Ok(StatementPage { slots, last_slot })
    }

    fn list_configuration_proofs(&self, after: u64, max_count: usize) -> Vec<ConfigurationProof> {
        let (mut governance, ledger) = (
            Governance::from_genesis(&self.network.genesis),
            self.ledger.lock(),
        );
        let proofs = ledger
            .blocks
            .iter()
            .filter_map(|block| governance.replay_block(block));
        proofs.skip(after as usize).take(max_count).collect()
    }

    fn read_sync_reply(&self, request: &[u8], _: bool) -> Result<Option<Vec<u8>>, BackendError> {
        Ok(Some(request.to_vec()))
    }

    /// It confirms only the assertion without claims.
    fn read_assertion_verdict(&self, assertion: &Assertion) -> Result<bool, BackendError> {
        Ok(*assertion == Assertion::Absences(Vec::new()))
    }

    fn get_latest_checkpoint(&self) -> Option<Checkpoint> {
        self.ledger.lock().checkpoint_read_count += 1;
        self.ledger.lock().checkpoint.clone()
    }

    fn has_quorum(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.has_quorum(self.get_chain_state().get_configuration())
    }
}

impl HealthReporter for MemoryBackend {
    fn read_slot_trace(&self, slot: Slot) -> Option<SlotTrace> {
        Some(SlotTrace {
            slot,
            ..SlotTrace::default()
        })
    }

    fn get_status(&self) -> Status {
        let ledger = self.ledger.lock();
        let tip = ledger.blocks.last().map(|block| block.link);
        Status {
            observer: None,
            health: None,
            state: ValidatorState::Ready,
            validator: ValidatorIndex(0),
            finalized_slot: tip.map_or(Slot(0), |link| link.slot),
            chain_hash: tip.map_or(Hash([0; 32]), |link| link.chain_hash),
            signing_floor: Slot(0),
            peers: ledger.peers.clone(),
        }
    }

    fn get_health(&self) -> Health {
        Health {
            stall_ms: self.ledger.lock().stall_ms,
            ..Health::default()
        }
    }

    fn get_unready_reason(&self) -> Option<String> {
        self.ledger.lock().unready_reason.clone()
    }

    fn render_metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.ledger.lock().registry).unwrap();
        text
    }
}

impl Submitter for MemoryBackend {
    fn submit_transfers(&self, runs: Vec<Run>, _: &Configuration, persisted: oneshot::Sender<()>) {
        let mut ledger = self.ledger.lock();
        ledger.hold_runs(&runs);
        let transfers = runs.iter().flat_map(Run::iter);
        (ledger.submitted).extend(transfers.map(TransferRef::to_transfer));
        match &mut ledger.deferred_writes {
            Some(writes) => writes.push(persisted),
            None => drop(persisted.send(())),
        }
    }

    fn submit_record(&self, record: GovernanceRecord) {
        self.ledger.lock().records.push(record);
    }

    fn get_clock_ms(&self) -> u64 {
        get_unix_time_ms().saturating_add_signed(self.ledger.lock().clock_offset_ms)
    }

    fn get_seal_times_ms(&self) -> Vec<u64> {
        self.ledger.lock().seal_times_ms.clone()
    }
}

impl Attester for MemoryBackend {
    fn request_attestations(&self, assertion: Assertion) -> oneshot::Receiver<SignatureSet> {
        let ((sender, receiver), mut ledger) = (oneshot::channel(), self.ledger.lock());
        let (signatures, lock) = (
            self.network.attest_assertion(&assertion),
            self.attestation_lock.clone(),
        );
        ledger.assertions.push(assertion);
        if ledger.assertions.len() <= ledger.hung_assertion_count {
            ledger.hung_assertions.push(sender);
        } else if !ledger.are_peers_silent {
            tokio::spawn(async move {
                drop(lock.read().await);
                let _ = sender.send(signatures);
            });
        }
        receiver
    }
}

/// The real verifier, with a count of the transfer signatures that it was given.
pub struct CountingVerifier {
    pub inner: GenesisVerifier,
    pub transfer_count: Arc<AtomicUsize>,
    /// A writer blocks the verifications, after they are counted.
    pub lock: Arc<RwLock<()>>,
}

impl Verifier for CountingVerifier {
    fn bind_configuration(&self, configuration: &Configuration) -> Arc<dyn Verifier> {
        Arc::new(Self {
            inner: GenesisVerifier::new(configuration),
            transfer_count: self.transfer_count.clone(),
            lock: self.lock.clone(),
        })
    }

    fn verify_batch(&self, claims: &[Claim<'_>], transfers: &[TransferRef<'_>]) -> bool {
        self.transfer_count
            .fetch_add(transfers.len(), Ordering::Relaxed);
        while self.lock.try_read().is_err() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        self.inner.verify_batch(claims, transfers)
    }

    fn verify_coin(&self, message: &[u8], coin: &Coin) -> bool {
        self.inner.verify_coin(message, coin)
    }

    fn combine_coin(
        &self,
        message: &[u8],
        shares: &[(ValidatorIndex, CoinShare)],
    ) -> Result<Coin, Vec<ValidatorIndex>> {
        self.inner.combine_coin(message, shares)
    }
}
