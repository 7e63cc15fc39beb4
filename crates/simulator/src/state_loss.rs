//! The last phase of a seed: disk replacements, and losses of any number of disks.

use rand::Rng;

use crate::liveness::PROGRESS_TIMEOUT_MS;
use crate::random::sample_choice;
use crate::{Crash, DiskLoss, Fault, LinkEffect, Simulation, ValidatorSet, Verdict};

const MAX_REPLACEMENT_COUNT: usize = 4;

impl Simulation {
    /// Gives each validator without a backup one, which later changes of the set make stale.
    pub(crate) fn create_missing_backups(&mut self) {
        for validator in self.scenario.get_validators().iter() {
            if self.nodes[validator.to_usize()].backup.is_none() {
                self.create_backup(validator);
            }
        }
    }

    /// Call it after a full recovery.
    pub(crate) fn run_state_loss_phase(&mut self) -> Verdict {
        self.set_bootstrap_peers();
        if self.count_spare_faults() > 0 && self.random.random_ratio(1, 2) {
            self.replace_disks_in_turn()
        } else {
            self.lose_disks_at_once()
        }
    }

    /// Returns how many more validators of the latest set may be faulty.
    fn count_spare_faults(&self) -> usize {
        let latest = self.get_latest_validators();
        let correct_count = (latest - self.get_faulty_validators()).len();
        correct_count.saturating_sub(self.get_governance().get_latest().get_quorum())
    }

    fn get_correct_validators(&self) -> ValidatorSet {
        self.get_latest_validators() - self.get_faulty_validators()
    }

    fn lose_state(&mut self, validators: ValidatorSet) -> Verdict {
        let crash = self.start_fault(Fault::Crash(validators, Crash::Kill))?;
        for validator in validators.iter() {
            let loss = sample_choice(
                &mut self.random,
                &[DiskLoss::Wipe, DiskLoss::MarkedRollback],
            );
            self.lose_disk(validator, loss)?;
        }
        self.end_fault(crash)
    }

    /// The operators wait only for what `/readyz` checks. Every block must survive.
    fn replace_disks_in_turn(&mut self) -> Verdict {
        self.summary.count_injection("successive_replacements");
        let correct = self.get_correct_validators();
        let quorum = self.get_governance().get_latest().get_quorum();
        let replaced_count = correct.len().min(MAX_REPLACEMENT_COUNT);
        for validator in correct
            .sample_members(replaced_count, &mut self.random)
            .iter()
        {
            self.lose_state(validator.into())?;
            let is_ready = |simulation: &Self, validator| {
                simulation.get_report(validator).is_some_and(|report| {
                    let is_urgent = simulation.has_missing_blocks(validator.to_usize())
                        && report.is_restoration_urgent(quorum);
                    report.is_ready
                        && !report.is_awaiting_floor
                        && report.finalized >= report.signing_floor
                        && !is_urgent
                })
            };
            self.run_until("all are ready", PROGRESS_TIMEOUT_MS, |simulation| {
                (correct.iter()).all(|validator| is_ready(simulation, validator))
            })?;
        }
        self.require_full_recovery()
    }

    /// The oldest validators lose their state, since they can be a quorum of an ended set, and at first
    /// hear only each other. Beyond `f` the chain may halt, but every safety invariant must hold.
    fn lose_disks_at_once(&mut self) -> Verdict {
        let (correct, spare_count) = (self.get_correct_validators(), self.count_spare_faults());
        let genesis_quorum = self.keyring.genesis.get_quorum();
        let lost_count = sample_choice(
            &mut self.random,
            &[spare_count, spare_count + 1, genesis_quorum, correct.len()],
        );
        let lost: ValidatorSet = correct.iter().take(lost_count).collect();
        let partition = self.start_fault(Fault::Partition(lost, LinkEffect::Disconnect))?;
        self.lose_state(lost)?;
        self.run_for(3_000)?;
        self.end_fault(partition)?;
        if lost.len() <= spare_count {
            return self.require_full_recovery();
        }
        self.summary.count_injection("more_than_f_lost_disks");
        self.run_for(5_000)
    }
}
