//! The cost of configuration proofs, from a peer and at a start (G6).

use std::sync::Arc;

use allocation_counter::measure;
use delmora_core::message::Status;
use delmora_core::{Config, Event, Message, Now, Restorer, Setup};
use delmora_types::dealer::deal_network;
use delmora_types::{ChainState, GenesisVerifier, MemberInfo, Parameters, ValidatorIndex};

use crate::conflicts::build_suspension_proof;
use crate::harness::Harness;
use crate::peers::*;

fn claim_proof(voter: &mut Harness, peer: ValidatorIndex) {
    let status = Status {
        proof_count: 1,
        ..Status::default()
    };
    voter.deliver_message(peer, Message::Status(status));
}

/// KB710.
#[test]
fn false_proofs_get_one_job_at_a_time_and_ban_their_sender() {
    let mut voter = Harness::start_voter();
    voter.stalled_jobs = Some(Vec::new());
    let (peer, mut proof) = (voter.quorum.0[0], build_suspension_proof(voter.quorum));
    proof.amendment.members.clear();
    for _ in 0..5 {
        claim_proof(&mut voter, peer);
        voter.deliver_message(peer, Message::Proofs(vec![proof.clone()]));
        voter.advance_clock(2_000);
    }
    assert_eq!(voter.stalled_jobs.as_ref().map(Vec::len), Some(1));
    voter.complete_jobs();
    assert_eq!(voter.replica.get_event_count(Event::PeerBanned), 1);
}

/// The first reply makes the second one, which answers an earlier request, a repeat.
#[test]
fn a_late_reply_with_a_known_proof_bans_nobody() {
    let mut voter = Harness::start_voter();
    let proof = build_suspension_proof(voter.quorum);
    for peer in voter.quorum.0 {
        claim_proof(&mut voter, peer);
        voter.advance_clock(2_000);
    }
    for peer in voter.quorum.0 {
        voter.deliver_message(peer, Message::Proofs(vec![proof.clone()]));
    }
    assert_eq!(voter.replica.get_membership().get_current().get_number(), 1);
    assert_eq!(voter.replica.get_event_count(Event::PeerBanned), 0);
}

/// KB691. The reply needs several jobs, each of which builds only a few configurations.
#[test]
fn a_long_reply_is_verified_completely() {
    let mut voter = Harness::start_voter();
    let peer = voter.quorum.0[0];
    claim_proof(&mut voter, peer);
    voter.deliver_message(
        peer,
        Message::Proofs(NETWORK.prove_key_changes(50).unwrap()),
    );
    assert_eq!(
        voter.replica.get_membership().get_current().get_number(),
        50
    );
}

/// KB801.
#[test]
fn a_request_for_proofs_beyond_the_budget_copies_none() {
    let mut voter = Harness::start_voter();
    let peer = voter.quorum.0[0];
    claim_proof(&mut voter, peer);
    voter.deliver_message(
        peer,
        Message::Proofs(NETWORK.prove_key_changes(200).unwrap()),
    );
    while voter.replica.get_event_count(Event::RequestRefused) == 0 {
        voter.deliver_message(peer, Message::ProofRequest { after: 0 });
    }
    let [with_proofs, without_proofs] = [0, 200].map(|after| {
        measure(|| voter.deliver_message(peer, Message::ProofRequest { after })).bytes_total
    });
    assert_eq!(with_proofs, without_proofs);
}

/// KB691.
#[test]
fn a_start_keeps_few_member_lists_however_many_changes_there_were() {
    const MEMBER_COUNT: usize = 2_000;
    let network =
        deal_network(1, Parameters::new(0), &[("region", "host:1")], MEMBER_COUNT).unwrap();
    let (genesis, keys) = (&network.genesis, &network.validator_keys[0]);
    let setup = Setup {
        verifier: Arc::new(GenesisVerifier::new(genesis)),
        secret_key: Arc::new(keys.get_secret_key().clone()),
        bootstrap_peers: Vec::new(),
        trusted_configuration: None,
        genesis: genesis.clone().into(),
        index: ValidatorIndex(0),
        signer: Arc::new(keys.clone()),
        config: Config::default(),
        nonce: [1; 32],
        runtime_record: None,
    };
    let now = Now {
        monotonic_ms: 0,
        wall_ms: 0,
    };
    let mut restorer = Restorer::new(setup, &ChainState::from_genesis(genesis), None, now);
    let proofs = network.prove_key_changes(200).unwrap();
    let allocations = measure(|| restorer.restore_proofs(proofs));
    let list_bytes = (MEMBER_COUNT * size_of::<MemberInfo>()) as u64;
    assert!(allocations.bytes_max < 20 * list_bytes, "{allocations:?}");
    let (replica, _) = restorer.finish(false);
    assert_eq!(replica.get_membership().get_current().get_number(), 200);
}
