//! The ranking of regions (S9), and its suspension under censorship.

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{
    BenchmarkOptions, BenchmarkReport, Scenario, Simulation, Verdict, run_benchmark,
};
use delmora_types::Slot;

use crate::support::{Steps, configure_validators, start_network};

/// Returns the regions of the first leaders of 30 slots, once the reports have taken effect.
fn list_leader_regions(scenario: Scenario) -> Verdict<(Simulation, Vec<usize>)> {
    let simulation = start_network(scenario, 4_000)?;
    let first = simulation.get_tip().0 + 35;
    let leaders = (first..first + 30).map(|slot| simulation.get_leader(Slot(slot), 0));
    let mut regions = Vec::from_iter(leaders.map(|leader| leader.to_usize() % 4));
    regions.sort_unstable();
    regions.dedup();
    Ok((simulation, regions))
}

fn create_scenario() -> Scenario {
    Scenario {
        uses_reference_delays: true,
        ..Scenario::new(1, 16)
    }
}

fn measure_attack(arguments: &str) -> Verdict<BenchmarkReport> {
    let command = format!(
        "bench healthy --validators 22 --rate 3300 --duration-s 20 --placement regional {arguments}"
    );
    run_benchmark(&BenchmarkOptions::parse_from(command.split(' ')))
}

#[test]
fn central_regions_lead_without_a_change_of_the_configuration() -> Verdict {
    let mut simulation = start_network(create_scenario(), 20_000)?;
    let tip = simulation.get_tip().0;
    for slot in (tip + 1..=tip + 64).map(Slot) {
        assert!(simulation.get_leader(slot, 0).0 % 4 < 2, "slot {slot}");
    }
    simulation.run_for(80_000)?;
    assert_eq!(simulation.get_event_count(Event::ReportedRoundTrip), 16);
    assert_eq!(simulation.get_event_count(Event::ReportedOmission), 0);
    Ok(())
}

#[test]
fn leaders_are_drawn_evenly_if_peers_are_near_or_validators_opt_out() -> Verdict {
    let near = Scenario {
        max_region_delay_ms: 2,
        ..Scenario::new(1, 16)
    };
    let opted_out =
        configure_validators(create_scenario(), |config| config.central_leaders = false);
    for scenario in [near, opted_out] {
        let (simulation, regions) = list_leader_regions(scenario)?;
        assert_eq!(regions, [0, 1, 2, 3]);
        assert_eq!(simulation.get_event_count(Event::ReportedRoundTrip), 0);
    }
    Ok(())
}

/// The attackers own us-east, and so lead `f` of every `f + 1` slots.
#[test]
fn censorship_by_central_leaders_ends_after_f_slots() -> Verdict {
    let attack = measure_attack("--misbehaviors censor --late-attack")?;
    let baseline = measure_attack("--misbehaviors censor --even-leaders")?;
    assert_eq!(attack.summary.events["reported_omission"].count, 1);
    assert!(attack.summary.get_event_count(Event::TimedOutBySuspension) > 0);
    assert!(attack.overall.max_ms <= 7 * 250 + 600, "{attack}");
    assert!(
        attack.settled.max_ms <= baseline.settled.max_ms + 250,
        "{attack}\n{baseline}"
    );
    Ok(())
}
