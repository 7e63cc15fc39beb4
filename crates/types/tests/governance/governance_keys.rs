//! Keys that approve changes in place of validators' voting keys.

use delmora_types::governance::*;
use delmora_types::*;

use crate::chain::{Chain, WINDOW};
use crate::common::{GENESIS_TIME_MS, assert_error_contains};

/// The arguments are indexes of `chain.keys`.
fn set_key(chain: &Chain, validator: usize, governance: usize) -> Operation {
    Operation::SetGovernanceKey {
        validator_key: chain.keys[validator].get_public_key(),
        governance_key: chain.keys[governance].get_public_key(),
    }
}

/// Returns the next change, approved for the validators 0 to 2 by these indexes of `chain.keys`.
fn approve_with_keys(chain: &Chain, key_indexes: [usize; 3]) -> GovernanceRecord {
    let operations = vec![Operation::SuspendMember { id: MemberId(1) }];
    let number = chain.get_governance().get_change_count() + 1;
    let change = Change::new(
        chain.ledger.state.get_configuration(),
        number,
        operations,
        u64::MAX,
    );
    let message = change.build_approval_message(&chain.network_id);
    let signatures = key_indexes.map(|index| chain.keys[index].sign(&message));
    let approvals = (0..).map(ValidatorIndex).zip(signatures).collect();
    GovernanceRecord::Change { change, approvals }
}

#[test]
fn only_the_latest_governance_key_approves_from_the_next_slot_on() {
    let mut chain = Chain::with_version(4);
    let record = chain.approve_change(vec![set_key(&chain, 0, 10), set_key(&chain, 1, 11)]);
    chain.append_block(vec![record.to_batch()]);
    for key_indexes in [[0, 1, 2], [10, 1, 2], [11, 10, 2]] {
        chain.assert_skipped(&approve_with_keys(&chain, key_indexes), "does not verify");
    }
    chain.apply_record(&approve_with_keys(&chain, [10, 11, 2]));
    chain.apply_change(vec![set_key(&chain, 0, 12)]);
    chain.assert_skipped(&approve_with_keys(&chain, [10, 11, 2]), "does not verify");
    chain.apply_record(&approve_with_keys(&chain, [12, 11, 2]));
}

#[test]
fn a_governance_key_signs_no_vote() {
    let mut chain = Chain::with_version(4);
    let verifier = GenesisVerifier::new(&chain.apply_change(vec![set_key(&chain, 0, 10)]));
    let is_valid = |index: usize| {
        let votes = SignatureSet::from_iter([(ValidatorIndex(0), chain.keys[index].sign(b"vote"))]);
        votes.verify(b"vote", 1, &verifier).is_ok()
    };
    assert_eq!([0, 10].map(is_valid), [true, false]);
}

#[test]
fn a_new_set_keeps_the_governance_keys_that_were_set_before_and_during_its_key_generation() {
    let mut chain = Chain::with_version(4);
    chain.apply_change(vec![set_key(&chain, 0, 10), set_key(&chain, 1, 11)]);
    chain.change_validators(1, 1);
    chain.assert_skipped(
        &chain.approve_change(vec![set_key(&chain, 4, 13)]),
        "a joining one",
    );
    let joining_key = chain.approve_change(vec![set_key(&chain, 2, 4)]);
    assert!(chain.ledger.state.check_record(&joining_key).is_err());
    chain.apply_change(vec![set_key(&chain, 2, 12)]);
    while chain.get_governance().get_validator_change().is_some() {
        chain.append_actions(|_, _| true);
    }
    let validators = chain.get_governance().get_latest().get_validators();
    let expected = [11, 12, 3, 4].map(|index| chain.keys[index].get_public_key());
    assert_eq!(
        Vec::from_iter(validators.iter().map(|info| *info.get_approval_key())),
        expected
    );
    chain.apply_change(vec![set_key(&chain, 4, 13)]);
}

#[test]
fn a_governance_key_needs_version_4_and_has_no_other_role() {
    let mut earlier = Chain::with_version(3);
    earlier.assert_skipped(
        &earlier.approve_change(vec![set_key(&earlier, 0, 10)]),
        "need protocol version 4",
    );
    let mut chain = Chain::with_version(4);
    chain.apply_change(vec![set_key(&chain, 0, 10)]);
    let (public_key, validator_key) = (
        chain.keys[10].get_public_key(),
        chain.keys[1].get_public_key(),
    );
    let member_key = chain.network.member_keys[0].secret_key.get_public_key();
    let (region, address) = ("region".into(), "host:2".into());
    for (operation, cause) in [
        (set_key(&chain, 1, 10), "already in use"),
        (set_key(&chain, 1, 1), "already in use"),
        (set_key(&chain, 1, 0), "already in use"),
        (
            Operation::SetGovernanceKey {
                validator_key,
                governance_key: member_key,
            },
            "already in use",
        ),
        (
            Operation::AddMember {
                id: MemberId(9),
                public_key,
            },
            "already in use",
        ),
        (
            Operation::AddValidator {
                public_key,
                region,
                address,
            },
            "already in use",
        ),
        (
            Operation::SetGovernanceKey {
                validator_key,
                governance_key: PublicKey([0; 32]),
            },
            "prime order",
        ),
    ] {
        chain.assert_skipped(&chain.approve_change(vec![operation]), cause);
    }
}

#[test]
fn the_encodings_of_a_governance_key_are_pinned() {
    let (validator_key, governance_key) = (PublicKey([0xaa; 32]), PublicKey([0xbb; 32]));
    let operation = Operation::SetGovernanceKey {
        validator_key,
        governance_key,
    };
    let (first_key, second_key) = ("aa".repeat(32), "bb".repeat(32));
    assert_eq!(
        hex::encode(borsh::to_vec(&operation).unwrap()),
        format!("12{first_key}{second_key}")
    );
    for (governance_key, key_hex) in [
        (None, String::new()),
        (Some(governance_key), format!("00{second_key}")),
    ] {
        let info = ValidatorInfo {
            index: ValidatorIndex(7),
            public_key: validator_key,
            governance_key,
            region: "r".into(),
            address: "h:1".into(),
            coin_public_share: CoinPublicKey([0xcc; 96]),
        };
        let bytes = borsh::to_vec(&info).unwrap();
        assert_eq!(
            hex::encode(&bytes),
            format!("0007{first_key}{key_hex}017203683a31{}", "cc".repeat(96))
        );
        assert_eq!(borsh::from_slice::<ValidatorInfo>(&bytes).unwrap(), info);
    }
    let mut chain = Chain::with_version(4);
    assert_eq!(
        chain
            .apply_change(vec![set_key(&chain, 0, 10)])
            .get_hash()
            .to_string(),
        "d1e84dd2bcafee4e861ea6d11f14716df6351d86be62ca1667abd3526404f3e0"
    );
}

/// Applies the rules of approvers and of admission to a change with `operations`.
fn check_keys(chain: &Chain, operations: Vec<Operation>) -> Result<()> {
    let GovernanceRecord::Change { change, .. } = chain.approve_change(operations) else {
        unreachable!()
    };
    let configurations = chain.get_governance().get_configurations();
    assert!(change.assigns_key());
    change.check_keys(&chain.network.genesis, &chain.proofs, configurations)?;
    chain.ledger.state.check_change(&change)
}

/// KB1030.
#[test]
fn no_role_gets_a_key_that_any_role_has_lost() {
    let mut chain = Chain::with_version(4);
    let keys = Vec::from_iter(chain.keys.iter().map(SecretKey::get_public_key));
    let id = MemberId(0);
    let member_key = chain.network.genesis.get_members()[0].public_key;
    chain.apply_change(vec![set_key(&chain, 0, 9), set_key(&chain, 1, 10)]);
    let public_key = keys[12];
    chain.apply_change(vec![
        set_key(&chain, 1, 11),
        Operation::SetMemberKey { id, public_key },
    ]);
    chain.change_validators(1, 1);
    while chain.get_governance().get_validator_change().is_some() {
        chain.append_actions(|_, _| true);
    }
    chain.append_window();

    let list_operations = |public_key| {
        [
            Operation::SetMemberKey { id, public_key },
            Operation::SetGovernanceKey {
                validator_key: keys[1],
                governance_key: public_key,
            },
            Operation::AddValidator {
                public_key,
                region: "region".into(),
                address: "host:3".into(),
            },
            Operation::SetSettlementAgent { public_key },
        ]
    };
    // The keys of the removed validator, the replaced governance key and the replaced member key.
    for revoked_key in [keys[0], keys[9], keys[10], member_key] {
        for operation in list_operations(revoked_key) {
            assert_error_contains(check_keys(&chain, vec![operation]), "needs a new key");
        }
    }
    for operation in list_operations(keys[13]) {
        assert_eq!(check_keys(&chain, vec![operation]), Ok(()));
    }
    assert_eq!(check_keys(&chain, vec![set_key(&chain, 1, 11)]), Ok(()));

    // The change that replaces a key cannot keep it valid either.
    for (validator, expected) in [(1, "more than one"), (2, "needs a new key")] {
        let operations = vec![set_key(&chain, 1, 13), set_key(&chain, validator, 11)];
        assert_error_contains(check_keys(&chain, operations), expected);
    }
    let public_key = keys[11];
    let operations = vec![
        set_key(&chain, 1, 13),
        Operation::SetSettlementAgent { public_key },
    ];
    assert_error_contains(check_keys(&chain, operations), "needs a new key");
}

/// KB1030.
#[test]
#[should_panic = "a replaced key of the agent is accepted"]
fn a_replaced_settlement_agent_is_not_appointed_again() {
    let mut chain = Chain::with_version(4);
    let [replaced, current] = [9, 10].map(|index| Operation::SetSettlementAgent {
        public_key: chain.keys[index].get_public_key(),
    });
    for operation in [replaced.clone(), current] {
        assert_eq!(check_keys(&chain, vec![operation.clone()]), Ok(()));
        chain.append_block(vec![chain.approve_change(vec![operation]).to_batch()]);
        chain.append_window();
    }
    assert_eq!(chain.get_governance().get_change_count(), 2);
    assert!(
        check_keys(&chain, vec![replaced]).is_err(),
        "a replaced key of the agent is accepted"
    );
}

/// KB1030.
#[test]
fn the_settlement_agent_of_the_genesis_gets_no_role_after_its_replacement() {
    let [public_key, successor_key] =
        [7, 8].map(|seed| SecretKey::from_seed([seed; 32]).get_public_key());
    let parameters = Parameters {
        window: WINDOW,
        settlement: Some(settlement::InitialSettlement::new(public_key, Vec::new()).into()),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = dealer::deal_network(1, parameters, &[("region", "host:1"); 4], 2).unwrap();
    let mut chain = Chain::from_network(network);
    let appoint_agent = |public_key| vec![Operation::SetSettlementAgent { public_key }];
    assert_eq!(check_keys(&chain, appoint_agent(public_key)), Ok(()));
    let replacement = chain.approve_change(appoint_agent(successor_key));
    chain.append_block(vec![replacement.to_batch()]);
    let id = MemberId(0);
    for operations in [
        appoint_agent(public_key),
        vec![Operation::SetMemberKey { id, public_key }],
        vec![Operation::SetMemberKey {
            id,
            public_key: successor_key,
        }],
    ] {
        assert_error_contains(check_keys(&chain, operations), "needs a new key");
    }
}
