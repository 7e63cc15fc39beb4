//! A quorum of the current or of an ended validator set loses its state.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, PlannedChange, Scenario, Selector,
    Simulation, ValidatorSet, Verdict,
};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Hash, ValidatorIndex};

use crate::support::{Steps, drop_selected, start_network};

/// All of `validators` stop before the first one starts again.
pub fn lose_disks(
    simulation: &mut Simulation,
    validators: ValidatorSet,
    loss: DiskLoss,
) -> Verdict {
    let crash = simulation.start_fault(Fault::Crash(validators, Crash::Kill))?;
    (validators.iter()).try_for_each(|validator| simulation.lose_disk(validator, loss))?;
    simulation.end_fault(crash)
}

pub fn assert_awaiting_floor(simulation: &Simulation, validators: ValidatorSet) {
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

pub fn restore_snapshots_of_current_quorum(scenario: Scenario) -> Verdict {
    lose_current_quorum(scenario, DiskLoss::Rollback)
}

pub fn restore_volumes_of_current_quorum(scenario: Scenario) -> Verdict {
    lose_current_quorum(scenario, DiskLoss::VolumeRollback)
}

#[test]
fn a_quorum_of_unmarked_snapshots_halts() -> Verdict {
    restore_snapshots_of_current_quorum(Scenario::new(1, 4))
}

#[test]
fn a_quorum_of_rolled_back_volumes_halts() -> Verdict {
    restore_volumes_of_current_quorum(Scenario::new(1, 4))
}

/// The only validator that saw later votes has forgotten them, and knows that.
#[test]
fn snapshots_of_a_quorum_halt_beside_a_validator_that_lost_its_state() -> Verdict {
    for loss in [DiskLoss::Wipe, DiskLoss::VolumeRollback] {
        let (mut simulation, quorum) = (
            start_network(Scenario::new(1, 4), 2_000)?,
            ValidatorSet::from(0..3),
        );
        (simulation.get_all().iter()).for_each(|validator| simulation.create_backup(validator));
        simulation.run_for(30_000)?;
        let partition = simulation.start_fault(Fault::Partition(quorum, LinkEffect::Disconnect))?;
        simulation.lose_disk(ValidatorIndex(3), loss)?;
        lose_disks(&mut simulation, quorum, DiskLoss::Rollback)?;
        simulation.end_fault(partition)?;
        require_no_signature(&mut simulation, quorum, 30_000)?;
    }
    Ok(())
}

/// Requires that `validators` sign nothing and answer no client for `duration_ms`.
fn require_no_signature(
    simulation: &mut Simulation,
    validators: ValidatorSet,
    duration_ms: u64,
) -> Verdict {
    for _ in 0..duration_ms / 1_000 {
        simulation.run_for(1_000)?;
        for validator in validators.iter() {
            let report = simulation.get_report(validator).unwrap();
            assert!(
                !report.signing_state.is_signing() && !report.is_ready,
                "{report:?}"
            );
        }
    }
    Ok(())
}

/// The delay exceeds every timeout of the protocol, and the hour of S8.
#[test]
fn snapshots_of_a_current_quorum_halt_however_late_the_intact_peer() -> Verdict {
    for (validator_count, lost_count, delay_ms) in
        [(4, 3, 4_000_000), (7, 5, 60_000), (7, 6, 60_000)]
    {
        let mut simulation = start_network(Scenario::new(1, validator_count), 2_000)?;
        let lost = ValidatorSet::from(0..lost_count);
        (lost.iter()).for_each(|validator| simulation.create_backup(validator));
        simulation.run_for(3_000)?;
        simulation.set_load_running(false);
        let partition = simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
        lose_disks(&mut simulation, lost, DiskLoss::Rollback)?;
        require_no_signature(&mut simulation, lost, delay_ms / 2)?;
        // A process that has not signed leaves no record for the next one.
        simulation.run_with_fault(Fault::Crash(lost, Crash::Kill), 100)?;
        require_no_signature(&mut simulation, lost, delay_ms / 2)?;
        simulation.end_fault(partition)?;
        assert_eq!(simulation.count_slots(10_000)?, 0);
        assert_awaiting_floor(&simulation, lost);
    }
    Ok(())
}

/// Returns a network that has grown from `genesis_count` validators, with backups from before that.
fn grow_after_backups(genesis_count: usize, added_count: usize) -> Verdict<Simulation> {
    let mut scenario = Scenario::new(1, genesis_count);
    scenario.parameters.window = 8;
    let mut simulation = start_network(scenario.with_changes(added_count), 2_000)?;
    (ValidatorSet::from(0..genesis_count).iter())
        .for_each(|validator| simulation.create_backup(validator));
    let growth = PlannedChange::ReplaceValidators {
        added_count,
        removed_count: 0,
    };
    simulation.plan_change(0, growth);
    simulation.require_planned_changes()?;
    simulation.require_full_recovery().map(|()| simulation)
}

#[test]
fn snapshots_of_an_ended_quorum_sign_nothing_however_late_the_intact_peer() -> Verdict {
    let (mut simulation, lost) = (grow_after_backups(4, 6)?, ValidatorSet::from(0..3));
    let partition = simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
    lose_disks(&mut simulation, lost, DiskLoss::Rollback)?;
    let tip = simulation.get_tip();
    require_no_signature(&mut simulation, lost, 60_000)?;
    assert!(simulation.get_tip() > tip);
    simulation.end_fault(partition)?;
    simulation.wait_for_signing(lost, 60_000)?;
    assert_eq!(simulation.get_event_count(Event::SigningFloorSet), 3);
    simulation.require_full_recovery()
}

/// No peer that the snapshots know is intact, so only the age of their last block stops them.
#[test]
fn old_snapshots_of_a_whole_ended_set_sign_nothing() -> Verdict {
    let (mut simulation, lost) = (grow_after_backups(1, 3)?, ValidatorSet::from(0..1));
    simulation.set_load_running(false);
    simulation.run_with_fault(Fault::Crash(simulation.get_all(), Crash::Kill), 3_700_000)?;
    simulation.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
    lose_disks(&mut simulation, lost, DiskLoss::Rollback)?;
    require_no_signature(&mut simulation, lost, 20_000)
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
            let mut simulation = grow_after_backups(genesis_count, added_count)?;
            let (lost, genesis) = (ValidatorSet::from(0..lost_count), 0..genesis_count);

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
