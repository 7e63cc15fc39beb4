//! Disks lose power, data or space.

use delmora_core::Event;
use delmora_simulator::{Crash, DiskFault, DiskLoss, Fault, Scenario, Simulation, Store, Verdict};
use delmora_types::{Slot, ValidatorIndex};
use strum::VariantArray;

use crate::support::{
    Steps, configure_validators, create_scenario, start_default_network, start_network,
};

const FAULTY: ValidatorIndex = ValidatorIndex(0);

/// The quorum needs the faulty validator, so it restarts inside open views. Small segments make many syncs
/// create a file.
#[test]
fn power_loss_during_writes_and_recovery_never_yields_a_conflicting_signature() -> Verdict {
    let mut scenario = create_scenario();
    (
        scenario.wal_segment_bytes,
        scenario.parameters.window,
        scenario.parameters.backup_views,
    ) = (256, 4, 1);
    let mut simulation = start_network(scenario, 1_000)?;
    simulation.start_fault(Fault::Crash(
        simulation.get_minority(1) - FAULTY.into(),
        Crash::Kill,
    ))?;
    simulation.start_fault(Fault::SlowDisk {
        validators: FAULTY.into(),
        delay_ms: 30,
    })?;
    for uptime_ms in 0..600 {
        simulation.run_for(uptime_ms)?;
        simulation.run_with_fault(Fault::Crash(FAULTY.into(), Crash::PowerLoss), 1)?;
    }
    let injections = simulation.get_summary().injections;
    assert!(
        injections["crash_in_wal_sync"].count > 20
            && injections["power_loss_in_recovery"].count > 20,
        "{injections:?}"
    );
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    simulation.require_full_recovery()
}

#[test]
fn block_survives_a_power_loss_of_all_validators_just_after_it_is_published() -> Verdict {
    for max_leader_timeout_ms in [8_000, 0] {
        let mut scenario = configure_validators(create_scenario(), |config| {
            config.max_leader_timeout_ms = max_leader_timeout_ms
        });
        scenario.parameters.window = 4;
        let mut simulation = start_network(scenario, 0)?;
        let all = simulation.get_all();
        for _ in 0..10 {
            let slot = simulation.get_tip().next();
            simulation.run_until("a validator publishes a block", 10_000, |simulation| {
                all.iter()
                    .any(|validator| simulation.get_lowest_finalized(validator.into()) >= slot)
            })?;
            simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
            simulation.wait_for_catch_up(all, 10_000)?;
        }
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// While one of four validators is below its floor, the early timeouts of another end every leader view.
#[test]
fn a_validator_below_its_floor_does_not_make_the_others_wait_for_their_deadlines() {
    let mut scenario = Scenario::new(1, 4);
    scenario.configs[1].max_leader_timeout_ms = 0;
    let mut simulation = start_network(scenario, 3_000).unwrap();
    simulation.lose_disk(FAULTY, DiskLoss::Wipe).unwrap();
    simulation.run_for(5_000).unwrap();
    let slot_count = simulation.count_slots(20_000).unwrap();
    assert!(simulation.get_report(FAULTY).unwrap().signing_floor > simulation.get_tip());
    assert!(slot_count >= 76, "{slot_count} of 80 slots are finalized");
    simulation.require_full_recovery().unwrap();
}

/// Requires that the faulty validator sets a floor above all that it signed, signs nothing until the chain
/// reaches that floor, and is ready only once it has caught up.
fn require_recovery_through_floor(simulation: &mut Simulation) -> Verdict {
    let (highest_signed, tip) = (simulation.get_highest_signed(FAULTY), simulation.get_tip());
    simulation.run_until("the faulty validator sets a floor", 60_000, |simulation| {
        let report = simulation.get_report(FAULTY).unwrap();
        assert!(
            !report.is_ready || report.finalized + 1 >= tip,
            "ready at slot {} of {tip}",
            report.finalized
        );
        report.signing_floor > highest_signed
    })?;
    let floor = simulation.get_report(FAULTY).unwrap().signing_floor;
    simulation.run_until("the faulty validator signs again", 60_000, |simulation| {
        simulation.get_highest_signed(FAULTY) > highest_signed
    })?;
    assert!(simulation.get_highest_signed(FAULTY) > floor);
    simulation.require_full_recovery()
}

#[test]
fn validator_with_a_flipped_wal_byte_never_votes_past_the_damage() -> Verdict {
    let mut simulation = start_default_network()?;
    let crash = simulation.start_fault(Fault::Crash(FAULTY.into(), Crash::Kill))?;
    // One flip may hit padding or a pruned record.
    for _ in 0..16 {
        simulation.lose_disk(FAULTY, DiskLoss::Damage(Store::Wal, DiskFault::FlippedByte))?;
    }
    simulation.end_fault(crash)?;
    assert_eq!(simulation.get_event_count(Event::StateLost), 1);
    require_recovery_through_floor(&mut simulation)
}

#[test]
fn damaged_archive_slot_is_repaired_from_peers() -> Verdict {
    let mut simulation = start_network(create_scenario(), 20_000)?;
    simulation.damage_archive(FAULTY, Slot(3));
    simulation.require_full_recovery()?;
    assert_eq!(simulation.get_event_count(Event::BlockRepaired), 1);
    Ok(())
}

#[test]
fn wiped_or_restored_validator_catches_up_before_it_votes_or_answers() -> Verdict {
    for loss in [DiskLoss::Wipe, DiskLoss::Rollback] {
        let mut simulation = start_default_network()?;
        simulation.create_backup(FAULTY);
        simulation.run_for(20_000)?;
        simulation.lose_disk(FAULTY, loss)?;
        require_recovery_through_floor(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn finality_halts_while_more_than_f_disks_are_full_and_resumes_with_nothing_lost() -> Verdict {
    let mut simulation = start_default_network()?;
    let fault = simulation.start_fault(Fault::FullDisk(simulation.get_minority(1)))?;
    simulation.run_for(1_000)?;
    assert_eq!(simulation.count_slots(20_000)?, 0);
    simulation.end_fault(fault)?;
    simulation.wait_for_next_block(3_000)?;
    simulation.require_full_recovery()
}

/// Returns a network whose archives have several segments, most of them in the cold stores.
fn start_network_with_small_files() -> Verdict<Simulation> {
    let mut scenario = create_scenario();
    scenario.parameters.window = 4;
    (scenario.slots_per_segment, scenario.index_options) =
        (4, delmora_storage::IndexOptions::SMALL);
    let mut simulation = start_network(scenario, 0)?;
    simulation.run_until("a segment is in the cold store", 120_000, |simulation| {
        simulation
            .get_storage_status(ValidatorIndex(0))
            .unwrap()
            .last_cold_slot
            > Slot(0)
    })?;
    Ok(simulation)
}

#[test]
fn validator_recovers_from_each_disk_fault_in_each_store() -> Verdict {
    for &store in Store::VARIANTS {
        let mut simulation = start_network_with_small_files()?;
        for &fault in DiskFault::VARIANTS {
            match store {
                Store::Wal | Store::Archive => {
                    simulation.lose_disk(ValidatorIndex(0), DiskLoss::Damage(store, fault))?
                }
                Store::Index | Store::ColdStore => {
                    simulation.inject_disk_fault(ValidatorIndex(0), store, fault)
                }
            }
            simulation.run_for(3_000)?;
            simulation.require_full_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn failed_writes_and_fsyncs_on_all_validators_lose_nothing_in_a_power_loss() -> Verdict {
    let mut simulation = start_network_with_small_files()?;
    let all = simulation.get_all();
    for fault in [DiskFault::FailedWrite, DiskFault::FailedSync].repeat(5) {
        for validator in all.iter() {
            (Store::VARIANTS.iter())
                .for_each(|store| simulation.inject_disk_fault(validator, *store, fault));
        }
        simulation.run_for(2_000)?;
        simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
        simulation.require_full_recovery()?;
    }
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    Ok(())
}

#[test]
fn read_outages_on_all_validators_lose_nothing() -> Verdict {
    let mut simulation = start_network_with_small_files()?;
    let all = simulation.get_all();
    for &store in Store::VARIANTS {
        (all.iter()).for_each(|validator| simulation.start_read_outage(validator, store, 5_000));
        simulation.run_for(6_000)?;
        simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
        simulation.require_full_recovery()?;
    }
    simulation.run_for(120_000)?;
    for validator in all.iter() {
        let status = simulation.get_storage_status(validator).unwrap();
        assert_eq!(status.missing_slot_count, 0);
    }
    assert_eq!(simulation.get_event_count(Event::StateLost), 0);
    Ok(())
}

#[test]
fn outage_of_all_cold_stores_delays_no_slot() -> Verdict {
    let mut simulation = start_network_with_small_files()?;
    let expected_count = simulation.count_slots(30_000)?;
    simulation.start_fault(Fault::ColdStoreOutage(simulation.get_all()))?;
    assert!(simulation.count_slots(30_000)? + 1 >= expected_count);
    let status = simulation.get_storage_status(ValidatorIndex(0)).unwrap();
    assert!(status.cold_store.unwrap().error.is_some());
    simulation.require_full_recovery()
}
