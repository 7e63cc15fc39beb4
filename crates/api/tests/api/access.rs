//! What each role may read and submit.

use std::collections::BTreeSet;

use delmora_api::Limits;
use delmora_types::Assertion;
use delmora_types::api::LookupRequest;
use reqwest::Method;
use serde_json::Value;

use crate::authority::Authority;
use crate::configuration::{build_change, sign_suspension};
use crate::fixture::*;

/// A letter for each certificate, with its roles.
const CERTIFICATES: [(char, &[&str]); 9] = [
    ('m', &["member:0"]),
    ('c', &["member:3"]),
    ('M', &["member:all"]),
    ('a', &["auditor"]),
    ('o', &["operator"]),
    ('*', &["member:all", "auditor", "operator"]),
    ('-', &[]),
    ('-', &["auditor", "member:zero"]),
    ('-', &["member:0", "member:all"]),
];
const ANY_ROLE: &str = "mcMao*";
/// Every route, with the certificates that may use it for a transfer from member 0 to member 3.
const ROUTES: &[(&str, &str)] = &[
    ("POST /v1/transfers", "mM*"),
    ("POST /v1/padding", "mcM*"),
    ("GET /v1/transfers/{member}/{id}", "mMa*"),
    ("POST /v1/lookups", "mMa*"),
    ("GET /v1/members/{member}/statement?to=1", "mMa*"),
    (
        "GET /v1/members/{member}/coverage?first_id_ms=1&after=0&to=1",
        "mMa*",
    ),
    ("GET /v1/members/{member}/account", "mMa*"),
    ("GET /v1/settlement", "ao*"),
    ("GET /v1/settlement/state", "a*"),
    ("GET /v1/blocks/{slot}", "a*"),
    ("GET /v1/blocks?to=1", "a*"),
    ("POST /v1/sync", "a*"),
    ("POST /v1/attestations", "a*"),
    ("GET /v1/block-summaries?to=1", "ao*"),
    ("GET /v1/slots/{slot}/proof", ANY_ROLE),
    ("GET /v1/slots/{slot}/trace", "ao*"),
    ("GET /v1/checkpoints/{slot}", ANY_ROLE),
    ("GET /v1/slots?timestamp_ms=0", ANY_ROLE),
    ("GET /v1/identity-usage?member=0", "mMao*"),
    ("GET /v1/status", ANY_ROLE),
    ("GET /v1/genesis", ANY_ROLE),
    ("GET /v1/configuration", ANY_ROLE),
    ("GET /v1/configuration/proofs", ANY_ROLE),
    ("GET /v1/configuration/changes", ANY_ROLE),
    ("GET /v1/configuration/schedule", "o*"),
    ("POST /v1/configuration/dry-run", "o*"),
    ("POST /v1/configuration/effect", "o*"),
    ("POST /v1/configuration/records", "mMo*"),
    ("GET /metrics", "o*"),
    ("GET /livez", "mcMao*-"),
    ("GET /readyz", "mcMao*-"),
];
const UNDOCUMENTED_ROUTES: &[(&str, &str)] = &[
    ("GET /openapi.json", ANY_ROLE),
    ("GET /", "o*"),
    ("GET /status.css", "o*"),
    ("GET /status.js", "o*"),
    ("HEAD /v1/blocks/{slot}", "a*"),
    ("HEAD /v1/transfers/{member}/{id}", "mMa*"),
];

#[tokio::test]
async fn the_table_of_routes_is_complete() {
    let response = Fixture::start().await.get_path("/openapi.json").await;
    let document: Value = response.json().await.unwrap();
    let mut served = BTreeSet::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys();
        served.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let remove_query = |(route, _): &(&str, _)| route.split('?').next().unwrap().to_owned();
    assert_eq!(served, ROUTES.iter().map(remove_query).collect());
}

#[tokio::test]
async fn every_route_admits_exactly_its_roles() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    let transfers = fixture.sign_transfers(0, [7]);
    fixture.finalize_block(&transfers);
    fixture.set_checkpoint(1);
    crate::settlement::set_agent(&fixture);
    let key = transfers[0].as_ref().get_key();
    for (letter, roles) in CERTIFICATES {
        let client = authority.issue_client(roles);
        for (route, allowed_letters) in ROUTES.iter().chain(UNDOCUMENTED_ROUTES) {
            let (method, path) = route.split_once(' ').unwrap();
            let body = match path {
                "/v1/transfers" => encode_submission(&transfers),
                "/v1/lookups" => LookupRequest { keys: vec![key] }.encode(),
                "/v1/configuration/dry-run" | "/v1/configuration/effect" => {
                    serde_json::to_vec(&build_change(2)).unwrap()
                }
                "/v1/configuration/records" => {
                    serde_json::to_vec(&sign_suspension(&fixture)).unwrap()
                }
                "/v1/attestations" => borsh::to_vec(&Assertion::Absences(Vec::new())).unwrap(),
                _ => Vec::new(),
            };
            let url = format!("{}{path}", fixture.url)
                .replace("{member}", "0")
                .replace("{id}", &uuid::Uuid::from_bytes(key.id).to_string())
                .replace("{slot}", "1");
            let request = use_binary(client.request(method.parse().unwrap(), url));
            let response = request.body(body).send().await.unwrap();
            let expected = if allowed_letters.contains(letter) {
                200
            } else {
                403
            };
            assert_eq!(response.status(), expected, "{route} with {roles:?}");
            if expected == 403 && method != Method::HEAD {
                let problem = expect_problem(response, 403, Some("certificate")).await;
                assert!(problem.detail.contains("requires the role"), "{problem:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_refusal_reveals_nothing_about_another_members_transfers_or_quota() {
    let authority = Authority::new();
    let limits = Limits {
        max_member_pending_bytes: PENDING_BYTES,
        ..Limits::default()
    };
    let fixture = authority.start_server(limits).await;
    let [debtor, other] = ["member:0", "member:1"].map(|role| authority.issue_client(&[role]));
    let post = async |client: &reqwest::Client, path: &str, body| {
        let request = use_binary(client.post(format!("{}{path}", fixture.url)));
        request.body(body).send().await.unwrap()
    };
    let submit_path = "/v1/transfers?timeout_ms=0";
    // Finalized, pending, over the quota, and in conflict with the first.
    let mut transfers = fixture.sign_transfers(0, 0..3);
    let mut conflicting = build_body(0, 0);
    conflicting.amount_minor += 1;
    transfers.push(fixture.sign_body(&conflicting));
    fixture.finalize_block(&transfers[..1]);
    post(&debtor, submit_path, encode_submission(&transfers[1..2])).await;

    let mut details = BTreeSet::new();
    for transfer in &transfers {
        let mixed = [fixture.sign_transfers(1, [0]).remove(0), transfer.clone()];
        let keys = Vec::from_iter(mixed.iter().map(|transfer| transfer.as_ref().get_key()));
        for response in [
            post(&other, submit_path, encode_submission(&mixed)).await,
            post(&other, "/v1/lookups", LookupRequest { keys }.encode()).await,
            fixture
                .get_as(&other, &build_lookup_path(transfer))
                .await
                .unwrap(),
        ] {
            details.insert(
                expect_problem(response, 403, Some("certificate"))
                    .await
                    .detail,
            );
        }
    }
    assert_eq!(details.len(), 1, "{details:?}");
    assert_eq!(fixture.get_submitted(), transfers[1..2]);
}
