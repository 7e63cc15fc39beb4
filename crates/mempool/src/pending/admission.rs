//! How submitted runs enter the table.

use std::sync::Arc;

use delmora_execution::get_validity_ms;
use delmora_types::{ChainState, Marker, TransferKey, TransferRef};

use super::rules::is_outdated;
use super::run::{PendingRun, Placement, Placements};
use super::shard::Shard;
use super::table::{PendingTable, count_window_bytes};
use crate::{Overload, Run, Selection};

/// Bounds the linear search among pending transfers that have one key and different bodies. Cancel
/// markers have this limit to themselves, so that attempts cannot keep one out.
const MAX_BODIES_PER_KEY: usize = 4;

fn is_cancel(transfer: TransferRef<'_>) -> bool {
    transfer.get_marker() == Some(Marker::Cancel)
}

/// Returns whether two transfers with one body have one signature.
fn has_same_signature(left: TransferRef<'_>, right: TransferRef<'_>) -> bool {
    left.get_bundle() == right.get_bundle() && left.as_bytes() == right.as_bytes()
}

/// Returns whether a pending copy of a body stays valid for as long as the submitted one. Otherwise
/// the retirement of its key would drop a transfer whose submission was signed with a valid one.
fn outlasts_copy(pending: (&Run, usize), submitted: (&Run, usize), tip: &ChainState) -> bool {
    let [pending_key, submitted_key] =
        [pending, submitted].map(|(run, index)| run.find_signer(index));
    let member = tip
        .get_configuration()
        .find_member(submitted.0.get_member());
    pending_key == submitted_key || pending_key == member.map(|info| info.public_key)
}

/// What a shard holds under the key of a submitted transfer.
enum KeyState<'a, W> {
    /// A copy that can stand for it is at this index of this run.
    Pending(&'a Arc<PendingRun<W>>, usize),
    /// Only other copies of its body.
    OtherCopies,
    /// This many other bodies of its kind.
    Others(usize),
}

fn find_key_state<'a, W>(
    shard: &'a Shard<W>,
    (run, index): (&Run, usize),
    is_equivalent: impl Fn(&Run, usize) -> bool,
) -> KeyState<'a, W> {
    let (transfer, mut other_count, mut has_copy) = (run.get_transfer(index), 0, false);
    for entry in shard.iter_entries(transfer.get_key()) {
        let (record, own_index) = shard.get_record(entry);
        let other = &record.pending.run;
        if other.get_body_hashes()[own_index] == run.get_body_hashes()[index] {
            if is_equivalent(other, own_index) {
                return KeyState::Pending(&record.pending, own_index);
            }
            has_copy = true;
        }
        other_count += usize::from(is_cancel(other.get_transfer(own_index)) == is_cancel(transfer));
    }
    match has_copy {
        true => KeyState::OtherCopies,
        false => KeyState::Others(other_count),
    }
}

/// Returns the first transfers of `selection` whose run would take at most `free_bytes`.
fn select_affordable(run: &Run, selection: Selection, free_bytes: usize) -> Selection {
    if run.get_pending_size() <= free_bytes {
        return selection;
    }
    let body_bytes: usize = run.iter().map(|item| item.as_bytes().len()).sum();
    let mut used_bytes = Run::OVERHEAD_BYTES + run.as_bytes().len() - body_bytes;
    selection.filter(|index| {
        used_bytes += run.get_transfer(index).as_bytes().len() + Run::TRANSFER_OVERHEAD_BYTES;
        used_bytes <= free_bytes
    })
}

/// Returns whether two transfers of `run` can have one id.
fn may_repeat_ids(run: &Run) -> bool {
    let to_number = |transfer: TransferRef<'_>| u128::from_be_bytes(transfer.get_id());
    let mut ids = Vec::from_iter(run.iter().map(to_number));
    ids.sort_unstable();
    ids.windows(2).any(|pair| pair[0] == pair[1])
}

/// The fate of one verified transfer.
enum Fate<W> {
    Attached(Arc<PendingRun<W>>, usize),
    /// It has the body of the new transfer at this index of the submitted run, which may be itself.
    New(usize),
    Refused(Overload),
}

impl<W> PendingTable<W> {
    /// Returns the run with whose bytes `input` starts, if all its transfers are unresolved. `key` is the
    /// first in `input`.
    pub fn find_resent_run(&self, key: TransferKey, input: &[u8]) -> Option<Arc<PendingRun<W>>> {
        let shard = self.lock_shard(key.debtor_member);
        let mut records = (shard.iter_entries(key)).map(|entry| shard.get_record(entry).0);
        let found = records.find(|record| {
            let run = &record.pending.run;
            record.unresolved == run.select_all() && input.starts_with(run.as_bytes())
        });
        found.map(|record| record.pending.clone())
    }

    /// Places those `candidates` of the unverified `run` that need no signature check: exact copies of
    /// pending transfers, and transfers that must not be queued. Returns the others too. It changes nothing.
    pub fn screen_run(&self, run: &Run, candidates: Selection) -> (Vec<Placement<W>>, Selection) {
        let member = run.get_member();
        let free_bytes = self.quota.lock().get_free_bytes(member);
        let is_window_full = self.windows.lock().get_state(member).get_free_bytes() == 0;
        let (mut placements, mut unverified) = (Placements(Vec::new()), Selection::default());
        let mut new = Selection::default();
        let shard = self.lock_shard(member);
        for index in candidates.iter() {
            let is_identical = |other: &Run, own_index| {
                has_same_signature(other.get_transfer(own_index), run.get_transfer(index))
            };
            match find_key_state(&shard, (run, index), is_identical) {
                KeyState::Pending(pending, own_index) => {
                    placements.push_pending(index, pending, own_index)
                }
                KeyState::OtherCopies => unverified.insert(index),
                KeyState::Others(MAX_BODIES_PER_KEY..) => {
                    placements.push_refusal(index, Overload::Bytes)
                }
                KeyState::Others(_)
                    if is_window_full
                        && !self.is_expired(&shard, &run.get_transfer(index).into()) =>
                {
                    placements.push_refusal(index, Overload::Window)
                }
                KeyState::Others(_) => new.insert(index),
            }
        }
        drop(shard);
        // Those beyond the free bytes are verified with the first, since invalid ones take none.
        if select_affordable(run, new, free_bytes).is_empty() {
            (new.iter()).for_each(|index| placements.push_refusal(index, Overload::Bytes));
            new = Selection::default();
        }
        (placements.0).sort_unstable_by_key(|placement| placement.indexes.start);
        (placements.0, unverified | new)
    }

    /// Places the transfers of `run` that were `verified` under the configuration of `tip`. Also returns the
    /// run of those that are new, which the caller must look up in the index and pass on or withdraw.
    pub fn insert_run(
        &self,
        run: &Run,
        verified: Selection,
        tip: &ChainState,
        monotonic_ms: u64,
        create_waiter: impl FnOnce(&Run) -> W,
    ) -> (Vec<Placement<W>>, Option<Arc<PendingRun<W>>>) {
        run.record_signers(verified, tip.get_configuration());
        let (member, has_repeated_ids) = (run.get_member(), may_repeat_ids(run));
        let mut shard = self.lock_shard(member);
        let mut new = Selection::default();
        let decide_fate = |index| {
            let fate = decide_fate(&shard, run, index, tip, has_repeated_ids.then_some(new));
            if matches!(fate, Fate::New(first_index) if first_index == index) {
                new.insert(index);
            }
            fate
        };
        let fates = Vec::from_iter(verified.iter().map(decide_fate));
        let new = select_affordable(run, new, self.quota.lock().get_free_bytes(member));
        let inserted = (!new.is_empty()).then(|| {
            let run = self.charge_run(&run.extract_selection(new));
            let (unresolved, waiter) = (run.select_all(), create_waiter(&run));
            self.windows.lock().add_bytes(member, run.as_bytes().len());
            shard.insert_run(run, unresolved, tip, monotonic_ms, waiter)
        });
        drop(shard);
        let mut placements = Placements(Vec::new());
        for (index, fate) in verified.iter().zip(fates) {
            match (fate, &inserted) {
                (Fate::Attached(pending, own_index), _) => {
                    placements.push_pending(index, &pending, own_index)
                }
                (Fate::New(first_index), Some(pending)) if new.contains(first_index) => {
                    let own_index = (new & Selection::from_range(0..first_index)).count();
                    placements.push_pending(index, pending, own_index);
                }
                (Fate::New(_), _) => placements.push_refusal(index, Overload::Bytes),
                (Fate::Refused(cause), _) => placements.push_refusal(index, cause),
            }
        }
        (placements.0, inserted)
    }

    /// Charges `run`, which the core has recovered from its disk, beyond any limit. Inserts its `valid`
    /// transfers, and returns the pending run of those.
    pub fn restore_run(
        &self,
        run: &Run,
        valid: Selection,
        tip: &ChainState,
        clock_ms: u64,
        monotonic_ms: u64,
        waiter: W,
    ) -> Option<Arc<PendingRun<W>>> {
        run.record_signers(valid, tip.get_configuration());
        let run = self.charge_run(run);
        // The origin may drop an early one (D10), so a resubmission must not wait for its entry.
        let unresolved = valid.filter(|index| {
            get_validity_ms(tip.get_id_rules(), run.get_transfer(index))
                .is_none_or(|validity_ms| *validity_ms.start() <= clock_ms)
        });
        let mut shard = self.lock_shard(run.get_member());
        for indexes in unresolved.iter_ranges() {
            (self.windows.lock()).add_bytes(run.get_member(), count_window_bytes(&run, &indexes));
        }
        let pending = (!unresolved.is_empty())
            .then(|| shard.insert_run(run, unresolved, tip, monotonic_ms, waiter))?;
        // The recovery cannot filter them while the index has a gap.
        pending.require_lookup();
        Some(pending)
    }
}

/// `earlier` selects the new transfers before `index`, if one of them can have its id.
fn decide_fate<W>(
    shard: &Shard<W>,
    run: &Run,
    index: usize,
    tip: &ChainState,
    earlier: Option<Selection>,
) -> Fate<W> {
    let (transfer, hashes) = (run.get_transfer(index), run.get_body_hashes());
    // A block may have changed the configuration since the verification.
    let (old, new) = (tip.get_configuration(), &shard.configuration);
    if old.get_number() < new.get_number() {
        let deadline_ms = tip.find_end_ms(&transfer.into()).unwrap_or(0);
        if is_outdated(old, new, (run, index), deadline_ms, tip.get_next_start_ms()) {
            return Fate::Refused(Overload::Configuration);
        }
    }
    let is_equivalent =
        |other: &Run, own_index| outlasts_copy((other, own_index), (run, index), tip);
    let mut body_count = match find_key_state(shard, (run, index), is_equivalent) {
        // A body has at most one copy for each key, and no other body can keep that out.
        KeyState::OtherCopies => 0,
        KeyState::Pending(pending, own_index) => return Fate::Attached(pending.clone(), own_index),
        KeyState::Others(body_count) => body_count,
    };
    for other_index in earlier.unwrap_or_default().iter() {
        if hashes[other_index] == hashes[index] && is_equivalent(run, other_index) {
            return Fate::New(other_index);
        }
        let other = run.get_transfer(other_index);
        body_count += usize::from(
            other.get_id() == transfer.get_id() && is_cancel(other) == is_cancel(transfer),
        );
    }
    match body_count < MAX_BODIES_PER_KEY {
        true => Fate::New(index),
        false => Fate::Refused(Overload::Bytes),
    }
}
