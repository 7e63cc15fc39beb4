//! The shards, the windows and the quota of the table.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use delmora_types::{AbsenceClaim, ChainState, MemberId, Transfer, TransferKey};
use parking_lot::{Mutex, MutexGuard};

use super::run::PendingRun;
use super::shard::Shard;
use crate::quota::Quota;
use crate::window::Windows;
use crate::{PendingLimits, Run, WindowState};

pub(super) const SHARD_COUNT: usize = 16;

/// The memory that a run of ordinary transfers takes for each of its wire bytes.
const MEMORY_PER_WIRE_BYTE: usize = 2;
/// The memory of the smallest run.
const MIN_PENDING_BYTES: usize =
    Run::OVERHEAD_BYTES + Run::TRANSFER_OVERHEAD_BYTES + Transfer::MIN_BYTE_SIZE;

/// Returns the part of the wire bytes of `run` that a window counts for `indexes`. The parts of a run
/// add up to its size.
pub(super) fn count_window_bytes(run: &Run, indexes: &Range<usize>) -> usize {
    let get_offset = |index| run.as_bytes().len() * index / run.get_transfer_count();
    get_offset(indexes.end) - get_offset(indexes.start)
}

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
    /// Like `quota`. It counts the wire bytes of the unresolved transfers.
    pub(super) windows: Mutex<Windows>,
    total_bytes: Arc<AtomicUsize>,
    /// The start of the slot after the last resolved block.
    pub(super) next_start_ms: AtomicU64,
}

impl<W> PendingTable<W> {
    /// Returns an empty table whose first block follows `tip`.
    pub fn new(limits: PendingLimits, tip: &ChainState) -> Self {
        let configuration = tip.get_configuration();
        let mut quota = Quota::new(limits, configuration.get_members().len());
        quota.apply_configuration(configuration);
        Self {
            shards: std::array::from_fn(|_| Mutex::new(Shard::new(configuration))),
            total_bytes: quota.total_bytes.clone(),
            quota: Mutex::new(quota),
            windows: Mutex::default(),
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

    /// Returns the window of `member`, within what its quota has free.
    pub fn get_window(&self, member: MemberId) -> WindowState {
        let free_bytes = self.quota.lock().get_free_bytes(member);
        let mut state = self.windows.lock().get_state(member);
        let max_bytes = state.undecided_bytes + free_bytes / MEMORY_PER_WIRE_BYTE;
        state.window_bytes = state.window_bytes.min(max_bytes);
        state
    }

    /// Returns the wire bytes after which further new runs of `member` are refused, so that they need
    /// no decoding. The quota counts only once it is full, since invalid transfers take none of it.
    pub fn get_admissible_bytes(&self, member: MemberId) -> usize {
        if self.quota.lock().get_free_bytes(member) < MIN_PENDING_BYTES {
            return 0;
        }
        self.windows.lock().get_state(member).get_free_bytes()
    }

    /// Returns whether a full window refuses all of `attempts`. It refuses neither an expired one,
    /// which is never queued, nor one whose key is pending.
    pub fn are_all_limited(&self, attempts: &[AbsenceClaim]) -> bool {
        let get_member = |attempt: &AbsenceClaim| attempt.key.debtor_member;
        let mut groups = attempts.chunk_by(|left, right| get_member(left) == get_member(right));
        groups.all(|attempts| {
            let shard = self.lock_shard(get_member(&attempts[0]));
            attempts.iter().all(|attempt| {
                shard.iter_entries(attempt.key).next().is_none()
                    && !self.is_expired(&shard, attempt)
            })
        })
    }

    pub(super) fn is_expired(&self, shard: &Shard<W>, attempt: &AbsenceClaim) -> bool {
        let parameters = shard.configuration.get_parameters();
        // Version 4 confines a dated id to its range.
        let range_ms = (attempt
            .key
            .get_range_ms(parameters.get_deduplication_window_ms()))
        .filter(|_| shard.configuration.get_rules().has_permanent_ids());
        let range_end_ms = range_ms.map_or(u64::MAX, |range_ms| *range_ms.end());
        attempt
            .get_deadline_ms(parameters)
            .is_some_and(|deadline_ms| {
                deadline_ms.min(range_end_ms) < self.next_start_ms.load(Ordering::Relaxed)
            })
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
