//! What observers fetch besides blocks: states, the content of their gaps, and attestations.

use axum::body::Body;
use axum::response::Response;
use delmora_types::api::LookupRequest;
use delmora_types::{AbsenceClaim, Assertion};

use super::extract::Context;
use super::openapi::BinaryBody;
use super::request_body::read_body;
use super::response_body::build_response;
use crate::attestations::gather_signatures;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;

const MAX_SYNC_REQUEST_BYTES: usize = 64;
/// The tag and the length of an assertion's list of claims.
const ASSERTION_PREFIX_BYTES: usize = 1 + size_of::<u32>();

/// Get a state or a part of the history, for an observer
///
/// The bodies are the sync messages of the peer protocol.
#[utoipa::path(
    post,
    path = "/v1/sync",
    request_body(content((BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "The reply", content((BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn serve_sync_request(context: Context, body: Body) -> Result<Response, ApiError> {
    let request = read_body(&context, body, MAX_SYNC_REQUEST_BYTES).await?;
    let read_reply = async |class, is_local_only| {
        let (reader, request) = (context.state.reader.clone(), request.clone());
        let job = move || reader.read_sync_reply(&request, is_local_only);
        (context.caller.run_job(class, job).await?)
            .map_err(|cause| ApiError::invalid_field("body", cause))
    };
    let mut reply = match read_reply(WorkClass::Archive, true).await? {
        Some(reply) => reply,
        None => (read_reply(WorkClass::ColdStore, false).await?).unwrap_or_default(),
    };
    reply.shrink_to_fit();
    (context.caller.reservation).add_bytes(reply.len(), Priority::Admission)?;
    Ok(build_response(Format::Binary.get_content_type(), reply))
}

/// Get the validators' attestations, for an observer
///
/// The body is an assertion, and the response its signature set.
#[utoipa::path(
    post,
    path = "/v1/attestations",
    request_body(content((BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "The signatures", content((BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn gather_attestations(
    context: Context,
    body: Body,
) -> Result<Response, ApiError> {
    let max_bytes =
        ASSERTION_PREFIX_BYTES + AbsenceClaim::MAX_COUNT * LookupRequest::get_element_bytes(true);
    let body = read_body(&context, body, max_bytes).await?;
    let assertion: Assertion =
        borsh::from_slice(&body).map_err(|cause| ApiError::invalid_field("body", cause))?;
    let Context { state, caller, .. } = context;
    let needs_history = state.reader.needs_history(&assertion);
    let read_class = match needs_history {
        true => WorkClass::History,
        false => WorkClass::Index,
    };
    // The peers do not answer a false assertion, which would hold its permit until the timeout.
    let (reader, checked) = (state.reader.clone(), assertion.clone());
    let verdict = caller.run_job(read_class, move || reader.read_assertion_verdict(&checked));
    if !(verdict.await?).map_err(|cause| ApiError::storage_failure("check the assertion", cause))? {
        let slot = state.chain.get_finalized_slot();
        let detail = format!("the chain through slot {slot} does not confirm the assertion");
        return Err(ApiError::service_unavailable(detail));
    }
    let signatures = (gather_signatures(&state, &caller, assertion, needs_history).await?)
        .ok_or_else(|| {
            ApiError::service_unavailable("too few validators attested the assertion")
        })?;
    let bytes = borsh::to_vec(&signatures).expect("sequence lengths fit their prefixes");
    Ok(build_response(Format::Binary.get_content_type(), bytes))
}
