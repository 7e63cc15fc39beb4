//! Certificates and proofs of two chains, which an override or more than `f` faulty validators can produce.

use delmora_core::message::{Position, RejoinAnswer, Statement, Status, VoteKind};
use delmora_core::{
    FloorOverride, Message, OverrideStatus, Record, RejoinState, SigningState, StopReason,
};
use delmora_execution::MemoryLedger;
use delmora_types::governance::{ConfigurationProof, GovernanceRecord};
use delmora_types::{Block, CertifiedBlock, Manifest, Slot, ValidatorIndex};

use crate::harness::Harness;
use crate::peers::*;

#[test]
fn second_commit_certificate_stops_the_replica_only_if_its_block_differs() {
    let [block, other_block] = [0, 1].map(|view| build_empty_block(get_leader(view)));
    for is_executed in [false, true] {
        let mut voter = Harness::start_voter();
        // The ingress refuses a certificate of a finalized slot, so these pass it before that.
        let [same_input, conflicting_input] = [&block, &other_block].map(|block| {
            let statement = build_statement(1, VoteKind::Commit, block);
            let message = Message::Certificate(voter.quorum.certify_statement(statement));
            voter.verify_message(voter.quorum.0[0], message).unwrap()
        });
        if is_executed {
            voter.deliver_proposal(0, &block);
        }
        voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
        assert_eq!(voter.ledger.state.get_link().slot == SLOT, is_executed);

        voter.run_replica(Some(same_input));
        assert_eq!(voter.stop_reasons, []);
        voter.run_replica(Some(conflicting_input));
        assert_eq!(voter.stop_reasons, [StopReason::ConflictingChain(SLOT)]);

        // A stopped replica executes nothing further.
        if !is_executed {
            voter.deliver_proposal(0, &block);
            assert_ne!(voter.ledger.state.get_link().slot, SLOT);
        }
    }
}

/// Returns the proof of configuration 1 on a chain whose first block suspends the member.
pub fn build_suspension_proof(quorum: Quorum) -> ConfigurationProof {
    let (network_id, member_key) = (NETWORK.genesis.get_network_id(), &NETWORK.member_keys[0]);
    let batch = GovernanceRecord::sign_suspension(&network_id, member_key, 0).to_batch();
    let mut ledger = MemoryLedger::new(&NETWORK.genesis);
    loop {
        let state = &ledger.state;
        let manifest = Manifest::new(
            state.get_link().slot.next(),
            get_leader(0),
            state.get_next_start_ms(),
            state.get_links()[0].chain_hash,
            vec![batch.get_digest()],
        )
        .unwrap();
        let statement = build_statement(0, VoteKind::Commit, &manifest);
        let certificate = quorum
            .certify_statement(statement)
            .to_commit_certificate()
            .unwrap();
        if let Some(proof) =
            (state.get_governance()).build_proof(manifest.get_header(), &certificate)
        {
            return proof;
        }
        let block = Block::new(manifest, vec![batch.clone()]).unwrap();
        ledger.append_block(CertifiedBlock { block, certificate });
    }
}

/// KB296.
#[test]
#[should_panic = "the abandoned proof was adopted"]
fn a_laggard_refuses_a_proof_that_its_peers_have_abandoned() {
    let mut voter = Harness::start_voter();
    let [holder, peers @ ..] = voter.quorum.0;
    for peer in peers {
        voter.deliver_status(peer, SLOT + WINDOW);
    }
    deliver_suspension_proof(&mut voter, holder);
    let number = voter.replica.get_membership().get_current().get_number();
    assert_eq!(number, 0, "the abandoned proof was adopted");
}

/// Returns the status with which `holder` has announced the proof.
fn deliver_suspension_proof(voter: &mut Harness, holder: ValidatorIndex) -> Status {
    let status = Status {
        proof_count: 1,
        ..Status::default()
    };
    voter.deliver_message(holder, Message::Status(status));
    voter.deliver_message(
        holder,
        Message::Proofs(vec![build_suspension_proof(voter.quorum)]),
    );
    status
}

/// KB296. It keeps the proof, since retired keys could send the same statuses against a real one.
#[test]
fn a_laggard_reports_a_proof_that_its_peers_have_abandoned() {
    let mut voter = Harness::start_voter();
    let [holder, peers @ ..] = voter.quorum.0;
    let status = deliver_suspension_proof(&mut voter, holder);
    let first_slot = voter
        .replica
        .get_membership()
        .get_current()
        .get_first_slot();
    for (peer, finalized, expected) in [
        (peers[0], first_slot, None),
        (peers[1], first_slot.saturating_sub(1), None),
        (peers[1], first_slot, Some(1)),
    ] {
        voter.deliver_status(peer, finalized);
        assert_eq!(voter.replica.get_report().disputed_configuration, expected);
    }
    assert_eq!(voter.replica.get_membership().get_current().get_number(), 1);
    voter.deliver_message(peers[1], Message::Status(status));
    assert_eq!(voter.replica.get_report().disputed_configuration, None);
}

/// A peer serves the proof before the validator finalizes another first block, and again afterwards.
#[test]
fn a_proof_counts_only_until_the_finalized_chain_contradicts_it() {
    let mut voter = Harness::start_voter();
    let (peer, proof) = (voter.quorum.0[0], build_suspension_proof(voter.quorum));
    let serve_proof = |voter: &mut Harness| {
        let status = Status {
            proof_count: 1,
            ..Status::default()
        };
        voter.deliver_message(peer, Message::Status(status));
        voter.deliver_message(peer, Message::Proofs(vec![proof.clone()]));
    };
    let get_numbers = |voter: &Harness| {
        let current = voter.replica.get_membership().get_current().get_number();
        (
            current,
            voter.replica.get_report().contradicted_configuration,
        )
    };
    serve_proof(&mut voter);
    assert_eq!(get_numbers(&voter), (1, None));

    let block = build_empty_block(get_leader(0));
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
    assert_eq!(get_numbers(&voter), (0, None));

    voter.advance_clock(SLOT_INTERVAL_MS / 2);
    serve_proof(&mut voter);
    assert_eq!(get_numbers(&voter), (0, Some(1)));
    voter.deliver_status(peer, SLOT);
    assert_eq!(get_numbers(&voter), (0, None));
    assert_eq!(voter.stop_reasons, []);
}

/// Release 0.4.0 logged an override only as a position, three windows above the next slot.
#[test]
fn an_override_of_release_0_4_0_signs_until_a_later_chain_disputes_it() {
    let window = NETWORK.genesis.get_parameters().window;
    let logged = Record::Rejoin(RejoinState {
        position: Position {
            signing_floor: Slot(3 * window + 1),
            wal_sequence: 0,
        },
        is_floor_overridden: true,
        ..RejoinState::default()
    });
    let mut voter = Harness::start_at(Harness::start_voter().index, START_MS, vec![logged]);
    let get_state = |voter: &Harness| voter.replica.get_report().signing_state;
    assert_eq!(
        get_state(&voter),
        SigningState::Overridden { slot: Slot(0) }
    );
    let is_override = |record: &Record| matches!(record, Record::Override(_));
    assert!(!voter.durable_records.iter().any(is_override));

    let statement = Statement {
        slot: Slot(window + 1),
        ..build_statement(0, VoteKind::Commit, &build_empty_block(get_leader(0)))
    };
    let answer = RejoinAnswer {
        nonce: [1; 32],
        watermark: None,
        finalized: Slot(0),
        highest_certificate: voter
            .quorum
            .certify_statement(statement)
            .to_commit_certificate(),
        is_active: true,
    };
    voter.deliver_message(voter.quorum.0[0], Message::RejoinAnswer(answer.into()));
    assert_eq!(get_state(&voter), SigningState::OverrideDisputed);
    voter.restart_process();
    assert_eq!(get_state(&voter), SigningState::OverrideDisputed);
}

/// KB1100. Release 0.5.0 has inferred that override from the floor of an abandoned chain.
#[test]
fn a_disputed_override_of_a_future_slot_prevents_no_signature() {
    let window = NETWORK.genesis.get_parameters().window;
    let slot = Slot(100 * window);
    let records = vec![
        Record::Rejoin(RejoinState {
            position: Position {
                signing_floor: slot + (3 * window + 1),
                wal_sequence: 0,
            },
            is_floor_overridden: true,
            ..RejoinState::default()
        }),
        Record::Override(FloorOverride {
            slot,
            time_ms: u64::MAX,
            status: OverrideStatus::Disputed,
        }),
    ];
    let voter = Harness::start_at(Harness::start_voter().index, START_MS, records);
    assert_eq!(
        voter.replica.get_report().signing_state,
        SigningState::Signing { floor: Slot(0) }
    );
}
