//! Validators that are short of CPU time (L8).

use delmora_core::message::{BatchOffer, Health, Heartbeat, Liveness, VoteKind};
use delmora_core::{Event, Input, Message};
use delmora_types::api::Impairment;
use delmora_types::{Manifest, ValidatorIndex};

use crate::harness::Harness;
use crate::peers::*;
use crate::verification::build_offer;

fn deliver_report(voter: &mut Harness, sender: ValidatorIndex, is_lagging: bool) {
    let health = Health {
        is_lagging,
        ..Health::default()
    };
    voter.deliver_message(sender, Message::Liveness(Liveness::Health(health)));
}

/// Returns a voter with responsive peers, 500 ms before the slot.
fn start_early_voter() -> Harness {
    let mut voter = Harness::start_at(Harness::start_voter().index, START_MS - 3_000, Vec::new());
    voter.responsive_peers = voter.quorum.0.into();
    voter.advance_clock(2_500);
    voter
}

#[test]
fn l4_a_lagging_leader_is_skipped_unless_it_is_the_last_one_left() {
    let mut voter = start_early_voter();
    deliver_report(&mut voter, get_leader(0), true);
    let expected = [sign_timeout(voter.index, SLOT, 0, None)];
    assert_eq!(voter.take_timeouts(), expected);
    deliver_report(&mut voter, get_leader(0), false);
    deliver_report(&mut voter, get_leader(1), true);
    assert_eq!(voter.take_timeouts(), []);
}

#[test]
fn l8_a_validator_whose_execution_is_late_sends_its_banks_away_unless_peers_lag_too() {
    for (is_peer_lagging, expected) in [(false, Some(Impairment::CatchingUp)), (true, None)] {
        let (mut voter, block) = (start_early_voter(), build_empty_block(get_leader(0)));
        voter.advance_clock(500);
        voter.is_ledger_stalled = true;
        voter.deliver_proposal(0, &block);
        voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
        voter.advance_clock(900);
        assert_eq!(voter.replica.get_impairment(), None);
        deliver_report(&mut voter, get_leader(0), is_peer_lagging);
        voter.advance_clock(300);
        assert_eq!(voter.replica.get_impairment(), expected);
    }
}

/// Delivers a proposal of 96 batches that `voter` lacks, and returns their offers.
fn propose_missing_batches(voter: &mut Harness) -> Vec<BatchOffer> {
    let leader = get_leader(0);
    voter.stalled_jobs = Some(Vec::new());
    let offers = Vec::from_iter((0..96).map(|index| build_offer(leader, SLOT, index)));
    let digests = offers.iter().map(|offer| offer.batch.get_digest());
    let anchor = NETWORK.genesis.get_network_id();
    let block = Manifest::new(SLOT, leader, START_MS, anchor, digests.collect()).unwrap();
    voter.deliver_proposal(0, &block);
    offers
}

fn count_requests(voter: &Harness) -> u64 {
    voter.replica.get_event_count(Event::BatchRequested)
}

/// KB441, KB682.
#[test]
fn r4_batches_that_relays_supply_after_their_requests_shrink_the_window() {
    for (busy_percent, pushed_count, expected_count) in [(50, 0, 96), (50, 8, 62), (100, 8, 4)] {
        let (mut voter, leader) = (Harness::start_voter(), get_leader(0));
        let heartbeat = Liveness::Heartbeat(Heartbeat {
            interval_ms: 1_000,
            ..Heartbeat::default()
        });
        voter.deliver_message(leader, Message::Liveness(heartbeat));
        voter.run_replica(Some(Input::LoadMeasured(busy_percent)));
        let offers = propose_missing_batches(&mut voter);
        voter.advance_clock(20);
        assert_eq!(count_requests(&voter), 96);
        for offer in offers.into_iter().take(pushed_count) {
            voter.deliver_message(leader, Message::BatchOffer(offer));
        }
        let is_repeated = (0..50).any(|_| {
            voter.advance_clock(10);
            count_requests(&voter) > 96
        });
        assert!(is_repeated, "no request is repeated within 500 ms");
        voter.advance_clock(20);
        assert_eq!(count_requests(&voter) - 96, expected_count);
    }
}

/// KB490.
#[test]
fn r4_no_request_goes_to_a_peer_that_does_not_hear_this_validator() {
    let mut voter = start_early_voter();
    voter.advance_clock(500);
    let deliver_reports = |voter: &mut Harness, is_recipient_silent| {
        let health = Health {
            is_recipient_silent,
            ..Health::default()
        };
        for peer in voter.quorum.0 {
            voter.deliver_message(peer, Message::Liveness(Liveness::Health(health)));
        }
    };
    propose_missing_batches(&mut voter);
    deliver_reports(&mut voter, true);
    voter.advance_clock(300);
    assert_eq!(count_requests(&voter), 0);
    deliver_reports(&mut voter, false);
    voter.advance_clock(300);
    assert!(count_requests(&voter) >= 96);
}
