//! Operators override the signing floor after more than `f` lost disks.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, Scenario, Selector, Simulation, ValidatorSet,
    Verdict,
};
use delmora_types::{Slot, ValidatorIndex};

use super::lost_quorum::{assert_awaiting_floor, lose_disks};
use crate::support::{Steps, configure_validators, drop_selected, start_network};

/// Wipes validators 2 and 3 of four, and returns the slot at which all then stand.
fn halt_by_two_lost_disks(simulation: &mut Simulation) -> Verdict<Slot> {
    lose_disks(simulation, (2..4).into(), DiskLoss::Wipe)?;
    simulation.run_for(5_000)?;
    let slot = simulation.get_lowest_finalized(simulation.get_all());
    assert_eq!(slot, simulation.get_tip());
    Ok(slot)
}

#[test]
fn an_override_applies_only_at_the_slot_that_it_names() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, overriding) = (start_network(scenario, 3_000)?, ValidatorIndex(2));
    let slot = halt_by_two_lost_disks(&mut simulation)?;
    for wrong_slot in [slot.saturating_sub(1), slot.next()] {
        simulation.override_signing_floor(overriding.into(), wrong_slot)?;
        assert_eq!(simulation.count_slots(5_000)?, 0);
    }
    simulation.override_signing_floor(overriding.into(), slot)?;
    simulation.wait_for_signing(simulation.get_all(), 60_000)?;
    // Validator 3 signs early timeouts before the chain has passed its floor, and is not active until then.
    let floor = simulation
        .get_report(ValidatorIndex(3))
        .unwrap()
        .signing_floor;
    simulation.run_until("the floor is passed", 60_000, |simulation| {
        simulation.get_lowest_finalized(simulation.get_all()) >= floor
    })?;

    // The sync passes through the override's slot.
    simulation.lose_disk(overriding, DiskLoss::Wipe)?;
    let signed = simulation.get_highest_signed(overriding);
    simulation.wait_for_signing(overriding.into(), 60_000)?;
    assert!(simulation.get_report(overriding).unwrap().signing_floor > signed);
    simulation.require_full_recovery()
}

/// Validators 2 and 3 forget proposals that the others have voted for, and no lock certificate exists.
#[test]
fn an_override_on_f_plus_1_validators_ends_a_full_coin_view() -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.max_leader_timeout_ms = 0
    });
    (scenario.parameters.window, scenario.parameters.backup_views) = (2, 0);
    let mut simulation = start_network(scenario, 3_000)?;
    let (all, votes) = (
        simulation.get_all(),
        Selector::new(&[MessageClass::PrepareVote]),
    );
    let drop = simulation.start_fault(drop_selected(all, all, votes))?;
    simulation.run_for(3_000)?;
    let slot = halt_by_two_lost_disks(&mut simulation)?;
    simulation.end_fault(drop)?;
    simulation.override_signing_floor((2..3).into(), slot)?;
    assert_eq!(simulation.count_slots(30_000)?, 0);
    simulation.override_signing_floor((0..1).into(), slot)?;
    simulation.wait_for_signing(all, 60_000)?;
    simulation.require_full_recovery()
}

/// Restores marked backups on validators 2 and 3 of four, and resumes the chain by an override on validator 2.
fn override_after_two_restores() -> Verdict<Simulation> {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    let (restored, overriding) = (ValidatorSet::from(2..4), ValidatorIndex(2));
    (restored.iter()).for_each(|validator| simulation.create_backup(validator));
    lose_disks(&mut simulation, restored, DiskLoss::MarkedRollback)?;
    simulation.run_for(5_000)?;
    // Without an override, a restart preserves `is_state_lost`.
    simulation.run_with_fault(Fault::Crash(restored, Crash::PowerLoss), 100)?;
    assert_eq!(simulation.count_slots(5_000)?, 0);
    assert!(simulation.get_report(overriding).unwrap().is_awaiting_floor);
    let slot = simulation.get_tip();
    simulation.override_signing_floor(overriding.into(), slot)?;
    simulation.wait_for_signing(overriding.into(), 60_000)?;
    for _ in 0..6_000 {
        if simulation.get_lowest_finalized(simulation.get_all()) > slot {
            return Ok(simulation);
        }
        simulation.run_for(10)?;
    }
    panic!("the override did not resume the chain at slot {slot}");
}

#[test]
fn an_override_of_a_restored_backup_survives_a_restart() -> Verdict {
    for crash in [Crash::Kill, Crash::PowerLoss] {
        let mut simulation = override_after_two_restores()?;
        simulation.run_with_fault(Fault::Crash((2..3).into(), crash), 100)?;
        simulation.wait_for_signing(simulation.get_all(), 60_000)?;
        simulation.require_full_recovery()?;
    }
    Ok(())
}

#[test]
fn a_marked_backup_that_contains_an_override_counts_as_lost_state() -> Verdict {
    let (mut simulation, overriding) = (override_after_two_restores()?, ValidatorIndex(2));
    simulation.create_backup(overriding);
    lose_disks(&mut simulation, overriding.into(), DiskLoss::MarkedRollback)?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_report(overriding).unwrap().is_awaiting_floor);
    Ok(())
}

/// Only validator 3 holds the watermarks of the lost disks, and it does not answer the overrides.
#[test]
fn an_override_without_the_intact_peers_answer_survives_a_restart() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, lost) = (start_network(scenario, 30_000)?, ValidatorSet::from(0..3));
    lose_disks(&mut simulation, lost, DiskLoss::Wipe)?;
    simulation.run_for(10_000)?;
    let (all, slot) = (simulation.get_all(), simulation.get_tip());
    for overriding in [0..1, 1..2].map(ValidatorSet::from) {
        let pause = simulation.start_fault(Fault::Pause((3..4).into()))?;
        simulation.run_with_fault(Fault::Crash(overriding, Crash::Kill), 100)?;
        simulation.override_signing_floor(overriding, slot)?;
        simulation.wait_for_signing(overriding, 10_000)?;
        simulation.end_fault(pause)?;
    }
    simulation.wait_for_signing(all, 60_000)?;
    simulation.run_with_fault(Fault::Crash(all, Crash::Kill), 100)?;
    simulation.wait_for_signing(all, 60_000)?;
    simulation.require_full_recovery()
}

/// Restarts `overriding` and applies the override while validator 3 is paused.
fn override_without_intact_peer(
    simulation: &mut Simulation,
    overriding: ValidatorSet,
    slot: Slot,
) -> Verdict {
    let pause = simulation.start_fault(Fault::Pause((3..4).into()))?;
    simulation.run_with_fault(Fault::Crash(overriding, Crash::Kill), 100)?;
    simulation.override_signing_floor(overriding, slot)?;
    simulation.run_for(8_000)?;
    for validator in overriding.iter() {
        assert!(!simulation.get_report(validator).unwrap().is_awaiting_floor);
    }
    simulation.end_fault(pause)
}

/// Only validator 3 holds the watermark of the first override, and it answers the second one late.
#[test]
fn a_watermark_of_a_forgotten_override_halts_a_restart_until_the_next_override() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, lost) = (start_network(scenario, 30_000)?, ValidatorSet::from(0..3));
    lose_disks(&mut simulation, lost, DiskLoss::Wipe)?;
    simulation.run_for(10_000)?;
    (lost.iter()).for_each(|validator| simulation.create_backup(validator));
    let (first, slot) = (ValidatorSet::from(0..1), simulation.get_tip());
    let restart = Fault::Crash(first, Crash::Kill);
    simulation.override_signing_floor(first, slot)?;
    // Each start advances the watermark.
    for _ in 0..40 {
        simulation.run_for(1_000)?;
        simulation.run_with_fault(restart.clone(), 100)?;
    }
    let pause = simulation.start_fault(Fault::Pause((3..4).into()))?;
    lose_disks(&mut simulation, lost, DiskLoss::MarkedRollback)?;
    override_without_intact_peer(&mut simulation, first, slot)?;
    simulation.end_fault(pause)?;
    simulation.run_with_fault(restart, 100)?;
    simulation.override_signing_floor((1..2).into(), slot)?;
    assert_eq!(simulation.count_slots(20_000)?, 0);
    simulation.override_signing_floor(first, slot)?;
    simulation.wait_for_signing(simulation.get_all(), 60_000)?;
    simulation.require_full_recovery()
}

#[test]
fn a_late_answer_from_a_later_chain_revokes_an_override() -> Verdict {
    [false, true].into_iter().try_for_each(require_revocation)
}

/// A quorum returns to backups of its override's slot, and the intact validator answers late.
#[test]
fn an_override_does_not_apply_to_a_later_restore_of_its_slot() -> Verdict {
    // The intact validator is within a window of that slot, or beyond it.
    for slot_count in [4, 40] {
        let mut scenario = Scenario::new(1, 4);
        scenario.parameters.window = 8;
        let (mut simulation, lost) = (start_network(scenario, 3_000)?, ValidatorSet::from(0..3));
        let slot = halt_by_two_lost_disks(&mut simulation)?;
        (lost.iter()).for_each(|validator| simulation.create_backup(validator));
        simulation.override_signing_floor(lost, slot)?;
        simulation.run_until("the chain resumes", 60_000, |simulation| {
            simulation.get_tip() >= slot + slot_count
        })?;
        let partition = simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
        lose_disks(&mut simulation, lost, DiskLoss::MarkedRollback)?;
        simulation.run_for(10_000)?;
        simulation.end_fault(partition)?;
        simulation.run_for(10_000)?;
        assert_awaiting_floor(&simulation, lost);
    }
    Ok(())
}

#[test]
fn an_override_does_not_apply_to_a_later_loss_in_the_same_process() -> Verdict {
    let (mut simulation, intact) = (
        start_network(Scenario::new(1, 4), 3_000)?,
        ValidatorIndex(0),
    );
    let slot = halt_by_two_lost_disks(&mut simulation)?;
    simulation.override_signing_floor(intact.into(), slot)?;
    for is_duplicated in [true, false] {
        simulation.report_duplicate_key(intact, is_duplicated);
        simulation.run_for(2_000)?;
    }
    assert!(simulation.get_report(intact).unwrap().is_awaiting_floor);
    Ok(())
}

#[test]
fn an_override_lifts_a_floor_that_is_already_set() -> Verdict {
    let (mut simulation, first) = (
        start_network(Scenario::new(1, 4), 3_000)?,
        ValidatorIndex(2),
    );
    lose_disks(&mut simulation, first.into(), DiskLoss::Wipe)?;
    simulation.run_for(5_000)?;
    lose_disks(&mut simulation, (3..4).into(), DiskLoss::Wipe)?;
    simulation.run_for(5_000)?;
    let slot = simulation.get_tip();
    assert!(simulation.get_report(first).unwrap().signing_floor > slot);
    simulation.override_signing_floor(first.into(), slot)?;
    simulation.wait_for_signing(simulation.get_all(), 60_000)?;
    simulation.require_full_recovery()
}

/// The overriding validator syncs a few slots of the forgotten chain from a newer backup, and restarts.
#[test]
fn a_sync_and_a_restart_do_not_prevent_the_revocation() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 16;
    let (mut simulation, lost) = (start_network(scenario, 3_000)?, ValidatorSet::from(0..3));
    let (newer, overriding) = (ValidatorIndex(0), ValidatorIndex(2));
    (lost.iter()).for_each(|validator| simulation.create_backup(validator));
    simulation.run_for(2_000)?;
    simulation.create_backup(newer);
    simulation.run_for(15_000)?;

    let outage = simulation.start_fault(Fault::Crash((3..4).into(), Crash::Kill))?;
    let crash = simulation.start_fault(Fault::Crash(lost, Crash::Kill))?;
    lose_disks(&mut simulation, lost, DiskLoss::MarkedRollback)?;
    simulation.lose_disk(newer, DiskLoss::Wipe)?;
    simulation.end_fault(crash)?;
    simulation.run_for(8_000)?;
    let slot = simulation.get_lowest_finalized(overriding.into());
    simulation.override_signing_floor(overriding.into(), slot)?;
    lose_disks(&mut simulation, newer.into(), DiskLoss::MarkedRollback)?;
    simulation.run_for(20_000)?;
    let report = simulation.get_report(overriding).unwrap();
    assert!(
        !report.is_awaiting_floor && report.finalized > slot,
        "{slot}: {report:?}"
    );
    simulation.run_with_fault(Fault::Crash(overriding.into(), Crash::Kill), 100)?;
    simulation.end_fault(outage)?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_report(overriding).unwrap().is_awaiting_floor);
    Ok(())
}

#[test]
fn a_long_outage_just_after_an_override_sets_no_floor() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, stopped) = (start_network(scenario, 3_000)?, ValidatorIndex(2));
    let slot = halt_by_two_lost_disks(&mut simulation)?;
    let stop_validators = |validators| Fault::Crash(validators, Crash::Kill);
    let outage = simulation.start_fault(stop_validators((0..1).into()))?;
    simulation.override_signing_floor((2..4).into(), slot)?;
    let has_resumed = |simulation: &Simulation| simulation.get_tip() > slot;
    simulation.run_until("the chain resumes", 60_000, has_resumed)?;
    simulation.end_fault(outage)?;
    let outage = simulation.start_fault(stop_validators(stopped.into()))?;
    assert!(simulation.count_slots(20_000)? > 16);
    simulation.start_fault(stop_validators((0..1).into()))?;
    simulation.end_fault(outage)?;
    simulation.run_for(20_000)?;
    let report = simulation.get_report(stopped).unwrap();
    assert!(!report.is_awaiting_floor, "an intact disk awaits a floor");
    assert!(simulation.count_slots(5_000)? > 0);
    Ok(())
}

/// KB235. The validator stops before its first block. At its return the peers' cold stores have the
/// next blocks and are down, so a state would arrive before them.
#[test]
fn a_state_sync_skips_no_block_that_can_confirm_an_override() -> Verdict {
    let mut scenario =
        configure_validators(Scenario::new(1, 4), |config| config.max_replayed_slots = 0);
    scenario.parameters.window = 8;
    scenario.parameters.deduplication_window_ms = Some(5_000);
    scenario.local_budget_bytes = Some(0);
    let (mut simulation, stopped) = (start_network(scenario, 3_000)?, ValidatorIndex(2));
    let slot = halt_by_two_lost_disks(&mut simulation)?;
    let isolation =
        simulation.start_fault(Fault::Partition(stopped.into(), LinkEffect::Disconnect))?;
    simulation.override_signing_floor((2..4).into(), slot)?;
    simulation.run_for(500)?;
    let outage = simulation.start_fault(Fault::Crash(stopped.into(), Crash::Kill))?;
    simulation.end_fault(isolation)?;
    simulation.run_for(90_000)?;
    let status = simulation.get_storage_status(ValidatorIndex(0)).unwrap();
    assert!(status.last_cold_slot > slot + 16);

    let store_outage = simulation.start_fault(Fault::ColdStoreOutage(simulation.get_all()))?;
    simulation.end_fault(outage)?;
    simulation.start_fault(Fault::Crash((0..1).into(), Crash::Kill))?;
    simulation.run_for(5_000)?;
    simulation.end_fault(store_outage)?;
    simulation.run_for(30_000)?;
    let report = simulation.get_report(stopped).unwrap();
    assert!(!report.is_awaiting_floor, "an intact disk awaits a floor");
    assert!(simulation.count_slots(5_000)? > 0);
    Ok(())
}

/// Three validators return to backups of an override's slot, and an operator repeats the override.
fn require_revocation(has_restarts: bool) -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, lost) = (start_network(scenario, 3_000)?, ValidatorSet::from(0..3));
    let (slot, overriding) = (halt_by_two_lost_disks(&mut simulation)?, ValidatorIndex(2));
    (lost.iter()).for_each(|validator| simulation.create_backup(validator));
    simulation.override_signing_floor(overriding.into(), slot)?;
    simulation.run_for(8_000)?;

    let crash = simulation.start_fault(Fault::Crash((3..4).into(), Crash::Kill))?;
    lose_disks(&mut simulation, lost, DiskLoss::MarkedRollback)?;
    override_without_intact_peer(&mut simulation, overriding.into(), slot)?;
    if has_restarts {
        // The watermark then exceeds that of the first override, and proves no rollback.
        for _ in 0..150 {
            override_without_intact_peer(&mut simulation, overriding.into(), Slot(0))?;
        }
    }
    simulation.end_fault(crash)?;
    simulation.run_for(10_000)?;
    assert!(simulation.get_report(overriding).unwrap().is_awaiting_floor);
    Ok(())
}

/// KB1100: every cold store holds a floor of an abandoned chain, far beyond the slot of the override.
fn override_below_abandoned_floor(floor: Slot) -> Verdict<Simulation> {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.witnessed_position.signing_floor = floor
    });
    scenario.parameters.window = 8;
    let mut simulation = Simulation::start(scenario)?;
    let all = simulation.get_all();
    assert_eq!(simulation.count_slots(5_000)?, 0);
    simulation.override_signing_floor(all, Slot(0))?;
    simulation.wait_for_signing(all, 60_000)?;
    // The WAL no longer holds the override's record.
    simulation.run_for(120_000)?;
    Ok(simulation)
}

#[test]
fn a_floor_of_an_abandoned_chain_does_not_silence_a_later_restart() -> Verdict {
    let mut simulation = override_below_abandoned_floor(Slot(100_000))?;
    simulation.run_with_fault(Fault::Crash((0..1).into(), Crash::Kill), 10_000)?;
    simulation.wait_for_signing(simulation.get_all(), 60_000)?;
    simulation.require_full_recovery()
}

#[test]
fn a_floor_of_an_abandoned_chain_does_not_silence_a_replaced_disk() -> Verdict {
    let (mut simulation, replaced) = (
        override_below_abandoned_floor(Slot(100_000))?,
        ValidatorIndex(0),
    );
    lose_disks(&mut simulation, replaced.into(), DiskLoss::Wipe)?;
    simulation.run_for(30_000)?;
    simulation.run_with_fault(Fault::Crash(replaced.into(), Crash::PowerLoss), 10_000)?;
    simulation.run_for(10_000)?;
    // The quorum now needs the replaced validator.
    let crash = simulation.start_fault(Fault::Crash((1..2).into(), Crash::Kill))?;
    assert!(simulation.count_slots(20_000)? > 40);
    simulation.end_fault(crash)?;
    simulation.require_full_recovery()
}

/// Three windows below it, the abandoned floor equals the position of an override of release 0.4.0.
#[test]
fn a_restart_just_below_the_floor_of_an_abandoned_chain_sets_no_floor() -> Verdict {
    const FLOOR: Slot = Slot(1_000);
    for has_replaced_disk in [false, true] {
        let mut simulation = override_below_abandoned_floor(FLOOR)?;
        if has_replaced_disk {
            lose_disks(&mut simulation, (0..1).into(), DiskLoss::Wipe)?;
        }
        simulation.run_until("the floor is near", 200_000, |simulation| {
            simulation.get_tip() + 3 * 8 >= FLOOR
        })?;
        let floor_count = simulation.get_event_count(Event::SigningFloorSet);
        simulation.run_with_fault(Fault::Crash((0..1).into(), Crash::Kill), 5_000)?;
        simulation.wait_for_signing(simulation.get_all(), 60_000)?;
        assert_eq!(
            simulation.get_event_count(Event::SigningFloorSet),
            floor_count
        );
    }
    Ok(())
}
