//! The result of each kind of submission and lookup (R7).

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use delmora_types::api::TransferStatus::{
    Conflict, Expired, Finalized, Overloaded, Pending, Unknown,
};
use delmora_types::api::{
    BINARY_CONTENT_TYPE, LookupRequest, PartialResponse, PeerStatus, RESULTS_CONTENT_TYPE,
    SLOT_PROOFS_ONCE_HEADER, SealSchedule, Status, SubmitRequest, SubmitResponse,
};
use delmora_types::{Outcome, Slot, SlotProof, Transfer, TransferBody, ValidatorIndex};

use delmora_types::clock::get_unix_time_ms;

use crate::fixture::*;

#[tokio::test]
async fn binary_results_have_receipts_and_one_certificate_per_slot() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..1200);
    let body = encode_submission(&transfers);
    let response = fixture.post_binary("/v1/transfers?timeout_ms=60000", body);
    let (response, blocks) = tokio::join!(response, async {
        fixture.wait_for_submitted(transfers.len()).await;
        [&transfers[700..], &transfers[..700]].map(|part| fixture.finalize_block(part))
    });
    let bytes = response.bytes().await.unwrap();
    let results = SubmitResponse::decode(&bytes).unwrap().results;
    assert_eq!(results.len(), transfers.len());
    for (index, transfer) in transfers.iter().enumerate() {
        fixture.assert_finalized(&results[index], transfer, if index < 700 { 2 } else { 1 });
    }
    for block in blocks {
        let hash = block.block.get_block_hash().0;
        assert_eq!(bytes.windows(32).filter(|part| *part == hash).count(), 1);
    }
}

#[tokio::test]
async fn json_over_http1_returns_receipts_unless_they_are_declined() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..1000);
    let submit = async |query: &str| {
        let url = format!("{}/v1/transfers?{query}", fixture.url);
        let transfers = transfers.clone();
        let request = build_http1_client()
            .post(url)
            .json(&SubmitRequest { transfers });
        let response = request.send().await.unwrap();
        response.json::<SubmitResponse>().await.unwrap().results
    };
    let (results, _) = tokio::join!(submit("timeout_ms=60000"), async {
        fixture.wait_for_submitted(transfers.len()).await;
        fixture.finalize_block(&transfers)
    });
    assert_eq!(results.len(), transfers.len());
    for (result, transfer) in results.iter().zip(&transfers) {
        fixture.assert_finalized(result, transfer, 1);
    }
    let results = submit("receipts=false").await;
    assert_eq!(get_statuses(&results), [Finalized; 1000]);
    assert!(results.iter().all(|result| result.receipt.is_none()));
}

#[tokio::test]
async fn a_repeat_gets_the_original_slot_after_a_restart() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..2);
    fixture.finalize_block(&transfers[..1]);
    fixture.finalize_block(&transfers);
    let fixture = fixture.restart().await;
    let results = fixture.submit_now(&transfers).await;
    fixture.assert_finalized(&results[0], &transfers[0], 1);
    fixture.assert_finalized(&results[1], &transfers[1], 2);
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test]
async fn another_body_with_the_same_id_is_a_conflict() {
    let fixture = Fixture::start().await;
    let bodies = [100, 200].map(|amount_minor| TransferBody {
        amount_minor,
        ..build_body(0, 7)
    });
    let transfers = bodies.map(|body| fixture.sign_body(&body));
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    fixture.finalize_block(&[transfers[1].clone(), transfers[0].clone()]);
    for results in [waiting.await.unwrap(), fixture.submit_now(&transfers).await] {
        assert_eq!(get_statuses(&results), [Conflict, Finalized]);
        assert_eq!(results[0].transfer.as_ref(), Some(&transfers[1]));
        fixture.assert_receipt(&results[0], &transfers[1]);
    }
}

fn sign_expiring(fixture: &Fixture, id: u128, expires_at_ms: u64) -> [Transfer; 1] {
    [fixture.sign_body(&TransferBody {
        expires_at_ms,
        ..build_body(0, id)
    })]
}

#[tokio::test]
async fn expiry_is_reported_only_when_the_next_slot_starts_after_it() {
    let fixture = Fixture::start().await;
    let transfer = sign_expiring(&fixture, 1, get_start_ms(3));
    let waiting = fixture.start_submit(&transfer, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    fixture.finalize_block(&[]);
    fixture.finalize_block(&[]);
    assert_eq!(fixture.submit_now(&transfer).await[0].status, Pending);
    fixture.finalize_block(&[]);
    assert_eq!(waiting.await.unwrap()[0].status, Expired);
    assert_eq!(fixture.submit_now(&transfer).await[0].status, Expired);
    assert_eq!(fixture.get_submitted(), transfer);
}

#[tokio::test]
async fn a_transfer_skipped_as_expired_can_still_be_finalized() {
    let fixture = Fixture::start().await;
    let transfer = sign_expiring(&fixture, 1, get_start_ms(2));
    let waiting = fixture.start_submit(&transfer, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    let late_block = fixture.finalize_late(&transfer, 1000);
    assert_eq!(late_block.outcomes, [Outcome::Expired]);
    fixture.finalize_block(&transfer);
    fixture.assert_finalized(&waiting.await.unwrap()[0], &transfer[0], 2);
    fixture.finalize_block(&[]);
    fixture.assert_finalized(&fixture.submit_now(&transfer).await[0], &transfer[0], 2);
}

#[tokio::test]
async fn expiry_follows_the_reanchored_slot_clock() {
    let fixture = Fixture::start().await;
    let transfer = sign_expiring(&fixture, 1, get_start_ms(100));
    fixture.finalize_late(&[], 3_600_000);
    for _ in 1..WINDOW {
        assert_eq!(fixture.submit_now(&transfer).await[0].status, Pending);
        fixture.finalize_late(&[], 3_600_000);
    }
    assert_eq!(fixture.submit_now(&transfer).await[0].status, Expired);
}

#[tokio::test]
async fn lookups_follow_a_transfer_from_unknown_to_finalized() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(1, 0..3);
    assert_eq!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Unknown
    );
    fixture.submit_now(&transfers[..2]).await;
    assert_eq!(
        fixture.look_up_transfer(&transfers[0]).await.status,
        Pending
    );
    fixture.finalize_block(&transfers[..1]);
    let result = fixture.look_up_transfer(&transfers[0]).await;
    fixture.assert_finalized(&result, &transfers[0], 1);
    assert_eq!(result.transfer.as_ref(), Some(&transfers[0]));

    let url = format!("{}{}", fixture.url, build_lookup_path(&transfers[0]));
    let binary = use_binary(fixture.client.get(url)).send().await.unwrap();
    assert_eq!(decode_results(binary).await[0], result);
    let keys = transfers.iter().map(|transfer| transfer.as_ref().get_key());
    let request = LookupRequest {
        keys: keys.collect(),
    };
    let results = decode_results(fixture.post_binary("/v1/lookups", request.encode()).await).await;
    assert_eq!(get_statuses(&results), [Finalized, Pending, Unknown]);
    assert_eq!(results[0], result);
    let response = fixture
        .post_binary("/v1/lookups?receipts=false", request.encode())
        .await;
    let hint = decode_results(response).await.remove(0);
    assert_eq!((hint.slot, hint.receipt), (result.slot, None));
}

#[tokio::test]
async fn a_corrupt_block_makes_only_its_own_transfers_retryable() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..2);
    fixture.finalize_block(&transfers[..1]);
    fixture.finalize_block(&transfers[1..]);
    let fixture = fixture.restart().await;
    fixture.backend.ledger.lock().corrupt_slots.insert(Slot(2));
    let results = fixture.submit_now(&transfers).await;
    fixture.assert_finalized(&results[0], &transfers[0], 1);
    assert_eq!((results[1].status, results[1].slot), (Overloaded, None));
    let lookup = fixture.get_path(&build_lookup_path(&transfers[1])).await;
    let problem = expect_problem(lookup, 503, None).await;
    assert!(problem.detail.contains("slot 2"), "{problem:?}");
}

#[tokio::test]
async fn a_response_has_its_admission_time_and_the_current_seal_times() {
    let fixture = Fixture::start().await;
    let get_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let sent_at_ms = get_time_ms();
    let seal_times_ms = vec![sent_at_ms - 10, sent_at_ms + 240];
    let transfers = fixture.sign_transfers(0, 0..1);
    let response = fixture.post_binary("/v1/transfers", encode_submission(&transfers));
    let (response, finalized_at_ms) = tokio::join!(response, async {
        fixture.wait_for_submitted(1).await;
        fixture.backend.ledger.lock().seal_times_ms = seal_times_ms.clone();
        let finalized_at_ms = get_time_ms();
        fixture.finalize_block(&transfers);
        finalized_at_ms
    });
    let header = response.headers()[SealSchedule::HEADER_NAME].to_str();
    let schedule: SealSchedule = header.unwrap().parse().unwrap();
    assert_eq!(schedule.seal_times_ms, seal_times_ms);
    assert!((sent_at_ms..=finalized_at_ms).contains(&schedule.admitted_at_ms));
}

#[tokio::test]
async fn the_status_omits_peers_on_request() {
    let fixture = Fixture::start().await;
    fixture.backend.ledger.lock().peers = vec![PeerStatus {
        supported_protocol_version: None,
        validator: ValidatorIndex(1),
        finalized_slot: None,
        connected: true,
    }];
    for (path, peer_count) in [("/v1/status", 1), ("/v1/status?peers=false", 0)] {
        let status: Status = fixture.get_path(path).await.json().await.unwrap();
        assert_eq!(status.peers.len(), peer_count, "{path}");
    }
}

#[tokio::test]
async fn finality_is_measured_from_the_first_admission() {
    let fixture = Fixture::start().await;
    // Stamped ahead, so that the later slots have not started and add no latency of their own.
    (0..=WINDOW).for_each(|_| drop(fixture.finalize_late(&[], get_unix_time_ms())));
    let transfers = [fixture.sign_body(&delmora_types::TransferBody {
        expires_at_ms: get_unix_time_ms() + 2 * GENESIS_TIME_MS,
        ..build_body(0, 1)
    })];
    // The first wait begins before the admission, so only the other four count in full.
    for _ in 0..5 {
        fixture.start_submit(&transfers, 100).await.unwrap();
    }
    let slot = fixture
        .finalize_late(&transfers, get_unix_time_ms())
        .link
        .slot;
    let counts = ["0.3", "+Inf"]
        .map(|bound| fixture.get_metric(&format!("finality_seconds_bucket{{le=\"{bound}\"}}")));
    assert_eq!(counts, [Some(0), Some(1)]);
    let path = format!("/v1/block-summaries?from={slot}&to={slot}");
    let summary: delmora_types::api::BlockSummary =
        fixture.get_path(&path).await.json().await.unwrap();
    assert!(
        (400..60_000).contains(&summary.finality_ms.unwrap()),
        "{summary:?}"
    );
}

#[tokio::test]
async fn a_request_that_accepts_no_results_is_refused_before_admission() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..3);
    let keys = vec![transfers[0].as_ref().get_key()];
    for (path, body) in [
        ("/v1/transfers?timeout_ms=0", encode_submission(&transfers)),
        ("/v1/lookups", LookupRequest { keys }.encode()),
    ] {
        let request = (fixture.build_post(path).body(body))
            .header("content-type", BINARY_CONTENT_TYPE)
            .header("accept", BINARY_CONTENT_TYPE);
        let problem = expect_problem(request.send().await.unwrap(), 406, Some("Accept")).await;
        assert!(problem.detail.contains(RESULTS_CONTENT_TYPE));
    }
    let response = fixture.get_binary(&build_lookup_path(&transfers[0])).await;
    expect_problem(response, 406, Some("Accept")).await;
    assert_eq!(fixture.get_submitted(), []);
}

#[tokio::test]
async fn a_connection_carries_each_slot_proof_once_if_it_asks_for_that() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..100);
    fixture.finalize_block(&transfers);
    let resend = async |client: &reqwest::Client| {
        let request = use_binary(client.post(format!("{}/v1/transfers", fixture.url)));
        let (name, once) = SLOT_PROOFS_ONCE_HEADER;
        let request = request
            .header(name, once)
            .body(encode_submission(&transfers));
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-type"], RESULTS_CONTENT_TYPE);
        PartialResponse::decode(&response.bytes().await.unwrap()).unwrap()
    };
    let client = build_http2_client();
    let first = resend(&client).await.into_response([]).unwrap();
    let second = resend(&client).await;
    assert_eq!(second.list_missing_slots(), [Slot(1)].into());
    let bytes = fixture.get_binary("/v1/slots/1/proof").await.bytes().await;
    let proof: Arc<SlotProof> = borsh::from_slice(&bytes.unwrap()).unwrap();
    let json_proof = fixture.get_path("/v1/slots/1/proof").await.json().await;
    assert_eq!(proof, json_proof.unwrap());
    assert_eq!(second.into_response([proof]).as_ref(), Ok(&first));
    fixture.assert_finalized(&first.results[99], &transfers[99], 1);
    assert!(
        resend(&build_http2_client())
            .await
            .list_missing_slots()
            .is_empty()
    );
    for path in ["/v1/slots/0/proof", "/v1/slots/2/proof"] {
        expect_problem(fixture.get_path(path).await, 404, Some("slot")).await;
    }
}
