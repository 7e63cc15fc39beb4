//! The client against mock validators that are honest, silent or Byzantine.

mod bundles;
mod configurations;
mod connections;
mod ended_sets;
mod expiries;
mod external_keys;
mod failover;
mod hung_validators;
mod migration;
mod model;
mod oversized_responses;
mod payments;
mod reads;
mod slow_reads;
mod statements;
mod submissions;
mod tls;
mod version_3;

use std::sync::Arc;
use std::time::Duration;

use delmora_client::mock::{Behavior, MockNetwork};
use delmora_client::{
    Client, ClientConfig, Error, Finality, Payment, PaymentResult, PaymentStatus, ProofVerifier,
    Resolution, compute_expiry_ms, generate_transfer_id,
};
use delmora_types::clock::get_unix_time_ms;
use delmora_types::{MemberId, Parameters, SecretKey, Transfer, TransferBody, TransferKey};

/// The default deduplication window.
const WINDOW_MS: u64 = 72 * 3_600_000;

/// Pauses the clock of a current-thread runtime, and advances it by a millisecond whenever all tasks have been
/// idle for one. Neither computation nor a loaded machine then uses up a timeout, and sockets still work.
fn start_virtual_clock() {
    const STEP: Duration = Duration::from_millis(1);
    tokio::time::pause();
    tokio::spawn(async {
        loop {
            tokio::time::sleep(STEP).await;
            std::thread::sleep(STEP);
        }
    });
}

fn start_client_with(network: &MockNetwork, configure: impl FnOnce(&mut ClientConfig)) -> Client {
    let mut config = ClientConfig::new(network.endpoints.clone());
    configure(&mut config);
    Client::new(
        config,
        Arc::new(ProofVerifier::new(network.keys.genesis.clone())),
    )
    .unwrap()
}

fn start_client(network: &MockNetwork) -> Client {
    start_client_with(network, |_| {})
}

fn build_body() -> TransferBody {
    TransferBody {
        id: generate_transfer_id(),
        creditor_member: MemberId(1),
        amount_minor: 100,
        currency: "EUR".into(),
        ..TransferBody::default()
    }
}

fn sign_body(network: &MockNetwork, body: &TransferBody) -> Transfer {
    body.sign(
        &network.keys.genesis.get_network_id(),
        &network.keys.member_keys[0].secret_key,
    )
    .unwrap()
}

fn create_transfer(network: &MockNetwork) -> Transfer {
    sign_body(network, &build_body())
}

#[track_caller]
fn expect_finality(result: Result<Resolution, Error>) -> Finality {
    match result {
        Ok(Resolution::Finalized(finality)) => finality,
        other => panic!("expected a finalized transfer, found {other:?}"),
    }
}

fn get_secret_key(network: &MockNetwork) -> &SecretKey {
    &network.keys.member_keys[0].secret_key
}

fn build_key(id: [u8; 16]) -> TransferKey {
    TransferKey {
        debtor_member: MemberId(0),
        id,
    }
}

/// Returns a body with the deadline of `date_ms` under the default window.
fn build_dated_body(id: [u8; 16], date_ms: u64) -> TransferBody {
    TransferBody {
        id,
        expires_at_ms: compute_expiry_ms(date_ms, &Parameters::new(0)).unwrap(),
        ..build_body()
    }
}

fn build_payment(id: [u8; 16], date_ms: u64, previous_date_ms: Option<u64>) -> Payment {
    Payment {
        date_ms: Some(date_ms),
        previous_date_ms,
        ..TransferBody { id, ..build_body() }.into()
    }
}

fn store_result(
    results: &mut Vec<PaymentResult>,
) -> impl FnMut(usize, PaymentResult) -> Result<(), Error> {
    |_, result| {
        results.push(result);
        Ok(())
    }
}

async fn submit_payment(
    client: &Client,
    network: &MockNetwork,
    payment: &Payment,
) -> PaymentResult {
    let mut results = Vec::new();
    let submission = client.submit_payments(
        [payment.clone()],
        |_| get_secret_key(network),
        store_result(&mut results),
    );
    submission.await.unwrap();
    assert_eq!(results.len(), 1);
    results.remove(0)
}

async fn look_up_payment(client: &Client, payment: &Payment) -> PaymentResult {
    let mut results = Vec::new();
    client
        .look_up_payments([payment.clone()], store_result(&mut results))
        .await
        .unwrap();
    assert_eq!(results.len(), 1);
    results.remove(0)
}

/// Runs `future` for at most `lifetime` on a runtime of its own, and then ends all of its tasks.
fn run_until_crash<T>(lifetime: Duration, future: impl Future<Output = T>) -> Option<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async { tokio::time::timeout(lifetime, future).await.ok() })
}
