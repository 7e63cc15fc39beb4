//! The chain halts for a long time: no quorum exists, or its messages are lost.

use delmora_core::{Config, Event};
use delmora_simulator::MessageClass::{PrepareVote, Timeout};
use delmora_simulator::{Crash, Fault, FaultId, Invariant, Selector, Simulation, Verdict};

use crate::support::{
    Steps, configure_validators, create_scenario, drop_selected, start_default_network,
    start_network,
};

fn count_sent_bytes(simulation: &mut Simulation, duration_ms: u64) -> Verdict<u64> {
    let start_bytes = simulation.get_summary().message_bytes;
    simulation.run_for(duration_ms)?;
    Ok(simulation.get_summary().message_bytes - start_bytes)
}

#[test]
fn traffic_stays_flat_over_a_hundred_deadlines() -> Verdict {
    let mut simulation = start_default_network()?;
    simulation.start_fault(Fault::Pause(simulation.get_minority(1)))?;
    simulation.run_for(20_000)?;
    let (halted_tip, period_ms) = (
        simulation.get_tip(),
        10 * Config::default().max_leader_timeout_ms,
    );
    let first_bytes = count_sent_bytes(&mut simulation, period_ms)?;
    for period in 1..10 {
        let sent_bytes = count_sent_bytes(&mut simulation, period_ms)?;
        assert!(
            sent_bytes * 10 <= first_bytes * 11,
            "{first_bytes} bytes in period 0 and {sent_bytes} in period {period}"
        );
    }
    assert_eq!(simulation.get_tip(), halted_tip);
    simulation.require_full_recovery()
}

#[test]
fn time_to_the_next_block_does_not_grow_with_the_halt() -> Verdict {
    for halt_ms in [10_000, 60_000, 600_000] {
        let mut simulation = start_default_network()?;
        let absent = simulation.get_minority(1);
        let outage = simulation.start_fault(Fault::Crash(absent, Crash::PowerLoss))?;
        for validator in (simulation.get_all() - absent).iter().take(2) {
            simulation.run_for(halt_ms / 2 - 500)?;
            simulation.run_with_fault(Fault::Crash(validator.into(), Crash::PowerLoss), 500)?;
        }
        simulation.end_fault(outage)?;
        simulation.wait_for_next_block(1_500)?;
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// Halts the chain while statuses flow. No validator will learn that its messages were dropped.
fn halt_by_silent_drops(requests_stalled_state: bool) -> Verdict<(Simulation, FaultId)> {
    let mut scenario = configure_validators(create_scenario(), |config| {
        config.requests_stalled_state = requests_stalled_state
    });
    (
        scenario.reports_dropped_messages,
        scenario.parameters.window,
    ) = (false, 8);
    let mut simulation = start_network(scenario, 3_000)?;
    let (all, selector) = (simulation.get_all(), Selector::new(&[PrepareVote, Timeout]));
    let fault = simulation.start_fault(drop_selected(all, all, selector))?;
    simulation.run_for(40_000)?;
    Ok((simulation, fault))
}

#[test]
fn stalled_slot_recovers_from_unreported_drops_only_by_its_requests() -> Verdict {
    for (requests_stalled_state, expected) in [(true, Ok(())), (false, Err(Invariant::Liveness))] {
        let (mut simulation, fault) = halt_by_silent_drops(requests_stalled_state)?;
        simulation.end_fault(fault)?;
        let verdict = (simulation.wait_for_next_block(20_000))
            .and_then(|_| simulation.require_full_recovery());
        assert_eq!(verdict.map_err(|violation| violation.invariant), expected);
    }
    Ok(())
}

#[test]
fn requests_of_a_stalled_slot_add_little_traffic_and_it_stays_flat() -> Verdict {
    const PERIOD_MS: u64 = 160_000;
    let silent_bytes = count_sent_bytes(&mut halt_by_silent_drops(false)?.0, PERIOD_MS)?;
    let (mut simulation, _) = halt_by_silent_drops(true)?;
    for period in 0..5 {
        let request_count = simulation.get_event_count(Event::StalledStateRequested);
        let sent_bytes = count_sent_bytes(&mut simulation, PERIOD_MS)?;
        assert!(simulation.get_event_count(Event::StalledStateRequested) > request_count);
        assert!(
            sent_bytes * 10 <= silent_bytes * 11,
            "{sent_bytes} bytes in period {period}, and {silent_bytes} without requests"
        );
    }
    Ok(())
}
