//! Payments over a cap, and the endpoints of settlement.

use std::sync::Arc;

use delmora_types::api::TransferStatus::LimitExceeded;
use delmora_types::api::{TransferResult, Verdict};
use delmora_types::governance::Operation;
use delmora_types::{Configuration, Marker, SecretKey, Transfer, TransferBody, Verifier};

use crate::deduplication::{advance_time, build_uuid_v7, finalize_next};
use crate::fixture::*;
use crate::identity::*;

fn get_agent_key() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

/// Executes change 1.
pub fn set_agent(fixture: &Fixture) {
    let public_key = get_agent_key().get_public_key();
    execute_operation(fixture, 1, Operation::SetSettlementAgent { public_key });
}

/// No currency has a cap, so every payment is refused.
async fn start_with_caps() -> Arc<Fixture> {
    let fixture = Fixture::start().await;
    set_agent(&fixture);
    execute_operation(
        &fixture,
        2,
        Operation::SetCapEnforcement { is_enforced: true },
    );
    fixture
}

#[track_caller]
fn assert_refused(fixture: &Fixture, result: &TransferResult, submitted: &Transfer) {
    assert_eq!(result.status, LimitExceeded, "{result:?}");
    let verifier: (&Configuration, &dyn Verifier) =
        (&fixture.network.genesis, &fixture.verifier.inner);
    assert_eq!(
        result.verify(submitted.as_ref(), &verifier),
        Ok(Some(Verdict::LimitExceeded))
    );
    let refused = result.transfer.as_ref().unwrap_or(submitted);
    let receipt = result.receipt.as_ref().unwrap();
    assert!(
        receipt.verify_inclusion(refused.as_ref()).is_err(),
        "it proves no payment"
    );
}

#[tokio::test]
async fn every_answer_about_a_refused_id_is_limit_exceeded() {
    let fixture = start_with_caps().await;
    let dated_id = build_uuid_v7(synchronize_clock(&fixture), 1);
    let refused = [1, dated_id].map(|id| sign_attempt(&fixture, id, WINDOW_MS / 2));
    let submission = fixture.start_submit(&refused, LONG_TIMEOUT_MS);
    fixture.wait_for_submitted(2).await;
    finalize_next(&fixture, &refused.each_ref(), 0);
    for (result, transfer) in submission.await.unwrap().iter().zip(&refused) {
        assert_refused(&fixture, result, transfer);
    }
    execute_operation(
        &fixture,
        3,
        Operation::SetCapEnforcement { is_enforced: false },
    );
    for _ in 0..2 {
        for (transfer, id) in refused.iter().zip([1, dated_id]) {
            let edited = fixture.sign_body(&TransferBody {
                amount_minor: 0,
                ..transfer.as_ref().to_body()
            });
            let others = [
                sign_attempt(&fixture, id, 100),
                sign_marker(&fixture, id, Marker::Cancel),
            ];
            for body in [transfer, &edited].into_iter().chain(&others) {
                assert_refused(&fixture, &submit_one(&fixture, body).await, body);
                let path = "/v1/transfers?receipts=false";
                let response =
                    fixture.post_binary(path, encode_submission(std::slice::from_ref(body)));
                assert_eq!(
                    get_statuses(&decode_results(response.await).await),
                    [LimitExceeded]
                );
            }
            assert_refused(
                &fixture,
                &fixture.look_up_transfer(transfer).await,
                transfer,
            );
        }
        advance_time(&fixture, 3 * WINDOW_MS);
    }
}
