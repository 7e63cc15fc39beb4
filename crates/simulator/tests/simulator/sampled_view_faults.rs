//! Sampled views (C7) under restarts, late coins, and changes that turn them on or off.

use delmora_core::Event;
use delmora_simulator::MessageClass::{Coin, CoinShare, CommitVote, Timeout};
use delmora_simulator::{
    Crash, DiskLoss, Fault, LinkEffect, MessageClass, PlannedChange, Scenario, Selector,
    Simulation, Verdict,
};
use delmora_types::{Slot, ValidatorIndex};

use crate::sampled_views;
use crate::support::{BOOT_MS, Steps, configure_validators, drop_selected, start_network};

const WINDOW: u64 = 4;

/// Stalled slots request no state, which would hide a message that the rules fail to send.
fn create_scenario(validator_count: usize) -> Scenario {
    let mut scenario = sampled_views::create_scenario(validator_count);
    scenario.parameters.window = WINDOW;
    configure_validators(scenario, |config| config.requests_stalled_state = false)
}

fn select_first_sampled_view(classes: &[MessageClass]) -> Selector {
    Selector {
        views: 1..=1,
        ..Selector::new(classes)
    }
}

/// The commit votes of view 1 are signed and lost, so only the locks prevent a fork. Exactly a
/// quorum restarts, without the coin unless it had timed out.
#[test]
fn a_power_loss_at_any_step_of_a_sampled_view_keeps_its_lock() -> Verdict {
    let mut restored_lock_count = 0;
    for offset_ms in (0..1_500).step_by(25) {
        let mut simulation = start_network(create_scenario(7), BOOT_MS)?;
        let (all, minority) = (simulation.get_all(), simulation.get_minority(0));
        let commit_votes = select_first_sampled_view(&[CommitVote]);
        simulation.start_fault(drop_selected(all, all, commit_votes))?;
        simulation.run_for(offset_ms)?;
        let has_timed_out = simulation.get_event_count(Event::TimedOutByCoin) > 0;
        simulation.start_fault(Fault::Crash(minority, Crash::PowerLoss))?;
        // After the restart, a lock can come only from the WAL.
        let prepare_round = select_first_sampled_view(&[
            MessageClass::PrepareVote,
            MessageClass::PrepareCertificate,
        ]);
        simulation.start_fault(drop_selected(all, all, prepare_round))?;
        simulation.run_with_fault(Fault::Crash(all, Crash::PowerLoss), 100)?;
        simulation.require_progress(all - minority)?;
        let has_lock = simulation.get_event_count(Event::ProposedLockedBlock) > 0;
        restored_lock_count += usize::from(has_lock && !has_timed_out);
    }
    assert!(restored_lock_count >= 10, "{restored_lock_count} runs");
    Ok(())
}

#[test]
fn a_validator_without_the_coin_neither_votes_nor_times_out() -> Verdict {
    let mut simulation = start_network(create_scenario(7), BOOT_MS)?;
    let (all, uninformed) = (simulation.get_all(), simulation.get_minority(1));
    let coin_carriers = select_first_sampled_view(&[CoinShare, Coin, Timeout]);
    simulation.run_with_fault(drop_selected(all, uninformed, coin_carriers), 10_000)?;
    assert_eq!(simulation.get_tip(), Slot(0));
    assert_eq!(
        simulation.get_event_count(Event::TimedOutByCoin),
        WINDOW * (all - uninformed).len() as u64
    );
    assert_eq!(
        simulation.get_event_count(Event::TimedOutAfterCommitVote),
        0
    );
    simulation.require_progress(all)
}

/// The coin arrives before the deadline, within its extension, or after both.
#[test]
fn exactly_a_quorum_progresses_whenever_the_coin_arrives() -> Verdict {
    for delay_ms in (0..2_500).step_by(50) {
        let mut simulation = start_network(create_scenario(7), BOOT_MS)?;
        let (all, minority) = (simulation.get_all(), simulation.get_minority(0));
        let coins = select_first_sampled_view(&[CoinShare, Coin]);
        simulation.run_with_fault(drop_selected(all, all, coins), delay_ms)?;
        simulation.start_fault(Fault::Pause(minority))?;
        simulation.require_progress(all - minority)?;
    }
    Ok(())
}

/// Makes `changes` while a validator is down, cut off, or down without its disk. It then gets messages
/// and certificates whose views have other rules than its own configuration's, and must complete a quorum.
fn change_without_one_validator(scenario: &Scenario, changes: &[PlannedChange]) -> Verdict {
    let laggard = ValidatorIndex(0);
    let kill = Fault::Crash(laggard.into(), Crash::Kill);
    let hold = Fault::Partition(laggard.into(), LinkEffect::Hold);
    for (fault, is_wiped) in [(&kill, false), (&kill, true), (&hold, false)] {
        for extra_slot_count in [0, WINDOW, 80] {
            let mut simulation = start_network(scenario.clone(), 2_000)?;
            simulation.start_fault(fault.clone())?;
            for change in changes {
                simulation.plan_change(0, *change);
                simulation.require_planned_changes()?;
            }
            let last_slot = simulation.get_tip() + extra_slot_count;
            simulation.run_until("the outage ends", 180_000, |simulation| {
                simulation.get_tip() >= last_slot
            })?;
            if is_wiped {
                simulation.lose_disk(laggard, DiskLoss::Wipe)?;
            }
            simulation.require_full_recovery()?;
            require_votes_of(&mut simulation, laggard)?;
            let summary = simulation.get_summary();
            assert!(!summary.slots_by_sampled_view_count.is_empty());
            assert!(!summary.slots_by_coin_view_count.is_empty());
        }
    }
    Ok(())
}

fn require_votes_of(simulation: &mut Simulation, validator: ValidatorIndex) -> Verdict {
    // Below its signing floor, a validator counts among the `f` faults.
    simulation.run_until("the signing floor is passed", 180_000, |simulation| {
        simulation.get_faulty_validators().is_empty()
    })?;
    let validators = simulation.get_latest_validators();
    let max_faults = simulation.get_governance().get_latest().get_max_faults();
    let crashed = (validators - validator.into()).iter().take(max_faults);
    let crashed = crashed.collect();
    simulation.start_fault(Fault::Crash(crashed, Crash::Kill))?;
    simulation.require_progress(validators - crashed)
}

#[test]
fn a_laggard_crosses_the_switch_to_protocol_version_4() -> Verdict {
    let mut scenario = create_scenario(7).with_changes(0);
    scenario.protocol_version = 3;
    // Of the proved configurations of one set, a laggard keeps only the first and the last. So after
    // the third change, it knows the signers of some slots but not their protocol version.
    let changes = [
        PlannedChange::SetMaxBlockBytes(100_000),
        PlannedChange::RaiseProtocolVersion,
        PlannedChange::SetMaxBlockBytes(200_000),
    ];
    change_without_one_validator(&scenario, &changes)
}

#[test]
fn a_laggard_crosses_the_growth_from_six_validators_to_seven() -> Verdict {
    let change = PlannedChange::ReplaceValidators {
        added_count: 1,
        removed_count: 0,
    };
    change_without_one_validator(&create_scenario(6).with_changes(1), &[change])
}

#[test]
fn a_laggard_crosses_the_reduction_from_seven_validators_to_six() -> Verdict {
    let change = PlannedChange::ReplaceValidators {
        added_count: 0,
        removed_count: 1,
    };
    change_without_one_validator(&create_scenario(7).with_changes(0), &[change])
}
