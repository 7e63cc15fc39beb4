//! Caps and cycles through a halt and lost disks, from which validators return by state sync.

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, Invariant, LinkEffect, Misbehavior, Simulation, Verdict,
};
use delmora_storage::IndexOptions;
use delmora_types::mutation::{ENABLED_MUTATION, WindowMutation};
use delmora_types::{Outcome, Slot, ValidatorIndex};

use crate::support::{Steps, create_scenario, start_network};

const WINDOW_MS: u64 = 4_000;

fn run_faults() -> Verdict<Simulation> {
    let mut scenario = create_scenario();
    (
        scenario.parameters.window,
        scenario.parameters.deduplication_window_ms,
    ) = (4, Some(WINDOW_MS));
    scenario.index_options = IndexOptions::SMALL;
    (scenario.attacks_window, scenario.attacks_identity) = (true, true);
    scenario.misbehaviors = vec![(ValidatorIndex(2), Misbehavior::WindowReplayer)];
    scenario.enforce_caps();
    let mut simulation = start_network(scenario, WINDOW_MS)?;
    for loss in [DiskLoss::Wipe, DiskLoss::Rollback] {
        simulation.create_backup(ValidatorIndex(0));
        simulation.run_for(4 * WINDOW_MS)?;
        let power_loss = Fault::Crash(simulation.get_all(), Crash::PowerLoss);
        simulation.run_with_fault(power_loss, 3 * WINDOW_MS)?;
        simulation.run_for(4 * WINDOW_MS)?;
        simulation.lose_disk(ValidatorIndex(0), loss)?;
        // Range sync runs beside state sync. Over a link of 1 ms it can replay this short chain first.
        let delay = simulation.start_fault(Fault::Link {
            from: simulation.get_all(),
            to: ValidatorIndex(0).into(),
            effect: LinkEffect::Delay {
                percent: 100,
                delay_ms: 100..=100,
            },
        })?;
        simulation.wait_for_signing(ValidatorIndex(0).into(), 20_000)?;
        simulation.end_fault(delay)?;
    }
    simulation.require_full_recovery()?;
    Ok(simulation)
}

#[test]
fn caps_and_refused_ids_survive_a_state_sync() -> Verdict {
    let simulation = run_faults()?;
    assert!(simulation.get_event_count(Event::StateInstalled) >= 2);
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    let outcomes = blocks.flat_map(|block| block.iter_outcomes());
    let outcomes =
        Vec::from_iter(outcomes.map(|(transfer, outcome)| (transfer.get_key(), outcome)));
    let is_repeated_refusal = |(key, outcome): &(_, Outcome)| {
        *outcome == Outcome::LimitExceeded && outcomes.contains(&(*key, Outcome::Conflict))
    };
    assert!(outcomes.iter().any(is_repeated_refusal));
    let settlement = simulation.get_settlement().unwrap();
    assert!(settlement.get_record_count() > 20 && settlement.get_cycles()[0].number > 1);
    Ok(())
}

#[test]
fn ignoring_a_cap_violates_the_model() {
    ENABLED_MUTATION.set(Some(WindowMutation::IgnoreCap));
    let violation = run_faults().err();
    ENABLED_MUTATION.set(None);
    assert_eq!(violation.unwrap().invariant, Invariant::Settlement);
}
