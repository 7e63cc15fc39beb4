//! An origin that misses the switch from protocol version 1 (D10). See
//! `journal/bugs/kb370-origin-down-during-the-switch.md`.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, PlannedChange, Scenario, Simulation, Verdict,
};
use delmora_types::{Outcome, Parameters, Slot, Transfer, ValidatorIndex};

use crate::support::{Steps, configure_validators, start_network};

const ORIGIN: ValidatorIndex = ValidatorIndex(0);
const WINDOW_MS: u64 = Parameters::DEFAULT_DEDUPLICATION_WINDOW_MS;
const OUTAGE_MS: u64 = WINDOW_MS * 3 / 4;

#[derive(Clone, Copy, PartialEq)]
enum Recovery {
    Replay,
    StateSync,
    Backup,
    SecondRestart,
    Resume,
}

fn submit_transfer(simulation: &mut Simulation, lifetime_ms: u64) -> Transfer {
    let mut body = simulation.create_transfer().as_ref().to_body();
    let tip = simulation.get_block(simulation.get_tip()).unwrap();
    body.expires_at_ms = tip.block.get_header().timestamp_ms + lifetime_ms;
    let transfer = simulation.sign_transfer(&body);
    simulation.submit_transfers(ORIGIN, vec![transfer.clone()]);
    transfer
}

fn is_applied(simulation: &Simulation, transfer: &Transfer) -> bool {
    let expected = (&transfer.as_ref().compute_body_hash(), &Outcome::Applied);
    (1..=simulation.get_tip().0)
        .map(|slot| simulation.get_block(Slot(slot)).unwrap())
        .flat_map(|finalized| finalized.block.iter_body_hashes().zip(&finalized.outcomes))
        .any(|result| result == expected)
}

fn check_recovery(recovery: Recovery) -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.max_replayed_slots = if recovery == Recovery::StateSync {
            0
        } else {
            4_096
        };
    });
    scenario.parameters.deduplication_window_ms = None;
    // The WAL keeps its first segment, and with it the records of dropped transfers.
    (scenario.parameters.window, scenario.wal_segment_bytes) = (8, 1 << 24);
    let mut simulation = start_network(scenario.with_changes(0), 2_000)?;
    simulation.set_load_running(false);
    let partition = Fault::Partition(ORIGIN.into(), LinkEffect::Disconnect);
    let crash = Fault::Crash(ORIGIN.into(), Crash::Kill);
    simulation.start_fault(partition.clone())?;
    // The isolated origin seals the first transfers, and queues the last ones.
    let (mut kept, mut dropped) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        kept.push(submit_transfer(&mut simulation, WINDOW_MS * 7 / 8));
        kept.push(submit_transfer(&mut simulation, WINDOW_MS * 11 / 8));
        dropped.push(submit_transfer(&mut simulation, WINDOW_MS * 13 / 8));
        simulation.run_for(3_000)?;
    }
    simulation.start_fault(match recovery {
        Recovery::Resume => Fault::Pause(ORIGIN.into()),
        _ => crash.clone(),
    })?;
    simulation.create_backup(ORIGIN);
    simulation.plan_change(0, PlannedChange::RaiseProtocolVersion);
    simulation.require_planned_changes()?;
    simulation.run_for(40_000)?;
    if matches!(recovery, Recovery::Backup | Recovery::SecondRestart) {
        simulation.end_all_faults()?;
        simulation.wait_for_signing(ORIGIN.into(), 60_000)?;
        simulation.run_for(5_000)?;
        simulation.start_fault(crash.clone())?;
    }
    if recovery == Recovery::Backup {
        simulation.lose_disk(ORIGIN, DiskLoss::MarkedRollback)?;
    }
    simulation.run_with_fault(Fault::Crash((1..4).into(), Crash::Kill), OUTAGE_MS)?;
    simulation.run_for(10_000)?;
    simulation.end_all_faults()?;
    simulation.wait_for_signing(ORIGIN.into(), 60_000)?;

    // Version 2 admits a later deadline than the dropped ones, and a restart keeps it.
    simulation.start_fault(partition)?;
    kept.push(submit_transfer(&mut simulation, WINDOW_MS));
    simulation.run_for(1_000)?;
    simulation.run_with_fault(crash, 1_000)?;
    simulation.end_all_faults()?;
    simulation.run_for(30_000)?;
    assert!(kept.iter().all(|item| is_applied(&simulation, item)));
    assert!(!dropped.iter().any(|item| is_applied(&simulation, item)));
    assert!(
        recovery != Recovery::StateSync || simulation.get_event_count(Event::StateInstalled) > 0
    );
    Ok(())
}

#[test]
fn a_distant_expiry_is_dropped_after_a_replay() -> Verdict {
    check_recovery(Recovery::Replay)
}

#[test]
fn a_distant_expiry_is_dropped_after_a_state_sync() -> Verdict {
    check_recovery(Recovery::StateSync)
}

#[test]
fn a_distant_expiry_is_dropped_after_a_restore_from_backup() -> Verdict {
    check_recovery(Recovery::Backup)
}

#[test]
fn a_distant_expiry_is_dropped_after_a_second_restart() -> Verdict {
    check_recovery(Recovery::SecondRestart)
}

#[test]
fn a_distant_expiry_is_dropped_after_a_pause() -> Verdict {
    check_recovery(Recovery::Resume)
}
