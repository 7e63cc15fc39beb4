//! When a validator checks a peer's absences (R9).

use delmora_core::Message;
use delmora_types::{AbsenceClaim, Assertion, MemberId, TransferKey};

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
