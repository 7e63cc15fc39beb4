//! Replies take longer than the initial timeouts of the core (R9, R10, G6).

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, PlannedChange, Scenario, Simulation, Verdict,
};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Assertion, Hash, MemberId, Slot, ValidatorIndex};

use crate::support::{Steps, start_network};

const REQUESTER: ValidatorIndex = ValidatorIndex(0);

fn delay_requests(simulation: &mut Simulation, delay_ms: u64) -> Verdict {
    let delay = Fault::Link {
        from: REQUESTER.into(),
        to: simulation.get_all(),
        effect: LinkEffect::Delay {
            percent: 100,
            delay_ms: delay_ms..=delay_ms,
        },
    };
    simulation.start_fault(delay).map(drop)
}

/// Each call asserts the expiry of another transfer, as the API's batches differ between retries.
fn request_absence(simulation: &mut Simulation) {
    let mut body = simulation.create_transfer().as_ref().to_body();
    let first_block = simulation.get_block(Slot(1)).unwrap();
    body.expires_at_ms = first_block.block.get_header().timestamp_ms;
    let claim = simulation.sign_transfer(&body).as_ref().into();
    simulation.request_attestations(REQUESTER, Assertion::Absences(vec![claim]));
}

#[test]
fn an_absence_is_attested_over_a_long_round_trip() -> Verdict {
    for delay_ms in [0, 6_000, 70_000] {
        let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
        delay_requests(&mut simulation, delay_ms)?;
        for _ in 0..=delay_ms / 500 {
            request_absence(&mut simulation);
            simulation.run_for(5_000)?;
        }
        let attested_count = simulation.get_event_count(Event::AssertionAttested);
        assert!(
            attested_count > 0,
            "no attestation with delay_ms {delay_ms}"
        );
    }
    Ok(())
}

#[test]
fn a_hung_check_of_history_delays_no_check_of_the_live_index() -> Verdict {
    let scenario = Scenario {
        has_hung_history_checks: true,
        ..Scenario::new(1, 4)
    };
    let mut simulation = start_network(scenario, 3_000)?;
    simulation.run_until("all evict the first segment", 300_000, |simulation| {
        (simulation.get_all().iter())
            .filter_map(|validator| simulation.get_storage_status(validator))
            .all(|status| status.last_cold_slot > Slot(0))
    })?;
    // They exceed the limit on open requests.
    for slot in (1..=24).map(Slot) {
        let outcomes_root = Hash([0; 32]);
        simulation.request_attestations(
            REQUESTER,
            Assertion::Outcomes {
                slot,
                outcomes_root,
            },
        );
    }
    simulation.run_for(500)?;
    request_absence(&mut simulation);
    simulation.run_for(1_000)?;
    assert_eq!(simulation.get_event_count(Event::AssertionAttested), 1);
    Ok(())
}

#[test]
fn a_laggard_downloads_blocks_over_a_long_round_trip() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000)?;
    delay_requests(&mut simulation, 600_000)?;
    simulation.run_with_fault(Fault::Crash(REQUESTER.into(), Crash::Kill), 5_000)?;
    simulation
        .wait_for_catch_up(REQUESTER.into(), 3_000_000)
        .map(drop)
}

#[test]
fn an_empty_disk_fetches_configuration_proofs_over_a_long_round_trip() -> Verdict {
    let mut simulation = start_network(Scenario::new(1, 4).with_changes(0), 2_000)?;
    simulation.plan_change(0, PlannedChange::ReplaceMemberKey(MemberId(1)));
    simulation.require_reconfiguration()?;
    let latest = TrustedConfiguration::from(simulation.get_governance().get_latest());
    simulation.set_trusted_configuration(latest);
    delay_requests(&mut simulation, 90_000)?;
    simulation.lose_disk(REQUESTER, DiskLoss::Wipe)?;
    simulation.run_until(
        "the first reply proves the configuration",
        120_000,
        |simulation| {
            (simulation.get_report(REQUESTER))
                .is_some_and(|report| report.awaited_configuration.is_none())
        },
    )?;
    Ok(())
}

/// Requires a slot in the second ten minutes of four idle validators, with `bytes_per_second` for each peer.
fn assert_progress_on_narrow_links(bytes_per_second: u64) {
    let mut simulation = start_network(Scenario::new(1, 4), 3_000).unwrap();
    simulation.set_load_running(false);
    simulation.run_for(3_000).unwrap();
    let fault = Fault::Bandwidth {
        validators: simulation.get_all(),
        bytes_per_second: 3 * bytes_per_second,
    };
    simulation.start_fault(fault).unwrap();
    simulation.run_for(600_000).unwrap();
    let first_slot = simulation.get_tip();
    simulation.run_for(600_000).unwrap();
    assert!(simulation.get_tip() > first_slot, "no slot is finalized");
}

#[test]
fn the_chain_advances_over_links_of_1000_bytes_a_second() {
    assert_progress_on_narrow_links(1_000);
}

#[test]
fn the_chain_advances_over_links_of_500_bytes_a_second() {
    assert_progress_on_narrow_links(500);
}

#[test]
fn the_chain_advances_over_links_of_250_bytes_a_second() {
    assert_progress_on_narrow_links(250);
}

/// KB270.
#[test]
#[should_panic = "no slot is finalized"]
fn the_chain_advances_over_links_of_100_bytes_a_second() {
    assert_progress_on_narrow_links(100);
}
