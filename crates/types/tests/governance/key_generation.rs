//! The key generation over the chain.

use std::sync::Arc;

use blstrs::{G2Projective, Scalar};
use delmora_types::governance::*;
use delmora_types::*;
use group::Group;

use crate::chain::Chain;

#[test]
fn a_disjoint_set_gets_its_coin_while_f_participants_are_silent_or_lie() {
    let corrupt_dealing = |action: &mut ValidatorAction| {
        if let ValidatorAction::Deal { dealing, .. } = action {
            Arc::make_mut(dealing).ciphertexts.swap(3, 4);
        }
    };
    let behaviors: [&dyn Fn(&mut ValidatorAction) -> bool; 5] = [
        &|_| false,
        &|action| {
            corrupt_dealing(action);
            true
        },
        &|action| {
            corrupt_dealing(action);
            matches!(action, ValidatorAction::Deal { .. })
        },
        &|action| {
            corrupt_dealing(action);
            match action {
                ValidatorAction::Review { accused, .. } => {
                    *accused = (4..11).map(ValidatorIndex).collect()
                }
                ValidatorAction::Reveal { shares, .. } => shares[0].1 = shares[1].1.clone(),
                _ => {}
            }
            true
        },
        &|action| {
            if let ValidatorAction::Deal { dealing, .. } = action {
                Arc::make_mut(dealing).commitments[1] = CoinPublicKey([0; 96]);
            }
            true
        },
    ];
    for behavior in behaviors {
        let mut chain = Chain::new(4, Some(100_000));
        chain.replace_validators(7);
        for _ in 0..3 {
            if chain.get_governance().get_validator_change().is_some() {
                chain.append_actions(|index, action| index >= 6 || behavior(action));
            }
        }
        chain.append_window();
        let configuration = chain.ledger.state.get_configuration();
        assert_eq!(
            (
                configuration.get_number(),
                configuration.get_validator_count()
            ),
            (1, 7)
        );
        let sign_share = |index: u16| {
            let share = chain
                .get_governance()
                .recover_coin_share(configuration, &chain.keys[usize::from(index)]);
            (ValidatorIndex(index), share.unwrap().sign(b"view"))
        };
        let (shares, verifier): (Vec<_>, _) = (
            (6..11).map(sign_share).collect(),
            GenesisVerifier::new(configuration),
        );
        let coin = verifier.combine_coin(b"view", &shares[..3]).unwrap();
        assert_eq!(verifier.combine_coin(b"view", &shares[2..]), Ok(coin));
    }
}

#[test]
fn the_old_set_continues_until_a_quorum_of_the_new_one_has_reviewed() {
    let mut chain = Chain::new(4, Some(100_000));
    chain.replace_validators(4);
    (0..3).for_each(|_| chain.append_actions(|index, _| index < 6));
    assert_eq!(chain.get_governance().get_latest().get_number(), 0);
    chain.append_actions(|index, _| index < 7);
    assert_eq!(chain.get_governance().get_latest().get_number(), 1);
}

/// Returns a chain in which validator 4 and then validator 5 have dealt, and every share is valid.
/// If `offset` is given, validator 5 adds it to its polynomial.
fn post_two_dealings(version: u32, offset: Option<Scalar>) -> Chain {
    let mut chain = Chain::with_version(version);
    chain.replace_validators(4);
    chain.append_actions(|index, _| index == 4);
    chain.append_actions(|index, action| {
        if let (ValidatorAction::Deal { dealing, .. }, Some(offset)) = (action, offset) {
            let dealing = Arc::make_mut(dealing);
            let constant = G2Projective::from_compressed(&dealing.commitments[0].0).unwrap();
            dealing.commitments[0].0 =
                (constant + G2Projective::generator() * offset).to_compressed();
            let term = CoinSecretShare::try_from(Hash(offset.to_bytes_be())).unwrap();
            for ciphertext in &mut dealing.ciphertexts {
                *ciphertext = [ciphertext.clone(), term.clone()].into_iter().sum();
            }
        }
        index == 5
    });
    chain
}

fn recover_share(chain: &Chain, index: usize) -> CoinSecretShare {
    let governance = chain.get_governance();
    let share = governance.recover_coin_share(governance.get_latest(), &chain.keys[index]);
    share.unwrap()
}

/// Appends the block that holds the deciding reviews and the suspension of member 0. `select_zero`
/// receives the honest shares of validators 4 and 5, and returns the value that validator 5 cancels.
fn review_zero_dealing(version: u32, select_zero: impl Fn([Scalar; 2]) -> Scalar) -> Chain {
    let mut honest = post_two_dealings(version, None);
    honest.append_actions(|_, _| true);
    let shares = [4, 5].map(|index| Hash::from(recover_share(&honest, index)));
    let offset = -select_zero(shares.map(|share| Scalar::from_bytes_be(&share.0).unwrap()));

    let mut chain = post_two_dealings(version, Some(offset));
    let key = &chain.network.member_keys[0];
    let mut batches = chain.build_action_batches(|_, _| true);
    batches.push(GovernanceRecord::sign_suspension(&chain.network_id, key, 1).to_batch());
    chain.append_block(batches);
    chain
}

#[test]
fn a_zero_share_stops_neither_the_key_generation_nor_other_records() {
    let mut chain = review_zero_dealing(3, |[_, own_share]| own_share);
    chain.append_window();
    let configuration = chain.history.get_latest();
    assert!(configuration.has_validator(ValidatorIndex(5)));
    assert!(configuration.get_members()[0].is_suspended);
    assert_eq!(Hash::from(recover_share(&chain, 5)), Hash([0; 32]));

    let sign_share = |index: u16| {
        let share = recover_share(&chain, index.into());
        (ValidatorIndex(index), share.sign(b"view"))
    };
    let verifier = GenesisVerifier::new(configuration);
    let coin = verifier.combine_coin(b"view", &[6, 7].map(sign_share));
    assert!(coin.is_ok());
    assert_eq!(
        verifier.combine_coin(b"view", &[4, 5].map(sign_share)),
        coin
    );
}

#[test]
fn a_zero_key_keeps_the_old_set_and_the_other_records() {
    // The line through the shares at 5 and 6, evaluated at 0.
    let chain = review_zero_dealing(3, |[first, second]| {
        first * Scalar::from(6) - second * Scalar::from(5)
    });
    let latest = chain.get_governance().get_latest();
    assert!(latest.has_validator(ValidatorIndex(0)) && latest.get_members()[0].is_suspended);
}

/// Release 0.2.0 executes such a block in this way, so any other result would fork the chain.
#[test]
fn version_2_discards_the_records_of_a_block_that_yields_a_zero_share() {
    let chain = review_zero_dealing(2, |[_, own_share]| own_share);
    assert_eq!(chain.get_governance().get_latest().get_number(), 0);
}

#[test]
fn a_cancellation_succeeds_only_during_a_key_generation() {
    let mut chain = Chain::with_version(3);
    let approve_cancellation =
        |chain: &Chain| chain.approve_change(vec![Operation::CancelValidatorChange]);
    chain.replace_validators(4);
    chain.append_actions(|index, _| index < 6);
    chain.append_block(vec![approve_cancellation(&chain).to_batch()]);
    assert!(chain.get_governance().get_validator_change().is_none());

    chain.replace_validators(4);
    let indexes: Vec<_> = (chain.get_governance().list_participants().iter())
        .map(|participant| participant.index.0)
        .collect();
    assert_eq!(indexes, [0, 1, 2, 3, 8, 9, 10, 11]);
    (0..2).for_each(|_| chain.append_actions(|_, _| true));
    assert_eq!(chain.get_governance().get_latest().get_number(), 1);
    chain.assert_skipped(&approve_cancellation(&chain), "nothing can be cancelled");
}
