//! Wall clocks step.

use delmora_simulator::{Crash, Fault, Scenario, Simulation, ValidatorSet, Verdict};
use delmora_types::ValidatorIndex;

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

/// A simulated start accepts its wall clock, as a start after a reboot does.
#[test]
fn a_rolling_reboot_into_wrong_clocks_never_reaches_the_chain() -> Verdict {
    let mut simulation = start_default_network()?;
    let mut steps = Vec::new();
    for validator in simulation.get_all().iter() {
        let (validators, offset_ms) = (validator.into(), HOUR_MS);
        let crash = simulation.start_fault(Fault::Crash(validators, Crash::Kill))?;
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

/// Each start of a validator is a boot of its host.
fn start_booting_network(validator_count: usize) -> Verdict<Simulation> {
    let scenario = configure_validators(Scenario::new(1, validator_count), |config| {
        config.start_uptime_ms = Some(0)
    });
    start_network(scenario, 3_000)
}

/// `rebooted_count` hosts boot with clocks that are an hour ahead. After `duration_ms` they are
/// corrected, 2 s apart.
fn reboot_into_wrong_clocks(
    validator_count: usize,
    rebooted_count: usize,
    duration_ms: u64,
) -> Verdict {
    let mut simulation = start_booting_network(validator_count)?;
    let rebooted = ValidatorSet::from(0..rebooted_count);
    let crash = simulation.start_fault(Fault::Crash(rebooted, Crash::Kill))?;
    let mut steps = Vec::new();
    for validator in rebooted.iter() {
        steps.push(simulation.start_fault(Fault::ClockStep {
            validators: validator.into(),
            offset_ms: HOUR_MS,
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
        reboot_into_wrong_clocks(validator_count, rebooted_count, 30_000)?;
    }
    Ok(())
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
            // This host keeps a correct clock and its uptime, so it rejoins with the wrong median.
            booted_count -= 1;
            scenario.configs[booted_count].start_uptime_ms = Some(HOUR_MS as u64);
        }
        let mut simulation = start_network(scenario, 3_000)?;
        let running = ValidatorSet::from(0..2 * max_faults + 1);
        let stopped = simulation.get_all() - running;
        simulation.start_fault(Fault::Crash(stopped, Crash::Kill))?;
        let crash = simulation.start_fault(Fault::Crash(running, Crash::Kill))?;
        let step_clocks = |validators| Fault::ClockStep {
            validators,
            offset_ms: HOUR_MS,
        };
        simulation.start_fault(step_clocks((0..max_faults).into()))?;
        let step = simulation.start_fault(step_clocks((max_faults..booted_count).into()))?;
        simulation.end_fault(crash)?;
        simulation.run_for(20_000)?;
        simulation.end_fault(step)?;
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

/// An open bug: `journal/bugs/kb21-clock-step-at-restart.md`.
#[test]
#[should_panic = "invariant: Validity, detail: \"timestamp of"]
fn a_lasting_step_of_all_clocks_never_reaches_the_chain() {
    reboot_into_wrong_clocks(4, 4, 310_000).unwrap();
}

#[test]
fn a_common_reboot_extends_an_outage_by_at_most_a_quarter() -> Verdict {
    const OUTAGE_MS: u64 = 60_000;
    let run_outage = |simulation: &mut Simulation| -> Verdict<u64> {
        simulation.run_with_fault(Fault::Crash(simulation.get_all(), Crash::Kill), OUTAGE_MS)?;
        Ok(simulation.get_now_ms())
    };
    for validator_count in [1, 4] {
        // Without a reboot, only the processes restart.
        let mut control = start_network(Scenario::new(1, validator_count), 3_000)?;
        let start_ms = run_outage(&mut control)?;
        control.wait_for_next_block(3_000)?;
        let max_delay_ms = control.get_now_ms() - start_ms + OUTAGE_MS / 4;

        let mut simulation = start_booting_network(validator_count)?;
        let start_ms = run_outage(&mut simulation)?;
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
    let restart = Fault::Crash(simulation.get_all(), Crash::Kill);
    let step = simulation.start_fault(step_all_clocks(&simulation, HOUR_MS))?;
    simulation.run_with_fault(restart.clone(), 10)?;
    simulation.run_for(15_000)?;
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
