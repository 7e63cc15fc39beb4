//! Slot and time ranges of the chain, read through the verifying follower.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::{BlockFollower, ChainEvidence, Client, Error};
use delmora_types::{FinalizedBlock, Header, Parameters, Slot, print_diagnostic};
use indicatif::ProgressBar;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::error::Inconclusive;
use crate::output::create_progress_bar;
use crate::time::TimeMs;

/// The blocks that satisfy every given bound.
#[derive(Clone, Copy, Debug, Default)]
pub struct Range {
    /// The first slot. The default is 1, or the next slot to be finalized with `follow`.
    pub from_slot: Option<Slot>,
    /// The last slot, included.
    pub to_slot: Option<Slot>,
    /// The lowest block timestamp.
    pub from_time: Option<TimeMs>,
    /// The end of the block timestamps, excluded.
    pub to_time: Option<TimeMs>,
    /// Wait for new blocks. Otherwise the range ends at the finalized slot by default and must not end later.
    pub follow: bool,
    /// Wait until certified headers anchor the proofs of a JSON Lines export, which takes up to one window.
    pub waits_for_anchors: bool,
}

impl Range {
    /// Returns whether `block` is within the time bounds.
    pub fn contains_timestamp(&self, block: &FinalizedBlock) -> bool {
        self.contains_time(TimeMs(block.block.get_header().timestamp_ms))
    }

    /// Returns whether the block with `header` is within all bounds.
    pub(crate) fn contains_header(&self, header: &Header) -> bool {
        self.from_slot.is_none_or(|slot| header.slot >= slot)
            && self.to_slot.is_none_or(|slot| header.slot <= slot)
            && self.contains_time(TimeMs(header.timestamp_ms))
    }

    pub(crate) fn has_bounds(&self) -> bool {
        self.from_slot.or(self.to_slot).is_some() || self.get_time_range().is_some()
    }

    /// Returns a slot after which no block is in the range, if the bounds alone yield one.
    pub(crate) fn find_last_slot(&self, parameters: &Parameters) -> Option<Slot> {
        // No slot starts earlier than its nominal time (S5).
        let nominal_end = self.to_time.map(|to_time| {
            let elapsed_ms = to_time.0.saturating_sub(parameters.genesis_time_ms);
            Slot(elapsed_ms.div_ceil(parameters.slot_interval_ms))
        });
        self.to_slot.into_iter().chain(nominal_end).min()
    }

    /// Returns `last_slot`, or an earlier end of the range that `block` shows.
    pub(crate) fn narrow_last_slot(
        &self,
        last_slot: Option<Slot>,
        block: &FinalizedBlock,
        window: u64,
    ) -> Option<Slot> {
        // `window_start_ms` is `start(slot + window)`, and no block precedes its slot's start (S2, S5).
        let is_near_end = (self.to_time).is_some_and(|time| block.link.window_start_ms >= time.0);
        let end = is_near_end.then(|| block.link.slot + (window - 1));
        last_slot.into_iter().chain(end).min()
    }

    /// Refuses bounds that no chain can satisfy.
    pub(crate) fn check_order(&self) -> Result<()> {
        for (flag, slot) in [("--from", self.from_slot), ("--to", self.to_slot)] {
            ensure!(slot != Some(Slot(0)), "{flag} is 0, but slots count from 1");
        }
        if let (Some(from_slot), Some(to_slot)) = (self.from_slot, self.to_slot) {
            ensure!(
                from_slot <= to_slot,
                "--from {from_slot} is after --to {to_slot}"
            );
        }
        ensure!(
            self.to_time.is_none() || self.from_time < self.to_time,
            "--from-time is not before --to-time"
        );
        Ok(())
    }

    /// Returns `None` without a time bound.
    pub(crate) fn get_time_range(&self) -> Option<TimeRange> {
        let [from_ms, to_ms] = [self.from_time, self.to_time].map(|time| time.map(|time| time.0));
        from_ms.or(to_ms).map(|_| TimeRange { from_ms, to_ms })
    }

    pub(crate) fn contains_time(&self, time: TimeMs) -> bool {
        self.from_time.is_none_or(|from_time| time >= from_time)
            && self.to_time.is_none_or(|to_time| time < to_time)
    }
}

/// The bounds of a [`Range`] on block timestamps, as a saved statement states them.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct TimeRange {
    /// The lowest timestamp.
    pub from_ms: Option<u64>,
    /// The end of the timestamps, excluded.
    pub to_ms: Option<u64>,
}

impl From<TimeRange> for std::ops::Range<u64> {
    fn from(times: TimeRange) -> Self {
        times.from_ms.unwrap_or(0)..times.to_ms.unwrap_or(u64::MAX)
    }
}

/// Yields a contiguous run of verified blocks that covers a [`Range`].
///
/// Timestamps do not increase with the slot, so a time range is not contiguous: the run also holds
/// blocks near its ends that fail [`Range::contains_timestamp`].
pub struct RangeReader {
    follower: BlockFollower,
    range: Range,
    window: u64,
    next_slot: Slot,
    last_slot: Option<Slot>,
    progress: ProgressBar,
}

impl RangeReader {
    /// Validates `range` against the chain and starts reading.
    pub async fn open(client: &Client, range: Range) -> Result<Self> {
        let (first_slot, last_slot, progress) = resolve_block_range(client, range).await?;
        Ok(Self {
            follower: client.follow_blocks(first_slot, last_slot),
            range,
            window: client.get_genesis().get_parameters().window,
            next_slot: first_slot,
            last_slot,
            progress,
        })
    }

    /// Returns the next block of the run. It is cancel safe.
    pub async fn read_block(&mut self) -> Result<Option<FinalizedBlock>> {
        if self
            .last_slot
            .is_some_and(|last_slot| self.next_slot > last_slot)
        {
            return Ok(None);
        }
        let block = retry_while_following(self.range, self.next_slot, async || {
            self.follower.next_block().await
        })
        .await?;
        if let Some(block) = &block {
            self.last_slot = (self.range).narrow_last_slot(self.last_slot, block, self.window);
        }
        self.next_slot = self.next_slot.next();
        self.progress.inc(1);
        Ok(block)
    }

    /// Returns offline evidence for the last returned block.
    pub fn build_evidence(&self) -> Option<ChainEvidence> {
        self.follower.build_evidence()
    }
}

/// Like [`resolve_block_range`], for a statement. Protocol version 1 has none, so the run omits
/// its slots if their certified headers all precede `range.from_time`.
pub(crate) async fn resolve_range(
    client: &Client,
    range: Range,
) -> Result<(Slot, Option<Slot>, ProgressBar)> {
    let (first_slot, last_slot, progress) = resolve_block_range(client, range).await?;
    let last_version_1_slot = client.get_configuration().get_last_version_1_slot();
    let window = client.get_genesis().get_parameters().window;
    let is_near_switch = (first_slot..first_slot + window).contains(&last_version_1_slot);
    let Some(from_time) = range.from_time.filter(|_| is_near_switch) else {
        return Ok((first_slot, last_slot, progress));
    };
    for slot in (first_slot.0..=last_version_1_slot.0).rev() {
        let header = client.get_certified_header(Slot(slot)).await?;
        if header.is_none_or(|header| header.timestamp_ms >= from_time.0) {
            return Ok((first_slot, last_slot, progress));
        }
    }
    Ok((last_version_1_slot.next(), last_slot, progress))
}

/// Validates `range` against the chain. Returns the first and last slot of a run that covers it, and a bar for its slots.
async fn resolve_block_range(
    client: &Client,
    range: Range,
) -> Result<(Slot, Option<Slot>, ProgressBar)> {
    let finalized_slot = client.get_finalized_slot().await?;
    check_bounds(&range, finalized_slot)?;
    let parameters = client.get_genesis().get_parameters();
    let first_slot = match (range.from_slot, range.from_time) {
        (from_slot, Some(from_time)) => find_first_slot(client, from_time, finalized_slot)
            .await?
            .max(from_slot.unwrap_or_default()),
        (Some(from_slot), None) => from_slot,
        (None, None) => {
            if range.follow {
                finalized_slot.next()
            } else {
                Slot(1)
            }
        }
    };
    let last_slot =
        (range.find_last_slot(parameters)).or((!range.follow).then_some(finalized_slot));
    let slot_count = last_slot
        .unwrap_or_default()
        .min(finalized_slot)
        .0
        .saturating_sub(first_slot.0 - 1);
    let progress = if range.follow {
        ProgressBar::hidden()
    } else {
        create_progress_bar(slot_count, "slots")
    };
    Ok((first_slot, last_slot, progress))
}

/// Runs `read`, which waits for `next_slot`. With `range.follow`, a halt does not end it.
pub(crate) async fn retry_while_following<T>(
    range: Range,
    next_slot: Slot,
    mut read: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        match read().await {
            Err(error @ Error::Unavailable { .. }) if range.follow => {
                print_diagnostic!("still waiting for slot {next_slot}: {error}")
            }
            result => return result,
        }
    }
}

fn check_bounds(range: &Range, finalized_slot: Slot) -> Result<()> {
    range.check_order()?;
    for (flag, slot) in [("--from", range.from_slot), ("--to", range.to_slot)] {
        let Some(slot) = slot else { continue };
        ensure!(
            range.follow || slot <= finalized_slot,
            Inconclusive(format!(
                "{flag} {slot} is after the finalized slot {finalized_slot}"
            ))
        );
    }
    if let Some(to_time) = range.to_time {
        let now = Timestamp::now();
        ensure!(
            range.follow || to_time.0 <= now.as_millisecond() as u64,
            "--to-time is in the future (now: {now:.0}); omit it to stop at the finalized slot"
        );
    }
    Ok(())
}

/// Returns a slot below which every timestamp is before `from_time`, by bisection over certified headers.
pub(crate) async fn find_first_slot(
    client: &Client,
    from_time: TimeMs,
    finalized_slot: Slot,
) -> Result<Slot> {
    let is_before = async |slot| {
        let header = client.get_certified_header(slot).await?;
        Ok(header.is_none_or(|header| header.timestamp_ms < from_time.0))
    };
    let window = client.get_genesis().get_parameters().window;
    search_first_slot(finalized_slot, window, is_before).await
}

/// Implements [`find_first_slot`]. `is_before` compares the timestamp of a slot up to `last_slot`.
///
/// By S5, a block's timestamp is at least that of every block one window or more before it.
pub(crate) async fn search_first_slot(
    last_slot: Slot,
    window: u64,
    is_before: impl AsyncFn(Slot) -> Result<bool>,
) -> Result<Slot> {
    Ok(find_boundary(last_slot, is_before)
        .await?
        .saturating_sub(window)
        .next())
}

/// Returns slot 0 or one that `is_before`, whose successor is not. It gallops back from
/// `last_slot` before it bisects, so that a recent boundary reads no block from a cold store.
async fn find_boundary(
    last_slot: Slot,
    is_before: impl AsyncFn(Slot) -> Result<bool>,
) -> Result<Slot> {
    let (mut before, mut after) = (0, last_slot.0 + 1);
    while after - before > 1 {
        let step = last_slot.0 + 2 - after;
        let probe = before.midpoint(after).max(after.saturating_sub(step));
        if is_before(Slot(probe)).await? {
            before = probe
        } else {
            after = probe
        }
    }
    Ok(Slot(before))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_search_reads_at_most_twice_as_far_back_as_its_result() {
        for boundary in 0..=1000 {
            let is_before = async |slot: Slot| {
                assert!(1000 - slot.0 <= 2 * (1000 - boundary));
                Ok(slot.0 <= boundary)
            };
            assert_eq!(
                find_boundary(Slot(1000), is_before).await.unwrap(),
                Slot(boundary)
            );
        }
    }
}
