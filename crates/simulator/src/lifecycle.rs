//! Starting and stopping validator processes, and what a stop does to the disk.

use delmora_core::{Ingress, LogEntry, Mutation, Now, Record, Replica, Restorer, Setup};
use delmora_mempool::Run;
use delmora_persistence::{Finalizer, Recovered, RecoveryError, WalGroup, recover_replica};
use delmora_storage::{BackgroundTask, WalOptions};

use rand::Rng;
use strum::VariantArray;

use crate::disk::WalContents;
use crate::node::{Files, PeerLimits, Process};
use crate::queue::NodeIndex;
use crate::random::sample_choice;
use crate::violation::require;
use crate::{Crash, RetiredBehavior, Simulation, ValidatorSet, Verdict};

/// The largest number of file operations that a step or a recovery is allowed before an injected crash.
const MAX_STEP_OPERATIONS: u64 = 12;
const MAX_RECOVERY_OPERATIONS: u64 = 32;

/// What a starting process has read from its disk.
struct Restart {
    replica: Replica,
    files: Option<Files>,
    entries: Vec<LogEntry>,
    pending_runs: Vec<Run>,
    is_damaged: bool,
}

fn is_agreement_state(record: &Record) -> bool {
    use Record::*;
    matches!(
        record,
        Proposal(_) | Vote(_) | Timeout(_) | PrepareCertificate(_) | Entry(_) | Decision(_)
    )
}

impl Simulation {
    /// Starts on the production storage, as the node does.
    fn open_files(
        &self,
        node: NodeIndex,
        setup: &Setup,
        now: Now,
    ) -> Result<Restart, RecoveryError> {
        let (node, mut entries) = (&self.nodes[node], Vec::new());
        let (directory, ledger) = node.disk.open_ledger(
            &self.scenario,
            &self.keyring.genesis,
            node.validator,
            Some(&node.cold_disk),
        )?;
        let options = WalOptions {
            segment_bytes: self.scenario.wal_segment_bytes,
            ..WalOptions::default()
        };
        let Recovered {
            replica,
            wal,
            pending_runs,
            is_damaged,
        } = recover_replica(setup, &directory, &ledger, options, now, |entry| {
            entries.push(entry.clone())
        })?;
        Ok(Restart {
            replica,
            files: Some(Files { ledger, wal }),
            entries,
            pending_runs,
            is_damaged,
        })
    }

    /// Opens the files, after power losses at random points of earlier attempts.
    fn restart_from_files(&mut self, node: NodeIndex, setup: &Setup, now: Now) -> Restart {
        let file_system = self.nodes[node].disk.file_system.clone();
        file_system.set_full(false);
        while self.random.random_ratio(1, 4) {
            file_system
                .fail_after_operations(Some(self.random.random_range(0..=MAX_RECOVERY_OPERATIONS)));
            if self.open_files(node, setup, now).is_err() {
                self.summary.count_injection("power_loss_in_recovery");
            }
            file_system.lose_power();
        }
        file_system.fail_after_operations(None);
        file_system.clear_pending_faults();
        let restart = self
            .open_files(node, setup, now)
            .expect("recovery succeeds on a working disk");
        if let Some(files) = &restart.files {
            self.nodes[node]
                .disk
                .observe_ledger(&files.ledger.get_reader());
        }
        restart
    }

    fn restart_from_model(&self, node: NodeIndex, setup: &Setup, now: Now) -> Restart {
        let disk = &self.nodes[node].disk;
        let (tip, entries) = (disk.archive_tip, disk.shared_entries.clone());
        let certificate = self
            .chain
            .get_block(tip)
            .map(|block| block.certificate.clone());
        let mut restorer =
            Restorer::new(setup.clone(), self.chain.get_state(tip), certificate, now);
        for entry in &entries {
            match entry.record.clone() {
                Record::Submitted(runs) => {
                    for run in runs {
                        let undecided = run.select_all().filter(|index| {
                            !(self.chain).is_applied_through(run.get_transfer(index).get_key(), tip)
                        });
                        restorer.restore_run(&run, undecided);
                    }
                }
                record => restorer.replay_record(record),
            }
        }
        let (replica, pending_runs) = restorer.finish(false);
        Restart {
            replica,
            files: None,
            entries,
            pending_runs,
            is_damaged: false,
        }
    }

    /// From their next start, `validators` sign nothing under protocol versions 1 and 2.
    pub fn upgrade_release(&mut self, validators: ValidatorSet) {
        self.upgraded = self.upgraded | validators;
    }

    pub(crate) fn start_process(&mut self, node: NodeIndex) -> Verdict {
        let (validator, is_honest) = (self.nodes[node].validator, self.nodes[node].is_honest);
        let mut config = self.scenario.configs[validator.to_usize()].clone();
        config.emulates_release_0_4_0 = !self.upgraded.contains(validator);
        if !is_honest {
            config.mutation = Some(Mutation::IgnoreLostState);
        }
        self.nodes[node].overridden_slot = None;
        let joining = self.scenario.get_joining_validators();
        let setup = Setup {
            verifier: self.keyring.verifier.clone(),
            secret_key: self.keyring.validator_keys[validator.to_usize()].clone(),
            trusted_configuration: self.operators.trusted_configuration,
            bootstrap_peers: joining
                .iter()
                .filter(|_| {
                    self.scenario.retired_behavior != RetiredBehavior::KeepRunning
                        || self.operators.has_bootstrap_peers
                })
                .map(|index| self.describe_validator(index))
                .collect(),
            genesis: self.keyring.genesis.clone(),
            index: validator,
            signer: self.keyring.signers[validator.to_usize()].clone(),
            config,
            nonce: self.random.random(),
            runtime_record: self.nodes[node].runtime_record,
        };
        let ingress = Ingress::new(&setup);
        let boot_offset_ms =
            sample_choice(&mut self.random, &[0, 1_000_000]) - self.queue.now_ms as i64;
        let monotonic_offset_ms = self.nodes[node]
            .monotonic_offset_ms
            .unwrap_or(boot_offset_ms);
        let now = self.read_clocks(node, monotonic_offset_ms);
        let Restart {
            replica,
            files,
            entries,
            pending_runs,
            is_damaged,
        } = match self.scenario.uses_real_storage {
            true => self.restart_from_files(node, &setup, now),
            false => self.restart_from_model(node, &setup, now),
        };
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
        self.nodes[node].disk.wal_contents = WalContents::default();
        self.record_durable_entries(node, &entries)?;
        self.check_published_blocks(node)?;

        let restored_through = (entries.iter())
            .filter(|entry| is_agreement_state(&entry.record))
            .fold(tip, |highest, entry| highest.max(entry.retain_through));
        self.nodes[node].process = Some(Process {
            peer_limits: PeerLimits::new(replica.get_membership()),
            replica,
            ingress,
            files,
            finalizer: Finalizer::new(tip),
            delayed_ledger_tasks: Default::default(),
            monotonic_offset_ms,
            inbox: Vec::new(),
            is_inbox_scheduled: false,
            timer_ms: None,
            overdue_poll_count: 0,
            wal_group: WalGroup::default(),
            unsynced_group: WalGroup::default(),
            is_wal_write_scheduled: false,
            delivered: tip,
            executed: tip,
            restored_through,
            published_before_start: self.nodes[node].published,
            trusted_configuration: self.operators.trusted_configuration,
            is_ledger_retry_scheduled: false,
            checkpoint: None,
        });
        self.start_api(node, &pending_runs);
        self.report_gaps(node);
        self.start_background_tasks(node);
        self.check_all_absences(node)
    }

    /// Stops the process at a random point of its pending writes, and returns its replica.
    pub(crate) fn crash_process(&mut self, node: NodeIndex, crash: Crash) -> Option<Replica> {
        let host = &mut self.nodes[node];
        if let Some(process) = &host.process {
            host.monotonic_offset_ms = Some(process.monotonic_offset_ms);
        }
        if crash != Crash::Kill {
            (host.runtime_record, host.monotonic_offset_ms) = (None, None);
        }
        host.awaits_resume_since_ms = None;
        let mut process = host.process.take()?;
        self.nodes[node].incarnation += 1;
        if self.nodes[node].is_honest {
            self.summary.add_events(&process.replica);
        }
        let (is_full, disk) = (self.is_disk_full(node), &mut self.nodes[node].disk);
        if let Some(files) = &process.files {
            disk.file_system
                .fail_after_operations(Some(self.random.random_range(0..=MAX_STEP_OPERATIONS)));
            let other_task = sample_choice(&mut self.random, BackgroundTask::VARIANTS);
            let _ = files.ledger.run_step(sample_choice(
                &mut self.random,
                &[BackgroundTask::ArchiveSync, other_task],
            ));
            // The WAL's thread is interrupted independently.
            disk.file_system
                .fail_after_operations(Some(self.random.random_range(0..=MAX_STEP_OPERATIONS / 3)));
            if process.write_wal_group(is_full).is_none() {
                self.summary.count_injection("crash_in_wal_sync");
            }
            disk.file_system.fail_after_operations(None);
        }
        if crash == Crash::PowerLoss {
            disk.file_system.lose_power();
        }
        disk.archive_tip = disk.archive_synced;
        self.disconnect_node(node, crash == Crash::PowerLoss);
        Some(process.replica)
    }
}
