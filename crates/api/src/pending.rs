//! The table of admitted transfers that are not final yet, and their resolution (R7).
//!
//! Admission inserts a transfer first and looks it up in the index afterwards. A block published
//! before the insertion is therefore found by the lookup, and a later one finds the entry.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use delmora_types::api::{TransferResult, TransferStatus};
use delmora_types::{
    FinalizedBlock, Fingerprints, IndexEntry, Outcome, Parameters, ReceiptBuilder, ReceiptPaths,
    Signature, Slot, TransferKey, TransferRef,
};
use futures_util::future::Shared;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{SetOnce, oneshot};

use crate::quota::Quota;

/// Bounds the linear search among pending transfers that have one key and different bodies.
const MAX_BODIES_PER_KEY: usize = 4;

/// Completes when the backend has written a submission to disk.
pub(crate) type Persistence = Shared<oneshot::Receiver<()>>;

/// The fields of a transfer that the table keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TransferIdentity {
    pub key: TransferKey,
    fingerprint: Fingerprints,
    signature: Signature,
    expires_at_ms: u64,
    byte_size: usize,
}

impl TransferIdentity {
    pub fn new(transfer: TransferRef<'_>) -> Self {
        Self {
            key: transfer.get_key(),
            fingerprint: Fingerprints::compute(transfer),
            signature: transfer.get_signature(),
            expires_at_ms: transfer.get_expires_at_ms(),
            byte_size: transfer.as_bytes().len(),
        }
    }

    /// Returns this transfer's result, without a receipt, given that `applied` holds its key.
    fn build_result(&self, applied: IndexEntry) -> TransferResult {
        let status = if applied.classify_repeat(&self.fingerprint) == Outcome::Duplicate {
            TransferStatus::Finalized
        } else {
            TransferStatus::Conflict
        };
        TransferResult {
            slot: Some(applied.slot),
            ..TransferResult::new(self.key, status)
        }
    }
}

/// A result whose receipt, if it has a slot, is still incomplete.
#[derive(Clone)]
pub(crate) struct Resolution {
    pub result: TransferResult,
    /// Absent if the slot's block must be read first.
    pub paths: Option<ReceiptPaths>,
}

impl From<TransferResult> for Resolution {
    fn from(result: TransferResult) -> Self {
        Self {
            result,
            paths: None,
        }
    }
}

/// One admitted transfer, shared by every request that waits for it.
pub(crate) struct PendingTransfer {
    pub identity: TransferIdentity,
    pub persistence: Persistence,
    /// Set once, by whoever removes the entry from the table.
    pub result: SetOnce<Box<Resolution>>,
}

impl PendingTransfer {
    fn set_result(&self, result: impl Into<Resolution>) {
        let outcome = self.result.set(Box::new(result.into()));
        debug_assert!(outcome.is_ok(), "an entry is resolved once");
    }
}

/// What the table does with a transfer.
pub(crate) enum Decision {
    /// The transfer is new and within its quota.
    Inserted(Arc<PendingTransfer>),
    /// The same body is already pending.
    Attached(Arc<PendingTransfer>),
    OverQuota,
}

pub(crate) struct PendingTable {
    parameters: Parameters,
    pending_bytes: Gauge,
    inner: Mutex<Inner>,
}

struct Inner {
    entries: HashMap<TransferKey, Vec<Arc<PendingTransfer>>>,
    quota: Quota,
    /// `(expires_at_ms, key, fingerprint)` of the entries whose index lookup found nothing.
    expiries: BTreeSet<(u64, TransferKey, Fingerprints)>,
    finalized_slot: Slot,
    /// `start(slot + window)` of the last `window` slots.
    window_starts_ms: VecDeque<u64>,
}

impl PendingTable {
    pub fn new(
        quota: Quota,
        parameters: Parameters,
        finalized_slot: Slot,
        pending_bytes: Gauge,
    ) -> Self {
        let inner = Mutex::new(Inner {
            entries: HashMap::new(),
            quota,
            expiries: BTreeSet::new(),
            finalized_slot,
            window_starts_ms: VecDeque::new(),
        });
        Self {
            parameters,
            pending_bytes,
            inner,
        }
    }

    /// Decides unverified transfers where that needs no signature check and changes nothing: exact
    /// copies of pending transfers, and transfers over their quota. `None` means verify it.
    pub fn screen_transfers(&self, identities: &[TransferIdentity]) -> Vec<Option<Decision>> {
        let inner = self.inner.lock();
        let screen = |identity: &TransferIdentity| match inner
            .find_entry(identity.key, identity.fingerprint)
        {
            Some(entry) => (entry.identity == *identity).then(|| Decision::Attached(entry.clone())),
            None => (!inner.has_capacity(identity)).then_some(Decision::OverQuota),
        };
        identities.iter().map(screen).collect()
    }

    /// Inserts verified transfers. The caller must pass every inserted entry to
    /// [`Self::apply_lookups`] or [`Self::refuse_entries`].
    pub fn insert_transfers(
        &self,
        identities: impl Iterator<Item = TransferIdentity>,
        persistence: &Persistence,
        enforce_quota: bool,
    ) -> Vec<Decision> {
        self.update_table(|inner| {
            let insert = |identity: TransferIdentity| {
                if let Some(entry) = inner.find_entry(identity.key, identity.fingerprint) {
                    return Decision::Attached(entry.clone());
                }
                if enforce_quota && !inner.has_capacity(&identity) {
                    return Decision::OverQuota;
                }
                Decision::Inserted(inner.insert_entry(identity, persistence.clone()))
            };
            identities.map(insert).collect()
        })
    }

    /// Resolves the inserted entries that are already final or expired, given their index entries.
    /// Returns for each whether the backend must still get it.
    pub fn apply_lookups(
        &self,
        entries: &[&Arc<PendingTransfer>],
        lookups: Vec<Option<IndexEntry>>,
    ) -> Vec<bool> {
        self.update_table(|inner| {
            let next_start_ms = inner.get_next_start_ms(&self.parameters);
            let apply = |(entry, lookup): (&&Arc<PendingTransfer>, Option<IndexEntry>)| {
                let identity = &entry.identity;
                let result = match lookup {
                    _ if !inner.contains_entry(entry) => return false,
                    // The block is about to be published, which resolves the entry.
                    Some(applied) if applied.slot > inner.finalized_slot => return false,
                    Some(applied) => identity.build_result(applied),
                    None if identity.expires_at_ms == 0 => return true,
                    None if identity.expires_at_ms < next_start_ms => {
                        TransferResult::new(identity.key, TransferStatus::Expired)
                    }
                    None => {
                        inner.expiries.insert(get_expiry_key(identity));
                        return true;
                    }
                };
                inner.remove_entry(identity);
                entry.set_result(result);
                false
            };
            entries.iter().zip(lookups).map(apply).collect()
        })
    }

    /// Resolves inserted entries as `overloaded`.
    pub fn refuse_entries(&self, entries: &[&Arc<PendingTransfer>], reason: &str) {
        self.update_table(|inner| {
            for entry in entries {
                if inner.contains_entry(entry) {
                    inner.remove_entry(&entry.identity);
                    entry.set_result(TransferResult {
                        reason: Some(reason.to_owned()),
                        ..TransferResult::new(entry.identity.key, TransferStatus::Overloaded)
                    });
                }
            }
        });
    }

    /// Returns, for each key that is pending, the persistence of its oldest transfer.
    pub fn find_keys(&self, keys: &[TransferKey]) -> Vec<Option<Persistence>> {
        let inner = self.inner.lock();
        let find = |key| Some(inner.entries.get(key)?.first()?.persistence.clone());
        keys.iter().map(find).collect()
    }

    /// Resolves the entries whose key `finalized` applies, and those that expire with it.
    pub fn resolve_block(&self, finalized: &FinalizedBlock) {
        let (applied, expired) = self.update_table(|inner| {
            inner.finalized_slot = finalized.link.slot;
            if inner.window_starts_ms.len() as u64 == self.parameters.window {
                inner.window_starts_ms.pop_front();
            }
            inner
                .window_starts_ms
                .push_back(finalized.link.window_start_ms);
            let applied = inner.remove_applied(finalized);
            let next_start_ms = inner.get_next_start_ms(&self.parameters);
            (applied, inner.remove_expired(next_start_ms))
        });
        for entry in expired {
            let key = entry.identity.key;
            entry.set_result(TransferResult::new(key, TransferStatus::Expired));
        }
        if applied.is_empty() {
            return;
        }
        // Receipts are built here, outside the lock, so that waiting requests pin no block.
        let builder = ReceiptBuilder::new(finalized);
        for (entry, index, transfer) in applied {
            let (applied, submitted) =
                (Fingerprints::compute(transfer), entry.identity.fingerprint);
            let status = match applied.undated == submitted.undated {
                true => TransferStatus::Finalized,
                false => TransferStatus::Conflict,
            };
            let result = TransferResult {
                slot: Some(finalized.link.slot),
                transfer: (applied != submitted).then(|| transfer.to_transfer()),
                ..TransferResult::new(entry.identity.key, status)
            };
            let paths = builder.build_paths(index);
            entry.set_result(Resolution { result, paths });
        }
    }

    fn update_table<T>(&self, operation: impl FnOnce(&mut Inner) -> T) -> T {
        let mut inner = self.inner.lock();
        let output = operation(&mut inner);
        self.pending_bytes.set(inner.quota.get_total_bytes() as i64);
        output
    }
}

fn get_expiry_key(identity: &TransferIdentity) -> (u64, TransferKey, Fingerprints) {
    (identity.expires_at_ms, identity.key, identity.fingerprint)
}

impl Inner {
    /// Returns `start(finalized + 1)` (S5). For one window after a restart it returns the start
    /// without re-anchoring, a lower bound that can only delay an `expired` result.
    fn get_next_start_ms(&self, parameters: &Parameters) -> u64 {
        if self.window_starts_ms.len() as u64 == parameters.window {
            return self.window_starts_ms[0];
        }
        parameters.genesis_time_ms + self.finalized_slot.0 * parameters.slot_interval_ms
    }

    fn has_capacity(&self, identity: &TransferIdentity) -> bool {
        let member = identity.key.debtor_member;
        self.quota.has_capacity(member, identity.byte_size)
            && self.entries.get(&identity.key).map_or(0, Vec::len) < MAX_BODIES_PER_KEY
    }

    fn find_entry(
        &self,
        key: TransferKey,
        fingerprint: Fingerprints,
    ) -> Option<&Arc<PendingTransfer>> {
        let mut entries = self.entries.get(&key)?.iter();
        entries.find(|entry| entry.identity.fingerprint == fingerprint)
    }

    /// Compares by address, because a retry can insert the same transfer again after resolution.
    fn contains_entry(&self, entry: &Arc<PendingTransfer>) -> bool {
        self.find_entry(entry.identity.key, entry.identity.fingerprint)
            .is_some_and(|found| Arc::ptr_eq(found, entry))
    }

    fn insert_entry(
        &mut self,
        identity: TransferIdentity,
        persistence: Persistence,
    ) -> Arc<PendingTransfer> {
        let entry = Arc::new(PendingTransfer {
            identity,
            persistence,
            result: SetOnce::new(),
        });
        let key = identity.key;
        self.quota
            .charge_bytes(key.debtor_member, identity.byte_size);
        self.entries.entry(key).or_default().push(entry.clone());
        entry
    }

    fn remove_entry(&mut self, identity: &TransferIdentity) {
        if let Some(entries) = self.entries.get_mut(&identity.key) {
            entries.retain(|entry| entry.identity.fingerprint != identity.fingerprint);
            if entries.is_empty() {
                self.entries.remove(&identity.key);
            }
            self.release_entry(identity);
        }
    }

    fn release_entry(&mut self, identity: &TransferIdentity) {
        self.quota
            .release_bytes(identity.key.debtor_member, identity.byte_size);
        self.expiries.remove(&get_expiry_key(identity));
    }

    /// Removes the entries whose key is applied, with the applied transfer and its block index.
    fn remove_applied<'a>(
        &mut self,
        finalized: &'a FinalizedBlock,
    ) -> Vec<(Arc<PendingTransfer>, usize, TransferRef<'a>)> {
        let mut removed = Vec::new();
        for (index, (transfer, outcome)) in finalized.iter_outcomes().enumerate() {
            if self.entries.is_empty() {
                break;
            }
            if outcome == Outcome::Applied
                && let Some(entries) = self.entries.remove(&transfer.get_key())
            {
                for entry in entries {
                    self.release_entry(&entry.identity);
                    removed.push((entry, index, transfer));
                }
            }
        }
        removed
    }

    /// An `Expired` outcome is not enough: a later slot can have an earlier timestamp (R7).
    fn remove_expired(&mut self, next_start_ms: u64) -> Vec<Arc<PendingTransfer>> {
        let mut removed = Vec::new();
        while let Some(&(expires_at_ms, key, fingerprint)) = self.expiries.first()
            && expires_at_ms < next_start_ms
        {
            let entry = self.find_entry(key, fingerprint).cloned();
            let entry = entry.expect("every expiry belongs to an entry");
            self.remove_entry(&entry.identity);
            removed.push(entry);
        }
        removed
    }
}
