//! The window, progress and impairment that validators state, truthfully or not.

use delmora_client::failover::{HOME, TransferResponse};
use delmora_types::api::Impairment;

use crate::INTERVALS_MS;
use crate::network::{Behavior, Network};

/// Returns the most transfers that were sent within `period_ms`.
fn count_peak_transfers(network: &Network, period_ms: u64) -> usize {
    let count_from = |start_ms: u64| {
        let submissions = network.submissions.iter();
        (submissions.filter(|(sent_ms, ..)| (start_ms..start_ms + period_ms).contains(sent_ms)))
            .map(|(.., ids)| ids.len())
            .sum()
    };
    (network
        .submissions
        .iter()
        .map(|(sent_ms, ..)| count_from(*sent_ms))
        .max())
    .unwrap()
}

#[test]
fn the_open_bytes_follow_the_stated_window_or_else_a_default() {
    for (has_flow_states, expected_count) in [(true, 500), (false, 20_972)] {
        let mut network = Network::start_release("a", 0, has_flow_states);
        network.behaviors[HOME] = Behavior::StatingWindow(100_000);
        network.submit_transfer();
        network.drain_transfers();
        network.submissions.clear();
        network.is_halted = true;
        for _ in 0..30_000 {
            network.submit_transfer();
        }
        network.run_for(3000);
        let open_count = count_peak_transfers(&network, 3000);
        assert!(
            (expected_count * 7 / 8..=expected_count).contains(&open_count),
            "{open_count} of {expected_count}"
        );
        network.is_halted = false;
        network.drain_transfers();
        assert!(network.abandoned.is_empty());
    }
}

#[test]
fn a_refusal_beside_a_window_is_retried_each_slot_whatever_retry_after_says() {
    let mut network = Network::start("a", 0);
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Overloaded, None);
    network.retry_after = Some(std::time::Duration::from_secs(1));
    network.submit_transfer();
    network.run_for(5000);
    network.submissions.clear();
    network.run_for(5000);
    assert_eq!(network.submissions.len(), 20);
}

/// KB15. The chain is slow, the bank offers far more than its window passes, and the receipts come late.
#[test]
fn a_bank_neither_moves_nor_resends_while_its_saturated_validator_shows_progress() {
    let mut network = Network::start("aab", 20);
    network.batch_capacity = 400;
    for agreement_ms in (270..1600).step_by(10) {
        network.agreement_ms = agreement_ms;
        network.run_for(100);
    }
    for receipt_delay_ms in [0, 1500, 0, 1000] {
        network.receipt_delay_ms = receipt_delay_ms;
        for _ in 0..4000 {
            (0..4).for_each(|_| _ = network.submit_transfer());
            network.run_for(1);
        }
    }
    // A canary that times out is resubmitted.
    let (failover_count, resubmitted_count) = network.count_moves();
    assert!(
        failover_count == 0 && resubmitted_count <= 4,
        "{failover_count} {resubmitted_count}"
    );
    assert!(
        network.latencies_ms.len() > 8000,
        "{}",
        network.latencies_ms.len()
    );
}

#[test]
fn few_skipped_requests_are_copied_until_a_copy_has_succeeded() {
    let mut network = Network::start("aab", 7);
    for _ in 0..10_000 {
        network.submit_transfer();
    }
    network.run_for(240);
    network.drop_open_submissions();
    let mut copied_count = 0;
    while network.failover.get_active_endpoint() == HOME {
        copied_count = network.count_moves().1;
        network.run_for(1);
    }
    // A burst and the three slots until the first receipt have 1,280 each, and one request exceeds that.
    assert!(
        (1..=4 * 1280 + 1000).contains(&copied_count),
        "{copied_count}"
    );
    network.drain_transfers();
    let max_ms = network.get_max_latency_ms();
    assert!(network.abandoned.is_empty() && max_ms <= 2500, "{max_ms}");
}

#[test]
fn a_validator_that_falsely_claims_progress_is_left() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        network.behaviors[HOME] = Behavior::ClaimingProgress;
        network.run_for(10_000);
        network.drain_transfers();
        let max_ms = network.get_max_latency_ms();
        assert!(max_ms <= 3600, "{interval_ms}: {max_ms}");
    }
}

#[test]
fn a_validator_that_states_too_small_a_window_is_left_without_a_resubmission() {
    let mut network = Network::start("aab", 2);
    network.behaviors[HOME] = Behavior::StatingWindow(1);
    network.run_for(10_000);
    assert_eq!(network.count_moves(), (1, 0));
    network.drain_transfers();
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 2500, "{max_ms}");
}

/// KB450. No canary is sent while the backlog of the halt may last, and afterwards the window is closed.
#[test]
fn a_slow_validator_that_keeps_its_window_closed_is_left() {
    let mut network = Network::start("aab", 1);
    network.is_halted = true;
    network.run_for(2500);
    network.is_halted = false;
    network.behaviors[HOME] = Behavior::LimitingRate(20_000, 100);
    network.run_for(6000);
    assert_ne!(network.failover.get_active_endpoint(), HOME);
}

/// KB450. The validator's latency grows, and it shows progress in every slot.
#[test]
fn a_slow_validator_does_not_choose_how_long_it_keeps_transfers() {
    let mut network = Network::start("aab", 10);
    network.is_halted = true;
    network.run_for(2000);
    network.is_halted = false;
    network.behaviors[HOME] = Behavior::LimitingRate(4_000_000, 13);
    network.run_for(15_000);
    network.drain_transfers();
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 5500, "{max_ms}");
}

#[test]
fn a_bank_leaves_an_isolated_region_as_soon_as_it_is_told() {
    for interval_ms in INTERVALS_MS {
        for offset_ms in (1500..2000).step_by(23) {
            let mut network = Network::start("aab", interval_ms);
            network.run_for(offset_ms);
            network.behaviors[..2].fill(Behavior::OutboundCut);
            for endpoint in [HOME, 1] {
                network.run_for(150);
                network.impairments[endpoint] = Some(Impairment::Isolated);
            }
            network.run_for(6000);
            let active = network.failover.get_active_endpoint();
            assert!(network.count_moves().0 <= 1 && (active == 2 || interval_ms > 2000));
            network.drain_transfers();
            let max_ms = network.get_max_latency_ms();
            assert!(max_ms <= 1150, "{interval_ms} {offset_ms}: {max_ms}");
        }
    }
}

#[test]
fn a_bank_leaves_a_slow_disk_and_returns_when_it_has_recovered() {
    let mut network = Network::start("aab", 20);
    network.behaviors[HOME] = Behavior::Lagging(200);
    network.impairments[HOME] = Some(Impairment::SlowDisk);
    network.run_for(1000);
    for _ in 0..20 {
        assert_eq!(
            network.failover.get_active_endpoint(),
            1,
            "the standby of the bank's region"
        );
        network.run_for(1000);
    }
    (network.behaviors[HOME], network.impairments[HOME]) = (Behavior::Honest, None);
    network.run_for(3000);
    assert_eq!(network.failover.get_active_endpoint(), HOME);
    assert_eq!(network.count_moves().0, 1);
}

/// A standby of release 0.4.0 states none, nor does one behind a proxy that drops the headers.
#[test]
fn a_halt_moves_nothing_to_a_standby_that_states_no_impairment() {
    let mut network = Network::start_release("aab", 20, false);
    network.has_flow_states[HOME] = true;
    network.is_halted = true;
    network.run_for(400);
    network.impairments[HOME] = Some(Impairment::Isolated);
    network.run_for(5000);
    assert_eq!(network.count_moves(), (0, 0));
    network.is_halted = false;
    network.run_for(1000);
    assert_ne!(network.failover.get_active_endpoint(), HOME);
}

#[test]
fn a_halt_that_impairs_every_validator_moves_nothing() {
    for order in [[0, 1, 2], [2, 1, 0]] {
        for halt_ms in (3000..4000).step_by(110) {
            let mut network = Network::start("aab", 20);
            network.is_halted = true;
            for endpoint in order {
                network.run_for(50);
                network.impairments[endpoint] = Some(Impairment::Isolated);
            }
            network.run_for(halt_ms);
            network.is_halted = false;
            for endpoint in order {
                network.impairments[endpoint] = None;
                network.run_for(150);
            }
            network.drain_transfers();
            assert_eq!(network.count_moves(), (0, 0), "{order:?} {halt_ms}");
            // The open transfers are polled once more, and no more.
            let sent_count = count_peak_transfers(&network, 60_000);
            assert!(
                sent_count <= network.latencies_ms.len() + 40,
                "{sent_count}"
            );
        }
    }
}
