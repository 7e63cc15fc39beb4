//! A member's two keys during a planned change.

use std::collections::BTreeSet;

use delmora_types::governance::*;
use delmora_types::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::chain::Chain;
use crate::common::*;

const MEMBER: MemberId = MemberId(0);

/// Returns a chain of version 4, the key of `MEMBER` in it, and an unused key.
fn create_chain() -> (Chain, SecretKey, SecretKey) {
    let chain = Chain::with_version(4);
    let old_key = chain.network.member_keys[0].secret_key.clone();
    (chain, old_key, SecretKey::from_seed([100; 32]))
}

fn rotate_key(id: MemberId, key: &SecretKey) -> Operation {
    Operation::RotateMemberKey {
        id,
        public_key: key.get_public_key(),
    }
}

fn set_key(id: MemberId, key: &SecretKey) -> Operation {
    Operation::SetMemberKey {
        id,
        public_key: key.get_public_key(),
    }
}

fn sign_retirement(chain: &Chain, key: &SecretKey) -> GovernanceRecord {
    let signature = key.sign(&build_retirement_message(&chain.network_id, MEMBER));
    GovernanceRecord::KeyRetirement {
        member: MEMBER,
        signature,
    }
}

/// Returns two single transfers and a bundle of three.
fn sign_transfers(chain: &Chain, key: &SecretKey) -> Vec<Transfer> {
    let build_member_body = |id| TransferBody {
        debtor_member: MEMBER,
        creditor_member: MEMBER,
        ..build_body(id)
    };
    let bodies = [1, 2, 3, 4, 5].map(build_member_body);
    let single = (bodies[..2].iter()).map(|body| body.sign(&chain.network_id, key).unwrap());
    single
        .chain(TransferBody::sign_all(&bodies[2..], &chain.network_id, key).unwrap())
        .collect()
}

fn verify_transfers(configuration: &Configuration, transfers: &[Transfer]) -> bool {
    GenesisVerifier::new(configuration)
        .verify_batch(&[], &Vec::from_iter(transfers.iter().map(Transfer::as_ref)))
}

#[test]
fn both_keys_are_valid_until_the_retirement_and_inferred_validity_is_exact() {
    let (mut chain, old_key, new_key) = create_chain();
    let third_key = SecretKey::from_seed([101; 32]);
    let configurations = [
        chain.get_governance().get_latest().clone(),
        chain.apply_change(vec![rotate_key(MEMBER, &new_key)]),
        chain.apply_record(&sign_retirement(&chain, &new_key)),
        chain.apply_change(vec![rotate_key(MEMBER, &third_key)]),
        chain.apply_change(vec![Operation::SuspendMember { id: MEMBER }]),
    ];
    let signed = [&old_key, &new_key, &third_key].map(|key| sign_transfers(&chain, key));
    let list_valid_keys = |configuration| {
        Vec::from_iter((0..3).filter(|index| verify_transfers(configuration, &signed[*index])))
    };
    assert_eq!(
        configurations.each_ref().map(list_valid_keys),
        [vec![0], vec![0, 1], vec![1], vec![1, 2], vec![]]
    );
    assert!(verify_transfers(&configurations[1], &signed[..2].concat()));
    assert!(!verify_transfers(&configurations[1], &signed.concat()));

    for verified in &configurations {
        let mut valid = signed.concat();
        valid.retain(|transfer| verify_transfers(verified, std::slice::from_ref(transfer)));
        for other in &configurations {
            let found = other.iter_invalid_transfers(valid.iter().map(Transfer::as_ref), verified);
            let expected =
                (0..valid.len()).filter(|index| !verify_transfers(other, &valid[*index..=*index]));
            assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
        }
    }
    assert!(configurations[1].keeps_signer(MEMBER, &configurations[0]));
    assert!(!configurations[2].keeps_signer(MEMBER, &configurations[1]));
}

#[test]
fn only_the_new_key_retires_the_previous_one_which_never_returns() {
    let (mut chain, old_key, new_key) = create_chain();
    let retirement = sign_retirement(&chain, &new_key);
    chain.assert_skipped(&retirement, "no previous key");
    chain.apply_change(vec![rotate_key(MEMBER, &new_key)]);
    chain.assert_skipped(&sign_retirement(&chain, &old_key), "signature");
    chain.apply_record(&retirement);
    for operation in [rotate_key(MEMBER, &old_key), set_key(MemberId(1), &old_key)] {
        chain.assert_skipped(&chain.approve_change(vec![operation]), "needs a new key");
    }
    chain.apply_change(vec![rotate_key(MEMBER, &SecretKey::from_seed([101; 32]))]);
    chain.assert_skipped(&retirement, "signature");
}

#[test]
fn either_key_suspends_the_member_and_a_revocation_ends_both() {
    for signer_index in 0..2 {
        let (mut chain, old_key, new_key) = create_chain();
        chain.apply_change(vec![rotate_key(MEMBER, &new_key)]);
        let keys = [old_key, new_key, SecretKey::from_seed([101; 32])];
        let signer = MemberKey {
            id: MEMBER,
            secret_key: keys[signer_index].clone(),
        };
        let suspended = chain.apply_record(&GovernanceRecord::sign_suspension(
            &chain.network_id,
            &signer,
            1,
        ));
        let resumed = chain.apply_change(vec![
            set_key(MEMBER, &keys[2]),
            Operation::ResumeMember { id: MEMBER },
        ]);
        let list_validity = |configuration| {
            keys.each_ref()
                .map(|key| verify_transfers(configuration, &sign_transfers(&chain, key)))
        };
        assert_eq!(
            [&suspended, &resumed].map(list_validity),
            [[false; 3], [false, false, true]]
        );
        chain.assert_skipped(
            &chain.approve_change(vec![rotate_key(MEMBER, &signer.secret_key)]),
            "needs a new key",
        );
    }
}

#[test]
fn a_rotation_needs_version_4_a_member_with_one_key_and_an_unused_key() {
    let (mut chain, old_key, new_key) = create_chain();
    let mut earlier = Chain::with_version(3);
    earlier.assert_skipped(
        &earlier.approve_change(vec![rotate_key(MEMBER, &new_key)]),
        "need protocol version 4",
    );
    chain.apply_change(vec![rotate_key(MEMBER, &new_key)]);
    let unused_key = SecretKey::from_seed([101; 32]);
    for (operation, cause) in [
        (rotate_key(MemberId(9), &unused_key), "does not exist"),
        (rotate_key(MEMBER, &unused_key), "has two keys"),
        (rotate_key(MEMBER, &new_key), "already has"),
        (rotate_key(MemberId(1), &old_key), "already in use"),
        (rotate_key(MemberId(1), &chain.keys[0]), "already in use"),
        (
            Operation::RotateMemberKey {
                id: MemberId(1),
                public_key: PublicKey([0; 32]),
            },
            "prime order",
        ),
    ] {
        chain.assert_skipped(&chain.approve_change(vec![operation]), cause);
    }
}

#[test]
fn the_encodings_of_an_overlap_are_pinned() {
    let encode = |bytes: std::io::Result<Vec<u8>>| hex::encode(bytes.unwrap());
    let (public_key, previous_key) = (PublicKey([0xaa; 32]), Some(PublicKey([0xbb; 32])));
    let (id, signature) = (MemberId(7), Signature([0xcc; 64]));
    let member = MemberInfo {
        previous_key,
        ..MemberInfo::new(id, public_key)
    };
    assert_eq!(
        encode(borsh::to_vec(&member)),
        format!("00000007{}04{}", "aa".repeat(32), "bb".repeat(32))
    );
    assert_eq!(
        encode(borsh::to_vec(&Operation::RotateMemberKey {
            id,
            public_key
        })),
        format!("1100000007{}", "aa".repeat(32))
    );
    assert_eq!(
        encode(borsh::to_vec(&GovernanceRecord::KeyRetirement {
            member: id,
            signature
        })),
        format!("0700000007{}", "cc".repeat(64))
    );
    assert_eq!(
        build_retirement_message(&Hash([0xdd; 32]), id),
        [
            &b"\x19delmora/v4/key-retirement"[..],
            &[0xdd; 32],
            &[0, 0, 0, 7]
        ]
        .concat()
    );
    let (mut chain, _, new_key) = create_chain();
    assert_eq!(
        chain
            .apply_change(vec![rotate_key(MEMBER, &new_key)])
            .get_hash()
            .to_string(),
        "2a69e5b67b307391ebb6033c966dfa49390ff1ea6b35030ccab8260bac6a3c36"
    );
}

/// Version 3 has no list of revoked keys, and no version relates a change's operations to each other.
#[test]
fn no_accepted_change_restores_a_revoked_key_or_resumes_a_member_with_an_earlier_one() {
    let list_keys = |configuration: &Configuration, id| {
        BTreeSet::from_iter(configuration.find_member(id).unwrap().iter_keys())
    };
    let (mut accepted_count, mut resumption_count) = (0, 0);
    for seed in 0..60 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut chain = Chain::with_version(3 + seed as u32 % 2);
        let genesis = chain.network.genesis.clone();
        let mut keys = Vec::from_iter(genesis.get_members().iter().map(|info| info.public_key));
        let (mut configurations, mut revoked) =
            (vec![Configuration::clone(&genesis)], BTreeSet::new());
        for _ in 0..40 {
            keys.push(SecretKey::from_seed(random.random()).get_public_key());
            let operations = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let id = MemberId(random.random_range(0..2));
                let index = random.random_range(0..2 * keys.len());
                let public_key = keys[index.min(keys.len() - 1)];
                match random.random_range(0..5) {
                    0 => Operation::SuspendMember { id },
                    1 => Operation::ResumeMember { id },
                    2 => Operation::RotateMemberKey { id, public_key },
                    _ => Operation::SetMemberKey { id, public_key },
                }
            }));
            let record = chain.approve_change(operations);
            let GovernanceRecord::Change { change, .. } = &record else {
                unreachable!()
            };
            if (change.check_keys(&genesis, &[], &configurations)).is_err()
                || chain.ledger.state.check_record(&record).is_err()
            {
                continue;
            }
            let before = chain.get_governance().get_latest().clone();
            chain.append_block(vec![record.to_batch()]);
            let after = chain.get_governance().get_latest().clone();
            for id in [MemberId(0), MemberId(1)] {
                let (old_keys, new_keys) = (list_keys(&before, id), list_keys(&after, id));
                revoked.extend(old_keys.difference(&new_keys).copied());
                if change.operations.contains(&Operation::ResumeMember { id }) {
                    assert!(old_keys.is_disjoint(&new_keys), "seed {seed}: {change:?}");
                    resumption_count += 1;
                }
            }
            let mut valid_keys = after.get_members().iter().flat_map(MemberInfo::iter_keys);
            assert!(
                valid_keys.all(|key| !revoked.contains(&key)),
                "seed {seed}: {change:?}"
            );
            configurations.push(after);
            accepted_count += 1;
        }
    }
    assert!(
        accepted_count > 300 && resumption_count > 10,
        "{accepted_count}, {resumption_count}"
    );
}
