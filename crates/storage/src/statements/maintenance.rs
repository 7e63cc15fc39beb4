//! Writes, rebuilds and evicts the files of the statement index.

use delmora_types::{ChainLink, ChainState, Genesis, Slot};

use super::file::parse_name;
use super::{
    MAX_UNWRITTEN_PERIOD_COUNT, Period, SCANNED_PERIODS_PER_STEP, StatementIndex,
    get_last_version_1_slot,
};
use crate::archive::Tier;
use crate::{OpenMode, Result, StorageError};

/// Turns damage of the index, or a block that peers have yet to restore, into `None`.
fn allow_missing<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::StatementsUnavailable { .. } | StorageError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl StatementIndex {
    /// Writes the file of each complete period through `durable_slot` whose blocks are all archived.
    pub fn write_periods(&self, durable_slot: Slot) -> Result<()> {
        let periods = self.state.lock().unwritten_periods.clone();
        for (period, chain_state) in periods
            .into_iter()
            .filter(|(period, _)| period.last <= durable_slot)
        {
            let slots: Result<Vec<_>> = period
                .iter_slots()
                .map(|slot| self.load_locations(slot))
                .collect();
            if let Some(slots) = allow_missing(slots)? {
                self.write_file(period, &slots, &chain_state, "new.tmp")?;
                let mut state = self.state.lock();
                state.unwritten_periods.remove(&period);
                self.prune_locations(&mut state);
            }
        }
        Ok(())
    }

    /// Rebuilds one file that a read or the scan has found damaged, and returns whether it did.
    pub fn repair_period(&self, genesis: &Genesis, durable_slot: Slot) -> Result<bool> {
        let needs_file =
            |period: Period| period.last <= durable_slot && !self.state.lock().is_in_memory(period);
        let damaged = self.state.lock().damaged_periods.pop_first();
        if let Some(period) = damaged.filter(|period| needs_file(*period)) {
            if let Some((first_missing, state)) = self.find_rebuild_start(genesis, period)? {
                if self.rebuild_file(first_missing, state)? {
                    if first_missing < period {
                        self.state.lock().record_damage(period);
                    }
                    return Ok(true);
                }
            } else {
                self.move_scan_to_first_missing(genesis, period)?;
            }
        }
        for _ in 0..SCANNED_PERIODS_PER_STEP {
            let (scan_slot, last_version_1_slot) = {
                let state = self.state.lock();
                (
                    state.scan_slot,
                    get_last_version_1_slot(state.get_last_state()),
                )
            };
            if last_version_1_slot >= durable_slot {
                break;
            }
            let period = self.get_period(scan_slot.max(last_version_1_slot.next()));
            if needs_file(period) && allow_missing(self.open_file(period))?.is_none() {
                // Heads follow from earlier ones, so the scan waits here for missing blocks.
                return match self.find_rebuild_start(genesis, period)? {
                    Some((first_missing, state)) => self.rebuild_file(first_missing, state),
                    None => (self.move_scan_to_first_missing(genesis, period)).map(|()| false),
                };
            } else if period.last < durable_slot {
                self.state.lock().scan_slot = period.last.next();
                continue;
            }
            self.state.lock().scan_slot = Slot(0);
            break;
        }
        Ok(false)
    }

    /// Returns the latest stored state that is not after `slot`, unless it is much older.
    pub fn find_state_through(&self, genesis: &Genesis, slot: Slot) -> Result<Option<ChainState>> {
        let start = self.find_rebuild_start(genesis, self.get_period(slot.next()))?;
        Ok(start.map(|(_, state)| state))
    }

    /// Returns `period` or a slightly earlier one, with the state before it.
    fn find_rebuild_start(
        &self,
        genesis: &Genesis,
        mut period: Period,
    ) -> Result<Option<(Period, ChainState)>> {
        let last_version_1_slot = get_last_version_1_slot(self.state.lock().get_last_state());
        for _ in 0..MAX_UNWRITTEN_PERIOD_COUNT {
            let slot = period.first.saturating_sub(1);
            if slot <= last_version_1_slot {
                return Ok(
                    Some(period).zip(allow_missing(self.read_version_1_state(genesis, slot))?)
                );
            }
            let previous = self.get_period(slot);
            let state = self.find_state_after(genesis, previous)?;
            if state.is_some() {
                return Ok(Some(period).zip(state));
            }
            period = previous;
        }
        Ok(None)
    }

    fn find_state_after(&self, genesis: &Genesis, period: Period) -> Result<Option<ChainState>> {
        let unwritten = self.state.lock().unwritten_periods.get(&period).cloned();
        match unwritten {
            Some(state) => Ok(Some((*state).clone())),
            None => allow_missing(
                self.open_file(period)
                    .and_then(|file| self.read_state(&file, genesis)),
            ),
        }
    }

    /// Moves the scan to the start of the missing periods that end with `missing`, with a number of
    /// reads that is logarithmic in their count.
    fn move_scan_to_first_missing(&self, genesis: &Genesis, mut missing: Period) -> Result<()> {
        let last_version_1_slot = get_last_version_1_slot(self.state.lock().get_last_state());
        let mut lowest = self.get_period(last_version_1_slot.next());
        // The distance doubles until a file is found, and is then bisected.
        let mut distance = self.slots_per_period;
        while lowest < missing {
            let middle_slot = Slot(lowest.first.0.midpoint(missing.first.0 - 1));
            let period = self.get_period(missing.first.saturating_sub(distance).max(middle_slot));
            match self.find_state_after(genesis, period)? {
                Some(_) => lowest = self.get_period(period.last.next()),
                None => missing = period,
            }
            distance = distance.saturating_mul(2);
        }
        self.state.lock().scan_slot = missing.first;
        Ok(())
    }

    /// Returns the state after `slot`, which is 0 or ran protocol version 1.
    fn read_version_1_state(&self, genesis: &Genesis, slot: Slot) -> Result<ChainState> {
        let read_link = |slot| match slot {
            0 => Ok(ChainLink::from_genesis(genesis)),
            _ => Ok(self.archive.read_summary(Slot(slot))?.link),
        };
        let slots = slot
            .next()
            .saturating_sub(genesis.get_parameters().window)
            .0..=slot.0;
        Ok(ChainState::from_version_1_links(
            genesis,
            slots.map(read_link).collect::<Result<_>>()?,
        ))
    }

    /// Replays the blocks of `period` on `state`, which checks the heads against each chain hash.
    /// Returns `false` if a block is missing.
    fn rebuild_file(&self, period: Period, mut state: ChainState) -> Result<bool> {
        if period.iter_slots().any(|slot| self.archive.is_in_gap(slot)) {
            return Ok(false);
        }
        let mut slots = Vec::new();
        for slot in period.iter_slots() {
            let Some((finalized, locations)) = allow_missing(self.index_block(slot))? else {
                return Ok(false);
            };
            state = state
                .replay_block(&finalized)
                .map_err(|_| StorageError::WrongBlock { slot })?
                .state;
            slots.push(locations);
        }
        self.write_file(period, &slots, &state, "rebuilt.tmp")?;
        tracing::info!(first_slot = %period.first, "rebuilt a file of the statement index");
        Ok(true)
    }

    /// Moves the files of the cold store's segments there too.
    pub fn evict_files(&self) -> Result<()> {
        let Some(store) = &self.archive.reader.cold_store else {
            return Ok(());
        };
        let names = match self.directory.list_files() {
            Err(StorageError::Io { error, .. }) if error.kind() == std::io::ErrorKind::NotFound => {
                Vec::new()
            }
            result => result?,
        };
        for name in names {
            if parse_name(&name).is_some_and(|slot| self.archive.get_tier(slot) == Tier::Cold) {
                store.upload_file(&name, &self.directory.open_file(&name, OpenMode::Read)?)?;
                self.directory.remove_file(&name)?;
            }
        }
        Ok(())
    }
}
