//! An in-process network for tests: one chain with real certificates, served by validators that can
//! lie or stay silent. It runs the ledger's execution, and no consensus.

mod chain;
mod results;
mod server;
mod statement;
mod validator;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use delmora_types::clock::get_unix_time_ms;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::settlement::{InitialCap, InitialSettlement};
use delmora_types::{
    CertifiedBlock, FinalizedBlock, MemberId, Parameters, SecretKey, Slot, Transfer, ValidatorIndex,
};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use self::chain::Chain;
pub use self::validator::Behavior;
use self::validator::{POLL_INTERVAL, Validator};
use crate::Endpoint;

const REGIONS: [&str; 4] = ["us-east", "us-west", "eu-west", "ap-northeast"];

/// The network stops when this is dropped.
pub struct MockNetwork {
    /// Genesis and all keys. There are three members; validator `i` is in region `i % 4`.
    pub keys: DealtNetwork,
    /// Every validator, in index order.
    pub endpoints: Vec<Endpoint>,
    chain: Arc<Chain>,
    validators: Vec<Arc<Validator>>,
    _tasks: JoinSet<()>,
}

impl MockNetwork {
    /// Starts honest validators on loopback, with 50 ms slots and a window of 8.
    pub async fn start(validator_count: usize) -> Self {
        Self::start_in_past(validator_count, 0).await
    }

    /// Like [`Self::start`], with a genesis and block timestamps `lag_ms` ago. See [`Self::set_lag_ms`].
    pub async fn start_in_past(validator_count: usize, lag_ms: u64) -> Self {
        let parameters = Parameters::new(get_unix_time_ms() - lag_ms);
        Self::start_with_parameters(validator_count, parameters, lag_ms).await
    }

    /// Like [`Self::start`], with a deduplication window of `window_ms`.
    pub async fn start_with_window(validator_count: usize, window_ms: u64) -> Self {
        let parameters = Parameters {
            deduplication_window_ms: Some(window_ms),
            ..Parameters::new(get_unix_time_ms())
        };
        Self::start_with_parameters(validator_count, parameters, 0).await
    }

    /// Like [`Self::start_in_past`], with a net debit cap of `cap_minor` in EUR for each member.
    pub async fn start_with_cap(validator_count: usize, cap_minor: u64, lag_ms: u64) -> Self {
        let currency = "EUR".parse().expect("EUR is a currency");
        let caps = vec![InitialCap {
            currency,
            cap_minor,
        }];
        let agent_key = SecretKey::from_seed([7; 32]).get_public_key();
        let parameters = Parameters {
            settlement: Some(InitialSettlement::new(agent_key, caps).into()),
            ..Parameters::new(get_unix_time_ms() - lag_ms)
        };
        Self::start_with_parameters(validator_count, parameters, lag_ms).await
    }

    /// Like [`Self::start_in_past`], with `parameters` except for the slot interval and the window.
    pub async fn start_with_parameters(
        validator_count: usize,
        parameters: Parameters,
        lag_ms: u64,
    ) -> Self {
        let version = match parameters.deduplication_window_ms {
            Some(_) => 4,
            None => 1,
        };
        Self::start_with_version(validator_count, version, parameters, lag_ms).await
    }

    /// Like [`Self::start_in_past`], with protocol version 3 and a deduplication window of `window_ms`.
    pub async fn start_version_3(validator_count: usize, window_ms: u64, lag_ms: u64) -> Self {
        let parameters = Parameters {
            deduplication_window_ms: Some(window_ms),
            ..Parameters::new(get_unix_time_ms() - lag_ms)
        };
        Self::start_with_version(validator_count, 3, parameters, lag_ms).await
    }

    /// Like [`Self::start_with_parameters`], with a genesis of protocol `version`.
    pub async fn start_with_version(
        validator_count: usize,
        version: u32,
        parameters: Parameters,
        lag_ms: u64,
    ) -> Self {
        let parameters = Parameters {
            slot_interval_ms: 50,
            window: 8,
            ..parameters
        };
        let locations: Vec<_> = (0..validator_count)
            .map(|index| {
                (
                    REGIONS[index % REGIONS.len()],
                    format!("127.0.0.1:{}", index + 1),
                )
            })
            .collect();
        // Networks that start in one millisecond need different ids, which name the clients' stored records.
        let seed = RandomState::new().hash_one(());
        let keys = deal_network(seed, parameters, &locations, 3)
            .and_then(|keys| keys.with_protocol_version(version))
            .expect("the parameters are valid");
        let chain = Arc::new(Chain::new(keys.clone()));
        chain.lag_ms.store(lag_ms, Ordering::Relaxed);
        let mut tasks = JoinSet::new();
        tasks.spawn(chain.clone().produce_blocks());
        let (mut endpoints, mut validators) = (Vec::new(), Vec::new());
        for index in (0..).map(ValidatorIndex).take(validator_count) {
            let listener = TcpListener::bind("127.0.0.1:0")
                .await
                .expect("loopback is available");
            let url = format!(
                "http://{}",
                listener.local_addr().expect("the listener is bound")
            );
            let validator = Arc::new(Validator::new(index, chain.clone()));
            tasks.spawn(validator.clone().serve_connections(listener));
            endpoints.push(Endpoint {
                validator: index,
                url,
            });
            validators.push(validator);
        }
        Self {
            keys,
            endpoints,
            chain,
            validators,
            _tasks: tasks,
        }
    }

    /// Changes how validator `index` answers, also on its open requests.
    pub fn set_behavior(&self, index: usize, behavior: Behavior) {
        *self.validators[index].behavior.lock() = behavior;
    }

    /// Stamps later blocks `lag_ms` ago, and waits until the slots' start times have followed.
    pub async fn set_lag_ms(&self, lag_ms: u64) {
        self.step_clock(lag_ms);
        let window = self.keys.genesis.get_parameters().window;
        self.wait_for_block(self.get_finalized_slot() + (window + 2))
            .await;
    }

    /// Like [`Self::set_lag_ms`], without the wait. `lag_ms` must not grow.
    pub fn step_clock(&self, lag_ms: u64) {
        self.chain.lag_ms.store(lag_ms, Ordering::Relaxed);
    }

    /// Stamps later blocks `lead_ms` ahead, as they appear to a client whose clock is behind.
    pub fn set_lead_ms(&self, lead_ms: u64) {
        self.chain.lead_ms.store(lead_ms, Ordering::Relaxed);
    }

    /// Gives the receipts of later blocks only `f + 1` signatures, also if they are stamped in the past.
    pub fn withhold_quorum_votes(&self) {
        self.chain.withholds_quorum.store(true, Ordering::Relaxed);
    }

    /// Executes a change with `operations`, and returns once its block is decided.
    pub async fn execute_change(&self, operations: Vec<Operation>) {
        let (configuration, genesis) = (self.chain.get_configuration(), &self.keys.genesis);
        {
            let state = &mut *self.chain.state.lock();
            let expires_at_ms =
                get_unix_time_ms() - self.chain.lag_ms.load(Ordering::Relaxed) + 600_000;
            state.change_count += 1;
            let change = Change::new(
                &configuration,
                state.change_count,
                operations,
                expires_at_ms,
            );
            let message = change.build_approval_message(&genesis.get_network_id());
            let approvals = self.keys.sign_message(&message, genesis.get_quorum());
            let record = GovernanceRecord::Change { change, approvals };
            state
                .ledger
                .state
                .check_record(&record)
                .expect("the change is valid");
            state.pending_records.push(record.to_batch());
        }
        self.wait_for_block(self.get_finalized_slot().next()).await;
    }

    /// Switches a network of protocol version 3, and returns once a slot of version 4 is decided.
    pub async fn switch_to_version_4(&self) {
        let operation = Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        };
        self.execute_change(vec![operation]).await;
        while !self
            .chain
            .get_configuration()
            .get_rules()
            .has_permanent_ids()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.wait_for_block(self.get_finalized_slot().next()).await;
    }

    /// Sets the quota of permanent ids of `member`.
    pub async fn set_id_quota(&self, member: MemberId, quota: u64) {
        let operation = Operation::SetIdLimits {
            id: Some(member),
            quota: Some(quota),
            import_allowance: None,
        };
        self.execute_change(vec![operation]).await;
    }

    /// Switches the net debit caps on or off.
    pub async fn set_cap_enforcement(&self, is_enforced: bool) {
        (self.execute_change(vec![Operation::SetCapEnforcement { is_enforced }])).await;
    }

    /// Sets how many ids `member` may import.
    pub async fn set_import_allowance(&self, member: MemberId, allowance: u64) {
        let operation = Operation::SetIdLimits {
            id: Some(member),
            quota: None,
            import_allowance: Some(allowance),
        };
        self.execute_change(vec![operation]).await;
    }

    /// Lets only the next `transfer_count` submitted transfers reach a block. The others stay pending.
    pub fn limit_admissions(&self, transfer_count: Option<usize>) {
        self.chain.state.lock().admission_limit = transfer_count;
    }

    /// Returns every body that has used an id, with the timestamp of its block, in any order.
    pub fn list_id_uses(&self) -> Vec<(Transfer, u64)> {
        let state = self.chain.state.lock();
        let uses =
            (state.results.iter()).filter_map(|((_, is_used), results)| is_used.then_some(results));
        (uses.flatten())
            .filter_map(|result| {
                Some((
                    result.transfer.clone()?,
                    result.receipt.as_ref()?.header.timestamp_ms,
                ))
            })
            .collect()
    }

    /// Like [`Self::finalize_transfers`], without the wait.
    pub fn add_transfers(&self, transfers: &[Transfer]) {
        self.chain.add_transfers(transfers);
    }

    /// Appends consecutive blocks that are stamped `lags_ms` ago, and returns their slots.
    pub fn finalize_with_lags(&self, lags_ms: &[u64]) -> Vec<Slot> {
        self.chain.append_lagging_blocks(lags_ms)
    }

    /// Stops or resumes the production of blocks.
    pub fn set_halted(&self, is_halted: bool) {
        self.chain.state.lock().is_halted = is_halted;
    }

    /// Puts `transfers` into the next block without any admission check, and returns that block.
    pub async fn finalize_transfers(&self, transfers: &[Transfer]) -> FinalizedBlock {
        let slot = self.chain.add_transfers(transfers);
        self.wait_for_block(slot).await
    }

    /// Returns the block of `slot` once it exists.
    pub async fn wait_for_block(&self, slot: Slot) -> FinalizedBlock {
        loop {
            match self.chain.get_block(slot) {
                Some(block) => return block,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Certifies a second block for slot 1, which takes more than f faulty validators.
    pub fn certify_fork_of_first_slot(&self) -> CertifiedBlock {
        let genesis = &self.keys.genesis;
        self.chain.certify_block(
            Slot(1),
            genesis.get_network_id(),
            Vec::new(),
            genesis.get_quorum(),
        )
    }

    /// Returns the last produced slot.
    pub fn get_finalized_slot(&self) -> Slot {
        self.chain.get_finalized_slot()
    }

    /// Returns how many submit requests, and how many transfers in them, validator `index` has received.
    pub fn count_submissions(&self, index: usize) -> (usize, usize) {
        *self.validators[index].submission_counts.lock()
    }

    /// Returns how often validator `index` has been asked for configuration proofs.
    pub fn count_configuration_requests(&self, index: usize) -> usize {
        *self.validators[index].configuration_request_count.lock()
    }

    /// Returns the transfers that validator `index` has received.
    pub fn list_submitted_transfers(&self, index: usize) -> Vec<Transfer> {
        self.validators[index].submitted_transfers.lock().clone()
    }

    /// Returns how many keys validator `index` has been asked to look up.
    pub fn count_looked_up_keys(&self, index: usize) -> usize {
        *self.validators[index].looked_up_key_count.lock()
    }
}
