//! Laggards return without harming the others or each other.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{
    Crash, Fault, LinkEffect, MessageClass, Scenario, Selector, Simulation, SyncBenchmarkOptions,
    ValidatorSet, Verdict, run_sync_benchmark,
};
use delmora_types::ValidatorIndex;
use delmora_types::api::Impairment;

use crate::support::{
    SLOT_MS, Steps, create_overloaded_scenario, create_scenario, drop_selected,
    start_default_network, start_network,
};

#[test]
fn paused_validator_catches_up_and_signs_again() -> Verdict {
    let mut simulation = start_default_network()?;
    let laggard = ValidatorIndex(0).into();
    for pause_ms in [1_000, 5_000, 60_000] {
        simulation.run_with_fault(Fault::Pause(laggard), pause_ms)?;
        simulation.wait_for_catch_up(laggard, 2_000 + pause_ms / 10)?;
        simulation.wait_for_signing(laggard, 3_000)?;
    }
    simulation.require_full_recovery()
}

#[test]
fn only_a_long_lag_is_an_impairment_and_it_outlasts_the_catch_up() -> Verdict {
    let mut simulation = start_default_network()?;
    let laggard = ValidatorIndex(0);
    simulation.run_with_fault(Fault::Pause(laggard.into()), 1_500)?;
    simulation.run_for(3_000)?;
    assert_eq!(simulation.get_event_count(Event::ReportedCatchUp), 0);

    simulation.run_with_fault(Fault::Pause(laggard.into()), 30_000)?;
    simulation.wait_for_catch_up(laggard.into(), 5_000)?;
    for expected in [Some(Impairment::CatchingUp), None] {
        simulation.run_for(1_500)?;
        assert_eq!(simulation.get_impairment(laggard), expected);
    }
    assert_eq!(simulation.get_event_count(Event::ReportedCatchUp), 1);
    Ok(())
}

/// The statuses that waited in its sockets raise the laggard's allowance to the maximum.
#[test]
fn a_short_pause_delays_no_fetch_of_a_finalized_slot() -> Verdict {
    let mut scenario = Scenario::new_reference(1, 10);
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 1_000.0;
    let mut simulation = start_network(scenario, 4_000)?;
    let laggard = ValidatorIndex(0).into();
    for pause_ms in [1_700, 2_000, 2_400] {
        simulation.run_with_fault(Fault::Pause(laggard), pause_ms)?;
        simulation.run_for(700)?;
        let (finalized, tip) = (
            simulation.get_lowest_finalized(laggard),
            simulation.get_tip(),
        );
        assert!(
            finalized.next() >= tip,
            "slot {finalized} of {tip} after {pause_ms} ms"
        );
        simulation.run_for(3_000)?;
    }
    Ok(())
}

#[test]
fn quorum_keeps_its_slot_rate_while_the_rest_sync_five_minutes_of_full_blocks() -> Verdict {
    let mut simulation = start_network(create_overloaded_scenario(), 3_000)?;
    let (validators, laggards) = (simulation.get_all(), simulation.get_minority(0));
    simulation.run_with_fault(Fault::Crash(laggards, Crash::Kill), 300_000)?;
    simulation.start_fault(Fault::Bandwidth {
        validators,
        bytes_per_second: 1_500 * validators.len().pow(2) as u64,
    })?;
    let (start_tip, elapsed_ms) = (
        simulation.get_tip(),
        simulation.wait_for_catch_up(laggards, 300_000)?,
    );
    let slot_count = simulation.get_tip().0 - start_tip.0;
    assert!(
        slot_count + 4 >= elapsed_ms / SLOT_MS,
        "{slot_count} slots in {elapsed_ms} ms"
    );
    simulation.require_full_recovery()
}

/// A lost packet delays its connection by one retransmission timeout.
fn measure_lossy_catch_up_ms(laggard_count: usize) -> Verdict<u64> {
    let mut simulation = start_default_network()?;
    let (all, laggards) = (simulation.get_all(), ValidatorSet::from(0..laggard_count));
    simulation.run_with_fault(Fault::Partition(laggards, LinkEffect::Disconnect), 60_000)?;
    simulation.start_fault(Fault::Link {
        from: all,
        to: all,
        effect: LinkEffect::Delay {
            percent: 5,
            delay_ms: 200..=300,
        },
    })?;
    let elapsed_ms = simulation.wait_for_catch_up(laggards, 60_000)?;
    simulation.require_full_recovery().map(|()| elapsed_ms)
}

#[test]
fn several_laggards_under_loss_are_about_as_fast_as_one() -> Verdict {
    let max_faults = create_scenario().get_max_faults();
    let (alone_ms, together_ms) = (
        measure_lossy_catch_up_ms(1)?,
        measure_lossy_catch_up_ms(max_faults)?,
    );
    assert!(
        together_ms <= 2 * alone_ms,
        "{alone_ms} ms alone and {together_ms} ms together"
    );
    Ok(())
}

#[test]
fn one_peers_backlog_arrives_ten_seconds_before_the_others() -> Verdict {
    let mut simulation = start_default_network()?;
    let (laggard, early_peer) = (ValidatorIndex(0), ValidatorIndex(1).into());
    let hold = |from| Fault::Link {
        from,
        to: laggard.into(),
        effect: LinkEffect::Hold,
    };
    let late_hold = simulation.start_fault(hold(simulation.get_all() - early_peer))?;
    simulation.run_with_fault(hold(early_peer), 200 * SLOT_MS)?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_event_count(Event::DroppedForFutureSlot) > 0);
    simulation.end_fault(late_hold)?;
    simulation.wait_for_catch_up(laggard.into(), 10_000)?;
    simulation.wait_for_signing(laggard.into(), 5_000)?;
    simulation.require_full_recovery()
}

#[test]
fn returning_region_fetches_each_block_once_from_any_region() -> Verdict {
    for laggards in [
        "--laggard-count 3",
        "--laggard-count 1 --misbehavior silent-history",
    ] {
        let arguments = format!("bench-sync --validators 16 --rate 3000 --outage-s 60 {laggards}");
        let report = run_sync_benchmark(&SyncBenchmarkOptions::parse_from(arguments.split(' ')))?;
        assert!(
            15 * report.at_tip_ms <= 60_000 && report.copy_count <= 1.2,
            "{laggards}: {report}"
        );
    }
    Ok(())
}

#[test]
fn one_way_cut_causes_about_one_request_for_each_block() -> Verdict {
    let mut simulation = start_default_network()?;
    let (from, to) = (simulation.get_all(), ValidatorIndex(0).into());
    simulation.run_with_fault(
        Fault::Link {
            from,
            to,
            effect: LinkEffect::Hold,
        },
        60_000,
    )?;
    simulation.wait_for_catch_up(to, 4_000)?;
    let request_count = simulation.get_event_count(Event::BlockRequested);
    assert!(
        10 * request_count <= 11 * simulation.get_tip().0,
        "{request_count} requests"
    );
    simulation.require_full_recovery()
}

/// Range sync fetches one window per round trip, which here is about the chain's own rate.
#[test]
fn distant_validator_becomes_ready_despite_a_small_window() -> Verdict {
    let mut scenario = create_scenario();
    scenario.parameters.window = 2;
    let mut simulation = start_network(scenario, 3_000)?;
    let (laggard, delay) = (
        ValidatorIndex(0),
        LinkEffect::Delay {
            percent: 100,
            delay_ms: 250..=250,
        },
    );
    simulation.start_fault(Fault::Partition(laggard.into(), delay))?;
    simulation.run_with_fault(Fault::Crash(laggard.into(), Crash::Kill), 5_000)?;
    simulation.run_until("the laggard is ready", 15_000, |simulation| {
        simulation.get_report(laggard).unwrap().is_ready
    })?;
    assert!(simulation.get_lowest_finalized(laggard.into()) + 4 < simulation.get_tip());
    simulation.require_full_recovery()
}

/// Like a frozen process, the laggard finds the proposals and certificates of a whole window, and no batch.
#[test]
fn a_laggard_requests_no_batches_that_peers_have_only_archived() -> Verdict {
    let mut scenario = Scenario::new_reference(1, 10);
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 1_000.0;
    let mut simulation = start_network(scenario, 4_000)?;
    let (all, laggard) = (simulation.get_all(), ValidatorIndex(0));
    let loss = drop_selected(all, laggard.into(), Selector::new(&[MessageClass::Data]));
    let loss = simulation.start_fault(loss)?;
    simulation.run_with_fault(Fault::Pause(laggard.into()), 15_000)?;
    simulation.end_fault(loss)?;
    simulation.wait_for_catch_up(laggard.into(), 2_000)?;
    let request_count = simulation.get_own_event_count(laggard, Event::BatchRequested);
    assert!(request_count < Some(200), "{request_count:?} requests");
    simulation.require_full_recovery()
}

#[test]
fn a_link_reset_repeats_the_open_sync_requests_at_once() -> Verdict {
    let mut simulation = start_default_network()?;
    let (all, laggard) = (simulation.get_all(), ValidatorIndex(0));
    simulation.run_with_fault(
        Fault::Partition(laggard.into(), LinkEffect::Disconnect),
        10_000,
    )?;
    let count_events =
        |simulation: &Simulation, event| simulation.get_own_event_count(laggard, event);
    simulation.run_until("the laggard has received a block", 2_000, |simulation| {
        count_events(simulation, Event::BlockSynced) > Some(0)
    })?;
    let loss = Fault::Link {
        from: laggard.into(),
        to: all,
        effect: LinkEffect::Drop,
    };
    simulation.run_with_fault(loss, 200)?;
    simulation.wait_for_catch_up(laggard.into(), 2_000)?;
    assert_eq!(
        count_events(&simulation, Event::SyncRequestTimedOut),
        Some(0)
    );
    simulation.require_full_recovery()
}

#[test]
fn blocks_far_below_their_size_limit_are_fetched_as_fast_as_with_a_low_limit() -> Verdict {
    let measure_ms = |max_block_bytes: usize| {
        let arguments = format!(
            "bench-sync --validators 16 --rate 200 --outage-s 60 --region 3 --wiped-count 0 \
             --max-block-bytes {max_block_bytes}"
        );
        let options = SyncBenchmarkOptions::parse_from(arguments.split(' '));
        run_sync_benchmark(&options).map(|report| report.at_tip_ms)
    };
    let (low_limit_ms, high_limit_ms) = (measure_ms(2_000_000)?, measure_ms(32_000_000)?);
    assert!(
        4 * high_limit_ms <= 5 * low_limit_ms,
        "{high_limit_ms} ms against {low_limit_ms} ms"
    );
    Ok(())
}

/// The slow validator can execute the load, or verify it, but not both.
#[test]
fn a_slow_validator_stays_near_the_tip_without_verifying_or_downloading_blocks() -> Verdict {
    let (mut scenario, slow) = (Scenario::new_reference(1, 7), ValidatorIndex(3));
    (scenario.cpu_cost_factor, scenario.slow_validators) = (40, slow.into());
    let load = scenario.bank_load.as_mut().unwrap();
    (load.transfers_per_second, load.failing_validators) = (3_000.0, slow.into());
    let mut simulation = start_network(scenario, 4_000)?;
    for _ in 0..20 {
        simulation.run_for(1_000)?;
        let (finalized, tip) = (
            simulation.get_lowest_finalized(slow.into()),
            simulation.get_tip(),
        );
        assert!(finalized + 10 >= tip, "slot {finalized} of {tip}");
    }
    assert!(simulation.get_own_event_count(slow, Event::VerificationPaused) > Some(0));
    assert_eq!(
        simulation.get_own_event_count(slow, Event::BlockSynced),
        Some(0)
    );
    Ok(())
}

#[test]
fn a_sync_request_that_later_ones_overtake_is_repeated_before_its_timeout() -> Verdict {
    // In about half of the schedules, the first request's own timeout comes first.
    let mut overtaken_count = 0;
    for seed in 1..=8 {
        overtaken_count += count_overtaken_requests(seed)?;
    }
    assert!(overtaken_count > 0);
    Ok(())
}

/// Holds the replies of a laggard's region during its download, which must still end within 2 s.
fn count_overtaken_requests(seed: u64) -> Verdict<u64> {
    let mut scenario = Scenario::new_reference(seed, 10);
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 100.0;
    let laggard = ValidatorIndex(0);
    let neighbours = scenario.get_region_validators(0) - laggard.into();
    let mut simulation = start_network(scenario, 4_000)?;
    simulation.run_with_fault(
        Fault::Partition(laggard.into(), LinkEffect::Disconnect),
        30_000,
    )?;
    simulation.run_until("the download has started", 2_000, |simulation| {
        simulation.get_own_event_count(laggard, Event::BlockSynced) > Some(4)
    })?;
    simulation.start_fault(Fault::Link {
        from: neighbours,
        to: laggard.into(),
        effect: LinkEffect::HoldFromSelected(Selector::new(&[MessageClass::Data])),
    })?;
    simulation.wait_for_catch_up(laggard.into(), 2_000)?;
    Ok(simulation
        .get_own_event_count(laggard, Event::SyncRequestOvertaken)
        .unwrap())
}
