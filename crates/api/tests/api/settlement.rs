//! Payments over a cap, and the endpoints of settlement.

use std::sync::Arc;

use delmora_api::Limits;
use delmora_types::api::TransferStatus::LimitExceeded;
use delmora_types::api::{AccountProof, RecordRequest, TransferResult, Verdict};
use delmora_types::governance::{GovernanceRecord, Operation};
use delmora_types::settlement::{AgentAction, AgentRecord};
use delmora_types::{Configuration, Marker, SecretKey, Transfer, TransferBody, Verifier};

use crate::authority::Authority;
use crate::backend::STATEMENT_PERIOD;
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

#[tokio::test]
async fn a_record_needs_a_role_the_agents_signature_and_the_next_number() {
    let authority = Authority::new();
    let fixture = authority.start_server(Limits::default()).await;
    set_agent(&fixture);
    let network_id = fixture.network.genesis.get_network_id();
    let member_key = &fixture.network.member_keys[0].secret_key;
    for (role, secret_key, number, expected_status, expected_text) in [
        ("member:0", &get_agent_key(), 1, 403, "auditor or operator"),
        // A forged record does not learn the next number.
        ("auditor", member_key, 2, 422, "settlement agent's key"),
        (
            "auditor",
            &get_agent_key(),
            0,
            422,
            "expected record 1, found 0",
        ),
        (
            "auditor",
            &get_agent_key(),
            2,
            422,
            "expected record 1, found 2",
        ),
        ("auditor", &get_agent_key(), 1, 200, "finalized_slot"),
    ] {
        let record = AgentRecord {
            number,
            expires_at_ms: u64::MAX,
            action: AgentAction::CloseCycle { cycle: 1 },
        };
        let record = GovernanceRecord::sign_agent_record(&network_id, secret_key, record);
        let url = format!("{}/v1/configuration/records", fixture.url);
        let request = authority.issue_client(&[role]).post(url);
        let response = request
            .json(&RecordRequest::from_record(record))
            .send()
            .await
            .unwrap();
        assert_eq!(
            response.status(),
            expected_status,
            "{role}, record {number}"
        );
        let text = response.text().await.unwrap();
        assert!(text.contains(expected_text), "{text}");
    }
}

/// KB1018. The last slots of a halt can lack a quorum's proof.
#[tokio::test]
async fn max_slot_selects_an_earlier_state() {
    let recent = start_with_caps().await;
    while recent.backend.ledger.lock().blocks.len() < 3 * STATEMENT_PERIOD as usize + 4 {
        finalize_next(&recent, &[], 0);
    }
    for fixture in [recent.restart().await, recent] {
        for max_slot in [STATEMENT_PERIOD + 1, 3 * STATEMENT_PERIOD + 3] {
            let path = format!("/v1/members/0/account?max_slot={max_slot}");
            let proof: AccountProof = fixture.get_path(&path).await.json().await.unwrap();
            proof.verify_inclusion().unwrap();
            let slot = proof.slot_proof.header.slot.0;
            assert!(
                slot <= max_slot && max_slot < slot + STATEMENT_PERIOD,
                "{max_slot}: {slot}"
            );
        }
    }
}
