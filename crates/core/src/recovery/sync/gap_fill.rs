//! Fills one gap, newest slot first: each slot's chain hash proves it and its parent's (R12).
//! The permanent log is filled in the same way, by its record numbers and its own hashes.

use delmora_types::{FinalizedBlock, Gap, GapContent, Hash, IndexUpdate, PermanentRecord, Slot};

use super::chain_hash_query::ChainHashQuery;
use super::download::{Download, WindowLimits};
use crate::context::Context;
use crate::message::{KeyList, SyncContent, SyncPayload, SyncRequest};
use crate::outbox::Outbox;
use crate::{Mutation, Restoration};

/// The pieces that one [`Restoration`] combines.
const MAX_RESTORED_PIECE_COUNT: usize = 4;

pub(super) struct GapFill {
    /// It outlives a gap, so that peers' failures are remembered.
    pub download: Download,
    /// The slots that remain, and the chain hash of the last of them.
    pub remainder: Option<(Gap, ChainHashQuery)>,
}

/// Returns the `retain_until_ms` from which the key lists of `gap` must be complete.
fn get_live_from_ms(context: &Context, gap: &Gap) -> u64 {
    match gap.content {
        _ if context
            .config
            .is_mutated(Mutation::OmitKeyListsByLedgerTime) =>
        {
            context.chain.state.get_next_start_ms()
        }
        GapContent::KeyLists { live_from_ms } => live_from_ms,
        _ => 0,
    }
}

/// Returns the chain hash before the descending `blocks`, if that after them is `chain_hash`.
fn verify_blocks(context: &Context, blocks: &[FinalizedBlock], chain_hash: Hash) -> Option<Hash> {
    blocks.iter().try_fold(chain_hash, |chain_hash, block| {
        (block.link.chain_hash == chain_hash || context.config.is_mutated(Mutation::SkipGapCheck))
            .then_some(block.parent_chain_hash)
    })
}

/// Like [`verify_blocks`]. It also requires that no live updates were left out.
fn verify_key_lists(
    context: &Context,
    lists: &[KeyList],
    live_from_ms: u64,
    chain_hash: Hash,
) -> Option<Hash> {
    lists.iter().try_fold(chain_hash, |chain_hash, list| {
        let is_complete = !list.updates.is_empty()
            || !list.has_live_updates(live_from_ms)
            || context.config.is_mutated(Mutation::AcceptOmittedKeyList);
        (is_complete && list.commitment.compute_chain_hash(list.block_hash) == chain_hash)
            .then_some(list.commitment.parent_chain_hash)
    })
}

/// Like [`verify_blocks`]. The ingress has checked the hashes between the `records`.
fn verify_records(context: &Context, records: &[PermanentRecord], hash: Hash) -> Option<Hash> {
    (records.first()?.compute_log().head == hash
        || context
            .config
            .is_mutated(Mutation::SkipPermanentRecordCheck))
    .then_some(records.last()?.previous.head)
}

/// Returns whether no version 2 slot through that of `list` wrote a live entry. None is stamped
/// above `window_start_ms`, and an entry outlives its block by at most two windows.
fn is_before_live_slots(context: &Context, list: &KeyList, live_from_ms: u64) -> bool {
    let window_count = 2 - u64::from(
        context
            .config
            .is_mutated(Mutation::FetchOneWindowOfKeyLists),
    );
    let max_retention_ms = window_count * context.get_parameters().get_deduplication_window_ms();
    list.commitment
        .window_start_ms
        .saturating_add(max_retention_ms)
        < live_from_ms
}

impl GapFill {
    pub fn new(seed: u64, limits: WindowLimits) -> Self {
        Self {
            download: Download::new(seed, limits),
            remainder: None,
        }
    }

    /// Returns whether `gap` is the remainder, except for a few slots that storage filled by itself.
    pub fn is_filling(&self, gap: &Gap) -> bool {
        self.remainder.as_ref().is_some_and(|(remainder, _)| {
            // Storage rebuilds the permanent log from its oldest missing record.
            let has_same_start =
                remainder.first == gap.first || gap.content == GapContent::PermanentRecords;
            remainder.content == gap.content
                && has_same_start
                && (gap.last..=gap.last + SyncRequest::MAX_SLOT_COUNT).contains(&remainder.last)
        })
    }

    /// Takes a chain hash that storage found after the fill began, since `f + 1` peers may not know it.
    pub fn adopt_chain_hash(&mut self, gap: &Gap) {
        let is_waiting =
            (self.remainder.as_ref()).is_some_and(|(_, query)| query.chain_hash.is_none());
        if is_waiting && gap.last_chain_hash.is_some() {
            self.stop_filling();
            self.start_filling(*gap);
        }
    }

    pub fn stop_filling(&mut self) {
        self.remainder = None;
        self.download.retain_pieces(|_| false);
    }

    /// A gap of key lists must be within one protocol version.
    pub fn start_filling(&mut self, gap: Gap) {
        let mut query = ChainHashQuery::new(self.download.create_request_id(), gap.last);
        query.chain_hash = gap.last_chain_hash;
        self.remainder = Some((gap, query));
        self.download.has_record_numbers = gap.content == GapContent::PermanentRecords;
        self.download.add_range(gap.first, gap.last);
    }

    pub fn send_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        let mut content = SyncContent::FinalizedBlocks;
        if let Some((gap, query)) = &mut self.remainder {
            query.send_requests(context, outbox);
            content = match gap.content {
                // The chain hash of a version 1 slot covers its keys only through its block.
                GapContent::KeyLists { .. }
                    if gap.last > context.committee.get_last_version_1_slot() =>
                {
                    SyncContent::KeyLists {
                        live_from_ms: get_live_from_ms(context, gap),
                    }
                }
                GapContent::PermanentRecords => SyncContent::PermanentRecords,
                _ => content,
            };
        }
        self.download.send_requests(context, outbox, content);
    }

    /// Removes the newest slots that have arrived and are verified.
    pub fn take_restoration(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Restoration> {
        let (gap, query) = self.remainder.as_mut()?;
        let (chain_hash, last) = (query.chain_hash.as_mut()?, gap.last);
        let live_from_ms = get_live_from_ms(context, gap);
        let (mut blocks, mut updates) = (Vec::new(), Vec::<IndexUpdate>::new());
        let mut records = Vec::new();
        for _ in 0..MAX_RESTORED_PIECE_COUNT {
            let Some(payload) = self
                .download
                .get_first_payload()
                .filter(|_| gap.first <= gap.last)
            else {
                break;
            };
            let verified = match payload {
                SyncPayload::FinalizedBlocks(received) => {
                    verify_blocks(context, received, *chain_hash).map(|parent| {
                        blocks.extend_from_slice(received);
                        (parent, received.len() as u64)
                    })
                }
                SyncPayload::KeyLists(lists) => {
                    verify_key_lists(context, lists, live_from_ms, *chain_hash).map(|parent| {
                        lists
                            .iter()
                            .for_each(|list| updates.extend_from_slice(&list.updates));
                        let is_rest_dead = lists
                            .last()
                            .is_some_and(|list| is_before_live_slots(context, list, live_from_ms));
                        (
                            parent,
                            if is_rest_dead {
                                u64::MAX
                            } else {
                                lists.len() as u64
                            },
                        )
                    })
                }
                SyncPayload::PermanentRecords(received) => {
                    verify_records(context, received, *chain_hash).map(|previous_hash| {
                        records.extend_from_slice(received);
                        (previous_hash, received.len() as u64)
                    })
                }
                _ => unreachable!("a payload matches its request"),
            };
            let Some((parent_chain_hash, slot_count)) = verified else {
                self.download.reject_first_payload(context, outbox);
                break;
            };
            self.download.accept_first_payload();
            *chain_hash = parent_chain_hash;
            gap.last = gap
                .last
                .saturating_sub(slot_count)
                .max(Slot(gap.first.0 - 1));
        }
        let (slots, content) = (gap.last.next()..=last, gap.content);
        if gap.last < gap.first {
            self.stop_filling();
        }
        (!slots.is_empty()).then(|| match content {
            GapContent::Blocks => {
                blocks.reverse();
                Restoration::Blocks(blocks)
            }
            GapContent::PermanentRecords => Restoration::PermanentRecords {
                last_number: last.0,
                records,
            },
            GapContent::LoggedEntries => unreachable!("storage fills this gap by itself"),
            GapContent::KeyLists { live_from_ms } => {
                let parameters = context.get_parameters();
                updates.extend(
                    blocks
                        .iter()
                        .flat_map(|block| block.list_index_updates(parameters)),
                );
                Restoration::KeyLists {
                    slots,
                    live_from_ms,
                    updates,
                }
            }
        })
    }
}
