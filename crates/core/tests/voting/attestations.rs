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
fn an_absence_waits_for_at_most_one_coverage_claim_of_each_validator() {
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
    harness.deliver_message(senders[0], Message::AttestationRequest(absences.clone()));
    for _ in senders {
        harness.run_replica(Some(Input::AssertionChecked(CheckScope::LiveIndex, None)));
        harness.advance_clock(10);
    }
    assert_eq!(harness.checked_assertions.len(), 1 + senders.len());
    assert!(harness.checked_assertions.contains(&absences));
}
