//! Faults of the simulated disks and cold stores.

use delmora_storage::{BackgroundTask, DiskFault, OpenMode};
use delmora_types::{Slot, ValidatorIndex};
use rand::Rng;
use strum::VariantArray;

use crate::disk::Disk;
use crate::queue::NodeIndex;
use crate::random::sample_choice;
use crate::violation::require;
use crate::{Crash, DiskLoss, Simulation, Store, Verdict};

/// Operations that report their failure lose no synced data.
const REPORTED_FAULTS: [DiskFault; 3] = [
    DiskFault::FailedRead,
    DiskFault::FailedWrite,
    DiskFault::FailedSync,
];
const SILENT_FAULTS: [DiskFault; 5] = [
    DiskFault::FlippedByte,
    DiskFault::BadSector,
    DiskFault::DeletedFile,
    DiskFault::LostWrite,
    DiskFault::MisdirectedWrite,
];

impl Simulation {
    /// Copies `validator`'s disk for a later [`DiskLoss::Rollback`].
    pub fn create_backup(&mut self, validator: ValidatorIndex) {
        let node = &mut self.nodes[validator.to_usize()];
        node.backup = Some(node.disk.create_backup());
    }

    /// Cuts `validator`'s power and damages its disk. It restarts unless a crash fault is active.
    /// The caller keeps [`Simulation::get_faulty_validators`] within `f`.
    pub fn lose_disk(&mut self, validator: ValidatorIndex, loss: DiskLoss) -> Verdict {
        self.trace(format_args!("v{validator} disk loss: {loss:?}"));
        self.summary.count_injection(loss.into());
        if let DiskLoss::Damage(store, fault) = loss {
            // A fault of a write affects the last writes before the power loss.
            self.inject_disk_fault(validator, store, fault);
            let files = self
                .get_process(validator)
                .and_then(|process| process.files.as_ref());
            let _ = files.map(|files| files.ledger.run_step(BackgroundTask::ArchiveSync));
        }
        let crash = match loss {
            DiskLoss::VolumeRollback => Crash::Kill,
            _ => Crash::PowerLoss,
        };
        self.crash_process(validator.to_usize(), crash);
        let node = &mut self.nodes[validator.to_usize()];
        match (loss, &node.backup) {
            (DiskLoss::Damage(..), _) => node.disk.file_system.clear_pending_faults(),
            (DiskLoss::Rollback | DiskLoss::VolumeRollback, Some(backup)) => {
                node.disk = backup.create_backup()
            }
            (DiskLoss::MarkedRollback, Some(backup)) => {
                node.disk = backup.create_backup();
                node.disk.mark_wal_damaged().expect("a new disk works");
            }
            _ => node.disk = Disk::new(self.random.random()),
        }
        (node.published, node.is_recovering) = (Slot(0), true);
        node.may_lack_blocks = self.scenario.uses_real_storage;
        self.history
            .record_disk_loss(validator, self.chain.get_tip());
        self.workload.forget_origin(validator);
        self.apply_faults()
    }

    /// Injects `fault` into a store of `validator`. Silent damage to the WAL or the archive, which
    /// holds staged batches, can lose signed state and needs [`Simulation::lose_disk`] instead.
    pub fn inject_disk_fault(&mut self, validator: ValidatorIndex, store: Store, fault: DiskFault) {
        self.trace(format_args!(
            "v{validator} disk fault: {fault:?} in {store:?}"
        ));
        self.summary.count_injection(fault.into());
        let node = &mut self.nodes[validator.to_usize()];
        match store {
            Store::ColdStore => node.cold_disk.inject_fault(fault, ""),
            _ => node.disk.file_system.inject_fault(fault, store.into()),
        };
        node.may_lack_blocks |= store == Store::ColdStore && !REPORTED_FAULTS.contains(&fault);
    }

    /// Deletes every live table of the index of `validator`, which is down.
    pub fn delete_index_tables(&mut self, validator: ValidatorIndex) {
        self.trace(format_args!("v{validator} loses its index tables"));
        self.delete_files(validator, Store::Index.into(), ".table");
    }

    /// Deletes the permanent log of `validator`, which is down.
    pub fn delete_permanent_log(&mut self, validator: ValidatorIndex) {
        self.trace(format_args!("v{validator} loses its permanent log"));
        self.delete_files(
            validator,
            delmora_storage::PERMANENT_LOG_DIRECTORY,
            ".records",
        );
    }

    fn delete_files(&mut self, validator: ValidatorIndex, directory_name: &str, suffix: &str) {
        let root = self.nodes[validator.to_usize()].disk.file_system.get_root();
        let directory = root.get_subdirectory(directory_name);
        let delete_matching = || {
            (directory.list_files()?.iter())
                .filter(|name| name.ends_with(suffix))
                .try_for_each(|name| directory.remove_file(name))?;
            directory.sync_entries()
        };
        delete_matching().expect("the disk works");
    }

    /// Inverts one byte of the record of `slot`, wherever `validator` stores it.
    pub fn damage_archive(&mut self, validator: ValidatorIndex, slot: Slot) {
        self.nodes[validator.to_usize()].may_lack_blocks = true;
        self.damage_archive_unchecked(validator, slot);
    }

    /// Like [`Self::damage_archive`], but no invariant reads the block, so only `validator` can find the damage.
    pub fn damage_archive_unchecked(&mut self, validator: ValidatorIndex, slot: Slot) {
        self.trace(format_args!("v{validator} archive damaged at slot {slot}"));
        self.summary.count_injection("damage_archive");
        let link = borsh::to_vec(&self.chain.get_link(slot)).expect("a link is encodable");
        let node = &self.nodes[validator.to_usize()];
        let damage_copies = || -> delmora_storage::Result<()> {
            let archive = node
                .disk
                .file_system
                .get_root()
                .get_subdirectory(Store::Archive.into());
            for directory in [archive, node.cold_disk.get_root()] {
                for name in directory
                    .list_files()?
                    .iter()
                    .filter(|name| name.ends_with(".segment"))
                {
                    let file = directory.open_file(name, OpenMode::Write)?;
                    let mut content = file.read_all()?.to_vec();
                    if let Some(offset) =
                        content.windows(link.len()).rposition(|bytes| bytes == link)
                    {
                        let block_bytes = directory.get_block_bytes();
                        let start = offset - offset % block_bytes;
                        content[offset] ^= 0xff;
                        file.write_at(start as u64, &content[start..start + block_bytes])?;
                        file.sync_data()?;
                    }
                }
            }
            Ok(())
        };
        // Another active fault may prevent the damage.
        let _ = damage_copies();
    }

    /// Injects a fault that cannot lose a block or a signature, so `validator` does not become faulty.
    pub(crate) fn inject_harmless_disk_fault(&mut self, validator: ValidatorIndex) {
        let store = sample_choice(&mut self.random, Store::VARIANTS);
        let faults = if store == Store::Index {
            DiskFault::VARIANTS
        } else {
            &REPORTED_FAULTS
        };
        let fault = sample_choice(&mut self.random, faults);
        self.inject_disk_fault(validator, store, fault);
    }

    pub(crate) fn sample_disk_damage(&mut self) -> DiskLoss {
        let store = sample_choice(&mut self.random, &[Store::Wal, Store::Archive]);
        DiskLoss::Damage(store, sample_choice(&mut self.random, &SILENT_FAULTS))
    }

    /// Reads a possibly damaged archive up to its first unreadable block. No read may be wrong.
    pub(crate) fn check_damaged_archive(&mut self, node: NodeIndex) -> Verdict {
        let reader = self.get_ledger_reader(node);
        let Some(reader) = reader.filter(|reader| {
            (self.nodes[node].may_lack_blocks || self.nodes[node].has_skipped_blocks)
                && reader.get_status().missing_slot_count == 0
        }) else {
            return Ok(());
        };
        for slot in (1..=reader.get_last_slot().0).map(Slot) {
            let Ok(finalized) = reader.read_block(slot) else {
                return Ok(());
            };
            require!(
                finalized.link == self.chain.get_link(slot),
                Agreement,
                "node {node} reads a wrong block for slot {slot}"
            );
        }
        self.nodes[node].may_lack_blocks = false;
        self.nodes[node].has_skipped_blocks = false;
        Ok(())
    }

    /// Makes reads of `store` fail like bad sectors for `duration_ms`, while writes succeed. A start
    /// of `validator` ends an outage of its own disk, because a real one would wait for that.
    pub fn start_read_outage(&mut self, validator: ValidatorIndex, store: Store, duration_ms: u64) {
        self.trace(format_args!("v{validator} cannot read {store:?}"));
        self.summary.count_injection("read_outage");
        let node = &mut self.nodes[validator.to_usize()];
        node.disk.read_outage_end_ms = Some(self.queue.now_ms + duration_ms);
        match store {
            Store::ColdStore => node.cold_disk.set_read_outage(Some("")),
            _ => node.disk.file_system.set_read_outage(Some(store.into())),
        }
    }

    pub(crate) fn end_expired_read_outage(&mut self, node: NodeIndex) {
        let node = &mut self.nodes[node];
        if (node.disk.read_outage_end_ms).is_none_or(|end_ms| end_ms <= self.queue.now_ms) {
            node.cold_disk.set_read_outage(None);
            node.disk.file_system.set_read_outage(None);
        }
    }
}
