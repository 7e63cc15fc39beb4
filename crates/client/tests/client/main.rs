//! The client against mock validators that are honest, silent or Byzantine.

mod bundles;
mod configurations;
mod failover;
mod hung_validators;
mod reads;
mod renewals;
mod searches;
mod statements;
mod submissions;
mod tls;

use std::sync::Arc;
use std::time::Duration;

use delmora_client::mock::MockNetwork;
use delmora_client::{
    Client, ClientConfig, Error, Finality, ProofVerifier, Resolution, generate_transfer_id,
};
use delmora_types::{MemberId, Transfer, TransferBody};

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
