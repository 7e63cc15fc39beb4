//! A backlog or a flood does not grow the core's state.

use delmora_core::{Event, Footprint};
use delmora_simulator::MessageClass::{Data, Health, Proposal};
use delmora_simulator::{
    Crash, Fault, LinkEffect, Misbehavior, Scenario, Selector, Simulation, Verdict,
};
use delmora_types::ValidatorIndex;

use crate::support::{
    SLOT_MS, Steps, configure_validators, create_overloaded_scenario, create_scenario,
    drop_selected, start_network,
};

#[test]
fn validator_three_minutes_behind_catches_up_on_a_slow_disk_within_its_quotas() -> Verdict {
    let scenario = create_overloaded_scenario();
    // D4: each origin's quota, and one block per slot of the window.
    let max_pool_bytes = (9 * scenario.validator_count + 64) * scenario.parameters.max_block_bytes;
    let mut simulation = start_network(scenario, 3_000)?;
    let laggard = ValidatorIndex(0);
    simulation.run_with_fault(Fault::Crash(laggard.into(), Crash::PowerLoss), 180_000)?;
    simulation.start_fault(Fault::SlowDisk {
        validators: laggard.into(),
        delay_ms: 200,
    })?;
    simulation.run_until(
        "the laggard is within 4 slots of the tip",
        180_000,
        |simulation| {
            let Footprint { pool_bytes, .. } = simulation.get_footprint(laggard).unwrap();
            assert!(
                pool_bytes <= max_pool_bytes,
                "the pool holds {pool_bytes} bytes"
            );
            simulation.get_lowest_finalized(laggard.into()) + 4 >= simulation.get_tip()
        },
    )?;
    simulation.require_full_recovery()
}

/// Returns the peaks of pool entries, pool bytes, fetches and WAL bytes over `minute_count` minutes, and as a
/// measure of CPU, the fsyncs, verification jobs and messages of the honest validators in them.
fn measure_peaks(
    simulation: &mut Simulation,
    validator: ValidatorIndex,
    minute_count: usize,
) -> Verdict<Vec<usize>> {
    let count_work = |simulation: &Simulation| {
        [
            simulation.get_event_count(Event::SyncRequested),
            simulation.get_event_count(Event::VerificationStarted),
            simulation.get_summary().message_count,
        ]
    };
    let (mut peaks, start_counts) = ([0; 4], count_work(simulation));
    for _ in 0..600 * minute_count {
        simulation.run_for(100)?;
        let Footprint {
            pool_entry_count,
            pool_bytes,
            fetch_count,
            ..
        } = simulation.get_footprint(validator).unwrap();
        let sizes = [
            pool_entry_count,
            pool_bytes,
            fetch_count,
            simulation.get_wal_bytes(validator).unwrap() as usize,
        ];
        peaks = std::array::from_fn(|index| peaks[index].max(sizes[index]));
    }
    let counts = count_work(simulation).into_iter().zip(start_counts);
    let work = counts.map(|(count, start_count)| (count - start_count) as usize);
    Ok(peaks.into_iter().chain(work).collect())
}

#[test]
fn state_levels_off_under_a_flood_and_honest_traffic_is_served() -> Verdict {
    compare_flood_peaks(1, false)?;
    compare_flood_peaks(3, false)
}

/// The flooder suspends the ranking (S9), and then leads with a full block. Each interval includes that.
#[test]
fn state_levels_off_under_a_flood_with_central_leaders() -> Verdict {
    compare_flood_peaks(6, true)
}

fn compare_flood_peaks(minute_count: usize, central_leaders: bool) -> Verdict {
    let mut scenario = configure_validators(create_scenario(), |config| {
        config.central_leaders = central_leaders
    });
    scenario.parameters.max_block_bytes = 10_000;
    scenario.misbehaviors = vec![(ValidatorIndex(1), Misbehavior::Flooder)];
    let mut simulation = start_network(scenario, 30_000)?;
    let first_peaks = measure_peaks(&mut simulation, ValidatorIndex(0), minute_count)?;
    assert!(simulation.count_slots(60_000)? + 2 >= 60_000 / SLOT_MS);
    let last_peaks = measure_peaks(&mut simulation, ValidatorIndex(0), minute_count)?;
    let is_level = first_peaks
        .iter()
        .zip(&last_peaks)
        .all(|(first, last)| *last <= first * 5 / 4 + 8);
    assert!(
        is_level,
        "peaks grew from {first_peaks:?} to {last_peaks:?}"
    );
    for event in [
        Event::BatchRefused,
        Event::BatchInvalid,
        Event::DroppedForFutureSlot,
        Event::DroppedForFutureView,
    ] {
        assert!(
            simulation.get_event_count(event) > 0,
            "the flood did not reach {event:?}"
        );
    }
    simulation.require_full_recovery()
}

/// KB920. The simulator's invariant bounds the pools. Later slots are certified, and wait for the stalled one.
#[test]
fn a_stalled_slot_does_not_let_origins_fill_a_window_of_blocks() -> Verdict {
    let mut scenario = create_overloaded_scenario();
    scenario.parameters.window = 64;
    let mut simulation = start_network(scenario, 3_000)?;
    let (all, slot) = (simulation.get_all(), simulation.get_tip().0 + 8);
    let selector = Selector {
        slots: slot..=slot,
        ..Selector::new(&[Proposal])
    };
    simulation.run_with_fault(drop_selected(all, all, selector), 60_000)?;
    assert_eq!(simulation.get_tip().0, slot - 1);
    simulation.require_full_recovery()
}

/// Every reply is lost, so the peer asks for full blocks again and again. Its backoff keeps it near the
/// budget, so its link also holds those requests and delivers them in bursts, each of which exceeds it.
/// The reports that it is not heard are lost too, since they would stop its requests (R4).
#[test]
fn peer_over_its_reply_budget_is_refused_and_still_catches_up() -> Verdict {
    const HOLD_MS: u64 = 1_000;
    let mut scenario = Scenario {
        max_submission_transfers: 200,
        submission_interval_ms: 10,
        region_count: 2,
        ..Scenario::new(1, 4)
    };
    scenario.parameters.max_block_bytes = 130_000;
    let mut simulation = start_network(scenario, 1_000)?;
    let (all, peer) = (simulation.get_all(), ValidatorIndex(0).into());
    let loss = simulation.start_fault(drop_selected(all, peer, Selector::new(&[Data, Health])))?;
    assert!(simulation.count_slots(5_000)? + 4 >= 5_000 / SLOT_MS);
    let hold = Fault::Link {
        from: peer,
        to: all,
        effect: LinkEffect::Hold,
    };
    let mut slot_count = 0;
    for _ in 0..5 {
        // Without this interval between the holds, the fourth burst stays within the budget.
        slot_count += simulation.count_slots(SLOT_MS)?;
        let hold = simulation.start_fault(hold.clone())?;
        slot_count += simulation.count_slots(HOLD_MS)?;
        let refused_count = simulation.get_event_count(Event::RequestRefused);
        simulation.end_fault(hold)?;
        simulation.run_until("a request is refused", SLOT_MS, |simulation| {
            simulation.get_event_count(Event::RequestRefused) > refused_count
        })?;
    }
    assert!(slot_count + 4 >= 5 * (1 + HOLD_MS / SLOT_MS));
    // No time has passed since the last refusal, so the budget is still exhausted.
    simulation.end_fault(loss)?;
    simulation.wait_for_catch_up(peer, 5_000)?;
    simulation.require_full_recovery()
}
