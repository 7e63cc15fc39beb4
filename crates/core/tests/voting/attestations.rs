//! When a validator checks a peer's absences (R9).

use delmora_core::{CheckScope, Input, Message};
use delmora_types::{AbsenceClaim, Assertion, CoverageClaim, Hash, MemberId, Slot, TransferKey};

use crate::harness::Harness;

fn build_absence(expires_at_ms: u64) -> Assertion {
    let key = TransferKey {
        debtor_member: MemberId(0),
        id: [1; 16],
    };
    Assertion::Absences(vec![AbsenceClaim { key, expires_at_ms }])
}

fn finish_checks(harness: &mut Harness, count: usize) {
    for _ in 0..count {
        harness.run_replica(Some(Input::AssertionChecked(CheckScope::LiveIndex, None)));
        harness.skip_time(20);
        harness.run_replica(None);
    }
}

#[test]
fn an_absence_that_ends_in_the_next_slots_waits_for_them() {
    for (offset_ms, is_checked) in [(-1, true), (0, false), (60_000, true)] {
        let mut harness = Harness::start_voter();
        let expires_at_ms = (harness.ledger.state.get_next_start_ms()).strict_add_signed(offset_ms);
        let request = Message::AttestationRequest(build_absence(expires_at_ms));
        harness.deliver_message(harness.quorum.0[0], request);
        assert_eq!(
            harness.checked_assertions.len(),
            usize::from(is_checked),
            "{offset_ms}"
        );
    }
}

/// KB670.
#[test]
fn absences_get_as_much_time_as_the_coverage_claims_of_all_validators() {
    let mut harness = Harness::start_voter();
    let senders = [harness.quorum.0[0], harness.quorum.0[1]];
    let coverage = Assertion::Coverage(CoverageClaim {
        member: MemberId(1),
        first_id_ms: 0,
        after_slot: Slot(0),
        last_slot: Slot(0),
        chain_hash: Hash([0; 32]),
    });
    for sender in senders.repeat(8) {
        harness.deliver_message(sender, Message::AttestationRequest(coverage.clone()));
    }
    let absences = [1, 2, 3].map(build_absence);
    for absences in &absences {
        harness.deliver_message(senders[0], Message::AttestationRequest(absences.clone()));
    }
    // The first coverage takes 2 ms, which counts as much as three checks within a millisecond.
    harness.skip_time(2);
    finish_checks(&mut harness, 4);
    let expected = [
        &coverage,
        &absences[0],
        &absences[1],
        &absences[2],
        &coverage,
    ];
    assert_eq!(Vec::from_iter(&harness.checked_assertions), expected);
}

/// KB1017. The signature for an earlier request completes a repeat, so the open requests do not bound the repeats.
#[test]
fn repeats_of_a_queued_assertion_displace_no_other() {
    let mut harness = Harness::start_voter();
    let [repeated, other] = [1, 2].map(build_absence);
    for assertion in [&repeated, &other].into_iter().chain([&repeated; 100]) {
        harness.deliver_message(
            harness.quorum.0[0],
            Message::AttestationRequest(assertion.clone()),
        );
    }
    finish_checks(&mut harness, 3);
    assert_eq!(
        harness.checked_assertions,
        [repeated.clone(), other, repeated]
    );
}
