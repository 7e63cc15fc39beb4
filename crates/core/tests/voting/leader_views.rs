//! L1 to L5.

use delmora_core::Message;
use delmora_core::message::VoteKind;
use delmora_types::{Manifest, Slot};

use crate::harness::Harness;
use crate::peers::*;

/// Starts a voter 3 s before the slot. Its responsive peers are those for which `is_responsive` holds.
fn start_early_voter(is_responsive: impl Fn(&delmora_types::ValidatorIndex) -> bool) -> Harness {
    let mut voter = Harness::start_at(Harness::start_voter().index, START_MS - 3_000, Vec::new());
    voter.responsive_peers = voter.quorum.0.into_iter().filter(is_responsive).collect();
    voter
}

#[test]
fn l1_only_the_leader_proposes_and_is_voted_for() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    voter.deliver_proposal(0, &build_empty_block(get_leader(1)));
    voter.deliver_proposal(0, &block);
    assert_eq!(voter.take_votes(), [build_prepare_statement(0, &block)]);
    assert_eq!(voter.take_proposals(), []);
}

#[test]
fn l2_each_round_needs_a_quorum_of_distinct_voters() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    let (prepare, commit) = (
        build_prepare_statement(0, &block),
        build_statement(0, VoteKind::Commit, &block),
    );
    let [first, second, _] = voter.quorum.0;
    voter.deliver_proposal(0, &block);
    for statement in [prepare, commit] {
        voter.deliver_message(first, sign_vote(first, statement));
        voter.deliver_message(first, sign_vote(first, statement));
        assert_eq!(voter.take_votes(), [statement]);
        assert_eq!(voter.ledger.state.get_link().slot, Slot(0));
        voter.deliver_message(second, sign_vote(second, statement));
    }
    assert_eq!(voter.ledger.state.get_link().slot, SLOT);
}

#[test]
fn l2_a_commit_vote_waits_for_the_certified_block() {
    let (mut voter, (block, batch)) = (
        Harness::start_voter(),
        build_block_with_batch(get_leader(0)),
    );
    voter.deliver_certificate(build_prepare_statement(0, &block));
    voter.deliver_message(get_leader(0), Message::Manifest(block.clone()));
    assert_eq!(voter.take_votes(), []);
    voter.deliver_message(get_leader(0), Message::Batch(batch));
    assert_eq!(
        voter.take_votes(),
        [build_statement(0, VoteKind::Commit, &block)]
    );
}

/// Unmeasured round trips count as 100 ms.
#[test]
fn l3_the_deadline_depends_on_the_view_and_on_its_progress() {
    for (view, step_count, timeout_ms) in [(0, 0, 200), (1, 0, 250), (0, 1, 700), (0, 2, 750)] {
        let mut voter = Harness::start_voter();
        if view > 0 {
            voter.advance_clock(100);
            voter.enter_view(view, None);
        }
        let block = build_empty_block(get_leader(view));
        if step_count >= 1 {
            voter.deliver_proposal(view, &block);
        }
        if step_count >= 2 {
            voter.deliver_certificate(build_prepare_statement(view, &block));
        }
        voter.advance_clock(timeout_ms - 1);
        assert_eq!(voter.take_timeouts(), []);
        voter.advance_clock(1);
        let lock = (step_count >= 2).then(|| voter.quorum.build_lock(view, &block));
        assert_eq!(
            voter.take_timeouts(),
            [sign_timeout(voter.index, SLOT, view, lock.as_ref())]
        );
    }
}

#[test]
fn l4_a_silent_leader_is_timed_out_a_second_before_its_slot() {
    let mut voter = start_early_voter(|peer| *peer != get_leader(0));
    voter.advance_clock(1_999);
    assert_eq!(voter.take_timeouts(), []);
    voter.advance_clock(1);
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(voter.index, SLOT, 0, None)]
    );
}

#[test]
fn l4_a_validator_without_a_quorum_suspects_nobody() {
    let mut voter = start_early_voter(|peer| *peer == get_leader(1));
    voter.advance_clock(3_000);
    assert_eq!(voter.take_timeouts(), []);
}

#[test]
fn l4_more_than_f_timeouts_are_joined() {
    let mut voter = start_early_voter(|_| true);
    voter.advance_clock(1_000);
    voter.deliver_timeout(voter.quorum.0[0], SLOT, 0);
    assert_eq!(voter.take_timeouts(), []);
    voter.deliver_timeout(voter.quorum.0[1], SLOT, 0);
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(voter.index, SLOT, 0, None)]
    );
}

/// The view of the leader that is down is then timed out in the same round.
#[test]
fn l4_one_timeout_is_joined_only_if_another_validator_is_down() {
    for (sender, timeout_count) in [(get_leader(1), 0), (get_leader(0), 2)] {
        let mut voter = start_early_voter(|peer| *peer != get_leader(1));
        voter.deliver_timeout(sender, SLOT, 0);
        voter.advance_clock(3_000);
        assert_eq!(
            voter.take_timeouts().len(),
            timeout_count,
            "sender {sender}"
        );
    }
}

#[test]
fn l5_leader_views_are_timed_out_while_one_proposer_wins_every_slot() {
    let mut voter = Harness::start_voter();
    let [first, second, _] = voter.quorum.0;
    let mut anchors = vec![NETWORK.genesis.get_network_id(); WINDOW as usize];
    voter.advance_clock(SLOT_INTERVAL_MS - 1_001);
    for (slot, proposer) in (1..).zip([first; 10].into_iter().chain([second])) {
        let timestamp_ms = START_MS + (slot - 1) * SLOT_INTERVAL_MS;
        let block = Manifest::new(
            Slot(slot),
            proposer,
            timestamp_ms,
            anchors[slot as usize - 1],
            Vec::new(),
        )
        .unwrap();
        voter.deliver_certificate(build_statement(0, VoteKind::Commit, &block));
        voter.deliver_message(proposer, Message::Manifest(block));
        anchors.push(voter.ledger.state.get_link().chain_hash);
        voter.advance_clock(1);
        let is_timed_out = voter
            .take_timeouts()
            .iter()
            .any(|timeout| timeout.slot == Slot(slot + 1));
        assert_eq!(is_timed_out, (5..=10).contains(&slot), "after slot {slot}");
        voter.advance_clock(SLOT_INTERVAL_MS - 1);
    }
}

/// KB200. The block is the failed leader's own, so the schedule does not pass over that leader.
#[test]
fn l6_a_view_that_fails_while_the_chain_is_behind_makes_its_leader_a_suspect() {
    let mut voter = start_early_voter(|_| true);
    voter.advance_clock(3_000);
    let mut anchors = vec![NETWORK.genesis.get_network_id(); WINDOW as usize];
    // The slot above the window is overdue.
    let mut now_ms = START_MS + WINDOW * SLOT_INTERVAL_MS + 1_000;
    voter.advance_clock(now_ms - START_MS);
    let mut early_timeout_count = 0;
    for slot in 1..=12 {
        let leader = voter.ledger.state.get_leaders().get_leaders(Slot(slot))[0];
        let start_ms = START_MS + (slot - 1) * SLOT_INTERVAL_MS;
        if start_ms > now_ms {
            voter.advance_clock(start_ms - 1 - now_ms);
            now_ms = start_ms - 1;
            let is_timed_out =
                (voter.take_timeouts().iter()).any(|timeout| timeout.slot == Slot(slot));
            assert_eq!(is_timed_out, leader == get_leader(0), "slot {slot}");
            early_timeout_count += usize::from(is_timed_out);
        }
        let anchor = anchors[slot as usize - 1];
        let block = Manifest::new(Slot(slot), leader, start_ms, anchor, Vec::new()).unwrap();
        voter.deliver_certificate(build_statement(
            u32::from(slot == 1),
            VoteKind::Commit,
            &block,
        ));
        voter.deliver_message(voter.quorum.0[0], Message::Manifest(block));
        anchors.push(voter.ledger.state.get_link().chain_hash);
    }
    assert!(early_timeout_count > 0);
}
