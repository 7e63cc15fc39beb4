//! A transfer or a slot arrives more than once.

use delmora_core::Event;
use delmora_simulator::{Crash, Fault, LinkEffect, Simulation, Verdict};
use delmora_types::{Outcome, Slot, Transfer, ValidatorIndex};

use crate::support::{SLOT_MS, Steps, start_default_network};

/// Submits `transfer` to one validator every `interval_ms`, and returns all of its outcomes in the chain.
fn submit_everywhere(
    simulation: &mut Simulation,
    transfer: &Transfer,
    interval_ms: u64,
) -> Verdict<Vec<Outcome>> {
    for validator in simulation.get_all().iter() {
        // Another transfer in each submission makes the batches differ.
        let transfers = vec![transfer.clone(), simulation.create_transfer()];
        simulation.submit_transfers(validator, transfers);
        if interval_ms > 0 {
            simulation.run_for(interval_ms)?;
        }
    }
    simulation.run_for(1_000)?;
    simulation.require_full_recovery()?;
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    let occurrences = blocks
        .flat_map(|block| block.iter_outcomes())
        .filter(|(other, _)| *other == transfer.as_ref());
    Ok(occurrences.map(|(_, outcome)| outcome).collect())
}

/// Returns how many copies of a transfer the chain holds after each of three rounds of submissions.
/// The last round starts while every validator rejoins after a power loss.
fn count_copies_of_three_rounds(interval_ms: u64) -> Verdict<([usize; 3], usize)> {
    let mut simulation = start_default_network()?;
    let (all, transfer) = (simulation.get_all(), simulation.create_transfer());
    let first_count = submit_everywhere(&mut simulation, &transfer, interval_ms)?.len();
    simulation.run_for(200 * SLOT_MS)?;
    let second_count = submit_everywhere(&mut simulation, &transfer, interval_ms)?.len();
    simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
    assert!(
        all.iter()
            .all(|validator| !simulation.get_report(validator).unwrap().is_ready)
    );
    let outcomes = submit_everywhere(&mut simulation, &transfer, interval_ms)?;
    assert_eq!(outcomes[0], Outcome::Applied);
    assert!(
        outcomes[1..]
            .iter()
            .all(|outcome| *outcome == Outcome::Duplicate)
    );
    Ok(([first_count, second_count, outcomes.len()], all.len()))
}

#[test]
fn transfer_sent_to_all_validators_three_times_takes_effect_once() -> Verdict {
    // Origins leave concurrent copies to each other, but every round reaches the ledger.
    let ([first_count, second_count, third_count], _) = count_copies_of_three_rounds(0)?;
    assert!(0 < first_count && first_count < second_count && second_count < third_count);
    // A copy that meets no other reaches it every time.
    let (counts, validator_count) = count_copies_of_three_rounds(40 * SLOT_MS)?;
    assert_eq!(counts, [1, 2, 3].map(|round| round * validator_count));
    Ok(())
}

/// The `Order` invariant fails on a second delivery of a slot.
#[test]
fn slot_learned_by_sync_and_by_agreement_is_delivered_once() -> Verdict {
    let mut simulation = start_default_network()?;
    let (all, laggard) = (simulation.get_all(), ValidatorIndex(0).into());
    let effect = LinkEffect::Delay {
        percent: 50,
        delay_ms: 0..=1_500,
    };
    simulation.run_with_fault(
        Fault::Link {
            from: all,
            to: laggard,
            effect,
        },
        10_000,
    )?;
    for _ in 0..10 {
        simulation.run_with_fault(Fault::Partition(laggard, LinkEffect::Drop), 1_500)?;
        simulation.run_with_fault(Fault::Pause(laggard), 1_000)?;
        simulation.run_for(500)?;
    }
    assert!(simulation.get_event_count(Event::BlockSynced) > 0);
    simulation.require_full_recovery()
}
