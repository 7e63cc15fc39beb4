//! When a validator checks a peer's absences (R9).

use delmora_core::{CheckScope, Input, Message};
use delmora_types::{AbsenceClaim, Assertion, CoverageClaim, Hash, MemberId, Slot, TransferKey};

use crate::harness::Harness;

#[test]
fn an_absence_that_ends_in_the_next_slots_waits_for_them() {
    for (offset_ms, is_checked) in [(-1, true), (0, false), (60_000, true)] {
        let mut harness = Harness::start_voter();
        let claim = AbsenceClaim {
            key: TransferKey {
                debtor_member: MemberId(0),
                id: [1; 16],
            },
            expires_at_ms: harness
                .ledger
                .state
                .get_next_start_ms()
                .strict_add_signed(offset_ms),
        };
        let request = Message::AttestationRequest(Assertion::Absences(vec![claim]));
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
    let absences = Assertion::Absences(Vec::new());
    for _ in 0..3 {
        harness.deliver_message(senders[0], Message::AttestationRequest(absences.clone()));
    }
    // The first coverage takes 2 ms, which counts as much as three checks within a millisecond.
    harness.skip_time(2);
    for _ in 0..4 {
        harness.run_replica(Some(Input::AssertionChecked(CheckScope::LiveIndex, None)));
        harness.skip_time(20);
        harness.run_replica(None);
    }
    let expected = [&coverage, &absences, &absences, &absences, &coverage];
    assert_eq!(Vec::from_iter(&harness.checked_assertions), expected);
}
