//! A network of one validator, and its empty blocks.

use std::sync::Arc;

use delmora_persistence::BlockExecutor;
use delmora_storage::Ledger;
use delmora_types::dealer::deal_network;
use delmora_types::{
    Block, CertifiedBlock, CommitCertificate, FinalizedBlock, Genesis, Manifest, Parameters, Slot,
    ValidatorIndex, View,
};

pub fn create_genesis() -> Genesis {
    let network = deal_network(1, Parameters::new(0), &[("region", "127.0.0.1:0")], 1);
    network.unwrap().genesis
}

/// Returns a block of the first window, without signatures, which storage does not verify.
pub fn build_empty_block(genesis: &Genesis, slot: u64, timestamp_ms: u64) -> CertifiedBlock {
    let (slot, anchor) = (Slot(slot), genesis.get_network_id());
    let manifest =
        Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, Vec::new()).unwrap();
    let certificate = CommitCertificate {
        slot,
        view: View(0),
        block_hash: manifest.get_block_hash(),
        signatures: std::iter::empty().collect(),
    };
    let block = Block::new(manifest, Vec::new()).unwrap();
    CertifiedBlock { block, certificate }
}

pub fn append_empty_block(ledger: &mut Ledger, genesis: &Genesis) -> Arc<FinalizedBlock> {
    let certified = build_empty_block(genesis, ledger.get_reader().get_last_slot().0 + 1, 0);
    BlockExecutor::default()
        .append_block(ledger, certified)
        .unwrap()
}
