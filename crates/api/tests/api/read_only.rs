//! A server that only reads the chain.

use delmora_api::{Api, Backend, Config, Limits, Server};
use delmora_types::Assertion;
use delmora_types::api::TransferResult;

use crate::fixture::*;

#[tokio::test]
async fn a_backend_without_a_submitter_serves_receipts_and_refuses_submissions() {
    let fixture = Fixture::start().await;
    let transfers = fixture.sign_transfers(0, [1]);
    let block = fixture.finalize_block(&transfers);
    let backend = Backend {
        reader: fixture.backend.clone(),
        health: fixture.backend.clone(),
        submitter: None,
        attester: None,
    };
    let genesis = fixture.network.genesis.clone();
    let api = Api::new(
        genesis,
        fixture.verifier.clone(),
        backend,
        Limits::default(),
    );
    api.publish_execution_certificate(fixture.network.certify_execution(&block));
    api.set_ready();
    let listen = "127.0.0.1:0".parse().unwrap();
    let server = Server::bind(&Config { listen, tls: None }).await.unwrap();
    let url = format!("http://{}", server.get_local_address());
    tokio::spawn(server.serve(api, std::future::pending()));

    let request = (fixture.client).get(format!("{url}{}", build_lookup_path(&transfers[0])));
    let result: TransferResult = request.send().await.unwrap().json().await.unwrap();
    fixture.assert_finalized(&result, &transfers[0], 1);
    let request = use_binary(fixture.client.post(format!("{url}/v1/transfers")));
    let response = request.body(encode_submission(&transfers)).send().await;
    let problem = expect_problem(response.unwrap(), 503, None).await;
    assert!(problem.detail.contains("read-only"), "{problem:?}");
}

#[tokio::test]
async fn an_assertion_that_the_own_chain_does_not_confirm_reaches_no_peer() {
    let fixture = Fixture::start().await;
    let claim = fixture.sign_transfers(0, [1])[0].as_ref().into();
    let body = borsh::to_vec(&Assertion::Absences(vec![claim])).unwrap();
    let request = (fixture.client).post(format!("{}/v1/attestations", fixture.url));
    let problem = expect_problem(request.body(body).send().await.unwrap(), 503, None).await;
    assert!(problem.detail.contains("does not confirm"), "{problem:?}");
}
