//! This release replays protocol versions 1 and 2, and signs nothing under them.

use delmora_core::SigningState;
use delmora_simulator::{
    Crash, DiskLoss, Fault, PlannedChange, Scenario, Simulation, ValidatorSet, Verdict,
};
use delmora_types::ValidatorIndex;

use crate::support::{Steps, start_network};

const UPGRADED: ValidatorIndex = ValidatorIndex(0);

fn start_version_1_network() -> Verdict<Simulation> {
    let mut scenario = Scenario::new(1, 4).with_changes(0);
    (
        scenario.parameters.deduplication_window_ms,
        scenario.parameters.window,
    ) = (None, 8);
    start_network(scenario, 3_000)
}

fn upgrade_validators(simulation: &mut Simulation, validators: ValidatorSet) -> Verdict {
    simulation.upgrade_release(validators);
    simulation.run_with_fault(Fault::Crash(validators, Crash::Kill), 100)
}

fn raise_protocol_version(simulation: &mut Simulation) -> Verdict {
    simulation.plan_change(0, PlannedChange::RaiseProtocolVersion);
    simulation.require_planned_changes()
}

fn assert_read_only(simulation: &Simulation) {
    let report = simulation.get_report(UPGRADED).unwrap();
    assert_eq!(
        (report.signing_state, report.is_ready),
        (SigningState::ReadOnly, true)
    );
    assert_eq!(report.resume_prompt, None);
}

#[test]
fn a_network_that_upgrades_below_version_3_is_read_only() -> Verdict {
    let mut simulation = start_version_1_network()?;
    let all = simulation.get_all();
    upgrade_validators(&mut simulation, all)?;
    simulation.run_for(2_000)?;
    assert_eq!(simulation.count_slots(10_000)?, 0);
    assert_read_only(&simulation);
    Ok(())
}

#[test]
fn a_read_only_validator_follows_its_peers_and_signs_from_their_switch() -> Verdict {
    let mut simulation = start_version_1_network()?;
    upgrade_validators(&mut simulation, UPGRADED.into())?;
    let signed = simulation.get_highest_signed(UPGRADED);
    raise_protocol_version(&mut simulation)?;
    simulation.run_for(5_000)?;
    simulation.wait_for_catch_up(UPGRADED.into(), 10_000)?;
    assert_read_only(&simulation);
    assert_eq!(simulation.get_highest_signed(UPGRADED), signed);
    raise_protocol_version(&mut simulation)?;
    simulation.wait_for_signing(UPGRADED.into(), 10_000)?;
    simulation.require_full_recovery()
}

#[test]
fn an_empty_disk_replays_versions_1_and_2_and_then_signs() -> Verdict {
    let mut simulation = start_version_1_network()?;
    (0..2).try_for_each(|_| raise_protocol_version(&mut simulation))?;
    let all = simulation.get_all();
    // An upgraded validator signs no slot of version 2, so all must have finalized the last one.
    simulation.wait_for_catch_up(all, 1_000)?;
    upgrade_validators(&mut simulation, all)?;
    simulation.lose_disk(UPGRADED, DiskLoss::Wipe)?;
    simulation.wait_for_signing(all, 60_000)?;
    assert_eq!(
        simulation.get_event_count(delmora_core::Event::StateInstalled),
        0
    );
    simulation.require_full_recovery()
}
