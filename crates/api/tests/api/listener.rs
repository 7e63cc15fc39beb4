//! Readiness, shutdown and the guards of the listener.

use std::sync::Arc;
use std::time::Duration;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::Pending;
use delmora_types::api::{Status, ValidatorState};
use delmora_types::{ConfigurationContents, Genesis};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;

#[tokio::test]
async fn only_health_endpoints_answer_while_catching_up() {
    let fixture = Fixture::start_unready(Arc::default(), Limits::default(), None).await;
    for path in ["/v1/blocks/1", "/v1/blocks", "/v1/transfers/0/0", "/readyz"] {
        let problem = expect_problem(fixture.get_path(path).await, 503, None).await;
        assert!(problem.detail.contains("catching up"));
    }
    expect_problem(
        fixture.post_binary("/v1/transfers", vec![]).await,
        503,
        None,
    )
    .await;
    let status: Status = fixture.get_path("/v1/status").await.json().await.unwrap();
    assert_eq!(status.state, ValidatorState::CatchingUp);
    let genesis: Genesis = fixture.get_path("/v1/genesis").await.json().await.unwrap();
    assert_eq!(genesis, fixture.network.genesis);
    assert_eq!(fixture.get_path("/livez").await.status(), 200);

    fixture.api.set_ready();
    let configuration: ConfigurationContents = fixture
        .get_path("/v1/configuration")
        .await
        .json()
        .await
        .unwrap();
    assert_eq!(&configuration, genesis.get_contents());
    assert_eq!(fixture.get_path("/readyz").await.status(), 200);
    fixture.backend.ledger.lock().unready_reason = Some("no quorum".to_owned());
    let problem = expect_problem(fixture.get_path("/readyz").await, 503, None).await;
    assert_eq!(problem.detail, "no quorum");
    assert_eq!(
        fixture.submit_now(&fixture.sign_transfers(0, [1])).await[0].status,
        Pending
    );
}

#[tokio::test]
async fn shutdown_answers_waiters_and_aborts_streams() {
    let fixture = Fixture::start().await;
    let waiting = fixture.start_submit(&fixture.sign_transfers(0, [1]), LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(1).await;
    let stream = fixture.get_path("/v1/blocks?to=5").await;
    fixture.shut_down().await;
    assert_eq!(waiting.await.unwrap()[0].status, Pending);
    assert!(stream.bytes().await.is_err());
}

#[tokio::test]
async fn a_block_that_is_fetched_while_catching_up_has_no_finalization_time() {
    let fixture = Fixture::start_unready(Arc::default(), Limits::default(), None).await;
    fixture.finalize_block(&[]);
    fixture.api.set_ready();
    fixture.finalize_block(&[]);
    let response = fixture.get_path("/v1/block-summaries?to=2").await;
    let text = response.text().await.unwrap();
    let are_timed = text.lines().map(|line| line.contains("finalized_at_ms"));
    assert_eq!(Vec::from_iter(are_timed), [false, true]);
}

#[tokio::test]
async fn only_finalized_summaries_are_served_while_catching_up() {
    let fixture = Fixture::start_unready(Arc::default(), Limits::default(), None).await;
    fixture.finalize_block(&[]);
    let response = fixture.get_path("/v1/block-summaries?to=1").await;
    let summary: serde_json::Value = response.json().await.unwrap();
    assert_eq!(summary["slot"], 1);
    for path in ["/v1/block-summaries", "/v1/block-summaries?to=2"] {
        expect_problem(fixture.get_path(path).await, 503, None).await;
    }
    fixture.api.set_retired();
    let response = fixture.get_path("/v1/block-summaries?to=1").await;
    expect_problem(response, 503, None).await;
}

#[tokio::test]
async fn retirement_aborts_streams() {
    let fixture = Fixture::start().await;
    fixture.finalize_block(&[]);
    let mut streams = Vec::new();
    for path in ["/v1/blocks", "/v1/block-summaries?to=5"] {
        streams.push(fixture.get_path(path).await);
    }
    let retire = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        fixture.api.set_retired();
    };
    let check_responses = async {
        let waiting_statement = fixture.get_path("/v1/members/0/statement?from=9");
        let (response, ()) = tokio::join!(waiting_statement, retire);
        let problem = expect_problem(response, 503, None).await;
        assert!(problem.detail.contains("retired"), "{problem:?}");
        for stream in streams {
            assert!(stream.bytes().await.is_err());
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(20), check_responses).await;
    result.expect("a response is still open");
}

#[tokio::test]
async fn the_plain_listener_refuses_other_host_names() {
    let fixture = Fixture::start().await;
    let send_with_host = async |host| {
        let request = build_http1_client().get(format!("{}/v1/status", fixture.url));
        request.header("host", host).send().await.unwrap()
    };
    for host in ["localhost:8000", "LOCALHOST", "127.0.0.1", "[::1]:8000"] {
        assert_eq!(send_with_host(host).await.status(), 200, "{host}");
    }
    for host in [
        "rebound.example",
        "localhost.example:80",
        "127.0.0.1.example",
        "a b",
    ] {
        expect_problem(send_with_host(host).await, 421, Some("Host")).await;
    }
}

#[tokio::test]
async fn a_public_address_requires_tls() {
    for listen in ["0.0.0.0:0", "[::]:0"] {
        assert!(
            get_bind_error(listen, None)
                .await
                .contains("api.tls is required")
        );
    }
}

#[tokio::test]
async fn http_1_0_gets_no_stream() {
    let fixture = Fixture::start().await;
    fixture.finalize_block(&[]);
    for (path, expected) in [
        ("/v1/status", "200"),
        ("/v1/blocks/1", "200"),
        ("/v1/blocks?to=1", "505"),
        ("/v1/block-summaries?to=1", "505"),
        ("/v1/members/0/statement?to=1", "505"),
    ] {
        let address = fixture.url.trim_start_matches("http://");
        let mut socket = TcpStream::connect(address).await.unwrap();
        let request = format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.unwrap();
        let status_line = String::from_utf8_lossy(&status_line);
        assert_eq!(status_line, format!("HTTP/1.0 {expected}"), "{path}");
    }
}
