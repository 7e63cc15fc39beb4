//! The ledger's background work, as steps. A validator runs each task on a thread of its own, so
//! that one which waits for the cold store delays no other. A simulation interleaves them.

use std::sync::Arc;
use std::time::Duration;

use delmora_types::{ChainState, CoinPublicKey};
use strum::VariantArray;

use super::shared::Shared;
use crate::archive::Tier;
use crate::error::WithPath;
use crate::worker::Worker;
use crate::{IoPriority, Result};

/// A kind of step for [`super::Ledger::run_step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum BackgroundTask {
    /// Makes the appended blocks durable.
    ArchiveSync,
    /// Fills gaps from this validator's own files and cold store, and reads every block after a
    /// change of the validator set.
    ArchiveAdopt,
    /// Moves segments and their statement index to the cold store.
    ArchiveEvict,
    LocalScrub,
    ColdScrub,
    /// Flushes and merges the tables of the index.
    IndexMaintain,
    /// Fills gaps of the index from the archive.
    IndexRefill,
    /// Moves the index's history to the cold store.
    IndexHistory,
    /// Reads the files of the permanent log in turn.
    LogScrub,
    /// Fills a gap of the permanent log from the archive.
    LogRebuild,
    /// Writes the statement index of each new period.
    StatementWrite,
    /// Finds and rebuilds damaged or missing files of the statement index.
    StatementRepair,
}

impl BackgroundTask {
    /// Returns the mean pause between two steps.
    pub fn get_interval(self, sync_interval: Duration) -> Duration {
        match self {
            Self::ArchiveSync | Self::IndexMaintain | Self::IndexRefill => sync_interval,
            Self::ArchiveAdopt
            | Self::LocalScrub
            | Self::ColdScrub
            | Self::LogScrub
            | Self::LogRebuild
            | Self::StatementWrite
            | Self::StatementRepair => 2 * sync_interval,
            Self::ArchiveEvict | Self::IndexHistory => 20 * sync_interval,
        }
    }

    fn needs_cold_store(self) -> bool {
        matches!(self, Self::ArchiveEvict | Self::ColdScrub)
    }
}

pub(super) fn spawn_workers(shared: &Arc<Shared>) -> Result<Vec<(BackgroundTask, Worker)>> {
    let spawn_worker = |&task: &BackgroundTask| {
        let (interval, shared) = (
            task.get_interval(shared.options.sync_interval),
            shared.clone(),
        );
        let run_step = move || shared.get_priority(task).run_task(|| shared.run_step(task));
        let worker = Worker::spawn(task.into(), interval, run_step)?;
        // Until its first step, missing and unreadable objects count as stored.
        if task == BackgroundTask::ColdScrub {
            worker.request_run();
        }
        std::io::Result::Ok((task, worker))
    };
    (BackgroundTask::VARIANTS.iter())
        .filter(|task| shared.archive.reader.cold_store.is_some() || !task.needs_cold_store())
        .map(|task| spawn_worker(task).with_path(shared.data_directory.get_path()))
        .collect()
}

impl Shared {
    fn get_priority(&self, task: BackgroundTask) -> IoPriority {
        use BackgroundTask::*;
        match task {
            ArchiveSync => IoPriority::Foreground,
            IndexMaintain | IndexRefill if self.index.is_overdue() => IoPriority::Foreground,
            LocalScrub | ColdScrub | LogScrub => IoPriority::Deferrable,
            ArchiveAdopt | ArchiveEvict | IndexMaintain | IndexRefill | IndexHistory
            | LogRebuild | StatementWrite | StatementRepair => IoPriority::Background,
        }
    }

    /// Returns the coin key of the set of `state`, or `None` for the first set, which no validator has left.
    pub fn get_verification_key(&self, state: &ChainState) -> Option<CoinPublicKey> {
        let coin_public_key = state.get_configuration().get_coin_public_key();
        (coin_public_key != self.genesis.get_coin_public_key()).then_some(coin_public_key)
    }

    fn verify_archive(&self) -> Result<bool> {
        let coin_public_key = self.get_verification_key(&self.get_state());
        coin_public_key.map_or(Ok(false), |key| self.archive.verify_blocks(key))
    }

    pub fn run_step(&self, task: BackgroundTask) -> Result<bool> {
        let (archive, scrub_bytes) = (&self.archive, self.options.scrub_step_bytes);
        match task {
            BackgroundTask::ArchiveSync => _ = self.sync_archive()?,
            BackgroundTask::ArchiveAdopt => {
                archive.adopt_stored_blocks(|slot| self.find_chain_hash(slot))?;
                return self.verify_archive();
            }
            // A start replays the slots after the flushed one, which must not wait for the cold store.
            BackgroundTask::ArchiveEvict => {
                let state = self.get_state();
                let parameters = state.get_configuration().get_parameters();
                let conflict = archive.evict_segments(self.index.get_flushed_slot(), parameters)?;
                let _limit =
                    IoPriority::limit_yielding(archive.get_eviction_yield_timeout(parameters));
                self.statements.evict_files()?;
                conflict.map_or(Ok(()), Err)?;
                // A further segment can have become due during this step.
                let [previous, current] = [state, self.get_state()]
                    .map(|state| (archive.reader.layout).get_segment_number(state.get_link().slot));
                return Ok(current > previous);
            }
            BackgroundTask::LocalScrub => archive.scrub_tier(Tier::Local, scrub_bytes)?,
            BackgroundTask::ColdScrub => archive.scrub_tier(Tier::Cold, scrub_bytes)?,
            BackgroundTask::IndexMaintain => return self.maintain_index(),
            BackgroundTask::IndexRefill => return self.refill_index(),
            BackgroundTask::LogScrub => self.log.run_scrub_step()?,
            BackgroundTask::LogRebuild => return self.rebuild_log(),
            BackgroundTask::StatementWrite => {
                self.statements.write_periods(self.get_durable_slot())?
            }
            BackgroundTask::StatementRepair => {
                return self
                    .statements
                    .repair_period(&self.genesis, self.get_durable_slot());
            }
            BackgroundTask::IndexHistory => {
                self.index.run_history_step(self)?;
                self.index.check_adopted_history(self)?;
            }
        }
        Ok(false)
    }
}
