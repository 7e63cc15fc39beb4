//! The failure detector (L7) and impairments (L8), with the reference round trips.

use delmora_core::Event;
use delmora_simulator::{
    Crash, Fault, LinkEffect, Misbehavior, Scenario, Simulation, ValidatorSet, Verdict,
};
use delmora_types::api::Impairment;
use delmora_types::{Slot, ValidatorIndex, View};

use crate::support::{SLOT_MS, Steps, create_scenario, start_network};

fn create_wide_area_scenario() -> Scenario {
    Scenario {
        bank_load: None,
        ..Scenario::new_reference(1, create_scenario().validator_count.max(16))
    }
}

fn start_wide_area_network() -> Verdict<Simulation> {
    start_network(create_wide_area_scenario(), 4_000)
}

fn list_impaired(simulation: &Simulation, impairment: Impairment) -> ValidatorSet {
    (simulation.get_all().iter())
        .filter(|validator| simulation.get_impairment(*validator) == Some(impairment))
        .collect()
}

fn list_unresponsive(simulation: &Simulation, observer: ValidatorIndex) -> ValidatorSet {
    let peers = simulation.get_report(observer).unwrap().peers.into_iter();
    (peers.filter(|peer| !peer.is_responsive))
        .map(|peer| peer.validator)
        .collect()
}

fn drop_messages(from: ValidatorSet, to: ValidatorSet) -> Fault {
    let effect = LinkEffect::Drop;
    Fault::Link { from, to, effect }
}

/// Runs for `duration_ms`, and returns the view and the proposer of each block of that time.
fn list_blocks(
    simulation: &mut Simulation,
    duration_ms: u64,
) -> Verdict<Vec<(View, ValidatorIndex)>> {
    let first = simulation.get_tip().next();
    simulation.run_for(duration_ms)?;
    let blocks = (first.0..=simulation.get_tip().0).map(|slot| simulation.get_block(Slot(slot)));
    Ok((blocks.flatten())
        .map(|block| (block.certificate.view, block.block.get_header().proposer))
        .collect())
}

#[test]
fn all_find_frozen_validators_silent_within_600_ms() -> Verdict {
    for count in [1, create_wide_area_scenario().get_max_faults()] {
        let mut simulation = start_wide_area_network()?;
        let frozen: ValidatorSet = simulation.get_all().iter().step_by(3).take(count).collect();
        simulation.start_fault(Fault::Pause(frozen))?;
        simulation.run_for(600)?;
        for observer in (simulation.get_all() - frozen).iter() {
            assert_eq!(list_unresponsive(&simulation, observer), frozen);
        }
        assert_eq!(simulation.get_event_count(Event::ReportedIsolation), 0);
    }
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_in_either_direction_reports_it_and_is_skipped() -> Verdict {
    for is_inbound in [false, true] {
        let mut simulation = start_wide_area_network()?;
        let region = simulation.get_scenario().get_region_validators(0);
        let others = simulation.get_all() - region;
        let cut = simulation.start_fault(match is_inbound {
            true => drop_messages(others, region),
            false => drop_messages(region, others),
        })?;
        simulation.run_for(600)?;
        assert_eq!(list_impaired(&simulation, Impairment::Isolated), region);
        simulation.run_for(1_000)?;
        let deadline_count = simulation.get_event_count(Event::TimedOutByDeadline);
        let blocks = list_blocks(&mut simulation, 6_000)?;
        assert_eq!(list_impaired(&simulation, Impairment::Isolated), region);
        assert!(blocks.len() >= 23 && blocks.iter().any(|(view, _)| *view > View(0)));
        // Only the region itself runs into deadlines, in the slots that it has active.
        let new_count = simulation.get_event_count(Event::TimedOutByDeadline) - deadline_count;
        assert!(new_count <= 8 * region.len() as u64, "{new_count}");
        simulation.end_fault(cut)?;
        simulation.run_for(600)?;
        assert!(list_impaired(&simulation, Impairment::Isolated).is_empty());
    }
    Ok(())
}

/// Runs for `duration_ms`, and returns how many batches each of `validators` has relayed in that time.
fn count_relayed(
    simulation: &mut Simulation,
    validators: ValidatorSet,
    duration_ms: u64,
) -> Verdict<Vec<u64>> {
    let get_count = |simulation: &Simulation, validator| {
        (simulation.get_own_event_count(validator, Event::BatchRelayed)).unwrap()
    };
    let earlier = Vec::from_iter(validators.iter().map(|index| get_count(simulation, index)));
    simulation.run_for(duration_ms)?;
    Ok((validators.iter().zip(earlier))
        .map(|(validator, count)| get_count(simulation, validator) - count)
        .collect())
}

#[test]
fn relays_share_the_load_while_neighbours_are_down_and_returned_validators_relay_and_lead()
-> Verdict {
    let mut simulation = start_network(Scenario::new_reference(1, 24), 2_000)?;
    let region = simulation.get_scenario().get_region_validators(0);
    let require_even_load = |counts: Vec<u64>| {
        let mean = counts.iter().sum::<u64>() / counts.len() as u64;
        let is_even = (counts.iter()).all(|count| (mean / 2..=3 * mean / 2).contains(count));
        assert!(mean > 0 && is_even, "{counts:?}");
    };
    let frozen: ValidatorSet = region.iter().take(4).collect();
    let pause = simulation.start_fault(Fault::Pause(frozen))?;
    simulation.run_for(1_000)?;
    require_even_load(count_relayed(&mut simulation, region - frozen, 2_000)?);
    // The schedule would pass over failed leaders from one window later.
    simulation.set_load_running(false);
    simulation.run_for(20_000)?;
    simulation.end_fault(pause)?;
    simulation.set_load_running(true);
    simulation.run_for(3_000)?;
    require_even_load(count_relayed(&mut simulation, region, 2_000)?);
    simulation.set_load_running(false);
    let blocks = list_blocks(&mut simulation, 15_000)?;
    assert!(blocks.iter().all(|(view, _)| *view == View(0)));
    // The onset may have delayed a slot, whose leader is then passed over.
    let proposers: ValidatorSet = blocks.iter().map(|(_, proposer)| *proposer).collect();
    assert!((frozen - proposers).len() <= 1, "{proposers:?}");
    Ok(())
}

/// Validators that start together end their rejoins some round trips apart.
#[test]
fn a_leader_that_is_still_rejoining_becomes_no_suspect() -> Verdict {
    let scenario = Scenario {
        bank_load: None,
        ..Scenario::new_reference(1, 4)
    };
    for start_ms in (3_000..5_000).step_by(250) {
        let mut simulation = start_network(scenario.clone(), start_ms)?;
        simulation.run_with_fault(Fault::Crash(simulation.get_all(), Crash::Kill), 1_000)?;
        simulation.run_for(8_000)?;
        assert_eq!(
            simulation.get_event_count(Event::TimedOutFailedLeader),
            0,
            "{start_ms}"
        );
    }
    Ok(())
}

#[test]
fn all_report_a_halt_and_its_end() -> Verdict {
    let mut simulation = start_wide_area_network()?;
    let partition = Fault::Partition(simulation.get_minority(1), LinkEffect::Hold);
    let partition = simulation.start_fault(partition)?;
    simulation.run_for(5_000)?;
    assert_eq!(
        list_impaired(&simulation, Impairment::Isolated),
        simulation.get_all()
    );
    simulation.end_fault(partition)?;
    simulation.run_for(500)?;
    assert!(list_impaired(&simulation, Impairment::Isolated).is_empty());
    Ok(())
}

#[test]
fn a_validator_finds_nobody_silent_after_its_own_pause() -> Verdict {
    let mut simulation = start_wide_area_network()?;
    let paused = ValidatorIndex(0);
    for duration_ms in [40, 80, 150, 400, 3_000] {
        simulation.run_with_fault(Fault::Pause(paused.into()), duration_ms)?;
        for _ in 0..100 {
            simulation.run_for(10)?;
            assert!(list_unresponsive(&simulation, paused).is_empty());
        }
    }
    assert_eq!(simulation.get_event_count(Event::ReportedIsolation), 0);
    Ok(())
}

#[test]
fn validators_with_slow_disks_report_them_and_decline_to_lead() -> Verdict {
    let mut simulation = start_wide_area_network()?;
    let validators = simulation.get_minority(0);
    let delay_ms = 200;
    let fault = simulation.start_fault(Fault::SlowDisk {
        validators,
        delay_ms,
    })?;
    simulation.run_for(3_000)?;
    assert_eq!(list_impaired(&simulation, Impairment::SlowDisk), validators);
    let deadline_count = simulation.get_event_count(Event::TimedOutByDeadline);
    let blocks = list_blocks(&mut simulation, 5_000)?;
    assert!(blocks.iter().any(|(view, _)| *view > View(0)));
    assert!((blocks.iter()).all(|(_, proposer)| !validators.contains(*proposer)));
    assert_eq!(
        simulation.get_event_count(Event::TimedOutByDeadline),
        deadline_count
    );
    simulation.end_fault(fault)?;
    simulation.run_for(2_000)?;
    assert!(list_impaired(&simulation, Impairment::SlowDisk).is_empty());
    Ok(())
}

/// Returns how late validators 1 to 4 of seven finalize a slot at worst, from 5 s after `faults` start.
fn measure_max_lateness_ms(faults: [Fault; 2]) -> Verdict<u64> {
    let mut scenario = Scenario::new_reference(1, 7);
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 200.0;
    let mut simulation = start_network(scenario, 4_000)?;
    for fault in faults {
        simulation.start_fault(fault)?;
    }
    simulation.run_for(5_000)?;
    let mut max_lateness_ms = 0;
    let tip = simulation.get_tip();
    for slot in (1..80).map(|count| tip + count) {
        simulation.run_until("the slot is finalized", 60_000, |simulation| {
            simulation.get_lowest_finalized((1..5).into()) >= slot
        })?;
        max_lateness_ms = max_lateness_ms.max(simulation.get_now_ms() - slot.0 * SLOT_MS);
    }
    Ok(max_lateness_ms)
}

/// D6: the fsyncs of a validator lengthen only its own deadlines. Another validator is down.
#[test]
fn one_slow_disk_delays_the_other_validators_no_more_than_a_pause() -> Verdict {
    let (validators, outage) = (ValidatorSet::from(0..1), Fault::Pause((5..6).into()));
    let baseline_ms = measure_max_lateness_ms([outage.clone(), Fault::Pause(validators)])?;
    for delay_ms in [150, 400, 2_000, 20_000] {
        let slow_disk = Fault::SlowDisk {
            validators,
            delay_ms,
        };
        let lateness_ms = measure_max_lateness_ms([outage.clone(), slow_disk])?;
        assert!(
            lateness_ms <= baseline_ms + 50,
            "delay_ms {delay_ms}: a slot is {lateness_ms} ms late, and {baseline_ms} ms with a pause"
        );
    }
    Ok(())
}

/// KB675. In the second case one validator is down, and one disk hangs.
#[test]
fn every_validator_is_impaired_in_a_halt_that_hung_disks_cause() -> Verdict {
    for stopped_count in [0, 1] {
        let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
        let validators = ValidatorSet::from(2..4 - stopped_count);
        let crash =
            simulation.start_fault(Fault::Crash((4 - stopped_count..4).into(), Crash::Kill))?;
        let delay_ms = 20_000;
        let fault = simulation.start_fault(Fault::SlowDisk {
            validators,
            delay_ms,
        })?;
        simulation.run_for(4_000)?;
        for _ in 0..10 {
            assert_eq!(
                list_impaired(&simulation, Impairment::Isolated),
                (0..2).into()
            );
            assert_eq!(list_impaired(&simulation, Impairment::SlowDisk), validators);
            assert_eq!(simulation.count_slots(1_000)?, 0);
        }
        simulation.end_fault(fault)?;
        simulation.end_fault(crash)?;
        simulation.run_for(30_000)?;
        let mut all = simulation.get_all().iter();
        assert!(all.all(|validator| simulation.get_impairment(validator).is_none()));
    }
    Ok(())
}

#[test]
fn nobody_declines_to_lead_while_over_f_disks_are_slow() -> Verdict {
    let mut simulation = start_wide_area_network()?;
    simulation.start_fault(Fault::SlowDisk {
        validators: simulation.get_minority(1),
        delay_ms: 200,
    })?;
    simulation.run_for(4_000)?;
    let timeout_count = simulation.get_event_count(Event::TimedOutEarly);
    simulation.run_for(4_000)?;
    assert!(list_impaired(&simulation, Impairment::SlowDisk).is_empty());
    assert_eq!(
        simulation.get_event_count(Event::TimedOutEarly),
        timeout_count
    );
    Ok(())
}

/// A lost packet delays its link by a round trip and a retransmission timeout.
#[test]
fn lost_packets_end_no_view_with_exactly_a_quorum_alive() -> Verdict {
    let mut simulation = start_wide_area_network()?;
    simulation.start_fault(Fault::Pause(simulation.get_minority(0)))?;
    let (from, to) = (simulation.get_all(), simulation.get_all());
    let effect = LinkEffect::Delay {
        percent: 1,
        delay_ms: 100..=300,
    };
    simulation.start_fault(Fault::Link { from, to, effect })?;
    simulation.run_for(3_000)?;
    let get_counts = |simulation: &Simulation| {
        [Event::PeerFoundSilent, Event::ReportedIsolation]
            .map(|event| simulation.get_event_count(event))
    };
    let counts = get_counts(&simulation);
    assert!(simulation.count_slots(30_000)? >= 118);
    assert_eq!(get_counts(&simulation), counts);
    Ok(())
}

#[test]
fn false_alarms_silence_nobody_and_add_few_messages() -> Verdict {
    let [honest, attacked] = [None, Some(Misbehavior::FalseAlarms)].map(|misbehavior| {
        let mut scenario = create_wide_area_scenario();
        let byzantine = ValidatorSet::from(0..scenario.get_max_faults());
        // The messages of a validator with any misbehavior are not counted.
        let misbehavior = misbehavior.unwrap_or(Misbehavior::SilentHistory);
        scenario.misbehaviors = byzantine.iter().map(|index| (index, misbehavior)).collect();
        start_network(scenario, 40_000).unwrap().get_summary()
    });
    assert!(attacked.get_event_count(Event::PeerProbed) > 0);
    for event in [Event::PeerFoundSilent, Event::ReportedIsolation] {
        assert_eq!(attacked.get_event_count(event), 0, "{event:?}");
    }
    assert!(
        100 * attacked.message_count <= 112 * honest.message_count,
        "{} messages, and {} without the attack",
        attacked.message_count,
        honest.message_count
    );
    Ok(())
}
