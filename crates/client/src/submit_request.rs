//! One submit request and the verification of its results.

use delmora_types::Transfer;
use delmora_types::api::{
    FlowState, SealSchedule, TransferResult, TransferStatus, Verdict, truncate_message,
};
use http::StatusCode;

use crate::configuration::may_be_from_ended_set;
use crate::connection::{parse_flow_state, parse_retry_after};
use crate::error::RequestError;
use crate::failover::timing::POLL_TIMEOUT;
use crate::failover::{EndpointIndex, Response, TransferResponse};
use crate::id_state::IdState;
use crate::old_receipts::remove_unconfirmed_receipts;
use crate::pool::Pool;
use crate::request_body::{RequestItem, encode_request};
use crate::result_verifier::ResultVerifier;
use crate::results::{MIN_RESULTS_PER_PROOF_COPY, decode_results};

/// Bounds a refusal with its escapes, of which each transfer keeps up to three copies.
const MAX_REASON_BYTES: usize = 400;

/// What one validator's result shows about one transfer.
#[derive(Clone)]
pub(crate) enum VerifiedResult {
    Resolved(IdState),
    Declined {
        /// Unproved.
        status: TransferStatus,
        reason: String,
    },
    /// Status 403: the client's certificate may not submit it.
    Forbidden {
        reason: String,
    },
    Pending,
    Overloaded,
}

impl From<&VerifiedResult> for TransferResponse {
    fn from(result: &VerifiedResult) -> Self {
        match result {
            VerifiedResult::Resolved(IdState::Used(id_use)) => {
                Self::Finalized(id_use.finality.slot)
            }
            VerifiedResult::Resolved(_) => Self::Refused,
            VerifiedResult::Declined { .. } | VerifiedResult::Forbidden { .. } => Self::Declined,
            VerifiedResult::Pending => Self::Pending,
            VerifiedResult::Overloaded => Self::Overloaded,
        }
    }
}

/// A verified response.
pub(crate) struct VerifiedResponse {
    pub response: Response,
    /// Absent if such a response has no such headers.
    pub flow_state: Option<FlowState>,
    /// The endpoint about which a probe has asked, if the validator does not hear it.
    pub unheard_peer: Option<EndpointIndex>,
    /// One for each transfer of a submission.
    pub results: Vec<VerifiedResult>,
}

/// Submits `items`, and verifies their results.
pub(crate) async fn send_transfers(
    pool: &Pool,
    endpoint: EndpointIndex,
    items: &[RequestItem],
    needs_impairment_response: bool,
) -> Result<VerifiedResponse, RequestError> {
    let (request, transfers) = encode_request(items, &pool.verifier.get_genesis().get_network_id());
    let transfer_count = transfers.len();
    let path = format!("/v1/transfers?timeout_ms={}", POLL_TIMEOUT.as_millis());
    let (headers, body) = pool.connections[endpoint]
        .post_submission(&path, request.into(), needs_impairment_response)
        .await?;
    // Only a response with results is sure to state an impairment.
    let flow_state = Some(parse_flow_state(&headers))
        .filter(|flow_state| body.is_ok() || flow_state.window_bytes.is_some());
    let results = match body {
        Ok(body) => {
            let mut results = decode_results(pool, endpoint, &body, transfer_count).await?;
            let verdicts = verify_results(pool, endpoint, &transfers, &mut results).await?;
            (transfers.into_iter().zip(results).zip(verdicts))
                .map(|((transfer, result), verdict)| {
                    convert_result(pool, endpoint, transfer, result, verdict)
                })
                .collect()
        }
        Err(RequestError::Overloaded(_)) => vec![VerifiedResult::Overloaded; transfer_count],
        Err(
            error @ RequestError::Http {
                status: StatusCode::FORBIDDEN,
                ..
            },
        ) => {
            vec![
                VerifiedResult::Forbidden {
                    reason: truncate_message(error.to_string(), MAX_REASON_BYTES)
                };
                transfer_count
            ]
        }
        Err(error) => return Err(error),
    };
    let answers: Vec<_> = results.iter().map(TransferResponse::from).collect();
    if answers.contains(&TransferResponse::Overloaded) {
        pool.record_failure(endpoint, &RequestError::from_transport("overloaded"));
    }
    // The schedule is only a hint, so an unreadable one counts as absent.
    let header = headers.get(SealSchedule::HEADER_NAME);
    let response = Response::Submit {
        answers,
        seal_schedule: header.and_then(|value| value.to_str().ok()?.parse().ok()),
        retry_after: parse_retry_after(&headers),
    };
    Ok(VerifiedResponse {
        response,
        flow_state,
        unheard_peer: None,
        results,
    })
}

/// Returns what each of `results` proves.
async fn verify_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    transfers: &[&Transfer],
    results: &mut [TransferResult],
) -> Result<Vec<Option<Verdict>>, RequestError> {
    let verify = |results: &mut [TransferResult]| -> delmora_types::Result<Vec<_>> {
        let mut verifier = ResultVerifier::new(&pool.verifier);
        verifier.copies_proofs = results.len() >= MIN_RESULTS_PER_PROOF_COPY;
        let mut verdicts = Vec::with_capacity(results.len());
        for (&transfer, result) in transfers.iter().zip(results) {
            verdicts.push(verifier.accept_result(
                transfer.as_ref().into(),
                Some(transfer),
                result,
            )?);
        }
        Ok(verdicts)
    };
    if may_be_from_ended_set(results) {
        pool.synchronize_configuration().await;
    }
    let mut verdicts = pool.verify_response(endpoint, || verify(results)).await?;
    if remove_unconfirmed_receipts(pool, endpoint, results, TransferStatus::Pending).await? {
        verdicts = verify(results).map_err(RequestError::from_invalid)?;
    }
    let is_declined = |(verdict, result): (&Option<Verdict>, &TransferResult)| {
        verdict.is_none()
            && !matches!(
                result.status,
                TransferStatus::Pending | TransferStatus::Overloaded
            )
    };
    if !verdicts.iter().zip(&*results).any(is_declined) {
        return Ok(verdicts);
    }
    // A later configuration may explain the refusal, or have the window that completes a proof.
    pool.update_configuration(endpoint).await?;
    verify(results).map_err(RequestError::from_invalid)
}

/// Derives the answer from the proofs of `result`. Its status counts only without one.
fn convert_result(
    pool: &Pool,
    endpoint: EndpointIndex,
    transfer: &Transfer,
    mut result: TransferResult,
    verdict: Option<Verdict>,
) -> VerifiedResult {
    let validator = pool.connections[endpoint].validator;
    let state = IdState::take_proof(
        &mut result,
        verdict,
        Some(transfer),
        validator,
        &pool.verifier,
    );
    match (state, result.status) {
        (Some(state), _) => VerifiedResult::Resolved(state),
        (None, TransferStatus::Pending) => VerifiedResult::Pending,
        (None, TransferStatus::Overloaded) => VerifiedResult::Overloaded,
        (None, status) => {
            let detail = (result.reason).map_or_else(String::new, |reason| format!(": {reason:?}"));
            VerifiedResult::Declined {
                status,
                reason: truncate_message(
                    format!("unproved status {status:?}{detail}"),
                    MAX_REASON_BYTES,
                ),
            }
        }
    }
}
