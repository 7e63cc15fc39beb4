//! Writes valid inputs to `corpus/`. Mutation alone does not get past hashes and signatures.

use std::path::Path;

use borsh::BorshSerialize;
use delmora_core::Message;
use delmora_core::message::{SyncPayload, SyncReply};
use delmora_fuzz::cluster::{Cluster, Step};
use delmora_fuzz::fixtures::*;
use delmora_fuzz::{PAYMENTS_SAMPLE, SAVED_FILE_NAMES, extract_sample, records};
use delmora_types::api::*;
use delmora_types::governance::{ConfigurationProof, GovernanceRecord, Operation};
use delmora_types::settlement::{AgentAction, CapSetting, CycleSchedule};
use delmora_types::*;
use serde_json::{Value, json};

fn write_cost_seed(message: &Message) {
    write_seed("cost", &borsh::to_vec(&([0_u8; 5], message)).unwrap());
}

fn write_seed(target: &str, bytes: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join(Hash::compute(&[bytes]).to_string()), bytes).unwrap();
}

fn write_binary_seed(selector: u8, value: impl BorshSerialize) {
    write_seed("binary", &borsh::to_vec(&(selector, value)).unwrap());
}

/// Records a fourth honest replica, whose messages the fuzzer then mutates.
fn write_peer_seeds(has_leaders: bool) {
    let mut cluster = Cluster::start_replicas(4, has_leaders);
    for id in 0..10 {
        cluster.run_step(Step::Submit(sign_transfer(id)));
        cluster.run_step(Step::Wait(125));
    }
    assert!(
        cluster.get_finalized_count() >= 3,
        "the honest cluster stalled"
    );
    let mut input = vec![u8::from(has_leaders)];
    for step in &cluster.recorded_steps {
        step.serialize(&mut input).unwrap();
        match step {
            Step::Send { message, .. } => {
                write_binary_seed(5, message);
                write_cost_seed(message);
            }
            _ => write_seed("peer", &input),
        }
    }
    cluster
        .records
        .iter()
        .for_each(|record| write_binary_seed(6, record));
}

fn write_http_seeds(request: &SubmitRequest, lookup: &LookupRequest) {
    let id = "00000000-0000-0000-0000-000000000002";
    let json_body = serde_json::to_vec(request).unwrap();
    for (line, content_type, body) in [
        (
            "POST /v1/transfers?timeout_ms=0",
            "application/json",
            json_body,
        ),
        (
            "POST /v1/transfers?timeout_ms=1",
            BINARY_CONTENT_TYPE,
            request.encode(),
        ),
        ("POST /v1/lookups", BINARY_CONTENT_TYPE, lookup.encode()),
        (
            &format!("GET /v1/transfers/0/{id}"),
            "application/json",
            vec![],
        ),
        ("GET /v1/blocks/1", "application/json", vec![]),
        (
            "GET /v1/blocks?from=1&to=1&proofs=true",
            BINARY_CONTENT_TYPE,
            vec![],
        ),
        (
            "GET /v1/block-summaries?from=1&to=18446744073709551615",
            "*/*",
            vec![],
        ),
        (
            "GET /v1/checkpoints/18446744073709551615?timeout_ms=0",
            "*/*",
            vec![],
        ),
        ("GET /v1/slots?timestamp_ms=1800000000000", "*/*", vec![]),
    ] {
        let is_result = line.starts_with("POST") && content_type == BINARY_CONTENT_TYPE;
        let accept = if is_result {
            RESULTS_CONTENT_TYPE
        } else {
            content_type
        };
        let head =
            format!("{line} HTTP/1.1\r\nContent-Type: {content_type}\r\nAccept: {accept}\r\n\r\n");
        write_seed("http", &[head.as_bytes(), &body].concat());
    }
}

fn write_version_4_seeds() {
    let debtor_member = MemberId(0);
    let import = ImportedId {
        id: [1; 16],
        slot: Slot(1),
        fingerprint: [2; 16],
    };
    let batch = Marker::Batch {
        row_count: 3,
        digest: Hash([3; 32]),
    };
    let markers = [
        (Marker::Cancel, [4; 16]),
        (batch, derive_batch_marker_id("March", 1)),
        (
            Marker::Import(vec![import; 2]),
            make_dated_id(GENESIS_TIME_MS, ""),
        ),
        (Marker::Progress(Slot(1)), derive_progress_marker_id(1)),
        (Marker::Migrated, derive_migrated_marker_id()),
    ]
    .map(|(marker, id)| {
        sign_body(&marker.to_body(TransferKey { debtor_member, id }, GENESIS_TIME_MS + 60_000))
    });
    for marker in &markers {
        write_seed("transfers", marker.as_bytes());
        write_seed("json", json!(marker).to_string().as_bytes());
    }
    let mut ledger = Ledger::from_genesis();
    let block = ledger.append_block(GENESIS_TIME_MS, &[markers.into()]);
    let updates = block.list_index_updates(NETWORK.genesis.get_parameters());
    write_binary_seed(
        7,
        PermanentRecord::new(PermanentLog::EMPTY, Slot(1), &updates).unwrap(),
    );
    write_binary_seed(8, ledger.0.state.to_snapshot());
    write_binary_seed(0, block);
}

fn write_record_seeds() {
    use records::Step::{Agent, Change, Pay, Wait};
    let cap = CapSetting {
        member: None,
        currency: "EUR".parse().unwrap(),
        cap_minor: 100,
    };
    let operations: Vec<Operation> = serde_json::from_value(json!([
        {"type": "set_cap_enforcement", "is_enforced": true},
        {"type": "set_id_limits", "id": 1, "quota": 8},
        {"type": "set_leader_regions", "regions": ["us-east"]},
        {"type": "add_member", "id": 7, "public_key": SecretKey::from_seed([8; 32]).get_public_key()},
        {"type": "set_directory_entry", "id": 0, "encryption_key": "09".repeat(32), "agent_ids": ["BANKZZ00XXX"]},
    ]))
    .unwrap();
    let schedule = Some(CycleSchedule {
        interval_ms: 60_000,
        offset_ms: 0,
    });
    let steps = [
        Agent(AgentAction::SetCaps { caps: vec![cap] }),
        Change(operations),
        Pay(vec![(1, true, 60, *b"EUR"), (2, true, 60, *b"EUR")]),
        Agent(AgentAction::CloseCycle { cycle: 1 }),
        Pay(vec![(3, false, 150, *b"EUR"), (1, true, 1, *b"USD")]),
        Agent(AgentAction::Settle { cycle: 1 }),
        Change(vec![Operation::SetCycleSchedule { schedule }]),
        Wait(66),
    ];
    let (mut chain, mut input) = (records::Chain::with_agent(), Vec::new());
    for step in steps {
        step.serialize(&mut input).unwrap();
        write_seed("records", &input);
        chain.run_step(step);
        write_binary_seed(8, chain.ledger.state.to_snapshot());
        let payload = SyncPayload::State(
            chain.ledger.state.to_snapshot(),
            build_example_block().into(),
        );
        write_cost_seed(&Message::SyncReply(SyncReply { id: 0, payload }));
    }
    let state = &chain.ledger.state;
    assert_eq!(state.get_governance().get_change_count(), 3);
    assert_eq!(state.get_settlement().unwrap().get_record_count(), 3);
}

/// Writes `value` and its parts, in each form that a target reads.
fn write_json_seeds(value: &Value) {
    fn convert_value<T: serde::de::DeserializeOwned + BorshSerialize>(selector: u8, value: &Value) {
        T::deserialize(value)
            .into_iter()
            .for_each(|value| write_binary_seed(selector, value));
    }
    if let Ok(block) = serde_json::from_value::<FinalizedBlock>(value.clone()) {
        let records = block
            .block
            .get_batches()
            .iter()
            .filter_map(Batch::get_record);
        records.for_each(|bytes| write_binary_seed(9, GovernanceRecord::decode(bytes).unwrap()));
        if block.block.get_batches().is_empty() {
            return;
        }
    }
    convert_value::<StatementFrame>(10, value);
    convert_value::<SlotProof>(11, value);
    convert_value::<ConfigurationProof>(12, value);
    if let Some(fields) = value.as_object() {
        write_seed("json", value.to_string().as_bytes());
        fields.values().for_each(write_json_seeds);
    }
    value
        .as_array()
        .into_iter()
        .flatten()
        .for_each(write_json_seeds);
}

fn write_sample_seeds() {
    let directory = extract_sample(PAYMENTS_SAMPLE);
    for name in SAVED_FILE_NAMES.into_iter().chain(["change-2.json"]) {
        let text = std::fs::read_to_string(directory.path().join(name)).unwrap();
        // The first lines of an export are too many to mutate.
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        let first_index = lines.len().saturating_sub(24);
        write_seed("saved_files", lines[first_index..].concat().as_bytes());
        let values = serde_json::Deserializer::from_str(&text).into_iter();
        values.for_each(|value| write_json_seeds(&value.unwrap()));
    }
}

fn main() {
    write_cost_seed(&Message::Proofs(NETWORK.prove_key_changes(1).unwrap()));
    write_record_seeds();
    write_sample_seeds();
    write_version_4_seeds();
    let (block, transfer) = (build_example_block(), sign_transfer(2));
    let receipt = build_receipt(&block, 1);
    let checkpoint = ChainProof::Checkpoint(sign_checkpoint(&block.link, &[0, 1]));
    let anchor = ChainProof::Anchor {
        header: receipt.header,
        certificate: receipt.certificate.clone(),
    };
    let result = TransferResult {
        slot: Some(block.link.slot),
        receipt: Some(receipt.clone()),
        transfer: Some(transfer.clone()),
        ..TransferResult::new(transfer.as_ref().get_key(), TransferStatus::Finalized)
    };
    let response = SubmitResponse {
        results: vec![result],
    };
    let bodies = Vec::from_iter((10..15).map(|id| sign_transfer(id).as_ref().to_body()));
    let secret_key = &NETWORK.member_keys[0].secret_key;
    let bundle =
        TransferBody::sign_all(&bodies, &NETWORK.genesis.get_network_id(), secret_key).unwrap();
    let request = SubmitRequest {
        transfers: [
            &[transfer.clone(), sign_transfer(9)],
            &bundle[1..4],
            &bundle,
        ]
        .concat(),
    };

    write_binary_seed(0, &block);
    write_binary_seed(1, &receipt);
    let receipts = encode_receipts(&[(transfer.clone(), receipt.clone())]).unwrap();
    write_seed("binary", &[&[13], &receipts[..]].concat());
    write_seed("binary", b"\x121800000000000,250,-3");
    write_seed("binary", &[&[3], &response.encode()[..]].concat());
    for proof in [&checkpoint, &anchor] {
        write_binary_seed(2, proof);
        write_seed(
            "binary",
            &[&[4], &BlockStreamItem::Proof(proof.clone()).encode()[..]].concat(),
        );
    }
    let (genesis, keys) = (&NETWORK.genesis, &NETWORK.validator_keys[0]);
    let values = json!([
        transfer, block, receipt, checkpoint, anchor, response, genesis, keys, bundle[2]
    ]);
    for value in values.as_array().unwrap() {
        write_seed("json", value.to_string().as_bytes());
    }
    write_seed("transfers", &request.encode());
    write_seed(
        "payments",
        b"id,creditor_member,amount,currency,remittance\nINV-1,1,1250.00,EUR,\"a,b\"\n",
    );
    write_seed(
        "payments",
        br#"{"creditor_member": 1, "amount_minor": "5", "currency": "JPY", "expires_at_ms": 9}"#,
    );
    for amount in [r#""amount": "9.90""#, r#""amount_minor": 990"#] {
        let fields = r#""id": "INV-7", "settlement_date": "2026-01-05", "currency": "EUR", "creditor_agent": "BANKZZ01",
            "debtor_name": "A", "creditor_name": "B", "debtor_account": "DE89370400440532013000", "creditor_account": "7", "remittance": "C\n""#;
        write_seed("gateway", format!("{{{amount}, {fields}}}").as_bytes());
    }
    for xml in [
        include_str!("../../examples/gateway/pacs.008.xml"),
        include_str!("../../crates/iso20022/tests/samples/detailed.pacs.008.xml"),
        include_str!("../../crates/iso20022/tests/samples/pacs.004.xml"),
    ] {
        let document = delmora_iso20022::Document::parse_bytes(xml.as_bytes()).unwrap();
        write_seed("iso20022", xml.as_bytes());
        let bytes = delmora_iso20022::encode_document(&document, &[], 4_096).unwrap();
        write_seed("details", &bytes);
    }
    let content = r#"<a xmlns="urn:x" xmlns:p="urn:p" p:b="1" xmlns:i="http://www.w3.org/2001/XMLSchema-instance" i:type="p:T"><p:c i:nil="1">&lt;</p:c></a>"#;
    write_seed("details", content.as_bytes());
    write_seed("frames", b"\x02\0\0\0\x03abc\0\0\0\0");
    let message = build_signed_message("delmora/v1/test", &[b"payload"]);
    write_seed(
        "ed25519",
        &[
            &keys.get_public_key().0[..],
            &keys.sign(&message).0,
            &message,
        ]
        .concat(),
    );
    // A small-order key and commitment with a zero response: valid for every message.
    write_seed("ed25519", &[&[0; 96], &message[..]].concat());
    write_http_seeds(
        &request,
        &LookupRequest {
            keys: vec![transfer.as_ref().get_key()],
        },
    );
    write_peer_seeds(true);
    write_peer_seeds(false);
}
