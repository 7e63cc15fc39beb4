//! Validators that are more than a deduplication window behind fetch a state (R11, R12).

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, Misbehavior, Scenario, Simulation, Store, Verdict,
};
use delmora_storage::{DiskFault, IndexOptions};
use delmora_types::ValidatorIndex;

use crate::support::{Steps, create_scenario, start_network};

const LAGGARD: ValidatorIndex = ValidatorIndex(0);
const WINDOW_MS: u64 = 20_000;

fn shorten_windows(mut scenario: Scenario) -> Scenario {
    scenario.parameters.deduplication_window_ms = Some(WINDOW_MS);
    scenario.parameters.window = 4;
    scenario.index_options = IndexOptions::SMALL;
    scenario
}

fn wait_until_ready(simulation: &mut Simulation) -> Verdict<u64> {
    simulation.run_until("the laggard is ready", 20_000, |simulation| {
        simulation
            .get_report(LAGGARD)
            .is_some_and(|report| report.is_ready)
    })
}

/// The only peer in the laggard's region forges the state, the key lists and the blocks. Each wipe
/// samples other forgeries.
pub fn restore_from_a_lying_neighbour(scenario: Scenario) -> Verdict {
    restore_after_wipes(scenario, 1_000, 3)
}

#[test]
fn forged_history_is_rejected_if_the_first_source_is_random() -> Verdict {
    restore_after_wipes(create_scenario(), 0, 2)
}

/// Requires twelve recoveries that each reject `min_rejected_count` replies. Without a hold, a download
/// can end before it asks the forger, so up to four other recoveries may be among them.
fn restore_after_wipes(scenario: Scenario, hold_ms: u64, min_rejected_count: u64) -> Verdict {
    let mut scenario = shorten_windows(scenario);
    scenario.region_count = 2;
    scenario.local_budget_bytes = None;
    let byzantine_peer = ValidatorIndex(2);
    scenario.misbehaviors = vec![(byzantine_peer, Misbehavior::FalseHistory)];
    let mut simulation = start_network(scenario, 8 * WINDOW_MS)?;
    let (max_wipe_count, mut attacked_count) = (if hold_ms > 0 { 12 } else { 16 }, 0);
    for wipe_count in 1..=max_wipe_count {
        let rejected_count = simulation.get_event_count(Event::SyncReplyRejected);
        simulation.lose_disk(LAGGARD, DiskLoss::Wipe)?;
        // State sync needs `f + 1` statuses. Holding the honest ones lets the laggard measure the
        // round trip to `byzantine_peer` first, which makes it the preferred source.
        let hold = Fault::Link {
            from: simulation.get_all() - byzantine_peer.into(),
            to: LAGGARD.into(),
            effect: LinkEffect::Hold,
        };
        if hold_ms > 0 {
            simulation.run_with_fault(hold, hold_ms)?;
        }
        // Range sync runs beside state sync. Over a link of 1 ms it can replay this short chain first.
        simulation.start_fault(Fault::Link {
            from: simulation.get_all(),
            to: LAGGARD.into(),
            effect: LinkEffect::Delay {
                percent: 100,
                delay_ms: 100..=100,
            },
        })?;
        simulation.wait_for_signing(LAGGARD.into(), 20_000 - hold_ms)?;
        simulation.require_full_recovery()?;
        assert_eq!(
            simulation.get_event_count(Event::StateInstalled),
            wipe_count
        );
        attacked_count += u32::from(
            simulation.get_event_count(Event::SyncReplyRejected)
                >= rejected_count + min_rejected_count,
        );
        if attacked_count == 12 {
            return Ok(());
        }
    }
    panic!("{attacked_count} of {max_wipe_count} recoveries rejected {min_rejected_count} replies");
}

/// The cold store is down, so only peers have the old records. The nearest one forges them.
pub fn restore_the_permanent_log_from_a_lying_neighbour(scenario: Scenario) -> Verdict {
    let mut scenario = shorten_windows(scenario);
    (scenario.region_count, scenario.slots_per_segment) = (2, 8);
    scenario.misbehaviors = vec![(ValidatorIndex(2), Misbehavior::FalseHistory)];
    let mut simulation = start_network(scenario, 4 * WINDOW_MS)?;
    let outage = simulation.start_fault(Fault::ColdStoreOutage(LAGGARD.into()))?;
    let crash = simulation.start_fault(Fault::Crash(LAGGARD.into(), Crash::Kill))?;
    simulation.delete_permanent_log(LAGGARD);
    simulation.delete_index_tables(LAGGARD);
    simulation.end_fault(crash)?;
    simulation.require_progress(LAGGARD.into())?;
    let crash = simulation.start_fault(Fault::Crash(LAGGARD.into(), Crash::Kill))?;
    simulation.delete_permanent_log(LAGGARD);
    let rejected_count = simulation.get_event_count(Event::SyncReplyRejected);
    simulation.end_fault(crash)?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_event_count(Event::SyncReplyRejected) > rejected_count);
    simulation.end_fault(outage)?;
    simulation.require_full_recovery()
}

/// `f + 1` validators lie about the history, as they may once their set has ended. Only safety is required.
pub fn restore_among_f_plus_1_byzantine_peers(scenario: Scenario) -> Verdict {
    let mut scenario = shorten_windows(scenario);
    scenario.misbehaviors = [2, 3]
        .map(|index| (ValidatorIndex(index), Misbehavior::FalseHistory))
        .into();
    let mut simulation = start_network(scenario, 8 * WINDOW_MS)?;
    simulation.start_fault(Fault::Link {
        from: simulation.get_all(),
        to: LAGGARD.into(),
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 100..=100,
        },
    })?;
    for _ in 0..12 {
        simulation.lose_disk(LAGGARD, DiskLoss::Wipe)?;
        simulation.run_for(3_000)?;
    }
    assert!(simulation.get_event_count(Event::SyncReplyRejected) > 0);
    Ok(())
}

fn start_aged_network(age_ms: u64) -> Verdict<Simulation> {
    let mut simulation = start_network(shorten_windows(create_scenario()), 3_000)?;
    simulation.create_backup(LAGGARD);
    simulation.run_for(age_ms)?;
    Ok(simulation)
}

/// Returns the time from `loss` until the laggard is ready.
fn measure_recovery_ms(simulation: &mut Simulation, loss: DiskLoss) -> Verdict<u64> {
    let highest_signed = simulation.get_highest_signed(LAGGARD);
    let installed_count = simulation.get_event_count(Event::StateInstalled);
    simulation.lose_disk(LAGGARD, loss)?;
    let duration_ms = wait_until_ready(simulation)?;
    simulation.wait_for_signing(LAGGARD.into(), 20_000)?;
    assert!(simulation.get_report(LAGGARD).unwrap().signing_floor > highest_signed);
    assert_eq!(
        simulation.get_event_count(Event::StateInstalled),
        installed_count + 1
    );
    simulation.require_full_recovery()?;
    Ok(duration_ms)
}

#[test]
fn time_to_recover_does_not_grow_with_the_age_of_the_chain() -> Verdict {
    for loss in [DiskLoss::Wipe, DiskLoss::Rollback] {
        let mut old_network = start_aged_network(24 * WINDOW_MS)?;
        let old_ms = (0..8)
            .map(|_| measure_recovery_ms(&mut old_network, loss))
            .collect::<Verdict<Vec<_>>>()?;
        // A duration depends on the phases of the slot and of the reconnections. Each young chain
        // is a new one, so that none ages.
        let young_ms = (0..16)
            .map(|phase| {
                let mut young_network = start_aged_network(3 * WINDOW_MS + 130 * phase)?;
                measure_recovery_ms(&mut young_network, loss)
            })
            .collect::<Verdict<Vec<_>>>()?;
        let [(young_mean_ms, young_max_ms), (old_mean_ms, old_max_ms)] =
            [&young_ms, &old_ms].map(|durations_ms| {
                let mean_ms = durations_ms.iter().sum::<u64>() / durations_ms.len() as u64;
                (mean_ms, *durations_ms.iter().max().unwrap())
            });
        assert!(
            2 * old_mean_ms <= 3 * young_mean_ms && 2 * old_max_ms <= 3 * young_max_ms,
            "{loss:?}: young_ms {young_ms:?}, old_ms {old_ms:?}"
        );
    }
    Ok(())
}

#[test]
fn state_sync_survives_a_power_loss_at_any_point() -> Verdict {
    let mut simulation = start_network(shorten_windows(Scenario::new(1, 4)), 3 * WINDOW_MS)?;
    for uptime_ms in (100..1_600).step_by(50) {
        simulation.lose_disk(LAGGARD, DiskLoss::Wipe)?;
        for _ in 0..3 {
            simulation.run_for(uptime_ms)?;
            simulation.run_with_fault(Fault::Crash(LAGGARD.into(), Crash::PowerLoss), 1)?;
        }
        wait_until_ready(&mut simulation)?;
        simulation.require_full_recovery()?;
    }
    simulation
        .wait_for_signing(LAGGARD.into(), 20_000)
        .map(drop)
}

#[test]
fn running_validator_skips_a_long_partition_and_keeps_its_pending_transfers() -> Verdict {
    let mut simulation = start_network(shorten_windows(create_scenario()), 3_000)?;
    let partition =
        simulation.start_fault(Fault::Partition(LAGGARD.into(), LinkEffect::Disconnect))?;
    simulation.run_for(3 * WINDOW_MS)?;
    let [applied_meanwhile, only_here] = [(); 2].map(|()| simulation.create_transfer());
    simulation.submit_transfers(LAGGARD, vec![applied_meanwhile.clone(), only_here.clone()]);
    simulation.submit_transfers(ValidatorIndex(1), vec![applied_meanwhile]);
    simulation.run_for(1_500)?;
    simulation.end_fault(partition)?;
    simulation.run_until("the pending transfer is applied", 6_000, |simulation| {
        let tip = simulation.get_block(simulation.get_tip()).unwrap();
        tip.iter_outcomes()
            .any(|entry| entry == (only_here.as_ref(), delmora_types::Outcome::Applied))
    })?;
    assert_eq!(simulation.get_event_count(Event::StateInstalled), 1);
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    assert!(
        simulation.get_faulty_validators().is_empty(),
        "a state sync is none of the f faults"
    );
    simulation.require_full_recovery()
}

#[test]
fn f_peers_that_stall_or_lie_do_not_prevent_recovery() -> Verdict {
    for misbehavior in [
        Misbehavior::SilentHistory,
        Misbehavior::SlowHistory,
        Misbehavior::FalseHistory,
    ] {
        let mut scenario = shorten_windows(Scenario::new(1, 13));
        let neighbours = scenario.get_region_validators(0) - LAGGARD.into();
        // The laggard's region is asked first.
        scenario.misbehaviors = (neighbours
            .iter()
            .chain(scenario.get_region_validators(1).iter()))
        .take(scenario.get_max_faults())
        .map(|validator| (validator, misbehavior))
        .collect();
        let mut simulation = start_network(scenario, 3 * WINDOW_MS)?;
        simulation.lose_disk(LAGGARD, DiskLoss::Wipe)?;
        let elapsed_ms = wait_until_ready(&mut simulation)?;
        assert!(elapsed_ms < 6_000, "{misbehavior:?}: {elapsed_ms} ms");
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// The cold store is down, so the index cannot refill itself from the validator's own blocks.
#[test]
fn lost_index_is_restored_from_peers_in_either_protocol_version() -> Verdict {
    for deduplication_window_ms in [None, Some(3 * WINDOW_MS)] {
        let mut scenario = shorten_windows(Scenario::new(1, 4));
        (
            scenario.parameters.deduplication_window_ms,
            scenario.slots_per_segment,
        ) = (deduplication_window_ms, 8);
        let mut simulation = start_network(scenario, 6 * WINDOW_MS)?;
        simulation.start_fault(Fault::ColdStoreOutage(LAGGARD.into()))?;
        let crash = simulation.start_fault(Fault::Crash(LAGGARD.into(), Crash::Kill))?;
        (0..100).for_each(|_| {
            simulation.inject_disk_fault(LAGGARD, Store::Index, DiskFault::DeletedFile)
        });
        simulation.end_fault(crash)?;
        simulation.require_progress(simulation.get_all())?;
        assert!(simulation.get_event_count(Event::HistoryRequested) > 0);
        assert_eq!(simulation.get_event_count(Event::StateInstalled), 0);
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// The laggard reaches two of its three peers, which could be the faulty keys of an ended set.
#[test]
fn without_a_quorum_of_replies_a_state_waits_for_its_certified_header() -> Verdict {
    let mut scenario = shorten_windows(Scenario::new(1, 4));
    scenario.parameters.window = 8;
    let mut simulation = start_network(scenario, 3_000)?;
    simulation.start_fault(Fault::Link {
        from: ValidatorIndex(3).into(),
        to: LAGGARD.into(),
        effect: LinkEffect::Hold,
    })?;
    simulation.run_with_fault(Fault::Crash(LAGGARD.into(), Crash::Kill), 24 * WINDOW_MS)?;
    let restart_slot = simulation.get_tip();
    simulation.run_until("a state is installed", 20_000, |simulation| {
        simulation.get_event_count(Event::StateInstalled) > 0
    })?;
    assert!(simulation.get_tip() >= restart_slot + 7);
    simulation.require_full_recovery()
}

/// Two peers are no quorum of replies, and the halt yields no header that anchors their latest state.
#[test]
fn a_laggard_that_the_quorum_needs_skips_to_an_anchored_state() -> Verdict {
    let mut simulation = start_network(shorten_windows(Scenario::new(1, 4)), 1_000)?;
    let absence = simulation.start_fault(Fault::Crash(LAGGARD.into(), Crash::Kill))?;
    simulation.run_for(6 * WINDOW_MS)?;
    simulation.start_fault(Fault::Crash(ValidatorIndex(3).into(), Crash::Kill))?;
    // A replay of all blocks takes longer than the state sync.
    let slow_disk = simulation.start_fault(Fault::SlowDisk {
        validators: LAGGARD.into(),
        delay_ms: 200,
    })?;
    simulation.end_fault(absence)?;
    simulation.run_until("the laggard skips", 20_000, |simulation| {
        simulation.get_event_count(Event::StateInstalled) == 1
    })?;
    simulation.end_fault(slow_disk)?;
    simulation.require_progress((0..3).into())
}
