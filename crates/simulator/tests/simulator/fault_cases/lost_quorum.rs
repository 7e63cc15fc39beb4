//! A quorum of the current or of an ended validator set loses its state.

use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, PlannedChange, Scenario, Selector,
    Simulation, ValidatorSet, Verdict,
};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Hash, Slot, ValidatorIndex};

use crate::support::{Steps, configure_validators, drop_selected, start_network};

/// All of `validators` stop before the first one starts again.
fn lose_disks(simulation: &mut Simulation, validators: ValidatorSet, loss: DiskLoss) -> Verdict {
    let crash = simulation.start_fault(Fault::Crash(validators, Crash::Kill))?;
    (validators.iter()).try_for_each(|validator| simulation.lose_disk(validator, loss))?;
    simulation.end_fault(crash)
}

fn assert_awaiting_floor(simulation: &Simulation, validators: ValidatorSet) {
    for validator in validators.iter() {
        let report = simulation.get_report(validator).unwrap();
        assert!(report.is_awaiting_floor && !report.is_ready, "{report:?}");
    }
}

/// Three of four validators hear only each other after their loss, and later the intact one too.
fn lose_current_quorum(scenario: Scenario, loss: DiskLoss) -> Verdict {
    let (mut simulation, lost) = (start_network(scenario, 2_000)?, ValidatorSet::from(0..3));
    (lost.iter()).for_each(|validator| simulation.create_backup(validator));
    simulation.run_for(3_000)?;
    let partition = simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
    lose_disks(&mut simulation, lost, loss)?;
    simulation.run_for(10_000)?;
    simulation.end_fault(partition)?;
    assert_eq!(simulation.count_slots(10_000)?, 0);
    assert_awaiting_floor(&simulation, lost);
    Ok(())
}

pub fn wipe_current_quorum(scenario: Scenario) -> Verdict {
    lose_current_quorum(scenario, DiskLoss::Wipe)
}

#[test]
fn a_quorum_of_lost_disks_halts() -> Verdict {
    [DiskLoss::Wipe, DiskLoss::MarkedRollback]
        .into_iter()
        .try_for_each(|loss| lose_current_quorum(Scenario::new(1, 4), loss))
}

/// An open bug: `journal/bugs/kb31-fork-by-an-ended-set.md`.
#[test]
#[should_panic(expected = "invariant: Agreement")]
fn a_quorum_of_unmarked_snapshots_halts() {
    lose_current_quorum(Scenario::new(1, 4), DiskLoss::Rollback).unwrap();
}

#[test]
fn a_quorum_of_unmarked_snapshots_waits_for_a_late_intact_peer() -> Verdict {
    require_wait_for_intact_peer(0)
}

#[test]
fn a_slow_start_does_not_shorten_the_wait_for_an_intact_peer() -> Verdict {
    require_wait_for_intact_peer(6_000)
}

/// Three snapshots connect `isolation_ms` after their start, and the intact validator 3 s later.
fn require_wait_for_intact_peer(isolation_ms: u64) -> Verdict {
    let (mut simulation, lost) = (
        start_network(Scenario::new(1, 4), 2_000)?,
        ValidatorSet::from(0..3),
    );
    (lost.iter()).for_each(|validator| simulation.create_backup(validator));
    simulation.run_for(20_000)?;
    let partition = simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
    let mut isolations = Vec::new();
    for validator in lost.iter() {
        let fault = Fault::Partition(validator.into(), LinkEffect::Disconnect);
        isolations.push(simulation.start_fault(fault)?);
    }
    lose_disks(&mut simulation, lost, DiskLoss::Rollback)?;
    simulation.run_for(isolation_ms)?;
    (isolations.into_iter()).try_for_each(|isolation| simulation.end_fault(isolation))?;
    simulation.run_for(3_000)?;
    simulation.end_fault(partition)?;
    assert_eq!(simulation.count_slots(10_000)?, 0);
    assert_awaiting_floor(&simulation, lost);
    Ok(())
}

#[test]
fn a_restarted_quorum_resumes_without_the_remaining_peer() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    simulation.start_fault(Fault::Crash((3..4).into(), Crash::Kill))?;
    simulation.run_with_fault(Fault::Crash((0..3).into(), Crash::Kill), 120_000)?;
    assert!(simulation.count_slots(8_000)? > 0);
    Ok(())
}

/// The lost validators are a quorum of the genesis, and `f` of the grown set.
#[test]
fn a_lost_quorum_of_an_ended_set_signs_nothing_and_then_follows_the_real_chain() -> Verdict {
    for (genesis_count, added_count, lost_count) in [(4, 6, 3), (1, 3, 1)] {
        for loss in [DiskLoss::Wipe, DiskLoss::MarkedRollback] {
            let mut scenario = Scenario::new(1, genesis_count);
            scenario.parameters.window = 8;
            let mut simulation = start_network(scenario.with_changes(added_count), 2_000)?;
            let (lost, genesis) = (ValidatorSet::from(0..lost_count), 0..genesis_count);
            (lost.iter()).for_each(|validator| simulation.create_backup(validator));
            let growth = PlannedChange::ReplaceValidators {
                added_count,
                removed_count: 0,
            };
            simulation.plan_change(0, growth);
            simulation.require_planned_changes()?;
            simulation.require_full_recovery()?;

            let intact = ValidatorSet::from(genesis) - lost;
            let disconnection = simulation.start_fault(Fault::Link {
                from: intact,
                to: lost,
                effect: LinkEffect::Disconnect,
            })?;
            lose_disks(&mut simulation, lost, loss)?;
            assert!(simulation.count_slots(10_000)? > 0);
            assert_awaiting_floor(&simulation, lost);

            simulation.set_bootstrap_peers();
            simulation.run_with_fault(Fault::Crash(lost, Crash::Kill), 100)?;
            simulation.wait_for_catch_up(lost, 60_000)?;
            simulation.end_fault(disconnection)?;
            simulation.wait_for_signing(lost, 60_000)?;
            simulation.require_full_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn a_single_validator_awaits_its_trusted_configuration() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 1), 2_000)?;
    simulation.set_trusted_configuration(TrustedConfiguration {
        number: 1,
        hash: Hash([1; 32]),
    });
    simulation.run_with_fault(Fault::Crash(simulation.get_all(), Crash::Kill), 100)?;
    simulation.run_for(1_000)?;
    assert_eq!(simulation.count_slots(5_000)?, 0);
    assert!(!simulation.get_report(ValidatorIndex(0)).unwrap().is_ready);
    Ok(())
}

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

/// An open bug: `journal/bugs/kb235-restart-revokes-an-override.md`.
#[test]
#[should_panic = "an intact disk awaits a floor"]
fn a_long_outage_just_after_an_override_sets_no_floor() {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.window = 8;
    let (mut simulation, stopped) = (start_network(scenario, 3_000).unwrap(), ValidatorIndex(2));
    let slot = halt_by_two_lost_disks(&mut simulation).unwrap();
    let stop_validators = |validators| Fault::Crash(validators, Crash::Kill);
    let outage = simulation
        .start_fault(stop_validators((0..1).into()))
        .unwrap();
    simulation
        .override_signing_floor((2..4).into(), slot)
        .unwrap();
    let has_resumed = |simulation: &Simulation| simulation.get_tip() > slot;
    simulation
        .run_until("the chain resumes", 60_000, has_resumed)
        .unwrap();
    simulation.end_fault(outage).unwrap();
    let outage = simulation
        .start_fault(stop_validators(stopped.into()))
        .unwrap();
    assert!(simulation.count_slots(20_000).unwrap() > 16);
    simulation
        .start_fault(stop_validators((0..1).into()))
        .unwrap();
    simulation.end_fault(outage).unwrap();
    simulation.run_for(20_000).unwrap();
    let report = simulation.get_report(stopped).unwrap();
    assert!(!report.is_awaiting_floor, "an intact disk awaits a floor");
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

#[test]
fn a_validator_reports_a_certificate_whose_block_was_on_lost_disks_only() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    let (lost, laggard) = (ValidatorSet::from(0..3), ValidatorIndex(3));
    assert!(
        !simulation
            .get_report(ValidatorIndex(0))
            .unwrap()
            .is_next_block_missing
    );
    let blocks = Selector::new(&[MessageClass::Proposal, MessageClass::Data]);
    let drop = simulation.start_fault(drop_selected(lost, laggard.into(), blocks))?;
    simulation.run_until("a block is missing", 5_000, |simulation| {
        simulation
            .get_report(laggard)
            .unwrap()
            .is_next_block_missing
    })?;
    lose_disks(&mut simulation, lost, DiskLoss::Wipe)?;
    simulation.end_fault(drop)?;
    simulation.run_for(10_000)?;
    assert!(
        simulation
            .get_report(laggard)
            .unwrap()
            .is_next_block_missing
    );
    Ok(())
}
