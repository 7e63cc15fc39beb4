//! The whole ledger under random crashes and disk faults.

use delmora_storage::{BackgroundTask, DiskFault, Ledger, MemoryFileSystem, Result, StagedBatch};
use delmora_types::Slot;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use crate::simulated::{CHAIN, Machine, list_block_gaps};

/// Random operations, and what the ledger has promised in return.
struct Workload {
    machine: Machine,
    random: SmallRng,
    can_skip_slots: bool,
    durable_slot: Slot,
    /// The slot and the location of each staged batch.
    staged_batches: Vec<(u64, StagedBatch)>,
    skipped_slots: Vec<u64>,
}

impl Workload {
    fn new(disk: MemoryFileSystem, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            machine: Machine::new(disk, random.random()),
            can_skip_slots: random.random(),
            random,
            durable_slot: Slot(0),
            staged_batches: Vec::new(),
            skipped_slots: Vec::new(),
        }
    }

    fn run_operation(&mut self, ledger: &mut Ledger) -> Result<()> {
        let next_slot = ledger.get_reader().get_last_slot().0 + 1;
        match self.random.random_range(0..16) {
            0..3 => CHAIN.append_through(ledger, next_slot + self.random.random_range(0..3)),
            3..6 => ledger.sync_archive().map(drop),
            6 => {
                let batch = &CHAIN.get_block(next_slot).block.get_batches()[0];
                let locations = ledger
                    .create_stager()
                    .stage_batches(&[batch], Slot(next_slot));
                self.staged_batches
                    .extend(locations.map(|locations| (next_slot, locations[0])));
                Ok(())
            }
            7 if self.can_skip_slots => {
                let slot = next_slot + self.random.random_range(0..20);
                self.skipped_slots.extend(next_slot..slot);
                CHAIN.install_state(ledger, slot)
            }
            8..10 => CHAIN.serve_gaps(&ledger.get_reader()),
            _ => ledger
                .run_step(*BackgroundTask::VARIANTS.choose(&mut self.random).unwrap())
                .map(drop),
        }
    }

    /// Requires that a power loss now loses nothing that was promised, and causes no damage.
    fn check_power_loss(&self) {
        let machine = Machine {
            disk: self.machine.disk.create_snapshot(),
            cold_disk: self
                .machine
                .cold_disk
                .as_ref()
                .map(MemoryFileSystem::create_snapshot),
            ..self.machine
        };
        machine.disk.lose_power();
        machine.disk.fail_after_operations(None);
        let ledger = machine.open_ledger().unwrap();
        let reader = ledger.get_reader();
        assert!(reader.get_last_slot() >= self.durable_slot);
        assert!(
            list_block_gaps(&reader)
                .into_iter()
                .flatten()
                .all(|slot| self.skipped_slots.contains(&slot))
        );
        assert!(self.can_skip_slots || reader.list_missing_ranges().is_empty());
        CHAIN.check_reader(&reader);
        for (slot, location) in self
            .staged_batches
            .iter()
            .filter(|staged| staged.0 > reader.get_last_slot().0)
        {
            let batch = ledger.create_stager().read_batch(location).unwrap();
            assert_eq!(batch.as_slice(), CHAIN.get_block(*slot).block.get_batches());
        }
    }
}

/// Ends each of several processes at a random disk operation, by a kill or a power loss.
pub fn run_ledger_crashes(disk: MemoryFileSystem, seed: u64) {
    let mut workload = Workload::new(disk.clone(), seed);
    for _ in 0..12 {
        let max_count = *[12, 20, 80].choose(&mut workload.random).unwrap();
        disk.fail_after_operations(Some(workload.random.random_range(0..max_count)));
        if let Ok(mut ledger) = workload.machine.open_ledger() {
            while !disk.has_crashed() {
                let _ = workload.run_operation(&mut ledger);
            }
            workload.durable_slot = workload
                .durable_slot
                .max(ledger.get_reader().get_durable_slot());
        }
        workload.check_power_loss();
        if workload.random.random_ratio(1, 3) {
            disk.lose_power();
        }
    }
}

#[test]
fn disk_faults_never_change_an_answer_and_are_repaired() {
    let mut damaged_slot_count = 0;
    for seed in 0..200 {
        println!("seed {seed}");
        let mut workload = Workload::new(MemoryFileSystem::new(seed), seed);
        let (disk, cold_disk) = (
            workload.machine.disk.clone(),
            workload.machine.cold_disk.clone(),
        );
        let mut targets = vec![(&disk, "archive"), (&disk, "archive"), (&disk, "index")];
        targets.extend(cold_disk.iter().map(|disk| (disk, "")));
        for _ in 0..4 {
            let Ok(mut ledger) = workload.machine.open_ledger() else {
                continue;
            };
            let reader = ledger.get_reader();
            for _ in 0..30 {
                let random = &mut workload.random;
                if random.random_ratio(1, 8) {
                    let (disk, prefix) = targets.choose(random).unwrap();
                    disk.inject_fault(*DiskFault::VARIANTS.choose(random).unwrap(), prefix);
                }
                let slot = random.random_range(1..=reader.get_last_slot().0 + 1);
                let expected = CHAIN.get_block(slot);
                assert!(
                    reader
                        .read_block(Slot(slot))
                        .ok()
                        .is_none_or(|block| *block == *expected)
                );
                assert!(
                    reader
                        .read_summary(Slot(slot))
                        .ok()
                        .is_none_or(|summary| summary == expected.into())
                );
                let key = expected.block.iter_transfers().next().unwrap().get_key();
                if let Ok(entries) = reader.look_up_transfers(&[key]) {
                    let expected_slot =
                        Some(Slot(slot)).filter(|slot| *slot <= reader.get_last_slot());
                    assert_eq!(entries[0].map(|entry| entry.slot), expected_slot);
                }
                let _ = workload.run_operation(&mut ledger);
            }
            disk.lose_power();
        }
        targets
            .iter()
            .for_each(|(disk, _)| disk.clear_pending_faults());
        let ledger = workload.machine.open_ledger().unwrap();
        workload.machine.repair_ledger(&ledger);
        damaged_slot_count += ledger.get_reader().get_status().damaged_slot_count;
    }
    assert!(damaged_slot_count > 100);
}
