//! C1 to C6.

use delmora_core::message::{Decision, Statement, VoteKind};
use delmora_core::{Message, Record, Rejection};
use delmora_types::{Manifest, View};

use crate::harness::Harness;
use crate::peers::*;

fn start_in_coin_view() -> Harness {
    let mut voter = Harness::start_voter();
    voter.enter_view(COIN_VIEW, None);
    voter
}

fn build_lock_statement(block: &Manifest) -> Statement {
    build_statement(
        COIN_VIEW,
        VoteKind::Lock(block.get_header().proposer),
        block,
    )
}

fn build_decision_vote(block: &Manifest) -> Statement {
    build_statement(View::DECISION.0, VoteKind::Commit, block)
}

fn build_decision(voter: &Harness, block: &Manifest) -> Message {
    Message::Decision(Decision {
        certificate: voter.quorum.certify_statement(build_lock_statement(block)),
        coin: compute_coin(COIN_VIEW).unwrap(),
    })
}

/// Returns the block of a peer that the coin does not elect.
fn build_unelected_block(voter: &Harness) -> Manifest {
    build_empty_block(list_validators_except(&[voter.index, compute_winner()])[0])
}

fn deliver_coin(voter: &mut Harness) {
    let coin = compute_coin(COIN_VIEW).unwrap();
    voter.deliver_message(
        compute_winner(),
        Message::Coin {
            slot: SLOT,
            view: View(COIN_VIEW),
            coin,
        },
    );
}

#[test]
fn c1_every_validator_proposes_and_sends_its_certificates_to_all() {
    let mut voter = start_in_coin_view();
    let (block, [first, second, _]) = (build_empty_block(voter.index), voter.quorum.0);
    let proposal = sign_proposal(
        voter.index,
        &block,
        Some(&voter.quorum.certify_timeouts(COIN_VIEW - 1, None)),
    );
    assert_eq!(voter.take_recipients(&proposal), voter.quorum.0);
    for statement in [
        build_prepare_statement(COIN_VIEW, &block),
        build_lock_statement(&block),
    ] {
        let certificate =
            Message::Certificate(Quorum([voter.index, first, second]).certify_statement(statement));
        voter.deliver_message(first, sign_vote(first, statement));
        assert_eq!(voter.take_recipients(&certificate), []);
        voter.deliver_message(second, sign_vote(second, statement));
        assert_eq!(voter.take_recipients(&certificate), voter.quorum.0);
    }
}

#[test]
fn c1_a_prepare_vote_returns_only_to_its_proposer() {
    let mut voter = start_in_coin_view();
    for proposer in voter.quorum.0 {
        let block = build_empty_block(proposer);
        voter.deliver_proposal(COIN_VIEW, &block);
        assert_eq!(
            voter.take_recipients(&sign_vote(
                voter.index,
                build_prepare_statement(COIN_VIEW, &block)
            )),
            [proposer]
        );
    }
}

#[test]
fn c2_a_logged_prepare_certificate_gets_a_lock_vote_while_the_view_is_open() {
    let mut voter = start_in_coin_view();
    let block = build_unelected_block(&voter);
    voter.deliver_certificate(build_prepare_statement(COIN_VIEW, &block));
    assert_eq!(
        voter.take_recipients(&sign_vote(voter.index, build_lock_statement(&block))),
        [block.get_header().proposer]
    );
    assert!(voter.durable_records.contains(&Record::PrepareCertificate(
        voter.quorum.build_lock(COIN_VIEW, &block).certificate
    )));
    deliver_coin(&mut voter);
    voter.deliver_certificate(build_prepare_statement(
        COIN_VIEW,
        &build_empty_block(compute_winner()),
    ));
    assert_eq!(voter.take_votes(), []);
}

#[test]
fn c3_the_share_is_released_at_a_quorum_of_lock_certificates_and_two_give_the_coin() {
    let mut voter = start_in_coin_view();
    let share = sign_coin_share(voter.index);
    for proposer in voter.quorum.0 {
        assert_eq!(voter.take_recipients(&share), []);
        // The winner's certificate would be a decision, so the own one takes its place.
        let proposer = if proposer == compute_winner() {
            voter.index
        } else {
            proposer
        };
        voter.deliver_certificate(build_lock_statement(&build_empty_block(proposer)));
    }
    assert_eq!(voter.take_recipients(&share), voter.quorum.0);
    assert_eq!(voter.take_timeouts(), []);
    voter.deliver_message(compute_winner(), sign_coin_share(compute_winner()));
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(voter.index, SLOT, COIN_VIEW, None)]
    );
}

#[test]
fn c4_only_the_coin_times_the_view_out_and_only_the_winner_is_locked() {
    for has_winner_certificate in [false, true] {
        let (mut voter, block) = (start_in_coin_view(), build_empty_block(compute_winner()));
        voter.deliver_certificate(build_prepare_statement(
            COIN_VIEW,
            &build_unelected_block(&voter),
        ));
        let lock = has_winner_certificate.then(|| voter.quorum.build_lock(COIN_VIEW, &block));
        if let Some(lock) = &lock {
            voter.deliver_certificate(lock.certificate.statement);
        }
        voter.restart_process();
        voter.advance_clock(30_000);
        assert_eq!(voter.take_timeouts(), []);
        deliver_coin(&mut voter);
        assert_eq!(
            voter.take_timeouts(),
            [sign_timeout(voter.index, SLOT, COIN_VIEW, lock.as_ref())]
        );
    }
}

#[test]
fn c5_a_lock_or_decision_of_another_proposer_is_refused() {
    let mut voter = start_in_coin_view();
    let (block, sender) = (build_unelected_block(&voter), compute_winner());
    let timeout = sign_timeout(
        sender,
        SLOT,
        COIN_VIEW,
        Some(&voter.quorum.build_lock(COIN_VIEW, &block)),
    );
    for (message, reason) in [
        (
            Message::Timeout(timeout),
            "lock is not the winner's prepare certificate",
        ),
        (
            build_decision(&voter, &block),
            "decision is not the winner's lock certificate",
        ),
    ] {
        assert_eq!(
            voter.try_deliver_message(sender, message),
            Err(Rejection::Malformed(reason))
        );
    }
}

#[test]
fn c5_the_coin_of_a_timeout_certificate_decides_before_or_after_the_view_is_left() {
    for is_certificate_first in [true, false] {
        let (mut voter, block) = (start_in_coin_view(), build_empty_block(compute_winner()));
        let mut messages = [
            Message::TimeoutCertificate(voter.quorum.certify_timeouts(COIN_VIEW, None)),
            Message::Certificate(voter.quorum.certify_statement(build_lock_statement(&block))),
        ];
        messages.rotate_left(is_certificate_first.into());
        for message in messages
            .into_iter()
            .chain([Message::Manifest(block.clone())])
        {
            voter.deliver_message(compute_winner(), message);
        }
        assert_eq!(voter.take_votes(), [build_decision_vote(&block)]);
    }
}

#[test]
fn c6_a_decision_ends_the_views_and_gets_a_commit_vote_once_its_block_is_logged() {
    let (mut voter, (block, batch)) = (
        start_in_coin_view(),
        build_block_with_batch(compute_winner()),
    );
    let decision = build_decision(&voter, &block);
    voter.deliver_message(compute_winner(), decision.clone());
    voter.deliver_message(compute_winner(), Message::Manifest(block.clone()));
    voter.deliver_proposal(COIN_VIEW, &build_unelected_block(&voter));
    deliver_coin(&mut voter);
    assert_eq!(
        (voter.take_votes(), voter.take_timeouts()),
        (vec![], vec![])
    );
    voter.deliver_message(compute_winner(), Message::Batch(batch));
    assert_eq!(voter.take_votes(), [build_decision_vote(&block)]);
    assert_eq!(voter.take_recipients(&decision), []);
    voter.advance_clock(1_000);
    assert_eq!(voter.take_recipients(&decision), voter.quorum.0);
}
