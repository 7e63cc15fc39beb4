//! Pins every public encoding to `vector.json`, the test vector of `docs/encodings.md`.
//! A failure here means an incompatible format change.

mod common;

use common::*;
use delmora_execution::MemoryLedger;
use delmora_types::api::{SubmitResponse, TransferResult, TransferStatus};
use delmora_types::*;
use serde_json::{Value, json};

#[test]
fn encodings_match_the_published_vector() {
    let finalized = build_example_block();
    let receipt = build_receipt(&finalized, 1);
    let chain_proof = ChainProof::Checkpoint(sign_checkpoint(&finalized.link, &[1, 2]));
    let transfer = sign_transfer(2);
    let expired = finalized.block.iter_transfers().nth(4).unwrap();
    let claims = vec![
        AbsenceClaim {
            expires_at_ms: 1,
            ..expired.into()
        },
        expired.into(),
    ];
    let signatures = NETWORK.attest_assertion(&Assertion::Absences(claims.clone()));
    let absence = AbsenceCertificate::build_all(&claims, &signatures).pop();
    let results = vec![
        TransferResult {
            slot: Some(Slot(1)),
            receipt: Some(receipt.clone()),
            ..TransferResult::new(transfer.as_ref().get_key(), TransferStatus::Finalized)
        },
        TransferResult {
            absence: absence.clone(),
            ..TransferResult::new(expired.get_key(), TransferStatus::Expired)
        },
    ];
    // Without a shared receipt, the encoding is that of release 0.2.0.
    let mut unshared_results = results.clone();
    unshared_results[0].receipt = Some(receipt.expand().into());
    let actual = json!({
        "results_v1_hex": hex::encode(SubmitResponse { results: unshared_results }.encode()),
        "absence": absence,
        "results_hex": hex::encode(SubmitResponse { results }.encode()),
        "genesis": NETWORK.genesis,
        "member_key": NETWORK.member_keys[0],
        "transfer": transfer,
        "transfer_hex": hex::encode(transfer.as_bytes()),
        "batch_digests": finalized.block.get_manifest().get_digests(),
        "block": finalized,
        "block_hex": hex::encode(finalized.encode()),
        "receipt": receipt,
        "receipt_hex": hex::encode(borsh::to_vec(&receipt).unwrap()),
        "chain_proof": chain_proof,
        "chain_proof_hex": hex::encode(borsh::to_vec(&chain_proof).unwrap()),
    });
    if let Some(path) = std::env::var_os("DELMORA_VECTOR_OUTPUT") {
        std::fs::write(path, format!("{actual:#}\n")).unwrap();
    }
    let expected: Value = serde_json::from_str(include_str!("vector.json")).unwrap();
    assert_eq!(actual, expected);
}

#[test]
fn documentation_quotes_the_vector() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/encodings.md");
    let text: String = std::fs::read_to_string(path)
        .unwrap()
        .split_whitespace()
        .collect();
    let FinalizedBlock { block, link, .. } = build_example_block();
    for value in [
        &NETWORK.genesis.get_network_id().0[..],
        sign_transfer(2).as_ref().get_body(),
        &block.get_batches()[0].get_digest().0,
        &block.get_header().batches_root.0,
        &block.get_block_hash().0,
        &link.chain_hash.0,
    ] {
        assert!(text.contains(&hex::encode(value)), "{}", hex::encode(value));
    }
}

#[test]
fn version_1_genesis_and_block_keep_their_hashes() {
    assert_block_is_reproduced(include_str!("vector-v1.json"));
}

#[test]
fn version_3_genesis_and_block_keep_their_hashes() {
    assert_block_is_reproduced(include_str!("vector-v3.json"));
}

fn assert_block_is_reproduced(vector: &str) {
    let vector: Value = serde_json::from_str(vector).unwrap();
    let genesis: Genesis = serde_json::from_value(vector["genesis"].clone()).unwrap();
    assert_eq!(json!(genesis), vector["genesis"]);
    let FinalizedBlock {
        block, certificate, ..
    } = serde_json::from_value(vector["block"].clone()).unwrap();
    let executed = MemoryLedger::new(&genesis).append_block(CertifiedBlock { block, certificate });
    assert_eq!(json!(executed), vector["block"]);
    assert_eq!(
        executed.verify(&genesis, &GenesisVerifier::new(&genesis)),
        Ok(())
    );
}
