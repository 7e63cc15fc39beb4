use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::{Assertion, ExecutionProof, TransferKey, build_execution_message};

use super::*;

fn create_network() -> DealtNetwork {
    deal_network(1, Parameters::new(0), &[("eu", "host:1"); 4], 2).unwrap()
}

/// KB850.
#[test]
fn a_cached_slot_proof_stands_in_only_for_an_equal_commitment() {
    let network = create_network();
    let certified = network.prove_key_changes(1).unwrap().remove(0);
    let (slot, block_hash) = (certified.header.slot, certified.certificate.block_hash);
    let chain_hash = certified.commitment.compute_chain_hash(block_hash);
    let network_id = network.genesis.get_network_id();
    let message = build_execution_message(&network_id, slot, &block_hash, &chain_hash);
    let verifier = ProofVerifier::new(network.genesis.clone());
    let accept_commitment = |commitment| {
        let signatures = network.sign_message(&message, 3);
        verifier.accept_slot_proof(&mut Arc::new(SlotProof {
            header: certified.header,
            certificate: certified.certificate.clone(),
            execution: ExecutionProof::Votes {
                commitment,
                signatures,
            },
        }))
    };
    accept_commitment(certified.commitment).unwrap();
    let alterations: [fn(&mut SlotCommitment); 5] = [
        |commitment| commitment.summary.statements_root.0[0] ^= 1,
        |commitment| commitment.summary.schedule_hash.0[0] ^= 1,
        |commitment| commitment.summary.configuration_hash.0[0] ^= 1,
        |commitment| commitment.summary.next_start_ms += 1,
        |commitment| commitment.window_start_ms += 1,
    ];
    for alter_commitment in alterations {
        let mut commitment = certified.commitment;
        alter_commitment(&mut commitment);
        assert!(accept_commitment(commitment).is_err());
    }
}

#[test]
fn a_verified_absence_does_not_vouch_for_other_signatures() {
    let network = create_network();
    let claim = AbsenceClaim {
        key: TransferKey {
            debtor_member: MemberId(0),
            id: [0; 16],
        },
        expires_at_ms: 1,
    };
    let signatures = network.attest_assertion(&Assertion::Absences(vec![claim]));
    let verifier = ProofVerifier::new(network.genesis);
    let verify_signatures = |signatures: &SignatureSet| {
        verifier.verify_absence(
            &claim,
            &AbsenceCertificate::build_all(&[claim], signatures)[0],
        )
    };
    verify_signatures(&signatures).unwrap();
    assert!(verify_signatures(&SignatureSet::default()).is_err());
}
