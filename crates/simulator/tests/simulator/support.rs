//! Scenarios and steps that directed tests share.

use std::env;

use delmora_core::{Config, VoteRouting};
use delmora_simulator::{Fault, LinkEffect, Scenario, Selector, Simulation, ValidatorSet, Verdict};
use delmora_types::{Slot, ValidatorIndex};

pub const SLOT_MS: u64 = 250;
/// Every validator has connected and rejoined by this time, and slot 1 has not started.
pub const BOOT_MS: u64 = 450;

/// Returns a network of `DELMORA_SIMULATOR_VALIDATORS` validators, 7 by default.
pub fn create_scenario() -> Scenario {
    let parse_count = |text: String| {
        text.parse()
            .expect("DELMORA_SIMULATOR_VALIDATORS is a number")
    };
    Scenario::new(
        1,
        env::var("DELMORA_SIMULATOR_VALIDATORS").map_or(7, parse_count),
    )
}

/// Returns a network whose load exceeds the capacity of its blocks.
pub fn create_overloaded_scenario() -> Scenario {
    let mut scenario = Scenario {
        max_submission_transfers: 24,
        ..create_scenario()
    };
    scenario.parameters.max_block_bytes = 4_000;
    scenario
}

pub fn configure_validators(mut scenario: Scenario, configure: impl Fn(&mut Config)) -> Scenario {
    scenario.configs.iter_mut().for_each(configure);
    scenario
}

/// Removes the collectors, so that a test controls who assembles a certificate.
pub fn use_all_to_all_votes(scenario: Scenario) -> Scenario {
    configure_validators(scenario, |config| {
        config.vote_routing = VoteRouting::AllToAll
    })
}

/// Starts `scenario` and runs it for `duration_ms`.
pub fn start_network(scenario: Scenario, duration_ms: u64) -> Verdict<Simulation> {
    let mut simulation = Simulation::start(scenario)?;
    simulation.run_for(duration_ms)?;
    Ok(simulation)
}

/// Starts the default scenario and finalizes a few slots.
pub fn start_default_network() -> Verdict<Simulation> {
    start_network(create_scenario(), 3_000)
}

pub fn drop_selected(from: ValidatorSet, to: ValidatorSet, selector: Selector) -> Fault {
    Fault::Link {
        from,
        to,
        effect: LinkEffect::DropSelected(selector),
    }
}

pub trait Steps {
    fn get_all(&self) -> ValidatorSet;
    /// Returns the first `f + extra_count` validators.
    fn get_minority(&self, extra_count: usize) -> ValidatorSet;
    fn get_leader(&self, slot: Slot, view: u32) -> ValidatorIndex;
    /// Runs until `validators` finalize the current tip, and returns the elapsed time.
    fn wait_for_catch_up(&mut self, validators: ValidatorSet, timeout_ms: u64) -> Verdict<u64>;
    /// Runs until `validators` sign a slot above the current tip and above all that they signed.
    fn wait_for_signing(&mut self, validators: ValidatorSet, timeout_ms: u64) -> Verdict<u64>;
    /// Runs until anyone finalizes another slot, and returns the elapsed time.
    fn wait_for_next_block(&mut self, timeout_ms: u64) -> Verdict<u64>;
    /// Runs for `duration_ms` and returns the number of slots finalized meanwhile.
    fn count_slots(&mut self, duration_ms: u64) -> Verdict<u64>;
}

impl Steps for Simulation {
    fn get_all(&self) -> ValidatorSet {
        self.get_scenario().get_validators()
    }

    fn get_minority(&self, extra_count: usize) -> ValidatorSet {
        (0..self.get_scenario().get_max_faults() + extra_count).into()
    }

    fn get_leader(&self, slot: Slot, view: u32) -> ValidatorIndex {
        self.get_leaders(slot)[view as usize]
    }

    fn wait_for_catch_up(&mut self, validators: ValidatorSet, timeout_ms: u64) -> Verdict<u64> {
        let tip = self.get_tip();
        self.run_until("laggards reach the tip", timeout_ms, |simulation| {
            simulation.get_lowest_finalized(validators) >= tip
        })
    }

    fn wait_for_signing(&mut self, validators: ValidatorSet, timeout_ms: u64) -> Verdict<u64> {
        let slot = validators
            .iter()
            .map(|validator| self.get_highest_signed(validator))
            .fold(self.get_tip(), Ord::max);
        self.run_until("validators sign again", timeout_ms, |simulation| {
            validators
                .iter()
                .all(|validator| simulation.get_highest_signed(validator) > slot)
        })
    }

    fn wait_for_next_block(&mut self, timeout_ms: u64) -> Verdict<u64> {
        let tip = self.get_tip();
        self.run_until("another slot is finalized", timeout_ms, |simulation| {
            simulation.get_tip() > tip
        })
    }

    fn count_slots(&mut self, duration_ms: u64) -> Verdict<u64> {
        let tip = self.get_tip();
        self.run_for(duration_ms)?;
        Ok(self.get_tip().0 - tip.0)
    }
}
