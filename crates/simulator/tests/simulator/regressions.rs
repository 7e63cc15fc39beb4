//! Directed schedules for the defects in `journal/simulator-findings.md`.

use delmora_core::Event;
use delmora_simulator::MessageClass::{CommitCertificate, Data, Proposal};
use delmora_simulator::{
    Crash, Fault, LinkEffect, Misbehavior, Scenario, Selector, Simulation, ValidatorSet, Verdict,
};
use delmora_types::ValidatorIndex;

use crate::support::{BOOT_MS, Steps, configure_validators, drop_selected, start_network};

#[test]
fn seals_a_batch_when_every_poll_misses_the_seal_margin() -> Verdict {
    let scenario = configure_validators(Scenario::new(1, 4), |config| config.seal_margin_ms = 0);
    start_network(scenario, 3_000)?.require_full_recovery()
}

/// The origin restarts without the record of its batch, and fetches it for a certified block. Replies
/// are lost, so only sealing the same batch again completes the block.
#[test]
fn finalizes_a_block_whose_batch_it_sealed_again() -> Verdict {
    let mut empty_network = Simulation::start(Scenario::new(1, 4))?;
    empty_network.set_load_running(false);
    empty_network.run_for(BOOT_MS)?;
    seal_a_missing_batch_again(empty_network)?;
    let mut used_network = start_network(Scenario::new(1, 4), 3_000)?;
    used_network.set_load_running(false);
    used_network.require_full_recovery()?;
    seal_a_missing_batch_again(used_network)
}

fn seal_a_missing_batch_again(mut simulation: Simulation) -> Verdict {
    let (all, origin) = (simulation.get_all(), ValidatorIndex(0));
    let transfer = simulation.create_transfer();
    let loss = simulation.start_fault(drop_selected(all, origin.into(), Selector::new(&[Data])))?;
    simulation.submit_transfers(ValidatorIndex(1), vec![transfer.clone()]);
    simulation.run_for(1_200)?;
    let stalled_slot = simulation.get_lowest_finalized(origin.into());
    assert!(stalled_slot < simulation.get_tip());
    simulation.submit_transfers(origin, vec![transfer]);
    simulation.run_until("the origin finalizes the block", 1_000, |simulation| {
        simulation.get_lowest_finalized(origin.into()) > stalled_slot
    })?;
    simulation.end_fault(loss)?;
    simulation.require_full_recovery()
}

/// Two clocks are wrong one after the other, and the first one's last status is from that time.
#[test]
fn ignores_clock_samples_of_a_silent_peer() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    let [first, second, observer] = [0, 1, 2].map(ValidatorIndex);
    let step_clock = |validator: ValidatorIndex| Fault::ClockStep {
        validators: validator.into(),
        offset_ms: 3_600_000,
    };
    let step = simulation.start_fault(step_clock(first))?;
    simulation.run_for(2_000)?;
    simulation.start_fault(Fault::Link {
        from: first.into(),
        to: observer.into(),
        effect: LinkEffect::Hold,
    })?;
    simulation.end_fault(step)?;
    simulation.run_for(3_000)?;
    simulation.start_fault(step_clock(second))?;
    simulation.run_for(2_000)?;
    let clock_offset_ms = simulation.get_report(observer).unwrap().clock_offset_ms;
    assert!(
        clock_offset_ms.abs() < 100,
        "clock_offset_ms is {clock_offset_ms}"
    );
    simulation.replace_faults(Fault::Crash(second.into(), Crash::Kill))?;
    simulation.require_progress(simulation.get_all() - second.into())
}

/// The second clock steps while the first one's wrong sample is still fresh.
#[test]
fn keeps_the_clock_while_two_validators_step_in_turn() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    for validator in [0, 1].map(ValidatorIndex).into_iter().cycle().take(6) {
        let step = simulation.start_fault(Fault::ClockStep {
            validators: validator.into(),
            offset_ms: 3_600_000,
        })?;
        for _ in 0..70 {
            simulation.run_for(10)?;
            let report = simulation.get_report(ValidatorIndex(2)).unwrap();
            assert!(report.clock_offset_ms.abs() < 100, "{report:?}");
        }
        simulation.end_fault(step)?;
    }
    simulation.require_full_recovery()
}

/// A peer echoes a status from before the power loss and yields no clock sample, so the rejoin ends
/// before the calibration. The absent leader's slots already wait in their coin views.
#[test]
fn uncalibrated_proposer_does_not_stamp_its_wrong_clock() -> Verdict {
    for seed in 0..8 {
        let mut scenario = Scenario::new(seed, 4);
        scenario.parameters.backup_views = 0;
        let mut simulation = start_network(scenario, 0)?;
        let [faulty, absent] = [0, 3].map(|index| ValidatorSet::from(ValidatorIndex(index)));
        simulation.start_fault(Fault::Crash(absent, Crash::Kill))?;
        simulation.run_for(3_500)?;
        let step = simulation.start_fault(Fault::ClockStep {
            validators: faulty,
            offset_ms: 3_600_000,
        })?;
        simulation.run_with_fault(Fault::Crash(faulty, Crash::PowerLoss), 10)?;
        simulation.run_for(1_000)?;
        simulation.end_fault(step)?;
        simulation.require_progress(simulation.get_all() - absent)?;
    }
    Ok(())
}

/// Each leader view lasts long enough to lock its block and too briefly to commit it, and each
/// leader proposes before it has seen the previous slot's block.
#[test]
fn proposes_an_overdue_batch_although_an_earlier_slot_is_always_unknown() -> Verdict {
    for seed in 0..8 {
        let mut scenario = configure_validators(Scenario::new(seed, 5), |config| {
            config.max_leader_timeout_ms = 150
        });
        (
            scenario.region_count,
            scenario.parameters.backup_views,
            scenario.max_region_delay_ms,
        ) = (2, 2, 130);
        let mut simulation = start_network(scenario, BOOT_MS)?;
        let (all, faulty) = (simulation.get_all(), ValidatorIndex(0).into());
        simulation.start_fault(Fault::Crash(faulty, Crash::Kill))?;
        simulation.run_with_fault(drop_selected(all, all, Selector::new(&[Data])), 2_000)?;
        simulation.require_progress(all - faulty)?;
    }
    Ok(())
}

/// The origin's offer is lost, and its slow link then keeps it several slots behind for ever.
#[test]
fn origin_that_stays_behind_sends_a_lost_batch_again() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
    simulation.set_load_running(false);
    let (all, origin) = (simulation.get_all(), ValidatorIndex(0));
    simulation.start_fault(Fault::SlowDisk {
        validators: origin.into(),
        delay_ms: 900,
    })?;
    simulation.start_fault(drop_selected(
        all,
        origin.into(),
        Selector::new(&[Proposal, CommitCertificate]),
    ))?;
    simulation.start_fault(drop_selected(
        origin.into(),
        all,
        Selector::new(&[Proposal]),
    ))?;
    simulation.start_fault(Fault::Link {
        from: origin.into(),
        to: all,
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 1_000..=1_000,
        },
    })?;
    simulation.run_for(5_000)?;
    let transfer = simulation.create_transfer();
    simulation.submit_transfers(origin, vec![transfer]);
    simulation.run_with_fault(
        drop_selected(origin.into(), all, Selector::new(&[Data])),
        3_000,
    )?;
    assert_eq!(simulation.count_unresolved_transfers(origin.into()), 1);
    simulation
        .run_until("the transfer is finalized", 30_000, |simulation| {
            simulation.count_unresolved_transfers(origin.into()) == 0
        })
        .map(drop)
}

/// Twins report two wall clocks, which splits the honest medians. On a fast network each slot is
/// then finalized before the seal time of the origin whose clock is slowest.
#[test]
fn origin_seals_although_every_slot_is_finalized_before_its_seal_time() -> Verdict {
    for seed in 0..64 {
        let mut scenario = configure_validators(Scenario::new(seed, 4), |config| {
            config.max_leader_timeout_ms = 0
        });
        scenario.misbehaviors = vec![(ValidatorIndex(0), Misbehavior::Twin)];
        (scenario.max_clock_skew_ms, scenario.max_region_delay_ms) = (300, 1);
        (scenario.max_jitter_ms, scenario.max_local_delay_ms) = (0, 0);
        let honest = scenario.get_honest_validators();
        start_network(scenario, 3_000)?.require_progress(honest)?;
    }
    Ok(())
}

/// Only validator 0's leader views get a lock, and its blocks leave the others' batches out.
#[test]
fn includes_transfers_although_only_a_censoring_leader_meets_its_deadlines() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), BOOT_MS)?;
    let (all, leader) = (simulation.get_all(), simulation.get_minority(0));
    let leader_proposals = Selector {
        views: 0..=simulation.get_scenario().parameters.backup_views,
        ..Selector::new(&[Proposal])
    };
    simulation.start_fault(drop_selected(all - leader, all, leader_proposals))?;
    simulation.start_fault(drop_selected(all, leader, Selector::new(&[Data])))?;
    simulation.run_for(1_000)?;
    simulation.set_load_running(false);
    assert!(simulation.count_unresolved_transfers(all - leader) > 0);
    simulation.run_until("the transfers are finalized", 60_000, |simulation| {
        simulation.count_unresolved_transfers(all - leader) == 0
    })?;
    assert!(simulation.get_event_count(Event::TimedOutByChainQuality) > 0);
    Ok(())
}

/// See `journal/chain-quality.md`.
#[test]
fn a_censoring_leader_delays_transfers_by_at_most_two_leader_rotations() {
    assert_censorship_ends_within(4, 8);
}

/// KB585.
#[test]
#[should_panic = "the transfers of seed"]
fn transfers_are_finalized_within_four_slots_despite_a_censoring_leader() {
    assert_censorship_ends_within(4, 4);
}

/// A limit: `journal/bugs/kb27-leaders-that-control-delays.md`.
#[test]
#[should_panic = "transfers are censored"]
fn a_censoring_leader_delays_transfers_only_by_its_own_slot() {
    assert_censorship_ends_within(1, 8);
}

/// One of four validators receives no batches, and only its proposals arrive in the leader views.
/// Returns the slots until the first that a coin view decides.
fn count_censored_slots(seed: u64, max_delay_slots: u64) -> u64 {
    let mut simulation = start_network(Scenario::new(seed, 4), BOOT_MS).unwrap();
    let (all, leader) = (simulation.get_all(), simulation.get_minority(0));
    let leader_proposals = Selector {
        views: 0..=simulation.get_scenario().parameters.backup_views,
        ..Selector::new(&[Proposal])
    };
    for fault in [
        drop_selected(all - leader, all, leader_proposals),
        drop_selected(all, leader, Selector::new(&[Data])),
    ] {
        simulation.start_fault(fault).unwrap();
    }
    simulation.run_for(1_000).unwrap();
    simulation.set_load_running(false);
    let first_slot = simulation.get_tip();
    let result = simulation.run_until("the transfers are finalized", 60_000, |simulation| {
        simulation.count_unresolved_transfers(all - leader) == 0
    });
    result.unwrap();
    // A batch whose proposal loses a coin view is proposed again after the slots that were open with it.
    let slot_count = simulation.get_tip().0 - first_slot.0;
    assert!(
        slot_count <= max_delay_slots,
        "the transfers of seed {seed} take {slot_count} slots"
    );
    let backup_views = simulation.get_scenario().parameters.backup_views;
    let get_view = |count| {
        simulation
            .get_block(first_slot + count)
            .unwrap()
            .certificate
            .view
    };
    (1..)
        .find(|count| get_view(*count).0 > backup_views)
        .unwrap()
}

fn assert_censorship_ends_within(max_slot_count: u64, max_delay_slots: u64) {
    let slot_counts =
        Vec::from_iter((1..=8).map(|seed| count_censored_slots(seed, max_delay_slots)));
    assert!(
        slot_counts.iter().all(|count| *count <= max_slot_count),
        "transfers are censored for {slot_counts:?} slots"
    );
}
