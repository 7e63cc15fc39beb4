//! Lookups of transfers by key.

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use delmora_types::api::{
    LookupRequest, MAX_KEYS_PER_LOOKUP, SubmitResponse, TransferResult, TransferStatus,
};
use delmora_types::{MemberId, TransferKey};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use uuid::Uuid;

use super::extract::{Context, Path, Query, parse_field};
use super::openapi::BinaryBody;
use super::request_body::read_body;
use super::response_body::{RESULT_BYTES, encode_results};
use crate::admission::PERSISTENCE_TIMEOUT;
use crate::error::ApiError;
use crate::format::Format;
use crate::isolation::memory::Priority;
use crate::isolation::scheduler::WorkClass;
use crate::pending::Resolution;
use crate::receipts::attach_receipts;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LookupParameters {
    /// `false` omits the receipts and transfers, and so reads no block. The default is `true`.
    receipts: Option<bool>,
}

/// Look up a transfer
///
/// A finalized result has the transfer and its receipt.
#[utoipa::path(
    get,
    path = "/v1/transfers/{member}/{id}",
    params(("member" = u32, Path), ("id" = Uuid, Path)),
    responses((status = OK, description = "The result", content((TransferResult = "application/json"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn get_transfer(
    context: Context,
    Path((member, id)): Path<(String, String)>,
) -> Result<Response, ApiError> {
    let key = TransferKey {
        debtor_member: MemberId(parse_field("member", &member)?),
        id: parse_field::<Uuid>("id", &id)?.into_bytes(),
    };
    let results = look_up_keys(&context, vec![key], true).await?;
    if context.response_format == Format::Json {
        return Ok(Json(&results[0]).into_response());
    }
    encode_results(&context, WorkClass::Query, results).await
}

/// Look up many transfers
///
/// The body is up to 1,000 concatenated keys: `debtor_member` u32, then the 16 bytes of `id`.
#[utoipa::path(
    post,
    path = "/v1/lookups",
    params(LookupParameters),
    request_body(content((BinaryBody = "application/vnd.delmora.v1"))),
    responses((status = OK, description = "One result per key", content((SubmitResponse = "application/json"), (BinaryBody = "application/vnd.delmora.v1")))),
)]
pub(super) async fn look_up_transfers(
    context: Context,
    Query(parameters): Query<LookupParameters>,
    body: Body,
) -> Result<Response, ApiError> {
    let max_bytes = MAX_KEYS_PER_LOOKUP * LookupRequest::KEY_BYTES;
    let body = read_body(&context, body, max_bytes).await?;
    let request = LookupRequest::decode(&body).map_err(|error| {
        ApiError::new(StatusCode::BAD_REQUEST, error.to_string()).with_field("keys")
    })?;
    let results = look_up_keys(&context, request.keys, parameters.receipts.unwrap_or(true)).await?;
    encode_results(&context, WorkClass::Query, results).await
}

async fn look_up_keys(
    context: &Context,
    keys: Vec<TransferKey>,
    has_receipts: bool,
) -> Result<Vec<TransferResult>, ApiError> {
    let (state, caller) = (&context.state, &context.caller);
    for key in &keys {
        caller
            .connection
            .roles
            .check_read_access(key.debtor_member)?;
    }
    (caller.reservation).add_bytes(keys.len() * RESULT_BYTES, Priority::Admission)?;
    // The table is read first: a transfer that has left it is already in the index.
    let persistences = state.pending.find_keys(&keys);
    let backend = state.backend.clone();
    let job = move || backend.look_up_transfers(&keys).map(|found| (keys, found));
    let (keys, index_entries) = caller
        .run_job(WorkClass::Query, job)
        .await?
        .map_err(|cause| ApiError::storage_failure("read the transfer index", cause))?;

    let finalized_slot = state.chain.get_finalized_slot();
    let deadline = Instant::now() + PERSISTENCE_TIMEOUT;
    let mut results = Vec::with_capacity(keys.len());
    for ((key, index_entry), persistence) in keys.into_iter().zip(index_entries).zip(persistences) {
        let slot = index_entry.map(|entry| entry.slot);
        let slot = slot.filter(|slot| *slot <= finalized_slot);
        let status = if slot.is_some() {
            TransferStatus::Finalized
        } else if let Some(persistence) = persistence
            && let Ok(Ok(())) = timeout_at(deadline, persistence).await
        {
            TransferStatus::Pending
        } else {
            TransferStatus::Unknown
        };
        results.push(Resolution::from(TransferResult {
            slot,
            ..TransferResult::new(key, status)
        }));
    }
    if has_receipts {
        attach_receipts(state, caller, &mut results, WorkClass::Query).await?;
    }
    Ok(results
        .into_iter()
        .map(|resolution| resolution.result)
        .collect())
}
