//! The quick seeded set, determinism, the adversarial scheduler and a short soak.

use std::process::Command;

use delmora_core::Event;
use delmora_simulator::{
    Misbehavior, Scenario, SeedOptions, Summary, Verdict, run_adversary, run_campaign, run_soak,
};
use strum::{IntoEnumIterator, VariantArray};

#[test]
fn random_seeds_hold_every_invariant_and_reach_every_branch() {
    let mut summary = run_campaign(0..400, 2, SeedOptions::default());
    let first_seed = Scenario::FIRST_RESOURCE_ATTACK_SEED;
    summary.merge(run_campaign(
        first_seed..first_seed + 40,
        2,
        SeedOptions::default(),
    ));
    // About one seed with a censor in 400 reaches `TimedOutBySuspension`.
    for seed in [2506, 3986, 9250] {
        summary.merge(run_campaign(seed..seed + 1, 1, SeedOptions::default()));
    }
    assert_eq!(summary.failures, []);
    // A reply budget holds 1 MiB, more than these small blocks can use up.
    // L5 needs a rare network, which `regressions.rs` replays.
    // False history needs a Byzantine peer next to a validator with a gap, as in `state_sync.rs`.
    let directed_events = [
        Event::SyncReplyRejected,
        Event::RequestRefused,
        Event::TimedOutByChainQuality,
    ];
    for event in Event::iter().filter(|event| !directed_events.contains(event)) {
        assert!(
            summary.get_event_count(event) > 0,
            "no seed reached {event:?}"
        );
    }
    let routing_names = [
        "routing_collectors",
        "routing_all_to_all",
        "routing_relays",
        "routing_direct",
        "crashed_collector",
        "byzantine_collector",
        "crashed_relay",
        "byzantine_relay",
    ];
    let misbehavior_names = Misbehavior::VARIANTS.iter().map(<&str>::from);
    for name in misbehavior_names.chain(routing_names) {
        assert!(summary.injections.contains_key(name), "no seed had {name}");
    }
}

#[test]
fn seeds_hold_with_real_cryptography_and_wire_encoding() {
    let options = SeedOptions {
        validators: Some(4),
        real_crypto: true,
        ..SeedOptions::default()
    };
    let summary = run_campaign(0..4, 2, options);
    assert_eq!(summary.failures, []);
    assert!(summary.get_event_count(Event::CertifiedInCoinView) > 0);
}

fn run_simulator(arguments: &[&str]) -> (bool, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_delmora-simulator"))
        .args(arguments)
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

#[test]
fn separate_processes_print_the_same_trace_for_a_seed() {
    let mut traces = Vec::new();
    for seed in ["1", "2", "3", "4", "5", "6"] {
        let (is_success, trace) = run_simulator(&["replay", seed, "--trace"]);
        assert!(
            is_success && trace.contains("finalizes slot=1 "),
            "seed {seed} failed"
        );
        assert!(
            trace == run_simulator(&["replay", seed, "--trace"]).1,
            "seed {seed} is not deterministic"
        );
        assert!(!traces.contains(&trace), "seed {seed} repeats another seed");
        traces.push(trace);
    }
}

#[test]
fn a_failure_prints_a_seed_that_replays_it() {
    let (is_success, summary) = run_simulator(&[
        "campaign",
        "--first-seed",
        "7",
        "--seed-count",
        "1",
        "--mutation",
        "send-before-sync",
    ]);
    let failure = summary
        .lines()
        .find(|line| line.starts_with("seed 7: PersistBeforeSend"))
        .unwrap();
    assert!(!is_success);
    assert!(
        run_simulator(&["replay", "7", "--trace", "--mutation", "send-before-sync"])
            .1
            .contains(failure)
    );
}

#[test]
fn stored_summaries_merge_to_the_summary_of_the_whole_range() {
    let mut merged = Summary::default();
    for seeds in [0..3, 3..8] {
        let json = serde_json::to_string(&run_campaign(seeds, 1, SeedOptions::default())).unwrap();
        merged.merge(serde_json::from_str(&json).unwrap());
    }
    assert_eq!(merged, run_campaign(0..8, 2, SeedOptions::default()));
    assert_eq!(merged.get_seed_count(), 8);
}

#[test]
fn coin_views_decide_at_the_expected_rate_against_the_adversary() -> Verdict {
    let summary = run_adversary(Scenario::new(1, 4), 1_000)?;
    assert!(summary.applied_transfer_count > summary.slot_count);
    // The adversary lets 3 of 4 proposers finish. A rate near 1 would mean that it has no effect.
    let success_rate = summary.get_coin_success_rate().unwrap();
    assert!(
        (2.0 / 3.0..0.85).contains(&success_rate),
        "success rate {success_rate}"
    );
    Ok(())
}

#[test]
fn memory_and_wal_stay_flat_under_rolling_faults() -> Verdict {
    run_soak(Scenario::new(1, 4), 8_000)?.check_growth()
}

#[test]
fn mocks_of_joining_validators_run_with_real_cryptography() {
    let options = SeedOptions {
        validators: Some(4),
        real_crypto: true,
        changes: true,
        ..SeedOptions::default()
    };
    assert_eq!(
        run_campaign(46_000_178..46_000_179, 1, options).failures,
        []
    );
}

/// A Byzantine validator never reports its protocol version.
#[test]
fn a_faulty_validator_does_not_hold_back_an_admitted_switch() {
    let options = SeedOptions {
        changes: true,
        ..SeedOptions::default()
    };
    assert_eq!(
        run_campaign(51_000_683..51_000_684, 1, options).failures,
        []
    );
}

/// KB1140. All hosts lose power while only some have finalized slot 1.
#[test]
#[should_panic = "awaiting resume"]
fn a_power_loss_of_all_in_the_first_slot_needs_no_resume() {
    let summary = run_campaign(3_002_478..3_002_479, 1, SeedOptions::default());
    assert_eq!(summary.failures, []);
}
