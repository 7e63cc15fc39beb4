//! The headers that tell a bank its window, the validator's progress and its impairment.

use delmora_types::Transfer;
use delmora_types::api::TransferStatus::Pending;
use delmora_types::api::{FlowState, Impairment, RESPOND_ON_IMPAIRMENT_HEADER};
use reqwest::Response;
use tokio::task::JoinHandle;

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
