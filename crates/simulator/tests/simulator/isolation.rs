//! No member's conflicts, copies or backlog starve another member's transfers (D10, D11).

use std::collections::BTreeSet;

use delmora_core::Event;
use delmora_simulator::{Fault, LinkEffect, Scenario, Simulation, Verdict};
use delmora_types::{MemberId, Outcome, Slot, Transfer, TransferBody, ValidatorIndex};

use crate::support::SLOT_MS;

const VALIDATOR_COUNT: u16 = 4;
/// A block holds about 100 transfers of [`create_transfers`].
const MAX_BLOCK_BYTES: usize = 50_000;
const ATTACKER: MemberId = MemberId(0);
const VICTIM: MemberId = MemberId(1);

fn start_idle_network() -> Verdict<Simulation> {
    let mut scenario = Scenario::new(1, VALIDATOR_COUNT.into());
    scenario.parameters.max_block_bytes = MAX_BLOCK_BYTES;
    start_idle_scenario(scenario)
}

fn start_idle_scenario(scenario: Scenario) -> Verdict<Simulation> {
    let mut simulation = Simulation::start(scenario)?;
    simulation.set_load_running(false);
    simulation.run_for(3_000)?;
    Ok(simulation)
}

fn create_transfers(
    simulation: &mut Simulation,
    debtor_member: MemberId,
    count: usize,
) -> Vec<Transfer> {
    let create_transfer = |_| {
        let body = TransferBody {
            debtor_member,
            remittance: "x".repeat(380),
            ..simulation.create_transfer().as_ref().to_body()
        };
        simulation.sign_transfer(&body)
    };
    (0..count).map(create_transfer).collect()
}

fn count_unapplied(simulation: &Simulation, transfers: &[Transfer]) -> usize {
    let blocks = (1..).map_while(|slot| simulation.get_block(Slot(slot)));
    let applied: BTreeSet<_> = (blocks.flat_map(|block| block.iter_outcomes()))
        .filter(|(_, outcome)| *outcome == Outcome::Applied)
        .map(|(transfer, _)| transfer.get_key())
        .collect();
    let keys = transfers.iter().map(|item| item.as_ref().get_key());
    keys.filter(|key| !applied.contains(key)).count()
}

/// Gets `origins` penalized: each seals another body with the same ids.
fn submit_conflicts(simulation: &mut Simulation, origins: std::ops::Range<u16>) {
    let transfers = create_transfers(simulation, ATTACKER, 5);
    for origin in origins {
        let change_amount = |transfer: &Transfer| {
            simulation.sign_transfer(&TransferBody {
                amount_minor: u64::from(origin) + 1,
                ..transfer.as_ref().to_body()
            })
        };
        let conflicts = transfers.iter().map(change_amount).collect();
        simulation.submit_transfers(ValidatorIndex(origin), conflicts);
    }
}

/// The victim sends a third of the capacity through `origins` for 30 s, while `attack` runs
/// once a slot. Returns how many of its transfers are not applied 4 s later.
fn run_attack(origins: [u16; 3], mut attack: impl FnMut(&mut Simulation)) -> Verdict<usize> {
    let (mut simulation, mut sent) = (start_idle_network()?, Vec::new());
    for step in 0..136 {
        attack(&mut simulation);
        for origin in origins.into_iter().filter(|_| step < 120) {
            let transfers = create_transfers(&mut simulation, VICTIM, 11);
            sent.extend(transfers.iter().cloned());
            simulation.submit_transfers(ValidatorIndex(origin), transfers);
        }
        simulation.run_for(SLOT_MS)?;
    }
    Ok(count_unapplied(&simulation, &sent))
}

#[test]
fn conflicts_at_every_origin_leave_the_capacity_to_other_members() -> Verdict {
    let attack = |simulation: &mut Simulation| submit_conflicts(simulation, 0..VALIDATOR_COUNT);
    assert_eq!(run_attack([1, 2, 3], attack)?, 0);
    Ok(())
}

#[test]
fn a_flood_through_the_only_origin_without_a_penalty_starves_no_other_member() -> Verdict {
    let attack = |simulation: &mut Simulation| {
        submit_conflicts(simulation, 1..VALIDATOR_COUNT);
        let flood = create_transfers(simulation, ATTACKER, 120);
        simulation.submit_transfers(ValidatorIndex(0), flood);
    };
    assert_eq!(run_attack([1, 2, 3], attack)?, 0);
    Ok(())
}

/// Without the penalty, each debtor of the repeats would get one member's share.
#[test]
fn origins_that_seal_repeats_of_several_members_get_the_share_of_one() -> Verdict {
    let mut amount_minor = 0;
    let attack = |simulation: &mut Simulation| {
        for member in (0..u32::from(VALIDATOR_COUNT))
            .map(MemberId)
            .filter(|member| *member != VICTIM)
        {
            let reuse_id = |transfer: &Transfer| {
                amount_minor += 1;
                let body = transfer.as_ref().to_body();
                TransferBody {
                    id: [0; 16],
                    amount_minor,
                    ..body
                }
            };
            let bodies = Vec::from_iter(
                create_transfers(simulation, member, 60)
                    .iter()
                    .map(reuse_id),
            );
            let repeats = bodies
                .iter()
                .map(|body| simulation.sign_transfer(body))
                .collect();
            simulation.submit_transfers(ValidatorIndex(member.0 as u16), repeats);
        }
    };
    assert_eq!(run_attack([1; 3], attack)?, 0);
    Ok(())
}

/// The superseded batches of a penalized origin must not keep its credit.
#[test]
fn conflicts_and_copies_at_every_origin_starve_no_other_member() -> Verdict {
    for copy_count in [5, 30, 100, 300] {
        let attack = |simulation: &mut Simulation| {
            submit_conflicts(simulation, 0..VALIDATOR_COUNT);
            let mut copies = create_transfers(simulation, ATTACKER, copy_count);
            for origin in 0..VALIDATOR_COUNT {
                // Another order gives the batches other digests.
                copies.rotate_left(1);
                simulation.submit_transfers(ValidatorIndex(origin), copies.clone());
            }
        };
        assert_eq!(run_attack([1, 2, 3], attack)?, 0, "copy_count {copy_count}");
    }
    Ok(())
}

/// Validator 1 seals some of the victim's transfers, so validator 0 defers half of the late ones for
/// it, although it never got those. With `is_renewed` it does so in every slot.
#[test]
fn a_deferral_for_a_co_holder_ends_well_before_the_deadline() -> Verdict {
    for is_renewed in [false, true] {
        let mut simulation = start_idle_network()?;
        let [origin, co_holder] = [0, 1].map(ValidatorIndex);
        let halt = Fault::Partition((2..4).into(), LinkEffect::Disconnect);
        let halt = simulation.start_fault(halt)?;
        simulation.run_for(3_500)?;
        // Without a quorum an origin seals one batch.
        let first = create_transfers(&mut simulation, MemberId(2), 1);
        simulation.submit_transfers(origin, first);
        simulation.run_for(600)?;
        let genesis_ms = simulation.get_scenario().parameters.genesis_time_ms;
        let expires_at_ms = genesis_ms + simulation.get_now_ms() + 14_000;
        let urgent = Vec::from_iter(create_transfers(&mut simulation, VICTIM, 40).iter().map(
            |item| {
                simulation.sign_transfer(&TransferBody {
                    expires_at_ms,
                    ..item.as_ref().to_body()
                })
            },
        ));
        let mut shared =
            create_transfers(&mut simulation, VICTIM, if is_renewed { 480 } else { 1 });
        let backlog = create_transfers(&mut simulation, ATTACKER, 8_000);
        simulation.submit_transfers(origin, [&urgent[..], &shared, &backlog].concat());
        simulation.run_for(1_600)?;
        let mut halt = Some(halt);
        for _ in 0..60 {
            let copies = shared.split_off(shared.len().saturating_sub(8));
            simulation.submit_transfers(co_holder, copies);
            simulation.run_for(SLOT_MS)?;
            halt.take()
                .map(|halt| simulation.end_fault(halt))
                .transpose()?;
        }
        assert!(simulation.get_event_count(Event::TransferDeferred) >= 10);
        assert_eq!(count_unapplied(&simulation, &urgent), 0, "{is_renewed}");
    }
    Ok(())
}

/// In each slot validator 0 seals two batches of the attacker's unique transfers, which prevent a penalty,
/// and one with the attacker's copies and the victim's transfers. A flood leaves no spare bytes for that one.
#[test]
fn another_members_copies_in_a_shared_batch_delay_a_transfer_by_a_few_slots() -> Verdict {
    const MAX_WAIT_SLOTS: usize = 8;
    let mut scenario = Scenario {
        region_count: 1,
        max_jitter_ms: 0,
        max_clock_skew_ms: 0,
        ..Scenario::new(1, 8)
    };
    scenario.parameters.max_block_bytes = 400_000;
    let mut simulation = start_idle_scenario(scenario)?;
    let mut sent = Vec::new();
    for step in 0..50 {
        let flood = create_transfers(&mut simulation, ATTACKER, 900);
        simulation.submit_transfers(ValidatorIndex(7), flood);
        let unique = create_transfers(&mut simulation, ATTACKER, 128);
        let copies = create_transfers(&mut simulation, ATTACKER, 56);
        simulation.submit_transfers(ValidatorIndex(0), [unique, copies.clone()].concat());
        for origin in 1..4 {
            simulation.submit_transfers(ValidatorIndex(origin), copies.clone());
        }
        simulation.run_for(10)?;
        if step % 4 == 0 {
            let due = &sent[..sent.len().saturating_sub(MAX_WAIT_SLOTS / 4 - 1)];
            assert_eq!(count_unapplied(&simulation, due), 0, "step {step}");
            let transfers = create_transfers(&mut simulation, VICTIM, 1);
            sent.extend(transfers.iter().cloned());
            simulation.submit_transfers(ValidatorIndex(0), transfers);
        }
        simulation.run_for(SLOT_MS - 10)?;
    }
    Ok(())
}
