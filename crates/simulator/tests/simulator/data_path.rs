//! Repeats, backlogs and Byzantine origins (D3, D4, D10, D11). `parse_options` runs 13 validators with
//! a tenth of the reference load and block. `simulate check-targets` has the full scale.

use clap::Parser;
use delmora_core::{BatchRouting, Event};
use delmora_simulator::MessageClass::{Data, Proposal};
use delmora_simulator::{
    BenchmarkOptions, BenchmarkReport, Crash, Fault, Limit, LinkEffect, Scenario, Selector,
    Simulation, Verdict, run_benchmark,
};
use delmora_types::{Outcome, Slot, Transfer, TransferBody, ValidatorIndex};

use crate::support::{Steps, drop_selected, start_default_network, start_network};

fn parse_options(arguments: &str) -> BenchmarkOptions {
    let arguments =
        format!("bench {arguments} --validators 13 --rate 1500 --max-block-bytes 200000");
    BenchmarkOptions::parse_from(arguments.split(' '))
}

/// Runs a benchmark, and requires every target of its scenario.
fn require_targets(options: &BenchmarkOptions) -> Verdict<BenchmarkReport> {
    let report = run_benchmark(options)?;
    let is_met = |limit: &Limit| report.measure_limit(*limit).is_met();
    assert!(report.limits.iter().all(is_met), "{options:?}: {report}");
    Ok(report)
}

/// Requires a p99 of 1,500 ms over all banks, no transfer over 10 s and none unfinished.
fn run_attack(misbehaviors: &str) -> Verdict<BenchmarkReport> {
    require_targets(&parse_options(&format!(
        "healthy --duration-s 12 --misbehaviors {misbehaviors}"
    )))
}

fn list_outcomes(simulation: &Simulation, transfer: &Transfer) -> Vec<Outcome> {
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    let outcomes = blocks.flat_map(|block| block.iter_outcomes());
    outcomes
        .filter_map(|(other, outcome)| (other == transfer.as_ref()).then_some(outcome))
        .collect()
}

#[test]
fn hidden_proposals_and_copied_or_withheld_batches_delay_nobody_for_long() -> Verdict {
    for misbehaviors in [
        "proposal-hider,batch-withholder",
        "batch-copier",
        "silent-relay",
    ] {
        let report = run_attack(misbehaviors)?;
        assert_eq!(report.summary.get_event_count(Event::PeerBanned), 0);
    }
    Ok(())
}

/// The simulator fails if an honest relay is banned.
#[test]
fn forged_batches_and_envelopes_ban_their_author() -> Verdict {
    for misbehaviors in ["batch-forger", "target-rewriter"] {
        assert!(
            run_attack(misbehaviors)?
                .summary
                .get_event_count(Event::PeerBanned)
                > 0
        );
    }
    Ok(())
}

/// Replays fill the bytes that other origins leave, and of full blocks an eighth and one member's share.
#[test]
fn origins_that_replay_lose_block_space() -> Verdict {
    for misbehaviors in ["replayer", "replayer,leader-only-origin"] {
        let report = run_attack(misbehaviors)?;
        assert!(report.honest_home.p99_ms <= 750, "{misbehaviors}: {report}");
        let arguments = format!("healthy --duration-s 12 --misbehaviors {misbehaviors}");
        let mut options = parse_options(&arguments);
        options.rate = 3_400;
        let report = run_benchmark(&options)?;
        assert!(report.repeated_share <= 0.25, "{misbehaviors}: {report}");
    }
    Ok(())
}

#[test]
fn a_relay_forwards_a_repeated_offer_once() -> Verdict {
    let summary = run_attack("relay-repeater")?.summary;
    // Four origins send 32 batches a second for 19 s, each eight times.
    let honest_count = 4
        * (summary.get_event_count(Event::BatchSealed)
            + summary.get_event_count(Event::BatchResent));
    assert!(summary.get_event_count(Event::BatchRelayed) <= honest_count + 4 * 32 * 19);
    Ok(())
}

#[test]
fn blocks_stay_full_of_new_transfers_while_a_retry_storm_clears() -> Verdict {
    for timing in [
        "--outage-s 20 --duration-s 50",
        "--outage-s 60 --duration-s 100",
    ] {
        let report = require_targets(&parse_options(&format!("retry-storm {timing}")))?;
        assert!(report.goodput_share >= 0.95, "{timing}: {report}");
    }
    Ok(())
}

/// Banks' late resends reach origins that no longer have a backlog. Blocks must not stay empty while
/// other origins defer to those.
#[test]
fn deferrals_end_with_the_backlog_of_a_retry_storm() -> Verdict {
    let report = require_targets(&parse_options("retry-storm --outage-s 20 --duration-s 30"))?;
    assert!(report.backlog_cleared_ms.unwrap() <= 5_000, "{report}");
    assert!(report.repeated_share <= 0.025, "{report}");
    Ok(())
}

/// Single signatures would fill the blocks at 4,000 transfers a second.
#[test]
fn bundles_carry_more_than_the_capacity_of_single_signatures() -> Verdict {
    let mut options = parse_options("healthy --duration-s 10 --bundles");
    options.rate = 4_400;
    let report = run_benchmark(&options)?;
    assert!(report.goodput_share > 1.0, "{report}");
    Ok(())
}

#[test]
fn a_bulk_bank_fills_the_blocks_and_delays_no_other() -> Verdict {
    let arguments = "bench overload --duration-s 10 --validators 13".split(' ');
    require_targets(&BenchmarkOptions::parse_from(arguments)).map(drop)
}

#[test]
fn a_bulk_bank_fills_small_blocks_and_delays_no_other() -> Verdict {
    let report = run_benchmark(&parse_options("overload --duration-s 10"))?;
    assert!(
        report.goodput_share >= 0.85 && report.settled.p99_ms <= 750,
        "{report}"
    );
    Ok(())
}

/// The banks send nothing after the power loss, so only the origins' logs can supply the transfers.
#[test]
fn every_accepted_transfer_survives_a_retry_storm_and_a_power_loss_of_all() -> Verdict {
    for recovery_ms in [0, 400, 3_000] {
        let mut scenario = Scenario::new(1, 7);
        scenario.parameters.max_block_bytes = 10_000;
        let mut simulation = start_network(scenario, 3_000)?;
        simulation.set_load_running(false);
        let all = simulation.get_all();
        let halt = simulation.start_fault(Fault::Partition(
            simulation.get_minority(1),
            LinkEffect::Disconnect,
        ))?;
        let mut requests: Vec<Vec<Transfer>> = Vec::new();
        for step in 0..300_usize {
            requests.push((0..25).map(|_| simulation.create_transfer()).collect());
            // Each request goes to two more validators, after 2 and 4 s.
            for attempt in (0..3).filter(|attempt| step >= 20 * attempt) {
                let index = step - 20 * attempt;
                let origin = ValidatorIndex(((index + 2 * attempt) % all.len()) as u16);
                simulation.submit_transfers(origin, requests[index].clone());
            }
            simulation.run_for(100)?;
        }
        simulation.run_for(200)?;
        simulation.end_fault(halt)?;
        simulation.run_for(recovery_ms)?;
        assert!(simulation.count_unresolved_transfers(all) > 1_000);
        simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 1_000)?;
        simulation.run_until("the backlog is finalized", 60_000, |simulation| {
            simulation.count_unresolved_transfers(all) == 0
        })?;
        let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
        let outcomes = blocks.flat_map(|block| block.iter_outcomes());
        let mut applied: Vec<_> = outcomes
            .filter(|(_, outcome)| *outcome == Outcome::Applied)
            .map(|(transfer, _)| transfer.as_bytes())
            .collect();
        applied.sort_unstable();
        assert!(
            requests
                .iter()
                .flatten()
                .all(|transfer| applied.binary_search(&transfer.as_bytes()).is_ok())
        );
    }
    Ok(())
}

/// The first origin shows its batch only to the second, and stops.
#[test]
fn a_copy_that_cannot_succeed_delays_a_transfer_by_a_few_slots() -> Verdict {
    let mut scenario = Scenario::new(1, 13);
    scenario.configs[0].batch_routing = BatchRouting::Direct;
    let mut simulation = start_network(scenario, 3_000)?;
    let ([first, second], all) = ([0, 1].map(ValidatorIndex), simulation.get_all());
    simulation.start_fault(drop_selected(
        first.into(),
        all - second.into(),
        Selector::new(&[Data]),
    ))?;
    let proposals = Selector::new(&[Proposal]);
    simulation.start_fault(drop_selected((0..2).into(), all, proposals))?;
    let transfer = simulation.create_transfer();
    simulation.submit_transfers(first, vec![transfer.clone()]);
    simulation.run_for(500)?;
    simulation.start_fault(Fault::Crash(first.into(), Crash::Kill))?;
    simulation.submit_transfers(second, vec![transfer.clone()]);
    simulation.run_for(2_000)?;
    assert!(simulation.get_event_count(Event::TransferDeferred) > 0);
    assert_eq!(list_outcomes(&simulation, &transfer), [Outcome::Applied]);
    Ok(())
}

#[test]
fn a_known_id_with_a_later_deadline_reaches_a_block() -> Verdict {
    let mut simulation = start_default_network()?;
    let transfer = simulation.create_transfer();
    let body = transfer.as_ref().to_body();
    let later = simulation.sign_transfer(&TransferBody {
        expires_at_ms: body.expires_at_ms + 1,
        ..body
    });
    for submitted in [&transfer, &later, &later] {
        simulation.submit_transfers(ValidatorIndex(0), vec![submitted.clone()]);
        simulation.run_for(1_000)?;
    }
    simulation.run_for(10_000)?;
    assert_eq!(list_outcomes(&simulation, &later), [Outcome::Duplicate; 2]);
    Ok(())
}

#[test]
fn an_origin_keeps_an_early_transfer_until_a_block_applies_it() -> Verdict {
    let mut simulation = start_default_network()?;
    let parameters = &simulation.get_scenario().parameters;
    let expires_at_ms =
        parameters.genesis_time_ms + parameters.get_deduplication_window_ms() + 6_000;
    let body = simulation.create_transfer().as_ref().to_body();
    let transfer = simulation.sign_transfer(&TransferBody {
        expires_at_ms,
        ..body
    });
    simulation.submit_transfers(ValidatorIndex(0), vec![transfer.clone()]);
    simulation.run_for(6_000)?;
    assert_eq!(list_outcomes(&simulation, &transfer), [Outcome::Applied]);
    Ok(())
}

/// See `journal/bugs/kb16-backlog-on-narrow-links.md`. The load is a fifth of the link rate.
#[test]
fn the_backlog_of_a_halt_clears_on_narrow_links() {
    let report = run_benchmark(&parse_options("retry-storm --link-mbit-s 13")).unwrap();
    assert!(
        report.backlog_cleared_ms.is_some(),
        "the backlog does not clear: {report}"
    );
}
