//! Every route, with many readers that wait for the storage, stall, read slowly or cancel.

use std::collections::BTreeSet;
use std::sync::Arc;

use delmora_types::api::{BINARY_CONTENT_TYPE, RESULTS_CONTENT_TYPE};
use delmora_types::settlement::AgentAction;
use delmora_types::{Assertion, FinalizedBlock, Transfer, TransferBody, View};
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use h2::client::ResponseFuture;

use crate::chain::*;
use crate::fixture::*;
use crate::server::{CountedServer, Probe};

const CONNECTION_COUNT: usize = 4;
const REQUESTS_PER_CONNECTION: usize = 24;
const JSON: &str = "application/json";
/// They answer a body that is no change with 400.
const CHANGE_ROUTES: [&str; 3] = [
    "/v1/configuration/dry-run",
    "/v1/configuration/effect",
    "/v1/configuration/records",
];

struct Scenario {
    fixture: Arc<Fixture>,
    server: CountedServer,
    is_observer: bool,
    /// Each with the path of its route in the OpenAPI document.
    probes: Vec<(&'static str, Probe)>,
}

/// Executes 0.8 MB of transfers whose JSON takes 4 MB.
fn execute_large_block(fixture: &Fixture) -> Arc<FinalizedBlock> {
    execute_payments(fixture, 1200, &"\u{1}".repeat(500))
}

impl Scenario {
    /// The chain has a stored state with 15 closed cycles, and large blocks in the archive and the cache.
    async fn start(is_observer: bool) -> Self {
        let fixture = start_chain().await;
        let stored = [(); 2].map(|()| execute_large_block(&fixture));
        (1..=15).for_each(|cycle| execute_action(&fixture, AgentAction::CloseCycle { cycle }));
        (1..=15).for_each(|cycle| execute_action(&fixture, AgentAction::Settle { cycle }));
        (0..64).for_each(|_| drop(fixture.execute_block(&[], View(0), 0)));
        execute_action(&fixture, AgentAction::CloseCycle { cycle: 16 });
        let server = CountedServer::start(&fixture, is_observer).await;
        let recent = [(); 4].map(|()| execute_large_block(&fixture));
        (recent.iter()).for_each(|block| server.publish_block(&fixture, block.clone()));
        fixture.backend.ledger.lock().are_reads_copied = true;
        Self {
            probes: list_probes(&fixture, &stored[0], &recent[0]),
            fixture,
            server,
            is_observer,
        }
    }

    async fn send_requests(&self, probes: &[&Probe]) -> Vec<ResponseFuture> {
        let mut responses = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            let connection = self.server.open_connection().await;
            let probes =
                (probes.iter().cycle()).take(REQUESTS_PER_CONNECTION.max(2 * probes.len()));
            responses.extend(probes.filter_map(|probe| probe.send_request(&connection)));
        }
        responses
    }

    /// Checks the memory under each kind of reader. Some response must have `expected_status`.
    async fn check_readers(&self, label: &str, probes: &[&Probe], expected_status: u16) {
        let (backend, server) = (&self.fixture.backend, &self.server);
        let locks = (
            backend.archive_lock.write().await,
            backend.attestation_lock.write().await,
        );
        let cancelled = self.send_requests(probes).await;
        server.check_memory(&format!("{label}, waiting")).await;
        drop(cancelled);
        server.check_memory(&format!("{label}, cancelled")).await;
        let mut responses = FuturesUnordered::from_iter(self.send_requests(probes).await);
        drop(locks);
        let (mut bodies, mut statuses) = (Vec::new(), BTreeSet::new());
        while !statuses.contains(&expected_status) {
            let response = responses.next().await;
            let response = response.unwrap_or_else(|| panic!("{label}: statuses {statuses:?}"));
            statuses.extend(response.iter().map(|response| response.status().as_u16()));
            bodies.extend(response.map(|response| response.into_body()));
        }
        server.check_memory(&format!("{label}, stalled")).await;
        while let Some(Some(response)) = responses.next().now_or_never() {
            bodies.extend(response.map(|response| response.into_body()));
        }
        for body in &mut bodies {
            while let Some(Some(Ok(chunk))) = body.data().now_or_never() {
                let _ = body.flow_control().release_capacity(chunk.len());
            }
        }
        server.check_memory(&format!("{label}, slow")).await;
        drop((bodies, responses));
        server.check_memory(&format!("{label}, closed")).await;
    }

    async fn check_all_routes(&self) {
        let document = self.fixture.get_path("/openapi.json").await;
        let document: serde_json::Value = document.json().await.unwrap();
        let routes = BTreeSet::from_iter(self.probes.iter().map(|(route, _)| *route));
        for route in document["paths"].as_object().unwrap().keys() {
            assert!(routes.contains(route.as_str()), "{route} has no probe");
        }
        for (route, probe) in &self.probes {
            let expected_status = match *route {
                "/v1/transfers" if self.is_observer => 503,
                route if CHANGE_ROUTES.contains(&route) => 400,
                _ => 200,
            };
            let label = format!("{} as {}", probe.path, probe.media_type);
            self.check_readers(&label, &[probe], expected_status).await;
        }
        let probes = Vec::from_iter(self.probes.iter().map(|(_, probe)| probe));
        self.check_readers("all routes", &probes, 200).await;
    }
}

fn list_probes(
    fixture: &Fixture,
    stored: &FinalizedBlock,
    recent: &FinalizedBlock,
) -> Vec<(&'static str, Probe)> {
    let mut probes = Vec::new();
    let mut add_probe = |route, path: &str, body: &[u8], media_types: &[&'static str]| {
        probes.extend(media_types.iter().map(|media_type| {
            let (path, body) = (path.to_owned(), body.to_vec().into());
            (
                route,
                Probe {
                    path,
                    body,
                    media_type,
                },
            )
        }));
    };
    let (formats, result_formats) = ([JSON, BINARY_CONTENT_TYPE], [JSON, RESULTS_CONTENT_TYPE]);
    for path in ["/v1/settlement/state?cycle=1", "/v1/settlement/state"] {
        add_probe("/v1/settlement/state", path, &[], &[BINARY_CONTENT_TYPE]);
    }
    for path in ["/v1/members/7/account?cycle=1", "/v1/members/7/account"] {
        add_probe("/v1/members/{member}/account", path, &[], &[JSON]);
    }
    for block in [recent, stored] {
        let slot = block.link.slot;
        // The shared encodings have no capacity for the last recent block.
        for slot in slot.0..slot.0 + if block == recent { 3 } else { 1 } {
            add_probe(
                "/v1/blocks/{slot}",
                &format!("/v1/blocks/{slot}"),
                &[],
                &formats,
            );
        }
        add_probe(
            "/v1/blocks",
            &format!("/v1/blocks?from={slot}"),
            &[],
            &formats,
        );
        let path = format!("/v1/members/0/statement?from={slot}");
        add_probe("/v1/members/{member}/statement", &path, &[], &formats);
        let transfers = block
            .block
            .iter_transfers()
            .map(|transfer| transfer.to_transfer());
        let transfers: Vec<Transfer> = transfers.take(200).collect();
        let path = build_lookup_path(&transfers[0]);
        add_probe("/v1/transfers/{member}/{id}", &path, &[], &[JSON]);
        let keys = transfers.iter().map(|transfer| transfer.as_ref().get_key());
        let keys = keys.flat_map(|key| [&key.debtor_member.0.to_be_bytes()[..], &key.id].concat());
        add_probe(
            "/v1/lookups",
            "/v1/lookups",
            &Vec::from_iter(keys),
            &result_formats,
        );
    }
    let sign_expired = |id| {
        fixture.sign_body(&TransferBody {
            expires_at_ms: GENESIS_TIME_MS,
            ..build_body(1, id)
        })
    };
    let body = encode_submission(&Vec::from_iter((0..20).map(sign_expired)));
    add_probe(
        "/v1/transfers",
        "/v1/transfers?timeout_ms=0",
        &body,
        &result_formats,
    );
    let assertion = borsh::to_vec(&Assertion::Absences(Vec::new())).unwrap();
    let large_body = [0; 100_000];
    let bodies = [
        ("/v1/attestations", &assertion[..]),
        ("/v1/sync", &large_body[..8]),
        ("/v1/padding", &large_body),
    ];
    for (route, body) in bodies
        .into_iter()
        .chain(CHANGE_ROUTES.map(|route| (route, &large_body[..])))
    {
        add_probe(route, route, body, &[JSON]);
    }
    for (route, path) in [
        ("/v1/members/{member}/coverage", COVERAGE_PATH),
        ("/v1/slots/{slot}/proof", "/v1/slots/40/proof"),
        ("/v1/slots/{slot}/trace", "/v1/slots/40/trace"),
        ("/v1/checkpoints/{slot}", "/v1/checkpoints/50"),
        ("/v1/slots", "/v1/slots?timestamp_ms=1010000"),
    ] {
        add_probe(route, path, &[], &[JSON]);
    }
    for route in [
        "/v1/settlement",
        "/v1/block-summaries",
        "/v1/identity-usage",
        "/v1/status",
        "/v1/genesis",
        "/v1/configuration",
        "/v1/configuration/proofs",
        "/v1/configuration/changes",
        "/v1/configuration/schedule",
        "/metrics",
        "/livez",
        "/readyz",
        "/openapi.json",
        "/",
    ] {
        add_probe(route, route, &[], &[JSON]);
    }
    probes
}

const COVERAGE_PATH: &str = "/v1/members/0/coverage?first_id_ms=0&after=0&to=1";

#[tokio::test]
async fn a_validator_allocates_no_more_than_it_charges_on_any_route() {
    Scenario::start(false).await.check_all_routes().await;
}

#[tokio::test]
async fn an_observer_allocates_no_more_than_it_charges_on_any_route() {
    Scenario::start(true).await.check_all_routes().await;
}

/// KB1013. The decoder buffers a change before it reads its type, at 65 bytes for each byte of nested arrays.
#[tokio::test]
async fn nested_arrays_in_a_change_are_charged_before_they_are_decoded() {
    let scenario = Scenario::start(false).await;
    let nested = format!("{}0{},", "[".repeat(100), "]".repeat(100)).repeat(5000);
    for path in CHANGE_ROUTES {
        let probe = Probe {
            path: path.into(),
            body: format!(r#"{{"operations":[{{"x":[{nested}0]}}]}}"#).into(),
            media_type: JSON,
        };
        let response = probe.send_request(&scenario.server.open_connection().await);
        let status = response.unwrap().await.unwrap().status();
        scenario.server.check_memory(path).await;
        assert_eq!(status, 429, "{path}");
    }
}

/// KB693.
#[tokio::test]
async fn cancelled_requests_keep_their_permits_until_the_peers_answer() {
    for (route, expected_count) in [
        ("/v1/members/{member}/coverage", 2),
        ("/v1/attestations", 4),
    ] {
        let scenario = Scenario::start(false).await;
        let (backend, server) = (&scenario.fixture.backend, &scenario.server);
        let (_, probe) = scenario
            .probes
            .iter()
            .find(|probe| probe.0 == route)
            .unwrap();
        let slow_peers = backend.attestation_lock.write().await;
        for _ in 0..5 {
            let _cancelled = scenario.send_requests(&[probe]).await;
            wait_until(|| backend.ledger.lock().assertions.len() >= expected_count).await;
            server.check_memory(route).await;
        }
        assert_eq!(backend.ledger.lock().assertions.len(), expected_count);
        drop(slow_peers);
        let response = probe.send_request(&server.open_connection().await).unwrap();
        assert_eq!(response.await.unwrap().status(), 200);
    }
}
