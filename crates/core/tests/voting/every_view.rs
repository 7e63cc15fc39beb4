//! V1 to V6.

use delmora_core::message::{Lock, TimeoutCertificate};
use delmora_core::{Message, Record, Rejection};
use delmora_types::{Hash, Manifest, View};

use crate::harness::Harness;
use crate::peers::*;

#[test]
fn v1_a_vote_leaves_and_counts_only_after_its_fsync() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    let prepare = build_prepare_statement(0, &block);
    voter.is_disk_stalled = true;
    voter.deliver_proposal(0, &block);
    for peer in voter.quorum.0.into_iter().take(2) {
        voter.deliver_message(peer, sign_vote(peer, prepare));
    }
    voter.advance_clock(8_000);
    assert_eq!(
        (voter.take_votes(), voter.take_timeouts()),
        (vec![], vec![])
    );
    voter.complete_sync();
    assert_eq!(voter.take_votes(), [prepare]);
    // Had the own vote counted before the deadline, it would have completed a lock.
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(voter.index, SLOT, 0, None)]
    );
}

#[test]
fn v1_a_restarted_validator_repeats_its_vote_and_signs_no_other() {
    let (mut voter, (block, batch)) = (
        Harness::start_voter(),
        build_block_with_batch(get_leader(0)),
    );
    voter.deliver_proposal(0, &block);
    voter.deliver_message(get_leader(0), Message::Batch(batch));
    voter.restart_process();
    voter.deliver_proposal(0, &build_empty_block(get_leader(0)));
    assert_eq!(voter.take_votes(), [build_prepare_statement(0, &block)]);
}

#[test]
fn v2_the_leader_proposes_at_the_start_and_only_once() {
    let mut leader = Harness::start_at(get_leader(0), START_MS - 50, Vec::new());
    leader.advance_clock(49);
    assert_eq!(leader.take_proposals(), []);
    leader.advance_clock(1);
    let proposals = leader.take_proposals();
    assert_eq!(
        (proposals.len(), &proposals[0].manifest),
        (1, &build_empty_block(leader.index))
    );
    leader.restart_process();
    assert_eq!(leader.take_proposals(), proposals);
    assert_eq!(
        leader
            .durable_records
            .iter()
            .filter(|record| matches!(record, Record::Proposal(_)))
            .count(),
        1
    );
}

#[test]
fn v2_a_backup_proposes_the_block_of_its_entry_lock() {
    let (mut backup, block) = (
        Harness::start_validator(get_leader(1)),
        build_empty_block(get_leader(0)),
    );
    let lock = backup.quorum.build_lock(0, &block);
    backup.enter_view(1, Some(&lock));
    assert_eq!(backup.take_proposals(), []);
    backup.deliver_message(get_leader(0), Message::Manifest(block.clone()));
    let expected = sign_proposal(
        backup.index,
        &block,
        Some(&backup.quorum.certify_timeouts(0, Some(&lock))),
    );
    assert_eq!(backup.take_recipients(&expected), backup.quorum.0);
}

#[test]
fn v2_a_proposal_is_refused_unless_it_is_locked_or_fresh() {
    let (mut voter, backup) = (Harness::start_voter(), get_leader(1));
    let (locked, fresh) = (build_empty_block(get_leader(0)), build_empty_block(backup));
    let lock = voter.quorum.build_lock(0, &locked);
    for (block, lock, reason) in [
        (&fresh, Some(&lock), "block is not the highest lock's"),
        (&locked, None, "header names another proposer"),
    ] {
        let proposal = sign_proposal(backup, block, Some(&voter.quorum.certify_timeouts(0, lock)));
        assert_eq!(
            voter.try_deliver_message(backup, proposal),
            Err(Rejection::Malformed(reason))
        );
    }
}

#[test]
fn v3_a_timeout_certificate_moves_the_view_and_the_lock_across_a_restart() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    let lock = voter.quorum.build_lock(0, &block);
    voter.enter_view(1, Some(&lock));
    voter.advance_clock(8_000);
    voter.restart_process();
    voter.deliver_proposal(0, &block);
    assert_eq!(voter.take_votes(), []);
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(voter.index, SLOT, 1, Some(&lock))]
    );
}

#[test]
fn v3_a_certificate_without_a_lock_does_not_lower_the_lock() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_prepare_statement(0, &block));
    voter.enter_view(1, None);
    voter.advance_clock(8_000);
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(
            voter.index,
            SLOT,
            1,
            Some(&voter.quorum.build_lock(0, &block))
        )]
    );
}

#[test]
fn v4_only_the_first_proposal_is_prepared_once_its_whole_block_is_logged() {
    let (mut voter, (block, batch)) = (
        Harness::start_voter(),
        build_block_with_batch(get_leader(0)),
    );
    voter.deliver_proposal(0, &block);
    voter.deliver_proposal(0, &build_empty_block(get_leader(0)));
    assert_eq!(voter.take_votes(), []);
    voter.deliver_message(get_leader(0), Message::Batch(batch.clone()));
    assert_eq!(voter.take_votes(), [build_prepare_statement(0, &block)]);
    assert!(voter.durable_records.contains(&Record::Manifest(block)));
    assert!(
        voter
            .durable_records
            .iter()
            .any(|record| matches!(record, Record::Batch(logged, _) if *logged == batch))
    );
}

#[test]
fn v4_a_block_with_a_wrong_anchor_or_timestamp_is_not_prepared() {
    let anchor = NETWORK.genesis.get_network_id();
    for (timestamp_ms, anchor, vote_count) in [
        (START_MS + 2_000, anchor, 1),
        (START_MS + 2_001, anchor, 0),
        (START_MS - 1, anchor, 0),
        (START_MS, Hash([1; 32]), 0),
    ] {
        let mut voter = Harness::start_voter();
        voter.deliver_proposal(
            0,
            &Manifest::new(SLOT, get_leader(0), timestamp_ms, anchor, Vec::new()).unwrap(),
        );
        assert_eq!(
            voter.take_votes().len(),
            vote_count,
            "timestamp_ms {timestamp_ms}, anchor {anchor}"
        );
    }
}

#[test]
fn v4_a_view_that_is_timed_out_gets_no_vote() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    voter.advance_clock(8_000);
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_prepare_statement(0, &block));
    assert_eq!(voter.take_votes(), []);
}

#[test]
fn v5_a_timeout_after_a_commit_vote_and_a_restart_carries_the_lock() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(0)));
    voter.deliver_proposal(0, &block);
    voter.deliver_certificate(build_prepare_statement(0, &block));
    voter.restart_process();
    voter.advance_clock(8_000);
    assert_eq!(
        voter.take_timeouts(),
        [sign_timeout(
            voter.index,
            SLOT,
            0,
            Some(&voter.quorum.build_lock(0, &block))
        )]
    );
}

#[test]
fn v5_timing_out_a_later_view_times_out_the_earlier_ones() {
    let mut voter = Harness::start_voter();
    for peer in voter.quorum.0.into_iter().take(2) {
        voter.deliver_timeout(peer, SLOT, 1);
    }
    assert_eq!(
        voter.take_timeouts(),
        [0, 1].map(|view| sign_timeout(voter.index, SLOT, view, None))
    );
}

#[test]
fn v6_a_quorum_of_timeouts_yields_a_certificate_with_the_highest_lock() {
    let (mut voter, block) = (Harness::start_voter(), build_empty_block(get_leader(1)));
    let locks = [
        voter.quorum.build_lock(1, &block),
        voter
            .quorum
            .build_lock(0, &build_empty_block(get_leader(0))),
    ];
    for (peer, lock) in voter.quorum.0.into_iter().zip(&locks) {
        voter.deliver_message(
            peer,
            Message::Timeout(sign_timeout(peer, SLOT, 1, Some(lock))),
        );
    }
    voter.deliver_message(get_leader(1), Message::Manifest(block));
    let certificate = voter.take_proposals().remove(0).justification.unwrap();
    assert_eq!(certificate.lock.as_ref(), Some(&locks[0]));
    let lock_views: Vec<_> = certificate
        .groups
        .iter()
        .map(|(lock_view, _)| *lock_view)
        .collect();
    assert_eq!(lock_views, [None, Some(View(0)), Some(View(1))]);
}

#[test]
fn v6_a_certificate_that_hides_its_lock_or_has_a_later_one_or_few_signers_is_refused() {
    let mut voter = Harness::start_voter();
    let quorum = voter.quorum;
    let locks: [Lock; 2] =
        [0, 1].map(|view| quorum.build_lock(view, &build_empty_block(get_leader(view))));
    for (certificate, reason) in [
        (
            TimeoutCertificate {
                lock: None,
                ..quorum.certify_timeouts(0, Some(&locks[0]))
            },
            "lock is not the highest reported one",
        ),
        (
            quorum.certify_timeouts(0, Some(&locks[1])),
            "lock is for another slot or a later view",
        ),
        (
            Quorum([0, 1, 1].map(|index| quorum.0[index])).certify_timeouts(0, None),
            "certificate is short of a quorum",
        ),
    ] {
        assert_eq!(
            voter.try_deliver_message(quorum.0[0], Message::TimeoutCertificate(certificate)),
            Err(Rejection::Malformed(reason))
        );
    }
}
