//! The approval and execution of changes.

use delmora_types::governance::*;
use delmora_types::*;

use crate::chain::{Chain, WINDOW};
use crate::common::*;

#[test]
fn a_member_key_is_replaced_one_window_after_its_change() {
    let mut chain = Chain::new(4, Some(100_000));
    let (old_key, new_key) = (
        chain.network.member_keys[0].secret_key.clone(),
        chain.keys[9].clone(),
    );
    let body = TransferBody {
        creditor_member: MemberId(7),
        ..build_body(1)
    };
    let old = build_body(1).sign(&chain.network_id, &old_key).unwrap();
    let new = body.sign(&chain.network_id, &new_key).unwrap();
    let record = chain.approve_change(vec![
        Operation::SetMemberKey {
            id: MemberId(0),
            public_key: new_key.get_public_key(),
        },
        Operation::AddMember {
            id: MemberId(7),
            public_key: chain.keys[8].get_public_key(),
        },
    ]);
    chain.append_block(vec![record.to_batch()]);
    for _ in 0..WINDOW {
        assert!(chain.is_valid_next(&old) && !chain.is_valid_next(&new));
        chain.assert_skipped(&record, "number: expected 2");
    }
    assert!(!chain.is_valid_next(&old) && chain.is_valid_next(&new));
    chain.append_block(vec![Batch::from_transfers(&[new]).unwrap()]);
    assert_eq!(
        chain
            .ledger
            .state
            .get_statements()
            .build_proof(MemberId(7))
            .unwrap()
            .0
            .count,
        1
    );
}

#[test]
fn a_change_needs_a_quorum_and_is_executed_whole() {
    let mut chain = Chain::new(4, Some(100_000));
    let suspension = Operation::SuspendMember { id: MemberId(0) };
    let GovernanceRecord::Change { change, approvals } =
        chain.approve_change(vec![suspension.clone()])
    else {
        unreachable!()
    };
    let altered = Change {
        operations: vec![Operation::SuspendMember { id: MemberId(1) }],
        ..change
    };
    chain.assert_skipped(
        &GovernanceRecord::Change {
            change: altered,
            approvals: approvals.clone(),
        },
        "does not verify",
    );
    let approvals = approvals
        .iter()
        .skip(1)
        .map(|(signer, signature)| (signer, *signature))
        .collect();
    chain.assert_skipped(
        &GovernanceRecord::Change { change, approvals },
        "at least 3",
    );
    for (operation, expected) in [
        (
            Operation::ResumeMember { id: MemberId(5) },
            "member 5 does not exist",
        ),
        (
            Operation::AddMember {
                id: MemberId(5),
                public_key: chain.keys[0].get_public_key(),
            },
            "already in use",
        ),
        (
            Operation::RemoveValidator {
                index: ValidatorIndex(4),
            },
            "validator 4 does not exist",
        ),
        (
            Operation::SetMaxBlockBytes {
                max_block_bytes: 1_000,
            },
            "max_block_bytes",
        ),
        (
            Operation::SetProtocolVersion {
                protocol_version: 5,
                deduplication_window_ms: Some(50_000),
            },
            "never changes",
        ),
    ] {
        chain.assert_skipped(
            &chain.approve_change(vec![suspension.clone(), operation]),
            expected,
        );
    }
}

#[test]
fn own_suspensions_and_moves_cannot_be_forged_or_replayed() {
    let mut chain = Chain::new(4, Some(100_000));
    let key = chain.network.member_keys[0].clone();
    let suspension = GovernanceRecord::sign_suspension(&chain.network_id, &key, 0);
    let forged = GovernanceRecord::sign_suspension(
        &chain.network_id,
        &MemberKey {
            id: MemberId(1),
            ..key
        },
        0,
    );
    chain.assert_skipped(&forged, "does not verify");
    let action = ValidatorAction::SetAddress {
        address: "host:9".into(),
        last_slot: Slot(99),
    };
    chain.assert_skipped(
        &action
            .clone()
            .sign(&chain.network_id, ValidatorIndex(1), &chain.keys[2]),
        "does not verify",
    );
    let relocation = action.sign(&chain.network_id, ValidatorIndex(2), &chain.keys[2]);
    // An approval that was signed earlier stays valid.
    let resumption = chain.approve_change(vec![Operation::ResumeMember { id: MemberId(0) }]);
    chain.append_block(vec![suspension.to_batch(), relocation.to_batch()]);
    let latest = chain.get_governance().get_latest();
    assert!(latest.get_members()[0].is_suspended && latest.get_validators()[2].address == "host:9");
    chain.append_block(vec![resumption.to_batch()]);
    assert!(!chain.get_governance().get_latest().get_members()[0].is_suspended);
    chain.assert_skipped(&suspension, "change_count");
    chain.assert_skipped(&relocation, "cannot change it alone");
}

/// KB1031. A faulty validator has kept the record of a `set-address` that failed.
#[test]
#[should_panic = "the withheld address has undone the move"]
fn a_withheld_address_does_not_undo_a_later_move() {
    let (mut chain, index) = (Chain::with_version(4), ValidatorIndex(2));
    let action = ValidatorAction::SetAddress {
        address: "held:1".into(),
        last_slot: Slot(1) + ValidatorAction::MOVE_VALIDITY_SLOTS,
    };
    let withheld = action.sign(&chain.network_id, index, &chain.keys[2]);
    let moved = chain.apply_change(vec![Operation::MoveValidator {
        index,
        region: "region".into(),
        address: "moved:1".into(),
    }]);
    assert_eq!(moved.get_validators()[2].address, "moved:1");
    chain.append_block(vec![withheld.to_batch()]);
    assert_eq!(
        chain.get_governance().get_latest().get_validators()[2].address,
        "moved:1",
        "the withheld address has undone the move"
    );
}

#[test]
fn a_validator_can_undo_one_change_of_its_address() {
    let mut chain = Chain::new(4, Some(100_000));
    let mut records = Vec::new();
    for (slot, address) in [(1, "host:1"), (2, "host:2"), (3, "host:3")] {
        let action = ValidatorAction::SetAddress {
            address: address.into(),
            last_slot: Slot(slot) + ValidatorAction::MOVE_VALIDITY_SLOTS,
        };
        records.push(action.sign(&chain.network_id, ValidatorIndex(2), &chain.keys[2]));
    }
    for record in &records[..2] {
        chain.append_block(vec![record.to_batch()]);
    }
    (records.iter()).for_each(|record| chain.assert_skipped(record, "cannot change it alone"));
    let latest = chain.get_governance().get_latest();
    assert_eq!(latest.get_validators()[2].address, "host:2");
}

#[test]
fn version_1_switches_in_the_slot_of_its_change_and_keeps_its_ids() {
    let mut chain = Chain::new(4, None);
    let build_batch = |expires_at_ms| {
        let body = TransferBody {
            expires_at_ms,
            ..build_body(1)
        };
        Batch::from_transfers(&[body.with_signature(Signature([0; 64])).unwrap()]).unwrap()
    };
    assert_eq!(
        chain.append_block(vec![build_batch(0)]).outcomes,
        [Outcome::Applied]
    );
    chain.assert_skipped(
        &chain.approve_change(vec![Operation::SuspendMember { id: MemberId(0) }]),
        "version 1",
    );
    let upgrade = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 2,
        deduplication_window_ms: Some(1_000),
    }]);
    assert!(
        chain
            .append_block(vec![upgrade.to_batch()])
            .execution
            .is_some()
    );
    (0..4).for_each(|_| chain.append_window());
    assert_eq!(chain.history.get_latest().get_first_slot(), Slot(3));
    let resigned = build_batch(chain.ledger.state.get_next_start_ms());
    assert_eq!(
        chain.append_block(vec![build_batch(0), resigned]).outcomes,
        [Outcome::Expired, Outcome::Duplicate]
    );
}

/// Stored chains may hold both bodies, so a replay must apply both.
#[test]
fn version_2_applies_a_body_with_a_distant_expiry_after_its_replacement() {
    let build_batch = |lifetime_ms| {
        let body = TransferBody {
            expires_at_ms: GENESIS_TIME_MS + lifetime_ms,
            ..build_body(1)
        };
        Batch::from_transfers(&[body.with_signature(Signature([0; 64])).unwrap()]).unwrap()
    };
    let (original, replacement) = (build_batch(5_000), build_batch(1_000));
    let version_1_block = Chain::new(4, None).append_block(vec![original.clone()]);
    assert_eq!(version_1_block.outcomes, [Outcome::Applied]);

    let mut chain = Chain::new(4, None);
    let upgrade = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 2,
        deduplication_window_ms: Some(1_000),
    }]);
    chain.append_block(vec![upgrade.to_batch()]);
    let finalized = chain.append_block(vec![original.clone(), replacement]);
    assert_eq!(finalized.outcomes[1], Outcome::Applied);
    while chain.ledger.state.get_next_start_ms() < GENESIS_TIME_MS + 4_000 {
        chain.append_block(Vec::new());
    }
    assert_eq!(
        chain.append_block(vec![original]).outcomes,
        [Outcome::Applied]
    );
}

/// Appends a block. Returns whether its chain hash commits to the leaders that the rule of the
/// genesis version draws.
fn append_and_check_leaders(chain: &mut Chain, batches: Vec<Batch>) -> bool {
    let mut expected_leaders = chain.ledger.state.get_leaders().clone();
    let start_ms = chain.ledger.state.get_next_start_ms();
    let finalized = chain.append_block(batches);
    let (genesis, header) = (&chain.network.genesis, finalized.block.get_header());
    expected_leaders.append_block(genesis, genesis.get_rules(), header, start_ms);

    let mut snapshot = borsh::to_vec(&chain.ledger.state.to_snapshot()).unwrap();
    let leader_bytes = borsh::to_vec(chain.ledger.state.get_leaders()).unwrap();
    let offset = (snapshot.windows(leader_bytes.len()))
        .position(|bytes| bytes == leader_bytes)
        .unwrap();
    snapshot.splice(
        offset..offset + leader_bytes.len(),
        borsh::to_vec(&expected_leaders).unwrap(),
    );
    ChainState::from_snapshot(genesis, borsh::from_slice(&snapshot).unwrap())
        .unwrap()
        .check_commitment(header, &finalized.get_commitment().unwrap())
        .is_ok()
}

/// Stored chains hold these hashes, so a replay must yield them.
#[test]
fn the_last_chain_hashes_of_version_2_commit_to_the_leaders_of_version_3() {
    let locations = ["a", "b", "c", "d", "a", "b", "c"].map(|region| (region, "host:1"));
    let network = dealer::deal_network(1, Parameters::new(GENESIS_TIME_MS), &locations, 2);
    let mut chain = Chain::from_network(network.unwrap().with_protocol_version(2).unwrap());
    assert!((0..8).all(|_| append_and_check_leaders(&mut chain, Vec::new())));
    let switch = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 3,
        deduplication_window_ms: None,
    }]);
    let (mut batches, mut has_new_leaders) = (vec![switch.to_batch()], false);
    while chain
        .ledger
        .state
        .get_configuration()
        .get_protocol_version()
        == 2
    {
        has_new_leaders |= !append_and_check_leaders(&mut chain, std::mem::take(&mut batches));
        assert_eq!(chain.get_governance().get_change_count(), 1);
    }
    assert!(has_new_leaders);
}

fn build_suspension_change(number: u64, expires_at_ms: Option<u64>) -> Change {
    Change {
        number,
        operations: vec![Operation::SuspendMember { id: MemberId(0) }],
        expires_at_ms,
    }
}

#[test]
fn approvals_expire_at_their_signed_time() {
    let mut chain = Chain::with_version(3);
    let start_ms = chain.ledger.state.get_next_start_ms();
    let expired = chain.sign_change(build_suspension_change(1, Some(start_ms - 1)));
    chain.assert_skipped(&expired, "the change expired at");
    let GovernanceRecord::Change { approvals, .. } = expired else {
        unreachable!()
    };
    let change = build_suspension_change(1, Some(u64::MAX));
    let extended = GovernanceRecord::Change { change, approvals };
    chain.assert_skipped(&extended, "does not verify");

    let start_ms = chain.ledger.state.get_next_start_ms();
    let record = chain.sign_change(build_suspension_change(1, Some(start_ms)));
    chain.append_block(vec![record.to_batch()]);
    assert_eq!(chain.get_governance().get_change_count(), 1);
}

#[test]
fn the_expiry_is_required_exactly_from_the_first_slot_of_version_3() {
    let mut chain = Chain::with_version(2);
    let switch = chain.approve_change(vec![Operation::SetProtocolVersion {
        protocol_version: 3,
        deduplication_window_ms: None,
    }]);
    chain.append_block(vec![switch.to_batch()]);
    let expiring = chain.sign_change(build_suspension_change(2, Some(u64::MAX)));
    for _ in 0..WINDOW {
        chain.assert_skipped(&expiring, "version 2 is in force");
    }
    let permanent = chain.sign_change(build_suspension_change(2, None));
    chain.assert_skipped(&permanent, "version 3 is in force");
    chain.append_block(vec![expiring.to_batch()]);
    assert_eq!(chain.get_governance().get_change_count(), 2);
}

/// Release 0.2.0 cannot decode them, so they must not count toward the `f + 1` checks of a block.
#[test]
fn expiring_changes_do_not_affect_a_block_of_version_2() {
    let mut chain = Chain::with_version(2);
    let changes = [Some(u64::MAX), Some(u64::MAX - 1), None]
        .map(|expires_at_ms| chain.sign_change(build_suspension_change(1, expires_at_ms)));
    chain.append_block(changes.iter().map(GovernanceRecord::to_batch).collect());
    assert_eq!(chain.get_governance().get_change_count(), 1);
}

#[test]
fn a_member_is_not_admitted_with_the_key_of_a_joining_validator() {
    let mut chain = Chain::with_version(3);
    chain.change_validators(0, 1);
    let (id, public_key) = (MemberId(7), chain.keys[4].get_public_key());
    let replacement = Operation::SetMemberKey {
        id: MemberId(0),
        public_key,
    };
    let records = [Operation::AddMember { id, public_key }, replacement]
        .map(|operation| chain.approve_change(vec![operation]));
    for record in &records {
        assert_error_contains(chain.ledger.state.check_record(record), "and validator 4");
    }

    // Release 0.3.1 executes that change, and skips later ones until the member has its own key.
    chain.append_block(vec![records[0].to_batch()]);
    while chain.get_governance().get_validator_change().is_some() {
        chain.append_actions(|_, _| true);
    }
    let suspension = Operation::SuspendMember { id: MemberId(0) };
    chain.assert_skipped(
        &chain.approve_change(vec![suspension.clone()]),
        "member 7 and validator 4 cannot share it; give one of them another key in this change",
    );
    let public_key = chain.keys[8].get_public_key();
    let record = chain.approve_change(vec![suspension, Operation::SetMemberKey { id, public_key }]);
    assert_eq!(chain.ledger.state.check_record(&record), Ok(()));
    chain.append_block(vec![record.to_batch()]);
    assert_eq!(chain.get_governance().get_change_count(), 3);
}
