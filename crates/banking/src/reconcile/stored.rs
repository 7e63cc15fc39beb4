//! Totals an archive or an export, offline.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use delmora_client::ProofVerifier;
use delmora_types::governance::ConfigurationProof;
use delmora_types::{FinalizedBlock, Hash, Slot};
use futures_util::FutureExt;

use super::checkpoint::{CheckpointFile, Progress};
use super::tally::{Reconciliation, Tally};
use crate::comparison::Comparison;
use crate::output::create_progress_bar;
use crate::range::{Range, search_first_slot};
use crate::time::TimeMs;
use crate::verify::{Archive, ChainReader, ChainSource, ReadPosition, SavedSlot, Storage};

/// The result of [`reconcile_source`].
pub struct StoredReconciliation {
    /// The totals, all of proved outcomes.
    pub reconciliation: Reconciliation,
    /// The last block that was read, for [`crate::verify::confirm_saved_slots`].
    pub last_saved_slot: Option<SavedSlot>,
    /// The last slot of an archive, if the range has no end. No anchor proves its last window, which is not counted.
    pub unproved_last_slot: Option<Slot>,
}

/// What the blocks so far show about the ends of the range.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Bounds {
    /// The slot with which reading began.
    first_slot: Slot,
    /// Whether no earlier slot can be in the range.
    is_start_covered: bool,
    /// No later slot is in the range.
    last_slot: Option<Slot>,
}

impl Bounds {
    fn observe_block(&mut self, block: &FinalizedBlock, range: Range, window: u64) {
        let header = block.block.get_header();
        // No block is stamped above one that follows it by a window or more (S5).
        self.is_start_covered |= header.slot.next() >= self.first_slot + window
            && Some(TimeMs(header.timestamp_ms)) < range.from_time;
        self.last_slot = range.narrow_last_slot(self.last_slot, block, window);
    }

    /// Requires that the proved blocks through `proved_slot` include all of `range`.
    fn check_coverage(&self, range: Range, proved_slot: Slot) -> Result<()> {
        let slots = format!("its proved slots are {} to {proved_slot}", self.first_slot);
        ensure!(
            self.is_start_covered,
            "{slots}, and earlier ones can be in the range; omit --from and --from-time to start with its first block"
        );
        ensure!(
            self.last_slot.is_none_or(|slot| slot <= proved_slot),
            "{slots}, and later ones can be in the range; omit --to and --to-time to end with its last proved block"
        );
        ensure!(
            range.from_slot.is_none_or(|slot| slot <= proved_slot),
            "{slots}, and --from is after them"
        );
        Ok(())
    }
}

/// The block with which a run resumes. Its proof also covers the saved totals, through `parent_chain_hash`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor {
    position: ReadPosition,
    parent_chain_hash: Hash,
    bounds: Bounds,
    configuration_proofs: Vec<ConfigurationProof>,
}

/// Returns a slot before which no block of `archive` is in `range`.
fn find_start(archive: &Archive, verifier: &ProofVerifier, range: Range) -> Result<Slot> {
    let from_slot = range.from_slot.unwrap_or(Slot(1));
    let Some(from_time) = range.from_time else {
        return Ok(from_slot);
    };
    let is_before = async |slot| {
        let block = (archive.read_block)(slot).with_context(|| format!("slot {slot}"))?;
        ensure!(block.link.slot == slot, "slot {slot} holds another block");
        // An uncertified timestamp could hide blocks. An earlier start is always safe.
        Ok(block.block.get_header().timestamp_ms < from_time.0
            && verifier.verify_block(&block).is_ok())
    };
    let window = verifier.get_genesis().get_parameters().window;
    let search = search_first_slot(archive.last_slot, window, is_before).now_or_never();
    Ok(search.expect("no read is asynchronous")?.max(from_slot))
}

/// Like [`super::reconcile_range`], for stored blocks and on all cores. A bound of `range` that
/// `source` does not provably cover is an error. `verifier` needs the configurations of an archive
/// unless it is read from slot 1.
pub fn reconcile_source(
    verifier: &Arc<ProofVerifier>,
    source: ChainSource,
    range: Range,
    comparison: Option<Comparison<'_>>,
    state_directory: &Path,
) -> Result<StoredReconciliation> {
    range.check_order()?;
    let parameters = verifier.get_genesis().get_parameters();
    let (archive, identity) = match &source.storage {
        Storage::Archive(archive) => {
            let path = std::path::absolute(&source.path)?;
            (Some(archive.clone()), Some(format!("archive {path:?}")))
        }
        Storage::Export(file) => (None, file.describe_version()),
    };
    let identity = identity.filter(|_| comparison.is_none());
    let mut checkpoint =
        CheckpointFile::new(state_directory, verifier.get_genesis(), identity, range);
    let anchored_slot =
        (archive.as_ref()).map(|archive| archive.last_slot.saturating_sub(parameters.window));
    let (progress, mut reader, mut bounds) = match checkpoint.load_progress::<Cursor>() {
        Some((progress, cursor)) => {
            if anchored_slot.is_some_and(|slot| slot < cursor.position.slot) {
                return Err(checkpoint.reject_progress());
            }
            verifier.add_proofs(&cursor.configuration_proofs)?;
            let reader = ChainReader::open(source, verifier, cursor.position)?;
            let parent_chain_hash = reader.current.as_ref().map(|block| block.parent_chain_hash);
            if parent_chain_hash != Some(cursor.parent_chain_hash) {
                return Err(checkpoint.reject_progress());
            }
            (progress, reader, cursor.bounds)
        }
        None => {
            let start = (archive.as_ref()).map(|archive| find_start(archive, verifier, range));
            let position = ReadPosition::from_slot(start.transpose()?.unwrap_or(Slot(1)));
            let reader = ChainReader::open(source, verifier, position)?;
            let first_slot = reader.position.slot;
            let bounds = Bounds {
                first_slot,
                is_start_covered: archive.is_some()
                    || first_slot <= range.from_slot.unwrap_or(Slot(1))
                    || range.from_slot.is_none() && range.from_time.is_none(),
                last_slot: range.find_last_slot(parameters),
            };
            (Progress::default(), reader, bounds)
        }
    };
    if let Some(slot) = anchored_slot.filter(|_| range.to_time.is_none()) {
        let bounds = Bounds {
            first_slot: Slot(1),
            ..bounds
        };
        bounds.check_coverage(range, slot)?;
    }
    let get_last_slot = |bounds: &Bounds| bounds.last_slot.into_iter().chain(anchored_slot).min();
    let slot_count = get_last_slot(&bounds).unwrap_or_default().0;
    let bar = create_progress_bar(slot_count.saturating_sub(bounds.first_slot.0 - 1), "slots");
    let mut tally = Tally::new(progress, comparison);
    while let Some(block) = &reader.current {
        let slot = block.link.slot;
        if get_last_slot(&bounds).is_none_or(|last_slot| slot <= last_slot) {
            if let Some(position) = reader.get_resume_position() {
                checkpoint.save_if_due(slot, &tally.progress, || Cursor {
                    position: position.clone(),
                    parent_chain_hash: block.parent_chain_hash,
                    bounds,
                    configuration_proofs: verifier.list_proofs(0),
                });
            }
            bounds.observe_block(block, range, parameters.window);
            if range.contains_header(block.block.get_header()) {
                tally.add_block(block)?;
            }
            bar.set_position(slot.0 - bounds.first_slot.0);
        } else if archive.is_some() && Some(reader.report.proved_slot) >= get_last_slot(&bounds) {
            break;
        }
        reader.read_next_block()?;
    }
    checkpoint.remove_file();
    bounds.check_coverage(range, anchored_slot.unwrap_or(reader.report.proved_slot))?;
    let mut omitted_headers = reader.position.omitted_headers.iter();
    if let Some(header) = omitted_headers.find(|header| range.contains_header(header)) {
        ensure!(
            !range.has_bounds(),
            "it omits slot {}, which is in the range; give no range to total the blocks that it has",
            header.slot
        );
    }
    Ok(StoredReconciliation {
        reconciliation: tally.finish_reconciliation(&verifier.get_configuration())?,
        last_saved_slot: reader.report.last_saved_slot,
        unproved_last_slot: (archive.filter(|_| bounds.last_slot.is_none()))
            .map(|archive| archive.last_slot),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another layout needs another `FORMAT_DOMAIN`, or an upgrade could resume with misread totals.
    #[test]
    fn a_checkpoint_of_release_0_5_0_is_read() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/samples/reconcile-v1.checkpoint"
        );
        let file = CheckpointFile::from_path(Some(path.into()));
        let (progress, cursor) = file.load_progress::<Cursor>().unwrap();
        let totals = progress.positions.describe_gross_totals().concat();
        assert!(
            totals.contains("EUR 23742794492753759.03 in 334257 transfers"),
            "{totals}"
        );
        assert_eq!(progress.coverage.applied_count, 334_557);
        assert_eq!(cursor.position.slot, Slot(809));
        assert_eq!(cursor.configuration_proofs.len(), 1);
    }
}
