//! Restarts: late answers with a watermark, and blocks that only the WAL holds.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, Scenario, Selector, Simulation, ValidatorSet,
    Verdict,
};
use delmora_types::ValidatorIndex;

use crate::support::{Steps, drop_selected, start_default_network, start_network};

const RESTARTED: ValidatorIndex = ValidatorIndex(0);
const LATE_PEER: ValidatorIndex = ValidatorIndex(1);

fn disconnect_from(peers: ValidatorSet) -> Fault {
    Fault::Link {
        from: RESTARTED.into(),
        to: peers,
        effect: LinkEffect::Disconnect,
    }
}

/// Returns when `LATE_PEER` reconnects, `delay_ms` after `RESTARTED` began to sign again.
fn restart_without_late_peer(is_rolled_back: bool, delay_ms: u64) -> Verdict<Simulation> {
    let mut simulation = start_default_network()?;
    let isolation =
        simulation.start_fault(disconnect_from(simulation.get_all() - LATE_PEER.into()))?;
    simulation.run_for(1_000)?;
    simulation.create_backup(RESTARTED);
    simulation.wait_for_signing(RESTARTED.into(), 10_000)?;
    simulation.run_for(2_000)?;
    let crash = simulation.start_fault(Fault::Crash(RESTARTED.into(), Crash::Kill))?;
    if is_rolled_back {
        simulation.lose_disk(RESTARTED, DiskLoss::Rollback)?;
    }
    let disconnection = simulation.start_fault(disconnect_from(LATE_PEER.into()))?;
    simulation.end_fault(isolation)?;
    simulation.end_fault(crash)?;
    simulation.wait_for_signing(RESTARTED.into(), 10_000)?;
    simulation.run_for(delay_ms)?;
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    simulation.end_fault(disconnection).map(|()| simulation)
}

/// After 30 s the new process has counted more fsyncs than the lost one.
#[test]
fn late_watermark_proves_a_rollback_and_sets_a_floor() -> Verdict {
    for delay_ms in [0, 30_000] {
        let mut simulation = restart_without_late_peer(true, delay_ms)?;
        simulation.run_until("a floor is set", 5_000, |simulation| {
            simulation.get_event_count(Event::SigningFloorSet) == 1
        })?;
        let floor = simulation.get_report(RESTARTED).unwrap().signing_floor;
        assert!(floor > simulation.get_highest_signed(RESTARTED));
        simulation.wait_for_signing(RESTARTED.into(), 60_000)?;
        assert!(simulation.get_highest_signed(RESTARTED) > floor);
        simulation.require_full_recovery()?;
        assert_eq!(simulation.get_event_count(Event::StateLost), 1);
    }
    Ok(())
}

#[test]
fn late_watermark_of_an_intact_validator_sets_no_floor() -> Verdict {
    let mut simulation = restart_without_late_peer(false, 1_000)?;
    simulation.run_for(5_000)?;
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    simulation.require_full_recovery()
}

/// Peers answer the rejoin before any disk has let a validator execute its last blocks again.
pub fn restart_all_on_slow_disks(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(scenario, 3_000)?;
    let validators = simulation.get_all();
    for _ in 0..4 {
        let tip = simulation.get_tip();
        simulation.run_until("all publish another slot", 10_000, |simulation| {
            simulation.get_lowest_finalized(validators) > tip
        })?;
        let crash = simulation.start_fault(Fault::Crash(validators, Crash::Kill))?;
        let slow_disks = simulation.start_fault(Fault::SlowDisk {
            validators,
            delay_ms: 1_000,
        })?;
        simulation.end_fault(crash)?;
        simulation.wait_for_signing(validators, 10_000)?;
        simulation.end_fault(slow_disks)?;
        simulation.require_full_recovery()?;
    }
    Ok(())
}

#[test]
fn no_validator_is_ready_below_a_slot_that_it_published() -> Verdict {
    (1..=5).try_for_each(|seed| restart_all_on_slow_disks(Scenario::new(seed, 4)))
}

#[test]
fn a_duplicate_key_suspends_signing_until_a_later_floor() -> Verdict {
    let mut simulation = start_default_network()?;
    simulation.report_duplicate_key(RESTARTED, true);
    simulation.run_for(1_000)?;
    let signed = simulation.get_highest_signed(RESTARTED);
    simulation.run_for(40_000)?;
    assert_eq!(simulation.get_highest_signed(RESTARTED), signed);

    let last_signable = simulation.get_tip() + simulation.get_scenario().parameters.window;
    simulation.report_duplicate_key(RESTARTED, false);
    simulation.wait_for_signing(RESTARTED.into(), 60_000)?;
    assert!(simulation.get_report(RESTARTED).unwrap().signing_floor > last_signable);
    Ok(())
}

/// `LATE_PEER` gets the watermark when it has nothing left to sign, and then loses power.
#[test]
fn a_watermark_that_arrives_in_a_halt_survives_a_restart() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
    simulation.start_fault(Fault::Crash((2..4).into(), Crash::Kill))?;
    let hold = simulation.start_fault(Fault::Link {
        from: RESTARTED.into(),
        to: LATE_PEER.into(),
        effect: LinkEffect::Hold,
    })?;
    let all_classes = Selector::new(MessageClass::AGREEMENT_AND_DATA);
    simulation.start_fault(drop_selected(
        RESTARTED.into(),
        LATE_PEER.into(),
        all_classes,
    ))?;
    simulation.create_backup(RESTARTED);
    simulation.set_load_running(false);
    simulation.run_for(60_000)?;
    simulation.end_fault(hold)?;
    simulation.run_for(5_000)?;

    simulation.replace_faults(Fault::Crash(simulation.get_all(), Crash::PowerLoss))?;
    simulation.lose_disk(RESTARTED, DiskLoss::Rollback)?;
    simulation.end_all_faults()?;
    simulation.run_for(5_000)?;
    assert_eq!(simulation.get_event_count(Event::StateLost), 1);
    Ok(())
}
