//! The steps of admission that precede the signature check. They change nothing.

use delmora_mempool::{Decision, Overload, PendingTable, Placement, Run, Selection};
use delmora_types::{ChainState, LocalPostDatedTimes, ReceiptPaths, Slot, TransferRef};

use super::candidate::{Admission, Candidate};
use super::copies::Copies;
use super::validity::check_transfer;
use super::waiter::Waiter;
use crate::backend::ChainReader;
use crate::chain::Chain;

/// A candidate on its way through admission.
pub(super) struct ScreenedCandidate<'a> {
    /// Each with the index of its first element, in any order.
    pub admissions: Vec<(usize, Admission)>,
    /// The run, if it has transfers that await their signature check.
    pub unverified: Option<(&'a Run, Selection)>,
    /// The unverified transfers whose bodies are finalized, by ascending index.
    pub copies: Vec<(usize, Slot, ReceiptPaths)>,
}

impl<'a> ScreenedCandidate<'a> {
    pub fn add_placements(&mut self, run: &Run, placements: Vec<Placement<Waiter>>) {
        self.admissions
            .extend(placements.into_iter().map(|placement| {
                let first_index = placement.indexes.start;
                (first_index, Admission::from_placement(run, placement))
            }));
    }

    /// Answers the copies that have passed the signature check, and removes them from `unverified`.
    pub fn answer_copies(&mut self) {
        let Some((run, verified)) = &mut self.unverified else {
            return;
        };
        let copies = std::mem::take(&mut self.copies);
        let answered = *verified & Selection::from_iter(copies.iter().map(|copy| copy.0));
        *verified = *verified - answered;
        for (index, slot, paths) in copies.into_iter().filter(|copy| answered.contains(copy.0)) {
            let transfer = (run.get_transfer(index).get_key(), paths);
            match self.admissions.last_mut() {
                Some((first_index, Admission::Finalized(last_slot, transfers)))
                    if (*last_slot, *first_index + transfers.len()) == (slot, index) =>
                {
                    transfers.push(transfer)
                }
                _ => (self.admissions).push((index, Admission::Finalized(slot, vec![transfer]))),
            }
        }
    }

    /// Iterates over the transfers whose signatures stand for all the unverified ones, with the indexes
    /// that each stands for.
    pub fn iter_signatures(&self) -> impl Iterator<Item = (TransferRef<'a>, Selection)> + use<'a> {
        self.unverified.into_iter().flat_map(|(run, selection)| {
            let is_bundle = run.get_transfer(0).get_bundle().is_some();
            let indexes = selection
                .iter()
                .take(if is_bundle { 1 } else { usize::MAX });
            indexes.map(move |index| match is_bundle {
                true => (run.get_transfer(index), selection),
                false => (run.get_transfer(index), Selection::from_iter([index])),
            })
        })
    }

    /// Returns the admissions in the order of their elements.
    pub fn into_admissions(mut self) -> impl Iterator<Item = Admission> {
        self.admissions.sort_unstable_by_key(|(index, _)| *index);
        self.admissions.into_iter().map(|(_, admission)| admission)
    }
}

/// What all candidates of one job are checked against.
pub(super) struct Screener<'a> {
    pub table: &'a PendingTable<Waiter>,
    pub chain: &'a Chain,
    pub reader: &'a dyn ChainReader,
    pub tip: &'a ChainState,
    pub now_ms: u64,
    pub post_dated_times: LocalPostDatedTimes,
}

impl Screener<'_> {
    /// With `is_late`, the transfers that would need a signature check are refused.
    pub fn screen_candidate<'a>(
        &self,
        candidate: &'a Candidate,
        copies: &Copies,
        is_late: bool,
    ) -> ScreenedCandidate<'a> {
        let mut screened = ScreenedCandidate {
            admissions: Vec::with_capacity(1),
            unverified: None,
            copies: Vec::new(),
        };
        let run = match candidate.decide_early() {
            Ok(admission) => {
                screened.admissions.push((0, admission));
                return screened;
            }
            Err(run) => run,
        };
        let finalized = self.find_finalized_copies(run, &mut screened.admissions);
        let copied = (run.select_all() - finalized).filter(|index| {
            let copy = (!copies.is_empty())
                .then(|| {
                    copies.find_copy(
                        run.get_transfer(index).get_key(),
                        &run.get_body_hashes()[index],
                    )
                })
                .flatten();
            copy.map(|(slot, paths)| screened.copies.push((index, slot, paths)))
                .is_some()
        });
        let valid = (run.select_all() - finalized - copied).filter(|index| {
            let transfer = run.get_transfer(index);
            check_transfer(self.tip, self.now_ms, &self.post_dated_times, transfer)
                .map_err(|refusal| screened.admissions.push((index, refusal)))
                .is_ok()
        });
        let (mut placements, unverified) = self.table.screen_run(run, valid);
        let unverified = unverified | copied;
        if is_late {
            placements.extend(unverified.iter_ranges().map(|indexes| Placement {
                indexes,
                decision: Decision::Refused(Overload::Verification),
            }));
        } else if !unverified.is_empty() {
            screened.unverified = Some((run, unverified));
        }
        screened.add_placements(run, placements);
        screened
    }

    /// Answers the exact copies of transfers in the cached block that holds the first of `run`, and
    /// returns their indexes. That block's validators have checked their signatures.
    fn find_finalized_copies(
        &self,
        run: &Run,
        admissions: &mut Vec<(usize, Admission)>,
    ) -> Selection {
        let entries = (self.reader).find_cached_entries(&[run.get_transfer(0).get_key()]);
        let slot = entries
            .and_then(|entries| entries[0])
            .map(|entry| entry.slot);
        let Some(recent) = slot.and_then(|slot| self.chain.get_recent_block(slot)) else {
            return Selection::default();
        };
        let (receipts, mut block_indexes) = (recent.get_receipts(), Vec::new());
        let found = run.select_all().filter(|index| {
            let block_index = receipts.find_applied_copy(run.get_transfer(index));
            block_indexes.extend(block_index);
            block_index.is_some()
        });
        let mut all_paths = receipts.build_all_paths(&block_indexes).into_iter();
        admissions.extend(found.iter_ranges().map(|indexes| {
            let keys = (indexes.clone()).map(|index| run.get_transfer(index).get_key());
            let transfers = keys.zip(&mut all_paths).collect();
            let admission = Admission::Finalized(recent.block.link.slot, transfers);
            (indexes.start, admission)
        }));
        found
    }
}
