//! The headers that tell a bank its window, the validator's progress and its impairment.

use std::time::Duration;

use delmora_types::api::TransferStatus::{Expired, Overloaded, Pending};
use delmora_types::api::{
    FlowState, Impairment, MAX_PADDING_BYTES, MEMBER_HEADER, Progress, RESPOND_ON_IMPAIRMENT_HEADER,
};
use delmora_types::governance::{Change, GovernanceRecord, Operation};
use delmora_types::{Slot, Transfer, TransferBody, View};
use reqwest::Response;
use tokio::task::JoinHandle;

use crate::authority::Authority;
use crate::configuration::{approve_change, build_change};
use crate::fixture::*;

fn parse_flow_state(response: &Response) -> FlowState {
    FlowState::from_headers(|name| response.headers().get(name)?.to_str().ok())
}

fn start_interruptible_submit(fixture: &Fixture, transfers: &[Transfer]) -> JoinHandle<Response> {
    let (name, value) = RESPOND_ON_IMPAIRMENT_HEADER;
    let request = fixture.build_post(&format!("/v1/transfers?timeout_ms={LONG_TIMEOUT_MS}"));
    let request = use_binary(request.header(name, value)).body(encode_submission(transfers));
    tokio::spawn(async move { request.send().await.unwrap() })
}

#[tokio::test]
async fn an_impairment_is_reported_and_ends_only_the_submissions_that_ask_for_it() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..3);
    let ordinary = fixture.start_submit(&transfers[..1], LONG_TIMEOUT_MS);
    let earlier = start_interruptible_submit(&fixture, &transfers[1..2]);
    fixture.wait_for_submitted(2).await;
    fixture.api.set_impairment(Some(Impairment::SlowDisk));
    let later = start_interruptible_submit(&fixture, &transfers[2..]);
    for request in [earlier, later] {
        let response = request.await.unwrap();
        assert_eq!(response.headers()["delmora-impaired"], "slow-disk");
        assert_eq!(get_statuses(&decode_results(response).await), [Pending]);
    }
    for expected in [Some(Impairment::Isolated), None] {
        fixture.api.set_impairment(expected);
        let probe = fixture.get_path("/v1/status?peers=false").await;
        assert_eq!(parse_flow_state(&probe).impairment, expected);
    }
    fixture.finalize_block(&transfers);
    fixture.assert_finalized(&ordinary.await.unwrap()[0], &transfers[0], 1);
}

#[tokio::test]
async fn padding_is_answered_with_a_quarter_of_its_bytes_up_to_its_limit() {
    let fixture = Fixture::start().await;
    let post_padding = |byte_count| fixture.post_binary("/v1/padding", vec![7; byte_count]);
    let body = post_padding(MAX_PADDING_BYTES).await.bytes().await.unwrap();
    assert!(body == vec![0; MAX_PADDING_BYTES / 4]);
    assert_eq!(post_padding(MAX_PADDING_BYTES + 1).await.status(), 413);
}

async fn probe_member(fixture: &Fixture, client: &reqwest::Client, member: u32) -> FlowState {
    let request = client.get(format!("{}/v1/status?peers=false", fixture.url));
    parse_flow_state(&request.header(MEMBER_HEADER, member).send().await.unwrap())
}

#[tokio::test]
async fn a_backlog_shrinks_only_its_members_window_and_new_runs_are_refused_before_hashing() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..1100);
    // The chain's time is the clock's, so blocks have no latency.
    let offset_ms = GENESIS_TIME_MS as i64 - delmora_types::clock::get_unix_time_ms() as i64;
    fixture.backend.ledger.lock().clock_offset_ms = offset_ms - 60_000;
    fixture.finalize_block(&[]);
    fixture.submit_now(&transfers[..1000]).await;
    let open_bytes = probe_member(&fixture, &fixture.client, 0)
        .await
        .window_bytes;
    assert!(open_bytes > Some(5_000_000), "{open_bytes:?}");
    for finalized in transfers[..50].chunks(10) {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fixture.finalize_block(finalized);
    }
    let expected = FlowState {
        // The last second has two blocks.
        window_bytes: Some(20 * 200 + 8192),
        progress: Some(Progress {
            finalized_slot: Slot(6),
            decided_slot: Slot(6),
        }),
        impairment: None,
    };
    assert_eq!(probe_member(&fixture, &fixture.client, 0).await, expected);

    let verified_count = fixture.get_verified_count();
    fixture.expect_full_window(&transfers[1000..]).await;
    let body = encode_submission(&transfers[900..]);
    let response = (fixture.post_binary("/v1/transfers?timeout_ms=0", body)).await;
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(parse_flow_state(&response), expected);
    let statuses = get_statuses(&decode_results(response).await);
    assert_eq!(statuses, [[Pending; 100], [Overloaded; 100]].concat());
    assert_eq!(fixture.get_verified_count(), verified_count);

    // Hashing would show that this run does not lead to its root.
    let bodies = Vec::from_iter((2000..2005).map(|id| build_body(0, id)));
    let network_id = fixture.network.genesis.get_network_id();
    let secret_key = &fixture.network.member_keys[0].secret_key;
    let mut body =
        encode_submission(&TransferBody::sign_all(&bodies, &network_id, secret_key).unwrap());
    body[0] ^= 1;
    let response = fixture.post_binary("/v1/transfers", body).await;
    expect_problem(response, 429, Some("window")).await;

    let expired = fixture.sign_body(&TransferBody {
        expires_at_ms: 1,
        ..build_body(0, 3000)
    });
    let results = (fixture.submit_now(&[expired, transfers[1000].clone()])).await;
    assert_eq!(get_statuses(&results), [Expired, Overloaded]);

    let body = encode_submission(&fixture.sign_transfers(1, [0]));
    let response = (fixture.post_binary("/v1/transfers?timeout_ms=0", body)).await;
    assert!(!response.headers().contains_key("retry-after"));
    assert!(parse_flow_state(&response).window_bytes > Some(5_000_000));
    assert_eq!(get_statuses(&decode_results(response).await), [Pending]);

    fixture.finalize_block(&transfers[50..1000]);
    let results = fixture.submit_now(&transfers[1000..]).await;
    assert_eq!(get_statuses(&results), [Pending; 100]);
}

#[tokio::test]
async fn a_client_learns_only_the_window_of_its_own_member() {
    let authority = Authority::new();
    let fixture = authority.start_server(Default::default()).await;
    let client = authority.issue_client(&["member:1"]);
    let own = probe_member(&fixture, &client, 1).await;
    assert!(own.window_bytes.is_some(), "{own:?}");
    let unnamed = fixture.get_as(&client, "/v1/status").await.unwrap();
    assert_eq!(parse_flow_state(&unnamed), own);
    let other = probe_member(&fixture, &client, 0).await;
    assert_eq!(other, FlowState::default());
}

fn change_block_size(fixture: &Fixture, max_block_bytes: u64) {
    let change = Change {
        operations: vec![Operation::SetMaxBlockBytes { max_block_bytes }],
        ..build_change(1)
    };
    let batch = GovernanceRecord::from(approve_change(fixture, change, 3)).to_batch();
    (fixture.api).publish_block(fixture.execute_batches(vec![batch], View(0), 0));
    (0..=WINDOW).for_each(|_| drop(fixture.finalize_block(&[])));
}

#[tokio::test]
async fn the_window_grows_with_a_change_of_the_block_size() {
    let fixture = Fixture::start().await;
    let old_state = probe_member(&fixture, &fixture.client, 1).await;
    change_block_size(&fixture, 16_000_000);
    // Open resends raise the connection's limit above the window of member 1, and take no quota.
    let transfers = fixture.sign_large_transfers(0..200);
    let mut requests = Vec::new();
    let mut new_state = probe_member(&fixture, &fixture.client, 1).await;
    while new_state.window_bytes < Some(56_000_000) && requests.len() < 90 {
        requests.push(fixture.start_submit(&transfers, LONG_TIMEOUT_MS));
        fixture.submit_now(&transfers).await;
        new_state = probe_member(&fixture, &fixture.client, 1).await;
    }
    assert_eq!(
        (old_state.window_bytes, new_state.window_bytes),
        (Some(7_000_000), Some(56_000_000))
    );
}

#[tokio::test]
async fn an_idle_connection_may_send_half_a_large_block() {
    let fixture = Fixture::start().await;
    change_block_size(&fixture, 64_000_000);
    let state = probe_member(&fixture, &fixture.client, 0).await;
    assert_eq!(state.window_bytes, Some(32_000_000));
}
