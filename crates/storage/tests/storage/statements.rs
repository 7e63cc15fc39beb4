//! The statement index, on a chain that is upgraded to protocol version 2 and gains a member.

use std::sync::LazyLock;

use delmora_execution::MemoryLedger;
use delmora_persistence::BlockStore;
use delmora_storage::{BackgroundTask, DiskFault, Ledger, MemoryFileSystem, Result, StorageError};
use delmora_types::api::StatementSlot;
use delmora_types::dealer::deal_network;
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{
    Batch, Block, EncodedBody, Manifest, MemberId, Outcome, Parameters, SecretKey, Signature, Slot,
    TransferBody, UnsignedBundle,
};

use crate::chain::{GENESIS_TIME_MS, build_block, build_body};
use crate::simulated::{
    Machine, ModelChain, TABLE_BYTES, get_segment_path, invert_byte, read_file, run_tasks,
    write_file,
};

const UPGRADE_SLOT: u64 = 11;
const JOINING_SLOT: u64 = 42;
const VERSION_3_CHANGE_SLOT: u64 = 50;
const LAST_SLOT: u64 = 83;
/// Three pages of heads.
const MEMBER_COUNT: u32 = 300;
/// A member in most transfers, one in few, one in none, and the one that joins.
const MEMBERS: [u32; 4] = [0, 130, 299, MEMBER_COUNT];

static CHAIN: LazyLock<ModelChain> = LazyLock::new(|| {
    let parameters = Parameters {
        window: 4,
        deduplication_window_ms: None,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = deal_network(
        1,
        parameters,
        &[("region", "127.0.0.1:1"); 4],
        MEMBER_COUNT as _,
    )
    .unwrap();
    let mut ledger = MemoryLedger::new(&network.genesis);
    let append_block = |slot: u64| {
        let timestamp_ms = GENESIS_TIME_MS + 250 * slot;
        let build_transfer = |index: u64| TransferBody {
            creditor_member: MemberId(match index {
                7 if slot.is_multiple_of(5) => 130,
                8 if slot > JOINING_SLOT + 20 => MEMBER_COUNT,
                _ => (index % 3) as u32,
            }),
            expires_at_ms: timestamp_ms + 1_000,
            remittance: "x".repeat((index * slot % 200) as usize),
            ..build_body(0, (1000 * slot + index % 149).into())
        };
        let anchor = ledger.state.get_links()[0].chain_hash;
        let mut certified = build_block(
            Slot(slot),
            timestamp_ms,
            anchor,
            (0..150).map(build_transfer),
        );
        let operation = match slot {
            UPGRADE_SLOT => Some(Operation::SetProtocolVersion {
                protocol_version: 2,
                deduplication_window_ms: Some(1 << 20),
            }),
            JOINING_SLOT => Some(Operation::AddMember {
                id: MemberId(MEMBER_COUNT),
                public_key: SecretKey::from_seed([1; 32]).get_public_key(),
            }),
            VERSION_3_CHANGE_SLOT => Some(Operation::SetProtocolVersion {
                protocol_version: 3,
                deduplication_window_ms: None,
            }),
            _ => None,
        };
        let mut batches = certified.block.get_batches().to_vec();
        let bundle = UnsignedBundle::new(&Vec::from_iter((100..150).map(build_transfer))).unwrap();
        if slot > UPGRADE_SLOT {
            batches[1] = Batch::from_transfers(&bundle.with_signature(Signature([7; 64]))).unwrap();
        }
        if let Some(operation) = operation {
            let change = Change {
                number: ledger.state.get_governance().get_change_count() + 1,
                operations: vec![operation],
                expires_at_ms: None,
            };
            let approvals = network.sign_message(
                &change.build_approval_message(&network.genesis.get_network_id()),
                3,
            );
            batches.insert(1, GovernanceRecord::Change { change, approvals }.to_batch());
        }
        let digests = batches.iter().map(|batch| batch.get_digest()).collect();
        let manifest = Manifest::new(
            Slot(slot),
            certified.block.get_header().proposer,
            timestamp_ms,
            anchor,
            digests,
        );
        certified.block = Block::new(manifest.unwrap(), batches).unwrap();
        certified.certificate.block_hash = certified.block.get_block_hash();
        (ledger.append_block(certified), ledger.state.clone())
    };
    let (blocks, states) = (1..=LAST_SLOT).map(append_block).unzip();
    assert!(
        ledger.state.get_statements().get_heads()[MEMBER_COUNT as usize]
            .1
            .count
            > 0
    );
    assert!(ledger.state.get_statements().get_salt_seed().is_some());
    ModelChain {
        genesis: network.genesis,
        blocks,
        states,
    }
});

fn build_machine(seed: u64, has_cold_store: bool) -> Machine {
    Machine {
        chain: &CHAIN,
        ..Machine::new(MemoryFileSystem::new(seed), has_cold_store)
    }
}

fn get_file_name(first_slot: u64) -> String {
    format!("v1-{first_slot:012}.statements")
}

fn get_file_path(first_slot: u64) -> String {
    format!("statements/{}", get_file_name(first_slot))
}

fn build_expected_slot(member: MemberId, slot: u64) -> Option<StatementSlot> {
    let finalized = CHAIN.get_block(slot);
    let transfers = finalized.iter_outcomes().filter_map(|(transfer, outcome)| {
        let members = [transfer.get_debtor_member(), transfer.get_creditor_member()];
        (outcome == Outcome::Applied && members.contains(&member))
            .then(|| EncodedBody::from(transfer))
    });
    StatementSlot::new(
        Slot(slot),
        finalized.block.get_header().timestamp_ms,
        transfers.collect(),
    )
}

/// Compares the transfers and stored heads of `member` from slot `first` on with the model.
fn check_statement(ledger: &Ledger, member: u32, mut first: u64) -> Result<()> {
    let (reader, member) = (ledger.get_reader(), MemberId(member));
    while first <= reader.get_last_slot().0 {
        let page = reader.read_statement_page(member, Slot(first), reader.get_last_slot())?;
        let last = page.last_slot.0;
        assert!(
            (first..=last)
                .filter_map(|slot| build_expected_slot(member, slot))
                .eq(page.slots),
            "{member} {first}"
        );
        if last.is_multiple_of(reader.get_statement_period()) {
            let expected = CHAIN.states[last as usize - 1]
                .get_statements()
                .build_proof(member);
            assert_eq!(
                reader.read_statement_head(member, page.last_slot)?,
                expected
            );
        }
        first = last + 1;
    }
    Ok(())
}

#[track_caller]
fn check_statements(ledger: &Ledger) {
    for member in MEMBERS {
        check_statement(ledger, member, UPGRADE_SLOT).unwrap();
    }
}

#[test]
fn statements_are_equal_from_memory_files_and_the_cold_store() {
    let machine = build_machine(1, true);
    let mut ledger = machine.open_ledger().unwrap();
    for slot in 1..=LAST_SLOT {
        let batch = &CHAIN.get_block(slot).block.get_batches()[slot as usize % 2];
        ledger.create_stager().stage_batches(&[batch], Slot(slot));
        CHAIN.append_through(&mut ledger, slot).unwrap();
        if slot < 70 {
            ledger.sync_archive().unwrap();
        }
    }
    check_statements(&ledger);
    run_tasks(&ledger, 3);
    let directory = machine.disk.get_root().get_subdirectory("statements");
    assert_eq!(directory.list_files().unwrap(), [get_file_name(73)]);
    drop(ledger);
    let (ledger, cold_disk) = (machine.open_ledger().unwrap(), machine.cold_disk.unwrap());
    check_statements(&ledger);
    // No read found a wrong offset.
    assert!(!ledger.run_step(BackgroundTask::StatementRepair).unwrap());

    let read_bytes = cold_disk.get_read_bytes();
    ledger
        .get_reader()
        .read_statement_page(MemberId(130), Slot(17), Slot(24))
        .unwrap();
    let segment_bytes = cold_disk.get_stored_bytes("v2-000000000017.segment");
    assert!(cold_disk.get_read_bytes() - read_bytes < segment_bytes / 10);
}

#[test]
fn damaged_lost_or_misplaced_file_is_never_served_and_is_rebuilt() {
    let check_damage = |has_cold_store, damage_file: &dyn Fn(&MemoryFileSystem, &str)| {
        let machine = build_machine(1, has_cold_store);
        let ledger = machine.fill_ledger(LAST_SLOT);
        let (disk, path) = match &machine.cold_disk {
            Some(disk) => (disk, get_file_name(41)),
            None => (&machine.disk, get_file_path(41)),
        };
        let content = read_file(disk, &path);
        damage_file(disk, &path);
        let result = check_statement(&ledger, 0, 41);
        assert!(
            matches!(result, Err(StorageError::StatementsUnavailable { .. })),
            "{result:?}"
        );
        run_tasks(&ledger, 2);
        assert!(read_file(disk, &path) == content);
    };
    for has_cold_store in [false, true] {
        for offset in [9, 20, 1000] {
            check_damage(has_cold_store, &|disk, path| {
                invert_byte(disk, path, offset)
            });
        }
        check_damage(has_cold_store, &|disk, path| {
            assert!(disk.inject_fault(DiskFault::DeletedFile, path))
        });
        check_damage(has_cold_store, &|disk, path| {
            write_file(disk, path, &read_file(disk, &path.replace("41", "33")))
        });
    }
}

/// KB696. The snapshot is the end of a file, so damage there shows whether a read decodes it.
#[test]
fn a_statement_reads_no_snapshot() {
    let machine = build_machine(1, false);
    drop(machine.fill_ledger(LAST_SLOT));
    let path = get_file_path(41);
    let snapshot_offset = read_file(&machine.disk, &path).len() - 100;
    invert_byte(&machine.disk, &path, snapshot_offset);
    let ledger = machine.open_ledger().unwrap();
    check_statement(&ledger, 130, 41).unwrap();
    assert!(ledger.get_reader().read_period_state(Slot(48)).is_err());
}

#[test]
fn the_file_of_a_fork_is_not_served() {
    let [machine, fork] = [0, 1].map(|offset_ms| Machine {
        chain: Box::leak(Box::new(ModelChain::generate_version_3(
            1, 80, 2_000, offset_ms,
        ))),
        ..Machine::new(MemoryFileSystem::new(offset_ms), false)
    });
    let read_head = |ledger: Ledger| {
        ledger
            .get_reader()
            .read_statement_head(MemberId(0), Slot(48))
    };
    read_head(machine.fill_ledger(80)).unwrap();
    read_head(fork.fill_ledger(80)).unwrap();
    let path = get_file_path(41);
    write_file(&machine.disk, &path, &read_file(&fork.disk, &path));
    assert!(read_head(machine.open_ledger().unwrap()).is_err());
}

/// KB672.
#[test]
fn a_read_of_a_period_state_has_any_damage_that_it_meets_repaired() {
    for has_cold_store in [false, true] {
        let machine = build_machine(1, has_cold_store);
        let ledger = machine.fill_ledger(LAST_SLOT);
        let (disk, path) = match &machine.cold_disk {
            Some(disk) => (disk, get_file_name(41)),
            None => (&machine.disk, get_file_path(41)),
        };
        let (content, mut failure_count) = (read_file(disk, &path), 0);
        let read_link =
            || (ledger.get_reader().read_period_state(Slot(41))).map(|state| state.get_link());
        for offset in (0..content.len()).step_by(content.len() / 20) {
            write_file(disk, &path, &content);
            invert_byte(disk, &path, offset as _);
            failure_count += usize::from(read_link().is_err());
            run_tasks(&ledger, 2);
            assert_eq!(read_link().unwrap(), CHAIN.get_block(48).link, "{offset}");
        }
        assert!(failure_count > 5, "{failure_count}");
    }
}

#[test]
fn damaged_body_is_never_served_and_its_repaired_block_is_found() {
    let machine = build_machine(1, false);
    let ledger = machine.fill_ledger(LAST_SLOT);
    invert_byte(&machine.disk, &get_segment_path(17), 2 * TABLE_BYTES + 40);
    assert!(matches!(
        check_statement(&ledger, 0, 17),
        Err(StorageError::Corrupt { .. })
    ));
    CHAIN.serve_gaps(&ledger.get_reader()).unwrap();
    for needs_rebuild in [true, false] {
        check_statements(&ledger);
        assert_eq!(
            ledger.run_step(BackgroundTask::StatementRepair).unwrap(),
            needs_rebuild
        );
    }
}

#[test]
fn state_sync_serves_new_periods_and_derives_old_ones_from_restored_blocks() {
    let machine = build_machine(1, true);
    let mut ledger = machine.open_ledger().unwrap();
    CHAIN.install_state(&mut ledger, 80).unwrap();
    (0..3).for_each(|_| CHAIN.serve_gaps(&ledger.get_reader()).unwrap());
    ledger
        .get_reader()
        .restore_blocks(&CHAIN.blocks[72..79])
        .unwrap();
    run_tasks(&ledger, 1);
    check_statement(&ledger, 0, 73).unwrap();
    check_statement(&ledger, 299, UPGRADE_SLOT).unwrap_err();
    for _ in 0..60 {
        CHAIN.serve_gaps(&ledger.get_reader()).unwrap();
        run_tasks(&ledger, 1);
    }
    check_statements(&ledger);
}

#[test]
fn files_that_a_power_loss_drops_or_tears_are_rebuilt() {
    for seed in 0..20 {
        let machine = build_machine(seed, false);
        drop(machine.fill_ledger(40 + seed));
        machine.disk.lose_power();
        let mut ledger = machine.open_ledger().unwrap();
        run_tasks(&ledger, 4);
        CHAIN.append_through(&mut ledger, LAST_SLOT).unwrap();
        for member in MEMBERS.repeat(8) {
            if check_statement(&ledger, member, UPGRADE_SLOT).is_err() {
                run_tasks(&ledger, 1);
            }
        }
        check_statements(&ledger);
    }
}

#[test]
fn read_far_into_missing_files_starts_their_rebuild_without_a_scan_of_the_chain() {
    let machine = Machine::new(MemoryFileSystem::new(1), false);
    let ledger = machine.fill_ledger(1_000);
    let run_step = || ledger.run_step(BackgroundTask::StatementRepair).unwrap();
    (0..400).for_each(|_| _ = run_step());
    drop(ledger);
    for first_slot in (721..960).step_by(8) {
        assert!(
            machine
                .disk
                .inject_fault(DiskFault::DeletedFile, &get_file_path(first_slot))
        );
    }
    let ledger = machine.open_ledger().unwrap();
    let read_page = || (ledger.get_reader()).read_statement_page(MemberId(0), Slot(945), Slot(952));
    // Each round ends with a pause. A scan from slot 1 would need 23 rounds.
    for _ in 0..3 {
        let _ = read_page();
        while ledger.run_step(BackgroundTask::StatementRepair).unwrap() {}
    }
    read_page().unwrap();
}

#[test]
fn configuration_proof_of_another_network_is_not_served_and_is_replaced() {
    let path = "configurations/v1-0000000001.proof";
    let [source, mut target] = [1, 2].map(|seed| build_machine(seed, false));
    let proofs = source
        .fill_ledger(LAST_SLOT)
        .get_reader()
        .list_configuration_proofs(0, 9);
    let restarted = source.open_ledger().unwrap().get_reader();
    assert!(proofs.len() > 1 && restarted.list_configuration_proofs(0, 9) == proofs);

    target.chain = &crate::simulated::OTHER_CHAIN;
    target
        .disk
        .get_root()
        .create_subdirectory("configurations")
        .unwrap();
    write_file(&target.disk, path, &read_file(&source.disk, path));
    let mut ledger = target.open_ledger().unwrap();
    assert!(
        ledger
            .get_reader()
            .list_configuration_proofs(0, 9)
            .is_empty()
    );
    for proof in &proofs[..2] {
        ledger.store_proof(1, proof).unwrap();
        assert!(ledger.get_reader().list_configuration_proofs(0, 9) == [proof.clone()]);
    }
}

/// KB713. Releases through 0.5.0 stored a proof as they had received it.
#[test]
fn stored_configuration_proof_is_served_without_its_padding() {
    let [source, target] = [1, 2].map(|seed| build_machine(seed, false));
    let list_proofs = |ledger: &Ledger| ledger.get_reader().list_configuration_proofs(0, 9);
    let proofs = list_proofs(&source.fill_ledger(LAST_SLOT));
    let mut ledger = target.open_ledger().unwrap();
    // The start cannot normalize the third proof, since the second is missing.
    for number in [1, 3] {
        let mut padded = proofs[number - 1].clone();
        let unchanged = CHAIN.genesis.get_members()[0].clone();
        padded.amendment.members.insert(0, unchanged);
        ledger.store_proof(number as u64, &padded).unwrap();
    }
    drop(ledger);
    let mut ledger = target.open_ledger().unwrap();
    assert!(list_proofs(&ledger) == proofs[..1]);
    for (proof, number) in proofs.iter().zip(1..) {
        ledger.store_proof(number, proof).unwrap();
    }
    assert!(list_proofs(&ledger) == proofs);
}

#[test]
fn configuration_proof_is_served_only_until_the_own_chain_contradicts_it() {
    let [source, target] = [1, 2].map(|seed| build_machine(seed, false));
    let list_proofs = |ledger: &Ledger| ledger.get_reader().list_configuration_proofs(0, 9);
    let proofs = list_proofs(&source.fill_ledger(LAST_SLOT));
    let mut ledger = target.open_ledger().unwrap();
    for (proof, number) in proofs.iter().zip(1..) {
        ledger.store_proof(number, proof).unwrap();
    }
    CHAIN.append_through(&mut ledger, JOINING_SLOT - 1).unwrap();
    assert!(proofs.len() == 3 && list_proofs(&ledger) == proofs);

    let header = CHAIN.get_block(JOINING_SLOT).block.get_header();
    let anchor = ledger.get_recent_links()[0].chain_hash;
    let empty_block = build_block(header.slot, header.timestamp_ms, anchor, []);
    ledger.append_block(empty_block).unwrap();
    assert!(list_proofs(&ledger) == proofs[..1]);
    ledger.sync_archive().unwrap();
    drop(ledger);
    assert!(list_proofs(&target.open_ledger().unwrap()) == proofs[..1]);
}
