//! Changes of the configuration (G1-G7).

use delmora_core::Event;
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, Misbehavior, PlannedChange, RetiredBehavior,
    Scenario, SeedOptions, Selector, Simulation, ValidatorSet, Verdict, run_campaign,
};
use delmora_types::governance::TrustedConfiguration;
use delmora_types::{Hash, MemberId, Slot, ValidatorIndex};

use crate::support::{
    SLOT_MS, Steps, configure_validators, drop_selected, start_network, use_all_to_all_votes,
};

const REPLACE_ALL: PlannedChange = PlannedChange::ReplaceValidators {
    added_count: 4,
    removed_count: 4,
};

fn start_with_changes(
    mut scenario: Scenario,
    joining_count: usize,
    changes: &[PlannedChange],
) -> Verdict<Simulation> {
    scenario.parameters.window = 8;
    let mut simulation = start_network(scenario.with_changes(joining_count), 2_000)?;
    changes
        .iter()
        .for_each(|change| simulation.plan_change(0, *change));
    Ok(simulation)
}

/// Afterwards all four retired validators send false statuses, and a new one loses its disk.
pub fn replace_all_validators(mut scenario: Scenario) -> Verdict {
    scenario.retired_behavior = RetiredBehavior::Misbehave(Misbehavior::FalseStatus);
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    simulation.require_reconfiguration()?;
    simulation.lose_disk(ValidatorIndex(7), DiskLoss::Wipe)?;
    simulation.wait_for_signing(ValidatorIndex(7).into(), 60_000)?;
    simulation.require_full_recovery()
}

/// Validator 7 first starts when the new set needs its votes in coin views. Its peers' proposals
/// arrive before the proof that lists those peers, and no link resets afterwards. About four seeds
/// in five produce that order, so the schedule runs on three.
pub fn drop_messages_of_a_bootstrap_peer(scenario: Scenario) -> Verdict {
    (scenario.seed..scenario.seed + 3).try_for_each(|seed| {
        start_late_among_bootstrap_peers(Scenario {
            seed,
            ..scenario.clone()
        })
    })
}

fn start_late_among_bootstrap_peers(scenario: Scenario) -> Verdict {
    let mut scenario = configure_validators(scenario, |config| config.max_leader_timeout_ms = 0);
    (scenario.retired_behavior, scenario.parameters.backup_views) = (RetiredBehavior::Stop, 0);
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    let (faulty, laggard) = (ValidatorIndex(4).into(), ValidatorIndex(7).into());
    simulation.start_fault(Fault::Crash(laggard, Crash::Kill))?;
    simulation.require_planned_changes()?;
    simulation.run_for(10_000)?;
    let votes = Selector::new(&[MessageClass::PrepareVote, MessageClass::LockVote]);
    simulation.start_fault(drop_selected(faulty, simulation.get_all(), votes))?;
    simulation.run_for(3_000)?;
    simulation.replace_faults(Fault::Crash(faulty, Crash::PowerLoss))?;
    simulation.require_progress((5..8).into())
}

pub fn grow_the_set(scenario: Scenario) -> Verdict {
    start_with_changes(
        scenario,
        3,
        &[PlannedChange::ReplaceValidators {
            added_count: 3,
            removed_count: 0,
        }],
    )?
    .require_reconfiguration()
}

/// The remaining three validators are all needed, and one of them has just set its signing floor.
pub fn shrink_the_set_after_a_lost_disk(scenario: Scenario) -> Verdict {
    let mut simulation = start_network(scenario.with_changes(0), 2_000)?;
    simulation.lose_disk(ValidatorIndex(0), DiskLoss::Wipe)?;
    simulation.plan_change(0, PlannedChange::RemoveValidator(ValidatorIndex(3)));
    simulation.require_planned_changes()?;
    simulation.require_progress((0..3).into())
}

pub fn cut_off_the_new_set_before_its_first_slot(scenario: Scenario) -> Verdict {
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    simulation.run_until("the key is generated", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() == 1
    })?;
    simulation.run_with_fault(
        Fault::Partition((4..8).into(), LinkEffect::Disconnect),
        10_000,
    )?;
    simulation.require_reconfiguration()
}

/// An origin's batches are verified after the last old slot is proposed, and before it is finalized.
pub fn suspend_a_member_with_sealed_transfers(scenario: Scenario) -> Verdict {
    let mut simulation =
        start_with_changes(scenario, 0, &[PlannedChange::ToggleSuspension(MemberId(0))])?;
    let all = simulation.get_all();
    let hold = simulation.start_fault(Fault::Link {
        from: ValidatorIndex(0).into(),
        to: all,
        effect: LinkEffect::Hold,
    })?;
    let mut body = simulation.create_transfer().as_ref().to_body();
    body.debtor_member = MemberId(0);
    let transfer = simulation.sign_transfer(&body);
    simulation.submit_transfers(ValidatorIndex(0), vec![transfer]);
    simulation.run_until("the suspension is executed", 60_000, |simulation| {
        simulation.get_governance().get_change_count() == 1
    })?;
    let last_slot = simulation.get_governance().get_latest().get_first_slot().0 - 1;
    simulation.start_fault(drop_selected(
        all,
        all,
        Selector {
            slots: last_slot..=last_slot,
            ..Selector::new(&[MessageClass::CommitVote])
        },
    ))?;
    simulation.run_until("only the last old slot is open", 60_000, |simulation| {
        simulation.get_tip().0 + 1 == last_slot
    })?;
    simulation.run_for(SLOT_MS)?;
    simulation.end_fault(hold)?;
    simulation.run_for(8 * SLOT_MS)?;
    simulation.require_full_recovery()
}

/// One new validator hears nobody from the first slot of its set, and then only the retired set, so
/// that no later checkpoint hides the forged one. The `ExactlyOnce` invariant fails if it is served.
pub fn forge_a_checkpoint_with_the_retired_set(mut scenario: Scenario) -> Verdict {
    scenario.retired_behavior = RetiredBehavior::Misbehave(Misbehavior::CheckpointForger);
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    simulation.run_until("the key is generated", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() == 1
    })?;
    let last_slot = simulation
        .get_governance()
        .get_latest()
        .get_first_slot()
        .saturating_sub(1);
    let observer = ValidatorIndex(7).into();
    let drop_messages = |from| Fault::Link {
        from,
        to: observer,
        effect: LinkEffect::Drop,
    };
    simulation.start_fault(drop_messages((4..7).into()))?;
    while simulation.get_lowest_finalized(observer) < last_slot {
        simulation.run_for(1)?;
    }
    let cut = simulation.start_fault(drop_messages((0..4).into()))?;
    simulation.run_until("the old set retires", 60_000, |simulation| {
        let injections = simulation.get_summary().injections;
        injections
            .get("retirement")
            .is_some_and(|frequency| frequency.count == 4)
    })?;
    simulation.run_for(1_000)?;
    simulation.end_fault(cut)?;
    simulation.run_for(3_000)?;
    simulation.require_full_recovery()
}

#[test]
fn the_last_old_slot_gets_a_checkpoint_for_the_new_set_in_a_halt() -> Verdict {
    require_checkpoint_in_a_halt(0, 4)
}

#[test]
fn the_last_old_slot_gets_a_checkpoint_for_a_disjoint_set_in_a_halt() -> Verdict {
    require_checkpoint_in_a_halt(4, 4)
}

/// KB100.
#[test]
#[should_panic = "clients refuse the checkpoint"]
fn the_last_old_slot_gets_a_checkpoint_without_a_quorum_of_the_ended_set() {
    require_checkpoint_in_a_halt(4, 2).unwrap();
}

#[test]
fn a_single_validator_proves_its_last_slot_in_a_halt() -> Verdict {
    let change = PlannedChange::ReplaceValidators {
        added_count: 3,
        removed_count: 0,
    };
    let mut simulation = start_with_changes(Scenario::new(1, 1), 3, &[change])?;
    simulation.run_until("the key is generated", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() == 1
    })?;
    simulation.start_fault(Fault::Crash((1..4).into(), Crash::Kill))?;
    simulation.run_for(10_000)?;
    let first_slot = simulation.get_governance().get_latest().get_first_slot();
    let checkpoint = simulation.get_checkpoint(ValidatorIndex(0)).unwrap();
    assert_eq!(checkpoint.slot.next(), first_slot);
    Ok(())
}

/// Three validators join, and stop before the first slot of their set. After the last old slot,
/// `running_count` of the four earlier ones keep running.
fn require_checkpoint_in_a_halt(removed_count: usize, running_count: u16) -> Verdict {
    let change = PlannedChange::ReplaceValidators {
        added_count: 3,
        removed_count,
    };
    let mut simulation = start_with_changes(Scenario::new(1, 4), 3, &[change])?;
    simulation.run_until("the key is generated", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() == 1
    })?;
    simulation.start_fault(Fault::Crash((4..7).into(), Crash::Kill))?;
    if running_count < 4 {
        let first_slot = simulation.get_governance().get_latest().get_first_slot();
        simulation.run_until("the last old slot is finalized", 10_000, |simulation| {
            simulation.get_lowest_finalized((0..4).into()).next() == first_slot
        })?;
        simulation.run_for(1_000)?;
        let stopped = usize::from(running_count)..4;
        simulation.start_fault(Fault::Crash(stopped.into(), Crash::Kill))?;
    }
    simulation.run_for(10_000)?;
    let latest = simulation.get_governance().get_latest();
    for index in 0..running_count {
        let checkpoint = simulation.get_checkpoint(ValidatorIndex(index)).unwrap();
        assert_eq!(checkpoint.slot.next(), latest.get_first_slot());
        let is_accepted = match removed_count {
            0 => latest.has_honest_signer(&checkpoint.signatures),
            _ => checkpoint.signatures.len() >= 3,
        };
        assert!(is_accepted, "clients refuse the checkpoint");
    }
    Ok(())
}

/// Validator 4 holds the old set's votes before it finalizes their slot.
#[test]
fn a_laggard_publishes_the_checkpoint_of_an_ended_quorum_in_a_halt() -> Verdict {
    let mut simulation = start_with_changes(Scenario::new(1, 4), 4, &[REPLACE_ALL])?;
    simulation.run_until("the key is generated", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() == 1
    })?;
    let first_slot = simulation.get_governance().get_latest().get_first_slot();
    let (laggard, all) = (ValidatorIndex(4), simulation.get_all());
    let commits = Selector::new(&[
        MessageClass::CommitVote,
        MessageClass::CommitCertificate,
        MessageClass::Data,
    ]);
    simulation.start_fault(Fault::Crash((5..8).into(), Crash::Kill))?;
    let drop = simulation.start_fault(drop_selected(all, laggard.into(), commits))?;
    simulation.run_until("the old set ends", 60_000, |simulation| {
        simulation.get_tip().next() == first_slot
    })?;
    simulation.run_for(2_000)?;
    simulation.end_fault(drop)?;
    simulation.run_for(2_500)?;
    let finalized = simulation.get_lowest_finalized(laggard.into());
    let checkpoint = simulation.get_checkpoint(laggard).unwrap();
    assert_eq!((finalized.next(), checkpoint.slot), (first_slot, finalized));
    assert!(checkpoint.signatures.len() >= 3);
    Ok(())
}

#[test]
fn a_retirement_waits_until_the_successors_have_read_their_model_disks() -> Verdict {
    let scenario = Scenario {
        uses_real_storage: false,
        ..Scenario::new(1, 4)
    };
    let mut simulation = start_with_changes(scenario, 4, &[])?;
    simulation.run_for(60_000)?;
    simulation.plan_change(0, REPLACE_ALL);
    simulation.require_reconfiguration()
}

#[test]
fn a_disjoint_set_takes_over_without_a_pause() -> Verdict {
    let scenario = Scenario {
        retired_behavior: RetiredBehavior::Stop,
        ..Scenario::new(1, 4)
    };
    let mut simulation = start_with_changes(
        scenario,
        4,
        &[PlannedChange::ReplaceMemberKey(MemberId(1)), REPLACE_ALL],
    )?;
    for _ in 0..80 {
        simulation.wait_for_next_block(2 * SLOT_MS)?;
    }
    assert_eq!(simulation.get_latest_validators(), (4..8).into());
    assert!(simulation.get_report(ValidatorIndex(0)).is_none());
    assert_eq!(simulation.get_event_count(Event::EnteredBackupView), 0);
    assert_eq!(simulation.count_unresolved_transfers((0..4).into()), 0);
    Ok(())
}

#[test]
fn a_generated_key_decides_coin_views_with_real_cryptography() -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.max_leader_timeout_ms = 0
    });
    (scenario.uses_real_crypto, scenario.parameters.backup_views) = (true, 0);
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    simulation.require_planned_changes()?;
    simulation.require_progress((4..8).into())
}

/// A joining validator has no share of the genesis coin, with which its mocks could sign.
#[test]
fn a_joining_validator_forges_coin_shares_with_real_cryptography() -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.max_leader_timeout_ms = 0
    });
    (scenario.uses_real_crypto, scenario.parameters.backup_views) = (true, 0);
    scenario.misbehaviors = [Misbehavior::Flooder, Misbehavior::BadCoinShare]
        .map(|misbehavior| (ValidatorIndex(7), misbehavior))
        .into();
    let mut simulation = start_with_changes(scenario, 4, &[REPLACE_ALL])?;
    simulation.require_planned_changes()?;
    simulation.require_progress((4..7).into())?;
    assert!(
        simulation
            .get_summary()
            .injections
            .contains_key("invalid_coin")
    );
    Ok(())
}

#[test]
fn a_joining_validator_attacks_sampled_views_with_real_cryptography() -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 4), |config| {
        config.max_leader_timeout_ms = 0
    });
    (scenario.uses_real_crypto, scenario.parameters.backup_views) = (true, 0);
    scenario.misbehaviors = vec![(ValidatorIndex(6), Misbehavior::SampleAttacker)];
    grow_the_set(scenario)
}

/// With another recipient's ingress result, it would form checkpoints by the threshold of the old set.
#[test]
fn a_laggard_refuses_votes_of_an_unknown_set_although_verification_is_shared() -> Verdict {
    let mut scenario = use_all_to_all_votes(Scenario::new(1, 4));
    scenario.shares_verification = true;
    let growth = PlannedChange::ReplaceValidators {
        added_count: 3,
        removed_count: 0,
    };
    let mut simulation = start_with_changes(scenario, 3, &[growth])?;
    simulation.start_fault(Fault::Pause(ValidatorIndex(0).into()))?;
    simulation.run_for(15_000)?;
    assert_eq!(simulation.get_latest_validators().len(), 7);
    simulation.require_full_recovery()
}

#[test]
fn an_empty_disk_follows_an_upgrade_and_a_new_set_by_state_sync() -> Verdict {
    let mut scenario =
        configure_validators(Scenario::new(1, 4), |config| config.max_replayed_slots = 0);
    (scenario.protocol_version, scenario.retired_behavior) = (3, RetiredBehavior::Stop);
    let mut simulation = start_with_changes(
        scenario,
        4,
        &[PlannedChange::RaiseProtocolVersion, REPLACE_ALL],
    )?;
    simulation.require_reconfiguration()?;
    let installed_count = simulation.get_event_count(Event::StateInstalled);
    simulation.lose_disk(ValidatorIndex(5), DiskLoss::Wipe)?;
    simulation.require_full_recovery()?;
    assert!(simulation.get_event_count(Event::StateInstalled) > installed_count);
    Ok(())
}

#[test]
fn a_retired_validator_gets_no_block_after_its_handover() -> Verdict {
    let mut simulation = start_with_changes(Scenario::new(1, 4), 4, &[REPLACE_ALL])?;
    simulation.require_planned_changes()?;
    let last_slot = simulation.get_tip();
    simulation.run_with_fault(
        Fault::Crash(ValidatorIndex(0).into(), Crash::Kill),
        300 * SLOT_MS,
    )?;
    simulation.require_reconfiguration()?;
    assert!((0..4).all(
        |index| simulation.get_lowest_finalized(ValidatorIndex(index).into()) < last_slot + 270
    ));
    Ok(())
}

#[test]
fn no_slot_of_an_unknown_protocol_version_is_signed() -> Verdict {
    let mut simulation = start_with_changes(
        Scenario::new(1, 4),
        0,
        &[PlannedChange::RaiseProtocolVersion],
    )?;
    simulation.run_for(10_000)?;
    let first_slot = simulation.get_governance().get_latest().get_first_slot();
    assert_eq!(simulation.get_tip().next(), first_slot);
    assert!(
        simulation
            .get_all()
            .iter()
            .all(|validator| simulation.get_highest_signed(validator) < first_slot)
    );
    Ok(())
}

/// The last slot of the known version stays open while the first slots of the unknown one start.
pub fn delay_the_last_supported_slot(scenario: Scenario) -> Verdict {
    let mut simulation = start_with_changes(scenario, 0, &[PlannedChange::RaiseProtocolVersion])?;
    hold_last_slot_open(&mut simulation, 0)
}

/// Slots with and without sampled views (C7) share the window.
pub fn delay_the_last_slot_with_sampled_views(mutated: Scenario) -> Verdict {
    let mut scenario = configure_validators(Scenario::new(1, 7), |config| {
        (config.mutation, config.max_leader_timeout_ms) = (mutated.configs[0].mutation, 0)
    });
    scenario.parameters.backup_views = 0;
    let removal = PlannedChange::RemoveValidator(ValidatorIndex(6));
    let mut simulation = start_with_changes(scenario, 0, &[removal])?;
    hold_last_slot_open(&mut simulation, 0)?;
    simulation.require_full_recovery()
}

/// Drops the commit votes of the last slot of configuration `number` for 10 s.
fn hold_last_slot_open(simulation: &mut Simulation, number: u64) -> Verdict {
    simulation.run_until("the change is executed", 60_000, |simulation| {
        simulation.get_governance().get_latest().get_number() > number
    })?;
    let last_slot = simulation.get_governance().get_latest().get_first_slot().0 - 1;
    let selector = Selector {
        slots: last_slot..=last_slot,
        ..Selector::new(&[MessageClass::CommitVote])
    };
    let all = simulation.get_all();
    simulation.run_with_fault(drop_selected(all, all, selector), 10_000)
}

pub fn trust_an_unproved_configuration(scenario: Scenario) -> Verdict {
    let mut simulation = start_with_changes(scenario, 0, &[])?;
    simulation.set_trusted_configuration(TrustedConfiguration {
        number: 1,
        hash: Hash([1; 32]),
    });
    simulation.lose_disk(ValidatorIndex(3), DiskLoss::Wipe)?;
    simulation.run_for(10_000)
}

#[test]
fn random_changes_complete_under_random_faults() {
    let options = SeedOptions {
        changes: true,
        validators: Some(4),
        ..SeedOptions::default()
    };
    let failures = run_campaign(0..40, 2, options).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

/// Wipes validator 7 of a replaced set, and starts it with the result of `select_trusted`.
fn restart_with_trust(
    select_trusted: impl Fn(TrustedConfiguration) -> TrustedConfiguration,
) -> Verdict<Simulation> {
    let mut simulation = start_with_changes(Scenario::new(1, 4), 4, &[REPLACE_ALL])?;
    simulation.require_reconfiguration()?;
    let latest = TrustedConfiguration::from(simulation.get_governance().get_latest());
    simulation.set_trusted_configuration(select_trusted(latest));
    simulation.lose_disk(ValidatorIndex(7), DiskLoss::Wipe)?;
    simulation.run_for(10_000)?;
    Ok(simulation)
}

#[test]
fn a_validator_executes_nothing_until_proofs_lead_to_its_trusted_configuration() -> Verdict {
    restart_with_trust(|latest| latest)?.require_full_recovery()?;

    let simulation = restart_with_trust(|latest| TrustedConfiguration {
        number: 2,
        ..latest
    })?;
    let report = simulation.get_report(ValidatorIndex(7)).unwrap();
    assert_eq!(
        (report.awaited_configuration, report.finalized),
        (Some(2), Slot(0))
    );

    let hash = Hash([1; 32]);
    let violation = restart_with_trust(|latest| TrustedConfiguration { hash, ..latest }).err();
    assert!(format!("{violation:?}").contains("give configuration 1 another hash"));
    Ok(())
}

#[test]
fn a_cancelled_set_never_takes_over_and_the_old_one_shrinks() -> Verdict {
    let mut simulation = start_with_changes(Scenario::new(1, 6), 4, &[])?;
    let outage = simulation.start_fault(Fault::Crash((6..10).into(), Crash::Kill))?;
    for change in [REPLACE_ALL, PlannedChange::CancelValidatorChange] {
        simulation.plan_change(0, change);
    }
    simulation.require_planned_changes()?;
    simulation.end_fault(outage)?;
    simulation.run_for(10_000)?;
    assert_eq!(simulation.get_governance().get_change_count(), 2);
    assert_eq!(simulation.get_latest_validators(), (0..6).into());

    simulation.plan_change(0, PlannedChange::ShrinkValidators);
    simulation.require_reconfiguration()?;
    assert_eq!(simulation.get_latest_validators().len(), 4);
    Ok(())
}

/// Validators 4 and 5 take part first, and stop or lose their disks before a third one starts.
#[test]
fn a_set_is_scheduled_only_while_a_quorum_of_it_can_sign() -> Verdict {
    for is_disk_lost in [false, true] {
        let mut simulation = start_network(Scenario::new(1, 4).with_changes(4), 2_000)?;
        let late_start = simulation.start_fault(Fault::Crash((6..8).into(), Crash::Kill))?;
        simulation.plan_change(0, REPLACE_ALL);
        simulation.run_for(10_000)?;
        let change = simulation.get_governance().get_validator_change();
        assert_eq!(change.unwrap().iter_dealers().count(), 2);

        let outage = simulation.start_fault(Fault::Crash((4..6).into(), Crash::Kill))?;
        if is_disk_lost {
            (4..6).try_for_each(|index| {
                simulation.lose_disk(ValidatorIndex(index), DiskLoss::Wipe)
            })?;
            simulation.end_fault(outage)?;
        }
        simulation.end_fault(late_start)?;
        simulation.run_for(10_000)?;
        assert_eq!(simulation.get_latest_validators(), (0..4).into());

        simulation.end_all_faults()?;
        simulation.require_planned_changes()?;
        simulation.require_progress((4..8).into())?;
        assert_eq!(simulation.get_latest_validators(), (4..8).into());
    }
    Ok(())
}

/// KB24: `journal/bugs/kb24-no-fault-margin.md`.
#[test]
#[should_panic = "the new set has taken over without a margin"]
fn a_set_that_loses_its_margin_after_the_key_generation_does_not_take_over() {
    let change = PlannedChange::ReplaceAllWithMargin(1);
    let mut simulation = start_with_changes(Scenario::new(1, 4), 4, &[change]).unwrap();
    let is_scheduled =
        |simulation: &Simulation| simulation.get_latest_validators() == (4..8).into();
    (simulation.run_until("the new set is scheduled", 60_000, is_scheduled)).unwrap();
    (simulation.start_fault(Fault::Crash(ValidatorIndex(7).into(), Crash::Kill))).unwrap();
    simulation.run_for(30_000).unwrap();
    let in_force = simulation.get_governance().get_configurations()[0].clone();
    assert!(
        in_force.has_validator(ValidatorIndex(0)),
        "the new set has taken over without a margin"
    );
}

/// KB24. The restart reads the margin from the stored state.
#[test]
fn a_set_with_a_fault_margin_waits_until_its_successor_has_one() -> Verdict {
    let change = PlannedChange::ReplaceAllWithMargin(1);
    let mut simulation = start_with_changes(Scenario::new(1, 4), 4, &[change])?;
    let absence = simulation.start_fault(Fault::Crash(ValidatorIndex(7).into(), Crash::Kill))?;
    simulation.run_for(15_000)?;
    simulation.run_with_fault(Fault::Crash((0..7).into(), Crash::Kill), 1_000)?;
    simulation.run_for(15_000)?;
    let latest = simulation.get_latest_validators();
    assert_eq!(latest, (0..4).into(), "the new set has no fault margin");
    simulation.end_fault(absence)?;
    // The margin needs all four, and `require_reconfiguration` stops a random validator.
    simulation.require_planned_changes()?;
    simulation.require_reconfiguration()?;
    assert_eq!(simulation.get_latest_validators(), (4..8).into());
    Ok(())
}

/// KB860. The joining validators first see a quorum of each other while `delay` keeps their reviews out of
/// the chain, and they stop before it ends.
#[test]
fn delayed_reviews_do_not_schedule_a_set_that_has_stopped() -> Verdict {
    for delay in [
        Fault::Partition((1..4).into(), LinkEffect::Disconnect),
        Fault::Pause((2..4).into()),
    ] {
        let mut simulation = start_network(Scenario::new(1, 4).with_changes(4), 2_000)?;
        let split = simulation.start_fault(Fault::Link {
            from: (4..6).into(),
            to: (6..8).into(),
            effect: LinkEffect::Disconnect,
        })?;
        simulation.plan_change(0, REPLACE_ALL);
        simulation.run_for(15_000)?;
        let change = simulation.get_governance().get_validator_change();
        assert_eq!(change.unwrap().iter_dealers().count(), 4);

        let delay = simulation.start_fault(delay)?;
        simulation.run_for(10_000)?;
        simulation.end_fault(split)?;
        simulation.run_for(5_000)?;
        simulation.start_fault(Fault::Crash((4..8).into(), Crash::Kill))?;
        simulation.run_for(10_000)?;
        simulation.end_fault(delay)?;
        simulation.run_for(20_000)?;
        assert_eq!(simulation.get_latest_validators(), (0..4).into());

        simulation.end_all_faults()?;
        simulation.require_planned_changes()?;
        simulation.require_progress((4..8).into())?;
    }
    Ok(())
}

/// KB1031.
#[test]
fn an_address_that_a_cut_off_origin_holds_does_not_undo_a_later_move() -> Verdict {
    let list_addresses = |simulation: &Simulation| {
        let validators = simulation.get_governance().get_latest().get_validators();
        Vec::from_iter(validators.iter().map(|info| info.address.clone()))
    };
    for partition_ms in [0, 5_000, 60_000] {
        let mut simulation = start_network(Scenario::new(1, 4).with_changes(0), 2_000)?;
        let partition =
            simulation.start_fault(Fault::Partition((1..4).into(), LinkEffect::Disconnect))?;
        for index in 0..4 {
            simulation.submit_address(ValidatorIndex(index), ValidatorIndex(0), "held:7000");
        }
        simulation.plan_change(1_000, PlannedChange::MoveValidator);
        simulation.require_planned_changes()?;
        simulation.run_for(partition_ms)?;
        let expected = list_addresses(&simulation);
        assert!(expected.contains(&"moved:7000".to_owned()));
        simulation.end_fault(partition)?;
        simulation.run_for(40_000)?;
        assert_eq!(list_addresses(&simulation), expected, "{partition_ms} ms");

        simulation.submit_address(ValidatorIndex(1), ValidatorIndex(0), "new:7000");
        simulation.run_for(5_000)?;
        assert_eq!(list_addresses(&simulation)[1], "new:7000");
    }
    Ok(())
}

/// The remainder of KB860 and KB861: a record that is already in a proposal cannot be withdrawn.
#[test]
#[should_panic = "KB860: proposed reviews scheduled a set that has stopped"]
fn proposed_reviews_do_not_schedule_a_set_that_has_stopped() {
    let get_latest_validators = || -> Verdict<_> {
        let mut simulation = start_network(Scenario::new(1, 4).with_changes(4), 2_000)?;
        let split = simulation.start_fault(Fault::Link {
            from: (4..6).into(),
            to: (6..8).into(),
            effect: LinkEffect::Disconnect,
        })?;
        simulation.plan_change(0, REPLACE_ALL);
        simulation.run_for(15_000)?;
        simulation.end_fault(split)?;
        // Proposals go on for a window, and none is finalized.
        let all = simulation.get_all();
        let selector = Selector::new(&[MessageClass::CommitVote]);
        let halt = simulation.start_fault(drop_selected(all, all, selector))?;
        simulation.run_for(10_000)?;
        assert_eq!(simulation.get_latest_validators(), (0..4).into());
        simulation.start_fault(Fault::Crash((4..8).into(), Crash::Kill))?;
        simulation.run_for(10_000)?;
        simulation.end_fault(halt)?;
        simulation.run_for(20_000)?;
        Ok(simulation.get_latest_validators())
    };
    assert_eq!(
        get_latest_validators().unwrap(),
        (0..4).into(),
        "KB860: proposed reviews scheduled a set that has stopped"
    );
}

/// KB1003. Validators 0 and 1 are down while a Byzantine dealer swaps their shares. Only coin views decide.
#[test]
fn validators_that_missed_the_review_of_a_bad_share_report_that_and_the_chain_advances() -> Verdict
{
    let (absent, mut reported_count) = (ValidatorSet::from(0..2), 0);
    for dealer in [2, 5, 6, 9].map(ValidatorIndex) {
        let mut scenario = configure_validators(Scenario::new(1, 10), |config| {
            config.max_leader_timeout_ms = 0
        });
        scenario.misbehaviors = vec![(dealer, Misbehavior::EchoDelayer)];
        let change = PlannedChange::ReplaceValidators {
            added_count: 1,
            removed_count: 0,
        };
        let mut simulation = start_with_changes(scenario, 1, &[change])?;
        let crash = simulation.start_fault(Fault::Crash(absent, Crash::Kill))?;
        simulation.require_planned_changes()?;
        simulation.end_fault(crash)?;
        simulation.wait_for_signing(absent, 60_000)?;
        for validator in simulation.get_all().iter() {
            let is_missing = (simulation.get_report(validator).unwrap()).is_coin_share_missing;
            assert!(!is_missing || absent.contains(validator), "{validator:?}");
            reported_count += usize::from(is_missing);
        }
        simulation.require_full_recovery()?;
    }
    assert!(reported_count > 0, "no validator reports a missing share");
    Ok(())
}
