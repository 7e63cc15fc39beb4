//! Wall clocks step.

use delmora_core::ResumeReason;
use delmora_simulator::{Crash, Fault, Scenario, Simulation, ValidatorSet, Verdict};
use delmora_types::{Slot, ValidatorIndex};

use super::resume::list_resume_reasons;
use crate::support::{SLOT_MS, Steps, configure_validators, start_default_network, start_network};

/// Requires no stall over 1.5 s, and a slot count within 4 of the elapsed slot intervals.
fn require_steady_slots(simulation: &mut Simulation) -> Verdict {
    let (start_ms, start_tip) = (simulation.get_now_ms(), simulation.get_tip());
    while simulation.get_now_ms() < start_ms + 5_000 {
        simulation.wait_for_next_block(1_500)?;
        let (slot_count, elapsed_ms) = (
            simulation.get_tip().0 - start_tip.0,
            simulation.get_now_ms() - start_ms,
        );
        assert!(
            slot_count.abs_diff(elapsed_ms / SLOT_MS) <= 4,
            "{slot_count} slots in {elapsed_ms} ms"
        );
    }
    Ok(())
}

#[test]
fn f_clocks_step_both_ways_also_across_a_restart() -> Verdict {
    let mut simulation = start_default_network()?;
    let validators = simulation.get_minority(0);
    for offset_ms in [1_000, -1_000, 3_600_000, -3_600_000] {
        let step = simulation.start_fault(Fault::ClockStep {
            validators,
            offset_ms,
        })?;
        require_steady_slots(&mut simulation)?;
        simulation.run_with_fault(Fault::Crash(validators, Crash::Kill), 10)?;
        require_steady_slots(&mut simulation)?;
        simulation.end_fault(step)?;
        require_steady_slots(&mut simulation)?;
    }
    simulation.require_full_recovery()
}

const HOUR_MS: i64 = 3_600_000;

fn step_all_clocks(simulation: &Simulation, offset_ms: i64) -> Fault {
    Fault::ClockStep {
        validators: simulation.get_all(),
        offset_ms,
    }
}

fn get_clock_offset_ms(simulation: &Simulation) -> i64 {
    simulation
        .get_report(ValidatorIndex(0))
        .unwrap()
        .clock_offset_ms
}

#[test]
fn a_short_forward_step_of_all_clocks_never_reaches_the_chain() -> Verdict {
    let mut simulation = start_default_network()?;
    let step = simulation.start_fault(step_all_clocks(&simulation, HOUR_MS))?;
    (0..3).try_for_each(|_| require_steady_slots(&mut simulation))?;
    simulation.end_fault(step)?;
    (0..5).try_for_each(|_| require_steady_slots(&mut simulation))?;
    assert!(get_clock_offset_ms(&simulation).abs() < 100);
    simulation.require_full_recovery()
}

#[test]
fn a_rolling_reboot_into_wrong_clocks_never_reaches_the_chain() -> Verdict {
    let mut simulation = start_default_network()?;
    let mut steps = Vec::new();
    for validator in simulation.get_all().iter() {
        let (validators, offset_ms) = (validator.into(), HOUR_MS);
        let crash = simulation.start_fault(Fault::Crash(validators, Crash::Reboot))?;
        steps.push(simulation.start_fault(Fault::ClockStep {
            validators,
            offset_ms,
        })?);
        simulation.end_fault(crash)?;
        simulation.run_for(5_000)?;
    }
    (steps.into_iter()).try_for_each(|step| simulation.end_fault(step))?;
    simulation.run_for(5_000)?;
    let offset_ms = get_clock_offset_ms(&simulation);
    assert!(offset_ms.abs() < 100, "offset_ms is {offset_ms}");
    simulation.require_full_recovery()
}

/// Each validator starts as soon as its host has booted.
fn start_booting_network(validator_count: usize) -> Verdict<Simulation> {
    let scenario = configure_validators(Scenario::new(1, validator_count), |config| {
        config.start_uptime_ms = Some(0)
    });
    start_network(scenario, 3_000)
}

/// `rebooted_count` hosts boot with clocks that are `offset_ms` ahead. After `duration_ms` they are
/// corrected, 2 s apart.
fn reboot_into_wrong_clocks(
    mut simulation: Simulation,
    rebooted_count: usize,
    offset_ms: i64,
    duration_ms: u64,
) -> Verdict {
    let rebooted = ValidatorSet::from(0..rebooted_count);
    let crash = simulation.start_fault(Fault::Crash(rebooted, Crash::Reboot))?;
    let mut steps = Vec::new();
    for validator in rebooted.iter() {
        steps.push(simulation.start_fault(Fault::ClockStep {
            validators: validator.into(),
            offset_ms,
        })?);
    }
    simulation.end_fault(crash)?;
    simulation.run_for(duration_ms)?;
    for step in steps {
        simulation.end_fault(step)?;
        simulation.run_for(2_000)?;
    }
    simulation.run_for(10_000)?;
    let offset_ms = get_clock_offset_ms(&simulation);
    assert!(
        offset_ms.abs() < 100,
        "the chain is ahead by {offset_ms} ms"
    );
    simulation.require_full_recovery()
}

#[test]
fn a_common_reboot_into_briefly_wrong_clocks_never_reaches_the_chain() -> Verdict {
    for (validator_count, rebooted_count) in [(1, 1), (4, 4), (7, 7), (4, 3), (7, 5)] {
        for offset_ms in [HOUR_MS / 2, HOUR_MS] {
            let simulation = start_booting_network(validator_count)?;
            reboot_into_wrong_clocks(simulation, rebooted_count, offset_ms, 30_000)?;
        }
    }
    Ok(())
}

/// KB21: `journal/bugs/kb21-clock-step-at-restart.md`. The clocks are corrected after the wait of five minutes.
#[test]
#[should_panic = "invariant: Validity, detail: \"timestamp"]
fn a_common_reboot_into_clocks_that_stay_half_an_hour_ahead_never_reaches_the_chain() {
    let simulation = start_booting_network(4).unwrap();
    reboot_into_wrong_clocks(simulation, 4, HOUR_MS / 2, 310_000).unwrap();
}

/// `f` hosts stay down and `f` clocks stay wrong, so only `f + 1` samples show the correction.
#[test]
fn a_corrected_median_replaces_the_calibration_of_a_common_reboot() -> Verdict {
    for (max_faults, has_restarted_process) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut scenario = configure_validators(Scenario::new(1, 3 * max_faults + 1), |config| {
            config.start_uptime_ms = Some(0)
        });
        let mut booted_count = 2 * max_faults + 1;
        if has_restarted_process {
            // This host keeps a correct clock and its uptime, so it rejoins among the wrong clocks.
            booted_count -= 1;
            scenario.configs[booted_count].start_uptime_ms = Some(HOUR_MS as u64);
        }
        let mut simulation = start_network(scenario, 3_000)?;
        let running = ValidatorSet::from(0..2 * max_faults + 1);
        let stopped = simulation.get_all() - running;
        simulation.start_fault(Fault::Crash(stopped, Crash::Kill))?;
        let crash = simulation.start_fault(Fault::Crash(running, Crash::Kill))?;
        let booted = ValidatorSet::from(0..booted_count);
        simulation.run_with_fault(Fault::Crash(booted, Crash::Reboot), 0)?;
        let step_clocks = |validators| Fault::ClockStep {
            validators,
            offset_ms: HOUR_MS,
        };
        simulation.start_fault(step_clocks((0..max_faults).into()))?;
        let step = simulation.start_fault(step_clocks((max_faults..booted_count).into()))?;
        simulation.end_fault(crash)?;
        simulation.run_for(20_000)?;
        simulation.end_fault(step)?;
        // The stopped validators could prove a rollback, so the hosts with correct clocks are resumed.
        simulation.resume_validators((max_faults..booted_count).into())?;
        simulation.wait_for_next_block(10_000)?;
        simulation.run_for(310_000)?;
        for validator in ValidatorSet::from(max_faults..running.len()).iter() {
            let offset_ms = simulation.get_report(validator).unwrap().clock_offset_ms;
            assert!(offset_ms.abs() < 100, "offset_ms is {offset_ms}");
        }
        simulation.wait_for_next_block(1_500)?;
    }
    Ok(())
}

/// The clocks are over an hour past the chain: an hour, and the second for which the hosts were down.
pub fn reboot_into_a_lasting_step(scenario: Scenario) -> Verdict {
    let scenario = configure_validators(scenario, |config| config.start_uptime_ms = Some(0));
    reboot_into_wrong_clocks(start_network(scenario, 3_000)?, 4, HOUR_MS + 1_000, 310_000)
}

#[test]
fn a_lasting_step_of_all_clocks_never_reaches_the_chain() -> Verdict {
    reboot_into_a_lasting_step(Scenario::new(1, 4))
}

/// Steps each clock by its own fault, so that the invariant on timestamps allows no lead.
fn step_each_clock(simulation: &mut Simulation, offset_ms: i64) -> Verdict {
    simulation.get_all().iter().try_for_each(|validator| {
        let validators = validator.into();
        simulation
            .start_fault(Fault::ClockStep {
                validators,
                offset_ms,
            })
            .map(drop)
    })
}

#[test]
fn neither_waiting_nor_restarts_nor_rolling_reboots_admit_a_step() -> Verdict {
    for offset_ms in [60_000, HOUR_MS] {
        let mut simulation = start_booting_network(4)?;
        let all = simulation.get_all();
        step_each_clock(&mut simulation, offset_ms)?;
        simulation.set_load_running(false);
        simulation.run_for(310_000)?;
        simulation.run_with_fault(Fault::Crash(all, Crash::Kill), 100)?;
        simulation.run_for(5_000)?;
        for validator in all.iter() {
            simulation.run_with_fault(Fault::Crash(validator.into(), Crash::Reboot), 100)?;
            simulation.run_for(5_000)?;
        }
        require_steady_slots(&mut simulation)?;
        assert!(get_clock_offset_ms(&simulation).abs_diff(-offset_ms) < 1_000);
    }
    Ok(())
}

#[test]
fn f_plus_1_operators_confirm_a_step_of_all_clocks() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
    simulation.start_fault(step_all_clocks(&simulation, HOUR_MS))?;
    simulation.resume_validators((0..1).into())?;
    simulation.run_for(10_000)?;
    let reasons = list_resume_reasons(&simulation, ValidatorIndex(3));
    assert!(matches!(reasons[..], [ResumeReason::ClockStep { .. }]));
    assert!(get_clock_offset_ms(&simulation).abs_diff(-HOUR_MS) < 100);
    simulation.resume_validators((1..2).into())?;
    simulation.run_for(20_000)?;
    assert_eq!(list_resume_reasons(&simulation, ValidatorIndex(3)), []);
    assert!(get_clock_offset_ms(&simulation).abs() < 100);
    simulation.require_progress(simulation.get_all())
}

#[test]
fn a_common_reboot_extends_an_outage_by_at_most_a_quarter() -> Verdict {
    const OUTAGE_MS: u64 = 60_000;
    let run_outage = |simulation: &mut Simulation, crash| -> Verdict<u64> {
        simulation.run_with_fault(Fault::Crash(simulation.get_all(), crash), OUTAGE_MS)?;
        Ok(simulation.get_now_ms())
    };
    for validator_count in [1, 4] {
        // Without a reboot, only the processes restart.
        let mut control = start_network(Scenario::new(1, validator_count), 3_000)?;
        let start_ms = run_outage(&mut control, Crash::Kill)?;
        control.wait_for_next_block(3_000)?;
        let max_delay_ms = control.get_now_ms() - start_ms + OUTAGE_MS / 4;

        let mut simulation = start_booting_network(validator_count)?;
        let start_ms = run_outage(&mut simulation, Crash::Reboot)?;
        simulation.run_for(OUTAGE_MS / 4 - 1_000)?;
        let report = simulation.get_report(ValidatorIndex(0)).unwrap();
        assert!(report.boot_wait_ms > 0);
        simulation.wait_for_next_block(3_000)?;
        let delay_ms = simulation.get_now_ms() - start_ms;
        assert!(
            delay_ms <= max_delay_ms,
            "delay_ms is {delay_ms}, and max_delay_ms is {max_delay_ms}"
        );
    }
    Ok(())
}

/// Requires 15 slots in every 16 intervals, and that the chain's lead shrinks accordingly.
fn require_slewed_slots(simulation: &mut Simulation) -> Verdict {
    simulation.run_for(6_000)?;
    let (lead_ms, slot_count) = (
        get_clock_offset_ms(simulation),
        simulation.count_slots(32_000)?,
    );
    assert!(slot_count.abs_diff(120) <= 2, "{slot_count} slots");
    assert!(lead_ms.abs_diff(HOUR_MS) < 20_000, "lead_ms is {lead_ms}");
    assert!((lead_ms - get_clock_offset_ms(simulation)).abs_diff(2_000) < 200);
    Ok(())
}

#[test]
fn the_chain_continues_after_all_validators_started_an_hour_ahead() -> Verdict {
    let mut simulation = start_default_network()?;
    let restart = Fault::Crash(simulation.get_all(), Crash::Reboot);
    let step = simulation.start_fault(step_all_clocks(&simulation, HOUR_MS))?;
    simulation.run_with_fault(restart.clone(), 10)?;
    simulation.run_for(2_000)?;
    simulation.resume_validators(simulation.get_all())?;
    simulation.run_for(13_000)?;
    simulation.end_fault(step)?;
    require_slewed_slots(&mut simulation)?;
    simulation.run_with_fault(restart, 10)?;
    require_slewed_slots(&mut simulation)?;
    simulation.require_full_recovery()
}

#[test]
fn the_chain_continues_while_all_clocks_are_an_hour_behind() -> Verdict {
    let mut simulation = start_default_network()?;
    simulation.start_fault(step_all_clocks(&simulation, -HOUR_MS))?;
    require_slewed_slots(&mut simulation)?;
    simulation.require_full_recovery()
}

#[test]
fn the_chain_resumes_after_a_suspension_of_hosts_that_the_quorum_needs() -> Verdict {
    for is_minority_down in [false, true] {
        let mut simulation = start_default_network()?;
        let (minority, mut suspended) = (simulation.get_minority(0), simulation.get_minority(1));
        if is_minority_down {
            simulation.start_fault(Fault::Crash(minority, Crash::Kill))?;
        } else {
            suspended = suspended | minority;
        }
        simulation.suspend_hosts(suspended, 60_000)?;
        simulation.run_for(10_000)?;
        require_steady_slots(&mut simulation)?;
    }
    Ok(())
}

/// KB1111. A booted host accepts its clock if that is at most 10 s ahead of the signing peers.
#[test]
#[should_panic = "the step has entered the chain"]
fn rolling_reboots_admit_no_step_of_five_seconds() {
    let measure_offset_ms = || -> Verdict<i64> {
        let mut simulation = start_booting_network(4)?;
        simulation.start_fault(step_all_clocks(&simulation, 5_000))?;
        simulation.run_for(10_000)?;
        assert!(get_clock_offset_ms(&simulation) < -4_000);
        for validator in simulation.get_all().iter() {
            simulation.run_with_fault(Fault::Crash(validator.into(), Crash::Reboot), 1_000)?;
            simulation.run_for(10_000)?;
        }
        Ok(get_clock_offset_ms(&simulation))
    };
    let offset_ms = measure_offset_ms().unwrap();
    assert!(
        offset_ms < -4_000,
        "the step has entered the chain: offset_ms is {offset_ms}"
    );
}

/// KB68.
#[test]
#[should_panic = "the chain's time lags"]
fn the_chain_has_the_right_time_after_a_suspension_of_all_hosts() {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000).unwrap();
    simulation.set_load_running(false);
    (simulation.suspend_hosts(simulation.get_all(), 600_000)).unwrap();
    simulation.run_for(60_000).unwrap();
    let offset_ms = get_clock_offset_ms(&simulation);
    assert!(
        offset_ms.abs() < 100,
        "the chain's time lags: offset_ms is {offset_ms}"
    );
}

/// KB331. A proposer stamps at most 1 s above its own clock, and the overdue slots allow any earlier time.
#[test]
#[should_panic = "the first timestamps are early"]
fn a_clock_that_is_behind_makes_no_timestamp_early_after_an_outage() {
    const OUTAGE_MS: u64 = 600_000;
    let measure_gap_ms = || -> Verdict<u64> {
        let mut simulation = start_booting_network(4)?;
        let crash = simulation.start_fault(Fault::Crash(simulation.get_all(), Crash::Reboot))?;
        simulation.run_for(OUTAGE_MS)?;
        let last_slot = simulation.get_tip();
        simulation.start_fault(Fault::ClockStep {
            validators: (2..3).into(),
            offset_ms: -120_000,
        })?;
        simulation.end_fault(crash)?;
        simulation.run_for(4_000)?;
        simulation.resume_validators((0..2).into())?;
        simulation.run_for(20_000)?;
        assert!(simulation.get_tip() > last_slot + 40);
        let get_timestamp_ms = |slot| {
            let block = &simulation.get_block(Slot(slot)).unwrap().block;
            block.get_header().timestamp_ms
        };
        // The slots that were open at the crash can have blocks from before it.
        let slots = last_slot.0 + 9..=simulation.get_tip().0;
        Ok(slots.map(get_timestamp_ms).min().unwrap() - get_timestamp_ms(last_slot.0))
    };
    let gap_ms = measure_gap_ms().unwrap();
    assert!(
        gap_ms >= OUTAGE_MS,
        "the first timestamps are early: gap_ms is {gap_ms}"
    );
}

/// At most `f` hosts kept running, so no peer can confirm the clocks of the suspended ones.
#[test]
fn the_chain_continues_behind_the_wall_clocks_after_a_suspension_of_most_hosts() -> Verdict {
    const SUSPENSION_MS: u64 = 600_000;
    for (suspended_count, is_last_down) in [(4, false), (3, false), (2, true)] {
        let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
        if is_last_down {
            simulation.start_fault(Fault::Crash((3..4).into(), Crash::Kill))?;
        }
        simulation.set_load_running(false);
        simulation.suspend_hosts((0..suspended_count).into(), SUSPENSION_MS)?;
        simulation.run_for(10_000)?;
        assert!(
            simulation.count_slots(20_000)? > 40,
            "{suspended_count} hosts"
        );
        let reasons = list_resume_reasons(&simulation, ValidatorIndex(0));
        assert!(matches!(reasons[..], [ResumeReason::ClockStep { .. }]));
        simulation.resume_validators((0..2).into())?;
        simulation.run_for(20_000)?;
        assert!(get_clock_offset_ms(&simulation).abs() < 100);
        assert!(simulation.count_slots(10_000)? > 20);
    }
    Ok(())
}
