//! Admission of bundled transfers.

use delmora_api::Limits;
use delmora_types::api::TransferStatus::{Overloaded, Pending, Rejected};
use delmora_types::{Signature, Transfer, TransferBody, UnsignedBundle};

use crate::fixture::*;

fn build_bodies() -> Vec<TransferBody> {
    (0..5).map(|id| build_body(0, id)).collect()
}

fn sign_bundle(fixture: &Fixture) -> Vec<Transfer> {
    let network_id = fixture.network.genesis.get_network_id();
    let secret_key = &fixture.network.member_keys[0].secret_key;
    TransferBody::sign_all(&build_bodies(), &network_id, secret_key).unwrap()
}

#[tokio::test]
async fn each_transfer_of_a_bundle_has_its_own_quota_charge_and_receipt() {
    // The head of this bundle's run has under 192 bytes.
    let limits = Limits {
        max_member_pending_bytes: get_run_bytes(3),
        ..Limits::default()
    };
    let fixture = Fixture::start_with_limits(limits).await;
    let transfers = sign_bundle(&fixture);
    let results = fixture.submit_now(&transfers).await;
    assert_eq!(
        get_statuses(&results),
        [Pending, Pending, Pending, Overloaded, Overloaded]
    );
    assert_eq!(fixture.get_submitted(), transfers[..3]);
    fixture.finalize_block(&transfers[..3]);
    let results = fixture.submit_now(&transfers[2..]).await;
    fixture.assert_finalized(&results[0], &transfers[2], 1);
    assert_eq!(get_statuses(&results[1..]), [Pending; 2]);
}

#[tokio::test]
async fn a_forged_or_malformed_bundle_admits_nothing() {
    let fixture = Fixture::start().await;
    let unsigned = UnsignedBundle::new(&build_bodies()).unwrap();
    let forged = unsigned.with_signature(Signature([1; 64]));
    assert_eq!(
        get_statuses(&fixture.submit_now(&forged).await),
        [Rejected; 5]
    );
    let mut request = encode_submission(&sign_bundle(&fixture));
    *request.last_mut().unwrap() ^= 1;
    let response = fixture.post_binary("/v1/transfers", request).await;
    let problem = expect_problem(response, 400, Some("transfers")).await;
    assert!(problem.detail.contains("not to root"), "{problem:?}");
    assert_eq!(fixture.get_submitted(), []);
}
