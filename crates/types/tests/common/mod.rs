//! A four-validator network that signs transfers and finalizes blocks.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::sync::LazyLock;

use delmora_execution::MemoryLedger;
use delmora_types::dealer::{DealtNetwork, deal_network};
use delmora_types::*;

pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;

/// It starts with the `PROTOCOL_VERSION` of the crate that includes this module.
pub static NETWORK: LazyLock<DealtNetwork> = LazyLock::new(|| {
    deal_test_network(4)
        .with_protocol_version(crate::PROTOCOL_VERSION)
        .unwrap()
});
pub static VERIFIER: LazyLock<GenesisVerifier> =
    LazyLock::new(|| GenesisVerifier::new(&NETWORK.genesis));

pub fn deal_test_network(validator_count: usize) -> DealtNetwork {
    let build_location = |index| ("us-east", format!("v{index}.example:7000"));
    let locations: Vec<_> = (0..validator_count).map(build_location).collect();
    deal_network(1, Parameters::new(GENESIS_TIME_MS), &locations, 2).unwrap()
}

pub fn build_body(id: u128) -> TransferBody {
    TransferBody {
        debtor_member: MemberId(0),
        id: id.to_be_bytes(),
        creditor_member: MemberId(1),
        amount_minor: 12_550,
        currency: "EUR".into(),
        expires_at_ms: GENESIS_TIME_MS + 60_000,
        debtor_account: "A-1".into(),
        creditor_account: "B-2".into(),
        remittance: "café".into(),
    }
}

pub fn sign_body(body: &TransferBody) -> Transfer {
    let member = &NETWORK.member_keys[body.debtor_member.0 as usize];
    body.sign(&NETWORK.genesis.get_network_id(), &member.secret_key)
        .unwrap()
}

pub fn sign_transfer(id: u128) -> Transfer {
    sign_body(&build_body(id))
}

pub fn sign_with_validators(message: &[u8], signers: &[u16]) -> SignatureSet {
    let sign_message = |index: &u16| {
        (
            ValidatorIndex(*index),
            NETWORK.validator_keys[usize::from(*index)].sign(message),
        )
    };
    signers.iter().map(sign_message).collect()
}

pub fn certify_header(header: &Header, signers: &[u16]) -> CommitCertificate {
    let (slot, view, block_hash) = (header.slot, View(1), header.compute_hash());
    let message = build_commit_message(&NETWORK.genesis.get_network_id(), slot, view, &block_hash);
    CommitCertificate {
        slot,
        view,
        block_hash,
        signatures: sign_with_validators(&message, signers),
    }
}

pub fn sign_checkpoint(link: &ChainLink, signers: &[u16]) -> Checkpoint {
    let ChainLink {
        slot, chain_hash, ..
    } = *link;
    let message = build_checkpoint_message(&NETWORK.genesis.get_network_id(), slot, &chain_hash);
    Checkpoint {
        slot,
        chain_hash,
        signatures: sign_with_validators(&message, signers),
    }
}

pub struct Ledger(pub MemoryLedger);

impl Ledger {
    pub fn from_genesis() -> Self {
        Self(MemoryLedger::new(&NETWORK.genesis))
    }

    pub fn append_block(&mut self, timestamp_ms: u64, batches: &[Vec<Transfer>]) -> FinalizedBlock {
        let batches: Vec<_> = batches
            .iter()
            .map(|transfers| Batch::from_transfers(transfers).unwrap())
            .collect();
        let digests = batches.iter().map(Batch::get_digest).collect();
        let (slot, anchor) = (
            self.0.state.get_link().slot.next(),
            self.0.state.get_links()[0].chain_hash,
        );
        let manifest = Manifest::new(slot, ValidatorIndex(2), timestamp_ms, anchor, digests);
        let block = Block::new(manifest.unwrap(), batches).unwrap();
        let certificate = certify_header(block.get_header(), &[0, 1, 3]);
        self.0.append_block(CertifiedBlock { block, certificate })
    }
}

/// Slot 1 with three batches and the outcomes applied, applied, duplicate, conflict, expired,
/// applied.
pub fn build_example_block() -> FinalizedBlock {
    let conflicting = sign_body(&TransferBody {
        amount_minor: 1,
        ..build_body(2)
    });
    let expired = sign_body(&TransferBody {
        expires_at_ms: GENESIS_TIME_MS,
        ..build_body(3)
    });
    let batches = [
        vec![sign_transfer(1), sign_transfer(2), sign_transfer(1)],
        vec![conflicting, expired],
        vec![sign_transfer(4)],
    ];
    Ledger::from_genesis().append_block(GENESIS_TIME_MS + 5, &batches)
}

pub fn build_receipt(finalized: &FinalizedBlock, index: usize) -> Receipt {
    let paths = ReceiptBuilder::new(finalized).build_paths(index).unwrap();
    paths.into_receipt(NETWORK.prove_slot(finalized))
}

#[track_caller]
pub fn assert_error_contains<T: std::fmt::Debug>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains(expected),
        "expected {expected:?} in {message:?}"
    );
}
