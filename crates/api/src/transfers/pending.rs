//! The table of admitted transfers that are not final yet, and their resolution (R7).
//!
//! Admission inserts a transfer first and looks it up in the index afterwards. A block published
//! before the insertion is therefore found by the lookup, and a later one finds the entry.
//!
//! An entry's quota outlives it: the backend may hold a resolved transfer until a block skips it, and
//! only then releases its bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use delmora_execution::get_validity_ms;
use delmora_types::{
    ChainState, Configuration, FinalizedBlock, IndexEntry, MemberId, Outcome, ReceiptBuilder,
    Transfer, TransferKey,
};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;

use super::answer::{Answer, can_be_second_use};
use super::pending_entries::EntrySet;
use super::pending_transfer::{PendingTransfer, Persistence, TransferIdentity};
use super::quota::Overload;
use crate::limits::Limits;
use crate::metrics::Metrics;

/// What the table does with a transfer.
pub(super) enum Decision {
    /// The transfer is new and within its quota.
    Inserted(Arc<PendingTransfer>),
    /// The same body is already pending.
    Attached(Arc<PendingTransfer>),
    Refused(Overload),
}

pub(crate) struct PendingTable {
    pending_bytes: Gauge,
    finality_seconds: Histogram,
    inner: Mutex<EntrySet>,
    /// Released bytes that the quota still counts. The consensus thread must not wait for `inner`.
    released_bytes: Mutex<Vec<(MemberId, usize)>>,
}

impl PendingTable {
    pub fn new(limits: &Limits, tip: &ChainState, metrics: &Metrics) -> Self {
        let inner = Mutex::new(EntrySet::new(limits, tip));
        Self {
            pending_bytes: metrics.pending_bytes.clone(),
            finality_seconds: metrics.finality_seconds.clone(),
            inner,
            released_bytes: Mutex::default(),
        }
    }

    /// Decides unverified transfers where that needs no signature check and changes nothing: exact
    /// copies of pending transfers, and transfers that must not be queued. `None` means verify it.
    pub(super) fn screen_transfers<'a>(
        &self,
        identities: impl Iterator<Item = &'a TransferIdentity>,
        now_ms: u64,
        next_start_ms: u64,
    ) -> Vec<Option<Decision>> {
        let mut inner = self.inner.lock();
        self.apply_releases(&mut inner);
        let screen = |identity: &TransferIdentity| match inner.find_entry(identity) {
            Some(entry) => (entry.identity == *identity).then(|| Decision::Attached(entry.clone())),
            None if !inner.has_capacity(identity) => Some(Decision::Refused(Overload::Bytes)),
            // It will not be queued, and its client needs the proof of its expiry.
            None if identity.deadline_ms < next_start_ms => None,
            None => {
                let (member, deadline_ms) = (identity.key.debtor_member, identity.deadline_ms);
                let is_timely = inner
                    .quota
                    .can_meet_deadline(member, deadline_ms.saturating_sub(now_ms));
                (!is_timely).then_some(Decision::Refused(Overload::Deadline))
            }
        };
        identities.map(screen).collect()
    }

    /// Inserts verified transfers, and charges the new ones. The caller must pass each of those to the
    /// backend, or else resolve it and call [`Self::release_quota`].
    pub(super) fn insert_transfers(
        &self,
        identities: impl Iterator<Item = TransferIdentity>,
        persistence: &Persistence,
    ) -> Vec<Decision> {
        self.update_table(|inner| {
            let insert = |identity: TransferIdentity| {
                if let Some(entry) = inner.find_entry(&identity) {
                    return Decision::Attached(entry.clone());
                }
                if !inner.has_capacity(&identity) {
                    return Decision::Refused(Overload::Bytes);
                }
                (inner.quota).charge_bytes(identity.key.debtor_member, identity.byte_size);
                Decision::Inserted(inner.insert_entry(identity, persistence.clone()))
            };
            identities.map(insert).collect()
        })
    }

    /// Charges `transfers`, whose distinct bodies the backend has recovered, beyond any limit. Inserts
    /// all but those with an index in `revoked`.
    pub(super) fn restore_transfers(
        &self,
        tip: &ChainState,
        transfers: &[Transfer],
        revoked: &[usize],
        now_ms: u64,
        persistence: &Persistence,
    ) {
        self.update_table(|inner| {
            for (index, transfer) in transfers.iter().enumerate() {
                let identity = TransferIdentity::new(transfer, tip);
                (inner.quota).charge_bytes(identity.key.debtor_member, identity.byte_size);
                // The origin may drop it (D10), so a resubmission must not wait for this entry.
                let is_early = get_validity_ms(tip.get_id_rules(), transfer.as_ref())
                    .is_some_and(|validity_ms| *validity_ms.start() > now_ms);
                if !is_early && revoked.binary_search(&index).is_err() {
                    inner.insert_entry(identity, persistence.clone());
                }
            }
        });
        // The recovery cannot filter them while the index has a gap.
        self.require_lookups();
    }

    /// Makes each resubmission of a current entry read the index. Call it before slots are skipped.
    pub fn require_lookups(&self) {
        for entry in self.inner.lock().entries.values().flatten() {
            entry.needs_lookup.store(true, Ordering::Release);
        }
    }

    /// Releases charged bytes without blocking: at once, or else with the next use of the table.
    pub fn release_quota(&self, byte_counts: BTreeMap<MemberId, usize>) {
        self.released_bytes.lock().extend(byte_counts);
        if let Some(mut inner) = self.inner.try_lock() {
            self.apply_releases(&mut inner);
        }
    }

    fn apply_releases(&self, inner: &mut EntrySet) {
        for (member, byte_count) in std::mem::take(&mut *self.released_bytes.lock()) {
            inner.quota.release_bytes(member, byte_count);
        }
        self.pending_bytes.set(inner.quota.get_total_bytes() as i64);
    }

    /// Resolves the inserted entries that need no block, and returns for each whether it remains.
    ///
    /// `tip` must be read after `lookups`, because the index drops entries by its time.
    pub(super) fn apply_lookups(
        &self,
        entries: &[&Arc<PendingTransfer>],
        lookups: Vec<Option<IndexEntry>>,
        tip: &ChainState,
    ) -> Vec<bool> {
        let (next_start_ms, rules) = (tip.get_next_start_ms(), tip.get_absence_rules());
        self.update_table(|inner| {
            let apply = |(entry, lookup): (&&Arc<PendingTransfer>, Option<IndexEntry>)| {
                let TransferIdentity {
                    key,
                    fingerprints,
                    deadline_ms,
                    ..
                } = entry.identity;
                let is_past_deadline = deadline_ms < next_start_ms;
                // Past the deadline, another body's entry can have replaced this one's.
                let window_ms =
                    (inner.configuration.get_parameters()).get_deduplication_window_ms();
                let applied = lookup.filter(|applied| {
                    if let Some(rules) = rules {
                        // A block ends the migration even if another body has used the marker's id.
                        let needs_block = entry.identity.ends_migration && !rules.is_migrated(&key);
                        return !is_past_deadline && !needs_block && rules.is_entry_live(applied);
                    }
                    applied.retain_until_ms >= deadline_ms
                        && (!is_past_deadline
                            || applied.classify_repeat(&fingerprints) == Outcome::Duplicate
                                && !can_be_second_use(applied, deadline_ms, window_ms))
                });
                if applied.is_none() && !is_past_deadline {
                    return inner.contains_entry(entry);
                }
                for entry in inner.remove_entries(key, |other| Arc::ptr_eq(other, entry)) {
                    match applied {
                        Some(applied) => {
                            entry.set_answer(Answer::from_entry(key, Some(&fingerprints), applied))
                        }
                        None => entry.set_past_deadline(),
                    }
                }
                false
            };
            entries.iter().zip(lookups).map(apply).collect()
        })
    }

    /// Resolves inserted entries as `overloaded`.
    pub(super) fn refuse_entries(&self, entries: &[&Arc<PendingTransfer>], reason: &str) {
        self.update_table(|inner| {
            for entry in entries {
                let is_same = |other: &_| Arc::ptr_eq(other, entry);
                for entry in inner.remove_entries(entry.identity.key, is_same) {
                    entry.set_retryable(reason);
                }
            }
        });
    }

    /// Call it after an insertion of transfers that were verified under `verified`, since a block
    /// may have changed the configuration meanwhile.
    pub(super) fn refuse_outdated(&self, verified: &Configuration, now_ms: u64) {
        self.update_table(|inner| inner.refuse_outdated(verified, now_ms));
    }

    /// Returns whether `member` has enough pending transfers to stay busy during a `Retry-After`.
    pub fn is_backlogged(&self, member: MemberId) -> bool {
        self.inner.lock().quota.is_backlogged(member)
    }

    /// Returns, for each key that is pending, the persistence of its oldest transfer.
    pub(super) fn find_keys(&self, keys: &[TransferKey]) -> Vec<Option<Persistence>> {
        let inner = self.inner.lock();
        let find = |key| Some(inner.entries.get(key)?.first()?.persistence.clone());
        keys.iter().map(find).collect()
    }

    /// Resolves the entries that `finalized` decides, and those that `tip` excludes. An entry that a
    /// skipped slot has decided remains until it is resubmitted or a block skips it.
    ///
    /// `publish` must make the block readable. It gets the longest wait of those entries, and runs
    /// before any request can see that they have left the table.
    pub fn resolve_block(
        &self,
        finalized: &FinalizedBlock,
        tip: &ChainState,
        publish: impl FnOnce(Duration),
    ) {
        let now = Instant::now();
        let get_wait = |entry: &PendingTransfer| now.saturating_duration_since(entry.admitted_at);
        let (matches, expired) = self.update_table(|inner| {
            let matches = inner.remove_matches(finalized, tip);
            publish(
                matches
                    .iter()
                    .map(|found| get_wait(&found.entry))
                    .max()
                    .unwrap_or_default(),
            );
            inner.quota.record_block(now);
            for TransferIdentity { key, byte_size, .. } in
                matches.iter().map(|found| &found.entry.identity)
            {
                inner.quota.record_finalized(key.debtor_member, *byte_size);
            }
            let expired = inner.remove_past_deadline(tip.get_next_start_ms());
            // After a state sync, the change may be as old as the previous block.
            let change_ms = std::mem::replace(&mut inner.next_start_ms, tip.get_next_start_ms());
            inner.change_configuration(tip.get_configuration(), change_ms);
            (matches, expired)
        });
        for entry in matches.iter().map(|found| &found.entry).chain(&expired) {
            self.finality_seconds.observe(get_wait(entry).as_secs_f64());
        }
        expired.iter().for_each(|entry| entry.set_past_deadline());
        if !matches.is_empty() {
            // Paths are built here, outside the lock, so that waiting requests pin no block.
            let indexes = Vec::from_iter(matches.iter().map(|found| found.index));
            let all_paths = ReceiptBuilder::new(finalized).build_all_paths(&indexes);
            for (found, paths) in matches.iter().zip(all_paths) {
                (found.entry).set_answer(found.build_answer(finalized.link.slot, paths));
            }
        }
    }

    fn update_table<T>(&self, operation: impl FnOnce(&mut EntrySet) -> T) -> T {
        let mut inner = self.inner.lock();
        let output = operation(&mut inner);
        self.apply_releases(&mut inner);
        output
    }
}
