//! Protocol version 3: replays and re-signed ids on both sides of a short window, through halts, restarts and lost disks.

use delmora_core::Event;
use delmora_simulator::{Crash, DiskLoss, Fault, Invariant, Misbehavior, Simulation, Verdict};
use delmora_storage::IndexOptions;
use delmora_types::mutation::{ENABLED_MUTATION, WindowMutation};
use delmora_types::{Outcome, Slot, ValidatorIndex};

use crate::support::{Steps, create_scenario, start_network};

const WINDOW_MS: u64 = 4_000;
const RUN_COUNT: u64 = 4;
/// Each restart audits every applied transfer, so a run's cost grows faster than its length.
const ROUND_COUNT: usize = 4;
/// Each of these runs must detect each mutation. One ends at its first violation.
const MUTATED_RUN_COUNT: u64 = 2;
const MAX_MUTATED_ROUND_COUNT: usize = 8;

fn run_attack(run_index: u64, round_count: usize) -> Verdict<Simulation> {
    let mut scenario = create_scenario();
    scenario.seed = scenario.seed.wrapping_add(run_index);
    scenario.parameters.deduplication_window_ms = Some(WINDOW_MS);
    scenario.parameters.window = 4;
    scenario.protocol_version = 3;
    scenario.index_options = IndexOptions::SMALL;
    scenario.attacks_window = true;
    scenario.misbehaviors = vec![(ValidatorIndex(2), Misbehavior::WindowReplayer)];
    let mut simulation = start_network(scenario, 10 * WINDOW_MS)?;
    for loss in [DiskLoss::Wipe, DiskLoss::Rollback].repeat(round_count) {
        simulation.create_backup(ValidatorIndex(0));
        // An attacker whose view has failed leads again only once `f` others have replaced it (S6, L6).
        // It does not vote for its own blocks, so they fail one at a time.
        for index in 3..3 + simulation.get_scenario().get_max_faults() as u16 {
            simulation.run_with_fault(Fault::Pause(ValidatorIndex(index).into()), WINDOW_MS)?;
        }
        simulation.run_for(5 * WINDOW_MS)?;
        simulation.run_with_fault(
            Fault::Crash(simulation.get_all(), Crash::PowerLoss),
            3 * WINDOW_MS,
        )?;
        simulation.run_for(5 * WINDOW_MS)?;
        simulation.lose_disk(ValidatorIndex(0), loss)?;
        simulation.wait_for_signing(ValidatorIndex(0).into(), 20_000)?;
    }
    simulation.require_full_recovery()?;
    Ok(simulation)
}

#[test]
fn no_answer_is_contradicted_at_the_edges_of_the_window() -> Verdict {
    (1..RUN_COUNT).try_for_each(|run_index| run_attack(run_index, ROUND_COUNT).map(drop))?;
    let simulation = run_attack(0, ROUND_COUNT)?;
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    for outcome in [
        Outcome::Duplicate,
        Outcome::Conflict,
        Outcome::Expired,
        Outcome::Early,
    ] {
        assert!(
            blocks
                .clone()
                .any(|block| block.outcomes.contains(&outcome)),
            "{outcome:?}"
        );
    }
    assert!(
        blocks
            .flat_map(|block| &block.execution)
            .any(|execution| !execution.extensions.is_empty())
    );
    for event in [Event::AssertionAttested, Event::StateInstalled] {
        assert!(simulation.get_event_count(event) > 0, "{event:?}");
    }
    Ok(())
}

#[test]
fn removing_any_rule_of_the_window_contradicts_an_answer() {
    use WindowMutation::*;
    let mutations = [
        AcceptExpired,
        AcceptEarly,
        SkipExtension,
        DropEntryByTimestamp,
        IgnoreUuidTime,
        AttestBeforeDeadline,
        AttestWithoutHistory,
    ];
    let is_undetected = |mutation: &WindowMutation| {
        ENABLED_MUTATION.set(Some(*mutation));
        let is_undetected = (0..MUTATED_RUN_COUNT).any(|run_index| {
            let violation = run_attack(run_index, MAX_MUTATED_ROUND_COUNT).err();
            violation.is_none_or(|violation| violation.invariant != Invariant::ExactlyOnce)
        });
        ENABLED_MUTATION.set(None);
        is_undetected
    };
    assert_eq!(
        Vec::from_iter(mutations.into_iter().filter(is_undetected)),
        []
    );
}
