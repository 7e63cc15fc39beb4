//! One faulty validator's responses take neither much memory nor the time of a read.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use delmora_types::api::{
    StatementFrame, StatementRange, StatementSlot, StatementStart, encode_frame,
};
use delmora_types::{EncodedBody, Slot, StatementHead};
use futures_util::stream::{self, BoxStream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper_util::rt::{TokioExecutor, TokioIo};

use super::*;

/// Returns the URL of a server that answers `path` with `status` and `build_body`, and all else with 503.
pub async fn start_server(
    path: &'static str,
    status: u16,
    build_body: impl Fn() -> BoxStream<'static, Bytes> + Clone + Send + 'static,
) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let service = hyper::service::service_fn(move |request: http::Request<_>| {
        let (status, body) = match request.uri().path() == path {
            true => (status, build_body()),
            false => (503, stream::empty().boxed()),
        };
        let body = StreamBody::new(body.map(|bytes| Ok::<_, Infallible>(Frame::data(bytes))));
        std::future::ready(http::Response::builder().status(status).body(body))
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    url
}

/// KB720.
#[tokio::test]
async fn a_transfer_keeps_only_the_ends_of_a_long_refusal() {
    let network = MockNetwork::start(4).await;
    let detail = format!("first{}last", "\u{1}".repeat(1 << 20));
    let problem = serde_json::json!({"title": "Forbidden", "status": 403, "detail": detail});
    let body = Bytes::from(problem.to_string());
    let build_body = move || stream::iter([body.clone()]).boxed();
    let url = start_server("/v1/transfers", 403, build_body).await;
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(1);
        config.endpoints[0].url = url;
    });
    let result = client.submit_transfer(create_transfer(&network)).await;
    let text = result.unwrap_err().to_string();
    assert!(text.len() < 600, "{} bytes", text.len());
    assert!(text.contains("first") && text.contains("last\""), "{text}");
}

/// KB714.
#[tokio::test(flavor = "multi_thread")]
async fn invented_entries_are_bounded_and_leave_the_read_timeout_to_another_validator() {
    const TRANSFERS_PER_SLOT: u64 = 250;
    let network = MockNetwork::start(4).await;
    let start = encode_frame(&StatementFrame::Start(StatementStart {
        version: StatementStart::VERSION,
        range: StatementRange {
            member: MemberId(1),
            from: Slot(1),
            to: None,
        },
        head: StatementHead::EMPTY,
        slot_proof: network
            .keys
            .prove_slot(&network.wait_for_block(Slot(1)).await),
    }));
    let body = TransferBody {
        remittance: "x".repeat(4096),
        ..build_body()
    };
    let body = EncodedBody::from(sign_body(&network, &body).as_ref());
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    let encode_slot = move |index: u64| {
        let frame = encode_frame(&StatementFrame::Entries(StatementSlot {
            slot: Slot(index + 1),
            timestamp_ms: 1,
            first_number: index * TRANSFERS_PER_SLOT + 1,
            transfers: vec![body.clone(); TRANSFERS_PER_SLOT as usize],
        }));
        counter.fetch_add(frame.len(), Relaxed);
        // At 10 MB/s, the first 32 MiB take longer than `read_timeout`.
        async {
            tokio::time::sleep(Duration::from_millis(90)).await;
            frame
        }
    };
    let build_body = move || {
        let entries = stream::iter(0..).then(encode_slot.clone());
        (stream::iter([start.clone()])
            .chain(entries)
            .map(Bytes::from))
        .boxed()
    };
    let url = start_server("/v1/members/1/statement", 200, build_body).await;
    let client = start_client_with(&network, |config| {
        config.endpoints[0].url = url;
        config.read_timeout = Duration::from_secs(2);
    });
    let mut follower = client.follow_statement(MemberId(1), Slot(1), None);
    let part = follower.next_part().await.unwrap().unwrap();
    assert_eq!(part.get_last_slot(), Slot(1));
    let sent_bytes = sent_bytes.load(Relaxed);
    assert!((1..48 << 20).contains(&sent_bytes), "{sent_bytes} bytes");
}

/// Pays member 1 with 40 MB of transfers, and returns their number.
async fn finalize_large_transfers(network: &MockNetwork) -> usize {
    for _ in 0..25 {
        let sign_large_body = |_| {
            let body = TransferBody {
                remittance: "x".repeat(4096),
                ..build_body()
            };
            sign_body(network, &body)
        };
        (network.finalize_transfers(&Vec::from_iter((0..400).map(sign_large_body)))).await;
    }
    25 * 400
}

/// Requires that member 1 reads `round_count` times 40 MB of transfers in one part. With a `read_timeout` of zero, no
/// stream is repeated. Returns the network and the client.
async fn assert_large_part_is_kept(round_count: usize) -> (MockNetwork, Client) {
    let (network, mut transfer_count) = (MockNetwork::start(4).await, 0);
    for _ in 0..round_count {
        transfer_count += finalize_large_transfers(&network).await;
    }
    network.set_behavior(0, Behavior::SparseProofs);
    let client = start_client_with(&network, |config| {
        config.endpoints.truncate(1);
        config.read_timeout = Duration::ZERO;
    });
    let last_slot = Some(network.get_finalized_slot());
    let mut follower = client.follow_statement(MemberId(1), Slot(1), last_slot);
    let part = follower.next_part().await.unwrap().unwrap();
    let counts = part.iter_slots().map(|slot| slot.transfers.len());
    assert_eq!(counts.sum::<usize>(), transfer_count);
    (network, client)
}

/// KB615.
#[tokio::test(flavor = "multi_thread")]
async fn a_part_beyond_the_unproved_limit_is_confirmed_and_kept() {
    let (network, client) = assert_large_part_is_kept(1).await;
    network.set_behavior(0, Behavior::UnprovedFalseAmounts);
    let last_slot = Some(network.get_finalized_slot());
    let mut follower = client.follow_statement(MemberId(1), Slot(1), last_slot);
    let error = follower.next_part().await.unwrap_err().to_string();
    assert!(error.contains("is invented, omitted or altered"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_that_exceeds_the_unproved_limit_twice_is_kept() {
    assert_large_part_is_kept(2).await;
}

/// KB1011. Each slot since a receipt can add a valid step to its proof, which a receipts file must hold in one line.
#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_whose_proof_is_padded_with_later_slots_is_fetched_from_another_validator() {
    let network = MockNetwork::start(4).await;
    let transfer = create_transfer(&network);
    (network.finalize_transfers(std::slice::from_ref(&transfer))).await;
    network.finalize_with_lags(&[0; 1000]);
    network.set_behavior(0, Behavior::PaddedSlotProofs);
    let finality = expect_finality(start_client(&network).submit_transfer(transfer).await);
    let byte_count = serde_json::to_vec(&finality.receipt).unwrap().len();
    assert!(byte_count < 10_000, "the receipt has {byte_count} bytes");
}

/// Returns a client whose only endpoint is `url`.
fn start_lone_client(network: &MockNetwork, url: String, read_timeout: Duration) -> Client {
    start_client_with(network, |config| {
        config.endpoints.truncate(1);
        (config.endpoints[0].url, config.read_timeout) = (url, read_timeout);
    })
}

/// Returns a body that stalls after `byte_count` bytes.
fn build_stalled_body(byte_count: usize) -> BoxStream<'static, Bytes> {
    let chunks = stream::repeat(Bytes::from(vec![b' '; 1 << 16])).take(byte_count >> 16);
    chunks.chain(stream::pending()).boxed()
}

/// KB1013. The decoder of a chain proof buffers 65 bytes for each byte of nested arrays.
#[tokio::test]
async fn a_chain_proof_has_a_small_limit() {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    let build_body = || build_stalled_body(2 << 20);
    let url = start_server("/v1/checkpoints/1", 200, build_body).await;
    let client = start_lone_client(&network, url, Duration::from_secs(5));
    let error = client.fetch_anchor(Slot(1)).await.unwrap_err().to_string();
    assert!(error.contains("exceeds 1048576 bytes"), "{error}");
}

/// KB1013.
#[tokio::test]
async fn the_unfinished_results_of_one_validator_share_a_limit() {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    let build_body = || build_stalled_body(90 << 20);
    let url = start_server("/v1/lookups", 200, build_body).await;
    let client = start_lone_client(&network, url, Duration::ZERO);
    let keys = Vec::from_iter((0..1000).map(|_| build_key(generate_transfer_id())));
    let (first, second) = tokio::join!(
        client.look_up_transfers(&keys),
        client.look_up_transfers(&keys)
    );
    let errors = format!("{:?} {:?}", first.err(), second.err());
    assert!(errors.contains("unfinished responses"), "{errors}");
}

/// KB1013.
#[tokio::test]
async fn a_slot_proof_has_a_small_limit() {
    start_virtual_clock();
    let network = MockNetwork::start(4).await;
    let url = start_server("/v1/slots/1/proof", 200, || build_stalled_body(2 << 20)).await;
    let client = start_lone_client(&network, url, Duration::from_secs(5));
    let error = client
        .fetch_slot_proof(Slot(1))
        .await
        .unwrap_err()
        .to_string();
    assert!(error.contains("exceeds 1048576 bytes"), "{error}");
}
