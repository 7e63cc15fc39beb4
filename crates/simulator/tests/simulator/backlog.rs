//! A backlog that builds up at every origin during a long halt or an overload (D3, D7).

use std::collections::BTreeSet;

use clap::Parser;
use delmora_core::Event;
use delmora_simulator::{
    BenchmarkOptions, Crash, Fault, LinkEffect, MessageClass, Scenario, Selector, Simulation,
    ValidatorSet, Verdict, run_benchmark,
};
use delmora_types::Slot;

use crate::support::{Steps, drop_selected, start_network};

const VALIDATOR_COUNT: usize = 13;
const MAX_BLOCK_BYTES: usize = 20_000;
/// What each live origin accepts during the halt. It exceeds the whole credit of six blocks (D7).
const BACKLOG_BLOCKS_PER_ORIGIN: usize = 24;
/// Longer than a window, so that every slot of the window is overdue.
const HALT_MS: u64 = 20_000;

struct Recovery {
    pool_limit_bytes: usize,
    peak_pool_bytes: usize,
    batch_bytes: usize,
    repeated_batch_bytes: usize,
}

fn submit_backlog(simulation: &mut Simulation, origins: ValidatorSet) {
    for origin in origins.iter() {
        let (mut transfers, mut byte_count) = (Vec::new(), 0);
        while byte_count < BACKLOG_BLOCKS_PER_ORIGIN * MAX_BLOCK_BYTES {
            let transfer = simulation.create_transfer();
            byte_count += transfer.as_ref().as_bytes().len();
            transfers.push(transfer);
        }
        simulation.submit_transfers(origin, transfers);
    }
}

fn get_max_pool_bytes(simulation: &Simulation) -> usize {
    let validators = simulation.get_all();
    let footprints =
        (validators.iter()).filter_map(|validator| simulation.get_footprint(validator));
    footprints.fold(0, |max_bytes, footprint| {
        footprint.pool_bytes.max(max_bytes)
    })
}

/// Halts the network by killing `f + 1` validators, and runs until the backlog is finalized.
fn recover_from_halt() -> Verdict<Recovery> {
    let mut scenario = Scenario::new(0, VALIDATOR_COUNT);
    scenario.parameters.max_block_bytes = MAX_BLOCK_BYTES;
    let mut simulation = start_network(scenario, 3_000)?;
    simulation.set_load_running(false);
    let (all, faulty) = (simulation.get_all(), simulation.get_minority(1));
    let halt = simulation.start_fault(Fault::Crash(faulty, Crash::Kill))?;
    let origins = all - faulty;
    submit_backlog(&mut simulation, origins);
    simulation.run_for(HALT_MS)?;
    let mut peak_pool_bytes = get_max_pool_bytes(&simulation);
    simulation.end_fault(halt)?;
    // Proposers then lack the blocks of the preceding slots, as on saturated machines.
    simulation.start_fault(Fault::Link {
        from: all,
        to: all,
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 0..=500,
        },
    })?;
    simulation.run_until("the backlog is finalized", 180_000, |simulation| {
        peak_pool_bytes = peak_pool_bytes.max(get_max_pool_bytes(simulation));
        simulation.count_unresolved_transfers(all) == 0
    })?;

    let (mut batch_bytes, mut repeated_batch_bytes) = (0, 0);
    let mut digests = BTreeSet::new();
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    for batch in blocks.flat_map(|finalized| finalized.block.get_batches()) {
        batch_bytes += batch.get_byte_size();
        if !digests.insert(batch.get_digest()) {
            repeated_batch_bytes += batch.get_byte_size();
        }
    }
    // The credit (D7), and the certified blocks of the active (D1) and the cached slots. An origin
    // checks its share before it seals, so it can exceed it by one batch of a quarter block.
    let limit_blocks = 6 + 8 + 6;
    Ok(Recovery {
        pool_limit_bytes: limit_blocks * MAX_BLOCK_BYTES
            + origins.iter().count() * MAX_BLOCK_BYTES / 4,
        peak_pool_bytes,
        batch_bytes,
        repeated_batch_bytes,
    })
}

#[test]
fn a_backlog_clears_with_bounded_pools_and_few_repeated_batches() -> Verdict {
    let Recovery {
        peak_pool_bytes,
        pool_limit_bytes,
        batch_bytes,
        repeated_batch_bytes,
    } = recover_from_halt()?;
    assert!(
        peak_pool_bytes <= pool_limit_bytes,
        "peak_pool_bytes {peak_pool_bytes} exceeds pool_limit_bytes {pool_limit_bytes}"
    );
    assert!(
        repeated_batch_bytes * 20 <= batch_bytes,
        "repeated_batch_bytes {repeated_batch_bytes} exceeds 5% of batch_bytes {batch_bytes}"
    );
    Ok(())
}

/// Requires that the backlog of `simulate bench` outlasts the load, and that it then clears while the
/// validators stay as slow.
fn check_backlog_clears(arguments: &str) -> Verdict {
    let mut options = BenchmarkOptions::parse_from(format!("bench {arguments}").split(' '));
    let report = run_benchmark(&options)?;
    assert!(report.overall.unfinished_count > 0, "no backlog: {report}");
    options.drain_timeout_s = 600;
    let report = run_benchmark(&options)?;
    assert_eq!(report.overall.unfinished_count, 0, "{report}");
    Ok(())
}

#[test]
fn the_backlog_of_a_halt_clears_on_slow_disks_after_the_load() -> Verdict {
    check_backlog_clears(
        "halt --outage-s 20 --duration-s 60 --validators 7 --rate 600 --max-block-bytes 50000 --fsync-delay-ms 1400",
    )
}

#[test]
fn the_backlog_of_saturated_cpus_clears_after_the_load() -> Verdict {
    check_backlog_clears("healthy --duration-s 10 --validators 4 --rate 6000 --cpu-cost-factor 200")
}

/// KB1000. Statuses still flow, so each origin seals a small batch in every slot interval.
#[test]
fn an_honest_origin_stays_within_the_limit_on_small_offers_in_a_long_stall() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
    let all = simulation.get_all();
    let votes = Selector::new(&[MessageClass::PrepareVote]);
    simulation.run_with_fault(drop_selected(all, all, votes), 600_000)?;
    assert!(simulation.get_event_count(Event::BatchSealed) >= 4 * 256);
    assert_eq!(simulation.get_event_count(Event::BatchRefusedForCredit), 0);
    simulation.require_full_recovery()
}
