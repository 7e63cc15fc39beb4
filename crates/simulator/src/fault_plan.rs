//! Random faults within the fault model.

use std::collections::BTreeMap;

use delmora_types::Slot;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use crate::random::sample_choice;
use crate::{
    Crash, DiskFault, DiskLoss, Fault, LinkEffect, MessageClass, Selector, Simulation, Store,
    ValidatorSet, Verdict,
};

#[derive(Clone, Copy, Debug, VariantArray)]
enum FaultKind {
    Crash,
    Pause,
    Partition,
    OneWayFault,
    TargetedFault,
    Delay,
    Bandwidth,
    ClockStep,
    SlowDisk,
    FullDisk,
    DiskLoss,
    ArchiveDamage,
    DiskError,
    ColdStoreOutage,
    Adversary,
}

impl Simulation {
    /// Runs for `duration_ms` under overlapping random faults, and leaves the last ones active.
    /// Each call uses a random subset of the fault kinds, because some kinds mask others.
    pub fn run_random_faults(&mut self, duration_ms: u64) -> Verdict {
        let kind_count = self.random.random_range(1..=8);
        let mut kinds: Vec<_> = (0..kind_count)
            .map(|_| sample_choice(&mut self.random, FaultKind::VARIANTS))
            .collect();
        kinds.push(sample_choice(
            &mut self.random,
            &[FaultKind::Crash, FaultKind::TargetedFault],
        ));
        let max_gap_ms = sample_choice(&mut self.random, &[200, 600, 2_000]);
        let end_ms = self.queue.now_ms + duration_ms;
        let mut next_start_ms = self.queue.now_ms + self.random.random_range(0..1_500);
        let mut fault_ends = BTreeMap::new();
        loop {
            let next_end_ms = fault_ends
                .first_key_value()
                .map_or(u64::MAX, |((time_ms, _), _)| *time_ms);
            let next_ms = next_start_ms.min(next_end_ms).min(end_ms);
            self.run_for(next_ms - self.queue.now_ms)?;
            if next_ms == end_ms {
                return Ok(());
            } else if next_ms == next_start_ms {
                next_start_ms += self.random.random_range(1..=max_gap_ms);
                let kind = sample_choice(&mut self.random, &kinds);
                if let Some(fault) = self.sample_fault(kind)? {
                    let max_duration_ms =
                        sample_choice(&mut self.random, &[20, 300, 1_000, 3_000, 3_000, 8_000]);
                    let fault_end_ms = next_ms + self.random.random_range(0..=max_duration_ms);
                    fault_ends.insert((fault_end_ms, next_ms), self.start_fault(fault)?);
                }
            } else if let Some((_, id)) = fault_ends.pop_first() {
                self.end_fault(id)?;
            }
        }
    }

    /// Returns one validator, up to `f` validators or any number of them.
    fn sample_affected_validators(&mut self) -> ValidatorSet {
        let (validators, max_faults) = (
            self.scenario.get_validators(),
            self.scenario.get_max_faults(),
        );
        match self.random.random_range(0..4) {
            0 => validators.sample_members(1, &mut self.random),
            1 => validators.sample_members(max_faults, &mut self.random),
            2 => validators.sample_members(max_faults + 1, &mut self.random),
            _ => validators.sample_subset(&mut self.random),
        }
    }

    /// Returns honest validators that may become faulty without exceeding `f`.
    fn sample_faulty_candidates(&mut self) -> ValidatorSet {
        let faulty = self.get_faulty_validators();
        let spare_count = self.scenario.get_max_faults().saturating_sub(faulty.len());
        let added =
            (self.scenario.get_validators() - faulty).sample_members(spare_count, &mut self.random);
        ((faulty | added) - self.scenario.get_byzantine_validators())
            .sample_subset(&mut self.random)
    }

    fn sample_selector(&mut self) -> Selector {
        let class_count = self.random.random_range(1..=4);
        let classes = MessageClass::AGREEMENT_AND_DATA
            .choose_multiple(&mut self.random, class_count)
            .copied()
            .collect();
        let views = match self.random.random_range(0..3) {
            0 => {
                0..=self
                    .random
                    .random_range(0..=self.scenario.parameters.backup_views + 1)
            }
            _ => 0..=u32::MAX,
        };
        Selector {
            classes,
            slots: 0..=u64::MAX,
            views,
        }
    }

    fn sample_cut(&mut self) -> LinkEffect {
        sample_choice(
            &mut self.random,
            &[
                &LinkEffect::Disconnect,
                &LinkEffect::Hold,
                &LinkEffect::Drop,
            ],
        )
        .clone()
    }

    /// Returns the fault to start, after performing any instantaneous damage.
    fn sample_fault(&mut self, kind: FaultKind) -> Verdict<Option<Fault>> {
        let (validators, all) = (
            self.sample_affected_validators(),
            self.scenario.get_validators(),
        );
        let others = self.sample_affected_validators();
        let (from, to) = sample_choice(
            &mut self.random,
            &[
                (validators, all),
                (all, validators),
                (validators, others),
                (all, all),
            ],
        );
        Ok(Some(match kind {
            FaultKind::Crash => Fault::Crash(
                validators,
                sample_choice(&mut self.random, &[Crash::Kill, Crash::PowerLoss]),
            ),
            FaultKind::Pause => Fault::Pause(validators),
            FaultKind::Partition => Fault::Partition(validators, self.sample_cut()),
            FaultKind::OneWayFault => Fault::Link {
                from,
                to,
                effect: self.sample_cut(),
            },
            FaultKind::TargetedFault => {
                let create_effect = sample_choice(
                    &mut self.random,
                    &[LinkEffect::DropSelected, LinkEffect::HoldFromSelected],
                );
                Fault::Link {
                    from,
                    to,
                    effect: create_effect(self.sample_selector()),
                }
            }
            FaultKind::Delay => {
                let percent = sample_choice(&mut self.random, &[5, 30, 100]);
                let delay_ms = 0..=sample_choice(&mut self.random, &[100, 500, 2_000]);
                Fault::Link {
                    from,
                    to,
                    effect: LinkEffect::Delay { percent, delay_ms },
                }
            }
            FaultKind::Bandwidth => Fault::Bandwidth {
                validators,
                bytes_per_second: 5_000 * all.len() as u64,
            },
            FaultKind::ClockStep => {
                let offset_ms = sample_choice(
                    &mut self.random,
                    &[-3_600_000, -3_000, -1_000, 1_000, 3_000, 3_600_000],
                );
                Fault::ClockStep {
                    validators: self.sample_faulty_candidates(),
                    offset_ms,
                }
            }
            FaultKind::SlowDisk => Fault::SlowDisk {
                validators,
                delay_ms: self.random.random_range(20..1_000),
            },
            FaultKind::FullDisk => Fault::FullDisk(validators),
            FaultKind::Adversary => Fault::Adversary,
            FaultKind::ColdStoreOutage => Fault::ColdStoreOutage(validators),
            FaultKind::DiskError => {
                validators
                    .iter()
                    .for_each(|validator| self.inject_harmless_disk_fault(validator));
                // The time selects the store, or none in half of the calls.
                if let Some(store) = Store::VARIANTS.get(self.queue.now_ms as usize % 8) {
                    (validators.iter())
                        .for_each(|validator| self.start_read_outage(validator, *store, 1_500));
                }
                return Ok(None);
            }
            FaultKind::DiskLoss => return self.inject_disk_loss().map(|()| None),
            FaultKind::ArchiveDamage => {
                self.inject_archive_damage();
                return Ok(None);
            }
        }))
    }

    fn inject_disk_loss(&mut self) -> Verdict {
        for validator in self.sample_faulty_candidates().iter() {
            let damage = self.sample_disk_damage();
            let loss = sample_choice(
                &mut self.random,
                &[
                    DiskLoss::Wipe,
                    DiskLoss::Rollback,
                    DiskLoss::Rollback,
                    damage,
                    damage,
                ],
            );
            if loss == DiskLoss::Rollback && self.nodes[validator.to_usize()].backup.is_none() {
                self.scenario
                    .get_validators()
                    .iter()
                    .for_each(|validator| self.create_backup(validator));
            } else {
                self.lose_disk(validator, loss)?;
            }
        }
        Ok(())
    }

    fn inject_archive_damage(&mut self) {
        for validator in self.sample_faulty_candidates().iter() {
            let archived = self.nodes[validator.to_usize()].disk.archive_synced;
            if self.random.random_ratio(1, 4) {
                self.inject_disk_fault(validator, Store::ColdStore, DiskFault::DeletedFile);
            } else if let Some(slot) = (1..=archived.0).choose(&mut self.random) {
                self.damage_archive(validator, Slot(slot));
            }
        }
    }

    /// Ends all faults for exactly one quorum of correct validators, which it returns, and isolates
    /// the other honest validators. Byzantine validators stay connected in half of the calls.
    pub fn heal_one_quorum(&mut self) -> Verdict<ValidatorSet> {
        let validators = self.scenario.get_validators();
        let quorum = (validators - self.get_faulty_validators())
            .sample_members(self.scenario.get_quorum(), &mut self.random);
        assert_eq!(
            quorum.len(),
            self.scenario.get_quorum(),
            "more than f validators are faulty"
        );
        let candidates = sample_choice(
            &mut self.random,
            &[validators, self.scenario.get_honest_validators()],
        );
        let isolated = candidates - quorum;
        let isolation = match self.random.random_range(0..3) {
            0 => Fault::Crash(isolated, Crash::PowerLoss),
            1 => Fault::Crash(isolated, Crash::Kill),
            _ => Fault::Partition(isolated, LinkEffect::Drop),
        };
        self.replace_faults(isolation).map(|()| quorum)
    }
}
