//! Malformed and oversized requests.

use delmora_api::Limits;
use delmora_types::api::SubmitResponse;
use delmora_types::api::TransferStatus::{Pending, Rejected};
use serde_json::{Value, json};

use crate::fixture::*;

#[tokio::test]
async fn a_malformed_json_transfer_is_rejected_by_field() {
    let fixture = Fixture::start().await;
    let valid = serde_json::to_value(&fixture.sign_transfers(0, [1])[0]).unwrap();
    let cases = [
        ("amount_minor", json!(100)),
        ("amount_minor", json!("1.5")),
        ("currency", json!("eur")),
        ("remittance", json!("x".repeat(4097))),
        ("signature", json!("00")),
        ("creditor_member", json!(99)),
        ("debtor_member", json!(-1)),
        ("id", json!("7")),
    ];
    let build_case = |(field, value): &(&str, Value)| {
        let mut transfer = valid.clone();
        transfer[field] = value.clone();
        transfer
    };
    let mut transfers: Vec<_> = cases.iter().map(build_case).collect();
    transfers.extend([Value::Null, valid.clone()]);
    let request = fixture.build_post("/v1/transfers?timeout_ms=0");
    let response = request.json(&json!({ "transfers": transfers })).send();
    let SubmitResponse { results } = response.await.unwrap().json().await.unwrap();
    for ((field, _), result) in cases.iter().zip(&results) {
        assert_eq!(result.status, Rejected);
        assert!(
            result.reason.as_ref().unwrap().contains(field),
            "{result:?}"
        );
        assert_eq!(result.id.is_none(), *field == "id");
        assert_eq!(result.debtor_member.is_none(), *field == "debtor_member");
    }
    assert_eq!(get_statuses(&results[cases.len()..]), [Rejected, Pending]);
}

#[tokio::test]
async fn a_reason_or_a_detail_quotes_only_a_part_of_a_long_value() {
    let fixture = Fixture::start().await;
    let long_text = "\u{7f}é".repeat(3000);
    let mut transfer = serde_json::to_value(&fixture.sign_transfers(0, [1])[0]).unwrap();
    transfer["expires_at_ms"] = json!(long_text);
    let request = fixture.build_post("/v1/transfers");
    let response = request.json(&json!({ "transfers": [transfer] })).send();
    let SubmitResponse { results } = response.await.unwrap().json().await.unwrap();
    let reason = results[0].reason.as_deref().unwrap();
    assert!(reason.len() <= 200, "{} bytes", reason.len());
    assert!(
        reason.starts_with("expires_at_ms") && reason.contains("expected u64"),
        "{reason}"
    );

    let request = fixture.build_post("/v1/transfers");
    let response = request.json(&json!({ "transfers": long_text })).send();
    let problem = expect_problem(response.await.unwrap(), 400, Some("transfers")).await;
    assert!(
        problem.detail.len() <= 1000,
        "{} bytes",
        problem.detail.len()
    );
}

#[tokio::test]
async fn a_malformed_binary_transfer_is_skipped_and_a_truncated_one_fails_the_request() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, 0..2);
    let mut body = encode_submission(&transfers);
    let truncated = fixture.post_binary("/v1/transfers", body[..399].to_vec());
    expect_problem(truncated.await, 400, Some("transfers")).await;
    assert_eq!(fixture.get_submitted(), []);

    let currency_offset = 32;
    body[currency_offset] = b'e';
    let results = decode_results(
        fixture
            .post_binary("/v1/transfers?timeout_ms=0", body)
            .await,
    )
    .await;
    assert_eq!(get_statuses(&results), [Rejected, Pending]);
    assert!(results[0].reason.as_ref().unwrap().contains("currency"));
    assert_eq!(results[0].id.unwrap().as_u128(), 0);
}

#[tokio::test]
async fn malformed_bodies_name_the_field() {
    let fixture = Fixture::start().await;
    for (path, body, field) in [
        ("/v1/transfers", "", "body"),
        ("/v1/transfers", "{}", "body"),
        ("/v1/transfers", r#"{"transfers": []} x"#, "body"),
        ("/v1/transfers", r#"{"transfers": 1}"#, "transfers"),
        ("/v1/transfers?timeout_ms=-1", "{}", "timeout_ms"),
        ("/v1/lookups", "short", "keys"),
    ] {
        let response = fixture.build_post(path).body(body).send().await.unwrap();
        expect_problem(response, 400, Some(field)).await;
    }
    let empty = fixture
        .build_post("/v1/transfers")
        .body(r#"{"transfers": []}"#);
    let text = empty.send().await.unwrap().text().await.unwrap();
    assert_eq!(text, r#"{"results":[]}"#);
}

#[tokio::test]
async fn malformed_paths_and_queries_name_the_field() {
    let fixture = Fixture::start().await;
    for (path, status, field) in [
        ("/v1/blocks/x", 400, "slot"),
        ("/v1/blocks/%ff", 400, "path"),
        ("/v1/blocks/0", 404, "slot"),
        ("/v1/blocks?from=0", 400, "from"),
        ("/v1/blocks?from=3&to=2", 400, "to"),
        ("/v1/blocks?to=x", 400, "to"),
        ("/v1/blocks?proofs=true", 400, "proofs"),
        (
            "/v1/checkpoints/18446744073709551615?timeout_ms=0",
            404,
            "slot",
        ),
        ("/v1/blocks?form=2", 400, "form"),
        ("/v1/block-summaries?to=1&proofs=", 400, "proofs"),
        ("/v1/blocks/1?slot=2", 400, "slot"),
        ("/v1/genesis?x", 400, "x"),
        ("/v1/slots", 400, "query"),
        ("/v1/transfers/x/1", 400, "member"),
        ("/v1/transfers/1/x", 400, "id"),
        ("/v1/transfers", 405, "method"),
        ("/v2", 404, "path"),
    ] {
        expect_problem(fixture.get_path(path).await, status, Some(field)).await;
    }
}

#[tokio::test]
async fn exceeded_limits_are_named() {
    let fixture = Fixture::start_with_limits(Limits {
        max_transfers_per_request: 2,
        ..Limits::default()
    })
    .await;
    let three_transfers = encode_submission(&fixture.sign_transfers(0, 0..3));
    for (path, body, status, field, limit) in [
        ("/v1/transfers", three_transfers, 413, "transfers", 2),
        (
            "/v1/transfers?timeout_ms=60001",
            vec![],
            400,
            "timeout_ms",
            60_000,
        ),
        ("/v1/transfers", vec![0; 20 << 20], 413, "body", 8 << 20),
        ("/v1/lookups", vec![0; 20_020], 413, "body", 20_000),
    ] {
        for client in [build_http1_client(), build_http2_client()] {
            let request = use_binary(client.post(format!("{}{path}", fixture.url)));
            let response = request.body(body.clone()).send().await.unwrap();
            let problem = expect_problem(response, status, Some(field)).await;
            assert_eq!(problem.limit, Some(limit));
        }
    }
    let request = fixture
        .build_post("/v1/transfers")
        .body(r#"{"transfers": [0,0,0]}"#);
    expect_problem(request.send().await.unwrap(), 413, Some("transfers")).await;
}

/// The decoder's message would quote the whole string, at six times its size.
#[tokio::test]
async fn an_oversized_json_value_is_rejected_without_being_quoted() {
    let fixture = Fixture::start().await;
    let long_text = "\u{7f}".repeat(64 << 10);
    let submit_json = |body: Value| fixture.build_post("/v1/transfers").json(&body).send();
    let mut transfer = serde_json::to_value(&fixture.sign_transfers(0, [1])[0]).unwrap();
    transfer["expires_at_ms"] = json!(long_text);
    let body = json!({ "transfers": [transfer, long_text, { "debtor_member": long_text }] });
    let SubmitResponse { results } = submit_json(body).await.unwrap().json().await.unwrap();
    assert_eq!(get_statuses(&results), [Rejected; 3]);
    assert!(results[0].id.is_some() && results[0].debtor_member.is_some());
    for result in results {
        let expected = "the transfer exceeds the limit of 65536 bytes of JSON";
        assert_eq!(result.reason.as_deref(), Some(expected));
    }
    for (field, body) in [
        ("transfers", json!({ "transfers": long_text })),
        ("body", json!(long_text)),
    ] {
        let problem = expect_problem(submit_json(body).await.unwrap(), 400, Some(field)).await;
        assert!(
            problem.detail.contains("invalid type: string, expected"),
            "{}",
            problem.detail
        );
    }
}
