//! Markers around the switch to protocol version 4 (D10).

use delmora_core::Event;
use delmora_simulator::{MessageClass, PlannedChange, Scenario, Selector, Simulation, Verdict};
use delmora_types::{Marker, Outcome, Slot, Transfer, ValidatorIndex};

use crate::support::{Steps, drop_selected, start_network};

const ORIGIN: ValidatorIndex = ValidatorIndex(0);

fn create_version_3_scenario() -> Scenario {
    Scenario {
        protocol_version: 3,
        ..Scenario::new(1, 4)
    }
}

fn submit_marker(simulation: &mut Simulation) -> Transfer {
    let deadline_ms = simulation.create_transfer().as_ref().get_expires_at_ms();
    let body = simulation.create_undated_body(deadline_ms);
    let dated = simulation.sign_transfer(&body);
    let marker = simulation.sign_transfer(&Marker::Cancel.to_body(dated.as_ref().get_key(), 0));
    simulation.submit_transfers(ORIGIN, vec![marker.clone()]);
    marker
}

fn find_outcome(simulation: &Simulation, marker: &Transfer) -> Option<Outcome> {
    (1..=simulation.get_tip().0)
        .flat_map(|slot| simulation.get_block(Slot(slot)).unwrap().iter_outcomes())
        .find_map(|(other, outcome)| {
            (other.get_body() == marker.as_ref().get_body()).then_some(outcome)
        })
}

/// The origin is faulty: no API admits this marker.
#[test]
fn no_peer_takes_a_marker_before_version_4_is_scheduled() -> Verdict {
    let mut simulation = start_network(create_version_3_scenario(), 3_000)?;
    let (marker, tip) = (submit_marker(&mut simulation), simulation.get_tip());
    simulation.run_for(10_000)?;
    assert!(simulation.get_tip() > tip + 20);
    assert_eq!(find_outcome(&simulation, &marker), None);
    assert_eq!(simulation.get_event_count(Event::BatchInvalid), 0);
    Ok(())
}

#[test]
fn a_validator_that_has_not_reached_version_4_accepts_a_batch_with_a_marker() -> Verdict {
    let mut simulation = start_network(create_version_3_scenario().with_changes(0), 3_000)?;
    simulation.plan_change(0, PlannedChange::RaiseProtocolVersion);
    simulation.run_until("the switch is scheduled", 60_000, |simulation| {
        simulation
            .get_governance()
            .get_latest()
            .get_protocol_version()
            == 4
    })?;
    let first_slot = simulation.get_governance().get_latest().get_first_slot();
    simulation.run_until("the switch is near", 60_000, |simulation| {
        simulation.get_tip() + 4 >= first_slot
    })?;
    let laggard = ValidatorIndex(3);
    let commits = Selector::new(&[MessageClass::CommitVote, MessageClass::CommitCertificate]);
    simulation.start_fault(drop_selected(simulation.get_all(), laggard.into(), commits))?;
    simulation.run_until("the origin has switched", 60_000, |simulation| {
        simulation.get_lowest_finalized(ORIGIN.into()).next() >= first_slot
    })?;
    let marker = submit_marker(&mut simulation);
    simulation.run_for(600)?;
    assert!(simulation.get_lowest_finalized(laggard.into()).next() < first_slot);
    simulation.end_all_faults()?;
    simulation.run_for(5_000)?;
    assert_eq!(find_outcome(&simulation, &marker), Some(Outcome::Marked));
    assert_eq!(simulation.get_event_count(Event::BatchInvalid), 0);
    Ok(())
}
