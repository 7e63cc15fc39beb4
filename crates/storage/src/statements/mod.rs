//! The statement index: one file for each period of slots, with the members' heads at its end and the
//! archive offsets of their transfers (`journal/statements.md`).
//!
//! A file follows from the previous one and the blocks, so it is checksummed but never fsynced.

mod file;
mod locations;
mod maintenance;
mod reader;
mod verification;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use delmora_types::{ChainState, FinalizedBlock, Slot};
use locations::SlotLocations;
use parking_lot::Mutex;
pub(crate) use verification::verify_cold_statements;

use crate::archive::Archive;
use crate::{Directory, Result};

const STATEMENTS_DIRECTORY: &str = "statements";
const SLOTS_PER_PERIOD: u64 = 64;
/// Followers of the chain get proofs for this many of the last slots.
const RECENT_STATE_COUNT: usize = 16;
/// Beyond this count, the oldest period leaves memory and is rebuilt from the archive.
const MAX_UNWRITTEN_PERIOD_COUNT: usize = 16;
const MAX_DAMAGED_PERIOD_COUNT: usize = 1024;

const SCANNED_PERIODS_PER_STEP: u64 = 4;

/// Consecutive slots of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Period {
    first: Slot,
    last: Slot,
}

impl Period {
    fn iter_slots(self) -> impl DoubleEndedIterator<Item = Slot> {
        (self.first.0..=self.last.0).map(Slot)
    }
}

/// Never held during I/O.
#[derive(Default)]
struct State {
    /// Oldest first, and never empty.
    recent_states: VecDeque<Arc<ChainState>>,
    /// The state after each complete period that has no file yet.
    unwritten_periods: BTreeMap<Period, Arc<ChainState>>,
    /// The archived slots of those periods and of the incomplete one.
    locations: BTreeMap<Slot, Arc<SlotLocations>>,
    damaged_periods: BTreeSet<Period>,
    /// The period and the state's checksum of the files that last matched the archive, newest first.
    confirmed_files: VecDeque<(Period, u64)>,
    /// A slot of the next period that the scan checks.
    scan_slot: Slot,
}

impl State {
    fn get_last_state(&self) -> &ChainState {
        self.recent_states.back().expect("a state exists")
    }

    fn is_in_memory(&self, period: Period) -> bool {
        period.last > self.get_last_state().get_link().slot
            || self.unwritten_periods.contains_key(&period)
    }

    fn record_damage(&mut self, period: Period) {
        if self.damaged_periods.len() < MAX_DAMAGED_PERIOD_COUNT {
            self.damaged_periods.insert(period);
        }
    }
}

pub(crate) struct StatementIndex {
    archive: Arc<Archive>,
    directory: Directory,
    pub slots_per_period: u64,
    state: Mutex<State>,
}

impl StatementIndex {
    /// Does no I/O. `chain_state` follows the last slot of `archive`.
    pub fn new(root: &Directory, archive: Arc<Archive>, chain_state: Arc<ChainState>) -> Self {
        let slots_per_period = get_slots_per_period(archive.reader.layout.slots_per_segment);
        // A crash loses the newest files, so the scan starts with them.
        let state = State {
            scan_slot: chain_state
                .get_link()
                .slot
                .saturating_sub(SCANNED_PERIODS_PER_STEP * slots_per_period),
            ..State::default()
        };
        let index = Self {
            archive,
            directory: root.get_subdirectory(STATEMENTS_DIRECTORY),
            slots_per_period,
            state: Mutex::new(state),
        };
        index.add_state(chain_state);
        index
    }

    /// Records the state after a new last slot, before readers can see that slot.
    pub fn add_state(&self, chain_state: Arc<ChainState>) {
        let (slot, mut state) = (chain_state.get_link().slot, self.state.lock());
        let period = self.get_period(slot);
        if slot == period.last && slot > get_last_version_1_slot(&chain_state) {
            state.unwritten_periods.insert(period, chain_state.clone());
            if state.unwritten_periods.len() > MAX_UNWRITTEN_PERIOD_COUNT
                && let Some((oldest, _)) = state.unwritten_periods.pop_first()
            {
                state.record_damage(oldest);
            }
            self.prune_locations(&mut state);
        }
        if state.recent_states.len() == RECENT_STATE_COUNT {
            state.recent_states.pop_front();
        }
        state.recent_states.push_back(chain_state);
    }

    /// Records where the archive has just stored the batches of `finalized`.
    pub fn add_block(
        &self,
        finalized: &FinalizedBlock,
        batch_offsets: &[u64],
    ) -> Arc<SlotLocations> {
        let (slot, locations) = (
            finalized.link.slot,
            Arc::new(SlotLocations::new(finalized, batch_offsets)),
        );
        let mut state = self.state.lock();
        if finalized.execution.is_some() && state.is_in_memory(self.get_period(slot)) {
            state.locations.insert(slot, locations.clone());
        }
        locations
    }

    pub fn get_recent_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        let states = &self.state.lock().recent_states;
        states
            .iter()
            .rfind(|state| state.get_link().slot == slot)
            .cloned()
    }

    /// Returns the period of `slot`, and the first one for slot 0.
    fn get_period(&self, slot: Slot) -> Period {
        let previous = slot.0.saturating_sub(1) / self.slots_per_period * self.slots_per_period;
        Period {
            first: Slot(previous + 1),
            last: Slot(previous + self.slots_per_period),
        }
    }

    fn prune_locations(&self, state: &mut State) {
        let mut locations = std::mem::take(&mut state.locations);
        locations.retain(|slot, _| state.is_in_memory(self.get_period(*slot)));
        state.locations = locations;
    }

    /// Returns the locations of the archived `slot`, from memory or else from its block.
    fn load_locations(&self, slot: Slot) -> Result<Arc<SlotLocations>> {
        let cached = self.state.lock().locations.get(&slot).cloned();
        cached.map_or_else(|| Ok(self.index_block(slot)?.1), Ok)
    }

    fn index_block(&self, slot: Slot) -> Result<(FinalizedBlock, Arc<SlotLocations>)> {
        let (finalized, batch_offsets) = self.archive.locate_block(slot)?;
        let locations = self.add_block(&finalized, &batch_offsets);
        Ok((finalized, locations))
    }
}

fn get_slots_per_period(slots_per_segment: u64) -> u64 {
    match slots_per_segment.is_multiple_of(SLOTS_PER_PERIOD) {
        true => SLOTS_PER_PERIOD,
        false => slots_per_segment,
    }
}

fn get_last_version_1_slot(state: &ChainState) -> Slot {
    state
        .get_governance()
        .get_latest()
        .get_last_version_1_slot()
}
