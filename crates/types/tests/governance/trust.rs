//! Which signatures count after a validator set has ended (G7).

use delmora_types::api::EvidenceVerifier;
use delmora_types::governance::{ConfigurationHistory, TrustedConfiguration};
use delmora_types::*;

use crate::chain::{Chain, WINDOW};
use crate::common::*;

const ENDED_SET: Result<()> = Err(Error::EndedSet { number: 1 });

/// Returns the chain with the new set in force, a block of the old set and the block that anchors it.
fn change_set(removed_count: usize, added_count: usize) -> (Chain, FinalizedBlock, FinalizedBlock) {
    let mut chain = Chain::with_version(3);
    let old_block = chain.append_block(Vec::new());
    (1..WINDOW).for_each(|_| drop(chain.append_block(Vec::new())));
    let anchoring_block = chain.append_block(Vec::new());
    chain.change_validators(removed_count, added_count);
    (0..2).for_each(|_| chain.append_actions(|_, _| true));
    chain.append_window();
    assert_eq!(chain.history.get_latest().get_number(), 1);
    (chain, old_block, anchoring_block)
}

fn sign_message(chain: &Chain, message: &[u8], signers: &[u16]) -> SignatureSet {
    let sign = |index: &u16| {
        (
            ValidatorIndex(*index),
            chain.keys[usize::from(*index)].sign(message),
        )
    };
    signers.iter().map(sign).collect()
}

fn verify_absence(chain: &Chain, history: &ConfigurationHistory, signers: &[u16]) -> Result<()> {
    let claim = AbsenceClaim {
        expires_at_ms: GENESIS_TIME_MS,
        ..sign_transfer(1).as_ref().into()
    };
    let digest = Assertion::Absences(vec![claim]).compute_digest();
    let message = build_attestation_message(&chain.network_id, &digest);
    let certificate = AbsenceCertificate {
        path: Vec::new(),
        signatures: sign_message(chain, &message, signers),
    };
    history.verify_absence(&claim, &certificate)
}

fn build_chain_proof(block: &FinalizedBlock, proof: ChainProof) -> SlotProof {
    let execution = ExecutionProof::Chain {
        commitment: block.get_commitment().unwrap(),
        steps: Vec::new(),
        proof: proof.into(),
    };
    SlotProof::new(block, execution)
}

#[test]
fn f_validators_of_a_grown_set_prove_nothing_with_the_threshold_of_the_old_one() {
    let (chain, old_block, anchoring_block) = change_set(0, 3);
    let history = &chain.history;
    assert_error_contains(verify_absence(&chain, history, &[0, 1]), "at least 3");
    assert_error_contains(verify_absence(&chain, history, &[0, 1, 2, 6]), "expected 5");
    assert_eq!(verify_absence(&chain, history, &[0, 1, 2, 3, 6]), Ok(()));
    assert_eq!(
        history.verify_slot_proof(&chain.network.prove_slot(&old_block)),
        ENDED_SET
    );

    let ChainLink {
        slot, chain_hash, ..
    } = old_block.link;
    let message = build_checkpoint_message(&chain.network_id, slot, &chain_hash);
    let checkpoint = ChainProof::Checkpoint(Checkpoint {
        slot,
        chain_hash,
        signatures: sign_message(&chain, &message, &[0, 1]),
    });
    assert_eq!(history.verify_chain_proof(&checkpoint).map(drop), ENDED_SET);
    assert_eq!(
        history.verify_slot_proof(&build_chain_proof(&old_block, checkpoint)),
        ENDED_SET
    );

    let anchor = ChainProof::Anchor {
        header: *anchoring_block.block.get_header(),
        certificate: anchoring_block.certificate,
    };
    assert_eq!(
        history.verify_slot_proof(&build_chain_proof(&old_block, anchor)),
        Ok(())
    );
}

#[test]
fn a_checkpoint_of_a_replaced_set_needs_its_quorum() {
    let (chain, old_block, _) = change_set(4, 4);
    let (slot, chain_hash) = (old_block.link.slot, old_block.link.chain_hash);
    let message = build_checkpoint_message(&chain.network_id, slot, &chain_hash);
    for (signers, expected) in [(&[0, 1][..], ENDED_SET), (&[0, 1, 3], Ok(()))] {
        let checkpoint = ChainProof::Checkpoint(Checkpoint {
            slot,
            chain_hash,
            signatures: sign_message(&chain, &message, signers),
        });
        let history = &chain.history;
        assert_eq!(history.verify_chain_proof(&checkpoint).map(drop), expected);
        let slot_proof = build_chain_proof(&old_block, checkpoint);
        assert_eq!(history.verify_slot_proof(&slot_proof), expected);
    }
}

#[test]
fn execution_votes_of_a_replaced_set_need_its_quorum() {
    let (chain, old_block, _) = change_set(4, 4);
    let (link, block_hash) = (old_block.link, old_block.block.get_block_hash());
    let message =
        build_execution_message(&chain.network_id, link.slot, &block_hash, &link.chain_hash);
    for (signers, expected) in [(&[0, 1][..], ENDED_SET), (&[0, 1, 3], Ok(()))] {
        let execution = ExecutionProof::Votes {
            commitment: old_block.get_commitment().unwrap(),
            signatures: sign_message(&chain, &message, signers),
        };
        let slot_proof = SlotProof::new(&old_block, execution);
        assert_eq!(chain.history.verify_slot_proof(&slot_proof), expected);
    }
}

#[test]
fn old_votes_count_while_f_plus_1_of_their_signers_remain() {
    for (removed_count, expected) in [(0, Ok(())), (1, ENDED_SET)] {
        let (chain, old_block, _) = change_set(removed_count, 1);
        let votes = chain.network.prove_slot(&old_block);
        assert_eq!(chain.history.verify_slot_proof(&votes), expected);
        // An absence needs a quorum (T1).
        let no_quorum = Err(Error::NoQuorum {
            signer_count: 2,
            quorum: 4,
        });
        assert_eq!(
            verify_absence(&chain, &chain.history, &[0, 1]),
            expected.and(no_quorum)
        );
    }
}

#[test]
fn retired_keys_prove_no_later_slot_also_in_a_file_that_carries_their_retirement() {
    let (mut chain, old_block, _) = change_set(4, 4);
    let new_block = chain.append_block(Vec::new());
    let mut history = ConfigurationHistory::new(&chain.network.genesis).pin_validator_set();
    history.append_proof(&chain.proofs[0]).unwrap();
    let verify_block = |history: &ConfigurationHistory, block| {
        history.verify_slot_proof(&chain.network.prove_slot(block))
    };
    assert_eq!(verify_block(&history, &old_block), Ok(()));
    assert_eq!(
        verify_block(&chain.history.pin_validator_set(), &old_block),
        ENDED_SET
    );
    assert_error_contains(
        verify_block(&history, &new_block),
        "not in the known configuration",
    );
    let attested = FinalizedBlock {
        execution: None,
        ..new_block.clone()
    };
    assert_error_contains(verify_block(&history, &attested), "version 1");
}

#[test]
fn nothing_verifies_until_proofs_lead_to_the_trusted_configuration() {
    let (chain, old_block, _) = change_set(4, 4);
    let (genesis, trusted) = (&chain.network.genesis, chain.history.get_latest().into());
    let mut history = ConfigurationHistory::with_trusted(genesis, trusted).unwrap();
    let expected = "the proofs end at configuration 0";
    assert_error_contains(history.verify_block(&old_block), expected);
    assert_error_contains(verify_absence(&chain, &history, &[0, 1, 2]), expected);
    history.append_proof(&chain.proofs[0]).unwrap();
    assert_eq!(history.verify_block(&old_block), Ok(()));

    // A quorum of the genesis certifies another continuation.
    let (forked, ..) = change_set(0, 3);
    let mut history = ConfigurationHistory::with_trusted(genesis, trusted).unwrap();
    assert_error_contains(
        history.append_proof(&forked.proofs[0]),
        "trusted_configuration",
    );
    let false_genesis = TrustedConfiguration {
        number: 0,
        ..trusted
    };
    assert!(ConfigurationHistory::with_trusted(genesis, false_genesis).is_err());
}
