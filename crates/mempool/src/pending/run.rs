//! An admitted run, and what the table reports about its transfers.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use delmora_types::{IndexEntry, Outcome};

use crate::{Overload, Run};

/// An admitted run, shared by the table and every request that waits for one of its transfers.
pub struct PendingRun<W> {
    pub run: Run,
    /// The driver's state for those requests.
    pub waiter: W,
    /// The monotonic time of the admission. Resubmissions attach to this run, and so leave it unchanged.
    pub admitted_ms: u64,
    /// For each transfer, the time after which no block applies it.
    pub(super) deadlines_ms: Box<[u64]>,
    /// Its key in its shard. Another run can have it once this one is resolved.
    pub(super) record_key: usize,
    pub(super) needs_lookup: AtomicBool,
}

impl<W> PendingRun<W> {
    /// Returns whether a slot that the table never saw can have decided its transfers.
    pub fn needs_lookup(&self) -> bool {
        self.needs_lookup.load(Ordering::Acquire)
    }

    pub(super) fn require_lookup(&self) {
        self.needs_lookup.store(true, Ordering::Release);
    }
}

/// What the table does with submitted transfers.
pub enum Decision<W> {
    /// They are the transfers of `run` from `first_index` on, or have the same bodies.
    Pending {
        run: Arc<PendingRun<W>>,
        first_index: usize,
    },
    Refused(Overload),
}

/// The decision about consecutive transfers of a submitted run.
pub struct Placement<W> {
    pub indexes: Range<usize>,
    pub decision: Decision<W>,
}

/// Placements in ascending order of their indexes, each as long as possible.
pub(super) struct Placements<W>(pub Vec<Placement<W>>);

impl<W> Placements<W> {
    pub fn push_pending(&mut self, index: usize, pending: &Arc<PendingRun<W>>, own_index: usize) {
        if let Some(Placement { indexes, decision }) = self.0.last_mut()
            && let Decision::Pending { run, first_index } = decision
            && Arc::ptr_eq(run, pending)
            && (indexes.end, *first_index + indexes.len()) == (index, own_index)
        {
            return indexes.end += 1;
        }
        self.0.push(Placement {
            indexes: index..index + 1,
            decision: Decision::Pending {
                run: pending.clone(),
                first_index: own_index,
            },
        });
    }

    pub fn push_refusal(&mut self, index: usize, cause: Overload) {
        if let Some(Placement { indexes, decision }) = self.0.last_mut()
            && matches!(decision, Decision::Refused(last) if *last == cause)
            && indexes.end == index
        {
            return indexes.end += 1;
        }
        self.0.push(Placement {
            indexes: index..index + 1,
            decision: Decision::Refused(cause),
        });
    }
}

/// Why transfers have left the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The block's transfers from `block_index` on have their keys, in order.
    InBlock {
        batch_index: usize,
        /// The index of the first in its batch.
        position: usize,
        /// The index of the first in the block.
        block_index: usize,
        outcome: Outcome,
        /// Otherwise another body has used the id.
        is_same_body: bool,
    },
    /// The index has this entry for the key of one transfer.
    Indexed(IndexEntry),
    /// No later block applies them. Only the history can tell whether an earlier one did.
    PastDeadline,
    /// They were admitted under a key, a deadline rule or a clock that no longer holds.
    Outdated,
    /// See [`crate::PendingTable::withdraw_run`].
    Withdrawn,
}

impl Verdict {
    /// Returns the verdict on the transfer `distance` after the first of a range.
    pub fn add_offset(mut self, distance: usize) -> Self {
        if let Self::InBlock {
            position,
            block_index,
            ..
        } = &mut self
        {
            (*position, *block_index) = (*position + distance, *block_index + distance);
        }
        self
    }
}

/// The end of consecutive transfers of a pending run. Each pending transfer is in exactly one.
pub struct Resolution<W> {
    pub run: Arc<PendingRun<W>>,
    pub indexes: Range<usize>,
    pub verdict: Verdict,
}

/// Appends the resolution of one transfer to `resolutions`, or extends the last.
pub(super) fn push_resolution<W>(
    resolutions: &mut Vec<Resolution<W>>,
    run: &Arc<PendingRun<W>>,
    index: usize,
    verdict: Verdict,
) {
    if let Some(last) = resolutions.last_mut()
        && Arc::ptr_eq(&last.run, run)
        && last.indexes.end == index
        && last.verdict.add_offset(last.indexes.len()) == verdict
        && !matches!(verdict, Verdict::Indexed(_))
    {
        return last.indexes.end += 1;
    }
    resolutions.push(Resolution {
        run: run.clone(),
        indexes: index..index + 1,
        verdict,
    });
}
