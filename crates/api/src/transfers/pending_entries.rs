//! The entries of the pending table, and which of them a block or a configuration ends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use ahash::AHashMap;
use delmora_types::api::TransferStatus::Overloaded;
use delmora_types::{
    ChainState, Configuration, FinalizedBlock, Fingerprints, IndexEntry, Outcome, ReceiptPaths,
    Slot, TransferKey, TransferRef,
};
use smallvec::SmallVec;
use tokio::sync::SetOnce;

use super::answer::Answer;
use super::pending_transfer::{DeadlineKey, PendingTransfer, Persistence, TransferIdentity};
use super::quota::Quota;
use crate::limits::Limits;

/// Bounds the linear search among pending transfers that have one key and different bodies.
const MAX_BODIES_PER_KEY: usize = 4;

/// The pending transfers of one key, which nearly always has one.
type KeyEntries = SmallVec<[Arc<PendingTransfer>; 1]>;

pub(super) struct EntrySet {
    pub entries: AHashMap<TransferKey, KeyEntries>,
    deadlines: BTreeSet<DeadlineKey>,
    pub quota: Quota,
    pub configuration: Configuration,
    /// The start of the slot after the last resolved block.
    pub next_start_ms: u64,
}

/// An entry that the transfer at `index` of a block resolves.
pub(super) struct Match<'a> {
    pub entry: Arc<PendingTransfer>,
    pub index: usize,
    transfer: TransferRef<'a>,
    is_same_body: bool,
    /// `None` if the block skipped the transfer as a repeat.
    applied: Option<IndexEntry>,
}

impl Match<'_> {
    pub fn build_answer(&self, slot: Slot, paths: ReceiptPaths) -> Answer {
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

impl EntrySet {
    pub fn new(limits: &Limits, tip: &ChainState) -> Self {
        let configuration = tip.get_configuration().clone();
        Self {
            entries: AHashMap::new(),
            deadlines: BTreeSet::new(),
            next_start_ms: tip.get_next_start_ms(),
            quota: Quota::new(limits, configuration.get_members().len()),
            configuration,
        }
    }

    pub fn has_capacity(&self, identity: &TransferIdentity) -> bool {
        let member = identity.key.debtor_member;
        self.quota.has_capacity(member, identity.byte_size)
            && self.entries.get(&identity.key).map_or(0, KeyEntries::len) < MAX_BODIES_PER_KEY
    }

    pub fn find_entry(&self, identity: &TransferIdentity) -> Option<&Arc<PendingTransfer>> {
        let mut entries = self.entries.get(&identity.key)?.iter();
        entries.find(|entry| entry.identity.fingerprints == identity.fingerprints)
    }

    /// Compares by address, because a retry can insert the same transfer again after resolution.
    pub fn contains_entry(&self, entry: &Arc<PendingTransfer>) -> bool {
        (self.find_entry(&entry.identity)).is_some_and(|found| Arc::ptr_eq(found, entry))
    }

    pub fn insert_entry(
        &mut self,
        identity: TransferIdentity,
        persistence: Persistence,
    ) -> Arc<PendingTransfer> {
        let entry = Arc::new(PendingTransfer {
            identity,
            persistence,
            admitted_at: Instant::now(),
            answer: SetOnce::new(),
            needs_lookup: AtomicBool::new(false),
        });
        let key = identity.key;
        self.deadlines.insert(identity.get_deadline_key());
        self.entries.entry(key).or_default().push(entry.clone());
        entry
    }

    pub fn remove_entries(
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
    pub fn remove_matches<'a>(&mut self, finalized: &'a FinalizedBlock) -> Vec<Match<'a>> {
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
                retain_until_ms: IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms),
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

    pub fn remove_past_deadline(&mut self, next_start_ms: u64) -> Vec<Arc<PendingTransfer>> {
        let mut removed = Vec::new();
        while let Some(&first) = self.deadlines.first()
            && let (deadline_ms, key, _) = first
            && deadline_ms < next_start_ms
        {
            removed.extend(
                self.remove_entries(key, |entry| entry.identity.get_deadline_key() == first),
            );
        }
        removed
    }

    /// Refuses the entries that were admitted under a key or a deadline rule that no longer holds.
    pub fn change_configuration(&mut self, new: &Configuration, now_ms: u64) {
        if new.get_number() == self.configuration.get_number() {
            return;
        }
        let old = std::mem::replace(&mut self.configuration, new.clone());
        self.quota.set_member_count(new.get_members().len());
        self.refuse_outdated(&old, now_ms);
    }

    pub fn refuse_outdated(&mut self, old: &Configuration, now_ms: u64) {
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
