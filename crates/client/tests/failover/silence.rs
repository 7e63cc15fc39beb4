//! The detection of a frozen validator, whatever the bank's load and the order of the last responses.

use delmora_client::failover::HOME;
use delmora_types::api::Impairment;

use crate::network::{Behavior, Network};

/// The time in which validators find a frozen peer silent.
const DETECTION_MS: u64 = 300;

/// Returns a network whose bank sends `megabytes_per_second`.
pub fn start_large_bank(megabytes_per_second: usize) -> Network {
    let mut network = Network::start("aab", 4);
    network.transfer_bytes = 4000 * megabytes_per_second;
    network.run_for(2000);
    network
}

/// Returns the longest latency over the onset times, when the region of such a bank freezes.
pub fn measure_large_onset_ms(megabytes_per_second: usize) -> u64 {
    let measure_onset_ms = |offset_ms| {
        let mut network = start_large_bank(megabytes_per_second);
        network.run_for(offset_ms);
        network.behaviors[..2].fill(Behavior::Frozen);
        network.run_for(DETECTION_MS);
        network.unheard = vec![0, 1];
        network.run_for(4000);
        network.drain_transfers();
        network.get_max_latency_ms()
    };
    (0..250).step_by(31).map(measure_onset_ms).max().unwrap()
}

#[test]
fn requests_after_a_probe_do_not_extend_its_timeout() {
    let mut network = start_large_bank(10);
    // In a halt no standby can prove a later slot, so only the silence moves the bank.
    (network.behaviors[HOME], network.is_halted) = (Behavior::Frozen, true);
    network.run_for(1000);
    assert_eq!(network.failover.get_active_endpoint(), 1);
}

#[test]
fn a_large_bank_moves_as_soon_as_a_standby_confirms_the_failure() {
    for megabytes_per_second in [10, 60] {
        let max_ms = measure_large_onset_ms(megabytes_per_second);
        assert!(max_ms <= 1350, "{megabytes_per_second} MB/s: {max_ms}");
    }
}

#[test]
fn a_large_bank_stays_through_a_pause_that_no_unimpaired_standby_confirms() {
    for impairment in [None, Some(Impairment::Isolated)] {
        let mut network = start_large_bank(20);
        (network.behaviors[HOME], network.impairments[2]) = (Behavior::Frozen, impairment);
        network.run_for(500);
        network.behaviors[HOME] = Behavior::Honest;
        network.run_for(2000);
        assert_eq!(network.count_moves(), (0, 0));
    }
}

#[test]
fn a_report_moves_no_bank_whose_validator_answers() {
    let mut network = start_large_bank(20);
    network.unheard = vec![HOME];
    network.run_for(5000);
    assert_eq!(network.count_moves(), (0, 0));
}

#[test]
fn a_receipt_that_arrives_after_a_probe_was_sent_does_not_hide_a_freeze() {
    for offset_ms in 0..60 {
        let mut network = Network::start("aab", 50);
        network.one_way_ms[..2].fill(10);
        network.run_for(2000 + offset_ms);
        network.behaviors[..2].fill(Behavior::Frozen);
        network.run_for(3000);
        let max_ms = network.get_max_latency_ms();
        assert!(max_ms <= 1000, "{offset_ms}: {max_ms}");
    }
}

#[test]
fn no_canary_goes_to_a_standby_that_has_frozen_or_is_behind() {
    for behavior in [Behavior::Frozen, Behavior::Lagging(2500)] {
        let mut network = Network::start("aab", 20);
        (network.behaviors[2], network.agreement_ms) = (behavior, 800);
        network.run_for(10_000);
        let count_requests = |endpoint| {
            let submissions = network.submissions.iter();
            submissions.filter(|request| request.1 == endpoint).count()
        };
        assert!(count_requests(1) > 0);
        assert_eq!(count_requests(2), 0, "{behavior:?}");
    }
}

/// Returns a network whose bank left its frozen region 20 s ago.
fn start_region_outage() -> Network {
    let mut network = Network::start("aab", 20);
    network.behaviors[..2].fill(Behavior::Frozen);
    network.run_for(20_000);
    assert_eq!(network.failover.get_active_endpoint(), 2);
    network
}

#[test]
fn a_frozen_validator_gets_no_new_connection_and_is_used_again_once_it_answers() {
    let mut network = start_region_outage();
    network.behaviors.fill(Behavior::Honest);
    network.run_for(1000);
    assert_eq!(network.failover.get_active_endpoint(), HOME);
    assert_eq!(network.disconnect_counts, [0; 3]);
}

#[test]
fn a_broken_connection_to_a_standby_is_replaced_when_it_is_needed_or_after_64_s() {
    for (active_behavior, timeout_ms) in [(Behavior::Frozen, 1000), (Behavior::Honest, 46_000)] {
        let mut network = start_region_outage();
        network.drop_open_requests(HOME);
        (network.behaviors[HOME], network.behaviors[2]) = (Behavior::Honest, active_behavior);
        network.run_for(timeout_ms);
        assert!(network.disconnect_counts[HOME] > 0, "{active_behavior:?}");
        assert_eq!(
            network.failover.get_active_endpoint(),
            HOME,
            "{active_behavior:?}"
        );
    }
}

/// The probes of validators that are busy are rarer, but not those that a failover needs.
#[test]
fn a_freeze_among_busy_validators_is_noticed_without_their_pause() {
    let measure_move_ms = |offset_ms: u64| {
        let mut network = Network::start("aab", 190);
        network.one_way_ms.fill(170);
        network.run_for(3000 + offset_ms);
        let (active, start_ms) = (network.failover.get_active_endpoint(), network.now_ms);
        network.behaviors[active] = Behavior::Frozen;
        while network.failover.get_active_endpoint() == active {
            network.run_for(1);
        }
        network.now_ms - start_ms
    };
    let max_ms = (0..1000).step_by(50).map(measure_move_ms).max().unwrap();
    assert!(max_ms <= 1400, "{max_ms}");
}
