//! Validators whose execution falls behind their certificates (L8).

use delmora_core::Event;
use delmora_simulator::{Scenario, Verdict};

use crate::support::start_network;

/// Two of ten validators are three times slower than the others, and cannot keep up.
#[test]
fn validators_that_lag_decline_to_lead() -> Verdict {
    let mut scenario = Scenario::new_reference(1, 10);
    (scenario.cpu_cost_factor, scenario.slow_validators) = (40, (8..10).into());
    scenario.bank_load.as_mut().unwrap().transfers_per_second = 2_000.0;
    let simulation = start_network(scenario, 30_000)?;
    assert!(simulation.get_event_count(Event::TimedOutEarly) > 0);
    let latency = simulation.get_latencies().compute_latency(5_000..24_000);
    assert!(latency.p99_ms <= 2_000, "{latency}");
    Ok(())
}
