//! The finalized prefix, and the window, slot times and leaders that follow from it (S4-S6).

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use delmora_types::{ChainLink, ChainState, Hash, Slot, ValidatorIndex, View};

/// The ledger may have been handed this many blocks that it has not executed, whatever their size.
const MAX_UNEXECUTED_SLOTS: u64 = 8;
/// It gets more while they total at most this, or it would idle while the archive commits small blocks.
const MAX_UNEXECUTED_SMALL_BYTES: usize = 14_000_000;

/// What the finalized chain fixes for one slot of the window.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    pub start_ms: u64,
    pub anchor: Hash,
}

impl From<&ChainLink> for Schedule {
    /// Returns the schedule of the slot one window after `link`.
    fn from(link: &ChainLink) -> Self {
        Self {
            start_ms: link.window_start_ms,
            anchor: link.chain_hash,
        }
    }
}

pub(crate) struct Chain {
    tip: ChainLink,
    /// One entry per slot of the window, from `tip.slot + 1`.
    schedules: VecDeque<Schedule>,
    pub state: Arc<ChainState>,
    /// The highest slot handed to the ledger, which is at or above `tip.slot`.
    pub delivered: Slot,
    /// The sizes of the delivered blocks above `tip`.
    unexecuted_sizes: VecDeque<(Slot, usize)>,
}

impl Chain {
    pub fn new(state: Arc<ChainState>) -> Self {
        let (configuration, tip) = (state.get_configuration(), state.get_link());
        let parameters = configuration.get_parameters();
        let initial = (tip.slot.0..parameters.window).map(|index| Schedule {
            start_ms: parameters.genesis_time_ms + index * parameters.slot_interval_ms,
            anchor: configuration.get_network_id(),
        });
        let links = state.get_links().iter().filter(|link| link.slot > Slot(0));
        Self {
            tip,
            schedules: initial.chain(links.map(Schedule::from)).collect(),
            state,
            delivered: tip.slot,
            unexecuted_sizes: VecDeque::new(),
        }
    }

    /// Continues from `state`, and keeps the deliveries above it.
    pub fn set_state(&mut self, state: Arc<ChainState>) {
        (self.unexecuted_sizes).retain(|(slot, _)| *slot > state.get_link().slot);
        *self = Self {
            delivered: self.delivered,
            unexecuted_sizes: std::mem::take(&mut self.unexecuted_sizes),
            ..Self::new(state)
        };
    }

    pub fn record_delivery(&mut self, slot: Slot, byte_count: usize) {
        self.delivered = slot;
        self.unexecuted_sizes.push_back((slot, byte_count));
    }

    /// Returns whether the ledger may be handed another block. Half of the window stays for downloads.
    pub fn has_ledger_capacity(&self) -> bool {
        let sizes = self
            .unexecuted_sizes
            .iter()
            .map(|(_, byte_count)| byte_count);
        self.delivered < self.tip.slot + MAX_UNEXECUTED_SLOTS
            || (self.delivered < self.tip.slot + self.schedules.len() as u64 / 2
                && sizes.sum::<usize>() <= MAX_UNEXECUTED_SMALL_BYTES)
    }

    /// Returns the leaders of `slot` in view order (S6), or none outside the window.
    pub fn get_leaders(&self, slot: Slot) -> &[ValidatorIndex] {
        self.state.get_leaders().get_leaders(slot)
    }

    /// Returns `None` for a coin view, and outside the window.
    pub fn get_leader(&self, slot: Slot, view: View) -> Option<ValidatorIndex> {
        self.get_leaders(slot).get(view.0 as usize).copied()
    }

    pub fn get_tip(&self) -> &ChainLink {
        &self.tip
    }

    pub fn get_finalized(&self) -> Slot {
        self.tip.slot
    }

    pub fn get_window_end(&self) -> Slot {
        self.tip.slot + self.schedules.len() as u64
    }

    pub fn get_window(&self) -> RangeInclusive<Slot> {
        self.tip.slot.next()..=self.get_window_end()
    }

    /// Returns `None` outside the window.
    pub fn get_schedule(&self, slot: Slot) -> Option<Schedule> {
        let index = slot.0.checked_sub(self.tip.slot.0 + 1)?;
        self.schedules.get(usize::try_from(index).ok()?).copied()
    }
}

pub(crate) fn iter_slots(range: RangeInclusive<Slot>) -> impl DoubleEndedIterator<Item = Slot> {
    (range.start().0..=range.end().0).map(Slot)
}
