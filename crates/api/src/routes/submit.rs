//! `POST /v1/transfers`.

use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use delmora_types::MemberId;
use delmora_types::api::{SealSchedule, SubmitRequest, SubmitResponse};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::extract::{Context, Query};
use super::flow_headers::{ends_on_impairment, find_flow_member, insert_flow_headers};
use super::openapi::BinaryBody;
use super::request_body::{decode_submission, read_body};
use super::response_body::encode_results;
use crate::error::{ApiError, RETRY_AFTER_SECONDS};
use crate::format::{Format, ResultFormat};
use crate::isolation::scheduler::WorkClass;
use crate::transfers::candidate::{Candidate, count_transfers};
use crate::transfers::submission::{Submission, SubmissionResults};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
/// Bodies up to this size are decoded on the I/O thread.
const MAX_INLINE_JSON_BYTES: usize = 64 << 10;
/// The same time, about 0.5 ms, decodes the client's largest binary request.
const MAX_INLINE_BINARY_BYTES: usize = 300_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitParameters {
    /// How long to wait for finality: 0 to 60,000, by default 10,000.
    timeout_ms: Option<u64>,
    /// `false` omits the receipts. The default is `true`.
    receipts: Option<bool>,
}

/// Submit transfers
///
/// Waits until every transfer is resolved or the timeout passes. Resubmitting is always safe.
#[utoipa::path(
    post,
    path = "/v1/transfers",
    params(SubmitParameters),
    request_body(content((SubmitRequest = "application/json"), (BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "One result per transfer", headers(("delmora-seal-schedule" = String, description = "The Unix time of admission in ms, then the expected batch seals relative to it, separated by commas"), ("delmora-window" = u64, description = "The bytes of binary request bodies that the member may have undecided at this validator"), ("delmora-progress" = String, description = "The finalized slot, a comma, and the last slot that decided a transfer that the member submitted here"), ("delmora-impaired" = String, description = "`isolated`, `slow-disk` or `catching-up`, while the validator is impaired")), content((SubmitResponse = "application/json"), (BinaryBody = "application/vnd.delmora.results.v2")))),
)]
pub(super) async fn submit_transfers(
    context: Context,
    Query(parameters): Query<SubmitParameters>,
    request: Request,
) -> Response {
    let mut member = find_flow_member(context.caller.connection.roles, request.headers());
    let result = handle_submission(&context, parameters, request, &mut member).await;
    let mut response = result.into_response();
    insert_flow_headers(
        &context.state,
        Some(&context.caller.connection),
        member,
        response.headers_mut(),
    );
    response
}

/// Sets `member` to the first debtor, unless it has a value.
async fn handle_submission(
    context: &Context,
    parameters: SubmitParameters,
    request: Request,
    member: &mut Option<MemberId>,
) -> Result<Response, ApiError> {
    let ends_on_impairment = ends_on_impairment(request.headers());
    let (state, caller) = (&context.state, &context.caller);
    let arrival = Instant::now();
    let wait_timeout = context.parse_timeout(parameters.timeout_ms, DEFAULT_TIMEOUT_MS)?;
    let format = Format::from_header(request.headers(), header::CONTENT_TYPE);
    let result_format = ResultFormat::from_headers(request.headers())?;
    let max_bytes = state.limits.max_request_bytes;
    let body = read_body(context, request.into_body(), max_bytes).await?;
    // An HTTP/1.1 client that is still sending would not see the refusal.
    let admitter = state.get_admitter()?;

    let received_at = Instant::now();
    let max_inline_bytes = match format {
        Format::Json => MAX_INLINE_JSON_BYTES,
        Format::Binary => MAX_INLINE_BINARY_BYTES,
    };
    let candidates = if body.len() <= max_inline_bytes {
        decode_submission(state, &{ body }, format)?
    } else {
        let state = state.clone();
        let decode = move || decode_submission(&state, &body, format);
        caller.run_job(WorkClass::Submit, decode).await??
    };
    for debtor in candidates.iter().flat_map(Candidate::iter_members) {
        caller.connection.roles.check_submit_access(debtor)?;
        member.get_or_insert(debtor);
    }
    if let [Candidate::Refused(_)] = candidates[..] {
        state.metrics.count_refusals(count_transfers(&candidates));
        return Err(ApiError::window_full());
    }
    let submission = Submission {
        state,
        admitter,
        caller,
        arrival,
        received_at,
        wait_timeout,
        ends_on_impairment,
        has_receipts: parameters.receipts.unwrap_or(true),
    };
    let SubmissionResults {
        results,
        admitted_at_ms,
        is_backlogged,
    } = submission.submit_transfers(&candidates).await?;
    state.metrics.count_results(&results);
    let mut response =
        encode_results(context, result_format, WorkClass::Completion, results).await?;
    if is_backlogged {
        (response.headers_mut()).insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
    }
    let schedule = SealSchedule {
        admitted_at_ms,
        seal_times_ms: admitter.submitter.get_seal_times_ms(),
    };
    let mut value =
        HeaderValue::try_from(schedule.to_string()).expect("a schedule is printable ASCII");
    // This keeps a value that never repeats out of each connection's HPACK table.
    value.set_sensitive(true);
    (response.headers_mut()).insert(HeaderName::from_static(SealSchedule::HEADER_NAME), value);
    Ok(response)
}
