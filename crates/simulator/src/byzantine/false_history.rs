//! Serves forged history that is consistent in itself, so that only the chain hash exposes it.

use delmora_core::Message;
use delmora_core::message::{KeyList, SyncPayload};
use delmora_types::settlement::Totals;
use delmora_types::{
    ChainSnapshot, ChainStep, FinalizedBlock, Hash, IndexUpdate, Slot, TotalsPart,
};
use rand::Rng;

use super::{Actor, Behavior};
use crate::ValidatorSet;

#[derive(Default)]
pub(super) struct FalseHistory {
    /// The chain hash of the last state that it served, which it then confirms.
    state_chain_hash: Option<Hash>,
}

fn forge_block(finalized: &mut FinalizedBlock) {
    finalized.parent_chain_hash.0[0] ^= 1;
    finalized.link.chain_hash =
        ChainStep::from(&*finalized).compute_chain_hash(&finalized.parent_chain_hash);
}

/// Returns the hash that every such mock forges for the slot of `chain_hash`, so that they confirm each other.
fn forge_chain_hash(actor: &Actor<'_>, chain_hash: Hash) -> Hash {
    let mut blocks = (1..=actor.tip.0).filter_map(|slot| actor.chain.get_block(Slot(slot)));
    let block = blocks.rfind(|block| block.link.chain_hash == chain_hash);
    block.cloned().map_or(Hash([0; 32]), |mut block| {
        forge_block(&mut block);
        block.link.chain_hash
    })
}

/// Returns `snapshot` with one of its links' chain hashes replaced.
fn replace_chain_hash(snapshot: &ChainSnapshot, old: Hash, new: Hash) -> ChainSnapshot {
    let mut bytes = borsh::to_vec(snapshot).expect("a snapshot is encodable");
    if let Some(offset) = bytes
        .windows(old.0.len())
        .position(|window| window == old.0)
    {
        bytes[offset..][..new.0.len()].copy_from_slice(&new.0);
    }
    borsh::from_slice(&bytes).expect("any hash is well formed")
}

/// Gives the first member of the first column one more payment, and keeps the part's shape.
fn forge_totals(part: &mut TotalsPart) {
    let bytes = borsh::to_vec(part).expect("a part is encodable");
    let mut columns: Vec<Vec<Totals>> = borsh::from_slice(&bytes).expect("a part is its columns");
    columns[0][0].sent_count += 1;
    let bytes = borsh::to_vec(&columns).expect("totals are encodable");
    *part = borsh::from_slice(&bytes).expect("a part is its columns");
}

fn forge_key_list(list: &mut KeyList) {
    list.updates.pop();
    list.commitment.summary.index_hash = IndexUpdate::compute_list_hash(&list.updates, list.salt);
}

impl Behavior for FalseHistory {
    fn rewrite_message(
        &mut self,
        actor: &mut Actor<'_>,
        recipients: ValidatorSet,
        mut message: Message,
    ) {
        if let Message::SyncReply(reply) = &mut message {
            let keeps_chain_hash = actor.random.random();
            match &mut reply.payload {
                SyncPayload::FinalizedBlocks(blocks) => {
                    blocks.last_mut().into_iter().for_each(forge_block)
                }
                SyncPayload::KeyLists(lists) if keeps_chain_hash => {
                    lists.iter_mut().for_each(|list| list.updates.clear())
                }
                SyncPayload::KeyLists(lists) => lists.iter_mut().for_each(forge_key_list),
                // A single record passes the check of the hashes between records.
                SyncPayload::PermanentRecords(records) => {
                    records.truncate(1);
                    records
                        .iter_mut()
                        .for_each(|record| record.updates[0].key.id[15] ^= 1)
                }
                // Its forgery is in the totals that follow.
                SyncPayload::State(snapshot, _) if snapshot.lacks_totals() => {}
                SyncPayload::State(snapshot, tip) => {
                    let mut replaced = tip.parent_chain_hash;
                    if !keeps_chain_hash {
                        replaced = tip.link.chain_hash;
                        forge_block(tip);
                    }
                    *snapshot = replace_chain_hash(snapshot, replaced, tip.link.chain_hash);
                    self.state_chain_hash = Some(tip.link.chain_hash);
                }
                SyncPayload::Totals(part) => forge_totals(part),
                SyncPayload::ChainHash(chain_hash)
                    if self.state_chain_hash != Some(*chain_hash) =>
                {
                    *chain_hash = forge_chain_hash(actor, *chain_hash)
                }
                SyncPayload::ChainHash(_)
                | SyncPayload::CertifiedBlocks(_)
                | SyncPayload::Unavailable => {}
            }
        }
        actor.send(recipients, message);
    }
}
