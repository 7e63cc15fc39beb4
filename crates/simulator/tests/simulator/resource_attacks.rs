//! One Byzantine validator serves false proofs, states and certificates to a validator with an empty disk.

use std::sync::Arc;

use delmora_core::Event;
use delmora_simulator::{
    DiskLoss, Fault, LinkEffect, Misbehavior, PlannedChange, Scenario, Simulation, Verdict,
};
use delmora_types::settlement::{CycleSchedule, InitialCap};
use delmora_types::{MemberId, ValidatorIndex};

use crate::support::{Steps, start_network};

const LAGGARD: ValidatorIndex = ValidatorIndex(2);
const ATTACKER: ValidatorIndex = ValidatorIndex(0);
const ADD_VALIDATOR: PlannedChange = PlannedChange::ReplaceValidators {
    added_count: 1,
    removed_count: 0,
};

fn start_attacked_network(
    misbehavior: Misbehavior,
    changes: &[PlannedChange],
) -> Verdict<Simulation> {
    let mut scenario = Scenario::new(1, 4).with_changes(1);
    (scenario.region_count, scenario.local_budget_bytes) = (2, None);
    scenario.parameters.window = 4;
    (scenario.configs.iter_mut()).for_each(|config| config.max_replayed_slots = 0);
    scenario.misbehaviors = vec![(ATTACKER, misbehavior)];
    let mut simulation = start_network(scenario, 2_000)?;
    (changes.iter()).for_each(|change| simulation.plan_change(0, *change));
    simulation.require_planned_changes()?;
    simulation.run_for(30_000)?;
    Ok(simulation)
}

/// Wipes the laggard's disk. The attacker is its preferred source, and the first that it asks for proofs.
fn wipe_laggard(simulation: &mut Simulation) -> Verdict {
    let honest = simulation.get_all() - ATTACKER.into();
    simulation.lose_disk(LAGGARD, DiskLoss::Wipe)?;
    simulation.start_fault(Fault::Link {
        from: honest,
        to: LAGGARD.into(),
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 100..=100,
        },
    })?;
    Ok(())
}

/// Returns the number of sync replies that were rejected before the wiped laggard has recovered.
fn restore_from_attacker(simulation: &mut Simulation) -> Verdict<u64> {
    let rejected_count = simulation.get_event_count(Event::SyncReplyRejected);
    wipe_laggard(simulation)?;
    simulation.wait_for_signing(LAGGARD.into(), 30_000)?;
    simulation.require_full_recovery()?;
    Ok(simulation.get_event_count(Event::SyncReplyRejected) - rejected_count)
}

/// KB702. Three signatures are a quorum of the genesis, and the set has grown to five.
#[test]
fn a_certificate_of_an_earlier_quorum_is_not_stored() -> Verdict {
    let mut simulation =
        start_attacked_network(Misbehavior::CertificateTruncator, &[ADD_VALIDATOR])?;
    assert!(restore_from_attacker(&mut simulation)? > 0);
    Ok(())
}

/// KB701.
#[test]
fn the_sender_of_an_inflated_state_is_banned() -> Verdict {
    let mut simulation = start_attacked_network(Misbehavior::StateInflater, &[])?;
    assert_eq!(simulation.get_event_count(Event::PeerBanned), 0);
    assert!(restore_from_attacker(&mut simulation)? > 0);
    assert!(simulation.get_event_count(Event::PeerBanned) > 0);
    Ok(())
}

/// KB710 and KB713.
#[test]
fn a_false_proof_bans_its_sender_and_a_padded_one_is_stored_without_its_padding() -> Verdict {
    let changes = [PlannedChange::ToggleSuspension(MemberId(0))];
    let mut simulation = start_attacked_network(Misbehavior::ProofForger, &changes)?;
    assert!(simulation.get_event_count(Event::PeerBanned) > 0);
    restore_from_attacker(&mut simulation).map(drop)
}

/// KB700. The invariant `BoundedState` fails if a repeat gets its own entry.
#[test]
fn repeated_offers_do_not_fill_the_queues_of_a_relay() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    scenario.misbehaviors = vec![(ATTACKER, Misbehavior::RelayFlooder)];
    let mut simulation = start_network(scenario, 30_000)?;
    simulation.require_full_recovery()
}

/// KB524. The totals of 3,000 members in 16 currencies and 16 cycles exceed a peer message. The preferred
/// source forges them.
#[test]
fn a_state_that_exceeds_a_message_is_synced_in_parts() -> Verdict {
    let mut scenario = Scenario::new(1, 4);
    (scenario.region_count, scenario.member_count) = (2, 3_000);
    (
        scenario.parameters.window,
        scenario.parameters.max_block_bytes,
    ) = (4, 10_000);
    (scenario.uses_real_storage, scenario.local_budget_bytes) = (false, None);
    (scenario.configs.iter_mut()).for_each(|config| config.max_replayed_slots = 0);
    scenario.misbehaviors = vec![(ATTACKER, Misbehavior::FalseHistory)];
    scenario.enforce_caps();
    let settlement = Arc::make_mut(scenario.parameters.settlement.as_mut().unwrap());
    settlement.terms.schedule = Some(CycleSchedule {
        interval_ms: 1_000,
        offset_ms: 0,
    });
    // The agent sets caps in EUR and USD.
    let unused = (b'A'..b'O').map(|letter| format!("XX{}", char::from(letter)));
    let build_cap = |currency: String| InitialCap {
        currency: currency.parse().unwrap(),
        cap_minor: 1,
    };
    (settlement.caps).extend(["USD".to_owned()].into_iter().chain(unused).map(build_cap));
    let mut simulation = start_network(scenario, 30_000)?;
    assert!(simulation.get_settlement().unwrap().get_cycles().len() >= 16);
    // Range sync would otherwise replay this short chain first.
    simulation.start_fault(Fault::SlowDisk {
        validators: LAGGARD.into(),
        delay_ms: 500,
    })?;
    wipe_laggard(&mut simulation)?;
    simulation.run_until("a state is installed", 15_000, |simulation| {
        simulation.get_event_count(Event::StateInstalled) == 1
    })?;
    assert!(simulation.get_event_count(Event::PeerBanned) > 0);
    Ok(())
}
