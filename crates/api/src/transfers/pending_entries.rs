//! The entries of the pending table, and which of them a block or a configuration ends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use ahash::AHashMap;
use delmora_types::api::TransferStatus;
use delmora_types::api::TransferStatus::Overloaded;
use delmora_types::{
    ChainState, Configuration, FinalizedBlock, Fingerprints, IndexEntry, Outcome, ReceiptPaths,
    Slot, TransferKey, TransferRef,
};
use smallvec::SmallVec;
use tokio::sync::SetOnce;

use super::answer::{Answer, is_cancel};
use super::pending_transfer::{DeadlineKey, PendingTransfer, Persistence, TransferIdentity};
use super::quota::Quota;
use crate::limits::Limits;

/// Bounds the linear search among pending transfers that have one key and different bodies. Cancel
/// markers have this limit to themselves, so that attempts cannot keep one out.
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
    is_same_payment: bool,
    outcome: Outcome,
}

impl Match<'_> {
    pub fn build_answer(&self, slot: Slot, paths: ReceiptPaths) -> Answer {
        let key = self.entry.identity.key;
        if let Some(answer) = Answer::from_refusal(key, self.outcome) {
            return answer;
        }
        if self.outcome.is_repeat() {
            let reason = "the transfer that it repeats was not found";
            return Answer {
                repeat: Some(Box::new((slot, paths))),
                ..Answer::new(key, Overloaded)
                    .with_reason(reason)
                    .into_provisional()
            };
        }
        let mut answer =
            Answer::from_use(key, slot, is_cancel(self.transfer), self.is_same_payment);
        if self.outcome == Outcome::LimitExceeded {
            answer.result.status = TransferStatus::LimitExceeded;
        }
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
        let entries = self.entries.get(&identity.key).into_iter().flatten();
        let same_kind = entries.filter(|entry| entry.identity.is_cancel == identity.is_cancel);
        self.quota.has_capacity(member, identity.byte_size)
            && same_kind.count() < MAX_BODIES_PER_KEY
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

    /// A use of the key decides all its bodies. In version 3, one that outlives the key's index entry
    /// stays pending: its own appearance in a block then extends that entry.
    pub fn remove_matches<'a>(
        &mut self,
        finalized: &'a FinalizedBlock,
        tip: &ChainState,
    ) -> Vec<Match<'a>> {
        let is_version_3 = tip.get_absence_rules().is_none();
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
            let is_covered = |entry: &PendingTransfer| {
                !is_version_3
                    || entry.identity.deadline_ms
                        <= IndexEntry::compute_retention_ms(&key, timestamp_ms, window_ms)
            };
            // `Early` and `Expired` decide nothing: a later slot can have another timestamp.
            let is_decided = |entry: &Arc<PendingTransfer>| match outcome {
                Outcome::Applied | Outcome::Marked | Outcome::LimitExceeded => {
                    is_same_body(entry) || is_covered(entry)
                }
                Outcome::Early | Outcome::Expired => false,
                Outcome::Duplicate
                | Outcome::Conflict
                | Outcome::OverQuota
                | Outcome::Unmigrated => is_same_body(entry),
            };
            matches.extend(
                self.remove_entries(key, is_decided)
                    .into_iter()
                    .map(|entry| Match {
                        is_same_body: is_same_body(&entry),
                        is_same_payment: entry.identity.fingerprints.undated
                            == fingerprints.undated,
                        entry,
                        index,
                        transfer,
                        outcome,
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
        let has_new_version = old.get_protocol_version() != new.get_protocol_version();
        let window_ms = new.get_parameters().get_deduplication_window_ms();
        for key in Vec::from_iter(self.entries.keys().copied()) {
            let is_revoked =
                old.find_member(key.debtor_member) != new.find_member(key.debtor_member);
            // Version 4 confines a dated id to its range, so such an attempt is admitted anew.
            let range_ms = key.get_range_ms(window_ms).filter(|_| has_new_version);
            let is_outdated = |entry: &Arc<PendingTransfer>| {
                is_revoked
                    || range_ms.as_ref().is_some_and(|range_ms| {
                        now_ms < *range_ms.start() || *range_ms.end() < entry.identity.deadline_ms
                    })
            };
            for entry in self.remove_entries(key, is_outdated) {
                entry.set_retryable("the configuration has changed");
            }
        }
    }
}
