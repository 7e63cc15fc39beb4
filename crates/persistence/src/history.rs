//! Connects sync to the ledger: what peers read from it, and what is restored into it (R10-R12).

use std::sync::Arc;

use delmora_core::message::{SyncContent, SyncPayload, SyncReply, SyncRequest};
use delmora_core::{CheckScope, GapReport, History, Message, Restoration, build_sync_reply};
use delmora_storage::{LedgerReader, Result};
use delmora_types::{
    Assertion, ChainState, FinalizedBlock, Hash, Parameters, PermanentRecord, PostDatedTimes, Slot,
    SlotCommitment,
};

/// The history in a ledger. Storage itself reports why a read fails.
pub struct LedgerHistory<'a> {
    pub reader: &'a LedgerReader,
    /// A reply ends before the first slot that this rejects.
    pub may_read: &'a dyn Fn(Slot) -> bool,
}

/// The encoding of a [`Message::SyncReply`].
pub struct EncodedReply {
    pub bytes: Vec<u8>,
    /// Whether its payload is [`SyncPayload::Unavailable`].
    pub is_unavailable: bool,
}

fn encode_reply(id: u64, payload: SyncPayload) -> EncodedReply {
    EncodedReply {
        is_unavailable: payload == SyncPayload::Unavailable,
        bytes: borsh::to_vec(&Message::SyncReply(SyncReply { id, payload }))
            .expect("sequence lengths fit in u32"),
    }
}

impl LedgerHistory<'_> {
    /// Encodes the result of [`build_sync_reply`]. A block for range sync is passed on as it is
    /// stored, since its recipient checks every hash.
    pub fn encode_sync_reply(
        &self,
        request: &SyncRequest,
        parameters: &Parameters,
    ) -> EncodedReply {
        if (request.content, request.slot_count) != (SyncContent::CertifiedBlocks, 1) {
            return encode_reply(
                request.id,
                build_sync_reply(request, self, parameters).payload,
            );
        }
        let mut prefix = encode_reply(request.id, SyncPayload::CertifiedBlocks(Vec::new())).bytes;
        let block_count = prefix
            .last_chunk_mut()
            .expect("an empty list is its length");
        *block_count = 1_u32.to_le_bytes();
        let bytes = (self.get_reader(request.last))
            .and_then(|reader| reader.read_certified_bytes(request.last, &prefix).ok());
        match bytes {
            Some(bytes) => EncodedReply {
                bytes,
                is_unavailable: false,
            },
            None => encode_reply(request.id, SyncPayload::Unavailable),
        }
    }

    fn get_reader(&self, slot: Slot) -> Option<&LedgerReader> {
        (self.may_read)(slot).then_some(self.reader)
    }
}

impl History for LedgerHistory<'_> {
    fn read_block(&self, slot: Slot) -> Option<FinalizedBlock> {
        self.get_reader(slot)?
            .read_block(slot)
            .ok()
            .map(Arc::unwrap_or_clone)
    }

    fn read_commitment(&self, slot: Slot) -> Option<(Hash, SlotCommitment)> {
        let summary = self.get_reader(slot)?.read_summary(slot).ok()?;
        let commitment = SlotCommitment {
            parent_chain_hash: summary.parent_chain_hash,
            window_start_ms: summary.link.window_start_ms,
            summary: summary.execution?,
        };
        Some((summary.certificate.block_hash, commitment))
    }

    fn read_chain_hash(&self, slot: Slot) -> Option<Hash> {
        Some(self.get_reader(slot)?.read_link(slot).ok()?.chain_hash)
    }

    fn read_permanent_records(&self, last_number: u64) -> Option<Vec<Arc<PermanentRecord>>> {
        self.reader.read_permanent_records(last_number).ok()
    }

    fn get_state(&self) -> Arc<ChainState> {
        self.reader.get_state()
    }

    fn read_saved_state(&self, slot: Slot) -> Option<Arc<ChainState>> {
        self.get_reader(slot)?.read_period_state(slot).ok()
    }
}

/// Returns what the ledger lacks, without I/O.
pub fn build_gap_report(reader: &LedgerReader) -> GapReport {
    let (last_slot, status) = (reader.get_last_slot(), reader.get_status());
    let has_unreadable_blocks = status.unreadable_segment_count > 0
        || status.is_unread
        || (status.last_cold_slot > Slot(0)
            && (status.cold_store).is_some_and(|store| store.is_failing()));
    GapReport {
        last_slot,
        gaps: reader.list_gaps(),
        has_all_history: status.missing_slot_count == 0
            && reader.list_missing_ranges().is_empty()
            && reader.get_log_statistics().missing_record_count == 0
            && !has_unreadable_blocks,
        verified_configuration: reader.get_verified_configuration(),
        post_dated_times: find_reportable_times(reader),
    }
}

fn find_reportable_times(reader: &LedgerReader) -> Option<PostDatedTimes> {
    if reader
        .get_state()
        .get_identity()?
        .get_post_dated_times()
        .is_some()
    {
        return None;
    }
    let local = reader.get_post_dated_times();
    local.unknown_through_ms.is_none().then_some(local.times)
}

/// Returns what the check of `assertion` would read, without I/O.
pub fn find_check_scope(reader: &LedgerReader, assertion: &Assertion) -> CheckScope {
    match reader.needs_history(assertion) {
        true => CheckScope::History,
        false => CheckScope::LiveIndex,
    }
}

/// Writes `restoration` into its gap. Permanent records then await [`LedgerReader::load_logged_entries`].
pub fn store_restoration(reader: &LedgerReader, restoration: &Restoration) -> Result<()> {
    match restoration {
        Restoration::Blocks(blocks) => reader.restore_blocks(blocks),
        Restoration::KeyLists {
            slots,
            live_from_ms,
            updates,
        } => reader.load_key_lists(slots.clone(), *live_from_ms, updates),
        Restoration::PermanentRecords {
            last_number,
            records,
        } => reader.restore_permanent_records(*last_number, records),
    }
}
