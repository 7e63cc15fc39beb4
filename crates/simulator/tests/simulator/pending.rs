//! The lifetime of an origin's pending transfers: their quota, their deadlines and their WAL records (D2).

use delmora_mempool::Run;
use delmora_simulator::{Crash, Fault, LinkEffect, Scenario, Simulation, Verdict};
use delmora_types::{Outcome, Slot, Transfer, TransferBody, ValidatorIndex};

use crate::support::Steps;

const ORIGIN: ValidatorIndex = ValidatorIndex(3);
const MAX_BLOCK_BYTES: usize = 20_000;

/// Starts four validators with small blocks and no load.
fn start_idle_network() -> Verdict<Simulation> {
    let mut scenario = Scenario::new(1, 4);
    scenario.parameters.max_block_bytes = MAX_BLOCK_BYTES;
    scenario.uses_real_storage = true;
    let mut simulation = Simulation::start(scenario)?;
    simulation.set_load_running(false);
    simulation.run_for(3_000)?;
    Ok(simulation)
}

fn get_clock_ms(simulation: &Simulation) -> u64 {
    let tip = simulation.get_block(simulation.get_tip()).unwrap();
    tip.block.get_header().timestamp_ms
}

/// Returns transfers of 4 kB whose ids imply a deadline `lifetime_ms` ahead.
fn create_large_transfers(
    simulation: &mut Simulation,
    count: usize,
    lifetime_ms: u64,
) -> Vec<Transfer> {
    let deadline_ms = get_clock_ms(simulation) + lifetime_ms;
    let create_transfer = |_| {
        let body = TransferBody {
            remittance: "x".repeat(4_000),
            ..simulation.create_undated_body(deadline_ms)
        };
        simulation.sign_transfer(&body)
    };
    (0..count).map(create_transfer).collect()
}

fn sum_pending_sizes(transfers: &[Transfer]) -> usize {
    let get_size = |transfer: &Transfer| transfer.as_bytes().len() + Run::TRANSFER_OVERHEAD_BYTES;
    transfers.iter().map(get_size).sum()
}

fn count_outcomes(simulation: &Simulation, expected: Outcome) -> usize {
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    let outcomes = blocks.flat_map(|block| &block.outcomes);
    outcomes.filter(|outcome| **outcome == expected).count()
}

fn restart_origin(simulation: &mut Simulation) -> Verdict {
    simulation.run_with_fault(Fault::Crash(ORIGIN.into(), Crash::Kill), 100)?;
    simulation.run_for(1_000)
}

/// The simulator checks the size of each record: at the submission, in renewals and after the restart.
#[test]
fn a_backlog_of_several_records_survives_renewals_and_a_restart() -> Verdict {
    let mut simulation = start_idle_network()?;
    let transfers = create_large_transfers(&mut simulation, 800, 3_600_000);
    simulation.submit_transfers(ORIGIN, transfers);
    simulation.run_for(10_000)?;
    restart_origin(&mut simulation)?;
    assert!(simulation.get_charged_bytes(ORIGIN) > 2 << 20);
    simulation.run_until("the quota is released", 120_000, |simulation| {
        simulation.get_charged_bytes(ORIGIN) == 0
    })?;
    assert_eq!(count_outcomes(&simulation, Outcome::Applied), 800);
    Ok(())
}

#[test]
fn a_transfer_is_dropped_and_released_at_the_deadline_that_its_id_implies() -> Verdict {
    for is_restarted in [false, true] {
        let mut simulation = start_idle_network()?;
        let transfers = create_large_transfers(&mut simulation, 200, 2_000);
        simulation.submit_transfers(ORIGIN, transfers);
        simulation.run_for(3_000)?;
        if is_restarted {
            restart_origin(&mut simulation)?;
        }
        assert_eq!(simulation.get_charged_bytes(ORIGIN), 0);
        assert_eq!(simulation.get_footprint(ORIGIN).unwrap().pending_bytes, 0);
    }
    Ok(())
}

#[test]
fn blocks_carry_no_backlog_whose_implied_deadlines_passed_in_a_halt() -> Verdict {
    let mut simulation = start_idle_network()?;
    let faulty = simulation.get_minority(1);
    let halt = simulation.start_fault(Fault::Partition(faulty, LinkEffect::Disconnect))?;
    let transfers = create_large_transfers(&mut simulation, 1_000, 2_000);
    simulation.submit_transfers(ORIGIN, transfers);
    simulation.run_for(30_000)?;
    simulation.end_fault(halt)?;
    simulation.run_for(30_000)?;
    // Only what was sealed before the deadline, within the credit of six blocks.
    assert!(count_outcomes(&simulation, Outcome::Expired) * 4_000 <= 7 * MAX_BLOCK_BYTES);
    assert_eq!(simulation.get_charged_bytes(ORIGIN), 0);
    Ok(())
}

#[test]
fn a_conflict_stays_charged_for_as_long_as_its_origin_holds_it() -> Verdict {
    let mut simulation = start_idle_network()?;
    let transfers = create_large_transfers(&mut simulation, 200, 3_600_000);
    let shorten_body = |transfer: &Transfer| {
        simulation.sign_transfer(&TransferBody {
            remittance: String::new(),
            ..transfer.as_ref().to_body()
        })
    };
    let small_transfers = transfers.iter().map(shorten_body).collect();
    simulation.submit_transfers(ValidatorIndex(0), small_transfers);
    simulation.run_for(3_000)?;
    simulation.submit_transfers(ORIGIN, transfers.clone());
    simulation.run_for(2_000)?;
    let held_count = 200 - count_outcomes(&simulation, Outcome::Conflict);
    assert!(held_count > 100);
    assert!(simulation.get_charged_bytes(ORIGIN) >= sum_pending_sizes(&transfers[..held_count]));
    let is_released = |simulation: &Simulation| simulation.get_charged_bytes(ORIGIN) == 0;
    simulation.run_until("the quota is released", 300_000, is_released)?;
    assert_eq!(simulation.get_footprint(ORIGIN).unwrap().pending_bytes, 0);
    Ok(())
}

#[test]
fn restarts_in_a_halt_log_no_further_copy_and_keep_the_charge() -> Verdict {
    let mut simulation = start_idle_network()?;
    let faulty = simulation.get_minority(1);
    simulation.start_fault(Fault::Partition(faulty, LinkEffect::Disconnect))?;
    let transfers = create_large_transfers(&mut simulation, 200, 3_600_000);
    simulation.submit_transfers(ORIGIN, transfers.clone());
    simulation.run_for(5_000)?;
    restart_origin(&mut simulation)?;
    let wal_bytes = simulation.get_wal_bytes(ORIGIN).unwrap();
    let charged_bytes = simulation.get_charged_bytes(ORIGIN);
    let min_bytes = sum_pending_sizes(&transfers);
    assert!((min_bytes..=min_bytes + 200 * Run::OVERHEAD_BYTES).contains(&charged_bytes));
    for _ in 0..5 {
        restart_origin(&mut simulation)?;
        assert_eq!(simulation.get_charged_bytes(ORIGIN), charged_bytes);
    }
    assert!(simulation.get_wal_bytes(ORIGIN).unwrap() < wal_bytes + 200 * 4_000);
    Ok(())
}
