//! Reads one member's heads and transfers.

use std::sync::Arc;

use delmora_types::api::{StatementPage, StatementSlot};
use delmora_types::{
    BodyLocation, ChainState, EncodedBody, Genesis, MemberId, Sibling, Slot, StatementHead,
};

use super::file::PeriodFile;
use super::locations::{Run, compute_checksum};
use super::{Period, StatementIndex};
use crate::{Result, StorageError};

/// A page ends with the slot that reaches this size.
const PAGE_BYTES: usize = 512 << 10;

impl StatementIndex {
    /// Returns the head and path of `member` after `slot`, which ends a period, if it was a member then.
    pub fn read_head(
        &self,
        member: MemberId,
        slot: Slot,
    ) -> Result<Option<(StatementHead, Vec<Sibling>)>> {
        let period = self.get_period(slot);
        let unwritten = self.state.lock().unwritten_periods.get(&period).cloned();
        match unwritten {
            Some(state) => Ok(state.get_statements().build_proof(member)),
            None => self.read_file(period, |file| file.read_head(member)),
        }
    }

    /// Returns the state after the period of `slot`.
    pub fn read_period_state(&self, slot: Slot, genesis: &Genesis) -> Result<Arc<ChainState>> {
        let period = self.get_period(slot);
        let unwritten = self.state.lock().unwritten_periods.get(&period).cloned();
        unwritten.map_or_else(
            || (self.read_file(period, |file| self.read_state(&file, genesis))).map(Arc::new),
            Ok,
        )
    }

    /// Reads a prefix of the archived slots `first..=last`. Its transfers are within one period.
    pub fn read_page(&self, member: MemberId, first: Slot, last: Slot) -> Result<StatementPage> {
        let period = self.get_period(first);
        let range = Period {
            first,
            last: last.min(period.last),
        };
        let (mut timestamps_ms, mut encoded_runs) = (Vec::new(), Vec::new());
        if self.state.lock().is_in_memory(period) {
            for slot in range.iter_slots() {
                let locations = self.load_locations(slot)?;
                timestamps_ms.push(locations.timestamp_ms);
                encoded_runs.extend(locations.get_run(member));
            }
        } else {
            let runs = self.read_file(period, |file| {
                timestamps_ms.extend(range.iter_slots().map(|slot| file.get_timestamp_ms(slot)));
                file.read_runs(member)
            })?;
            let Some(runs) = runs else {
                let last_slot = self.find_slot_before_membership(member, range.last, last)?;
                return Ok(StatementPage {
                    slots: Vec::new(),
                    last_slot,
                });
            };
            encoded_runs = runs.into();
        }
        let (mut input, mut runs) = (&encoded_runs[..], Vec::new());
        let (mut last_slot, mut byte_count) = (range.last, 0);
        while let Some(run) =
            Run::decode_prefix(&mut input, period.first).filter(|run| run.slot <= last_slot)
        {
            if run.slot >= first {
                byte_count += run.count_bytes();
                if byte_count >= PAGE_BYTES {
                    last_slot = run.slot;
                }
                runs.push(run);
            }
        }
        let build_slot = |(run, transfers): (&Run, _)| {
            StatementSlot::new(
                run.slot,
                timestamps_ms[(run.slot.0 - first.0) as usize],
                transfers,
            )
        };
        let slots = runs
            .iter()
            .zip(self.read_bodies(member, &runs)?)
            .filter_map(build_slot)
            .collect();
        Ok(StatementPage { slots, last_slot })
    }

    /// Returns the bodies of each of `runs`, which are in one period.
    fn read_bodies(&self, member: MemberId, runs: &[Run]) -> Result<Vec<Vec<EncodedBody>>> {
        let Some(first) = runs.first() else {
            return Ok(Vec::new());
        };
        let ranges: Vec<_> = runs.iter().flat_map(|run| &run.ranges).copied().collect();
        let mut bytes = self.archive.read_ranges(first.slot, &ranges)?;
        let decode_run =
            |run: &Run| match EncodedBody::decode_all(bytes.split_to(run.count_bytes())) {
                Ok(bodies)
                    if compute_checksum(bodies.iter().map(EncodedBody::as_bytes))
                        == run.checksum =>
                {
                    Ok(bodies)
                }
                // Either the block is damaged, which this read records, or a repair has moved it.
                _ => {
                    let (finalized, _) = self.index_block(run.slot)?;
                    self.state.lock().record_damage(self.get_period(run.slot));
                    Ok(BodyLocation::select_bodies(
                        &BodyLocation::list_all(&finalized),
                        &finalized.block,
                        member,
                    ))
                }
            };
        runs.iter().map(decode_run).collect()
    }

    /// Returns the last slot in `known..=last` through which the files show that `member` had not
    /// joined. It had not at `known`, and no member is ever removed.
    fn find_slot_before_membership(
        &self,
        member: MemberId,
        mut known: Slot,
        mut last: Slot,
    ) -> Result<Slot> {
        while known < last {
            let period = self.get_period(Slot(known.0.midpoint(last.0) + 1));
            let is_in_memory = self.state.lock().is_in_memory(period);
            if is_in_memory || self.read_head(member, period.last)?.is_some() {
                last = period.first.saturating_sub(1);
            } else {
                known = period.last.min(last);
            }
        }
        Ok(known)
    }

    /// Runs `read` on the file of `period`, and schedules its rebuild if it is damaged.
    fn read_file<T>(
        &self,
        period: Period,
        read: impl FnOnce(PeriodFile) -> Result<T>,
    ) -> Result<T> {
        let result = self.open_file(period).and_then(read);
        if let Err(StorageError::StatementsUnavailable { .. }) = result {
            self.state.lock().record_damage(period);
        }
        result
    }
}
