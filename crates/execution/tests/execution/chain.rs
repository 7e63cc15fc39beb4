//! A chain that checks the stored forms of every block that it executes.

use delmora_execution::{MemoryLedger, execute_hashed_block};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::*;

pub const WINDOW_MS: u64 = 1_600;
pub const MEMBER_COUNT: u32 = 3;

pub struct Chain {
    pub network: DealtNetwork,
    pub ledger: MemoryLedger,
    /// Rebuilt from the blocks alone.
    log: PermanentLog,
}

pub fn build_key(member: u32, id: [u8; 16]) -> TransferKey {
    TransferKey {
        debtor_member: MemberId(member),
        id,
    }
}

pub fn build_payment(key: TransferKey, amount_minor: u64, expires_at_ms: u64) -> TransferBody {
    TransferBody {
        debtor_member: key.debtor_member,
        id: key.id,
        creditor_member: MemberId(0),
        amount_minor,
        currency: "EUR".into(),
        expires_at_ms,
        ..TransferBody::default()
    }
}

/// Execution verifies no signature of a transfer.
pub fn encode_body(body: &TransferBody) -> Transfer {
    body.with_signature(Signature([1; 64])).unwrap()
}

pub fn build_import(body: &TransferBody, slot: Slot) -> ImportedId {
    let fingerprint = Fingerprints::compute(encode_body(body).as_ref()).undated;
    ImportedId {
        id: body.id,
        slot,
        fingerprint,
    }
}

pub fn build_parameters() -> Parameters {
    Parameters {
        window: 3,
        deduplication_window_ms: Some(WINDOW_MS),
        ..Parameters::new(1_800_000_000_000)
    }
}

impl Chain {
    pub fn new(protocol_version: u32, permanent_id_quota: Option<u64>) -> Self {
        let parameters = Parameters {
            permanent_id_quota,
            ..build_parameters()
        };
        Self::from_parameters(protocol_version, parameters)
    }

    pub fn from_parameters(protocol_version: u32, parameters: Parameters) -> Self {
        let network = deal_network(
            1,
            parameters,
            &[("region", "host:1")],
            MEMBER_COUNT as usize,
        );
        let network = network
            .unwrap()
            .with_protocol_version(protocol_version)
            .unwrap();
        let ledger = MemoryLedger::new(&network.genesis);
        Self {
            network,
            ledger,
            log: PermanentLog::EMPTY,
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.ledger.state.get_next_start_ms()
    }

    pub fn get_slot(&self) -> Slot {
        self.ledger.state.get_link().slot
    }

    pub fn build_change(&self, operation: Operation) -> Batch {
        let (state, network_id) = (&self.ledger.state, self.network.genesis.get_network_id());
        let number = state.get_governance().get_change_count() + 1;
        let change = Change::new(state.get_configuration(), number, vec![operation], u64::MAX);
        let approvals = (self.network).sign_message(&change.build_approval_message(&network_id), 1);
        GovernanceRecord::Change { change, approvals }.to_batch()
    }

    pub fn append_change(&mut self, operation: Operation) {
        self.append_batches(vec![self.build_change(operation)], 0);
    }

    pub fn schedule_version_4(&mut self) {
        self.append_change(Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        });
    }

    pub fn set_limits(&mut self, member: Option<u32>, quota: u64, import_allowance: u64) {
        self.append_change(Operation::SetIdLimits {
            id: member.map(MemberId),
            quota: Some(quota),
            import_allowance: Some(import_allowance),
        });
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        let end_ms = self.get_time_ms() + duration_ms;
        while self.get_time_ms() < end_ms {
            self.append_batches(Vec::new(), 0);
        }
    }

    /// The block is stamped `delay_ms` after its slot's start.
    pub fn append_bodies(&mut self, bodies: &[TransferBody], delay_ms: u64) -> Vec<Outcome> {
        let transfers = Vec::from_iter(bodies.iter().map(encode_body));
        let batch = (!bodies.is_empty()).then(|| Batch::from_transfers(&transfers).unwrap());
        self.append_batches(Vec::from_iter(batch), delay_ms)
            .outcomes
    }

    pub fn append_batches(&mut self, batches: Vec<Batch>, delay_ms: u64) -> FinalizedBlock {
        let (parent, genesis) = (self.ledger.state.clone(), &self.network.genesis);
        let (slot, view, anchor) = (
            self.get_slot().next(),
            View(0),
            parent.get_links()[0].chain_hash,
        );
        let digests = batches.iter().map(Batch::get_digest).collect();
        let manifest = Manifest::new(
            slot,
            ValidatorIndex(0),
            self.get_time_ms() + delay_ms,
            anchor,
            digests,
        );
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let (header, block_hash) = (*block.get_header(), block.get_block_hash());
        let message = build_commit_message(&genesis.get_network_id(), slot, view, &block_hash);
        let signatures = self.network.sign_message(&message, 1);
        let certificate = CommitCertificate {
            slot,
            view,
            block_hash,
            signatures,
        };
        let index = self.ledger.index.clone();
        let finalized = self
            .ledger
            .append_block(CertifiedBlock { block, certificate });

        let (state, replayed) = (&self.ledger.state, parent.replay_block(&finalized).unwrap());
        assert_eq!(replayed.state, *state);
        // Hashes for false outcomes, or from the genesis state, must change no result.
        let mut falsified = finalized.clone();
        falsified.outcomes.reverse();
        for (stated, earlier) in [
            (&finalized, &parent),
            (&falsified, &parent),
            (&finalized, &ChainState::from_genesis(genesis)),
        ] {
            let hashes =
                BlockHashes::compute(stated, earlier.get_id_rules(), earlier.get_statements());
            let Ok(executed) =
                execute_hashed_block(&parent, &finalized.block, Some(&hashes), &index);
            assert_eq!(executed.state, *state);
        }
        assert_eq!(
            FinalizedBlock::decode(&finalized.encode()).unwrap(),
            finalized
        );
        let updates = finalized.list_index_updates(genesis.get_parameters());
        assert_eq!(updates, replayed.index_updates);
        let record = PermanentRecord::new(self.log, slot, &updates);
        assert_eq!(record, replayed.permanent_record);
        self.log = record.map_or(self.log, |record| record.compute_log());
        assert_eq!(self.log, state.get_permanent_log());
        let snapshot = borsh::from_slice(&borsh::to_vec(&state.to_snapshot()).unwrap());
        let restored = ChainState::from_snapshot(genesis, snapshot.unwrap()).unwrap();
        assert_eq!(restored, *state);
        (restored.check_commitment(&header, &finalized.get_commitment().unwrap())).unwrap();
        finalized
    }
}
