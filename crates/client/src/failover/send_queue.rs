//! The order in which transfers are sent. In submission order alone, a backlog that outlasts its
//! deadlines would make each new transfer expire behind the earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use super::message::{Time, TransferId};
use super::transfer_map::TransferMap;

/// A transfer is late once it has waited for this fraction of the time to its deadline.
const LATE_DIVISOR: u32 = 4;

/// While the bypassed lane yields only repeats, it gets one request in this many, and what the timely lane leaves.
const BYPASSED_REQUEST_INTERVAL: u32 = 4;

/// A request has the transfers of one lane. An earlier lane goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// In order of submission: the timely transfers that were queued when an earlier one proved to be a repeat.
    /// Another client has probably had them paid, so the timely lane passes them for as long as that holds.
    Bypassed,
    /// In order of submission.
    Timely,
    /// The latest deadline first, since it is the most likely to be met.
    Late,
    /// The earliest deadline first. These need only a proof of their outcome.
    Expired,
}

pub(super) struct QueuedTransfer {
    late_at: Time,
    deadline: Time,
    byte_size: usize,
}

impl QueuedTransfer {
    pub fn new(submitted_at: Time, deadline: Time, byte_size: usize) -> Self {
        Self {
            late_at: submitted_at + deadline.saturating_sub(submitted_at) / LATE_DIVISOR,
            deadline,
            byte_size,
        }
    }
}

/// Transfers by id. Most are inserted in that order, and need no tree.
#[derive(Default)]
struct OrderedTransfers {
    ascending: TransferMap<QueuedTransfer>,
    /// The highest id so far.
    last_id: Option<TransferId>,
    others: BTreeMap<TransferId, QueuedTransfer>,
}

impl OrderedTransfers {
    fn insert_transfer(&mut self, id: TransferId, transfer: QueuedTransfer) {
        if Some(id) > self.last_id {
            self.last_id = Some(id);
            self.ascending.push_value(id, transfer);
        } else {
            self.others.insert(id, transfer);
        }
    }

    fn remove_transfer(&mut self, id: TransferId) -> Option<QueuedTransfer> {
        (self.ascending.remove_value(id)).or_else(|| self.others.remove(&id))
    }

    fn get_first(&self) -> Option<(TransferId, &QueuedTransfer)> {
        let other = (self.others.first_key_value()).map(|(id, transfer)| (*id, transfer));
        (other.into_iter().chain(self.ascending.get_first())).min_by_key(|(id, _)| *id)
    }
}

#[derive(Default)]
pub(super) struct SendQueue {
    now: Time,
    /// How long after its deadline a transfer enters the expired lane. Until then it is in none.
    pub expiry_delay: Time,
    /// The expired lane is empty before this time.
    pub expired_pause_end: Time,
    /// A transfer that becomes late stays until it is the first.
    timely: OrderedTransfers,
    bypassed: OrderedTransfers,
    /// The highest id of the bypassed lane.
    last_bypassed_id: Option<TransferId>,
    /// While the timely lane goes first, its requests since the last of the bypassed lane.
    bypass_count: Option<u32>,
    /// The bytes of both lanes.
    pub timely_bytes: usize,
    /// The late and the expired transfers, by deadline.
    late: BTreeSet<(Time, TransferId)>,
}

impl SendQueue {
    /// Queues transfer `id`, unless it is queued.
    pub fn insert_transfer(&mut self, id: TransferId, transfer: QueuedTransfer) {
        self.remove_transfer(id, transfer.deadline);
        self.timely_bytes += transfer.byte_size;
        self.get_ordered_mut(id).insert_transfer(id, transfer);
    }

    fn get_ordered_mut(&mut self, id: TransferId) -> &mut OrderedTransfers {
        match Some(id) <= self.last_bypassed_id {
            true => &mut self.bypassed,
            false => &mut self.timely,
        }
    }

    /// Records whether the request that began with `id` had waited long, and had only repeats.
    pub fn record_receipts(&mut self, id: TransferId, is_late_repeat: bool) {
        if Some(id) <= self.last_bypassed_id {
            self.bypass_count = is_late_repeat.then(|| self.bypass_count.unwrap_or(0));
        } else if is_late_repeat {
            self.last_bypassed_id = self.last_bypassed_id.max(self.timely.last_id);
            self.bypass_count.get_or_insert(0);
            if self.bypassed.get_first().is_none() {
                std::mem::swap(&mut self.bypassed, &mut self.timely);
            }
            while let Some((id, _)) = self.timely.get_first()
                && let Some(transfer) = self.timely.remove_transfer(id)
            {
                self.bypassed.insert_transfer(id, transfer);
            }
        }
    }

    pub fn record_request(&mut self, lane: Lane) {
        if let Some(count) = &mut self.bypass_count {
            *count = count.saturating_add(1) * u32::from(lane != Lane::Bypassed);
        }
    }

    pub fn remove_transfer(&mut self, id: TransferId, deadline: Time) {
        match self.get_ordered_mut(id).remove_transfer(id) {
            Some(transfer) => self.timely_bytes -= transfer.byte_size,
            None => _ = self.late.remove(&(deadline, id)),
        }
    }

    /// Returns whether transfer `id` is timely or bypassed, and was not queued after a later one.
    pub fn is_timely(&self, id: TransferId) -> bool {
        (self
            .timely
            .ascending
            .get(id)
            .or(self.bypassed.ascending.get(id)))
        .is_some()
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        for ordered in [&mut self.bypassed, &mut self.timely] {
            while let Some((id, first)) = ordered.get_first()
                && first.late_at <= now
                && let Some(transfer) = ordered.remove_transfer(id)
            {
                self.timely_bytes -= transfer.byte_size;
                self.late.insert((transfer.deadline, id));
            }
        }
    }

    fn find_head(&self, lane: Lane) -> Option<(Time, TransferId)> {
        match lane {
            Lane::Bypassed => (self.bypassed.get_first()).map(|(id, first)| (first.deadline, id)),
            Lane::Timely => (self.timely.get_first()).map(|(id, first)| (first.deadline, id)),
            Lane::Late => (self.late.last().copied()).filter(|(deadline, _)| *deadline > self.now),
            Lane::Expired if self.now < self.expired_pause_end => None,
            Lane::Expired => (self.late.first().copied())
                .filter(|(deadline, _)| deadline.saturating_add(self.expiry_delay) <= self.now),
        }
    }

    /// Iterates over the lanes that have transfers, with the next transfer of each.
    pub fn iter_heads(&self) -> impl Iterator<Item = (Lane, TransferId)> {
        let mut lanes = [Lane::Bypassed, Lane::Timely, Lane::Late, Lane::Expired];
        if (self.bypass_count).is_some_and(|count| count < BYPASSED_REQUEST_INTERVAL - 1) {
            lanes.swap(0, 1);
        }
        let lanes = lanes.into_iter();
        lanes.filter_map(|lane| Some((lane, self.find_head(lane)?.1)))
    }

    pub fn pop_transfer(&mut self, lane: Lane) -> Option<TransferId> {
        let (deadline, id) = self.find_head(lane)?;
        self.remove_transfer(id, deadline);
        self.set_time(self.now);
        Some(id)
    }
}
