//! S4.

use delmora_core::message::VoteKind;
use delmora_core::{Message, Rejection};
use delmora_types::Slot;

use crate::harness::Harness;
use crate::peers::*;

/// Delivers `f + 1` timeouts for `slot`, and returns how many timeouts the voter signs.
fn count_joined_timeouts(voter: &mut Harness, slot: Slot) -> usize {
    for peer in voter.quorum.0.into_iter().take(2) {
        voter.deliver_timeout(peer, slot, 0);
    }
    voter.take_timeouts().len()
}

#[test]
fn s4_a_slot_is_signed_for_only_within_the_window() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    assert_eq!(count_joined_timeouts(&mut voter, Slot(WINDOW)), 1);
    assert_eq!(count_joined_timeouts(&mut voter, SLOT + WINDOW), 0);
    // These wait between the ingress and the replica while their slot is finalized.
    let queued_timeouts = voter.quorum.0.map(|peer| {
        let timeout = Message::Timeout(sign_timeout(peer, SLOT, 0, None));
        voter.verify_message(peer, timeout).unwrap()
    });
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
    assert_eq!(count_joined_timeouts(&mut voter, SLOT + WINDOW), 1);
    for input in queued_timeouts {
        voter.run_replica(Some(input));
    }
    assert_eq!(voter.take_timeouts(), []);
    let peer = voter.quorum.0[0];
    let timeout = Message::Timeout(sign_timeout(peer, SLOT, 0, None));
    assert_eq!(
        voter.try_deliver_message(peer, timeout),
        Err(Rejection::Stale)
    );
}

#[test]
fn s4_a_slot_that_more_than_f_peers_finalized_is_skipped() {
    for (peer_count, vote_count) in [(1, 1), (2, 0)] {
        let mut voter = Harness::start_voter();
        for peer in voter.quorum.0.into_iter().take(peer_count) {
            voter.deliver_status(peer, SLOT);
        }
        voter.deliver_proposal(0, &build_empty_block(get_leader(0)));
        assert_eq!(voter.take_votes().len(), vote_count);
    }
}

#[test]
fn s4_a_skipped_slot_is_signed_once_a_quorum_reports_it_as_open() {
    let mut voter = Harness::start_voter();
    let [first, second, _] = voter.quorum.0;
    voter.deliver_status(first, SLOT);
    voter.deliver_status(second, SLOT);
    voter.deliver_proposal(0, &build_empty_block(get_leader(0)));
    for (peer, vote_count) in [(first, 0), (second, 1)] {
        voter.deliver_status(peer, Slot(0));
        assert_eq!(voter.take_votes().len(), vote_count);
    }
}
