//! Verification jobs, and proposals that do not wait for them (D3, D4).

use delmora_core::message::{BatchOffer, Envelope, Route};
use delmora_core::{Config, Message};
use delmora_types::{Batch, Hash, Signature, Slot, TransferBody, ValidatorIndex};

use crate::harness::Harness;
use crate::peers::*;

/// Returns an offer of 512 forged transfers.
pub fn build_offer(origin: ValidatorIndex, target: Slot, batch_index: u64) -> BatchOffer {
    let build_transfer = |index: u64| {
        let body = TransferBody {
            amount_minor: 512 * batch_index + index,
            currency: "EUR".into(),
            ..TransferBody::default()
        };
        body.with_signature(Signature([1; 64])).unwrap()
    };
    let batch = Batch::from_transfers(&Vec::from_iter((0..512).map(build_transfer))).unwrap();
    let network_id = NETWORK.genesis.get_network_id();
    BatchOffer {
        route: Route::Final,
        is_closing: false,
        envelope: Envelope::sign(get_keys(origin), &network_id, origin, target, false, &batch),
        batch,
    }
}

/// Delivers that offer from the peer at `peer_index`, and returns its digest.
fn deliver_offer(harness: &mut Harness, peer_index: usize, target: Slot, batch_index: u64) -> Hash {
    let origin = harness.quorum.0[peer_index];
    let offer = build_offer(origin, target, batch_index);
    let digest = offer.batch.get_digest();
    harness.deliver_message(origin, Message::BatchOffer(offer));
    digest
}

fn list_job_sizes(harness: &Harness) -> Vec<usize> {
    let jobs = harness.stalled_jobs.iter().flatten();
    jobs.map(|job| job.iter_batches().map(Batch::get_transfer_count).sum())
        .collect()
}

/// Returns the transfer counts of the jobs that start for `batch_count` batches of 512, if none ends.
fn list_started_jobs(core_count: usize, batch_count: u64) -> Vec<usize> {
    let index = Harness::start_voter().index;
    let mut harness = Harness::start_with_cores(index, START_MS, Vec::new(), core_count);
    harness.stalled_jobs = Some(Vec::new());
    for batch_index in 0..batch_count {
        deliver_offer(&mut harness, 0, Slot(3), batch_index);
    }
    list_job_sizes(&harness)
}

#[test]
fn further_cores_run_further_jobs_once_those_are_full() {
    assert_eq!(list_started_jobs(2, 48), [4_096; 2]);
    assert_eq!(list_started_jobs(5, 48), [4_096; 4]);
    assert_eq!(list_started_jobs(5, 23), [4_096; 2]);
}

#[test]
fn idle_workers_share_the_due_batches_if_one_job_would_take_long() {
    for (has_slow_job, expected) in [(true, &[1_024; 3][..]), (false, &[3_072])] {
        let index = Harness::start_voter().index;
        let mut harness = Harness::start_with_cores(index, START_MS, Vec::new(), 4);
        harness.stalled_jobs = has_slow_job.then(Vec::new);
        deliver_offer(&mut harness, 0, SLOT, 0);
        harness.advance_clock(100);
        harness.complete_jobs();
        (1..=6).for_each(|index| _ = deliver_offer(&mut harness, 1, SLOT, index));
        harness.advance_clock(10);
        assert_eq!(list_job_sizes(&harness), expected);
    }
}

#[test]
fn only_a_small_job_that_no_proposer_needs_waits_for_the_small_job_delay() {
    let list_sizes = |index, start_ms, batch_count, elapsed_ms| {
        let config = Config {
            small_job_delay_ms: 100,
            ..Config::default()
        };
        let mut harness = Harness::start_with_config(index, start_ms, Vec::new(), config);
        harness.stalled_jobs = Some(Vec::new());
        (0..batch_count).for_each(|index| _ = deliver_offer(&mut harness, 0, SLOT, index));
        harness.advance_clock(elapsed_ms);
        list_job_sizes(&harness)
    };
    let voter = Harness::start_voter().index;
    assert_eq!(list_sizes(voter, START_MS, 1, 90), [0; 0]);
    assert_eq!(list_sizes(voter, START_MS, 1, 140), [512]);
    assert_eq!(list_sizes(voter, START_MS, 2, 90), [1_024]);
    assert_eq!(list_sizes(get_leader(0), START_MS - 10, 1, 10), [512]);
}

fn start_leader() -> Harness {
    let mut leader = Harness::start_at(get_leader(0), START_MS - 50, Vec::new());
    leader.stalled_jobs = Some(Vec::new());
    leader
}

#[test]
fn a_leader_proposes_an_unverified_batch_without_voting_and_shows_it_to_all_if_it_is_invalid() {
    let mut leader = start_leader();
    let digest = deliver_offer(&mut leader, 0, SLOT, 0);
    leader.advance_clock(50);
    assert_eq!(leader.take_proposals()[0].manifest.get_digests(), [digest]);
    leader.complete_jobs();
    assert_eq!(leader.take_votes(), []);
    let evidence = Message::BatchOffer(BatchOffer {
        route: Route::Reply,
        ..build_offer(leader.quorum.0[0], SLOT, 0)
    });
    assert_eq!(leader.take_recipients(&evidence), leader.quorum.0);
}

#[test]
fn after_an_invalid_batch_a_leader_proposes_no_unverified_one_of_any_origin() {
    let mut leader = start_leader();
    deliver_offer(&mut leader, 0, SLOT, 0);
    leader.advance_clock(10);
    leader.complete_jobs();
    deliver_offer(&mut leader, 1, SLOT, 1);
    leader.advance_clock(130);
    assert_eq!(leader.take_proposals(), []);
    leader.advance_clock(10);
    assert_eq!(leader.take_proposals()[0].manifest.get_digests(), []);
}

/// R13. Up to `2f` validators can be behind `f + 1` others, and a quorum needs some of them.
#[test]
fn only_a_quorum_that_is_ahead_pauses_verification() {
    for (ahead_count, expected) in [(2, &[512][..]), (3, &[])] {
        let mut voter = Harness::start_voter();
        voter.stalled_jobs = Some(Vec::new());
        for peer in voter.quorum.0.into_iter().take(ahead_count) {
            voter.deliver_status(peer, Slot(3));
        }
        deliver_offer(&mut voter, 0, Slot(4), 0);
        voter.advance_clock(600);
        assert_eq!(list_job_sizes(&voter), expected);
    }
}
