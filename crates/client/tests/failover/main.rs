//! The failover state machine on a virtual clock.

mod comparison;
mod declines;
mod earlier_limits;
mod faulty_home;
mod flow_states;
mod frozen_validators;
mod lag;
mod network;
mod overload;
mod resends;
mod shared_validators;
mod silence;
mod slow_links;
mod warm_up;

use std::time::Duration;

use delmora_client::failover::timing::POLL_TIMEOUT;
use delmora_client::failover::*;
use delmora_types::Slot;
use network::{Behavior, HEALTHY_LATENCY_MS, Network};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The time between the transfers of a large, a medium and a small bank.
const INTERVALS_MS: [u64; 3] = [7, 190, 2300];

/// Returns the longest latency, over bank sizes and onset times, when the bank's region fails.
fn measure_onset_ms(get_behavior: fn(u64) -> Behavior) -> u64 {
    let mut max_ms = 0;
    for interval_ms in INTERVALS_MS {
        for offset_ms in (1500..2000).step_by(23) {
            let mut network = Network::start("aab", interval_ms);
            network.run_for(offset_ms);
            let behavior = get_behavior(network.get_finalized_slot());
            network.behaviors[..2].fill(behavior);
            network.run_for(6000);
            network.drain_transfers();
            assert!(network.abandoned.is_empty());
            max_ms = max_ms.max(network.get_max_latency_ms());
        }
    }
    max_ms
}

#[test]
fn the_onset_of_a_regional_failure_is_short() {
    for (get_behavior, limit_ms) in [
        ((|_| Behavior::Frozen) as fn(u64) -> Behavior, 850),
        (|_| Behavior::OutboundCut, 1600),
        (Behavior::Isolated, 1600),
    ] {
        let max_ms = measure_onset_ms(get_behavior);
        assert!(max_ms <= limit_ms, "{:?}: {max_ms}", get_behavior(0));
    }
}

#[test]
fn a_freeze_after_a_request_has_just_missed_its_seal_is_noticed_at_the_next_seal() {
    let mut network = Network::start("aab", 0);
    network.submit_transfer();
    network.run_for(998);
    network.one_way_ms[HOME] = 5;
    network.submit_transfer();
    network.run_for(100);
    network.behaviors[..2].fill(Behavior::Frozen);
    network.drain_transfers();
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 850, "{max_ms}");
}

#[test]
fn a_late_receipt_from_before_a_stall_does_not_delay_the_failover() {
    let mut network = Network::start("aab", 7);
    // The last slot with a batch of the region loses its leader.
    network.agreement_ms = 950;
    network.run_for(250);
    network.agreement_ms = 270;
    network.behaviors[..2].fill(Behavior::OutboundCut);
    network.run_for(5000);
    let max_ms = network.get_max_latency_ms();
    assert!(max_ms <= 1600, "{max_ms}");
}

#[test]
fn a_healthy_network_costs_no_resubmission_and_about_one_probe_a_slot() {
    for (interval_ms, max_probe_count) in [(7, 135), (2300, 30), (0, 9)] {
        let mut network = Network::start("aab", interval_ms);
        let initial_count = network.failover.get_counters().probe_count;
        network.run_for(30_000);
        let probe_count = network.failover.get_counters().probe_count - initial_count;
        assert!(
            probe_count <= max_probe_count,
            "{probe_count} at {interval_ms}"
        );
        assert_eq!(network.count_moves(), (0, 0));
        assert!(
            network
                .latencies_ms
                .values()
                .all(|&latency_ms| latency_ms <= HEALTHY_LATENCY_MS)
        );
    }
}

#[test]
fn one_connected_validator_suffices_wherever_it_is_listed() {
    for (regions, limit_ms) in [("aba", 1900), ("aab", 1900), ("abcdabcdab", 8_000)] {
        for connected in 1..regions.len() {
            let mut network = Network::start(regions, 0);
            let slot = network.get_finalized_slot();
            network.behaviors.fill(Behavior::Isolated(slot));
            network.behaviors[connected] = Behavior::Honest;
            network.submit_transfer();
            network.drain_transfers();
            assert_eq!(network.failover.get_active_endpoint(), connected);
            assert!(
                network.get_max_latency_ms() <= limit_ms,
                "{regions} {connected}: {}",
                network.get_max_latency_ms()
            );
        }
    }
}

#[test]
fn a_halt_and_its_backlog_move_nothing_even_if_a_standby_claims_progress() {
    for (interval_ms, halt_ms) in [(20, 1500), (20, 15_000), (2300, 15_000), (0, 15_000)] {
        let mut network = Network::start("aab", interval_ms);
        (network.behaviors[2], network.batch_capacity) = (Behavior::Inflating, 25);
        network.is_halted = true;
        network.submit_transfer();
        network.run_for(halt_ms);
        network.is_halted = false;
        network.run_for(2 * halt_ms);
        network.drain_transfers();
        assert_eq!(
            (network.count_moves(), network.abandoned.len()),
            ((0, 0), 0),
            "{interval_ms} {halt_ms}"
        );
    }
}

#[test]
fn an_outage_of_the_clients_own_link_moves_nothing() {
    for outage_ms in [500, 1500, 3000, 9000] {
        let mut network = Network::start("aab", 20);
        network.behaviors.fill(Behavior::Frozen);
        network.run_for(outage_ms);
        network.behaviors.fill(Behavior::Honest);
        network.run_for(3000);
        assert_eq!(network.count_moves(), (0, 0), "{outage_ms}");
    }
}

#[test]
fn a_network_that_becomes_slow_causes_at_most_one_failover() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        network.agreement_ms = 1200;
        network.run_for(60_000);
        assert!(
            network.count_moves().0 <= 1,
            "{interval_ms}: {:?}",
            network.count_moves()
        );
        assert_eq!(network.failover.get_active_endpoint(), HOME);
    }
}

#[test]
fn a_validator_that_falls_behind_gradually_is_left() {
    for interval_ms in INTERVALS_MS {
        let mut network = Network::start("aab", interval_ms);
        for lag_ms in (0..6000).step_by(10) {
            network.behaviors[0] = Behavior::Lagging(lag_ms);
            network.run_for(100);
        }
        assert_ne!(network.failover.get_active_endpoint(), HOME);
        assert!(
            network.get_max_latency_ms() <= 3000,
            "{}",
            network.get_max_latency_ms()
        );
    }
}

#[test]
fn a_byzantine_validator_delays_a_transfer_by_a_bounded_time() {
    for index in 0..6 {
        let mut network = Network::start("aab", 20);
        let id = network.submit_transfer();
        let (behavior, limit_ms) = [
            (Behavior::Failing(Failure::Invalid), 900),
            (Behavior::Answering(TransferResponse::Declined, None), 900),
            (Behavior::Answering(TransferResponse::Pending, None), 1900),
            (
                Behavior::Answering(TransferResponse::Overloaded, None),
                1900,
            ),
            (Behavior::Inflating, 6000),
            (Behavior::Censoring(id), 1900),
        ][index];
        network.behaviors[0] = behavior;
        network.run_for(9000);
        assert!(network.count_moves().0 > 0, "{behavior:?}");
        network.drain_transfers();
        assert!(
            network.abandoned.is_empty() && network.get_max_latency_ms() <= limit_ms,
            "{behavior:?}: {}",
            network.get_max_latency_ms()
        );
    }
}

#[test]
fn a_home_with_an_outbound_cut_gets_only_rare_canarys_until_it_recovers() {
    let mut network = Network::start("aab", 20);
    network.behaviors[..2].fill(Behavior::OutboundCut);
    network.run_for(2500);
    let (_, onset_count) = network.count_moves();
    network.run_for(40_000);
    let (failover_count, resubmitted_count) = network.count_moves();
    assert_eq!(failover_count, 1);
    assert!((1..=5).contains(&(resubmitted_count - onset_count)));
    network.behaviors.fill(Behavior::Honest);
    network.run_for(35_000);
    assert_eq!(network.failover.get_active_endpoint(), HOME);
    assert_eq!(network.count_moves(), (1, resubmitted_count));
    assert!(network.get_max_latency_ms() <= 1600);
}

#[test]
fn the_client_returns_after_a_freeze_or_a_crash_with_or_without_traffic() {
    for behavior in [Behavior::Frozen, Behavior::Failing(Failure::Unavailable)] {
        for interval_ms in [0, 20] {
            let mut network = Network::start("aab", interval_ms);
            network.behaviors[0] = behavior;
            network.run_for(12_000);
            assert_eq!(network.failover.get_active_endpoint(), 1);
            network.behaviors[0] = Behavior::Honest;
            network.run_for(2500);
            assert_eq!(
                (
                    network.failover.get_active_endpoint(),
                    network.count_moves().0
                ),
                (HOME, 1)
            );
        }
    }
}

#[test]
fn a_refused_or_unresolved_transfer_delays_no_other() {
    for answer in [
        TransferResponse::Refused,
        TransferResponse::Pending,
        TransferResponse::Declined,
    ] {
        let mut network = Network::start("aab", 7);
        let id = network.submit_transfer();
        network
            .behaviors
            .fill(Behavior::Answering(answer, Some(id)));
        network.run_for(5000);
        assert!(
            network.get_max_latency_ms() <= HEALTHY_LATENCY_MS,
            "{answer:?}"
        );
        // Only the unresolved transfer is offered to the standbys, once to each.
        let copy_count = if answer == TransferResponse::Pending {
            2
        } else {
            0
        };
        assert_eq!(network.count_moves(), (0, copy_count));
        let mut submissions = network.submissions.iter();
        assert!(submissions.all(|(_, endpoint, ids)| *endpoint == HOME || *ids == [id]));
        assert_eq!(
            network.abandoned.get(&id),
            (answer == TransferResponse::Declined).then_some(&AbandonReason::Declined)
        );
    }
}

#[test]
fn a_transfer_ends_at_once_only_if_every_endpoint_refuses_the_certificate() {
    for (last_failure, expected, limit_ms) in [
        (Failure::Unauthorized, AbandonReason::Unauthorized, 3500),
        (Failure::Unavailable, AbandonReason::Timeout, 63_000),
    ] {
        let mut network = Network::start("abcdabcdab", 0);
        network
            .behaviors
            .fill(Behavior::Failing(Failure::Unauthorized));
        network.behaviors[9] = Behavior::Failing(last_failure);
        let id = network.submit_transfer();
        network.drain_transfers();
        assert!(network.abandoned[&id] == expected && network.now_ms <= limit_ms);
        assert!(network.failover.get_counters().probe_count < 1500);
    }
}

#[test]
fn every_transfer_is_finalized_once_after_random_failures() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let regions = ["a", "aab", "abcdabc"][seed as usize % 3];
        let mut network = Network::start(regions, *[30, 190, 2300].choose(&mut rng).unwrap());
        while network.now_ms < 25_000 {
            let behaviors = [
                Behavior::Honest,
                Behavior::Honest,
                Behavior::Frozen,
                Behavior::OutboundCut,
                Behavior::Inflating,
                Behavior::Lagging(2500),
                Behavior::Isolated(network.get_finalized_slot()),
                Behavior::Failing(Failure::Invalid),
                Behavior::Failing(Failure::Unavailable),
                Behavior::Answering(TransferResponse::Overloaded, None),
            ];
            network.behaviors[rng.random_range(0..regions.len())] =
                *behaviors.choose(&mut rng).unwrap();
            network.is_halted = rng.random_bool(0.1);
            network.run_for(rng.random_range(1..1500));
        }
        network.behaviors.fill(Behavior::Honest);
        network.is_halted = false;
        let healed_ms = network.now_ms;
        network.drain_transfers();
        assert!(
            network.abandoned.is_empty() && network.now_ms < healed_ms + 3000,
            "seed {seed}"
        );
    }
}

#[test]
fn overload_is_retried_at_the_same_validator() {
    let mut network = Network::start("aab", 0);
    network.behaviors[0] = Behavior::Answering(TransferResponse::Overloaded, None);
    network.submit_transfer();
    while network.failover.get_counters().overloaded_transfer_count < 3 {
        network.run_for(1);
    }
    network.behaviors[0] = Behavior::Honest;
    network.drain_transfers();
    assert_eq!(network.failover.get_counters().overloaded_transfer_count, 3);
    assert_eq!(
        (network.count_moves(), network.latencies_ms.len()),
        ((0, 0), 1)
    );
}

#[test]
fn a_lost_probe_moves_nothing() {
    let mut network = Network::start("aab", 1000);
    network.loses_next_probe = true;
    network.run_for(3000);
    assert!(!network.loses_next_probe);
    assert_eq!(network.count_moves(), (0, 0));
}

#[test]
fn moves_become_rare_while_every_validator_is_slow() {
    let (mut network, mut random) = (Network::start("aab", 7), StdRng::seed_from_u64(1));
    for _ in 0..100 {
        network.behaviors.fill(Behavior::Lagging(2000));
        network.behaviors[random.random_range(0..3)] = Behavior::Frozen;
        network.run_for(600);
    }
    let failover_count = network.failover.get_counters().failover_count;
    assert!((1..=6).contains(&failover_count), "{failover_count}");
    network.behaviors.fill(Behavior::Honest);
    network.drain_transfers();
    assert!(network.abandoned.is_empty());
}

#[test]
fn a_failed_home_costs_one_failover_and_one_copy() {
    for index in 0..6 {
        let mut network = Network::start("abcd", 0);
        let id = network.submit_transfer();
        let behavior = [
            Behavior::Frozen,
            Behavior::Failing(Failure::Unavailable),
            Behavior::Isolated(network.get_finalized_slot()),
            Behavior::Censoring(id),
            Behavior::Answering(TransferResponse::Pending, None),
            Behavior::Answering(TransferResponse::Overloaded, None),
        ][index];
        network.behaviors[0] = behavior;
        network.drain_transfers();
        let (failover_count, resubmitted_count) = network.count_moves();
        assert_eq!(failover_count, 1, "{behavior:?}");
        assert!(resubmitted_count <= 1, "{behavior:?}: {resubmitted_count}");
    }
}

/// The caller may handle several responses before it polls.
#[test]
fn an_expired_poll_is_not_renewed_for_a_transfer_that_has_ended_since() {
    let mut failover = Failover::new(FailoverConfig {
        regions: vec!["a".into()],
        slot_interval: Duration::from_millis(250),
        max_block_bytes: 2_000_000,
        submit_timeout: Duration::from_secs(60),
    });
    let build_response = |answer| {
        Ok(Response::Submit {
            answers: vec![answer],
            seal_schedule: None,
            retry_after: None,
        })
    };
    failover.add_transfer(Time::ZERO, 200);
    let (mut submissions, mut now) = (Vec::new(), Time::ZERO);
    // A failed probe makes the first request redundant, and sends the transfer in a second one.
    let mut probe_failure = Some(Failure::Unavailable);
    let mut open_probe = None;
    while (submissions.get(1)).is_none_or(|(_, sent_at)| now < *sent_at + POLL_TIMEOUT) {
        now += Duration::from_millis(10);
        let is_silent = (submissions.get(1))
            .is_some_and(|(_, sent_at)| now > *sent_at + POLL_TIMEOUT - Duration::from_secs(3));
        for action in failover.poll_actions(now) {
            let Action::Send { id, request, .. } = action else {
                continue;
            };
            match request {
                Request::Submit(_) => submissions.push((id, now)),
                Request::Status if is_silent => open_probe = Some(id),
                Request::Status => {
                    let result = (probe_failure.take_if(|_| !submissions.is_empty()))
                        .map_or(Ok(Response::Status(Slot(0))), Err);
                    failover.handle_response(now, id, result);
                }
                Request::Proof(_) => {}
            }
        }
    }
    let [(first, _), (second, _)] = submissions[..] else {
        panic!("expected two requests, found {submissions:?}");
    };
    // The first response after a probe's timeout makes the second request a draining one.
    failover.handle_response(now, open_probe.unwrap(), Ok(Response::Status(Slot(0))));
    failover.handle_response(now, second, build_response(TransferResponse::Pending));
    let resolved = failover.handle_response(
        now,
        first,
        build_response(TransferResponse::Finalized(Slot(1))),
    );
    assert_eq!(resolved.len(), 1);
    let is_submission = |action: &Action| {
        matches!(
            action,
            Action::Send {
                request: Request::Submit(_),
                ..
            }
        )
    };
    assert!(!failover.poll_actions(now).iter().any(is_submission));
}
