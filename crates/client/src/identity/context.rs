//! What one client knows about the switch to protocol version 4, and about each debtor.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};

use delmora_types::api::EvidenceVerifier;
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Slot};
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::history::History;
use crate::pool::Pool;
use crate::signing_queue::SigningQueue;
use crate::tip::{find_tip, wait_for_current_slot};
use crate::{ClientConfig, Error};

/// The imports between two progress markers.
const PROGRESS_INTERVAL: u64 = 50_000;

/// How long after the switch the validators may not have agreed on the post-dated ids. They normally take a
/// second, but must first read the blocks of release 0.4.0, which can take days.
const MAX_AGREEMENT_DELAY_MS: u64 = 30 * 86_400_000;

/// How far a migration has read the member's statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MigrationProgress {
    /// The imports through this slot are submitted.
    pub slot: Slot,
    /// The last slot before protocol version 4.
    pub last_slot: Slot,
}

/// The state that the submissions and lookups of one client share. None of it is needed for safety.
pub(crate) struct Identity {
    pub pool: Arc<Pool>,
    pub attempts: SigningQueue,
    /// [`PROGRESS_INTERVAL`], except in tests.
    pub progress_interval: AtomicU64,
    pub has_unique_ids: bool,
    max_history_transfer_count: u64,
    /// Whether a slot of protocol version 4 is provably decided. Its configuration is proved before that.
    has_switched: AtomicBool,
    /// Whether that slot was within [`MAX_AGREEMENT_DELAY_MS`] of the switch.
    pub(super) is_switch_recent: AtomicBool,
    members: Mutex<HashMap<MemberId, Arc<MemberState>>>,
}

type SharedMigration = Shared<BoxFuture<'static, Result<(), Error>>>;

/// What validators have stated about one member's post-dated ids.
#[derive(Clone, Copy, Default)]
pub(super) struct PostDatedBound {
    pub fetched_at: Option<tokio::time::Instant>,
    /// The highest `post_dated_until_ms` of a validator that knew it.
    pub until_ms: Option<u64>,
    /// Every validator that stated one at `fetched_at` had skipped slots.
    pub is_unknown: bool,
    /// The highest time that `f + 1` validators reached at `fetched_at`, or half of those that answered.
    pub majority_until_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct MemberState {
    /// Whether the ledger provably remembers all of the member's ids.
    pub is_migrated: AtomicBool,
    pub history: tokio::sync::Mutex<History>,
    /// Whether its statement exceeds `max_history_transfer_count`.
    pub is_history_too_long: AtomicBool,
    pub post_dated: Mutex<PostDatedBound>,
    /// The migration that is running.
    pub migration: Mutex<Option<SharedMigration>>,
    pub migration_progress: watch::Sender<MigrationProgress>,
}

impl Identity {
    pub fn new(pool: Arc<Pool>, config: &ClientConfig) -> Self {
        Self {
            attempts: SigningQueue::start_task(pool.clone(), config),
            has_unique_ids: config.has_unique_ids,
            max_history_transfer_count: config.max_history_transfer_count,
            has_switched: AtomicBool::new(pool.verifier.get_switch_slot() == Some(Slot(1))),
            is_switch_recent: AtomicBool::new(false),
            progress_interval: AtomicU64::new(PROGRESS_INTERVAL),
            members: Mutex::default(),
            pool,
        }
    }

    pub(super) fn get_member(&self, member: MemberId) -> Arc<MemberState> {
        self.members.lock().entry(member).or_default().clone()
    }

    pub fn watch_migration(&self, member: MemberId) -> watch::Receiver<MigrationProgress> {
        self.get_member(member).migration_progress.subscribe()
    }

    /// Returns whether every later block is known to have protocol version 4.
    pub fn has_switched(&self) -> bool {
        self.has_switched.load(Acquire)
    }

    /// Returns whether the ledger is known to remember every id of `member`.
    pub(super) fn is_known_migrated(&self, member: MemberId) -> bool {
        self.pool.verifier.has_joined_after_switch(member)
            || (self.members.lock().get(&member))
                .is_some_and(|state| state.is_migrated.load(Relaxed))
    }

    /// Returns the last slot before protocol version 4, once a later one is provably decided. `None`
    /// can be outdated by a minute, and all that is safe under version 3 stays so after the switch.
    pub async fn find_last_legacy_slot(&self) -> Result<Option<Slot>, Error> {
        if self.pool.verifier.get_switch_slot().is_none() {
            self.pool.synchronize_configuration().await;
        }
        let Some(switch_slot) = self.pool.verifier.get_switch_slot() else {
            return Ok(None);
        };
        if !self.has_switched() {
            let Some(slot_count) = self.find_tip_slot().await?.0.checked_sub(switch_slot.0) else {
                return Ok(None);
            };
            let age_ms =
                slot_count.saturating_mul(self.pool.verifier.get_parameters().slot_interval_ms);
            (self.is_switch_recent).store(age_ms < MAX_AGREEMENT_DELAY_MS, Relaxed);
            self.has_switched.store(true, Release);
        }
        Ok(Some(switch_slot.saturating_sub(1)))
    }

    /// Like [`Self::find_last_legacy_slot`], but asks the validators now, and fails before the switch.
    pub async fn require_switch(&self, operation: &str) -> Result<Slot, Error> {
        if self.pool.verifier.get_switch_slot().is_none() {
            self.pool.fetch_configuration().await?;
        }
        let mut last_slot = self.find_last_legacy_slot().await?;
        // The switch is reported as in force just before its first slot is decided.
        if last_slot.is_none() && self.pool.verifier.get_switch_slot().is_some() {
            _ = wait_for_current_slot(&self.pool).await;
            last_slot = self.find_last_legacy_slot().await?;
        }
        last_slot.ok_or_else(|| {
            Error::Unsupported(format!(
                "{operation} needs protocol version 4, which is not in force on this network yet"
            ))
        })
    }

    async fn find_tip_slot(&self) -> Result<Slot, Error> {
        Ok(find_tip(&self.pool, get_unix_time_ms(), None).await?.slot)
    }

    /// Extends `history` through the last slot before the switch, or else through the tip.
    pub(super) async fn update_history(
        &self,
        member: MemberId,
        history: &mut History,
    ) -> Result<(), Error> {
        history.check_length(member, self.max_history_transfer_count)?;
        let last_slot = match self.find_last_legacy_slot().await? {
            Some(slot) => slot,
            None => self.find_tip_slot().await?,
        };
        if self
            .pool
            .verifier
            .get_configuration()
            .find_member(member)
            .is_none()
        {
            self.pool.fetch_configuration().await?;
        }
        let max_count = self.max_history_transfer_count;
        let result = (history.extend_through(&self.pool, member, last_slot, max_count)).await;
        let is_too_long = history.check_length(member, max_count).is_err();
        (self.get_member(member).is_history_too_long).store(is_too_long, Relaxed);
        result
    }
}
