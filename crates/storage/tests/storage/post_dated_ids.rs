//! A UUIDv7 that protocol version 3 paid long before its own time (I7), on ledgers that executed or skipped its slot.

use delmora_execution::MemoryLedger;
use delmora_persistence::{BlockStore, build_gap_report};
use delmora_storage::{BackgroundTask, Ledger};
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{
    AbsenceClaim, Assertion, Block, CertifiedBlock, ChainState, FinalizedBlock, GapContent,
    Manifest, MemberId, Outcome, Parameters, PostDatedTimes, PostDating, TransferBody, TransferKey,
    ValidatorIndex,
};

use crate::chain::{GENESIS_TIME_MS, build_ascending_id, build_block, build_body};
use crate::fixture::Fixture;

const WINDOW_MS: u64 = 8_000;
const WINDOW_SLOTS: u64 = WINDOW_MS / 250;
const PAID_TIME_MS: u64 = GENESIS_TIME_MS + 5 * WINDOW_MS;

/// Returns the paid key for an `offset_ms` of 0.
fn build_key(offset_ms: u64) -> TransferKey {
    TransferKey {
        debtor_member: MemberId(0),
        id: (build_ascending_id(PAID_TIME_MS + offset_ms) | 2 << 62).to_be_bytes(),
    }
}

fn build_payment(expires_at_ms: u64) -> TransferBody {
    TransferBody {
        expires_at_ms,
        ..build_body(0, u128::from_be_bytes(build_key(0).id))
    }
}

struct Chain {
    network: DealtNetwork,
    model: MemoryLedger,
    blocks: Vec<FinalizedBlock>,
    states: Vec<ChainState>,
}

impl Chain {
    /// Pays the id in slot 1, and switches to version 4 three windows later.
    fn new() -> Self {
        let parameters = Parameters {
            window: 4,
            deduplication_window_ms: Some(WINDOW_MS),
            ..Parameters::new(GENESIS_TIME_MS)
        };
        let network = deal_network(1, parameters, &[("region", "127.0.0.1:1"); 4], 2).unwrap();
        let network = network.with_protocol_version(3).unwrap();
        let operation = Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        };
        let change = Change::new(&network.genesis, 1, vec![operation], u64::MAX);
        let message = change.build_approval_message(&network.genesis.get_network_id());
        let approvals = network.sign_message(&message, 3);
        let mut chain = Self {
            model: MemoryLedger::new(&network.genesis),
            network,
            blocks: Vec::new(),
            states: Vec::new(),
        };
        chain.push_block(Some(build_payment(GENESIS_TIME_MS + 1_000)), None);
        chain.advance_to(3 * WINDOW_SLOTS);
        chain.push_block(None, Some(GovernanceRecord::Change { change, approvals }));
        chain
    }

    fn push_block(&mut self, body: Option<TransferBody>, record: Option<GovernanceRecord>) {
        let slot = self.model.state.get_link().slot.next();
        let timestamp_ms = GENESIS_TIME_MS + 250 * slot.0;
        let anchor = self.model.state.get_links()[0].chain_hash;
        let mut certified = build_block(slot, timestamp_ms, anchor, body);
        if let Some(batch) = record.map(|record| record.to_batch()) {
            let (proposer, digests) = (
                certified.block.get_header().proposer,
                vec![batch.get_digest()],
            );
            let manifest = Manifest::new(slot, proposer, timestamp_ms, anchor, digests);
            certified.block = Block::new(manifest.unwrap(), vec![batch]).unwrap();
            certified.certificate.block_hash = certified.block.get_block_hash();
        }
        self.blocks.push(self.model.append_block(certified));
        self.states.push(self.model.state.clone());
    }

    fn advance_to(&mut self, slot: u64) {
        (self.blocks.len() as u64..slot).for_each(|_| self.push_block(None, None));
    }

    fn push_reports(&mut self, times: &PostDatedTimes) {
        for index in 0..2 {
            let record = times.clone().sign_report(
                &self.network.genesis.get_network_id(),
                ValidatorIndex(index),
                self.network.validator_keys[usize::from(index)].get_secret_key(),
            );
            self.push_block(None, Some(record));
        }
    }

    fn append_missing_blocks(&self, ledger: &mut Ledger) {
        for expected in &self.blocks[ledger.get_reader().get_last_slot().0 as usize..] {
            let FinalizedBlock {
                block, certificate, ..
            } = expected.clone();
            let finalized = ledger.append_block(CertifiedBlock { block, certificate });
            assert!(*finalized.unwrap() == *expected);
        }
        ledger.sync_archive().unwrap();
    }

    /// Installs the state of `slot` as it arrives from a peer, with the key lists that execution needs.
    fn sync_state(&self, ledger: &mut Ledger, slot: u64) {
        let bytes = borsh::to_vec(&self.states[slot as usize - 1].to_snapshot()).unwrap();
        let snapshot = borsh::from_slice(&bytes).unwrap();
        let state = ChainState::from_snapshot(&self.network.genesis, snapshot).unwrap();
        let tip = &self.blocks[slot as usize - 1];
        (state.check_commitment(tip.block.get_header(), &tip.get_commitment().unwrap())).unwrap();
        ledger.install_state(state, tip).unwrap();
        let reader = ledger.get_reader();
        for gap in reader.list_gaps() {
            if let GapContent::KeyLists { live_from_ms } = gap.content {
                (reader.load_key_lists(gap.first..=gap.last, live_from_ms, &[])).unwrap();
            }
        }
        assert_eq!(reader.list_missing_ranges(), []);
        self.append_missing_blocks(ledger);
    }
}

fn run_background_tasks(ledger: &Ledger) {
    use BackgroundTask::*;
    for task in [IndexRefill, ArchiveSync, IndexMaintain].repeat(20) {
        ledger.run_step(task).unwrap();
    }
}

/// Returns what admission and lookups conclude about the paid id and the next one.
fn classify_ids(ledger: &Ledger) -> [PostDating; 2] {
    let reader = ledger.get_reader();
    let (state, local) = (reader.get_state(), reader.get_post_dated_times());
    let rules = state.get_absence_rules().unwrap();
    [0, 1].map(|offset_ms| rules.classify_post_dating(&build_key(offset_ms), &local))
}

/// Returns whether the absence of the whole paid id, and of the next one, is attested.
fn check_absences(ledger: &Ledger) -> [bool; 2] {
    [0, 1].map(|offset_ms| {
        let assertion = Assertion::Absences(vec![AbsenceClaim {
            key: build_key(offset_ms),
            expires_at_ms: AbsenceClaim::WHOLE_ID,
        }]);
        ledger.get_reader().check_assertion(&assertion).unwrap()
    })
}

#[test]
fn the_absence_of_a_post_dated_id_is_not_attested_before_its_members_migration() {
    let mut chain = Chain::new();
    chain.advance_to(8 * WINDOW_SLOTS);
    let fixture = Fixture::from_genesis(chain.network.genesis.clone());
    let mut ledger = fixture.open_manual_ledger();
    chain.append_missing_blocks(&mut ledger);
    assert_eq!(check_absences(&ledger), [false, true]);
}

#[test]
fn a_validator_that_skipped_slots_decides_no_dated_id_until_it_has_read_them() {
    let mut chain = Chain::new();
    chain.advance_to(8 * WINDOW_SLOTS);
    // Before and after the switch.
    for slot in [5 * WINDOW_SLOTS / 2, 7 * WINDOW_SLOTS / 2] {
        let fixture = Fixture::from_genesis(chain.network.genesis.clone());
        let mut ledger = fixture.open_manual_ledger();
        chain.sync_state(&mut ledger, slot);
        // Slot 1 has the payment.
        for restored_indexes in [20..slot as usize - 1, 1..20, 0..1] {
            run_background_tasks(&ledger);
            drop(ledger);
            ledger = fixture.open_manual_ledger();
            assert_eq!(classify_ids(&ledger), [PostDating::Unknown; 2]);
            assert_eq!(check_absences(&ledger), [false; 2]);
            let reader = ledger.get_reader();
            assert_eq!(build_gap_report(&reader).post_dated_times, None);
            reader
                .restore_blocks(&chain.blocks[restored_indexes])
                .unwrap();
        }
        run_background_tasks(&ledger);
        drop(ledger);
        let ledger = fixture.open_manual_ledger();
        assert_eq!(
            classify_ids(&ledger),
            [PostDating::Possible, PostDating::Excluded]
        );
        assert_eq!(check_absences(&ledger), [false, true]);
        let reported = build_gap_report(&ledger.get_reader()).post_dated_times;
        assert_eq!(reported, Some(chain.model.get_post_dated_times().times));
    }
}

#[test]
fn a_lost_index_is_not_taken_for_one_without_post_dated_ids() {
    let mut chain = Chain::new();
    // A start replays at most 1,024 slots.
    chain.advance_to(1_100);
    let fixture = Fixture::from_genesis(chain.network.genesis.clone());
    chain.append_missing_blocks(&mut fixture.open_manual_ledger());
    std::fs::remove_dir_all(fixture.get_data_path().join("index")).unwrap();
    let ledger = fixture.open_manual_ledger();
    assert_eq!(classify_ids(&ledger), [PostDating::Unknown; 2]);
    run_background_tasks(&ledger);
    assert_eq!(
        classify_ids(&ledger),
        [PostDating::Possible, PostDating::Excluded]
    );
}

#[test]
fn a_synced_state_has_the_agreed_times_and_its_ledger_refuses_the_id() {
    let mut chain = Chain::new();
    chain.advance_to(7 * WINDOW_SLOTS / 2);
    chain.push_reports(&chain.model.get_post_dated_times().times);
    chain.advance_to(5 * WINDOW_SLOTS);
    chain.push_block(Some(build_payment(0)), None);
    assert_eq!(chain.blocks.last().unwrap().outcomes, [Outcome::Unmigrated]);
    chain.advance_to(8 * WINDOW_SLOTS);

    let fixture = Fixture::from_genesis(chain.network.genesis.clone());
    chain.sync_state(&mut fixture.open_manual_ledger(), 4 * WINDOW_SLOTS);
    let ledger = fixture.open_manual_ledger();
    assert_eq!(
        classify_ids(&ledger),
        [PostDating::Possible, PostDating::Excluded]
    );
    assert!(!check_absences(&ledger)[0]);
    assert_eq!(ledger.get_reader().count_unscanned_slots(), 0);
}

#[test]
fn a_state_with_other_agreed_times_is_refused() {
    let mut chain = Chain::new();
    chain.advance_to(7 * WINDOW_SLOTS / 2);
    chain.push_reports(&chain.model.get_post_dated_times().times);
    let mut bytes = borsh::to_vec(&chain.model.state.to_snapshot()).unwrap();
    let offset = (bytes.windows(8)).position(|part| part == PAID_TIME_MS.to_le_bytes());
    bytes[offset.unwrap()..][..8].fill(0);
    let snapshot = borsh::from_slice(&bytes).unwrap();
    let state = ChainState::from_snapshot(&chain.network.genesis, snapshot).unwrap();
    assert_ne!(
        state.get_post_dated_times(),
        chain.model.state.get_post_dated_times()
    );
    let tip = chain.blocks.last().unwrap();
    let result = state.check_commitment(tip.block.get_header(), &tip.get_commitment().unwrap());
    assert!(result.is_err());
}
