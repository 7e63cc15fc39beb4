//! The first limits of tests that were loosened (KB580, KB585). Each is expected to fail.

use crate::measure_onset_ms;
use crate::network::{Behavior, Network};
use crate::overload::measure_drain_ms;
use crate::silence::measure_large_onset_ms;

#[test]
#[should_panic = "exceeds 1,100"]
fn a_large_bank_waits_at_most_1100_ms_when_its_region_freezes() {
    for megabytes_per_second in [10, 60] {
        let max_ms = measure_large_onset_ms(megabytes_per_second);
        assert!(max_ms <= 1100, "max_ms {max_ms} exceeds 1,100");
    }
}

#[test]
#[should_panic = "exceeds 1,350"]
fn a_bank_waits_at_most_1350_ms_when_its_region_is_cut_off() {
    for get_behavior in [|_| Behavior::OutboundCut, Behavior::Isolated] {
        let max_ms = measure_onset_ms(get_behavior);
        assert!(max_ms <= 1350, "max_ms {max_ms} exceeds 1,350");
    }
}

/// Full batches need 25 s.
#[test]
#[should_panic = "exceeds 26,000"]
fn the_estimated_window_costs_at_most_a_second_after_a_halt() {
    let drain_ms = measure_drain_ms("a", 270, 8000);
    assert!(drain_ms <= 26_000, "drain_ms {drain_ms} exceeds 26,000");
}

#[test]
#[should_panic = "the bank has moved or resent"]
fn late_receipts_of_a_saturated_validator_in_a_fast_chain_cause_no_move_or_resend() {
    let mut network = Network::start("aab", 2);
    network.batch_capacity = 40;
    for receipt_delay_ms in [0, 1500, 0, 1000, 0] {
        network.receipt_delay_ms = receipt_delay_ms;
        network.run_for(4000);
    }
    assert_eq!(
        network.count_moves(),
        (0, 0),
        "the bank has moved or resent"
    );
    assert!(network.latencies_ms.len() > 20 * 160 * 9 / 10);
}
