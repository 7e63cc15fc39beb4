//! Amendments from a faulty validator: their cost, and their one stored form.

use allocation_counter::measure;
use delmora_types::api::ChangeStatus;
use delmora_types::governance::*;
use delmora_types::*;
use proptest::prelude::*;

use crate::chain::Chain;
use crate::common::assert_error_contains;

pub fn build_false_member(id: u32) -> MemberInfo {
    MemberInfo::new(MemberId(id), PublicKey([0; 32]))
}

/// Returns a chain with one proof, which suspends member 0 and adds member 7.
fn build_changed_chain() -> Chain {
    let mut chain = Chain::with_version(4);
    chain.apply_change(vec![
        Operation::SuspendMember { id: MemberId(0) },
        Operation::AddMember {
            id: MemberId(7),
            public_key: SecretKey::from_seed([77; 32]).get_public_key(),
        },
    ]);
    chain
}

fn verify_first_proof(chain: &Chain, proof: &ConfigurationProof) -> Result<ConfigurationProof> {
    ConfigurationHistory::new(&chain.network.genesis).append_proof(proof)
}

/// KB710. Inserting each of these into a sorted list would move 160 TB, and exceed the test's timeout.
#[test]
fn a_false_amendment_of_descending_members_is_refused() {
    let chain = build_changed_chain();
    let mut proof = chain.proofs[0].clone();
    proof.amendment.members = (0..2_000_000).rev().map(build_false_member).collect();
    assert_error_contains(verify_first_proof(&chain, &proof), "configuration hash");
}

/// KB710. A decompression would report the invalid point.
#[test]
fn the_coin_shares_of_a_false_validator_set_are_not_decompressed() {
    let chain = build_changed_chain();
    let genesis = &chain.network.genesis;
    let validator = ValidatorInfo {
        coin_public_share: CoinPublicKey([7; 96]),
        ..genesis.get_validators()[0].clone()
    };
    for (count, expected) in [
        (Configuration::MAX_VALIDATORS, "configuration hash"),
        (Configuration::MAX_VALIDATORS + 1, "validator count"),
    ] {
        let mut proof = chain.proofs[0].clone();
        proof.amendment.validator_set = Some(ValidatorSet {
            coin_public_key: genesis.get_coin_public_key(),
            validators: vec![validator.clone(); count],
        });
        assert_error_contains(verify_first_proof(&chain, &proof), expected);
    }
}

/// KB710.
#[test]
fn the_amendments_of_a_status_cost_in_proportion_to_their_length() {
    const MEMBER_COUNT: u32 = 5_000;
    let chain = build_changed_chain();
    let build_amendment = |index: u32| Amendment {
        first_slot: Slot(10 + u64::from(index)),
        members: match index {
            0 => (0..MEMBER_COUNT).map(build_false_member).collect(),
            _ => vec![MemberInfo::new(MemberId(0), PublicKey([index as u8; 32]))],
        },
        ..chain.proofs[0].amendment.clone()
    };
    let status = ChangeStatus {
        scheduled: (0..200).map(build_amendment).collect(),
        ..ChangeStatus::from(&chain.ledger.state)
    };
    let byte_count = borsh::object_length(&status.scheduled).unwrap() as u64;
    let allocations = measure(|| {
        let latest = status.apply_amendments(Configuration::clone(&chain.network.genesis));
        assert_eq!(
            (latest.get_number(), latest.get_first_slot()),
            (200, Slot(209))
        );
        assert_eq!(latest.get_members().len(), MEMBER_COUNT as usize);
        assert_eq!(latest.get_members()[0].public_key, PublicKey([199; 32]));
    });
    assert!(allocations.bytes_total < 16 * byte_count, "{allocations:?}");
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    /// KB713. Each number selects a true, an unchanged or a false entry.
    #[test]
    fn every_amendment_that_verifies_is_kept_in_the_form_that_the_chain_scheduled(
        selectors in prop::collection::vec(0..6_usize, 0..10),
        has_true_suffix: bool,
        repeats_validators: bool,
    ) {
        let chain = build_changed_chain();
        let (genesis, expected) = (&chain.network.genesis, &chain.proofs[0]);
        let members = chain.history.get_latest().get_members();
        let entries = [members, &[0, 1, 7].map(build_false_member)].concat();
        let mut proof = expected.clone();
        proof.amendment.members = selectors.iter().map(|index| entries[*index].clone()).collect();
        if has_true_suffix {
            proof.amendment.members.extend(members.iter().rev().cloned());
        }
        proof.amendment.validator_set = repeats_validators.then(|| ValidatorSet {
            coin_public_key: genesis.get_coin_public_key(),
            validators: genesis.get_validators().to_vec(),
        });
        match verify_first_proof(&chain, &proof) {
            Ok(kept) => prop_assert_eq!(&kept, expected),
            Err(_) => prop_assert!(!has_true_suffix),
        }
    }
}
