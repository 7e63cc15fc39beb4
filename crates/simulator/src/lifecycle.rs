//! Starting and stopping validator processes, and what a stop does to the disk.

use std::collections::VecDeque;

use delmora_core::{Ingress, Input, LogEntry, Record, Replica, Restorer, Setup};
use delmora_storage::{DiskFault, Wal, WalError, WalOptions};
use delmora_types::{Slot, ValidatorIndex};
use rand::Rng;

use crate::disk::{Disk, WalContents};
use crate::node::{Arrival, PeerLimits, Process};
use crate::queue::NodeIndex;
use crate::random::draw_choice;
use crate::violation::require;
use crate::{Crash, DiskLoss, Simulation, Verdict};

/// The largest number of file operations that a WAL sync or a recovery step is allowed before an
/// injected crash.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 8;

struct RecoveredWal {
    wal: Wal,
    entries: Vec<LogEntry>,
    is_damaged: bool,
}

pub(crate) fn append_entry(wal: &mut Wal, entry: &LogEntry) {
    let payload = borsh::to_vec(&entry.record).expect("records are encodable");
    wal.append(entry.retain_through.0, &payload)
        .expect("unsynced records fit max_unsynced_bytes");
}

fn is_agreement_state(record: &Record) -> bool {
    use Record::*;
    matches!(
        record,
        Proposal(_) | Vote(_) | Timeout(_) | PrepareCertificate(_) | Entry(_) | Decision(_)
    )
}

impl Simulation {
    fn open_wal(&self, node: NodeIndex) -> Result<RecoveredWal, WalError> {
        let options = WalOptions {
            segment_bytes: self.scenario.wal_segment_bytes,
            ..WalOptions::default()
        };
        let mut entries = self.nodes[node].disk.shared_entries.clone();
        let (wal, recovery) = Wal::open(
            self.nodes[node].disk.file_system.get_root(),
            options,
            |slot, payload| {
                let record =
                    borsh::from_slice(payload).expect("the WAL delivers only intact records");
                entries.push(LogEntry {
                    retain_through: Slot(slot),
                    record,
                });
            },
        )?;
        Ok(RecoveredWal {
            wal,
            entries,
            is_damaged: recovery.is_damaged,
        })
    }

    /// Recovers the WAL, after power losses at random points of earlier attempts.
    fn recover_wal(&mut self, node: NodeIndex) -> RecoveredWal {
        let file_system = self.nodes[node].disk.file_system.clone();
        file_system.set_full(false);
        while self.random.random_ratio(1, 4) {
            file_system.fail_after_operations(Some(
                self.random
                    .random_range(0..=2 * MAX_OPERATIONS_BEFORE_CRASH),
            ));
            if self.open_wal(node).is_err() {
                self.summary.count_injection("power_loss_in_recovery");
            }
            file_system.lose_power();
        }
        file_system.fail_after_operations(None);
        self.open_wal(node)
            .expect("recovery succeeds on a working disk")
    }

    pub(crate) fn start_process(&mut self, node: NodeIndex) -> Verdict {
        let RecoveredWal {
            wal,
            entries,
            is_damaged,
        } = self.recover_wal(node);
        let (validator, is_honest) = (self.nodes[node].validator, self.nodes[node].is_honest);
        let tip = self.nodes[node].disk.archive_tip;
        self.trace(format_args!(
            "v{node} starts: archive_tip={tip} record_count={} is_damaged={is_damaged}",
            entries.len()
        ));
        let may_be_damaged =
            self.nodes[node].is_recovering || self.history.has_lost_disk(validator);
        require!(
            !is_damaged || may_be_damaged,
            Durability,
            "the intact WAL of validator {validator} reports damage"
        );
        self.nodes[node].disk.archive_synced = tip;
        self.nodes[node].disk.wal_contents = WalContents::default();
        self.record_durable_entries(node, &entries)?;
        self.check_published_blocks(node)?;

        let mut config = self.scenario.configs[validator.to_usize()].clone();
        config.override_signing_floor |= !is_honest;
        let setup = Setup {
            genesis: self.keyring.genesis.clone(),
            index: validator,
            signer: self.keyring.signers[validator.to_usize()].clone(),
            config,
            nonce: self.random.random(),
        };
        let ingress = Ingress::new(&setup, self.keyring.verifier.clone());
        let first_slot = tip.saturating_sub(self.scenario.parameters.window).next();
        let links: Vec<_> = (first_slot.0..=tip.0)
            .map(|slot| self.chain.get_link(Slot(slot)))
            .collect();
        let certificate = self
            .chain
            .get_block(tip)
            .map(|block| block.certificate.clone());
        let monotonic_offset_ms =
            draw_choice(&mut self.random, &[0, 1_000_000]) - self.queue.now_ms as i64;
        let mut restorer = Restorer::new(
            setup,
            &links,
            certificate,
            self.read_clocks(node, monotonic_offset_ms),
        );
        let restored_through = (entries.iter())
            .filter(|entry| is_agreement_state(&entry.record))
            .fold(tip, |highest, entry| highest.max(entry.retain_through));
        entries
            .into_iter()
            .for_each(|entry| restorer.replay_record(entry.record));
        let (replica, _) = restorer.finish(is_damaged, |transfer| {
            !self
                .chain
                .is_applied_through(transfer.as_ref().get_key(), tip)
        });

        let mut inbox = vec![Input::Archived(tip)];
        inbox.extend(
            self.nodes[node]
                .disk
                .damaged_slots
                .iter()
                .copied()
                .map(Input::ArchiveDamaged),
        );
        self.nodes[node].process = Some(Process {
            replica,
            ingress,
            peer_limits: PeerLimits::new(&self.keyring.genesis),
            wal,
            monotonic_offset_ms,
            inbox: inbox
                .into_iter()
                .map(|input| Arrival::Input(input.into()))
                .collect(),
            is_inbox_scheduled: false,
            timer_ms: None,
            overdue_poll_count: 0,
            wal_writes: VecDeque::new(),
            unsynced_entries: Vec::new(),
            is_wal_write_scheduled: false,
            delivered: tip,
            has_unlogged_block: false,
            executed: tip,
            restored_through,
            is_archive_sync_scheduled: false,
        });
        self.resume_process(node);
        Ok(())
    }

    /// Stops the process at a random point of its pending WAL writes, and returns its replica.
    pub(crate) fn crash_process(&mut self, node: NodeIndex, crash: Crash) -> Option<Replica> {
        let mut process = self.nodes[node].process.take()?;
        self.nodes[node].incarnation += 1;
        if self.nodes[node].is_honest {
            self.summary.add_events(&process.replica);
        }
        let disk = &mut self.nodes[node].disk;
        disk.file_system.fail_after_operations(Some(
            self.random
                .random_range(0..=MAX_OPERATIONS_BEFORE_CRASH / 2),
        ));
        let write_count = self.random.random_range(0..=process.wal_writes.len());
        let writes = process.wal_writes.iter().take(write_count);
        writes
            .flat_map(|write| &write.entries)
            .for_each(|entry| append_entry(&mut process.wal, entry));
        if process.wal.sync().is_err() {
            self.summary.count_injection("crash_in_wal_sync");
        }
        if crash == Crash::PowerLoss {
            disk.file_system.lose_power();
        }
        disk.archive_tip = Slot(
            self.random
                .random_range(disk.archive_synced.0..=disk.archive_tip.0),
        );
        self.disconnect_node(node, crash == Crash::PowerLoss);
        Some(process.replica)
    }

    /// Cuts `validator`'s power and damages its disk. It restarts unless a crash fault is active.
    /// The caller keeps [`Simulation::get_faulty_validators`] within `f`.
    pub fn lose_disk(&mut self, validator: ValidatorIndex, loss: DiskLoss) -> Verdict {
        self.trace(format_args!("v{validator} disk loss: {loss:?}"));
        self.summary.count_injection(loss.into());
        self.crash_process(validator.to_usize(), Crash::PowerLoss);
        let node = &mut self.nodes[validator.to_usize()];
        match (loss, &node.backup) {
            (DiskLoss::FlipByte, _) => {
                _ = node
                    .disk
                    .file_system
                    .inject_fault(DiskFault::FlippedByte, "")
            }
            (DiskLoss::Rollback, Some(backup)) => node.disk = backup.create_backup(),
            _ => node.disk = Disk::new(self.random.random()),
        }
        (node.published, node.is_recovering) = (Slot(0), true);
        self.history
            .record_disk_loss(validator, self.chain.get_tip());
        self.workload.forget_origin(validator);
        self.apply_faults()
    }
}
