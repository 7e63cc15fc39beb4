//! Pins every public encoding to `vector.json`, the test vector of `docs/encodings.md`.
//! A failure here means an incompatible format change.

mod common;

use std::path::Path;

use common::*;
use delmora_execution::MemoryLedger;
use delmora_types::api::{SubmitResponse, TransferResult, TransferStatus};
use delmora_types::*;
use serde_json::{Value, json};

const PROTOCOL_VERSION: u32 = 2;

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
    assert_vector_matches(&actual, "vector.json");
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

#[test]
fn version_4_matches_its_published_vector() {
    let parameters = Parameters {
        permanent_id_quota: Some(2),
        ..Parameters::new(GENESIS_TIME_MS)
    };
    let network = dealer::deal_network(1, parameters, &[("us-east", "v.example:7000")], 2).unwrap();
    let (genesis, network_id) = (&network.genesis, network.genesis.get_network_id());
    let dated_id = make_dated_id(GENESIS_TIME_MS, "INV-7");
    let build_payment = |id| TransferBody {
        id,
        ..build_body(0)
    };
    let build_marker = |marker: Marker, id| {
        marker.to_body(
            TransferKey {
                debtor_member: MemberId(0),
                id,
            },
            GENESIS_TIME_MS + 60_000,
        )
    };
    let import = ImportedId {
        id: [1; 16],
        slot: Slot(1),
        fingerprint: [2; 16],
    };
    let batch_marker = Marker::Batch {
        row_count: 3,
        digest: Hash([3; 32]),
    };
    let cancelled_id = make_dated_id(GENESIS_TIME_MS, "INV-8");
    let (bodies, outcomes): (Vec<_>, Vec<_>) = [
        (build_payment(dated_id), Outcome::Applied),
        (build_body(1), Outcome::Applied),
        (
            build_marker(batch_marker, derive_batch_marker_id("March", 1)),
            Outcome::Marked,
        ),
        (
            build_payment(derive_renewal_id(&dated_id)),
            Outcome::OverQuota,
        ),
        (build_marker(Marker::Cancel, cancelled_id), Outcome::Marked),
        (build_payment(cancelled_id), Outcome::Conflict),
        (
            build_marker(
                Marker::Import(vec![import]),
                make_dated_id(GENESIS_TIME_MS, ""),
            ),
            Outcome::Marked,
        ),
        (
            build_marker(Marker::Progress(Slot(9)), derive_progress_marker_id(1)),
            Outcome::OverQuota,
        ),
        (
            build_marker(Marker::Migrated, derive_migrated_marker_id()),
            Outcome::OverQuota,
        ),
        (build_payment(make_dated_id(0, "INV-7")), Outcome::Expired),
        (
            build_payment(make_dated_id(2 * GENESIS_TIME_MS, "INV-7")),
            Outcome::Early,
        ),
    ]
    .into_iter()
    .unzip();
    let sign_body = |body: &TransferBody| {
        body.sign(&network_id, &network.member_keys[0].secret_key)
            .unwrap()
    };
    let batch = Batch::from_transfers(&Vec::from_iter(bodies.iter().map(sign_body))).unwrap();
    let (slot, view) = (Slot(1), View(0));
    let manifest = Manifest::new(
        slot,
        ValidatorIndex(0),
        GENESIS_TIME_MS,
        network_id,
        vec![batch.get_digest()],
    );
    let block = Block::new(manifest.unwrap(), vec![batch]).unwrap();
    let block_hash = block.get_block_hash();
    let signatures = network.sign_message(
        &build_commit_message(&network_id, slot, view, &block_hash),
        1,
    );
    let certificate = CommitCertificate {
        slot,
        view,
        block_hash,
        signatures,
    };
    let finalized = MemoryLedger::new(genesis).append_block(CertifiedBlock { block, certificate });
    assert_eq!(finalized.outcomes, outcomes);
    let paths = ReceiptBuilder::new(&finalized).build_paths(4).unwrap();
    let receipt = paths.into_receipt(network.prove_slot(&finalized));
    receipt
        .verify_inclusion(sign_body(&bodies[4]).as_ref())
        .unwrap();
    let actual = json!({
        "genesis": genesis,
        "block": finalized,
        "block_hex": hex::encode(finalized.encode()),
        "index_updates": finalized.list_index_updates(genesis.get_parameters()),
        "cancel_receipt": receipt,
    });
    assert_vector_matches(&actual, "vector-v4.json");
}

/// With `DELMORA_VECTOR_OUTPUT`, also writes `actual` to the file `name` in that directory.
fn assert_vector_matches(actual: &Value, name: &str) {
    if let Some(directory) = std::env::var_os("DELMORA_VECTOR_OUTPUT") {
        std::fs::write(Path::new(&directory).join(name), format!("{actual:#}\n")).unwrap();
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests")
        .join(name);
    let expected: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(*actual, expected);
}
