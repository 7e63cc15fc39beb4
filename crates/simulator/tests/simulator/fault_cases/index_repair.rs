//! A validator repairs its index from peers after the chain has outlived its deduplication window.

use delmora_simulator::{Crash, Fault, Scenario, Verdict};

use crate::support::{Steps, start_network};

/// The index is flushed every 64 s, so its gaps begin well before the ledger's next slot starts.
/// The simulator audits the absences that each validator would attest.
pub fn lose_index_tables_in_turn(mut scenario: Scenario) -> Verdict {
    scenario.parameters.deduplication_window_ms = Some(20_000);
    let mut simulation = start_network(scenario, 85_000)?;
    for validator in simulation.get_minority(1).iter() {
        let crash = simulation.start_fault(Fault::Crash(validator.into(), Crash::Kill))?;
        simulation.delete_index_tables(validator);
        simulation.end_fault(crash)?;
        simulation.wait_for_signing(validator.into(), 20_000)?;
    }
    simulation.require_full_recovery()
}

#[test]
fn repaired_index_confirms_no_absence_of_an_applied_transfer() -> Verdict {
    (1..=3).try_for_each(|seed| lose_index_tables_in_turn(Scenario::new(seed, 4)))
}
