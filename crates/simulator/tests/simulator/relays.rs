//! Relays that are responsive, but late (D2).

use delmora_core::Event;
use delmora_simulator::{Fault, LinkEffect, Scenario, Simulation, Verdict};
use delmora_types::ValidatorIndex;

use crate::support::{Steps, start_network};

/// The largest origin fills over an eighth of these blocks, so its batches have no standbys. One
/// validator of each region receives everything 150 ms late.
#[test]
fn voters_do_not_wait_for_the_late_relays_of_a_busy_origin() -> Verdict {
    let mut scenario = Scenario::new_reference(1, 28);
    scenario.parameters.max_block_bytes = 1_200_000;
    let mut simulation = start_network(scenario, 3_000)?;
    simulation.start_fault(Fault::Link {
        from: simulation.get_all(),
        to: (24..28).into(),
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: 150..=150,
        },
    })?;
    simulation.run_for(3_000)?;
    let count_requests = |simulation: &Simulation| -> u64 {
        let get_count =
            |index| simulation.get_own_event_count(ValidatorIndex(index), Event::BatchRequested);
        (0..24).filter_map(get_count).sum()
    };
    let start_count = count_requests(&simulation);
    simulation.run_for(4_000)?;
    let request_count = count_requests(&simulation) - start_count;
    assert!(request_count <= 10, "{request_count} requests");
    Ok(())
}
