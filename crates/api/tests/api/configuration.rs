//! The admission of records, and the proofs and state of changes.

use std::sync::Arc;

use delmora_api::{ChainReader, Limits};
use delmora_types::api::{ChangeStatus, ConfigurationProofPage, PeerStatus, RecordRequest};
use delmora_types::governance::{Change, ConfigurationHistory, GovernanceRecord, Operation};
use delmora_types::{MemberId, SecretKey, Slot, ValidatorIndex, View};

use crate::authority::Authority;
use crate::backend::MemoryBackend;
use crate::fixture::*;

const RECORDS_PATH: &str = "/v1/configuration/records";

pub fn build_change(number: u64) -> Change {
    Change {
        number,
        expires_at_ms: Some(u64::MAX),
        operations: vec![Operation::SetMaxBlockBytes {
            max_block_bytes: 1_000_000 + number,
        }],
    }
}

pub fn sign_suspension(fixture: &Fixture) -> RecordRequest {
    let network = &fixture.network;
    RecordRequest::from_record(GovernanceRecord::sign_suspension(
        &network.genesis.get_network_id(),
        &network.member_keys[0],
        (fixture.backend.get_chain_state().get_governance()).get_change_count(),
    ))
    .unwrap()
}

pub fn approve_change(fixture: &Fixture, change: Change, signer_count: usize) -> RecordRequest {
    let message = change.build_approval_message(&fixture.network.genesis.get_network_id());
    RecordRequest::Change {
        change,
        approvals: fixture.network.sign_message(&message, signer_count),
    }
}

#[tokio::test]
async fn a_record_that_a_block_would_skip_is_refused_with_its_cause() {
    let fixture = Fixture::start().await;
    let build_first = |operations| Change {
        operations,
        ..build_change(1)
    };
    let suspend_member = |id| Operation::SuspendMember { id: MemberId(id) };
    for (change, status, expected) in [
        (build_change(2), 422, "expected 1, found 2"),
        (
            build_first(vec![suspend_member(9)]),
            422,
            "member 9 does not exist",
        ),
        (
            build_first(vec![Operation::SetProtocolVersion {
                protocol_version: 5,
                deduplication_window_ms: None,
            }]),
            422,
            "this release",
        ),
        (
            build_first(vec![suspend_member(1); 14_000]),
            413,
            "65536 bytes",
        ),
    ] {
        let dry_run = fixture
            .build_post("/v1/configuration/dry-run")
            .json(&change);
        for request in [
            dry_run,
            fixture
                .build_post(RECORDS_PATH)
                .json(&approve_change(&fixture, change, 3)),
        ] {
            let problem =
                expect_problem(request.send().await.unwrap(), status, Some("record")).await;
            assert!(problem.detail.contains(expected), "{problem:?}");
        }
    }
    let request =
        fixture
            .build_post(RECORDS_PATH)
            .json(&approve_change(&fixture, build_change(1), 2));
    expect_problem(request.send().await.unwrap(), 422, Some("record")).await;
    assert_eq!(fixture.backend.ledger.lock().records, []);
}

/// See `journal/bugs/kb380-revoked-key-is-restored.md`.
#[tokio::test]
async fn no_member_gets_a_revoked_key() {
    let fixture = Fixture::start().await;
    let [second_key, third_key, unused_key] =
        [201, 202, 203].map(|seed| SecretKey::from_seed([seed; 32]).get_public_key());
    let first_key = fixture.network.genesis.get_members()[0].public_key;
    let set_key = |id, public_key| Operation::SetMemberKey {
        id: MemberId(id),
        public_key,
    };
    let build_single = |number, operation| Change {
        operations: vec![operation],
        ..build_change(number)
    };
    for (number, key) in [(1, second_key), (2, third_key)] {
        let request = approve_change(&fixture, build_single(number, set_key(0, key)), 3);
        let batch = GovernanceRecord::from(request).to_batch();
        (fixture.api).publish_block(fixture.execute_batches(vec![batch], View(0), 0));
    }
    let add_member = Operation::AddMember {
        id: MemberId(900),
        public_key: second_key,
    };
    // `second_key` is first in a scheduled configuration, and at last only in a proof.
    for _ in 0..WINDOW + 3 {
        for (operation, is_revoked) in [
            (set_key(0, first_key), true),
            (set_key(0, second_key), true),
            (set_key(1, second_key), true),
            (add_member.clone(), true),
            (set_key(0, third_key), false),
            (set_key(0, unused_key), false),
        ] {
            let change = build_single(3, operation);
            let record = approve_change(&fixture, change.clone(), 3);
            for request in [
                (fixture.build_post("/v1/configuration/dry-run")).json(&change),
                fixture.build_post(RECORDS_PATH).json(&record),
            ] {
                let response = request.send().await.unwrap();
                assert_eq!(response.status().is_success(), !is_revoked, "{change:?}");
                if is_revoked {
                    let problem = expect_problem(response, 422, Some("record")).await;
                    assert!(problem.detail.contains("needs a new key"), "{problem:?}");
                }
            }
        }
        fixture.finalize_block(&[]);
    }
}

#[tokio::test]
async fn a_version_switch_must_leave_a_fault_margin() {
    assert_all_reports_are_required(4).await;
}

#[tokio::test]
async fn a_version_switch_needs_the_report_of_every_validator() {
    assert_all_reports_are_required(7).await;
}

async fn assert_all_reports_are_required(validator_count: u16) {
    let backend =
        MemoryBackend::with_validator_count(validator_count.into(), Some(DEDUPLICATION_WINDOW_MS));
    let fixture = Fixture::start_unready(backend.into(), Limits::default(), None).await;
    fixture.api.set_ready();
    let change = Change {
        operations: vec![Operation::SetProtocolVersion {
            protocol_version: 4,
            deduplication_window_ms: None,
        }],
        ..build_change(1)
    };
    // The second refusal is that of execution, since version 4 is already in force.
    for (last_upgraded, is_report_missing) in
        [(validator_count - 2, true), (validator_count - 1, false)]
    {
        let build_peer = |index| PeerStatus {
            validator: ValidatorIndex(index),
            finalized_slot: None,
            connected: true,
            supported_protocol_version: Some(if index <= last_upgraded { 4 } else { 3 }),
        };
        fixture.backend.ledger.lock().peers = (1..validator_count).map(build_peer).collect();
        let request = fixture
            .build_post("/v1/configuration/dry-run")
            .json(&change);
        let problem = expect_problem(request.send().await.unwrap(), 422, Some("record")).await;
        let has_reason = problem
            .detail
            .contains(&format!("{validator_count} validators must report"));
        assert_eq!(has_reason, is_report_missing, "{problem:?}");
    }
}

#[tokio::test]
async fn a_chain_of_version_2_admits_no_transfer_and_no_record() {
    let network = Arc::into_inner(MemoryBackend::default().network).unwrap();
    let backend = MemoryBackend::from_network(network.with_protocol_version(2).unwrap());
    let fixture = Fixture::start_unready(backend.into(), Limits::default(), None).await;
    fixture.api.set_ready();
    let body = encode_submission(&fixture.sign_transfers(0, [1]));
    let record = approve_change(&fixture, build_change(1), 3);
    for response in [
        fixture.post_binary("/v1/transfers", body).await,
        fixture
            .build_post(RECORDS_PATH)
            .json(&record)
            .send()
            .await
            .unwrap(),
    ] {
        let problem = expect_problem(response, 503, None).await;
        assert!(problem.detail.contains("release 0.4.0"), "{problem:?}");
    }
}

#[tokio::test]
async fn only_an_operator_submits_a_change_and_repeats_are_forwarded_once_a_slot() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let request = approve_change(&fixture, build_change(1), 3);
    for expected_count in 1..=2 {
        for (role, status) in [("member:all", 403), ("operator", 200), ("operator", 200)] {
            let post = authority
                .issue_client(&[role])
                .post(format!("{}{RECORDS_PATH}", fixture.url));
            assert_eq!(post.json(&request).send().await.unwrap().status(), status);
        }
        assert_eq!(
            fixture.backend.ledger.lock().records,
            vec![request.clone().into(); expected_count]
        );
        fixture.finalize_block(&[]);
    }
}

#[tokio::test]
async fn pages_of_proofs_and_the_scheduled_amendments_cover_every_configuration() {
    let fixture = Fixture::start().await;
    for number in 1..=20 + WINDOW {
        let batch =
            GovernanceRecord::from(approve_change(&fixture, build_change(number), 3)).to_batch();
        fixture
            .api
            .publish_block(fixture.execute_batches(vec![batch], View(0), 0));
    }
    let mut history = ConfigurationHistory::new(&fixture.network.genesis);
    for expected in [(16, true), (20, false), (20, false)] {
        let path = format!(
            "/v1/configuration/proofs?after={}",
            history.get_latest().get_number()
        );
        let page: ConfigurationProofPage = fixture.get_path(&path).await.json().await.unwrap();
        page.proofs
            .iter()
            .for_each(|proof| drop(history.append_proof(proof).unwrap()));
        assert_eq!((history.get_latest().get_number(), page.has_more), expected);
    }
    let status: ChangeStatus = fixture
        .get_path("/v1/configuration/changes")
        .await
        .json()
        .await
        .unwrap();
    assert_eq!(status.next_change_number, 21 + WINDOW);
    let latest = status.apply_amendments(history.get_latest().clone());
    assert_eq!(
        (latest.get_number(), latest.get_first_slot()),
        (status.latest_configuration_number, Slot(21 + 2 * WINDOW))
    );
}

#[tokio::test]
async fn only_the_unaltered_schedule_proves_the_change_status() {
    let fixture = Fixture::start().await;
    let (path, genesis) = ("/v1/configuration/schedule", &fixture.network.genesis);
    expect_problem(fixture.get_binary(path).await, 503, None).await;
    let batch = GovernanceRecord::from(approve_change(&fixture, build_change(1), 3)).to_batch();
    (fixture.api).publish_block(fixture.execute_batches(vec![batch], View(0), 0));
    fixture.set_checkpoint(1);
    let body = fixture.get_binary(path).await.bytes().await.unwrap();
    let schedule = body.strip_prefix(&1u64.to_be_bytes()).unwrap();
    let response = fixture.get_path("/v1/slots/1/proof").await;
    let proof = response.json().await.unwrap();

    let status = ChangeStatus::from_schedule(genesis, &proof, schedule).unwrap();
    assert_eq!((status.next_change_number, status.scheduled.len()), (2, 1));
    assert_eq!(status, (&*fixture.backend.get_chain_state()).into());
    for index in 0..schedule.len() {
        let mut altered = schedule.to_vec();
        altered[index] ^= 1;
        assert!(ChangeStatus::from_schedule(genesis, &proof, &altered).is_err());
    }
}

/// KB524.
#[tokio::test]
async fn a_large_change_waits_for_an_earlier_one_and_a_small_change_does_not() {
    let fixture = Fixture::start().await;
    let add_members = |number: u64| {
        let add_member = |index: u32| {
            let id = 2_000 * number as u32 + index;
            let seed = delmora_types::Hash::compute(&[&id.to_be_bytes()]).0;
            Operation::AddMember {
                id: MemberId(id),
                public_key: SecretKey::from_seed(seed).get_public_key(),
            }
        };
        let change = Change {
            operations: (0..1_700).map(add_member).collect(),
            ..build_change(number)
        };
        approve_change(&fixture, change, 3)
    };
    let post_record = async |record: &RecordRequest| {
        (fixture.build_post(RECORDS_PATH).json(record).send().await).unwrap()
    };
    let (first, second) = (add_members(1), add_members(2));
    assert!(post_record(&first).await.status().is_success());
    let batch = GovernanceRecord::from(first).to_batch();
    (fixture.api).publish_block(fixture.execute_batches(vec![batch], View(0), 0));
    let problem = expect_problem(post_record(&second).await, 503, None).await;
    assert!(problem.detail.contains("earlier changes"), "{problem:?}");
    let small = approve_change(&fixture, build_change(2), 3);
    assert!(post_record(&small).await.status().is_success());
    for _ in 0..WINDOW {
        fixture.finalize_block(&[]);
    }
    assert!(post_record(&second).await.status().is_success());
}
