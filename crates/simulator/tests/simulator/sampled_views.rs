//! Sampled views (C7): their cost, their deadline, and the full views behind them.

use delmora_core::Event;
use delmora_simulator::MessageClass::{CommitVote, Proposal, Timeout};
use delmora_simulator::{
    Crash, Fault, PlannedChange, Scenario, Selector, Simulation, Verdict, run_adversary,
};
use delmora_types::{Slot, ValidatorIndex, View};

use crate::support::{
    BOOT_MS, Steps, configure_validators, drop_selected, start_network, use_all_to_all_votes,
};

const SAMPLE_SIZE: u64 = 6;

/// Returns a network in which views 1 to 3 are sampled, and view 0 times out at once.
pub fn create_scenario(validator_count: usize) -> Scenario {
    let mut scenario = Scenario::new(1, validator_count);
    scenario.parameters.backup_views = 0;
    configure_validators(scenario, |config| config.max_leader_timeout_ms = 0)
}

/// Returns the smallest network with sampled views, with the mutation of `mutated`.
fn create_mutated_scenario(mutated: &Scenario) -> Scenario {
    let mut scenario = create_scenario(7);
    scenario.parameters.window = 2;
    configure_validators(scenario, |config| {
        config.mutation = mutated.configs[0].mutation
    })
}

/// Every member of each sample is responsive and proposes nothing.
pub fn drop_sampled_proposals(mutated: Scenario) -> Verdict {
    let mut simulation = start_network(create_mutated_scenario(&mutated), BOOT_MS)?;
    let all = simulation.get_all();
    let selector = Selector {
        views: 1..=3,
        ..Selector::new(&[Proposal])
    };
    simulation.start_fault(drop_selected(all, all, selector))?;
    simulation.require_progress(all)?;
    assert!(
        simulation
            .get_summary()
            .slots_by_sampled_view_count
            .is_empty()
    );
    Ok(())
}

/// The commit votes of the first sampled view exist, so its winner's block may have been decided.
fn start_without_first_commit_votes(scenario: Scenario) -> Verdict<Simulation> {
    let mut simulation = start_network(scenario, BOOT_MS)?;
    let all = simulation.get_all();
    let selector = Selector {
        views: 1..=1,
        ..Selector::new(&[CommitVote])
    };
    simulation.start_fault(drop_selected(all, all, selector))?;
    Ok(simulation)
}

pub fn drop_first_commit_votes(mutated: Scenario) -> Verdict {
    let mut simulation = start_without_first_commit_votes(create_mutated_scenario(&mutated))?;
    simulation.require_progress(simulation.get_all())
}

/// The WAL has the prepare certificate, but not the coin that makes it a lock.
#[test]
fn the_lock_of_a_commit_vote_in_a_sampled_view_survives_a_restart() -> Verdict {
    let mut simulation = start_without_first_commit_votes(create_scenario(7))?;
    let all = simulation.get_all();
    simulation.run_until("all coin shares are released", 5_000, |simulation| {
        simulation.get_event_count(Event::CoinShareReleased) >= 7
    })?;
    simulation.run_for(300)?;
    assert_eq!(simulation.get_event_count(Event::TimedOutByCoin), 0);
    simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
    simulation.require_progress(all)?;
    assert!(simulation.get_event_count(Event::TimedOutAfterCommitVote) >= 7);
    Ok(())
}

/// The coin comes after the deadline, since fewer than four proposals arrive.
#[test]
fn a_sampled_view_decides_although_most_of_its_sample_is_silent() -> Verdict {
    let mut simulation = start_network(create_scenario(7), BOOT_MS)?;
    let all = simulation.get_all();
    let selector = Selector {
        views: 1..=1,
        ..Selector::new(&[Proposal])
    };
    simulation.start_fault(drop_selected((0..5).into(), all, selector))?;
    simulation.run_for(20_000)?;
    simulation.require_progress(all)?;
    let summary = simulation.get_summary();
    assert!(summary.slots_by_sampled_view_count.contains_key(&1));
    Ok(())
}

#[test]
fn only_the_sample_proposes_and_its_first_view_decides() -> Verdict {
    let mut simulation = start_network(create_scenario(22), 10_000)?;
    simulation.require_progress(simulation.get_all())?;
    let summary = simulation.get_summary();
    assert_eq!(
        summary.slots_by_sampled_view_count,
        [(1, summary.slot_count)].into()
    );
    assert_eq!(summary.get_event_count(Event::TimedOutByCoin), 0);
    // Up to four more slots have started.
    let proposal_count = summary.get_event_count(Event::ProposedFreshBlock);
    assert!(
        (summary.slot_count..=SAMPLE_SIZE * (summary.slot_count + 4)).contains(&proposal_count),
        "{proposal_count} proposals in {} slots",
        summary.slot_count
    );
    Ok(())
}

#[test]
fn sampled_views_decide_most_slots_with_f_validators_down() -> Verdict {
    let mut simulation = start_network(create_scenario(13), BOOT_MS)?;
    let crashed = simulation.get_minority(0);
    simulation.start_fault(Fault::Crash(crashed, Crash::Kill))?;
    simulation.run_for(50_000)?;
    simulation.require_progress(simulation.get_all() - crashed)?;
    let summary = simulation.get_summary();
    // Three winners in a row are down in one slot of 34.
    let full_slot_count: u64 = summary.slots_by_coin_view_count.values().sum();
    assert!(summary.slot_count >= 190, "{} slots", summary.slot_count);
    assert!(
        full_slot_count * 10 < summary.slot_count,
        "{full_slot_count} slots needed a full view"
    );
    Ok(())
}

/// One validator has the only quorum of timeouts for view 0. No proposal
/// carries its certificate to the others.
#[test]
fn the_entry_certificate_of_a_sampled_view_is_forwarded_at_its_deadline() -> Verdict {
    let mut simulation = start_network(use_all_to_all_votes(create_scenario(7)), BOOT_MS)?;
    let (all, witness) = (simulation.get_all(), ValidatorIndex(0).into());
    for (to, class, view) in [(all - witness, Timeout, 0), (all, Proposal, 1)] {
        let selector = Selector::for_view(&[class], Slot(1), View(view));
        simulation.start_fault(drop_selected(all, to, selector))?;
    }
    simulation.require_progress(all)?;
    assert!(simulation.get_event_count(Event::EntryCertificateForwarded) > 0);
    Ok(())
}

#[test]
fn full_views_decide_at_the_expected_rate_when_the_adversary_defeats_the_samples() -> Verdict {
    let summary = run_adversary(create_scenario(7), 600)?;
    let full_slot_count: u64 = summary.slots_by_coin_view_count.values().sum();
    assert!(full_slot_count >= 300, "{full_slot_count} slots");
    // The adversary lets 5 of 7 proposers finish. A rate near 1 would mean that it has no effect.
    let success_rate = summary.get_coin_success_rate().unwrap();
    assert!(
        (2.0 / 3.0..0.85).contains(&success_rate),
        "success rate {success_rate}"
    );
    // In the 300 odd slots the bound is 4/6, and 175 is three standard deviations below it.
    let first_view_count = summary.slots_by_sampled_view_count[&1];
    assert!(
        (175..255).contains(&first_view_count),
        "{first_view_count} slots"
    );
    Ok(())
}

#[test]
fn the_switch_to_protocol_version_4_happens_while_every_slot_falls_back() -> Verdict {
    let mut scenario = create_scenario(7).with_changes(0);
    scenario.protocol_version = 3;
    let mut simulation = start_network(scenario, BOOT_MS)?;
    simulation.plan_change(0, PlannedChange::RaiseProtocolVersion);
    simulation.require_planned_changes()?;
    simulation.require_progress(simulation.get_all())?;
    let configuration = simulation.get_governance().get_latest();
    assert_eq!(configuration.get_protocol_version(), 4);
    let summary = simulation.get_summary();
    assert!(!summary.slots_by_sampled_view_count.is_empty());
    assert!(!summary.slots_by_coin_view_count.contains_key(&0));
    Ok(())
}
