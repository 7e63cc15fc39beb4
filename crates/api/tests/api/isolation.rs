//! One client's load must not block another's requests or grow the server without bound.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::Pending;
use delmora_types::{FinalizedBlock, Slot};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};

use crate::fixture::*;

#[tokio::test]
async fn one_connection_holds_thousands_of_waiting_requests() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..3000);
    let submit = |transfer| fixture.start_submit(transfer, LONG_TIMEOUT_MS);
    fixture.get_path("/livez").await;
    let requests: Vec<_> = transfers.chunks(1).map(submit).collect();
    fixture.wait_for_submitted(transfers.len()).await;
    let metrics = fixture.get_path("/metrics").await.text().await.unwrap();
    assert!(metrics.contains("delmora_api_connections 1\n"), "{metrics}");
    fixture.finalize_block(&transfers);
    for (request, transfer) in requests.into_iter().zip(&transfers) {
        fixture.assert_finalized(&request.await.unwrap()[0], transfer, 1);
    }
}

#[tokio::test]
async fn a_poll_storm_on_a_hung_archive_is_refused_and_blocks_no_submission() {
    let old = Fixture::start().await;
    let old_transfers = old.sign_transfers(0, [0]);
    old.finalize_block(&old_transfers);
    let limits = Limits {
        max_queued_jobs_per_connection: 8,
        ..Limits::default()
    };
    let fixture = Fixture::start_unready(old.backend.clone(), limits, None).await;
    fixture.api.set_ready();
    let hung_archive = fixture.backend.archive_lock.write().await;
    let (poller, path) = (build_http2_client(), build_lookup_path(&old_transfers[0]));
    poller
        .get(format!("{}/livez", fixture.url))
        .send()
        .await
        .unwrap();
    let poll = |_| tokio::spawn(poller.get(format!("{}{path}", fixture.url)).send());
    let mut polls: FuturesUnordered<_> = (0..100).map(poll).collect();
    for _ in 8..100 {
        let refused = polls.next().await.unwrap().unwrap().unwrap();
        expect_problem(refused, 429, Some("max_queued_jobs_per_connection")).await;
    }

    let transfers = fixture.sign_transfers(1, 0..200);
    assert_eq!(
        get_statuses(&fixture.submit_now(&transfers).await),
        [Pending; 200]
    );
    fixture.finalize_block(&transfers);
    fixture.assert_finalized(&fixture.submit_now(&transfers).await[0], &transfers[0], 2);
    fixture.assert_finalized(
        &fixture.look_up_transfer(&transfers[0]).await,
        &transfers[0],
        2,
    );
    assert_eq!(fixture.get_path("/v1/blocks/2").await.status(), 200);
    drop(hung_archive);
    for response in join_all(polls).await {
        assert_eq!(response.unwrap().unwrap().status(), 200);
    }
}

#[tokio::test]
async fn queued_requests_for_receipts_share_one_read_of_each_block() {
    const QUEUED_COUNT: usize = 30;
    let old = Fixture::start().await;
    // The cache of archived blocks holds only one of these.
    let blocks = [0..300, 300..600, 600..900].map(|ids| old.sign_large_transfers(ids));
    for transfers in &blocks {
        old.finalize_block(transfers);
    }
    let limits = Limits {
        max_queued_jobs_per_connection: QUEUED_COUNT,
        ..Limits::default()
    };
    let fixture = Fixture::start_unready(old.backend.clone(), limits, None).await;
    fixture.api.set_ready();
    // This caches the slots' proofs, whose reads count too.
    for transfers in &blocks {
        fixture.look_up_transfer(&transfers[0]).await;
    }
    fixture.backend.block_read_count.store(0, Ordering::Relaxed);
    let hung_archive = fixture.backend.archive_lock.write().await;
    let client = build_http2_client();
    let send_lookup = |transfer| {
        let url = format!("{}{}", fixture.url, build_lookup_path(transfer));
        client.get(url).send()
    };
    let (unknown, mut lookups) = (fixture.sign_transfers(0, [900]), FuturesUnordered::new());
    for index in 0..=QUEUED_COUNT {
        lookups.push(tokio::spawn(send_lookup(
            &blocks[index % blocks.len()][index],
        )));
        // This empties the connection's queue for the index.
        send_lookup(&unknown[0]).await.unwrap();
    }
    // The refusal of one request shows that all others wait for their blocks.
    let refused = lookups.next().await.unwrap().unwrap().unwrap();
    assert_eq!(refused.status(), 429);
    drop(hung_archive);
    for response in join_all(lookups).await {
        assert_eq!(response.unwrap().unwrap().status(), 200);
    }
    let read_count = fixture.backend.block_read_count.load(Ordering::Relaxed);
    assert!(read_count <= blocks.len(), "{read_count} reads");
}

#[tokio::test]
async fn a_hung_cold_store_blocks_no_read_of_a_local_block() {
    let old = Fixture::start().await;
    for id in 0..20 {
        old.finalize_block(&old.sign_transfers(0, [id]));
    }
    let fixture = Fixture::start_unready(old.backend.clone(), Limits::default(), None).await;
    fixture.api.set_ready();
    fixture
        .backend
        .ledger
        .lock()
        .cold_slots
        .extend((1..=14).map(Slot));
    let hung_cold_store = fixture.backend.cold_store_lock.write().await;
    let url = format!("{}/v1/blocks/1", fixture.url);
    let cold_reads = [(); 4].map(|()| tokio::spawn(build_http2_client().get(&url).send()));
    while fixture.backend.block_read_count.load(Ordering::Relaxed) < 2 {
        tokio::task::yield_now().await;
    }

    for path in [
        "/v1/blocks/15",
        "/v1/block-summaries?from=15&to=20",
        "/v1/checkpoints/15",
        &build_lookup_path(&fixture.sign_transfers(0, [15])[0]),
        &format!("/v1/slots?timestamp_ms={}", get_start_ms(20)),
    ] {
        let response = fixture.get_path(path).await.error_for_status();
        response.unwrap().bytes().await.unwrap();
    }
    drop(hung_cold_store);
    for response in join_all(cold_reads).await {
        assert_eq!(response.unwrap().unwrap().status(), 200);
    }
}

#[tokio::test]
async fn a_bulk_sender_exhausts_only_its_own_request_memory() {
    let fixture = Fixture::start_with_limits(Limits {
        max_memory_bytes: 2 << 20,
        ..Limits::default()
    })
    .await;
    let transfers = fixture.sign_large_transfers(0..150);
    let waiting = fixture.start_submit(&transfers, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(150).await;
    let (path, body) = (
        "/v1/transfers?timeout_ms=0",
        encode_submission(&transfers[..60]),
    );
    let refused = fixture.post_binary(path, body.clone()).await;
    expect_problem(refused, 429, Some("max_memory_bytes")).await;
    let other = use_binary(build_http2_client().post(format!("{}{path}", fixture.url)));
    assert_eq!(other.body(body.clone()).send().await.unwrap().status(), 200);
    fixture.finalize_block(&transfers);
    waiting.await.unwrap();
    assert_eq!(fixture.post_binary(path, body).await.status(), 200);
}

#[tokio::test]
async fn stalled_readers_apply_backpressure_and_block_no_other_reader() {
    const BLOCK_COUNT: usize = 12;
    const STALLED_COUNT: usize = 6;
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_large_transfers(0..400);
    let blocks =
        [(); BLOCK_COUNT].map(|()| Arc::unwrap_or_clone(fixture.finalize_block(&transfers)));
    let fixture = fixture.restart().await;
    let url = format!("{}/v1/blocks?to={BLOCK_COUNT}", fixture.url);
    let open_stalled = |_| {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge();
        let client = builder.http2_initial_stream_window_size(1 << 16).build();
        client.unwrap().get(&url).send()
    };
    let mut stalled = join_all((0..STALLED_COUNT).map(open_stalled)).await;

    let expected = fixture
        .client
        .get(&url)
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    let decode = |line| serde_json::from_str::<FinalizedBlock>(line).unwrap();
    assert!(expected.lines().map(decode).eq(blocks));
    // A slow but progressing reader can read a block twice; no stalled one got past its first.
    let read_count = fixture.backend.block_read_count.load(Ordering::Relaxed);
    assert!(
        read_count < STALLED_COUNT * BLOCK_COUNT,
        "{read_count} reads"
    );
    let resumed = stalled.remove(0).unwrap().text().await.unwrap();
    assert!(resumed == expected, "the resumed stream differs");
}

/// KB680.
#[tokio::test]
async fn requests_that_wait_for_a_proof_share_the_polls_for_a_checkpoint() {
    const REQUEST_COUNT: usize = 200;
    let fixture = Fixture::start().await;
    fixture.backend.ledger.lock().are_execution_votes_lost = true;
    fixture.finalize_block(&[]);
    let paths = ["/v1/slots/1/proof", "/v1/checkpoints/1"].repeat(REQUEST_COUNT / 2);
    // Each waits for 2 s, or 80 intervals between polls.
    for response in join_all(paths.into_iter().map(|path| fixture.get_path(path))).await {
        assert!([404, 503].contains(&response.status().as_u16()));
    }
    let read_count = fixture.backend.ledger.lock().checkpoint_read_count;
    assert!(read_count < 10 * REQUEST_COUNT, "{read_count} reads");
}
