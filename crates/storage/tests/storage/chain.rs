//! Builds unsigned chains; storage verifies no signature. Shared with the benchmarks.

use std::path::Path;

use delmora_storage::DataDirectory;
use delmora_types::dealer::deal_network;
use delmora_types::{
    Batch, Block, CertifiedBlock, CommitCertificate, Genesis, Hash, Manifest, MemberId, Parameters,
    Signature, Slot, Transfer, TransferBody, ValidatorIndex, View,
};

pub const GENESIS_TIME_MS: u64 = 1_000_000;

/// Returns a genesis of protocol version 1, under which a transfer needs no deadline.
pub fn build_genesis() -> Genesis {
    deal_genesis(None)
}

pub fn deal_genesis(deduplication_window_ms: Option<u64>) -> Genesis {
    let validators: Vec<_> = (1..=4)
        .map(|port| ("region", format!("127.0.0.1:{port}")))
        .collect();
    let parameters = Parameters {
        deduplication_window_ms,
        ..Parameters::new(GENESIS_TIME_MS)
    };
    deal_network(1, parameters, &validators, 2).unwrap().genesis
}

pub fn open_data_directory(path: &Path, genesis: &Genesis) -> DataDirectory {
    DataDirectory::open(
        path,
        &genesis.get_network_id(),
        &genesis.get_validators()[0].public_key,
    )
    .unwrap()
}

/// Returns a UUIDv7 that ascends with `sequence`.
pub fn build_ascending_id(sequence: u64) -> u128 {
    u128::from(sequence) << 80 | 7 << 76
}

/// Returns the body of a 200-byte transfer.
pub fn build_body(member: u32, id: u128) -> TransferBody {
    TransferBody {
        debtor_member: MemberId(member),
        id: id.to_be_bytes(),
        creditor_member: MemberId(member + 1),
        amount_minor: 1,
        currency: "EUR".to_owned(),
        debtor_account: "debtor".to_owned(),
        creditor_account: "creditor".to_owned(),
        remittance: "x".repeat(75),
        ..TransferBody::default()
    }
}

pub fn build_block(
    slot: Slot,
    timestamp_ms: u64,
    anchor: Hash,
    bodies: impl IntoIterator<Item = TransferBody>,
) -> CertifiedBlock {
    let signature = Signature([7; 64]);
    let transfers: Vec<Transfer> = bodies
        .into_iter()
        .map(|body| body.with_signature(signature).unwrap())
        .collect();
    let batches: Vec<_> = transfers
        .chunks(100)
        .map(|chunk| Batch::from_transfers(chunk).unwrap())
        .collect();
    let digests = batches.iter().map(Batch::get_digest).collect();
    let manifest = Manifest::new(slot, ValidatorIndex(0), timestamp_ms, anchor, digests).unwrap();
    let certificate = CommitCertificate {
        slot,
        view: View(0),
        block_hash: manifest.get_block_hash(),
        signatures: (0..67)
            .map(|index| (ValidatorIndex(index), signature))
            .collect(),
    };
    CertifiedBlock {
        block: Block::new(manifest, batches).unwrap(),
        certificate,
    }
}
