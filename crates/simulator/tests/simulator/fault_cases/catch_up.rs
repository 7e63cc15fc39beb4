//! Laggards return without harming the others or each other.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{
    Crash, Fault, LinkEffect, Scenario, SyncBenchmarkOptions, ValidatorSet, Verdict,
    run_sync_benchmark,
};
use delmora_types::ValidatorIndex;

use crate::support::{
    SLOT_MS, Steps, create_overloaded_scenario, create_scenario, start_default_network,
    start_network,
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
