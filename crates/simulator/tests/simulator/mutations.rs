//! The simulator can fail: removing any one protocol rule violates an invariant, and the same seed
//! or schedule passes with the rule in place.

use delmora_core::Mutation;
use delmora_simulator::MessageClass::{
    LockVote, PrepareVote, Proposal, Timeout, TimeoutCertificate,
};
use delmora_simulator::{
    Crash, DiskLoss, Fault, Invariant, LinkEffect, Scenario, SeedOptions, Selector, Verdict,
    run_seed,
};
use delmora_types::{Slot, ValidatorIndex};
use strum::IntoEnumIterator;

use crate::fault_cases::clocks::reboot_into_a_lasting_step;
use crate::fault_cases::history_holders::hand_over_to_a_set_without_cold_stores;
use crate::fault_cases::index_repair::lose_index_tables_in_turn;
use crate::fault_cases::lost_quorum::{
    restore_snapshots_of_current_quorum, restore_volumes_of_current_quorum, wipe_current_quorum,
};
use crate::fault_cases::rejoin::restart_all_on_slow_disks;
use crate::fault_cases::state_sync::{
    restore_among_f_plus_1_byzantine_peers, restore_from_a_lying_neighbour,
    restore_the_permanent_log_from_a_lying_neighbour,
};
use crate::support::{
    BOOT_MS, Steps, configure_validators, drop_selected, start_network, use_all_to_all_votes,
};
use crate::{reconfiguration, sampled_views};

const MAX_SEED_COUNT: u64 = 500;

enum Detector {
    /// The first random seed at 4 validators that fails.
    Seeds,
    Schedule(fn(Scenario) -> Verdict),
}

fn get_detector(mutation: Mutation) -> (Detector, Invariant) {
    match mutation {
        Mutation::KeepRevokedBatches => (
            Detector::Schedule(reconfiguration::suspend_a_member_with_sealed_transfers),
            Invariant::Validity,
        ),
        Mutation::SignAsNonMember => (
            Detector::Schedule(reconfiguration::replace_all_validators),
            Invariant::SigningRule,
        ),
        Mutation::KeepGenesisQuorum => (
            Detector::Schedule(reconfiguration::grow_the_set),
            Invariant::WellFormedMessage,
        ),
        Mutation::DealBelowFloor => (
            Detector::Schedule(reconfiguration::shrink_the_set_after_a_lost_disk),
            Invariant::Liveness,
        ),
        Mutation::IgnorePausedGaps => (
            Detector::Schedule(hand_over_to_a_set_without_cold_stores),
            Invariant::Durability,
        ),
        Mutation::RetireAtOnce => (
            Detector::Schedule(reconfiguration::cut_off_the_new_set_before_its_first_slot),
            Invariant::Durability,
        ),
        Mutation::CountRetiredStatuses => (
            Detector::Schedule(reconfiguration::replace_all_validators),
            Invariant::Liveness,
        ),
        Mutation::SignUnsupportedVersion => (
            Detector::Schedule(reconfiguration::delay_the_last_supported_slot),
            Invariant::SigningRule,
        ),
        Mutation::SampleByVersionInForce => (
            Detector::Schedule(reconfiguration::delay_the_last_slot_with_sampled_views),
            Invariant::SigningRule,
        ),
        Mutation::AcceptRetiredCheckpoint => (
            Detector::Schedule(reconfiguration::forge_a_checkpoint_with_the_retired_set),
            Invariant::ExactlyOnce,
        ),
        Mutation::ConfirmStateWithoutQuorum => (
            Detector::Schedule(restore_among_f_plus_1_byzantine_peers),
            Invariant::Agreement,
        ),
        Mutation::SkipTrustedConfiguration => (
            Detector::Schedule(reconfiguration::trust_an_unproved_configuration),
            Invariant::Validity,
        ),
        Mutation::SendBeforeSync => (Detector::Seeds, Invariant::PersistBeforeSend),
        Mutation::ForgetReservation => (
            Detector::Schedule(cut_the_power_of_a_leader_before_its_proposal_is_on_disk),
            Invariant::SingleSignature,
        ),
        Mutation::TrustUnsyncedReservation => (
            Detector::Schedule(|scenario| {
                let mut simulation = start_network(scenario, 2_000)?;
                let (validators, delay_ms) = (simulation.get_all(), 400);
                simulation.run_with_fault(
                    Fault::SlowDisk {
                        validators,
                        delay_ms,
                    },
                    3_000,
                )
            }),
            Invariant::PersistBeforeSend,
        ),
        Mutation::IgnoreHighestLock | Mutation::LockNonWinner | Mutation::RankNoLockAsViewZero => {
            (Detector::Seeds, Invariant::Agreement)
        }
        Mutation::VoteAfterTimeout | Mutation::VoteAfterEarlyTimeout => {
            (Detector::Seeds, Invariant::SigningRule)
        }
        Mutation::TrustOneChainHash | Mutation::SkipStateCheck | Mutation::SkipGapCheck => (
            Detector::Schedule(restore_from_a_lying_neighbour),
            Invariant::Agreement,
        ),
        // No entry of version 4 outlives its block by more than one window, unless it is permanent.
        Mutation::FetchOneWindowOfKeyLists => (
            Detector::Schedule(|scenario| {
                restore_from_a_lying_neighbour(Scenario {
                    protocol_version: 3,
                    ..scenario
                })
            }),
            Invariant::ExactlyOnce,
        ),
        Mutation::SkipPermanentRecordCheck => (
            Detector::Schedule(restore_the_permanent_log_from_a_lying_neighbour),
            Invariant::ExactlyOnce,
        ),
        Mutation::AcceptOmittedKeyList => (
            Detector::Schedule(restore_from_a_lying_neighbour),
            Invariant::ExactlyOnce,
        ),
        Mutation::OmitKeyListsByLedgerTime => (
            Detector::Schedule(lose_index_tables_in_turn),
            Invariant::ExactlyOnce,
        ),
        Mutation::ReadyBeforeReplay => (
            Detector::Schedule(restart_all_on_slow_disks),
            Invariant::Order,
        ),
        Mutation::SkipResetOnRoleChange => (
            Detector::Schedule(reconfiguration::drop_messages_of_a_bootstrap_peer),
            Invariant::Liveness,
        ),
        Mutation::ForgetTimeoutsOnEntry => (
            Detector::Schedule(time_out_view_before_entering_it),
            Invariant::SigningRule,
        ),
        Mutation::SkipResendToProposer => (
            Detector::Schedule(restart_coin_view_proposer),
            Invariant::Liveness,
        ),
        Mutation::SkipEntryForwarding => (
            Detector::Schedule(give_entry_certificate_to_one_validator),
            Invariant::Liveness,
        ),
        Mutation::SkipSampleDeadline => (
            Detector::Schedule(sampled_views::drop_sampled_proposals),
            Invariant::Liveness,
        ),
        Mutation::SkipLockAtSampleDeadline => (
            Detector::Schedule(sampled_views::drop_first_commit_votes),
            Invariant::Agreement,
        ),
        Mutation::SkipStateRequest => (
            Detector::Schedule(deliver_messages_above_the_window),
            Invariant::Liveness,
        ),
        Mutation::SkipSilentPeers => (
            Detector::Schedule(restore_snapshots_of_current_quorum),
            Invariant::Agreement,
        ),
        Mutation::TrustWalBehindRecord => (
            Detector::Schedule(restore_volumes_of_current_quorum),
            Invariant::Agreement,
        ),
        Mutation::TrustBootClock => (
            Detector::Schedule(reboot_into_a_lasting_step),
            Invariant::Validity,
        ),
        Mutation::TrustEmptyDirectory | Mutation::IgnoreLostState => (
            Detector::Schedule(wipe_current_quorum),
            Invariant::ExactlyOnce,
        ),
        Mutation::SkipSigningFloor => (
            Detector::Schedule(wipe_leader_after_its_proposal),
            Invariant::SingleSignature,
        ),
    }
}

/// The leader's timeout reaches only a paused validator, which then gets a quorum of timeouts at
/// once and enters view 1 without sending its own. The other two hold two timeouts for ever.
fn give_entry_certificate_to_one_validator(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(use_all_to_all_votes(scenario), BOOT_MS)?;
    let (leader, witness) = (
        simulation.get_leader(Slot(1), 0).into(),
        simulation.get_leader(Slot(1), 2).into(),
    );
    let live = simulation.get_all() - leader;
    simulation.start_fault(Fault::Link {
        from: leader,
        to: live - witness,
        effect: LinkEffect::Drop,
    })?;
    simulation.start_fault(drop_selected(leader, witness, Selector::new(&[Proposal])))?;
    simulation.start_fault(Fault::Pause(witness))?;
    simulation.run_for(2_000)?;
    simulation.replace_faults(Fault::Crash(leader, Crash::PowerLoss))?;
    simulation.require_progress(live)
}

/// A laggard in view 0 joins `f + 1` timeouts of view 1, loses their tally in a restart, and then
/// receives the proposal of view 1. Of four validators, those timeouts would already be a quorum.
fn time_out_view_before_entering_it(scenario: Scenario) -> Verdict {
    let scenario = configure_validators(Scenario::new(1, 7), |config| {
        config.mutation = scenario.configs[0].mutation
    });
    let mut simulation = start_network(use_all_to_all_votes(scenario), BOOT_MS)?;
    let (all, laggard) = (simulation.get_all(), ValidatorIndex(6).into());
    let senders = simulation.get_minority(1);
    let select_timeouts = |views| Selector {
        views,
        ..Selector::new(&[Timeout])
    };
    simulation.start_fault(drop_selected(all, all, Selector::new(&[PrepareVote])))?;
    simulation.start_fault(drop_selected(all - senders, all, select_timeouts(1..=1)))?;
    simulation.start_fault(drop_selected(all, all - laggard, select_timeouts(1..=1)))?;
    let entry_faults = [
        select_timeouts(0..=0),
        Selector::new(&[Proposal, TimeoutCertificate]),
    ]
    .map(|selector| simulation.start_fault(drop_selected(all, laggard, selector)));
    simulation.run_for(4_000)?;
    simulation.start_fault(drop_selected(senders, laggard, select_timeouts(1..=1)))?;
    simulation.run_with_fault(Fault::Crash(laggard, Crash::Kill), 100)?;
    for fault in entry_faults {
        simulation.end_fault(fault?)?;
    }
    simulation.run_for(2_000)?;
    simulation.require_full_recovery()
}

fn use_coin_views_only(mut scenario: Scenario) -> Scenario {
    (scenario.parameters.window, scenario.parameters.backup_views) = (2, 0);
    configure_validators(use_all_to_all_votes(scenario), |config| {
        config.max_leader_timeout_ms = 0
    })
}

/// A laggard receives the coin view proposals of slots above its window before the blocks that
/// move the window, and no link resets afterwards.
fn deliver_messages_above_the_window(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(use_coin_views_only(scenario), BOOT_MS)?;
    let (all, laggard, faulty) = (
        simulation.get_all(),
        ValidatorIndex(0).into(),
        ValidatorIndex(1).into(),
    );
    simulation.start_fault(Fault::Pause(laggard))?;
    simulation.run_for(5_000)?;
    simulation.start_fault(drop_selected(
        faulty,
        all,
        Selector::new(&[PrepareVote, LockVote]),
    ))?;
    simulation.run_for(3_000)?;
    simulation.replace_faults(Fault::Crash(faulty, Crash::PowerLoss))?;
    simulation.require_progress(all - faulty)
}

/// A proposer whose proposal the coin needs loses its peers' votes in a restart.
fn restart_coin_view_proposer(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(use_coin_views_only(scenario), BOOT_MS)?;
    let (all, proposer, faulty) = (
        simulation.get_all(),
        ValidatorIndex(0).into(),
        ValidatorIndex(1).into(),
    );
    simulation.start_fault(Fault::Crash(faulty, Crash::PowerLoss))?;
    let effect = LinkEffect::HoldFromSelected(Selector::new(&[PrepareVote]));
    let hold = simulation.start_fault(Fault::Link {
        from: all,
        to: proposer,
        effect,
    })?;
    simulation.run_for(2_000)?;
    simulation.run_with_fault(Fault::Crash(proposer, Crash::Kill), 500)?;
    simulation.end_fault(hold)?;
    simulation.require_progress(all - faulty)
}

/// View 0 stays open while its leader restarts. A power loss can complete the write, so it is repeated,
/// each time in a new network, where no leader is a suspect.
fn cut_the_power_of_a_leader_before_its_proposal_is_on_disk(scenario: Scenario) -> Verdict {
    for seed in scenario.seed..scenario.seed + 8 {
        let mut simulation = start_network(
            Scenario {
                seed,
                ..scenario.clone()
            },
            2_000,
        )?;
        let (all, slot) = (simulation.get_all(), simulation.get_tip() + 8);
        let leader = simulation.get_leader(slot, 0);
        simulation.run_until("the previous slot is finalized", 4_000, |simulation| {
            simulation.get_lowest_finalized(all).next() >= slot
        })?;
        let selector = Selector::new(&[PrepareVote, Timeout]);
        simulation.start_fault(drop_selected(all, all, selector))?;
        let slow_disk = simulation.start_fault(Fault::SlowDisk {
            validators: leader.into(),
            delay_ms: 1_000,
        })?;
        simulation.run_until("the leader proposes", 2_000, |simulation| {
            simulation.get_highest_signed(leader) >= slot
        })?;
        let crash = simulation.start_fault(Fault::Crash(leader.into(), Crash::PowerLoss))?;
        simulation.end_fault(slow_disk)?;
        simulation.end_fault(crash)?;
        simulation.run_for(2_000)?;
        simulation.end_all_faults()?;
        simulation.require_full_recovery()?;
    }
    Ok(())
}

/// View 0 stays open while its leader loses its disk and returns.
fn wipe_leader_after_its_proposal(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(scenario, BOOT_MS)?;
    let all = simulation.get_all();
    simulation.start_fault(drop_selected(
        all,
        all,
        Selector::new(&[PrepareVote, Timeout]),
    ))?;
    simulation.run_for(1_000)?;
    simulation.lose_disk(simulation.get_leader(Slot(1), 0), DiskLoss::Wipe)?;
    simulation.run_for(3_000)?;
    simulation.require_full_recovery()
}

#[test]
fn every_mutation_violates_an_invariant() {
    for mutation in Mutation::iter() {
        match get_detector(mutation) {
            (Detector::Seeds, expected) => {
                let options = SeedOptions {
                    validators: Some(4),
                    ..SeedOptions::default()
                };
                let mut failures = (0..MAX_SEED_COUNT).flat_map(|seed| {
                    run_seed(
                        seed,
                        SeedOptions {
                            mutation: Some(mutation),
                            ..options
                        },
                    )
                    .failures
                });
                let failure = failures.find(|failure| failure.violation.invariant == expected);
                let seed = failure
                    .unwrap_or_else(|| panic!("no seed detects {mutation}"))
                    .seed;
                assert_eq!(
                    run_seed(seed, options).failures,
                    [],
                    "the seed of {mutation} fails without it"
                );
            }
            (Detector::Schedule(run_schedule), expected) => {
                // A stalled slot's requests would make up for the other rules of R5.
                let scenario = configure_validators(Scenario::new(1, 4), |config| {
                    config.requests_stalled_state = false
                });
                assert_eq!(
                    run_schedule(scenario.clone()),
                    Ok(()),
                    "the schedule of {mutation} fails without it"
                );
                let verdict = run_schedule(configure_validators(scenario, |config| {
                    config.mutation = Some(mutation)
                }));
                assert_eq!(
                    verdict.map_err(|violation| violation.invariant),
                    Err(expected),
                    "{mutation}"
                );
            }
        }
    }
}
