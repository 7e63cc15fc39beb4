//! Links fail silently, in one direction or for part of the network.

use delmora_core::Event;
use delmora_simulator::{Crash, Fault, LinkEffect, Scenario, Simulation, ValidatorSet, Verdict};
use delmora_types::ValidatorIndex;

use crate::support::{
    SLOT_MS, Steps, create_overloaded_scenario, start_default_network, start_network,
};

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

/// KB1113. Validator 2 could relay the messages of validator 0.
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

/// No quorum can reach each other, so the chain may halt. It must lose nothing, and resume when the cut ends.
#[test]
fn a_one_way_cut_beside_f_crashes_delays_the_chain_only_until_it_ends() -> Verdict {
    for (sender, recipient) in [(0, 1), (1, 0), (0, 4), (3, 2)] {
        for effect in [LinkEffect::Drop, LinkEffect::Hold] {
            let mut simulation = start_default_network()?;
            let crashed = simulation.get_minority(0);
            let live = simulation.get_all() - crashed;
            let crash = simulation.start_fault(Fault::Crash(crashed, Crash::Kill))?;
            let [from, to] =
                [sender, recipient].map(|index| live.iter().nth(index).unwrap().into());
            simulation.run_with_fault(Fault::Link { from, to, effect }, 20_000)?;
            simulation.wait_for_next_block(3_000)?;
            simulation.require_progress(live)?;
            simulation.end_fault(crash)?;
            simulation.require_full_recovery()?;
        }
    }
    Ok(())
}

/// KB1002. The blocks are full, so every batch is late.
#[test]
fn a_peer_that_reconnects_in_every_slot_causes_few_resends() -> Verdict {
    let mut simulation = start_network(create_overloaded_scenario(), 5_000)?;
    let count_batches = |simulation: &Simulation| {
        [Event::BatchSealed, Event::BatchResent].map(|event| simulation.get_event_count(event))
    };
    let [earlier_sealed_count, earlier_resent_count] = count_batches(&simulation);
    for _ in 0..80 {
        let cut = Fault::Partition(ValidatorIndex(0).into(), LinkEffect::Disconnect);
        simulation.run_with_fault(cut, 1)?;
        simulation.run_for(SLOT_MS)?;
    }
    let [sealed_count, resent_count] = count_batches(&simulation);
    let sealed_count = sealed_count - earlier_sealed_count;
    let resent_count = resent_count - earlier_resent_count;
    assert!(
        resent_count <= 2 * sealed_count,
        "{resent_count} resends of {sealed_count} batches"
    );
    Ok(())
}
