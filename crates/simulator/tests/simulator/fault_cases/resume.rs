//! Which restarts recover unaided, and which need `delmora resume`.

use delmora_core::{Resume, ResumeReason, ResumeRefusal};
use delmora_simulator::{Crash, DiskLoss, Fault, Scenario, Simulation, ValidatorSet, Verdict};
use delmora_types::{Hash, ValidatorIndex};

use super::lost_quorum::{assert_awaiting_floor, lose_disks};
use crate::support::{Steps, start_network};

const TWO_HOURS_MS: u64 = 7_200_000;

/// Returns a network whose last `f` validators are down, and the others.
fn start_bare_quorum(max_faults: usize) -> Verdict<(Simulation, ValidatorSet)> {
    let mut scenario = Scenario::new(1, 3 * max_faults + 1);
    scenario.uses_real_storage &= max_faults < 10;
    let mut simulation = start_network(scenario, 2_000)?;
    let quorum = ValidatorSet::from(0..2 * max_faults + 1);
    simulation.start_fault(Fault::Crash(
        simulation.get_all() - quorum,
        Crash::PowerLoss,
    ))?;
    Ok((simulation, quorum))
}

pub fn list_resume_reasons(
    simulation: &Simulation,
    validator: ValidatorIndex,
) -> Vec<ResumeReason> {
    let prompt = simulation.get_report(validator).unwrap().resume_prompt;
    prompt.map(|prompt| prompt.reasons).unwrap_or_default()
}

/// Unlike [`Simulation::require_progress`], this lets no operator act.
fn require_unaided_recovery(simulation: &mut Simulation, validators: ValidatorSet) -> Verdict {
    let tip = simulation.get_tip();
    simulation.run_until("all sign and finalize", 30_000, |simulation| {
        simulation.get_lowest_finalized(validators) > tip + 2
            && (validators.iter()).all(|validator| {
                (simulation.get_report(validator))
                    .is_some_and(|report| report.signing_state.is_signing())
            })
    })?;
    Ok(())
}

#[test]
fn a_kill_of_all_processes_with_33_of_100_absent_recovers_unaided() -> Verdict {
    let (mut simulation, quorum) = start_bare_quorum(33)?;
    simulation.run_with_fault(Fault::Crash(quorum, Crash::Kill), 1_000)?;
    require_unaided_recovery(&mut simulation, quorum)
}

#[test]
fn repeated_kills_of_all_processes_recover_unaided_after_any_outage() -> Verdict {
    let (mut simulation, quorum) = start_bare_quorum(1)?;
    // Some processes end between their first fsync and its confirmation.
    for uptime_ms in (0..400).step_by(5) {
        simulation.run_with_fault(Fault::Crash(quorum, Crash::Kill), 10)?;
        simulation.run_for(uptime_ms)?;
    }
    simulation.set_load_running(false);
    simulation.run_with_fault(Fault::Crash(quorum, Crash::Kill), TWO_HOURS_MS)?;
    require_unaided_recovery(&mut simulation, quorum)
}

#[test]
fn rolling_reboots_and_a_regional_outage_recover_unaided_with_f_absent() -> Verdict {
    let (mut simulation, quorum) = start_bare_quorum(2)?;
    for validator in quorum.iter() {
        simulation.run_with_fault(Fault::Crash(validator.into(), Crash::Reboot), 1_000)?;
        require_unaided_recovery(&mut simulation, quorum)?;
    }
    // Exactly `f + 1` hosts stay up, through a halt of over an hour.
    simulation.set_load_running(false);
    simulation.run_with_fault(Fault::Crash((0..2).into(), Crash::PowerLoss), 3_700_000)?;
    require_unaided_recovery(&mut simulation, quorum)
}

#[test]
fn a_reboot_of_all_hosts_recovers_unaided_once_all_answer() -> Verdict {
    let (mut simulation, quorum) = start_bare_quorum(1)?;
    simulation.run_with_fault(Fault::Crash(quorum, Crash::PowerLoss), 1_000)?;
    assert_eq!(simulation.count_slots(20_000)?, 0);
    simulation.end_all_faults()?;
    let all = simulation.get_all();
    require_unaided_recovery(&mut simulation, all)
}

#[test]
fn a_rebooted_quorum_with_a_silent_validator_needs_f_plus_1_operators() -> Verdict {
    let (mut simulation, quorum) = start_bare_quorum(2)?;
    simulation.run_with_fault(Fault::Crash(quorum, Crash::PowerLoss), 1_000)?;
    simulation.run_for(5_000)?;
    simulation.resume_validators((0..2).into())?;
    assert_eq!(simulation.count_slots(20_000)?, 0);
    let expected = ResumeReason::SilentValidators([5, 6].map(ValidatorIndex).into());
    assert_eq!(
        list_resume_reasons(&simulation, ValidatorIndex(4)),
        [expected]
    );
    simulation.resume_validators((2..3).into())?;
    require_unaided_recovery(&mut simulation, quorum)?;
    simulation.require_full_recovery()
}

#[test]
fn a_common_outage_of_over_an_hour_needs_f_plus_1_operators() -> Verdict {
    for (outage_ms, needs_resume) in [(3_500_000, false), (3_700_000, true)] {
        let mut simulation = start_network(Scenario::new(1, 4), 2_000)?;
        let all = simulation.get_all();
        simulation.set_load_running(false);
        simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), outage_ms)?;
        simulation.run_for(5_000)?;
        if needs_resume {
            simulation.resume_validators((0..1).into())?;
            assert_eq!(simulation.count_slots(20_000)?, 0);
            let reasons = list_resume_reasons(&simulation, ValidatorIndex(3));
            assert!(matches!(
                reasons[..],
                [ResumeReason::FarAheadOfChain { .. }]
            ));
            simulation.resume_validators((1..2).into())?;
        }
        require_unaided_recovery(&mut simulation, all)?;
    }
    Ok(())
}

#[test]
fn a_resume_with_a_wrong_argument_has_no_effect() -> Verdict {
    let ((mut simulation, quorum), validator) = (start_bare_quorum(1)?, ValidatorIndex(0));
    simulation.run_with_fault(Fault::Crash(quorum, Crash::PowerLoss), 1_000)?;
    simulation.run_for(5_000)?;
    let resume = simulation.build_resume(validator);
    let (finalized, local, difference_ms) = (resume.slot, resume.chain_hash, 301_000);
    let mut refuse = |wrong| simulation.send_resume(validator, wrong).unwrap_err();
    for slot in [finalized.saturating_sub(1), finalized.next()] {
        assert_eq!(
            refuse(Resume { slot, ..resume }),
            ResumeRefusal::WrongSlot { slot, finalized }
        );
    }
    let (chain_hash, slot) = (Hash([1; 32]), finalized);
    assert_eq!(
        refuse(Resume {
            chain_hash,
            ..resume
        }),
        ResumeRefusal::WrongChainHash { slot, local }
    );
    for time_ms in [
        resume.time_ms - difference_ms,
        resume.time_ms + difference_ms,
    ] {
        assert_eq!(
            refuse(Resume { time_ms, ..resume }),
            ResumeRefusal::WrongTime { difference_ms }
        );
    }
    simulation.run_for(2_000)?;
    assert!(!simulation.get_report(validator).unwrap().is_ready);
    Ok(())
}

#[test]
fn a_resume_resolves_no_loss_of_state() -> Verdict {
    let (mut simulation, lost) = (
        start_network(Scenario::new(1, 4), 2_000)?,
        ValidatorSet::from(0..3),
    );
    lose_disks(&mut simulation, lost, DiskLoss::Wipe)?;
    simulation.run_for(5_000)?;
    simulation.resume_validators(lost)?;
    assert_eq!(simulation.count_slots(10_000)?, 0);
    assert_awaiting_floor(&simulation, lost);
    Ok(())
}
