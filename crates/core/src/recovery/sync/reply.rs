//! Builds the reply to a [`SyncRequest`]. Drivers run it off the consensus thread.

use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::BorshSerialize;
use delmora_types::size_limits::MessageLimits;
use delmora_types::{
    CertifiedBlock, ChainSnapshot, ChainState, FinalizedBlock, Hash, Parameters, PermanentRecord,
    Slot, SlotCommitment,
};

use crate::message::{KeyList, SyncContent, SyncPayload, SyncReply, SyncRequest};

/// The message's tag and the reply's id.
const REPLY_PREFIX_BYTES: usize = 1 + size_of::<u64>();

/// A validator can read the state after at least one of this many consecutive slots.
pub(super) const MAX_SAVED_STATE_INTERVAL: u64 = 64;

/// A validator's finalized history. A method returns `None` for what it cannot read.
pub trait History {
    fn read_block(&self, slot: Slot) -> Option<FinalizedBlock>;

    /// Returns the block hash and the commitment of a version 2 slot.
    fn read_commitment(&self, slot: Slot) -> Option<(Hash, SlotCommitment)>;

    fn read_chain_hash(&self, slot: Slot) -> Option<Hash>;

    /// Returns record `last_number` of the permanent log and any number before it, oldest first.
    fn read_permanent_records(&self, last_number: u64) -> Option<Vec<Arc<PermanentRecord>>>;

    /// Returns the state after the last executed slot.
    fn get_state(&self) -> Arc<ChainState>;

    /// Returns the state after `slot` or a later one, below `slot + MAX_SAVED_STATE_INTERVAL`.
    fn read_saved_state(&self, slot: Slot) -> Option<Arc<ChainState>>;
}

/// Returns the default of `history.max_bytes_per_second`. A validator's link must carry the chain's
/// capacity anyway, and at that rate two servers outpace full blocks.
pub fn get_default_serving_rate(parameters: &Parameters) -> NonZeroU64 {
    /// Half of a 1 Gbit/s link.
    const MIN_BYTES_PER_SECOND: NonZeroU64 = NonZeroU64::new(64_000_000).unwrap();
    NonZeroU64::new(parameters.get_capacity_bytes_per_second() as u64)
        .map_or(MIN_BYTES_PER_SECOND, |rate| rate.max(MIN_BYTES_PER_SECOND))
}

/// Answers `request` from `history`.
pub fn build_sync_reply(
    request: &SyncRequest,
    history: &impl History,
    parameters: &Parameters,
) -> SyncReply {
    let payload = match request.content {
        SyncContent::CertifiedBlocks => {
            let read_block = |slot| {
                let FinalizedBlock {
                    block, certificate, ..
                } = history.read_block(slot)?;
                Some(CertifiedBlock { block, certificate })
            };
            read_items(request, parameters, read_block).map(SyncPayload::CertifiedBlocks)
        }
        SyncContent::FinalizedBlocks => {
            read_items(request, parameters, |slot| history.read_block(slot))
                .map(SyncPayload::FinalizedBlocks)
        }
        SyncContent::KeyLists { live_from_ms } => {
            let read_list = |slot| {
                let (block_hash, commitment) = history.read_commitment(slot)?;
                let mut list = KeyList {
                    block_hash,
                    commitment,
                    updates: Vec::new(),
                    salt: None,
                };
                if list.has_live_updates(live_from_ms) {
                    let block = history.read_block(slot)?;
                    list.updates = block.list_index_updates(parameters);
                    list.salt = block.find_index_salt(&list.updates).ok()?;
                }
                Some(list)
            };
            read_items(request, parameters, read_list).map(SyncPayload::KeyLists)
        }
        SyncContent::PermanentRecords => {
            let mut records = Vec::new();
            let read_record = |Slot(number)| {
                if records.is_empty() {
                    records = history.read_permanent_records(number)?;
                }
                records.pop().map(Arc::unwrap_or_clone)
            };
            read_items(request, parameters, read_record).map(SyncPayload::PermanentRecords)
        }
        SyncContent::State => read_state(request, history, parameters),
        SyncContent::Totals { part_index } => (history.read_saved_state(request.last))
            .filter(|state| state.get_link().slot == request.last)
            .and_then(|state| {
                state
                    .to_snapshot()
                    .take_totals()
                    .into_iter()
                    .nth(part_index as usize)
            })
            .map(SyncPayload::Totals),
        SyncContent::ChainHash => history
            .read_chain_hash(request.last)
            .map(SyncPayload::ChainHash),
    };
    SyncReply {
        id: request.id,
        payload: payload.unwrap_or(SyncPayload::Unavailable),
    }
}

/// A state that is too large is replaced by a saved one without its totals, which can be read again for
/// each part. Returns `None` while many scheduled amendments or a much larger next set make even that exceed
/// the limit of the configuration in force. The requester may know no later one.
fn read_state(
    request: &SyncRequest,
    history: &impl History,
    parameters: &Parameters,
) -> Option<SyncPayload> {
    let latest = history.get_state();
    // A request this far back is for a state that a certified header already anchors.
    let last_anchored =
        (latest.get_link().slot).saturating_sub(parameters.window + MAX_SAVED_STATE_INTERVAL);
    let read_saved_state = || history.read_saved_state(request.last);
    let saved = (request.last <= last_anchored)
        .then(read_saved_state)
        .flatten();
    let state = saved.as_ref().unwrap_or(&latest);
    build_state_payload(history, state, state.to_snapshot()).or_else(|| {
        let saved = saved.clone().or_else(read_saved_state)?;
        let mut snapshot = saved.to_snapshot();
        snapshot.take_totals();
        build_state_payload(history, &saved, snapshot)
    })
}

fn build_state_payload(
    history: &impl History,
    state: &ChainState,
    snapshot: ChainSnapshot,
) -> Option<SyncPayload> {
    let tip = history.read_block(state.get_link().slot)?;
    let payload = SyncPayload::State(snapshot, tip.into());
    let byte_count = borsh::object_length(&payload).expect("counting bytes cannot fail");
    let limits = MessageLimits::from_configuration(state.get_configuration());
    (REPLY_PREFIX_BYTES + byte_count <= limits.max_sync_bytes).then_some(payload)
}

/// Reads the newest requested slots that fit in a reply. Returns `None` if there is none.
fn read_items<T: BorshSerialize>(
    request: &SyncRequest,
    parameters: &Parameters,
    read_item: impl FnMut(Slot) -> Option<T>,
) -> Option<Vec<T>> {
    let (mut items, mut byte_count) = (Vec::new(), 0);
    for item in request.iter_slots().map_while(read_item) {
        byte_count += borsh::object_length(&item).expect("counting bytes cannot fail");
        if byte_count > SyncReply::get_max_bytes(parameters) && !items.is_empty() {
            break;
        }
        items.push(item);
    }
    (!items.is_empty()).then_some(items)
}
