//! A network of one validator, and its empty blocks.

use std::sync::Arc;

use delmora_persistence::BlockStore;
use delmora_storage::{DataDirectory, Ledger, LedgerOptions, MemoryFileSystem};
use delmora_types::dealer::deal_network;
use delmora_types::{
    Block, CertifiedBlock, CommitCertificate, FinalizedBlock, Genesis, Manifest, Parameters,
    ValidatorIndex, View,
};

pub fn create_genesis() -> Genesis {
    let network = deal_network(1, Parameters::new(0), &[("region", "127.0.0.1:0")], 1);
    network.unwrap().genesis
}

pub fn open_ledger(disk: &MemoryFileSystem, genesis: &Genesis) -> Ledger {
    let public_key = &genesis.get_validators()[0].public_key;
    let directory =
        DataDirectory::open_unlocked(disk.get_root(), &genesis.get_network_id(), public_key);
    Ledger::open_without_threads(&directory.unwrap(), genesis, LedgerOptions::default(), None)
        .unwrap()
}

/// Appends a block of the first window, without signatures, which storage does not verify.
pub fn append_empty_block(ledger: &mut Ledger, genesis: &Genesis) -> Arc<FinalizedBlock> {
    let (slot, anchor) = (
        ledger.get_reader().get_last_slot().next(),
        genesis.get_network_id(),
    );
    let manifest = Manifest::new(slot, ValidatorIndex(0), 0, anchor, Vec::new()).unwrap();
    let certificate = CommitCertificate {
        slot,
        view: View(0),
        block_hash: manifest.get_block_hash(),
        signatures: std::iter::empty().collect(),
    };
    let block = Block::new(manifest, Vec::new()).unwrap();
    (ledger.append_block(CertifiedBlock { block, certificate })).unwrap()
}
