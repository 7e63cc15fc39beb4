//! Totals a range of blocks or of a statement. A run without a comparison resumes after an interruption.

mod checkpoint;
mod stored;
mod tally;

use anyhow::{Context, Result};
use delmora_client::{Client, Error};
use delmora_types::{MemberId, Slot, Transfer, print_diagnostic};

use self::checkpoint::{CheckpointFile, Progress};
pub use self::stored::{StoredReconciliation, reconcile_source};
pub use self::tally::Reconciliation;
use self::tally::Tally;
pub use crate::comparison::{Comparison, ComparisonCounts};
use crate::export::Coverage;
use crate::network::Network;
use crate::range::{Range, RangeReader};
use crate::statement::{StatementReader, find_default_first_slot, list_unsigned_transfers};
pub use crate::totals::{POSITIONS_OUTPUT, Positions};
use crate::verify::{SavedSlot, is_void_at_read_validator};

/// Returns the checkpoint of a run on the statement of `member`, or else on blocks, and what an
/// interrupted run has counted. `range` then starts after that.
async fn resume_progress(
    network: &Network,
    member: Option<MemberId>,
    range: &mut Range,
    comparison: &Option<Comparison<'_>>,
) -> Result<(CheckpointFile, Progress)> {
    let source = comparison
        .is_none()
        .then(|| format!("validators {member:?}"));
    let genesis = network.verifier.get_genesis();
    let checkpoint = CheckpointFile::new(&network.state_directory, genesis, source, *range);
    let Some((progress, saved_slot)) = checkpoint.load_progress::<SavedSlot>() else {
        return Ok((checkpoint, Progress::default()));
    };
    if is_void_at_read_validator(network, saved_slot).await? {
        return Err(checkpoint.reject_progress());
    }
    range.from_slot = Some(saved_slot.get_slot().next());
    Ok((checkpoint, progress))
}

/// Ends a compared range that has no end at a current slot, since the tip of a validator that lags
/// would make a paid row `missing`.
async fn close_compared_range(
    client: &Client,
    mut range: Range,
    comparison: &Option<Comparison<'_>>,
) -> Result<Range> {
    if comparison.is_some() && range.to_slot.is_none() && range.to_time.is_none() {
        let slot = client.wait_for_current_slot().await;
        range.to_slot = Some(slot.context("--compare needs a current slot, or --to or --to-time")?);
    }
    Ok(range)
}

/// Totals the applied transfers of `range`. Memory does not depend on the length of the range.
pub async fn reconcile_range(
    network: &Network,
    range: Range,
    comparison: Option<Comparison<'_>>,
) -> Result<Reconciliation> {
    let client = network.start_client()?;
    let mut range = close_compared_range(&client, range, &comparison).await?;
    let (mut checkpoint, progress) =
        resume_progress(network, None, &mut range, &comparison).await?;
    let mut reader = RangeReader::open(&client, range).await?;
    let (mut tally, mut previous) = (Tally::new(progress, comparison), None);
    while let Some(block) = reader.read_block().await? {
        // A save precedes a block, so that the rest of the range is never empty.
        if let Some(previous) = previous.replace(SavedSlot::from_block(&block)) {
            checkpoint.save_if_due(block.link.slot, &tally.progress, || previous);
        }
        if range.contains_timestamp(&block) {
            tally.add_block(&block)?;
        }
    }
    checkpoint.remove_file();
    tally.finish_reconciliation(&network.get_configuration())
}

/// Like [`reconcile_range`], but only the position of `member` is complete. It reads that member's
/// statement. Slots of protocol version 1 and compared rows between other members need the blocks.
pub async fn reconcile_member(
    network: &Network,
    member: MemberId,
    range: Range,
    comparison: Option<Comparison<'_>>,
) -> Result<Reconciliation> {
    if comparison
        .as_ref()
        .is_some_and(|comparison| !comparison.is_within_statement(member))
    {
        let result = reconcile_range(network, range, comparison).await;
        return result.with_context(|| {
            format!("rows without member {member} are compared with whole blocks")
        });
    }
    let client = network.start_client()?;
    let mut range = close_compared_range(&client, range, &comparison).await?;
    if let Some(slot) = find_default_first_slot(&network.get_configuration(), range)
        && let Err(Error::Unauthorized { .. }) = client.get_certified_block(Slot(1)).await
    {
        print_diagnostic!(
            "the range starts at slot {slot}, the first of protocol version 2; this certificate cannot read earlier transfers, which `delmora transfer status` looks up"
        );
        range.from_slot = Some(slot);
    }
    let (mut checkpoint, progress) =
        resume_progress(network, Some(member), &mut range, &comparison).await?;
    let mut reader = StatementReader::open(&client, member, range).await?;
    let mut next_part = match reader.read_part().await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NoStatement { .. })) => {
            let result = reconcile_range(network, range, comparison).await;
            return result.with_context(|| format!("{error}; whole blocks are read instead"));
        }
        result => result?,
    };
    let (earlier, mut previous) = (progress.coverage, None);
    let combine_coverage = |later: Coverage| Coverage {
        slots: (earlier.slots.zip(later.slots))
            .map(|(earlier, later)| (earlier.0, later.1))
            .or(later.slots),
        applied_count: earlier.applied_count + later.applied_count,
        ..later
    };
    let mut tally = Tally::new(progress, comparison);
    while let Some(part) = next_part {
        if let Some(previous) = previous {
            let next_slot = SavedSlot::get_slot(previous).next();
            checkpoint.save_if_due(next_slot, &tally.progress, || previous);
        }
        for slot in reader.select_slots(&part) {
            let transfers = list_unsigned_transfers(slot);
            let slot_and_time = (slot.slot, slot.timestamp_ms);
            tally.add_slot(slot_and_time, transfers.iter().map(Transfer::as_ref))?;
        }
        tally.progress.coverage = combine_coverage(reader.coverage);
        previous = SavedSlot::from_proof(&part.last_slot_proof);
        next_part = reader.read_part().await?;
    }
    checkpoint.remove_file();
    tally.progress.coverage = combine_coverage(reader.coverage);
    tally.finish_reconciliation(&network.get_configuration())
}
