//! Verifies the content of one gap, newest slot first: each slot's chain hash proves it and its
//! parent's (R12). The permanent log is verified in the same way, by its record numbers and its own
//! hashes. Nothing here depends on who supplied the content.

use delmora_types::{
    ChainState, Configuration, FinalizedBlock, Gap, GapContent, Hash, IndexUpdate, PermanentRecord,
    Slot,
};

use crate::message::{KeyList, SyncContent, SyncPayload};
use crate::{Config, Mutation, Restoration};

/// What the verification of a gap depends on.
#[derive(Clone, Copy)]
pub struct GapRules<'a> {
    pub config: &'a Config,
    /// The latest configuration that is known to be in force.
    pub configuration: &'a Configuration,
    pub state: &'a ChainState,
}

impl GapRules<'_> {
    /// Returns the gaps of the index to fill next: those of key lists, each within one protocol
    /// version, and without any those of the permanent log.
    pub fn select_index_gaps(&self, gaps: &[Gap]) -> Vec<Gap> {
        let last_version_1_slot = self.configuration.get_last_version_1_slot();
        let key_list_gaps = (gaps.iter())
            .filter(|gap| matches!(gap.content, GapContent::KeyLists { .. }))
            .map(|gap| match gap.last > last_version_1_slot {
                true => Gap {
                    first: gap.first.max(last_version_1_slot.next()),
                    ..*gap
                },
                false => *gap,
            });
        let mut selected = Vec::from_iter(key_list_gaps);
        if selected.is_empty() {
            selected
                .extend((gaps.iter()).filter(|gap| gap.content == GapContent::PermanentRecords));
        }
        selected
    }

    /// Returns what to request for `gap`.
    pub fn select_content(&self, gap: &Gap) -> SyncContent {
        match gap.content {
            // The chain hash of a version 1 slot covers its keys only through its block.
            GapContent::KeyLists { .. }
                if gap.last > self.configuration.get_last_version_1_slot() =>
            {
                SyncContent::KeyLists {
                    live_from_ms: self.get_live_from_ms(gap),
                }
            }
            GapContent::PermanentRecords => SyncContent::PermanentRecords,
            _ => SyncContent::FinalizedBlocks,
        }
    }

    /// Returns the `retain_until_ms` from which the key lists of `gap` must be complete.
    fn get_live_from_ms(&self, gap: &Gap) -> u64 {
        match gap.content {
            _ if self.config.is_mutated(Mutation::OmitKeyListsByLedgerTime) => {
                self.state.get_next_start_ms()
            }
            GapContent::KeyLists { live_from_ms } => live_from_ms,
            _ => 0,
        }
    }

    /// Returns the chain hash before the descending `blocks`, if that after them is `chain_hash`.
    fn verify_blocks(&self, blocks: &[FinalizedBlock], chain_hash: Hash) -> Option<Hash> {
        blocks.iter().try_fold(chain_hash, |chain_hash, block| {
            (block.link.chain_hash == chain_hash || self.config.is_mutated(Mutation::SkipGapCheck))
                .then_some(block.parent_chain_hash)
        })
    }

    /// Like [`Self::verify_blocks`]. It also requires that no live updates were left out.
    fn verify_key_lists(
        &self,
        lists: &[KeyList],
        live_from_ms: u64,
        chain_hash: Hash,
    ) -> Option<Hash> {
        lists.iter().try_fold(chain_hash, |chain_hash, list| {
            let is_complete = !list.updates.is_empty()
                || !list.has_live_updates(live_from_ms)
                || self.config.is_mutated(Mutation::AcceptOmittedKeyList);
            (is_complete && list.commitment.compute_chain_hash(list.block_hash) == chain_hash)
                .then_some(list.commitment.parent_chain_hash)
        })
    }

    /// Like [`Self::verify_blocks`].
    fn verify_records(&self, records: &[PermanentRecord], hash: Hash) -> Option<Hash> {
        (records.first()?.compute_log().head == hash
            || self.config.is_mutated(Mutation::SkipPermanentRecordCheck))
        .then_some(records.last()?.previous.head)
    }

    /// Returns whether no version 2 slot through that of `list` wrote a live entry. None is stamped
    /// above `window_start_ms`, and an entry outlives its block by at most two windows.
    fn is_before_live_slots(&self, list: &KeyList, live_from_ms: u64) -> bool {
        let window_count =
            2 - u64::from(self.config.is_mutated(Mutation::FetchOneWindowOfKeyLists));
        let window_ms = (self.configuration.get_parameters()).get_deduplication_window_ms();
        (list.commitment.window_start_ms).saturating_add(window_count * window_ms) < live_from_ms
    }
}

/// Combines consecutive payloads at the end of a gap into one [`Restoration`].
pub struct GapVerifier<'a> {
    rules: GapRules<'a>,
    /// The slots that no accepted payload supplies. It is empty once `last` is below `first`.
    pub remainder: Gap,
    /// The chain hash of `remainder.last`.
    pub chain_hash: Hash,
    /// The last slot of the first payload.
    last: Slot,
    blocks: Vec<FinalizedBlock>,
    updates: Vec<IndexUpdate>,
    records: Vec<PermanentRecord>,
}

impl<'a> GapVerifier<'a> {
    /// `chain_hash` is the proved one of `gap.last`.
    pub fn new(rules: GapRules<'a>, gap: Gap, chain_hash: Hash) -> Self {
        Self {
            rules,
            remainder: gap,
            chain_hash,
            last: gap.last,
            blocks: Vec::new(),
            updates: Vec::new(),
            records: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.remainder.last < self.remainder.first
    }

    /// Adds `payload` if it ends the remainder, and returns whether it does. It must answer a request
    /// for [`GapRules::select_content`], and have passed [`SyncPayload::check_hashes`] and the checks of its blocks.
    pub fn accept_payload(&mut self, payload: &SyncPayload) -> bool {
        let (rules, chain_hash) = (self.rules, self.chain_hash);
        let verified = match payload {
            SyncPayload::FinalizedBlocks(blocks) => {
                rules.verify_blocks(blocks, chain_hash).map(|parent| {
                    self.blocks.extend_from_slice(blocks);
                    (parent, blocks.len() as u64)
                })
            }
            SyncPayload::KeyLists(lists) => {
                let live_from_ms = rules.get_live_from_ms(&self.remainder);
                (rules.verify_key_lists(lists, live_from_ms, chain_hash)).map(|parent| {
                    (lists.iter()).for_each(|list| self.updates.extend_from_slice(&list.updates));
                    let is_dead = |list| rules.is_before_live_slots(list, live_from_ms);
                    match lists.last().is_some_and(is_dead) {
                        true => (parent, u64::MAX),
                        false => (parent, lists.len() as u64),
                    }
                })
            }
            SyncPayload::PermanentRecords(records) => {
                rules.verify_records(records, chain_hash).map(|previous| {
                    self.records.extend_from_slice(records);
                    (previous, records.len() as u64)
                })
            }
            _ => unreachable!("a payload matches its request"),
        };
        let Some((parent_chain_hash, slot_count)) = verified else {
            return false;
        };
        let gap = &mut self.remainder;
        gap.last = (gap.last.saturating_sub(slot_count)).max(Slot(gap.first.0 - 1));
        self.chain_hash = parent_chain_hash;
        true
    }

    /// Returns the content of the accepted payloads, or `None` if there is none.
    pub fn into_restoration(mut self) -> Option<Restoration> {
        let slots = self.remainder.last.next()..=self.last;
        (!slots.is_empty()).then(|| match self.remainder.content {
            GapContent::Blocks => {
                self.blocks.reverse();
                Restoration::Blocks(self.blocks)
            }
            GapContent::PermanentRecords => Restoration::PermanentRecords {
                last_number: self.last.0,
                records: self.records,
            },
            GapContent::LoggedEntries => unreachable!("storage fills this gap by itself"),
            GapContent::KeyLists { live_from_ms } => {
                let parameters = self.rules.configuration.get_parameters();
                let blocks = self.blocks.iter();
                (self.updates)
                    .extend(blocks.flat_map(|block| block.list_index_updates(parameters)));
                Restoration::KeyLists {
                    slots,
                    live_from_ms,
                    updates: self.updates,
                }
            }
        })
    }
}
