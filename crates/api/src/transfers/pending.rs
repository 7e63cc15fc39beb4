//! The table of admitted transfers that are not final yet, and their resolution (R7).
//!
//! Admission inserts a transfer first and looks it up in the index afterwards. A block published
//! before the insertion is therefore found by the lookup, and a later one finds the entry.
//!
//! An entry's quota outlives it: the backend may hold a resolved transfer until a block skips it, and
//! only then releases its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ahash::AHashMap;
use delmora_types::api::TransferStatus::{Expired, Overloaded};
use delmora_types::{
    AbsenceClaim, ChainState, Configuration, FinalizedBlock, Fingerprints, IndexEntry, MemberId,
    Outcome, Parameters, ReceiptBuilder, ReceiptPaths, Signature, Slot, Transfer, TransferKey,
    TransferRef,
};
use futures_util::future::Shared;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use smallvec::SmallVec;
use tokio::sync::{SetOnce, oneshot};

use super::answer::Answer;
use super::quota::{Overload, Quota};
use super::search::can_be_second_use;
use crate::limits::Limits;

/// Bounds the linear search among pending transfers that have one key and different bodies.
const MAX_BODIES_PER_KEY: usize = 4;
/// How long a request waits past its timeout for the disk write that `pending` promises.
pub(super) const PERSISTENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Completes when the backend has written a submission to disk.
pub(super) type Persistence = Shared<oneshot::Receiver<()>>;

/// The fields of a transfer that the table keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct TransferIdentity {
    pub key: TransferKey,
    fingerprints: Fingerprints,
    signature: Signature,
    /// `u64::MAX` if it has none, which only protocol version 1 accepts.
    deadline_ms: u64,
    /// See [`Transfer::get_pending_size`].
    pub byte_size: usize,
}

impl TransferIdentity {
    pub fn new(transfer: &Transfer, parameters: &Parameters) -> Self {
        let (transfer, byte_size) = (transfer.as_ref(), transfer.get_pending_size());
        let deadline_ms = AbsenceClaim::from(transfer).get_deadline_ms(parameters);
        Self {
            key: transfer.get_key(),
            fingerprints: Fingerprints::compute(transfer),
            signature: transfer.get_signature(),
            deadline_ms: deadline_ms.unwrap_or(u64::MAX),
            byte_size,
        }
    }

    fn get_deadline_key(&self) -> DeadlineKey {
        (self.deadline_ms, self.key, self.fingerprints.exact)
    }
}

/// A deadline with the key and the exact fingerprint of its transfer.
type DeadlineKey = (u64, TransferKey, [u8; 16]);

/// One admitted transfer, shared by every request that waits for it.
pub(super) struct PendingTransfer {
    pub identity: TransferIdentity,
    pub persistence: Persistence,
    /// Set once, by whoever removes the entry from the table.
    pub answer: SetOnce<Box<Answer>>,
    needs_lookup: AtomicBool,
}

impl PendingTransfer {
    /// Returns whether a slot that the table never saw can have decided this unresolved entry.
    pub fn needs_lookup(&self) -> bool {
        self.needs_lookup.load(Ordering::Acquire) && !self.answer.initialized()
    }

    fn set_answer(&self, answer: Answer) {
        let outcome = self.answer.set(Box::new(answer));
        debug_assert!(outcome.is_ok(), "an entry is resolved once");
    }

    fn set_retryable(&self, reason: &str) {
        self.set_answer(Answer::new(self.identity.key, Overloaded).with_reason(reason));
    }

    /// Only the history can tell whether a transfer that is past its deadline took effect.
    fn set_past_deadline(&self) {
        self.set_answer(Answer::new(self.identity.key, Expired).into_provisional());
    }
}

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
    inner: Mutex<Inner>,
    /// Released bytes that the quota still counts. The consensus thread must not wait for `inner`.
    released_bytes: Mutex<Vec<(MemberId, usize)>>,
}

/// The pending transfers of one key, which nearly always has one.
type KeyEntries = SmallVec<[Arc<PendingTransfer>; 1]>;

struct Inner {
    entries: AHashMap<TransferKey, KeyEntries>,
    deadlines: BTreeSet<DeadlineKey>,
    quota: Quota,
    configuration: Configuration,
    /// The start of the slot after the last resolved block.
    next_start_ms: u64,
}

/// An entry that the transfer at `index` of a block resolves.
struct Match<'a> {
    entry: Arc<PendingTransfer>,
    index: usize,
    transfer: TransferRef<'a>,
    is_same_body: bool,
    /// `None` if the block skipped the transfer as a repeat.
    applied: Option<IndexEntry>,
}

impl PendingTable {
    pub fn new(limits: &Limits, tip: &ChainState, pending_bytes: Gauge) -> Self {
        let configuration = tip.get_configuration().clone();
        let inner = Mutex::new(Inner {
            entries: AHashMap::new(),
            deadlines: BTreeSet::new(),
            next_start_ms: tip.get_next_start_ms(),
            quota: Quota::new(limits, configuration.get_members().len()),
            configuration,
        });
        Self {
            pending_bytes,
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
        transfers: &[Transfer],
        revoked: &[usize],
        now_ms: u64,
        persistence: &Persistence,
    ) {
        self.update_table(|inner| {
            for (index, transfer) in transfers.iter().enumerate() {
                let identity =
                    TransferIdentity::new(transfer, inner.configuration.get_parameters());
                (inner.quota).charge_bytes(identity.key.debtor_member, identity.byte_size);
                // The origin may drop it (D10), so a resubmission must not wait for this entry.
                let is_early = (inner.configuration.get_parameters().deduplication_window_ms)
                    .is_some_and(|window_ms| identity.deadline_ms > now_ms + window_ms);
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

    fn apply_releases(&self, inner: &mut Inner) {
        for (member, byte_count) in std::mem::take(&mut *self.released_bytes.lock()) {
            inner.quota.release_bytes(member, byte_count);
        }
        self.pending_bytes.set(inner.quota.get_total_bytes() as i64);
    }

    /// Resolves the inserted entries that need no block, and returns for each whether it remains.
    ///
    /// `next_start_ms` must be read after `lookups`, because the index drops entries by that time.
    pub(super) fn apply_lookups(
        &self,
        entries: &[&Arc<PendingTransfer>],
        lookups: Vec<Option<IndexEntry>>,
        next_start_ms: u64,
    ) -> Vec<bool> {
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
                            entry.set_answer(Answer::from_entry(key, &fingerprints, applied))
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
    pub fn resolve_block(&self, finalized: &FinalizedBlock, tip: &ChainState) {
        let matches = self.update_table(|inner| {
            let matches = inner.remove_matches(finalized);
            inner.quota.record_block(Instant::now());
            for TransferIdentity { key, byte_size, .. } in
                matches.iter().map(|found| &found.entry.identity)
            {
                inner.quota.record_finalized(key.debtor_member, *byte_size);
            }
            inner.resolve_past_deadline(tip.get_next_start_ms());
            // After a state sync, the change may be as old as the previous block.
            let change_ms = std::mem::replace(&mut inner.next_start_ms, tip.get_next_start_ms());
            inner.change_configuration(tip.get_configuration(), change_ms);
            matches
        });
        if !matches.is_empty() {
            // Paths are built here, outside the lock, so that waiting requests pin no block.
            let indexes = Vec::from_iter(matches.iter().map(|found| found.index));
            let all_paths = ReceiptBuilder::new(finalized).build_all_paths(&indexes);
            for (found, paths) in matches.iter().zip(all_paths) {
                (found.entry).set_answer(found.build_answer(finalized.link.slot, paths));
            }
        }
    }

    fn update_table<T>(&self, operation: impl FnOnce(&mut Inner) -> T) -> T {
        let mut inner = self.inner.lock();
        let output = operation(&mut inner);
        self.apply_releases(&mut inner);
        output
    }
}

impl Match<'_> {
    fn build_answer(&self, slot: Slot, paths: ReceiptPaths) -> Answer {
        let TransferIdentity {
            key, fingerprints, ..
        } = self.entry.identity;
        let Some(applied) = self.applied else {
            let reason = "the transfer that it repeats was not found";
            return Answer {
                repeat: Some(Box::new((slot, paths))),
                ..Answer::new(key, Overloaded)
                    .with_reason(reason)
                    .into_provisional()
            };
        };
        let mut answer = Answer::from_entry(key, &fingerprints, applied);
        answer.result.transfer = (!self.is_same_body).then(|| self.transfer.to_transfer());
        Answer {
            paths: Some(paths),
            ..answer
        }
    }
}

impl Inner {
    fn has_capacity(&self, identity: &TransferIdentity) -> bool {
        let member = identity.key.debtor_member;
        self.quota.has_capacity(member, identity.byte_size)
            && self.entries.get(&identity.key).map_or(0, KeyEntries::len) < MAX_BODIES_PER_KEY
    }

    fn find_entry(&self, identity: &TransferIdentity) -> Option<&Arc<PendingTransfer>> {
        let mut entries = self.entries.get(&identity.key)?.iter();
        entries.find(|entry| entry.identity.fingerprints == identity.fingerprints)
    }

    /// Compares by address, because a retry can insert the same transfer again after resolution.
    fn contains_entry(&self, entry: &Arc<PendingTransfer>) -> bool {
        (self.find_entry(&entry.identity)).is_some_and(|found| Arc::ptr_eq(found, entry))
    }

    fn insert_entry(
        &mut self,
        identity: TransferIdentity,
        persistence: Persistence,
    ) -> Arc<PendingTransfer> {
        let entry = Arc::new(PendingTransfer {
            identity,
            persistence,
            answer: SetOnce::new(),
            needs_lookup: AtomicBool::new(false),
        });
        let key = identity.key;
        self.deadlines.insert(identity.get_deadline_key());
        self.entries.entry(key).or_default().push(entry.clone());
        entry
    }

    fn remove_entries(
        &mut self,
        key: TransferKey,
        is_selected: impl Fn(&Arc<PendingTransfer>) -> bool,
    ) -> KeyEntries {
        let entries = self.entries.remove(&key).unwrap_or_default();
        let (removed, retained): (KeyEntries, _) = entries.into_iter().partition(is_selected);
        if !retained.is_empty() {
            self.entries.insert(key, retained);
        }
        for entry in &removed {
            self.deadlines.remove(&entry.identity.get_deadline_key());
        }
        removed
    }

    /// Another body with an applied key stays pending if it outlives the key's index entry. Its own
    /// appearance in a block then extends that entry.
    fn remove_matches<'a>(&mut self, finalized: &'a FinalizedBlock) -> Vec<Match<'a>> {
        let window_ms = self
            .configuration
            .get_parameters()
            .get_deduplication_window_ms();
        let timestamp_ms = finalized.block.get_header().timestamp_ms;
        let mut matches = Vec::new();
        let transfers = finalized
            .iter_outcomes()
            .zip(finalized.block.iter_body_hashes());
        for (index, ((transfer, outcome), body_hash)) in transfers.enumerate() {
            let key = transfer.get_key();
            let Some(entries) = self.entries.get(&key) else {
                continue;
            };
            let fingerprints = (entries.iter().map(|entry| entry.identity.fingerprints))
                .find(|fingerprints| body_hash.0.starts_with(&fingerprints.exact))
                .unwrap_or_else(|| Fingerprints::from_body_hash(transfer, body_hash));
            let is_same_body =
                |entry: &Arc<PendingTransfer>| entry.identity.fingerprints == fingerprints;
            let applied = (outcome == Outcome::Applied).then(|| IndexEntry {
                slot: finalized.link.slot,
                fingerprint: fingerprints.undated,
                retain_until_ms: match finalized.execution {
                    Some(_) => IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms),
                    None => IndexEntry::PERMANENT,
                },
            });
            // An `Expired` outcome decides nothing: a later slot can have an earlier timestamp.
            let is_decided = |entry: &Arc<PendingTransfer>| match applied {
                Some(applied) => {
                    is_same_body(entry) || entry.identity.deadline_ms <= applied.retain_until_ms
                }
                None => is_same_body(entry) && outcome.is_repeat(),
            };
            matches.extend(
                self.remove_entries(key, is_decided)
                    .into_iter()
                    .map(|entry| Match {
                        is_same_body: is_same_body(&entry),
                        entry,
                        index,
                        transfer,
                        applied,
                    }),
            );
        }
        matches
    }

    fn resolve_past_deadline(&mut self, next_start_ms: u64) {
        while let Some(&first) = self.deadlines.first()
            && let (deadline_ms, key, _) = first
            && deadline_ms < next_start_ms
        {
            for entry in
                self.remove_entries(key, |entry| entry.identity.get_deadline_key() == first)
            {
                entry.set_past_deadline();
            }
        }
    }

    /// Refuses the entries that were admitted under a key or a deadline rule that no longer holds.
    fn change_configuration(&mut self, new: &Configuration, now_ms: u64) {
        if new.get_number() == self.configuration.get_number() {
            return;
        }
        let old = std::mem::replace(&mut self.configuration, new.clone());
        self.quota.set_member_count(new.get_members().len());
        self.refuse_outdated(&old, now_ms);
    }

    fn refuse_outdated(&mut self, old: &Configuration, now_ms: u64) {
        if old.get_number() >= self.configuration.get_number() {
            return;
        }
        let new = self.configuration.clone();
        let has_new_deadline_rule = old.get_parameters().deduplication_window_ms
            != new.get_parameters().deduplication_window_ms;
        let max_deadline_ms = now_ms + new.get_parameters().get_deduplication_window_ms();
        for key in Vec::from_iter(self.entries.keys().copied()) {
            let is_revoked =
                old.find_member(key.debtor_member) != new.find_member(key.debtor_member);
            let is_outdated = |entry: &Arc<PendingTransfer>| {
                is_revoked
                    || (has_new_deadline_rule && entry.identity.deadline_ms > max_deadline_ms)
            };
            for entry in self.remove_entries(key, is_outdated) {
                entry.set_retryable("the configuration has changed");
            }
        }
    }
}
