//! Latency while `f` validators attack leaders, deadlines and collectors, and through outages.
//! The network has `DELMORA_SIMULATOR_VALIDATORS` validators, or at least 22.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{
    BenchmarkOptions, BenchmarkReport, Crash, Fault, LinkEffect, Misbehavior, Scenario,
    ValidatorSet, Verdict, run_benchmark,
};
use delmora_types::ValidatorIndex;

use crate::support::{Steps, create_scenario, start_network};

/// Runs `simulate bench` with `arguments`, and requires that every transfer is finalized.
fn measure_latency(arguments: &str) -> BenchmarkReport {
    let validator_count = create_scenario().validator_count.max(22);
    let command = format!(
        "bench {arguments} --validators {validator_count} --rate {}",
        150 * validator_count
    );
    let report = run_benchmark(&BenchmarkOptions::parse_from(command.split(' '))).unwrap();
    assert_eq!(report.overall.unfinished_count, 0, "{command}\n{report}");
    report
}

/// Requires `max_p99_ms` from 10 s after the attack starts, and no transfer over 10 s.
fn check_attack(misbehaviors: &str, max_p99_ms: u64) {
    for placement in ["spread", "regional"] {
        check_placed_attack(misbehaviors, placement, max_p99_ms);
    }
}

fn check_placed_attack(misbehaviors: &str, placement: &str, max_p99_ms: u64) {
    let report = measure_latency(&format!(
        "healthy --duration-s 14 --misbehaviors {misbehaviors} --placement {placement}"
    ));
    assert!(
        report.settled.p99_ms <= max_p99_ms && report.overall.max_ms <= 10_000,
        "{placement}\n{report}"
    );
}

#[test]
fn overdue_slots_do_not_give_attackers_the_deadlines_of_a_halt() {
    check_placed_attack(
        "unavailable-block,abstainer,premature-timeouts",
        "regional",
        1_500,
    );
}

#[test]
fn honest_leaders_succeed_when_the_farthest_voter_must_fetch() {
    check_placed_attack(
        "silent-relay,silent-collector,abstainer,premature-timeouts",
        "paired",
        1_500,
    );
}

#[test]
fn unavailable_blocks_cost_little_latency_while_relays_and_collectors_are_silent() {
    check_placed_attack(
        "unavailable-block,silent-relay,silent-collector,abstainer,premature-timeouts",
        "paired",
        1_500,
    );
}

#[test]
fn batches_that_reach_only_the_leader_cost_little_latency_while_relays_are_silent() {
    check_placed_attack(
        "leader-only-origin,silent-relay,abstainer,premature-timeouts",
        "paired",
        1_500,
    );
}

#[test]
fn views_that_stall_after_their_prepare_certificate_cost_little_latency() {
    check_placed_attack("stalling-leader,commit-abstainer", "paired", 1_500);
}

#[test]
fn banks_leave_origins_that_delay_all_batches() {
    check_placed_attack("slow-origin", "paired", 1_500);
}

#[test]
fn banks_leave_origins_that_lose_some_batches() {
    check_placed_attack("leader-only-origin", "regional", 1_500);
}

#[test]
fn unavailable_blocks_cost_little_latency() {
    check_attack("unavailable-block", 1_500);
}

#[test]
fn empty_blocks_cost_little_latency() {
    check_attack("empty-block", 1_500);
}

#[test]
fn late_batches_cost_little_latency() {
    check_attack("slow-leader", 1_500);
}

#[test]
fn silent_leaders_that_time_out_all_others_cost_little_latency() {
    check_attack("silent-leader,premature-timeouts", 1_500);
}

#[test]
fn leaders_that_feign_a_crash_cost_little_latency() {
    check_attack("feigned-crash", 1_500);
}

#[test]
fn proposals_that_just_miss_a_quorum_cost_little_latency() {
    check_attack("partial-leader,abstainer", 1_500);
}

/// Genesis seeds 3, 5 and 19 each yield a slot with four attackers as its leaders after the first 10 s.
#[test]
fn a_slot_whose_leaders_are_all_suspects_costs_little_latency() {
    for genesis_seed in [3, 5, 19] {
        let attack = format!("partial-leader,abstainer --genesis-seed {genesis_seed}");
        check_placed_attack(&attack, "spread", 1_500);
    }
}

/// KB410: the leaders of slot 1 and its first two winners are attackers that are not suspects yet.
#[test]
#[should_panic = "Target: settled_p99_ms <= 1500"]
fn a_slot_of_attackers_that_have_not_failed_before_delays_no_transfer_after_10_s() {
    check_placed_attack(
        "partial-leader,abstainer --genesis-seed 25",
        "spread",
        1_500,
    );
}

#[test]
fn silent_collectors_cause_no_lasting_escalations() {
    check_attack("abstainer", 800);
}

#[test]
fn delayed_echoes_do_not_lengthen_waits() {
    check_attack("echo-delayer", 600);
}

#[test]
fn timeouts_of_silent_validators_do_not_force_coin_views() {
    let report = measure_latency("healthy --misbehaviors silent-after-timeouts");
    let [fast_count, _, coin_count] = report.slot_counts;
    assert!(
        coin_count * 20 <= fast_count && report.settled.p99_ms <= 1_500,
        "{report}"
    );
}

#[test]
fn uniformly_slow_validators_keep_the_fast_path() {
    let command = "bench healthy --validators 22 --duration-s 14 --cpu-cost-factor 16";
    let report = run_benchmark(&BenchmarkOptions::parse_from(command.split(' '))).unwrap();
    let [fast_count, backup_count, coin_count] = report.slot_counts;
    assert!(report.overall.p50_ms > 750, "not saturated: {report}");
    assert_eq!(report.summary.get_event_count(Event::ReportedSlowDisk), 0);
    assert!(
        20 * backup_count <= fast_count && coin_count + report.overall.unfinished_count == 0,
        "{report}"
    );
}

#[test]
fn the_onset_of_a_region_outage_is_short() {
    let report = measure_latency("region-outage --duration-s 10");
    assert!(
        report.settled.p99_ms <= 660
            && report.max_stall_ms <= 700
            && report.overall.max_ms <= 1_300,
        "{report}"
    );
}

#[test]
fn a_fallback_storm_clears_without_coin_views() {
    let report = measure_latency("fallback-storm");
    assert!(
        report.first_block_ms.unwrap() <= 1_500 && report.backlog_cleared_ms.unwrap() <= 5_000,
        "{report}"
    );
    assert!(
        report.peak_message_rate <= 3 * report.healthy_message_rate,
        "{report}"
    );
    assert_eq!(report.slot_counts[2], 0, "{report}");
}

/// KB450. The faulty validator has timed out the leader views of a whole window.
#[test]
fn a_short_outage_beside_premature_timeouts_costs_no_window_of_coin_views() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 64;
    scenario.misbehaviors = vec![(ValidatorIndex(0), Misbehavior::PrematureTimeouts)];
    let mut simulation = start_network(scenario, 3_000)?;
    simulation.run_with_fault(Fault::Pause(ValidatorIndex(1).into()), 1_000)?;
    simulation.run_for(20_000)?;
    let coin_slot_count = simulation.get_event_count(Event::CertifiedInCoinView) / 3;
    // The active slots, twice over.
    assert!(coin_slot_count <= 16, "{coin_slot_count} slots");
    Ok(())
}

/// Returns the timeouts of L5 from 20 to 60 s after `f` validators were slow for 4 s, while `f` others are down.
fn count_chain_quality_timeouts(seed: u64) -> Verdict<u64> {
    let mut scenario = Scenario::new_reference(seed, 7);
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 200.0;
    let mut simulation = start_network(scenario, 4_000)?;
    let [crashed, delayed]: [ValidatorSet; 2] = [(5..7).into(), (0..2).into()];
    simulation.start_fault(Fault::Crash(crashed, Crash::Kill))?;
    simulation.run_for(4_000)?;
    let delay = Fault::Link {
        from: delayed,
        to: simulation.get_all(),
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 800..=800,
        },
    };
    simulation.run_with_fault(delay, 4_000)?;
    simulation.run_for(20_000)?;
    let earlier_count = simulation.get_event_count(Event::TimedOutByChainQuality);
    simulation.run_for(40_000)?;
    Ok(simulation.get_event_count(Event::TimedOutByChainQuality) - earlier_count)
}

/// KB921. If the delayed leaders stayed suspects, too few validators would propose.
#[test]
fn a_short_delay_beside_f_crashes_causes_no_later_coin_views() {
    let counts = [1, 2, 3, 4].map(|seed| count_chain_quality_timeouts(seed).unwrap());
    assert_eq!(counts, [0; 4], "L5 still applies 20 s after the delay");
}

/// KB921. The schedule passes over the delayed leaders too (S6), so L5 needs a block of every other live validator.
#[test]
fn f_failed_leaders_beside_f_crashes_cause_no_later_coin_views() {
    let counts = Vec::from_iter((5..=12).map(|seed| count_chain_quality_timeouts(seed).unwrap()));
    assert_eq!(counts, [0; 8], "L5 still applies 20 s after the delay");
}
