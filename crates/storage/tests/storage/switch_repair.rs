//! A ledger on which release 0.4.0 has executed slots just before protocol version 4 (G9).

use std::sync::LazyLock;

use delmora_execution::MemoryLedger;
use delmora_storage::{Ledger, MemoryFileSystem, StorageError};
use delmora_types::dealer::deal_network;
use delmora_types::governance::{Change, GovernanceRecord, Operation, ValidatorAction};
use delmora_types::{Block, GapContent, Manifest, Parameters, Slot, SwitchRules, ValidatorIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::chain::{GENESIS_TIME_MS, build_block, build_body};
use crate::simulated::{Machine, ModelChain, run_tasks};

const WINDOW: u64 = 12;
/// The slot that executes the switch.
const SWITCH_SLOT: u64 = 21;
const FIRST_SLOT: u64 = SWITCH_SLOT + WINDOW + 1;
const LAST_SLOT: u64 = FIRST_SLOT + 2 * WINDOW;

/// A backup leads every third slot on time. Validator 2 changes its address before the switch, and
/// again after it.
static SWITCHED_CHAIN: LazyLock<ModelChain> = LazyLock::new(|| {
    let parameters = Parameters {
        window: WINDOW,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(1, parameters, &[("region", "127.0.0.1:1"); 4], 2).unwrap();
    let network = network.with_protocol_version(3).unwrap();
    let network_id = network.genesis.get_network_id();
    let build_record = |slot: u64| match slot {
        SWITCH_SLOT => {
            let operation = Operation::SetProtocolVersion {
                protocol_version: 4,
                deduplication_window_ms: None,
            };
            let change = Change::new(&network.genesis, 1, vec![operation], u64::MAX);
            let approvals = network.sign_message(&change.build_approval_message(&network_id), 3);
            Some(GovernanceRecord::Change { change, approvals })
        }
        _ if slot == 2 || slot == SWITCH_SLOT + 5 => {
            let action = ValidatorAction::SetAddress {
                address: format!("host:{slot}"),
                last_slot: Slot(slot) + ValidatorAction::MOVE_VALIDITY_SLOTS,
            };
            let key = network.validator_keys[2].get_secret_key();
            Some(action.sign(&network_id, ValidatorIndex(2), key))
        }
        _ => None,
    };
    let mut ledger = MemoryLedger::new(&network.genesis);
    let append_block = |slot: u64| {
        let (timestamp_ms, anchor) = (
            ledger.state.get_next_start_ms(),
            ledger.state.get_links()[0].chain_hash,
        );
        let mut body = build_body(0, slot.into());
        body.expires_at_ms = timestamp_ms + 1_000;
        let mut certified = build_block(Slot(slot), timestamp_ms, anchor, [body]);
        let mut batches = certified.block.get_batches().to_vec();
        batches.extend(build_record(slot).map(|record| record.to_batch()));
        let leaders = ledger.state.get_leaders().get_leaders(Slot(slot));
        let proposer = leaders[usize::from(slot.is_multiple_of(3))];
        let digests = batches.iter().map(|batch| batch.get_digest()).collect();
        let manifest = Manifest::new(Slot(slot), proposer, timestamp_ms, anchor, digests);
        certified.block = Block::new(manifest.unwrap(), batches).unwrap();
        certified.certificate.block_hash = certified.block.get_block_hash();
        certified.certificate.signatures = Default::default();
        (ledger.append_block(certified), ledger.state.clone())
    };
    let (blocks, states) = (1..=LAST_SLOT).map(append_block).unzip();
    ModelChain {
        genesis: network.genesis.clone(),
        blocks,
        states,
    }
});

/// Appends the chain's blocks through `last_slot`, or until an anchor differs.
fn append_by_rules(ledger: &mut Ledger, last_slot: u64, get_rules: impl Fn(u64) -> SwitchRules) {
    for slot in 1..=last_slot {
        let finalized = SWITCHED_CHAIN.get_block(slot);
        let executed = match ledger.get_parent(finalized.block.get_header()) {
            Err(StorageError::Diverged { .. }) => break,
            parent => parent.unwrap().0.repeat_block(finalized, get_rules(slot)),
        };
        (ledger.append_executed_block(executed, finalized.certificate.clone())).unwrap();
        run_tasks(ledger, 1);
    }
}

#[test]
fn the_chain_hashes_of_release_0_5_0_at_the_switch_are_unchanged() {
    let link = SWITCHED_CHAIN.get_block(LAST_SLOT).link;
    assert_eq!(
        link.chain_hash.to_string(),
        "e27e1e767ecd4235cf15d26f43a05cad9721a0bdd0b51c0b46d05db3287d9414"
    );
}

#[test]
fn a_start_corrects_the_slots_of_release_0_4_0_despite_a_power_loss() {
    let (mut diverged_count, mut crash_count) = (0, 0);
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let machine = Machine {
            chain: &SWITCHED_CHAIN,
            ..Machine::new(MemoryFileSystem::new(seed), false)
        };
        let first_old_slot = random.random_range(SWITCH_SLOT - 2..FIRST_SLOT);
        let old_slots = first_old_slot..random.random_range(first_old_slot..FIRST_SLOT) + 1;
        let last_slot = random.random_range(first_old_slot..FIRST_SLOT + WINDOW + 2);
        let mut ledger = machine.open_ledger().unwrap();
        append_by_rules(&mut ledger, last_slot, |slot| {
            match old_slots.contains(&slot) {
                true => SwitchRules::InForce,
                false => SwitchRules::Scheduled,
            }
        });
        let link = ledger.get_reader().get_state().get_link();
        diverged_count += u32::from(link != SWITCHED_CHAIN.get_block(link.slot.0).link);
        drop(ledger);
        machine.disk.flush_disk();

        let disk = &machine.disk;
        disk.fail_after_operations(Some(random.random_range(0..100)));
        crash_count += u32::from(machine.open_ledger().is_err());
        disk.lose_power();
        disk.fail_after_operations(None);

        let mut ledger = machine.open_ledger().unwrap();
        let reader = ledger.get_reader();
        assert_eq!(reader.get_last_slot(), link.slot, "seed {seed}");
        assert_eq!(reader.list_gaps(), [], "seed {seed}");
        SWITCHED_CHAIN.check_reader(&reader);
        (SWITCHED_CHAIN.append_through(&mut ledger, LAST_SLOT)).unwrap();
        run_tasks(&ledger, 20);
        SWITCHED_CHAIN.check_reader(&reader);
    }
    assert!(diverged_count > 100, "diverged_count is {diverged_count}");
    assert!(crash_count > 50, "crash_count is {crash_count}");
}

/// The remainder of KB600: the ledger has no state from which it could execute that slot again.
#[test]
#[should_panic = "KB600: the start keeps a wrong chain hash"]
fn a_start_corrects_a_slot_that_release_0_4_0_has_executed_after_a_state_sync() {
    let machine = Machine {
        chain: &SWITCHED_CHAIN,
        ..Machine::new(MemoryFileSystem::new(1), false)
    };
    let (mut ledger, slot) = (machine.open_ledger().unwrap(), SWITCH_SLOT + 5);
    SWITCHED_CHAIN.install_state(&mut ledger, slot - 1).unwrap();
    let (parent, expected) = (
        &SWITCHED_CHAIN.states[slot as usize - 2],
        SWITCHED_CHAIN.get_block(slot),
    );
    let executed = parent.repeat_block(expected, SwitchRules::InForce);
    // An append needs the index's key lists. The blocks before the sync are not restored yet.
    while let Some(gap) =
        (ledger.get_reader().list_gaps().into_iter()).find(|gap| gap.content != GapContent::Blocks)
    {
        SWITCHED_CHAIN.serve_gap(&ledger.get_reader(), gap).unwrap();
        run_tasks(&ledger, 1);
    }
    (ledger.append_executed_block(executed, expected.certificate.clone())).unwrap();
    run_tasks(&ledger, 1);
    drop(ledger);
    let link = machine
        .open_ledger()
        .unwrap()
        .get_reader()
        .get_state()
        .get_link();
    assert_eq!(link.slot, expected.link.slot);
    assert_eq!(
        link, expected.link,
        "KB600: the start keeps a wrong chain hash"
    );
}

#[test]
fn a_block_that_release_0_4_0_has_executed_replays() {
    let slot = SWITCH_SLOT + 5;
    let (parent, expected) = (
        &SWITCHED_CHAIN.states[slot as usize - 2],
        SWITCHED_CHAIN.get_block(slot),
    );
    let executed = parent.repeat_block(expected, SwitchRules::InForce);
    let finalized = executed.to_finalized(expected.certificate.clone());
    assert_ne!(finalized.link, expected.link);
    assert!(parent.replay_block(&finalized).unwrap().state == executed.state);
}
