//! The part of a run that waits in one queue or batch.

use std::ops::RangeInclusive;

use delmora_execution::get_validity_ms;
use delmora_types::{IdRange, IdRules, MemberId, Slot, Transfer, TransferRef};

use crate::body_id::{BodyId, to_body_id};
use crate::{Run, Selection};

/// R7: returns the block timestamps at which `transfer` can take effect.
pub fn get_valid_range_ms(transfer: TransferRef<'_>, rules: IdRules) -> RangeInclusive<u64> {
    get_validity_ms(rules, transfer).unwrap_or(0..=0)
}

#[derive(Clone)]
pub(super) struct Queued {
    pub run: Run,
    selection: Selection,
    /// The sum of [`TransferRef::get_charged_size`].
    byte_count: usize,
    rules: IdRules,
    /// The latest start and the earliest end of its transfers' validity.
    valid_ms: (u64, u64),
    pub submitted_ms: u64,
    pub retained_through: Slot,
    /// It was deferred for another origin's copy, which happens only once (D10).
    pub was_deferred: bool,
    /// How many of its batches left the pool without deciding it (D10). It is also 1 if the pool has a copy.
    pub requeue_count: u8,
}

impl Queued {
    pub fn new(run: Run, rules: IdRules, submitted_ms: u64, retained_through: Slot) -> Self {
        let mut queued = Self {
            selection: run.select_all(),
            run,
            byte_count: 0,
            rules,
            valid_ms: (0, 0),
            submitted_ms,
            retained_through,
            was_deferred: false,
            requeue_count: 0,
        };
        queued.set_rules(rules);
        queued
    }

    /// Also recomputes the summary of its transfers.
    pub fn set_rules(&mut self, rules: IdRules) {
        let (mut byte_count, mut start_ms, mut end_ms) = (0, 0, u64::MAX);
        for transfer in self
            .selection
            .iter()
            .map(|index| self.run.get_transfer(index))
        {
            let valid_ms = get_valid_range_ms(transfer, rules);
            (start_ms, end_ms) = (start_ms.max(*valid_ms.start()), end_ms.min(*valid_ms.end()));
            byte_count += transfer.get_charged_size();
        }
        (self.rules, self.byte_count, self.valid_ms) = (rules, byte_count, (start_ms, end_ms));
    }

    pub fn get_selection(&self) -> Selection {
        self.selection
    }

    pub fn is_empty(&self) -> bool {
        self.selection.is_empty()
    }

    pub fn get_member(&self) -> MemberId {
        self.run.get_member()
    }

    /// Returns whether it may have a transfer whose id is in `ids`.
    pub fn overlaps(&self, ids: IdRange) -> bool {
        self.run.get_ids().overlaps(ids)
    }

    pub fn get_charged_size(&self) -> usize {
        self.byte_count
    }

    /// Returns the earliest deadline of its transfers.
    pub fn get_deadline_ms(&self) -> u64 {
        self.valid_ms.1
    }

    pub fn get_body_id(&self, index: usize) -> BodyId {
        to_body_id(&self.run.get_body_hashes()[index])
    }

    /// D10: only transfers with equal keys share a batch. Another member's copies can supersede a shared
    /// batch, so a requeued transfer joins no new ones, and from the second time on no other member's.
    pub fn get_batch_key(&self) -> (bool, Option<MemberId>) {
        let member = (self.requeue_count > 1).then(|| self.get_member());
        (self.requeue_count == 0, member)
    }

    /// Returns its transfers as a run of their own.
    pub fn to_run(&self) -> Run {
        self.run.extract_selection(self.selection)
    }

    pub fn select_transfers(
        &self,
        mut predicate: impl FnMut(TransferRef<'_>) -> bool,
    ) -> Selection {
        (self.selection).filter(|index| predicate(self.run.get_transfer(index)))
    }

    pub fn select_bodies(&self, mut predicate: impl FnMut(&BodyId) -> bool) -> Selection {
        (self.selection).filter(|index| predicate(&self.get_body_id(index)))
    }

    /// Selects the transfers whose validity starts after `max_start_ms` or ends before `min_end_ms`.
    pub fn select_untimely(&self, max_start_ms: u64, min_end_ms: u64) -> Selection {
        let is_untimely = |(start_ms, end_ms)| start_ms > max_start_ms || end_ms < min_end_ms;
        if !is_untimely(self.valid_ms) {
            return Selection::default();
        }
        self.select_transfers(|item| is_untimely(get_valid_range_ms(item, self.rules).into_inner()))
    }

    /// Selects the transfers after those that a batch of `max_bytes` holds, but never the first.
    pub fn select_excess(&self, max_bytes: usize) -> Selection {
        let (mut previous, mut byte_count) = (None::<Transfer>, 0);
        self.select_transfers(|transfer| {
            if byte_count > max_bytes && previous.is_some() {
                return true;
            }
            let transfer = transfer.to_transfer();
            byte_count += transfer.get_appended_size(previous.as_ref());
            previous.replace(transfer).is_some() && byte_count > max_bytes
        })
    }

    pub fn remove_selection(&mut self, removed: Selection) {
        if !(self.selection & removed).is_empty() {
            self.selection = self.selection - removed;
            self.set_rules(self.rules);
        }
    }

    /// Removes its transfers in `removed`, and returns them unless there are none.
    pub fn split_off(&mut self, removed: Selection) -> Option<Self> {
        let mut other = (!(self.selection & removed).is_empty()).then(|| self.clone())?;
        other.remove_selection(self.selection - removed);
        self.remove_selection(removed);
        Some(other)
    }
}
