//! Links fail silently, in one direction or for part of the network.

use delmora_simulator::{Crash, Fault, LinkEffect, Scenario, ValidatorSet, Verdict};
use delmora_types::ValidatorIndex;

use crate::support::{SLOT_MS, Steps, start_default_network, start_network};

#[test]
fn vanished_validator_restarts_at_once_and_signs_within_seconds() -> Verdict {
    let mut simulation = start_default_network()?;
    let faulty = ValidatorIndex(0).into();
    simulation.run_with_fault(Fault::Crash(faulty, Crash::PowerLoss), 0)?;
    simulation.wait_for_signing(faulty, 2_000)?;
    simulation.require_full_recovery()
}

#[test]
fn progress_continues_under_one_way_cuts_and_partly_connected_leaders() -> Verdict {
    let mut simulation = start_default_network()?;
    let (all, minority) = (simulation.get_all(), simulation.get_minority(0));
    let half = ValidatorSet::from(all.len() / 2..all.len());
    for (from, to) in [
        (minority, all),
        (all, minority),
        (minority, half),
        (half, minority),
    ] {
        let cut = simulation.start_fault(Fault::Link {
            from,
            to,
            effect: LinkEffect::Drop,
        })?;
        let slot_count = simulation.count_slots(20_000)?;
        assert!(
            slot_count + 12 >= 20_000 / SLOT_MS,
            "{slot_count} slots with {from:?} cut from {to:?}"
        );
        simulation.require_progress(all - minority)?;
        simulation.end_fault(cut)?;
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// Validator 2 could relay the messages of validator 0.
#[test]
#[should_panic = "the cut halts the chain"]
fn progress_continues_under_a_one_way_cut_beside_f_crashes() {
    let count_slots = || {
        let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
        simulation.start_fault(Fault::Crash((3..4).into(), Crash::Kill))?;
        simulation.start_fault(Fault::Link {
            from: (0..1).into(),
            to: (1..2).into(),
            effect: LinkEffect::Drop,
        })?;
        simulation.run_for(30_000)?;
        simulation.count_slots(60_000)
    };
    assert!(count_slots().unwrap() > 0, "the cut halts the chain");
}
