//! Censorship by `f` Byzantine leaders that control the delays (L5).

use delmora_simulator::MessageClass::Proposal;
use delmora_simulator::{
    Fault, LinkEffect, Misbehavior, Scenario, Selector, Simulation, ValidatorSet, Verdict,
};
use delmora_types::Slot;

use crate::support::{Steps, drop_selected, start_network};

/// L5 counts a block at its delivery. Eight slots can be certified with it, which activates eight more (D1).
const OPEN_SLOT_COUNT: usize = 16;

/// Starts a network whose first `f` validators omit the batches of an honest one.
fn start_censored_network(seed: u64, validator_count: usize) -> Verdict<Simulation> {
    let mut scenario = Scenario::new(seed, validator_count);
    let attackers = ValidatorSet::from(0..scenario.get_max_faults());
    scenario.misbehaviors =
        Vec::from_iter(attackers.iter().map(|index| (index, Misbehavior::Censor)));
    start_network(scenario, 3_000)
}

/// Returns a fault that lets only the proposals of `leaders` arrive in leader views.
fn drop_other_proposals(simulation: &Simulation, leaders: ValidatorSet) -> Fault {
    let selector = Selector {
        views: 0..=simulation.get_scenario().parameters.backup_views,
        ..Selector::new(&[Proposal])
    };
    drop_selected(
        simulation.get_all() - leaders,
        simulation.get_all(),
        selector,
    )
}

/// Returns the most slots that attackers won in leader views between two honest blocks.
fn count_censored_slots(simulation: &Simulation) -> usize {
    let attackers = simulation.get_minority(0);
    let backup_views = simulation.get_scenario().parameters.backup_views;
    let blocks = Vec::from_iter(
        (1..=simulation.get_tip().0).map(|slot| simulation.get_block(Slot(slot)).unwrap()),
    );
    let runs = blocks.split(|finalized| !attackers.contains(finalized.block.get_header().proposer));
    runs.map(|run| {
        run.iter()
            .filter(|finalized| finalized.certificate.view.0 <= backup_views)
            .count()
    })
    .max()
    .unwrap()
}

/// Returns [`count_censored_slots`] after 120 s. With `has_cut`, the attackers also keep `f` honest validators unreachable.
fn run_attack(seed: u64, validator_count: usize, has_cut: bool) -> Verdict<usize> {
    let mut simulation = start_censored_network(seed, validator_count)?;
    let attackers = simulation.get_minority(0);
    if has_cut {
        let max_faults = simulation.get_scenario().get_max_faults();
        let unreachable = ValidatorSet::from(max_faults..2 * max_faults);
        simulation.start_fault(Fault::Partition(unreachable, LinkEffect::Disconnect))?;
    }
    simulation.run_for(2_000)?;
    simulation.start_fault(drop_other_proposals(&simulation, attackers))?;
    simulation.run_for(120_000)?;
    Ok(count_censored_slots(&simulation))
}

/// KB921 raised the limit to `4n` blocks if only skipped leaders lose their views.
fn check_censorship_limit(validator_count: usize, has_cut: bool) -> Verdict {
    let max_slot_count = 4 * validator_count + 1 + OPEN_SLOT_COUNT;
    for seed in 1..=3 {
        let slot_count = run_attack(seed, validator_count, has_cut)?;
        assert!(
            (validator_count + 1..=max_slot_count).contains(&slot_count),
            "seed {seed}: {slot_count} censored slots, expected over {validator_count} and at most {max_slot_count}"
        );
    }
    Ok(())
}

#[test]
fn censorship_ends_while_honest_leaders_are_suspects() -> Verdict {
    check_censorship_limit(4, false)
}

#[test]
fn censorship_ends_while_f_honest_leaders_are_unreachable() -> Verdict {
    check_censorship_limit(4, true)?;
    check_censorship_limit(7, true)
}
