//! The load that the client adds when validators are saturated.

use std::time::Duration;

use delmora_client::failover::{Failure, HOME, TransferResponse};

use crate::network::{Behavior, HEALTHY_LATENCY_MS, Network};

/// Returns the gaps between the requests of one transfer that its only validator, of release 0.4.0, refuses.
fn list_retry_delays_ms(retry_after: Option<Duration>) -> Vec<u64> {
    let mut network = Network::start_release("a", 0, false);
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Overloaded, None);
    network.retry_after = retry_after;
    network.submit_transfer();
    network.run_for(11_000);
    let pairs = network.submissions.windows(2);
    // A round trip takes 2 ms.
    pairs.map(|pair| pair[1].0 - pair[0].0 - 2).collect()
}

#[test]
fn overloaded_answers_are_retried_with_backoff_or_after_retry_after() {
    // The first retries also wait for a seal.
    assert_eq!(list_retry_delays_ms(None)[3..7], [200, 400, 500, 500]);
    assert_eq!(
        list_retry_delays_ms(Some(Duration::from_secs(2))),
        [2000; 5]
    );
    assert_eq!(list_retry_delays_ms(Some(Duration::MAX)), [5000; 2]);
}

/// The bank offers more than all of its validators finalize, and they freeze in turn.
fn assert_resubmissions_are_bounded(has_flow_states: bool) {
    let mut network = Network::start_release("aab", 10, has_flow_states);
    network.batch_capacity = 6;
    for index in 0..12 {
        network.run_for(3500);
        network.behaviors[index % 3] = Behavior::Frozen;
        network.run_for(1000);
        network.behaviors.fill(Behavior::Honest);
    }
    let (failover_count, resubmitted_count) = network.count_moves();
    assert!(failover_count > 0);
    assert!(
        resubmitted_count * 5 <= network.now_ms / 10,
        "{resubmitted_count} resubmissions exceed a fifth of the transfers"
    );
}

#[test]
fn failovers_past_saturation_resubmit_a_bounded_share() {
    assert_resubmissions_are_bounded(true);
}

/// KB412.
#[test]
fn failovers_between_saturated_validators_of_release_0_4_resubmit_a_bounded_share() {
    assert_resubmissions_are_bounded(false);
}

/// KB413. The bank's own resends have paid the client's backlog, whose receipts now use up the window.
#[test]
fn a_new_transfer_does_not_wait_behind_transfers_that_are_already_paid() {
    let mut network = Network::start("a", 0);
    network.behaviors[HOME] = Behavior::StatingWindow(40_000);
    network.one_way_ms[HOME] = 25;
    network.submit_transfer();
    network.drain_transfers();
    (0..20_000).for_each(|_| _ = network.submit_transfer());
    network.apply_open_transfers();
    network.run_for(1000);
    let id = network.submit_transfer();
    network.drain_transfers();
    let latency_ms = network.latencies_ms[&id];
    assert!(latency_ms <= 1000, "a new transfer took {latency_ms} ms");
}

/// Returns the latency of the first transfer after a halt, in which `expired_count` transfers were sent and expired.
fn measure_latency_after_expiries_ms(expired_count: usize) -> u64 {
    let mut network = Network::start("a", 0);
    network.behaviors[HOME] = Behavior::StatingWindow(40_000);
    network.submit_transfer();
    network.drain_transfers();
    (network.is_halted, network.validity) = (true, Some(Duration::from_secs(4)));
    (0..expired_count).for_each(|_| _ = network.submit_transfer());
    network.run_for(10_000);
    network.expire_held_transfers();
    (network.is_halted, network.validity) = (false, None);
    let id = network.submit_transfer();
    while !network.latencies_ms.contains_key(&id) {
        network.run_for(1);
    }
    network.latencies_ms[&id]
}

#[test]
fn a_new_transfer_does_not_wait_for_the_proofs_of_a_few_expired_transfers() {
    let latency_ms = measure_latency_after_expiries_ms(10);
    assert!(latency_ms <= 1000, "a new transfer took {latency_ms} ms");
}

/// KB470. A request that was sent before its deadline must leave the window then.
#[test]
fn a_new_transfer_does_not_wait_for_the_proofs_of_a_window_of_expired_transfers() {
    let latency_ms = measure_latency_after_expiries_ms(1000);
    assert!(latency_ms <= 1000, "a new transfer took {latency_ms} ms");
}

#[test]
fn a_refused_expired_transfer_is_retried_with_a_backoff_of_its_own() {
    let mut network = Network::start("a", 0);
    network.validity = Some(Duration::ZERO);
    let id = network.submit_transfer();
    network.validity = None;
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Overloaded, Some(id));
    network.run_for(2000);
    network.submissions.clear();
    network.run_for(20_000);
    let request_count = network.submissions.len();
    assert!((5..=7).contains(&request_count), "{request_count}");
    let new_id = network.submit_transfer();
    network.run_for(HEALTHY_LATENCY_MS);
    assert!(network.latencies_ms.contains_key(&new_id));
}

#[test]
fn the_backlog_of_a_halt_leaves_a_frozen_validator() {
    let mut network = Network::start("aab", 10);
    network.is_halted = true;
    network.run_for(12_000);
    (network.behaviors[HOME], network.is_halted) = (Behavior::Frozen, false);
    let resumed_ms = network.now_ms;
    network.drain_transfers();
    assert!(network.abandoned.is_empty());
    assert!(
        network.now_ms <= resumed_ms + 2500,
        "{}",
        network.now_ms - resumed_ms
    );
}

#[test]
fn a_refusal_that_arrives_with_late_receipts_pauses_nothing_for_long() {
    let mut network = Network::start_release("a", 7, false);
    (network.agreement_ms, network.retry_after) = (2000, Some(Duration::from_secs(1)));
    let id = network.submit_transfer();
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Overloaded, Some(id));
    network.run_for(3500);
    assert_eq!(network.failover.get_counters().overloaded_transfer_count, 1);
    let gaps_ms = network
        .submissions
        .windows(2)
        .map(|pair| pair[1].0 - pair[0].0);
    assert!(gaps_ms.max() <= Some(300));
}

#[test]
fn a_transfer_that_alone_is_always_refused_goes_to_a_standby() {
    let mut network = Network::start("aab", 7);
    let id = network.submit_transfer();
    network.behaviors[HOME] = Behavior::Answering(TransferResponse::Overloaded, Some(id));
    network.run_for(3000);
    assert!(network.latencies_ms.contains_key(&id));
}

fn assert_lost_transfers_are_sent_again(breaks_connections: bool) {
    for (interval_ms, reachable) in [(7, 2), (50, 2), (400, 2), (7, HOME)] {
        let mut network = Network::start("aab", interval_ms);
        network.behaviors.fill(Behavior::Frozen);
        network.run_for(10_000);
        network.drop_open_submissions();
        if breaks_connections {
            (0..3).for_each(|endpoint| network.drop_open_requests(endpoint));
        }
        (network.behaviors[reachable], network.agreement_ms) = (Behavior::Honest, 1600);
        let healed_ms = network.now_ms;
        network.drain_transfers();
        let drain_ms = network.now_ms - healed_ms;
        assert!(drain_ms <= 5000, "{interval_ms} {reachable}: {drain_ms}");
    }
}

#[test]
fn the_transfers_that_unreachable_validators_got_are_sent_again() {
    assert_lost_transfers_are_sent_again(false);
}

#[test]
fn the_transfers_on_broken_connections_are_sent_again() {
    assert_lost_transfers_are_sent_again(true);
}

/// KB2.
#[test]
fn transfers_leave_two_faulty_validators_of_a_slow_chain_within_ten_seconds() {
    let mut network = Network::start("aab", 10);
    network.agreement_ms = 1600;
    network.run_for(10_000);
    network.behaviors[HOME] = Behavior::OutboundCut;
    network.behaviors[2] = Behavior::OutboundCut;
    network.run_for(30_000);
    network.drain_transfers();
    let max_ms = *network.latencies_ms.values().max().unwrap();
    assert!(max_ms <= 10_000, "max_ms {max_ms} exceeds 10 s");
}

/// KB2. A validator that finalizes a few transfers in each slot resembles a saturated one.
#[test]
fn transfers_leave_two_throttling_validators_of_a_slow_chain() {
    let mut network = Network::start("aab", 10);
    network.agreement_ms = 3000;
    network.run_for(10_000);
    network.behaviors[HOME] = Behavior::Throttling;
    network.behaviors[2] = Behavior::Throttling;
    network.run_for(30_000);
    network.drain_transfers();
    let count = network.abandoned.len();
    assert!(count == 0, "{count} transfers reach submit_timeout");
}

#[test]
fn a_backlog_that_outlasts_its_deadlines_goes_after_the_timely_transfers() {
    let mut network = Network::start("a", 0);
    network.behaviors[HOME] = Behavior::Failing(Failure::Unavailable);
    (network.validity, network.interval_ms) = (Some(Duration::from_secs(10)), 10);
    let start_ms = network.now_ms;
    network.run_for(20_000);
    network.behaviors[HOME] = Behavior::Honest;
    network.submissions.clear();
    network.drain_transfers();
    assert_eq!(network.latencies_ms.len(), 2000);
    // The ages of each request's first and last transfer.
    let ages_ms = network.submissions.iter().map(|(sent_ms, _, ids)| {
        [ids[0], ids[ids.len() - 1]].map(|id| sent_ms - start_ms - 10 * (id.0 + 1))
    });
    let ages_ms = Vec::from_iter(ages_ms);
    assert!(
        matches!(
            ages_ms[..],
            [
                [2400..2800, 0..600],
                [2400..2800, 9900..11_100],
                [20_000..21_000, 9900..11_100]
            ]
        ),
        "{ages_ms:?}"
    );
}

/// Returns the time in which validators of release 0.4.0 finalize 40,000 transfers that are submitted at once.
pub fn measure_drain_ms(regions: &str, agreement_ms: u64, halt_ms: u64) -> u64 {
    let mut network = Network::start_release(regions, 0, false);
    (network.batch_capacity, network.agreement_ms) = (400, agreement_ms);
    let start_ms = network.now_ms;
    (0..40_000).for_each(|_| _ = network.submit_transfer());
    network.run_for(10_000);
    network.is_halted = true;
    network.run_for(halt_ms);
    network.is_halted = false;
    network.drain_transfers();
    assert!(network.abandoned.is_empty());
    network.now_ms - start_ms - halt_ms - agreement_ms
}

/// Full batches need 25 s.
#[test]
fn the_estimated_window_costs_under_a_tenth_of_the_throughput() {
    for regions in ["a", "aab"] {
        for (agreement_ms, halt_ms) in [(270, 0), (2000, 0), (270, 8000)] {
            let drain_ms = measure_drain_ms(regions, agreement_ms, halt_ms);
            assert!(
                drain_ms <= 27_500,
                "{regions} {agreement_ms} {halt_ms}: {drain_ms}"
            );
        }
    }
}

/// KB711.
#[test]
fn a_validator_that_finalizes_one_transfer_of_each_request_is_left() {
    let mut network = Network::start("aaab", 0);
    network.behaviors[HOME] = Behavior::SealingFirstOfRequest;
    (0..1000).for_each(|_| _ = network.submit_transfer());
    network.drain_transfers();
    let count = network.abandoned.len();
    assert_eq!(count, 0, "{count} transfers were abandoned");
}

/// KB680 and KB682. Each new connection costs validators that are already slow a handshake.
#[test]
fn connections_are_kept_while_all_validators_answer_slowly() {
    let mut network = Network::start("aaa", 250);
    network.one_way_ms.fill(1200);
    network.run_for(30_000);
    let count: usize = network.disconnect_counts.iter().sum();
    assert_eq!(count, 0, "{count} working connections were replaced");
}

/// KB470. Each such request would cost the validators an attestation.
#[test]
fn the_requests_of_transfers_whose_expiry_the_caller_has_proved_are_cancelled() {
    let mut network = Network::start("a", 0);
    (network.is_halted, network.validity) = (true, Some(Duration::from_secs(2)));
    let ids = [0, 1].map(|_| {
        network.run_for(500);
        network.submit_transfer()
    });
    network.run_for(4000);
    for (id, expected_count) in ids.into_iter().zip([1, 0]) {
        assert!(network.failover.remove_transfer(id));
        network.run_for(1000);
        assert_eq!(network.count_open_submissions(), expected_count);
    }
}

/// KB413. The new transfers alone exceed the window.
#[test]
fn new_transfers_pass_only_a_backlog_that_is_paid_and_do_not_starve_it() {
    let mut network = Network::start("a", 0);
    network.behaviors[HOME] = Behavior::StatingWindow(40_000);
    network.one_way_ms[HOME] = 25;
    network.submit_transfer();
    network.drain_transfers();
    (0..5000).for_each(|_| _ = network.submit_transfer());
    network.apply_open_transfers();
    let unpaid = Vec::from_iter((0..3000).map(|_| network.submit_transfer()));
    network.interval_ms = 1;
    network.run_for(40_000);
    assert!(
        unpaid
            .iter()
            .all(|id| network.latencies_ms.contains_key(id))
    );
    let sent = (network.submissions.iter()).flat_map(|(.., ids)| ids.iter().copied());
    let sent = Vec::from_iter(sent);
    let find_position = |id| sent.iter().position(|sent_id| *sent_id == id).unwrap();
    let [first, last] = [unpaid[0], unpaid[2999]].map(find_position);
    assert!(sent[..first].iter().any(|id| *id > unpaid[2999]));
    // Those of one window pass before the first receipt of an unpaid transfer.
    let passing_count = last - first + 1 - unpaid.len();
    assert!(passing_count <= 400, "{passing_count}");
}

/// KB680. The validator answers probes and finalizes a little, as one that many other banks saturate.
#[test]
fn a_large_bank_leaves_a_saturated_validator_during_the_backlog_of_a_halt() {
    let mut network = Network::start("aab", 4);
    (network.transfer_bytes, network.is_halted) = (4000, true);
    network.run_for(10_000);
    (network.behaviors[HOME], network.is_halted) = (Behavior::LimitingRate(1_000_000, 20), false);
    network.run_for(4000);
    assert_eq!(network.count_moves(), (1, 0));
}

/// KB680.
#[test]
fn a_bank_returns_to_a_home_that_was_busy_only_after_a_backoff() {
    let mut network = Network::start("aab", 190);
    network.one_way_ms[HOME] = 150;
    network.run_for(4000);
    network.one_way_ms[HOME] = 1;
    network.run_for(10_000);
    assert_ne!(network.failover.get_active_endpoint(), HOME);
    network.run_for(20_000);
    assert_eq!(network.failover.get_active_endpoint(), HOME);
}
