//! Execution, receipts, certificates, chain proofs and the coin.

mod common;

use common::*;
use delmora_types::*;
use proptest::collection::vec;
use proptest::prelude::*;

const PROTOCOL_VERSION: u32 = 4;

#[test]
fn slot_clock_moves_forward_only_after_a_long_delay() {
    let mut ledger = Ledger::from_genesis();
    assert_eq!(
        ledger.0.state.get_link().window_start_ms,
        GENESIS_TIME_MS + 63 * 250
    );
    for (delay_ms, expected_ms) in [(15_999, 16_000), (60_000, 60_000), (500, 60_250)] {
        let link = ledger.append_block(GENESIS_TIME_MS + delay_ms, &[]).link;
        assert_eq!(link.window_start_ms, GENESIS_TIME_MS + expected_ms);
    }
}

#[test]
fn only_an_applied_transfer_has_a_valid_receipt() {
    let finalized = build_example_block();
    for (index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
        let receipt = build_receipt(&finalized, index);
        assert_eq!(receipt.find_outcome(transfer), Ok(outcome));
        let result = receipt.verify(transfer, &NETWORK.genesis, &*VERIFIER);
        if outcome == Outcome::Applied {
            assert_eq!(result, Ok(()));
            continue;
        }
        assert_error_contains(result, "did not apply this transfer");
        let mut expanded = receipt.expand();
        expanded.outcome.skipped.clear();
        let receipt = delmora_types::Receipt::from(expanded);
        assert_error_contains(receipt.verify_inclusion(transfer), "outcomes_root");
    }
}

#[test]
fn slot_proof_needs_an_honest_signer_and_the_decided_block() {
    let mut ledger = Ledger::from_genesis();
    let finalized = ledger.append_block(GENESIS_TIME_MS, &[vec![sign_transfer(1)]]);
    let next = ledger.append_block(GENESIS_TIME_MS + 250, &[]);
    let (commitment, outcomes_root) = (
        finalized.get_commitment().unwrap(),
        finalized.compute_outcomes_root(),
    );
    let verify_proof =
        |execution| SlotProof::new(&finalized, execution).verify(&NETWORK.genesis, &*VERIFIER);
    let take_first = |signatures: &SignatureSet| {
        signatures
            .iter()
            .take(1)
            .map(|(signer, signature)| (signer, *signature))
            .collect()
    };

    let votes = NETWORK.certify_execution(&finalized).signatures;
    let signatures = take_first(&votes);
    assert_error_contains(
        verify_proof(ExecutionProof::Votes {
            commitment,
            signatures,
        }),
        "at least 2",
    );
    assert_eq!(
        verify_proof(ExecutionProof::Votes {
            commitment,
            signatures: votes
        }),
        Ok(())
    );
    let undecided = NETWORK.prove_slot(&build_example_block());
    assert_error_contains(verify_proof(undecided.execution.clone()), "does not verify");

    let build_chain_proof = |steps| ExecutionProof::Chain {
        commitment,
        steps,
        proof: Box::new(ChainProof::Checkpoint(sign_checkpoint(&next.link, &[1, 2]))),
    };
    assert_eq!(
        verify_proof(build_chain_proof(vec![(&next).into()])),
        Ok(())
    );
    assert_error_contains(verify_proof(build_chain_proof(vec![])), "the steps yield");

    for (slot, expected) in [(Slot(1), true), (Slot(2), false)] {
        let signatures = NETWORK.attest_assertion(&Assertion::Outcomes {
            slot,
            outcomes_root,
        });
        let first = take_first(&signatures);
        assert_eq!(
            verify_proof(ExecutionProof::Attestation {
                outcomes_root,
                signatures
            })
            .is_ok(),
            expected
        );
        assert!(
            verify_proof(ExecutionProof::Attestation {
                outcomes_root,
                signatures: first
            })
            .is_err()
        );
    }
}

#[test]
fn certificate_requires_a_quorum_of_this_network() {
    let (genesis, header) = (&NETWORK.genesis, *build_example_block().block.get_header());
    let certificate = certify_header(&header, &[1, 2, 3]);
    certificate.verify(genesis, &*VERIFIER).unwrap();
    let repeated_signer = certify_header(&header, &[1, 2, 2]);
    assert_error_contains(
        repeated_signer.verify(genesis, &*VERIFIER),
        "at least 3, found 2",
    );
    let other_genesis = deal_test_network(3).genesis;
    let result = certify_header(&header, &[0, 1, 2])
        .verify(&other_genesis, &GenesisVerifier::new(&other_genesis));
    assert_error_contains(result, "does not verify");
}

#[test]
fn chain_proof_returns_the_proved_slot() {
    let FinalizedBlock { block, link, .. } = build_example_block();
    let verify_proof = |proof: ChainProof| proof.verify(&NETWORK.genesis, &*VERIFIER);
    let expected = Ok((Slot(1), link.chain_hash));
    assert_eq!(
        verify_proof(ChainProof::Checkpoint(sign_checkpoint(&link, &[0, 3]))),
        expected
    );
    let result = verify_proof(ChainProof::Checkpoint(sign_checkpoint(&link, &[0])));
    assert_error_contains(result, "at least 2, found 1");

    let header = Header {
        slot: Slot(65),
        anchor: link.chain_hash,
        ..*block.get_header()
    };
    let certificate = certify_header(&header, &[0, 1, 2]);
    let proof = ChainProof::Anchor {
        header,
        certificate: certificate.clone(),
    };
    assert_eq!(verify_proof(proof), expected);
    let header = Header {
        anchor: Hash([0; 32]),
        ..header
    };
    assert_error_contains(
        verify_proof(ChainProof::Anchor {
            header,
            certificate,
        }),
        "certificate",
    );
}

#[test]
fn batch_verification_rejects_unknown_and_wrong_signers() {
    let message = &build_signed_message("delmora/v1/test", &[]);
    let signature = &NETWORK.validator_keys[1].sign(message);
    let valid = sign_transfer(1);
    for (signer, expected) in [(1, true), (0, false), (4, false)] {
        let claim = Claim {
            signer: ValidatorIndex(signer),
            message,
            signature,
        };
        assert_eq!(
            VERIFIER.verify_batch(&[claim], &[valid.as_ref(); 7]),
            expected
        );
    }
    let (network_id, key) = (
        NETWORK.genesis.get_network_id(),
        &NETWORK.member_keys[0].secret_key,
    );
    for (debtor, creditor, network_id) in [
        (2, 1, network_id),
        (0, 2, network_id),
        (1, 0, network_id),
        (0, 1, Hash([0; 32])),
    ] {
        let (debtor_member, creditor_member) = (MemberId(debtor), MemberId(creditor));
        let body = TransferBody {
            debtor_member,
            creditor_member,
            ..build_body(1)
        };
        let invalid = body.sign(&network_id, key).unwrap();
        assert!(
            !VERIFIER.verify_batch(&[], &[valid.as_ref(), invalid.as_ref()]),
            "{body:?}"
        );
    }
}

#[test]
fn coin_is_the_same_for_every_threshold_subset() {
    for validator_count in [1, 4, 10] {
        let network = deal_test_network(validator_count);
        let verifier = GenesisVerifier::new(&network.genesis);
        let threshold = network.genesis.get_max_faults() + 1;
        let shares = network
            .validator_keys
            .iter()
            .map(|keys| keys.sign_coin_share(b"view"));
        let shares: Vec<_> = (0..).map(ValidatorIndex).zip(shares).collect();
        let coin = verifier.combine_coin(b"view", &shares).unwrap();
        for subset in shares.windows(threshold) {
            assert_eq!(verifier.combine_coin(b"view", subset), Ok(coin));
            assert_eq!(
                verifier.combine_coin(b"view", &subset[1..].repeat(2)),
                Err(vec![])
            );
        }
        assert!(verifier.verify_coin(b"view", &coin) && !verifier.verify_coin(b"other", &coin));
        for flag in [0x80, 0x40, 0x20] {
            let mut altered = coin;
            altered.0[0] ^= flag;
            assert!(!verifier.verify_coin(b"view", &altered));
        }
    }
}

#[test]
fn invalid_coin_share_is_attributed() {
    let keys = &NETWORK.validator_keys;
    let mut identity = [0; 48];
    identity[0] = 0xc0;
    for (signer, share) in [
        (1, keys[1].sign_coin_share(b"other")),
        (1, CoinShare([0xff; 48])),
        (1, CoinShare(identity)),
        (9, keys[1].sign_coin_share(b"view")),
    ] {
        let signer = ValidatorIndex(signer);
        let shares = [
            (ValidatorIndex(0), keys[0].sign_coin_share(b"view")),
            (signer, share),
        ];
        assert_eq!(VERIFIER.combine_coin(b"view", &shares), Err(vec![signer]));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(72))]

    #[test]
    fn receipt_proves_exactly_its_transfer(
        batch_sizes in prop_oneof![15 => vec(1..40usize, 0..7), 1 => Just(vec![37, 32, 32, 37])],
    ) {
        let mut transfers = (0..).map(|index| sign_transfer(index * index % 101));
        let mut batches = Vec::new();
        for size in batch_sizes {
            let batch = Vec::from_iter(transfers.by_ref().take(size));
            // A valid block can repeat a transfer, but not a whole batch.
            if !batches.contains(&batch) {
                batches.push(batch);
            }
        }
        let absent = sign_transfer(101);
        let finalized = Ledger::from_genesis().append_block(GENESIS_TIME_MS, &batches);
        let builder = ReceiptBuilder::new(&finalized);
        let slot_proof = NETWORK.prove_slot(&finalized);
        for (index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
            let receipt = builder.build_paths(index).unwrap().into_receipt(slot_proof.clone());
            prop_assert_eq!(receipt.find_outcome(transfer), Ok(outcome));
            prop_assert!(receipt.verify_inclusion(absent.as_ref()).is_err());
        }
        prop_assert_eq!(builder.build_paths(finalized.block.get_transfer_count()), None);
    }

    #[test]
    fn bisection_finds_every_invalid_item(items in vec(prop::bool::weighted(0.9), 0..100)) {
        let expected: Vec<_> = (0..items.len()).filter(|index| !items[*index]).collect();
        prop_assert_eq!(find_invalid(&items, |subset| !subset.contains(&false)), expected);
    }
}
