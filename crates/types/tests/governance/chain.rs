//! A chain whose blocks the test builds and certifies.

use delmora_execution::MemoryLedger;
use delmora_types::dealer::DealtNetwork;
use delmora_types::governance::*;
use delmora_types::*;

use crate::common::*;

pub const WINDOW: u64 = 3;

pub struct Chain {
    pub network: DealtNetwork,
    pub network_id: Hash,
    /// By validator index, including validators that are not added yet.
    pub keys: Vec<SecretKey>,
    pub ledger: MemoryLedger,
    pub history: ConfigurationHistory,
    /// Those of `history`.
    pub proofs: Vec<ConfigurationProof>,
}

impl Chain {
    pub fn new(validator_count: usize, deduplication_window_ms: Option<u64>) -> Self {
        let parameters = Parameters {
            window: WINDOW,
            deduplication_window_ms,
            ..Parameters::new(GENESIS_TIME_MS)
        };
        let network = dealer::deal_network(
            1,
            parameters,
            &vec![("region", "host:1"); validator_count],
            2,
        )
        .unwrap();
        Self::from_network(network)
    }

    /// Returns a chain of 4 validators that starts with protocol `version`, which is at least 2.
    pub fn with_version(version: u32) -> Self {
        let network = Self::new(4, Some(100_000)).network;
        Self::from_network(network.with_protocol_version(version).unwrap())
    }

    pub fn from_network(network: DealtNetwork) -> Self {
        let initial_keys = network
            .validator_keys
            .iter()
            .map(|keys| keys.get_secret_key().clone());
        Self {
            keys: initial_keys
                .chain((0..10).map(|index| SecretKey::from_seed([index; 32])))
                .collect(),
            network_id: network.genesis.get_network_id(),
            ledger: MemoryLedger::new(&network.genesis),
            history: ConfigurationHistory::new(&network.genesis),
            proofs: Vec::new(),
            network,
        }
    }

    pub fn get_governance(&self) -> &Governance {
        self.ledger.state.get_governance()
    }

    pub fn find_key(&self, public_key: PublicKey) -> &SecretKey {
        let mut keys = self.keys.iter();
        keys.find(|key| key.get_public_key() == public_key).unwrap()
    }

    pub fn sign_by_quorum(&self, configuration: &Configuration, message: &[u8]) -> SignatureSet {
        let signers = configuration.get_validators()[..configuration.get_quorum()].iter();
        signers
            .map(|signer| (signer.index, self.find_key(signer.public_key).sign(message)))
            .collect()
    }

    pub fn approve_change(&self, operations: Vec<Operation>) -> GovernanceRecord {
        let number = self.get_governance().get_change_count() + 1;
        let configuration = self.ledger.state.get_configuration();
        self.sign_change(Change::new(configuration, number, operations, u64::MAX))
    }

    pub fn sign_change(&self, change: Change) -> GovernanceRecord {
        let (latest, message) = (
            self.get_governance().get_latest(),
            change.build_approval_message(&self.network_id),
        );
        let approvals = (latest.get_validators()[..latest.get_quorum()].iter())
            .map(|signer| {
                (
                    signer.index,
                    self.find_key(*signer.get_approval_key()).sign(&message),
                )
            })
            .collect();
        GovernanceRecord::Change { change, approvals }
    }

    /// Also checks the block's encodings, the snapshot and any configuration proof.
    pub fn append_block(&mut self, batches: Vec<Batch>) -> FinalizedBlock {
        let parent = self.ledger.state.clone();
        let (slot, view) = (parent.get_link().slot.next(), View(0));
        let digests = batches.iter().map(Batch::get_digest).collect();
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            parent.get_next_start_ms(),
            parent.get_links()[0].chain_hash,
            digests,
        );
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let (header, block_hash) = (*block.get_header(), block.get_block_hash());
        let signatures = self.sign_by_quorum(
            parent.get_configuration(),
            &build_commit_message(&self.network_id, slot, view, &block_hash),
        );
        let certificate = CommitCertificate {
            slot,
            view,
            block_hash,
            signatures,
        };
        if let Some(mut proof) = parent.get_governance().build_proof(&header, &certificate) {
            let valid = serde_json::from_value(serde_json::json!(proof)).unwrap();
            proof.amendment.first_slot = proof.amendment.first_slot.next();
            assert_error_contains(self.history.append_proof(&proof), "amendment");
            assert_eq!(self.history.append_proof(&valid).unwrap(), valid);
            assert!(self.history.append_proof(&valid).is_err());
            self.proofs.push(valid);
        }
        let finalized = self
            .ledger
            .append_block(CertifiedBlock { block, certificate });
        assert_eq!(
            self.history.get_latest(),
            &self.get_governance().get_configurations()[0]
        );
        assert_eq!(
            FinalizedBlock::decode(&finalized.encode()).unwrap(),
            finalized
        );
        assert_eq!(
            serde_json::from_value::<FinalizedBlock>(serde_json::json!(finalized)).unwrap(),
            finalized
        );
        assert_eq!(
            parent.replay_block(&finalized).unwrap().state,
            self.ledger.state
        );
        let snapshot = borsh::from_slice(&borsh::to_vec(&self.ledger.state.to_snapshot()).unwrap());
        let restored = ChainState::from_snapshot(&self.network.genesis, snapshot.unwrap()).unwrap();
        assert_eq!(restored, self.ledger.state);
        if let Some(commitment) = finalized.get_commitment() {
            let (genesis, snapshot) = (&self.network.genesis, restored.to_snapshot());
            ChainState::from_received_snapshot(genesis, &snapshot, &header, &commitment).unwrap();
        }
        finalized
    }

    pub fn append_window(&mut self) {
        (0..WINDOW).for_each(|_| drop(self.append_block(Vec::new())));
    }

    /// Returns the configuration that `record` schedules, once it is in force.
    pub fn apply_record(&mut self, record: &GovernanceRecord) -> Configuration {
        self.ledger.state.check_record(record).unwrap();
        self.append_block(vec![record.to_batch()]);
        self.append_window();
        self.get_governance().get_latest().clone()
    }

    pub fn apply_change(&mut self, operations: Vec<Operation>) -> Configuration {
        self.apply_record(&self.approve_change(operations))
    }

    #[track_caller]
    pub fn assert_skipped(&mut self, record: &GovernanceRecord, expected: &str) {
        let before = self.get_governance().clone();
        assert_error_contains(self.ledger.state.check_record(record), expected);
        self.append_block(vec![record.to_batch(), Batch::from_record(b"malformed")]);
        assert_eq!(self.get_governance().get_latest(), before.get_latest());
        assert_eq!(
            self.get_governance().get_change_count(),
            before.get_change_count()
        );
    }

    pub fn is_valid_next(&self, transfer: &Transfer) -> bool {
        GenesisVerifier::new(self.ledger.state.get_configuration())
            .verify_batch(&[], &[transfer.as_ref()])
    }

    /// Approves a set of `count` validators that shares none with the genesis.
    pub fn replace_validators(&mut self, count: usize) {
        self.change_validators(self.network.genesis.get_validator_count(), count);
    }

    /// Approves the removal of the first validators of the genesis, and the addition of unused keys.
    pub fn change_validators(&mut self, removed_count: usize, count: usize) {
        let retiring = self.network.genesis.get_validators();
        let removals =
            retiring[..removed_count]
                .iter()
                .map(|validator| Operation::RemoveValidator {
                    index: validator.index,
                });
        let additions =
            self.keys[retiring.len()..][..count]
                .iter()
                .map(|key| Operation::AddValidator {
                    public_key: key.get_public_key(),
                    region: "region".into(),
                    address: "host:2".into(),
                });
        let record = self.approve_change(removals.chain(additions).collect());
        self.append_block(vec![record.to_batch()]);
    }

    /// Appends one block with [`Self::build_action_batches`].
    pub fn append_actions(&mut self, alter_action: impl Fn(u16, &mut ValidatorAction) -> bool) {
        self.append_block(self.build_action_batches(alter_action));
    }

    /// Returns each participant's due actions, as `alter_action` changes or drops them.
    pub fn build_action_batches(
        &self,
        alter_action: impl Fn(u16, &mut ValidatorAction) -> bool,
    ) -> Vec<Batch> {
        let change = self.get_governance().get_validator_change().unwrap();
        let mut batches = Vec::new();
        for participant in change.get_participants() {
            let (index, key) = (participant.index, self.find_key(participant.public_key));
            let mut actions = change.list_due_actions(&self.network_id, key);
            actions.retain_mut(|action| alter_action(index.0, action));
            batches.extend(
                actions
                    .into_iter()
                    .map(|action| action.sign(&self.network_id, index, key).to_batch()),
            );
        }
        batches
    }
}
