//! One submit request and the verification of its results.

use delmora_types::Transfer;
use delmora_types::api::{SealSchedule, SubmitRequest, TransferResult, TransferStatus, Verdict};
use http::StatusCode;

use crate::configuration::may_be_from_ended_set;
use crate::connection::parse_retry_after;
use crate::current_set::remove_unconfirmed_absences;
use crate::error::RequestError;
use crate::failover::timing::POLL_TIMEOUT;
use crate::failover::{Answer, EndpointIndex, Response};
use crate::pool::Pool;
use crate::results::decode_results;
use crate::{Finality, Resolution};

/// What one validator's result shows about one transfer.
#[derive(Clone)]
pub(crate) enum VerifiedResult {
    Resolved(Resolution),
    Declined {
        reason: String,
    },
    /// Status 403: the client's certificate may not submit it.
    Forbidden {
        reason: String,
    },
    Pending,
    Overloaded,
}

impl From<&VerifiedResult> for Answer {
    fn from(result: &VerifiedResult) -> Self {
        match result {
            VerifiedResult::Resolved(Resolution::Finalized(finality)) => {
                Self::Finalized(finality.slot)
            }
            VerifiedResult::Resolved(_) => Self::Refused,
            VerifiedResult::Declined { .. } | VerifiedResult::Forbidden { .. } => Self::Declined,
            VerifiedResult::Pending => Self::Pending,
            VerifiedResult::Overloaded => Self::Overloaded,
        }
    }
}

/// Submits `transfers`, and returns the response with one result for each.
pub(crate) async fn send_transfers(
    pool: &Pool,
    endpoint: EndpointIndex,
    transfers: Vec<Transfer>,
) -> Result<(Response, Vec<VerifiedResult>), RequestError> {
    let (transfer_count, request) = (transfers.len(), SubmitRequest { transfers });
    let path = format!("/v1/transfers?timeout_ms={}", POLL_TIMEOUT.as_millis());
    let (mut seal_schedule, mut retry_after) = (None, None);
    let results = match pool.connections[endpoint]
        .post_binary(&path, request.encode().into())
        .await
    {
        Ok(response) => {
            // The schedule is only a hint, so an unreadable one counts as absent.
            let header = response.headers().get(SealSchedule::HEADER_NAME);
            seal_schedule = header.and_then(|value| value.to_str().ok()?.parse().ok());
            retry_after = parse_retry_after(response.headers());
            let mut results =
                decode_results(pool, endpoint, response.body(), transfer_count).await?;
            let verdicts = verify_results(pool, endpoint, &request.transfers, &mut results).await?;
            (request.transfers.iter().zip(results).zip(verdicts))
                .map(|((transfer, result), verdict)| {
                    convert_result(pool, endpoint, transfer, result, verdict)
                })
                .collect()
        }
        Err(RequestError::Overloaded(delay)) => {
            retry_after = delay;
            vec![VerifiedResult::Overloaded; transfer_count]
        }
        Err(
            error @ RequestError::Http {
                status: StatusCode::FORBIDDEN,
                ..
            },
        ) => {
            vec![
                VerifiedResult::Forbidden {
                    reason: error.to_string()
                };
                transfer_count
            ]
        }
        Err(error) => return Err(error),
    };
    let answers: Vec<_> = results.iter().map(Answer::from).collect();
    if answers.contains(&Answer::Overloaded) {
        pool.record_failure(endpoint, &RequestError::from_transport("overloaded"));
    }
    Ok((
        Response::Submit {
            answers,
            seal_schedule,
            retry_after,
        },
        results,
    ))
}

/// Returns what each of `results` proves.
async fn verify_results(
    pool: &Pool,
    endpoint: EndpointIndex,
    transfers: &[Transfer],
    results: &mut [TransferResult],
) -> Result<Vec<Option<Verdict>>, RequestError> {
    let verify = |results: &mut [TransferResult]| -> delmora_types::Result<Vec<_>> {
        (transfers.iter().zip(results))
            .map(|(transfer, result)| {
                pool.verifier
                    .accept_result(transfer.as_ref().into(), Some(transfer), result)
            })
            .collect()
    };
    if results.iter().any(may_be_from_ended_set) {
        pool.synchronize_configuration().await;
    }
    remove_unconfirmed_absences(pool, endpoint, results, TransferStatus::Overloaded).await;
    let verdicts = pool.verify_response(endpoint, || verify(results)).await?;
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

/// Derives the answer from the proved `verdict`. The status counts only without one.
fn convert_result(
    pool: &Pool,
    endpoint: EndpointIndex,
    transfer: &Transfer,
    result: TransferResult,
    verdict: Option<Verdict>,
) -> VerifiedResult {
    let resolution = match (verdict, result.receipt, result.status) {
        (Some(Verdict::Finalized | Verdict::Duplicate | Verdict::Conflict), Some(receipt), _) => {
            let is_other_body =
                |applied: &Transfer| applied.as_ref().get_body() != transfer.as_ref().get_body();
            let finality = Finality {
                applied_transfer: result.transfer.filter(is_other_body),
                ..Finality::new(pool.connections[endpoint].validator, receipt)
            };
            match verdict {
                Some(Verdict::Finalized) => Resolution::Finalized(finality),
                Some(Verdict::Conflict) => Resolution::Conflict(finality),
                _ => Resolution::Duplicate(finality),
            }
        }
        (Some(Verdict::Skipped), Some(receipt), _) => {
            let slot = receipt.header.slot;
            return VerifiedResult::Declined {
                reason: format!(
                    "a block skipped it as a repeat, and its id took effect under another deadline in slot {slot}"
                ),
            };
        }
        (Some(Verdict::Expired), ..) => Resolution::Expired,
        (.., TransferStatus::Pending) => return VerifiedResult::Pending,
        (.., TransferStatus::Overloaded) => return VerifiedResult::Overloaded,
        (.., status) => {
            let detail = result
                .reason
                .map(|reason| format!(": {reason:?}"))
                .unwrap_or_default();
            return VerifiedResult::Declined {
                reason: format!("unproved status {status:?}{detail}"),
            };
        }
    };
    VerifiedResult::Resolved(resolution)
}
