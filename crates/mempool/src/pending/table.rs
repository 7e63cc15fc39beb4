//! The shards and the quota of the table.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use delmora_types::{ChainState, MemberId, TransferKey};
use parking_lot::{Mutex, MutexGuard};

use super::run::PendingRun;
use super::shard::Shard;
use crate::quota::Quota;
use crate::{PendingLimits, Run};

pub(super) const SHARD_COUNT: usize = 16;

pub(super) fn get_shard_index(member: MemberId) -> usize {
    member.0 as usize % SHARD_COUNT
}

/// The admitted transfers that are not final yet. `W` is the driver's state for each run.
///
/// A driver inserts a run first and looks it up in the index afterwards. A block that was resolved
/// before the insertion is therefore found by the lookup, and a later one finds the run.
///
/// A run's quota outlives its entry: it counts until the core and the WAL have dropped the run too.
pub struct PendingTable<W> {
    pub(super) shards: [Mutex<Shard<W>>; SHARD_COUNT],
    /// It is locked once for each run, and never before a shard.
    pub(super) quota: Mutex<Quota>,
    total_bytes: Arc<AtomicUsize>,
    /// The start of the slot after the last resolved block.
    pub(super) next_start_ms: AtomicU64,
}

impl<W> PendingTable<W> {
    /// Returns an empty table whose first block follows `tip`.
    pub fn new(limits: PendingLimits, tip: &ChainState) -> Self {
        let configuration = tip.get_configuration();
        let quota = Quota::new(limits, configuration.get_members().len());
        Self {
            shards: std::array::from_fn(|_| Mutex::new(Shard::new(configuration))),
            total_bytes: quota.total_bytes.clone(),
            quota: Mutex::new(quota),
            next_start_ms: tip.get_next_start_ms().into(),
        }
    }

    pub(super) fn lock_shard(&self, member: MemberId) -> MutexGuard<'_, Shard<W>> {
        self.shards[get_shard_index(member)].lock()
    }

    /// Charges `run`, beyond any limit.
    pub(super) fn charge_run(&self, run: &Run) -> Run {
        let charge = (self.quota.lock()).charge_bytes(run.get_member(), run.get_pending_size());
        run.with_charge(charge)
    }

    /// Returns the oldest run that has an unresolved transfer with `key`.
    pub fn find_key(&self, key: TransferKey) -> Option<Arc<PendingRun<W>>> {
        let shard = self.lock_shard(key.debtor_member);
        let runs = (shard.iter_entries(key)).map(|entry| &shard.get_record(entry).0.pending);
        runs.min_by_key(|pending| (pending.admitted_ms, pending.record_key))
            .cloned()
    }

    /// Sets [`PendingRun::needs_lookup`] of each current run. Call it before slots are skipped.
    pub fn require_lookups(&self) {
        for shard in &self.shards {
            (shard.lock().records.iter()).for_each(|(_, record)| record.pending.require_lookup());
        }
    }

    /// Returns whether `member` has enough pending transfers to stay busy during a `Retry-After`.
    pub fn is_backlogged(&self, member: MemberId) -> bool {
        self.quota.lock().is_backlogged(member)
    }

    /// Returns the bytes that the quota of `member` counts.
    pub fn get_member_bytes(&self, member: MemberId) -> usize {
        self.quota.lock().get_member_bytes(member)
    }

    /// Returns the bytes that all quotas count. It takes no lock.
    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Ordering::Relaxed)
    }
}
