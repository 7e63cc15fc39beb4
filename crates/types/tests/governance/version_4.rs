//! The switch to protocol version 4, its limits on ids, and its revoked keys.

use delmora_types::governance::*;
use delmora_types::*;

use crate::chain::{Chain, WINDOW};
use crate::common::*;

fn execute_change(chain: &mut Chain, operations: Vec<Operation>) {
    let record = chain.approve_change(operations);
    chain.ledger.state.check_record(&record).unwrap();
    chain.append_block(vec![record.to_batch()]);
}

fn schedule_version_4(chain: &mut Chain) {
    let switch = Operation::SetProtocolVersion {
        protocol_version: 4,
        deduplication_window_ms: None,
    };
    execute_change(chain, vec![switch]);
}

fn set_limits(id: Option<u32>, quota: Option<u64>, import_allowance: Option<u64>) -> Operation {
    Operation::SetIdLimits {
        id: id.map(MemberId),
        quota,
        import_allowance,
    }
}

fn set_key(id: u32, public_key: PublicKey) -> Operation {
    Operation::SetMemberKey {
        id: MemberId(id),
        public_key,
    }
}

#[test]
fn markers_and_limits_wait_until_version_4_is_in_force() {
    let mut chain = Chain::with_version(3);
    let key = sign_transfer(1).as_ref().get_key();
    let marker = (Marker::Cancel.to_body(key, GENESIS_TIME_MS))
        .sign(&chain.network_id, &chain.network.member_keys[0].secret_key)
        .unwrap();
    schedule_version_4(&mut chain);
    let record = chain.approve_change(vec![set_limits(None, Some(8), None)]);
    let scheduled = chain.get_governance().get_latest().clone();
    for _ in 0..WINDOW {
        let state = &chain.ledger.state;
        assert_eq!(state.get_identity(), None);
        assert!(!chain.is_valid_next(&marker));
        assert!(
            !state
                .get_configuration()
                .accepts_transfer(marker.as_ref(), &scheduled)
        );
        chain.assert_skipped(
            &record,
            "need protocol version 4, and version 3 is in force",
        );
    }
    assert!(chain.is_valid_next(&marker));
    chain.append_block(vec![record.to_batch()]);
    let identity = chain.ledger.state.get_identity().unwrap();
    assert_eq!(
        (identity.first_slot, identity.default_limits.quota),
        (Slot(WINDOW + 2), 8)
    );
}

#[test]
fn blocks_above_16_megabytes_wait_until_version_4_is_in_force() {
    let set_limit = |max_block_bytes| vec![Operation::SetMaxBlockBytes { max_block_bytes }];
    let mut chain = Chain::with_version(3);
    execute_change(&mut chain, set_limit(16_000_000));
    chain.append_window();
    schedule_version_4(&mut chain);
    let record = chain.approve_change(set_limit(16_000_001));
    for _ in 0..WINDOW {
        chain.assert_skipped(&record, "needs protocol version 4 in force");
    }
    execute_change(&mut chain, set_limit(64_000_000));
    let record = chain.approve_change(set_limit(64_000_001));
    chain.assert_skipped(&record, "outside 256..=64000000");

    let parameters = Parameters {
        max_block_bytes: 64_000_000,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 2).unwrap();
    assert_error_contains(network.genesis.with_protocol_version(3), "version 4");
}

#[test]
fn a_member_follows_the_default_limits_until_it_has_its_own() {
    let parameters = Parameters {
        window: WINDOW,
        permanent_id_quota: Some(16),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 2).unwrap();
    assert_error_contains(network.genesis.with_protocol_version(3), "needs version 4");
    let mut chain = Chain::from_network(network);
    let list_limits = |chain: &Chain| {
        let identity = chain.ledger.state.get_identity().unwrap();
        [0, 1]
            .map(|id| identity.get_limits(MemberId(id)))
            .map(|limits| (limits.quota, limits.import_allowance))
    };
    assert_eq!(list_limits(&chain), [(16, 32_000_000); 2]);
    execute_change(&mut chain, vec![set_limits(Some(1), None, Some(5))]);
    // The stored form of a later configuration must keep the quota of the genesis.
    let suspension = Operation::SuspendMember { id: MemberId(0) };
    execute_change(
        &mut chain,
        vec![set_limits(None, Some(24), Some(7)), suspension],
    );
    chain.append_window();
    for (operation, expected) in [
        (
            set_limits(Some(2), Some(1), None),
            "member 2 does not exist",
        ),
        (
            set_limits(Some(0), None, None),
            "expected it or import_allowance",
        ),
        (set_limits(Some(0), Some(1 << 53), None), "invalid quota"),
        (
            set_limits(Some(0), None, Some(1 << 53)),
            "invalid import_allowance",
        ),
    ] {
        let record = chain.approve_change(vec![set_limits(None, Some(99), None), operation]);
        chain.assert_skipped(&record, expected);
    }
    assert_eq!(list_limits(&chain), [(24, 7), (16, 5)]);
}

#[test]
fn execution_gives_no_member_a_key_that_version_4_has_revoked() {
    let mut chain = Chain::with_version(3);
    let old_key = chain.network.genesis.get_members()[0].public_key;
    let other_key = chain.network.genesis.get_members()[1].public_key;
    let new_keys = [7, 8, 9].map(|index| chain.keys[index].get_public_key());
    // Version 3 executes the return to an earlier key, as release 0.4.0 does.
    execute_change(&mut chain, vec![set_key(0, new_keys[0])]);
    execute_change(&mut chain, vec![set_key(0, old_key)]);
    schedule_version_4(&mut chain);
    chain.append_window();
    execute_change(&mut chain, vec![set_key(0, new_keys[1])]);
    chain.append_window();
    for operations in [
        vec![set_key(0, old_key)],
        vec![set_key(1, old_key)],
        vec![Operation::AddMember {
            id: MemberId(5),
            public_key: old_key,
        }],
        vec![set_key(1, new_keys[2]), set_key(0, other_key)],
    ] {
        chain.assert_skipped(&chain.approve_change(operations), "needs a new key");
    }
    // A skipped change revokes nothing, and a member may keep its key.
    execute_change(
        &mut chain,
        vec![set_key(1, other_key), set_key(0, new_keys[2])],
    );
}

/// Adds three validators to the four of the genesis, so that `f` becomes 2.
fn approve_growth(chain: &Chain, fault_margin: u32) -> GovernanceRecord {
    let additions = chain.keys[4..7].iter().map(|key| Operation::AddValidator {
        public_key: key.get_public_key(),
        region: "region".into(),
        address: "host:2".into(),
    });
    let margin = Operation::RequireFaultMargin { fault_margin };
    chain.approve_change(additions.chain([margin]).collect())
}

#[test]
fn a_key_generation_needs_a_quorum_and_the_fault_margin() {
    for fault_margin in [1, 2] {
        let mut chain = Chain::with_version(4);
        chain.append_block(vec![approve_growth(&chain, fault_margin).to_batch()]);
        let required_count = 5 + fault_margin as u16;
        for _ in 0..4 {
            chain.append_actions(|index, _| index < required_count - 1);
        }
        assert_eq!(chain.get_governance().get_latest().get_validator_count(), 4);
        chain.append_actions(|index, _| index < required_count);
        assert_eq!(chain.get_governance().get_latest().get_validator_count(), 7);
    }
}

#[test]
fn a_fault_margin_needs_version_4_and_a_new_set_that_can_have_it() {
    let mut chain = Chain::with_version(3);
    chain.assert_skipped(&approve_growth(&chain, 1), "need protocol version 4");
    let mut chain = Chain::with_version(4);
    for fault_margin in [0, 3] {
        chain.assert_skipped(&approve_growth(&chain, fault_margin), "fault_margin");
    }
    let record = chain.approve_change(vec![Operation::RequireFaultMargin { fault_margin: 1 }]);
    chain.assert_skipped(&record, "adds and removes no validator");
}

#[test]
fn leader_regions_need_version_4_and_a_validator_and_are_part_of_the_state() {
    let prefer_region = |region: &str| {
        let regions = vec![region.to_owned()];
        vec![Operation::SetLeaderRegions { regions }]
    };
    let mut chain = Chain::with_version(3);
    let record = chain.approve_change(prefer_region("region"));
    chain.assert_skipped(&record, "need protocol version 4");
    let mut chain = Chain::with_version(4);
    let record = chain.approve_change(prefer_region("moon"));
    chain.assert_skipped(&record, "no validator is in region \"moon\"");
    let has_region = |chain: &Chain| {
        let encoded = borsh::to_vec(chain.ledger.state.get_leaders()).unwrap();
        encoded.windows(6).any(|bytes| bytes == b"region")
    };
    assert!(!has_region(&chain));
    execute_change(&mut chain, prefer_region("region"));
    chain.append_window();
    assert!(has_region(&chain));
}

#[test]
fn the_rule_on_salts_is_in_the_network_id_and_outlasts_a_change_and_a_snapshot() {
    let plain = Chain::with_version(4).network;
    let parameters = Parameters {
        salts_agent_records: true,
        ..plain.genesis.get_parameters().clone()
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 2).unwrap();
    assert_ne!(
        network.genesis.get_network_id(),
        plain.genesis.get_network_id()
    );
    assert_error_contains(network.genesis.with_protocol_version(3), "needs version 4");
    let mut chain = Chain::from_network(network);
    let configuration = chain.apply_change(vec![Operation::SuspendMember { id: MemberId(1) }]);
    assert!(configuration.get_parameters().salts_agent_records);
}
